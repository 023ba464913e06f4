//! Notices the faults of this replica's own machine that keep it from voting.

use std::time::Duration;

use super::detector::Observation;
use super::outbox::Outbox;
use super::peers::Peer;
use crate::effect::Event;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::status::Impairment;

/// A sync that takes longer counts as hung.
pub(super) const SYNC_DURATION_MAX: Duration = Duration::from_secs(1);
/// A full ledger queue that does not shrink for longer counts as hung.
const LEDGER_STALL_MAX: Duration = Duration::from_secs(10);
/// After a pause, the first heartbeats that a process reads are old. So a clock must differ for this long.
const CLOCK_EVIDENCE_DURATION: Duration = Duration::from_millis(500);
/// An older heartbeat says nothing about the clock.
const HEARTBEAT_AGE_MAX: Duration = Duration::from_millis(250);

#[derive(Default)]
pub(super) struct Health {
    impairment: Option<Impairment>,
    clock_differs_since: Option<Duration>,
    ledger_full_since: Option<Duration>,
}

fn has_other_clock(peer: &Peer, now: Duration, skew_max_us: u64) -> bool {
    peer.heartbeat_at.is_some_and(|received_at| {
        now <= received_at.monotonic + HEARTBEAT_AGE_MAX
            && peer.heartbeat.wall_time.0.abs_diff(received_at.wall.0) > skew_max_us
    })
}

impl Health {
    pub fn get_impairment(&self) -> Option<Impairment> {
        self.impairment
    }

    pub fn note_ledger_progress(&mut self) {
        self.ledger_full_since = None;
    }

    pub fn poll(
        &mut self,
        observation: Observation<'_>,
        cluster: &Cluster,
        is_ledger_full: bool,
        outbox: &mut Outbox,
    ) {
        let Observation {
            now,
            consensus,
            peers,
        } = observation;
        // The liars are a minority, and so cannot make a correct replica doubt its clock.
        let skew_max_us = cluster.get_limits().clock_skew_max_us;
        let differing_count = peers
            .iter_others()
            .filter(|(_, peer)| has_other_clock(peer, now, skew_max_us))
            .count();
        let does_clock_differ = 2 * differing_count > cluster.get_replica_count();
        self.clock_differs_since =
            does_clock_differ.then(|| self.clock_differs_since.unwrap_or(now));
        self.ledger_full_since = is_ledger_full.then(|| self.ledger_full_since.unwrap_or(now));

        let conditions = [
            (
                Impairment::HungDisk,
                consensus.get_log().get_sync_start(),
                SYNC_DURATION_MAX,
            ),
            (
                Impairment::HungLedger,
                self.ledger_full_since,
                LEDGER_STALL_MAX,
            ),
            (
                Impairment::WrongClock,
                self.clock_differs_since,
                CLOCK_EVIDENCE_DURATION,
            ),
        ];
        let exceeded = conditions
            .into_iter()
            .find(|(_, since, limit)| since.is_some_and(|since| now >= since + *limit));
        let impairment = exceeded.map(|(impairment, ..)| impairment);

        if std::mem::replace(&mut self.impairment, impairment) != impairment {
            outbox.report_event(impairment.map_or(Event::Repaired, Event::Impaired));
        }
    }
}
