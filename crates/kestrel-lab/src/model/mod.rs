//! Exhaustive model checks of the view change, of the rejoin bound and of the change of configuration.

mod handover;
mod histories;
mod rejoin;
mod state;
#[cfg(test)]
mod tests;
mod view_change;

use std::hash::Hash;

use anyhow::anyhow;
use foldhash::HashMap;

/// Searches every state of the view change at n = 4, with one replica that signs anything.
#[derive(clap::Args)]
pub struct Arguments {
    /// Views to explore.
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u8).range(1..=8))]
    views: u8,
    /// Client batches per history. Each has one of two values.
    #[arg(long, default_value_t = 2, value_parser = clap::value_parser!(u8).range(1..=4))]
    slots: u8,
    /// Lets one correct replica lose its disk once, and rejoin.
    #[arg(long)]
    lost_disk: bool,
    /// Lets each correct replica lose power once per view, and with it the votes that it has sent and not synced.
    #[arg(long)]
    power_loss: bool,
}

pub fn run(arguments: Arguments) -> anyhow::Result<()> {
    let Arguments {
        views,
        slots,
        lost_disk,
        power_loss,
    } = arguments;
    let describe = |violation: Violation| {
        anyhow!("the model has a violation:\n{}", violation.steps.join("\n"))
    };
    let bounds = view_change::Bounds {
        view_count: views,
        slot_count: slots,
        may_lose_disk: lost_disk,
        may_lose_power: power_loss,
    };
    let state_count =
        explore(&mut view_change::ViewChangeModel::new(bounds, None)).map_err(describe)?;
    println!("view change: no violation in {state_count} states");
    let state_count = explore(&mut rejoin::RejoinModel::new(1, views)).map_err(describe)?;
    println!("rejoin bound: no violation in {state_count} states");
    let state_count = explore(&mut handover::HandoverModel::new(views)).map_err(describe)?;
    println!("change of configuration: no violation in {state_count} states");
    Ok(())
}

trait Model {
    type State: Clone + Eq + Hash;

    fn get_initial_state(&mut self) -> Self::State;
    fn list_successors(&mut self, state: &Self::State) -> Vec<Self::State>;
    fn is_safe(&self, state: &Self::State) -> bool;
    fn describe_state(&self, state: &Self::State) -> String;
}

/// A shortest sequence of states that ends in an unsafe one.
#[derive(Debug)]
struct Violation {
    steps: Vec<String>,
}

/// Visits every reachable state, breadth first, and returns their number.
fn explore<M: Model>(model: &mut M) -> Result<usize, Violation> {
    let initial = model.get_initial_state();
    let mut parent_indexes = HashMap::default();
    parent_indexes.insert(initial.clone(), None);
    let mut states = vec![initial];
    let mut index = 0;
    while let Some(state) = states.get(index).cloned() {
        if !model.is_safe(&state) {
            let path = std::iter::successors(Some(&state), |child| {
                parent_indexes[*child].map(|parent: usize| &states[parent])
            });
            let mut steps: Vec<_> = path.map(|step| model.describe_state(step)).collect();
            steps.reverse();
            return Err(Violation { steps });
        }
        for successor in model.list_successors(&state) {
            parent_indexes
                .entry(successor)
                .or_insert_with_key(|successor| {
                    states.push(successor.clone());
                    Some(index)
                });
        }
        index += 1;
    }
    Ok(states.len())
}
