//! Combines runs into medians, worst runs and verdicts.

use std::fmt::Write;

use super::cases::{
    CASES, Case, HEALTHY_CASE, LATENCY_MAX_MS, Limit, PEAK_CASE, Scenario, Variant,
};
use super::figures::{Figure, LOAD_SCALE, OFFERED_RATE, P50, P99, P999, format_value};
use super::plan::parse_amount;
use super::record::Record;

/// The runs of one case at one rate.
pub struct Group<'a> {
    pub case: &'static Case,
    pub name: &'a str,
    pub runs: Vec<&'a Record>,
    failed_count: usize,
}

#[derive(Clone, Copy)]
pub struct Summary {
    /// Of an even number of runs, the worse of the middle two.
    pub median: f64,
    pub worst: f64,
}

/// From best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Verdict {
    Met,
    MetAtMedian,
    /// A figure or its baseline is absent.
    Unknown,
    Missed,
}

impl Group<'_> {
    /// Returns `None` unless every run has `figure`.
    pub fn summarize_figure(&self, figure: Figure) -> Option<Summary> {
        let mut values: Vec<f64> = self
            .runs
            .iter()
            .map(|run| run.get_value(figure))
            .collect::<Option<_>>()?;
        values.sort_by(f64::total_cmp);
        if figure.is_lower_worse {
            values.reverse();
        }
        Some(Summary {
            worst: *values.last()?,
            median: values[values.len() / 2],
        })
    }

    pub fn get_median(&self, figure: Figure) -> Option<f64> {
        self.summarize_figure(figure).map(|summary| summary.median)
    }

    fn format_figure(&self, figure: Figure) -> String {
        match self.summarize_figure(figure) {
            None => "none".into(),
            Some(Summary { median, worst }) if median == worst => format_value(median),
            Some(Summary { median, worst }) => {
                format!("{} ({})", format_value(median), format_value(worst))
            }
        }
    }
}

/// Returns the groups in the order of the cases, and then of the rates.
pub fn group_records(records: &[Record]) -> Vec<Group<'_>> {
    let mut names: Vec<_> = records
        .iter()
        .map(|record| (record.case, record.name.as_str()))
        .collect();
    names.sort_by_key(|(case, name)| {
        let rate = name
            .split_once('@')
            .and_then(|(_, rate)| parse_amount(rate).ok())
            .unwrap_or(0.0);
        (
            CASES.iter().position(|other| other.name == case.name),
            rate as u64,
            *name,
        )
    });
    names.dedup_by_key(|(_, name)| *name);
    let create_group = |(case, name)| {
        let (runs, failed): (Vec<_>, Vec<_>) = records
            .iter()
            .filter(|record| record.name == name)
            .partition(|record| record.error.is_none());
        Group {
            case,
            name,
            runs,
            failed_count: failed.len(),
        }
    };
    names.into_iter().map(create_group).collect()
}

/// Returns the highest rate that [`PEAK_CASE`] held at the median. If it held none, the lowest that it tried is an upper bound.
fn find_highest_rate(groups: &[Group]) -> Option<f64> {
    let attempts = groups.iter().filter(|group| group.case.name == PEAK_CASE);
    let held = attempts.clone().filter(|group| {
        group
            .get_median(P99)
            .is_some_and(|p99| p99 <= LATENCY_MAX_MS)
    });
    let get_rate = |group: &Group| group.get_median(OFFERED_RATE);
    held.filter_map(get_rate)
        .reduce(f64::max)
        .or_else(|| attempts.filter_map(get_rate).reduce(f64::min))
}

/// Returns the value of `limit`, if its baseline was measured, and the text that explains it.
fn resolve_limit(
    group: &Group,
    limit: Limit,
    figure: Figure,
    groups: &[Group],
) -> (Option<f64>, String) {
    let find_lowest = |is_baseline: fn(&Group) -> bool| {
        groups
            .iter()
            .filter(|group| is_baseline(group))
            .filter_map(|group| group.get_median(figure))
            .reduce(f64::min)
    };
    let (factor, baseline, name) = match limit {
        Limit::None => return (None, String::new()),
        Limit::Absolute(value) => return (Some(value), format_value(value)),
        Limit::Floor(factor) => (
            factor,
            find_lowest(|group| {
                matches!(group.case.scenario, Scenario::Floor(_))
                    && group.case.variant == Variant::Standard
            }),
            "floor",
        ),
        Limit::Healthy(factor) => (
            factor,
            find_lowest(|group| group.name == HEALTHY_CASE),
            HEALTHY_CASE,
        ),
        Limit::Highest(factor) => (factor, find_highest_rate(groups), PEAK_CASE),
        Limit::Request(factor) => (factor, group.get_median(P99), "p99"),
    };
    // The product is rounded like the figures, so that 0.8 x the highest rate equals the rate that was offered for it.
    let text = baseline.map(|baseline| format_value(factor * baseline));
    let prefix = text
        .as_ref()
        .map_or(String::new(), |text| format!("{text} = "));
    (
        text.and_then(|text| text.parse().ok()),
        format!("{prefix}{factor} x {name}"),
    )
}

fn judge_clause(
    group: &Group,
    figure: Figure,
    limit: Limit,
    groups: &[Group],
) -> (Option<Verdict>, String) {
    let text = format!(
        "{} {}{}",
        figure.label,
        group.format_figure(figure),
        figure.unit
    );
    if limit == Limit::None {
        return (None, text);
    }
    let (bound, bound_text) = resolve_limit(group, limit, figure, groups);
    let is_within = |value: f64, bound: f64| {
        if figure.is_lower_worse {
            value >= bound
        } else {
            value <= bound
        }
    };
    let verdict = match group.summarize_figure(figure).zip(bound) {
        None => Verdict::Unknown,
        Some((summary, bound)) if is_within(summary.worst, bound) => Verdict::Met,
        Some((summary, bound)) if is_within(summary.median, bound) => Verdict::MetAtMedian,
        Some(_) => Verdict::Missed,
    };
    let emphasis = match verdict {
        Verdict::Missed => "**",
        Verdict::MetAtMedian => "*",
        Verdict::Met | Verdict::Unknown => "",
    };
    let relation = if figure.is_lower_worse { '≥' } else { '≤' };
    (
        Some(verdict),
        format!("{emphasis}{text}{emphasis} [{relation} {bound_text}]"),
    )
}

fn format_row(group: &Group, groups: &[Group]) -> String {
    let clauses = group.case.iter_clauses().filter(|_| !group.runs.is_empty());
    let (verdicts, texts): (Vec<_>, Vec<_>) = clauses
        .map(|(figure, limit)| judge_clause(group, figure, limit, groups))
        .unzip();
    let mut verdict = match verdicts.into_iter().flatten().max() {
        _ if group.failed_count > 0 => format!("**failed runs: {}**", group.failed_count),
        None => String::new(),
        Some(Verdict::Met) => "met".into(),
        Some(Verdict::MetAtMedian) => "*met at the median*".into(),
        Some(Verdict::Unknown) => "no baseline".into(),
        Some(Verdict::Missed) => "**missed**".into(),
    };
    if let Some(scale) = group.runs.iter().find_map(|run| run.get_value(LOAD_SCALE)) {
        write!(verdict, " at {scale} x the load").expect("writing to a String cannot fail");
    }
    let latencies = [P50, P99, P999]
        .map(|figure| group.format_figure(figure))
        .join(" | ");
    format!(
        "| {} | {} | {latencies} | {} | {} |\n",
        group.name,
        group.runs.len(),
        texts.join("; "),
        verdict.trim()
    )
}

/// Returns a Markdown table with one row per group.
pub fn format_table(groups: &[Group]) -> String {
    let rows: String = groups
        .iter()
        .map(|group| format_row(group, groups))
        .collect();
    format!(
        "Each figure is the median, with the worst run in parentheses and the limit in brackets. **Bold** misses its \
         limit at the median, and *italic* only in a worse run.\n\n\
         | Case | Runs | p50 ms | p99 ms | p99.9 ms | Figures | Verdict |\n|---|---|---|---|---|---|---|\n{rows}"
    )
}

#[cfg(test)]
mod tests {
    use super::super::record::parse_records;
    use super::*;

    fn format_last_row(lines: &str) -> String {
        format_table(&group_records(&parse_records(lines).unwrap()))
            .lines()
            .last()
            .unwrap()
            .to_owned()
    }

    #[test]
    fn verdict_follows_the_median_and_the_worst_run() {
        let expectations = [
            (
                [1, 10, 3],
                "backlog drained after 3 (10) ms [≤ 10]",
                "| met |",
            ),
            (
                [1, 11, 3],
                "*backlog drained after 3 (11) ms* [≤ 10]",
                "| *met at the median* |",
            ),
            (
                [12, 11, 3],
                "**backlog drained after 11 (12) ms** [≤ 10]",
                "| **missed** |",
            ),
        ];
        for (values, clause, verdict) in expectations {
            let row = format_last_row(
                &values
                    .map(|value| format!("bursts miss=0 drain={value} vc=0\n"))
                    .concat(),
            );
            assert!(row.contains(clause) && row.ends_with(verdict), "{row}");
        }
    }

    #[test]
    fn view_change_is_a_miss_only_without_a_faulty_replica() {
        assert!(format_last_row("slow-sync miss=0 vc=0").ends_with("| met |"));
        assert!(format_last_row("slow-sync miss=0 vc=1").ends_with("| **missed** |"));
        assert!(format_last_row("primary-killed gap=20 drain=1 miss=0 vc=1").ends_with("| met |"));
    }

    #[test]
    fn relative_limit_needs_its_baseline() {
        let run = "flood-fok p99=5 done=1 vc=0\n";
        assert!(format_last_row(run).ends_with("| no baseline |"));
        assert!(
            format_last_row(&format!("{run}healthy p99=2"))
                .contains("**p99 5 ms** [≤ 4 = 2 x healthy]")
        );
        let lines =
            "many-clients p99=1\nfloor-10 p99=2\nfloor-50 p99=0.6\nfloor-many-clients p99=0.1";
        assert!(format_last_row(lines).contains("[≤ 2.4 = 4 x floor]"));
        assert!(format_last_row("feeds p99=2 fill=3.1").contains("p99 3.1 ms** [≤ 3 = 1.5 x p99]"));
    }

    #[test]
    fn highest_rate_is_the_highest_that_was_held() {
        let lines =
            "peak@900k offer=900 p99=9\npeak@1200k offer=1200 p99=11\noverload done=720 refuse=1";
        assert!(format_last_row(lines).contains("completed 720k/s [≥ 720 = 0.8 x peak]"));
    }

    #[test]
    fn failed_or_scaled_run_is_never_plainly_met() {
        let run = "bursts miss=0 drain=1 vc=0";
        assert!(
            format_last_row(&format!("{run}\nbursts error=wrong result"))
                .ends_with("| **failed runs: 1** |")
        );
        assert!(
            format_last_row(&format!("{run} scale=0.1")).ends_with("| met at 0.1 x the load |")
        );
    }
}
