//! Compares what the subscribers have received with the events of the binding history.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use kestrel_book::Book;
use kestrel_engine::Engine;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::ids::Sequence;
use kestrel_protocol::state_machine::{Audience, EventSink, Mode};
use kestrel_protocol::stream::{
    Cursor, Start, StreamError, StreamEvent, Subscriber, SubscriptionId, Topic,
};
use rand::Rng;
use rand::rngs::SmallRng;

use crate::simulator::check::{CheckResult, require};
use crate::simulator::client::ClientMachine;
use crate::simulator::{Counter, World};

const POLL_INTERVAL: Duration = Duration::from_millis(10);
/// Time in which every subscriber of the healed cluster must catch up.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(20);

/// A subscriber from [`Cursor::GENESIS`], which subscribes again after each reported gap.
pub(super) struct CheckedSubscriber {
    pub subscriber: Subscriber,
    pub client_index: usize,
    pub cluster: Arc<Cluster>,
    topic: Topic,
    audience: Audience,
    events: Vec<StreamEvent>,
    reported_gaps: Vec<Range<Cursor>>,
}

impl CheckedSubscriber {
    pub fn new(client: &ClientMachine, id: SubscriptionId, topic: Topic) -> Self {
        Self {
            subscriber: Subscriber::new(&client.cluster, id, topic, Start::At(Cursor::GENESIS)),
            client_index: client.index,
            cluster: Arc::clone(&client.cluster),
            topic,
            audience: topic.to_audience(client.id),
            events: Vec::new(),
            reported_gaps: Vec::new(),
        }
    }

    fn get_cursor(&self) -> Cursor {
        self.subscriber
            .get_cursor()
            .expect("it has started at a cursor")
    }

    pub fn read_updates(&mut self, now: Duration, random: &mut SmallRng) -> CheckResult {
        loop {
            match self.subscriber.poll_update(now) {
                Ok(None) => return Ok(()),
                Ok(Some(update)) => self.events.extend(update.events),
                Err(StreamError::Expired { cursor, resume }) => {
                    self.reported_gaps.push(cursor..resume);
                    let id = SubscriptionId(random.r#gen());
                    self.subscriber =
                        Subscriber::new(&self.cluster, id, self.topic, Start::At(resume));
                }
                Err(error) => require!(false, ExactEvents, "{:?}: {error}", self.audience),
            }
        }
    }

    fn compare_events(&self, history: &EventCollector) -> CheckResult {
        let is_expected = |audience, cursor| {
            audience == self.audience
                && cursor < self.get_cursor()
                && !self.reported_gaps.iter().any(|gap| gap.contains(&cursor))
        };
        let events = history
            .events
            .iter()
            .filter(|(audience, event)| is_expected(*audience, event.cursor));
        let expected = Vec::from_iter(events.map(|(_, event)| event.clone()));
        require!(
            self.events == expected,
            ExactEvents,
            "the {} events of {:?} differ from the {} of the history",
            self.events.len(),
            self.audience,
            expected.len()
        );
        require!(
            self.get_cursor() <= Cursor::from_sequence(history.cursor.sequence.next()),
            ExactEvents,
            "the cursor {} of {:?} is beyond the history",
            self.get_cursor(),
            self.audience
        );
        Ok(())
    }
}

#[derive(Default)]
struct EventCollector {
    cursor: Cursor,
    events: Vec<(Audience, StreamEvent)>,
}

impl EventSink for EventCollector {
    fn begin_batch(&mut self, sequence: Sequence) {
        self.cursor = Cursor::from_sequence(sequence);
    }

    fn emit_event(&mut self, audience: Audience, event: &[u8]) {
        let (cursor, payload) = (self.cursor, Bytes::copy_from_slice(event));
        self.events
            .push((audience, StreamEvent { cursor, payload }));
        self.cursor = cursor.next();
    }
}

impl World {
    /// Requires that each subscriber has received exactly its events. Wherever `f + 1` correct members hold the whole
    /// history, it must also reach the end without a gap. The cluster must have been healed.
    pub(in crate::simulator) fn check_streams(&mut self) -> CheckResult {
        let served_sequence = self.find_served_sequence();
        let end = Cursor::from_sequence(served_sequence.unwrap_or_default().next());
        let mut now = self.get_time();
        while let Some(lagging) = self
            .streams
            .subscribers
            .iter()
            .find(|checked| checked.get_cursor() < end)
        {
            require!(
                now < self.get_time() + CATCH_UP_TIMEOUT,
                Progress,
                "the stream of {:?} stays at {}, before {end}",
                lagging.audience,
                lagging.get_cursor()
            );
            now += POLL_INTERVAL;
            self.poll_streams(now)?;
        }

        let history = self.collect_events();
        for checked in &self.streams.subscribers {
            checked.compare_events(&history)?;
            require!(
                served_sequence.is_none() || checked.reported_gaps.is_empty(),
                ExactEvents,
                "{:?} has missed the retained events {:?}",
                checked.audience,
                checked.reported_gaps
            );
            if served_sequence.is_some() && !checked.events.is_empty() {
                self.context.coverage.increment(Counter::CompleteStream);
            }
        }
        Ok(())
    }

    /// Returns the highest sequence through which `f + 1` correct members have recorded every batch. The backfill
    /// blocks on its peers and is not simulated, so the gap of a state transfer remains.
    fn find_served_sequence(&self) -> Option<Sequence> {
        let mut sequences = Vec::new();
        for node in &self.nodes {
            let machine = &node.machine;
            if let Some(process) = &node.process
                && machine.is_member_of(&self.context.cluster)
                && !machine.is_faulty(&self.context)
                && !machine.has_installed_checkpoint
            {
                sequences.push(process.streams.recorded_sequence);
            }
        }
        sequences.sort_unstable();
        sequences
            .into_iter()
            .nth_back(self.context.cluster.get_fault_limit())
    }

    fn collect_events(&self) -> EventCollector {
        let mut engine = Engine::<Book>::create(Arc::clone(&self.context.cluster), Mode::Final)
            .expect("the genesis state is valid");
        let mut collector = EventCollector::default();
        for batch in self.context.agreement.iter_binding_batches() {
            engine.execute(batch, &mut collector);
        }
        collector
    }
}
