//! Reads the replicas' logs, which time protocol events exactly and put no load on the replicas.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::ops::Range;
use std::time::SystemTime;

use kestrel_node::node::Timing;

use super::scenario::REPLICA_COUNT;
use crate::chaos::cluster::LocalCluster;

/// The timeouts of `f + 1` replicas make the others leave a view too.
const DECISIVE_SUSPICION_COUNT: usize = (REPLICA_COUNT - 1) / 3 + 1;
/// A view that is active for less than this share of the rotation interval did not end by rotation.
const FULL_TERM_SHARE: f64 = 0.875;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum EventKind {
    /// The value is the view.
    Activated,
    /// The value is the view. Rotations, skipped views and timeouts that only follow others' are not logged.
    Suspected,
    /// The value is the number of batches.
    RolledBack,
    /// The value is the sequence.
    CheckpointStable,
    /// The value is the view.
    Rejoined,
    /// The value is the size in bytes. Only a replica with a filter logs it.
    ViewChangeMessage,
}

/// The text before each event's value.
const PREFIXES: [(EventKind, &str); 6] = [
    (EventKind::Activated, r#"event="activated" view="#),
    (EventKind::Suspected, r#"event="suspected" view="#),
    (EventKind::RolledBack, r#"event="rolled_back" batch_count="#),
    (
        EventKind::CheckpointStable,
        r#"event="checkpoint_stable" sequence="#,
    ),
    (EventKind::Rejoined, r#"event="rejoined" view="#),
    (EventKind::ViewChangeMessage, "view_change_bytes="),
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Event {
    pub unix_ns: u64,
    pub replica_index: usize,
    pub kind: EventKind,
    pub value: u64,
}

/// The events of all replicas, by time.
pub struct EventLog(Vec<Event>);

impl EventLog {
    pub fn read(cluster: &LocalCluster) -> anyhow::Result<Self> {
        let mut events = Vec::new();
        for index in 0..cluster.get_replica_count() {
            let bytes = fs::read(cluster.get_log_path(index))?;
            events.extend(
                String::from_utf8_lossy(&bytes)
                    .lines()
                    .filter_map(|line| parse_event(line, index)),
            );
        }
        events.sort_by_key(|event| event.unix_ns);
        Ok(Self(events))
    }

    pub fn iter_events(&self, kind: EventKind) -> impl Iterator<Item = &Event> {
        self.0.iter().filter(move |event| event.kind == kind)
    }

    /// Returns the first activation of the highest view that was active at `unix_ns`.
    pub fn find_view(&self, unix_ns: u64) -> Option<Event> {
        let activations = self
            .iter_events(EventKind::Activated)
            .filter(|event| event.unix_ns <= unix_ns);
        activations
            .min_by_key(|event| std::cmp::Reverse(event.value))
            .copied()
    }

    /// Returns the number of views that ended during `window_ns` for another cause than rotation: `f + 1` replicas
    /// suspected the primary, or its term was cut short.
    pub fn count_view_changes(&self, window_ns: Range<u64>) -> usize {
        let mut views = BTreeSet::new();
        let mut suspecting_replicas: BTreeMap<u64, BTreeSet<usize>> = BTreeMap::new();
        for event in self.iter_events(EventKind::Suspected) {
            let replicas = suspecting_replicas.entry(event.value).or_default();
            if replicas.insert(event.replica_index)
                && replicas.len() == DECISIVE_SUSPICION_COUNT
                && window_ns.contains(&event.unix_ns)
            {
                views.insert(event.value);
            }
        }

        let full_term_ns = Timing::default()
            .rotation_interval
            .mul_f64(FULL_TERM_SHARE)
            .as_nanos() as u64;
        let mut activations = Vec::from_iter(self.iter_events(EventKind::Activated));
        activations.dedup_by(|later, earlier| later.value <= earlier.value);
        for [earlier, later] in activations.array_windows() {
            if later.unix_ns - earlier.unix_ns < full_term_ns && window_ns.contains(&later.unix_ns)
            {
                views.insert(earlier.value);
            }
        }
        views.len()
    }
}

fn parse_event(line: &str, replica_index: usize) -> Option<Event> {
    let (kind, rest) = PREFIXES
        .iter()
        .find_map(|(kind, prefix)| Some((*kind, line.split_once(prefix)?.1)))?;
    let value = rest
        .split(|character: char| !character.is_ascii_digit())
        .next()?
        .parse()
        .ok()?;
    let time = humantime::parse_rfc3339(line.split(' ').next()?).ok()?;
    let unix_ns = time.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_nanos() as u64;
    Some(Event {
        unix_ns,
        replica_index,
        kind,
        value,
    })
}

#[cfg(test)]
mod tests {
    use kestrel_node::effect::{Event as ReplicaEvent, Suspicion};
    use kestrel_protocol::ids::{Sequence, View};

    use super::*;

    /// Each entry has the time in milliseconds, the view, and the replicas that log it.
    fn count_view_changes(entries: &[(u64, EventKind, u64, Range<usize>)]) -> usize {
        let mut events = Vec::new();
        for (time_ms, kind, view, replicas) in entries.iter().cloned() {
            let unix_ns = time_ms * 1_000_000;
            events.extend(replicas.map(|replica_index| Event {
                unix_ns,
                replica_index,
                kind,
                value: view,
            }));
        }
        EventLog(events).count_view_changes(1_000_000_000..u64::MAX)
    }

    #[test]
    fn only_a_view_that_ends_by_suspicion_or_early_counts_as_a_view_change() {
        use EventKind::{Activated, Suspected};
        let count_after_view = |suspicion_count, end_ms| {
            count_view_changes(&[
                (0, Activated, 1, 0..7),
                (500, Activated, 2, 0..6),
                (600, Activated, 1, 6..7),
                (end_ms - 1, Suspected, 2, 0..suspicion_count),
                (end_ms, Activated, 4, 0..7),
            ])
        };
        assert_eq!(count_after_view(0, 8500), 0);
        assert_eq!(count_after_view(2, 8500), 0);
        assert_eq!(count_after_view(3, 8500), 1);
        assert_eq!(count_after_view(7, 3000), 1);
        assert_eq!(count_after_view(0, 3000), 1);
    }

    #[test]
    fn each_logged_protocol_event_is_recognized() {
        let events = [
            ReplicaEvent::Activated(View(12)),
            ReplicaEvent::Suspected {
                view: View(12),
                reason: Suspicion::Delay,
            },
            ReplicaEvent::RolledBack { batch_count: 12 },
            ReplicaEvent::CheckpointStable(Sequence(12)),
            ReplicaEvent::Rejoined(View(12)),
        ];
        let log_file = tempfile::NamedTempFile::new().unwrap();
        let subscriber = tracing_subscriber::fmt()
            .with_writer(log_file.reopen().unwrap())
            .with_ansi(false);
        tracing::subscriber::with_default(subscriber.finish(), || {
            events.iter().for_each(kestrel_replica::log_event)
        });

        let text = fs::read_to_string(log_file.path()).unwrap();
        let parsed = text.lines().filter_map(|line| parse_event(line, 3));
        let expected = PREFIXES[..events.len()].iter().map(|(kind, _)| (*kind, 12));
        assert_eq!(
            Vec::from_iter(parsed.map(|event| (event.kind, event.value))),
            Vec::from_iter(expected)
        );
    }

    #[test]
    fn event_has_the_time_of_its_line() {
        let expected = Event {
            unix_ns: 1_000_002_000,
            replica_index: 3,
            kind: EventKind::ViewChangeMessage,
            value: 12,
        };
        let line = "1970-01-01T00:00:01.000002Z  INFO view_change_bytes=12";
        assert_eq!(parse_event(line, 3), Some(expected));
    }
}
