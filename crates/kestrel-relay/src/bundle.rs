//! Collects the clients' envelopes, so that each replica gets one packet for many of them.

use std::mem;
use std::time::{Duration, Instant};

use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::ids::View;
use kestrel_protocol::message::client::SubmitHints;
use kestrel_protocol::references::{COPIED_BYTES_MIN, distribute_submission};
use kestrel_protocol::spacing::compute_spacing;
use mio::Token;

use crate::relay::Relay;

/// A bundle is written without further waiting at this size.
const BUNDLE_BYTES_MAX: usize = 32 << 10;
/// Longest time between two bundles.
const SPACING_MAX: Duration = Duration::from_millis(2);

pub struct BundledSubmission {
    /// The client link that it has arrived on.
    pub token: Token,
    pub recipients: ReplicaSet,
    pub view: View,
    pub is_traced: bool,
    pub submission: Submission,
}

pub struct Bundle {
    submissions: Vec<BundledSubmission>,
    byte_count: usize,
    /// The number of bundles that have been written.
    written_count: u64,
    written_at: Instant,
    /// The number of the latest bundle with an envelope that has completed, from 1.
    answered_number: u64,
}

impl Bundle {
    pub fn new(now: Instant) -> Self {
        Self {
            submissions: Vec::new(),
            byte_count: 0,
            written_count: 0,
            written_at: now,
            answered_number: 0,
        }
    }

    /// Adds `bundled`, and returns the number of its bundle.
    pub fn push(&mut self, bundled: BundledSubmission) -> u64 {
        self.byte_count += bundled.submission.envelope.get_size();
        self.submissions.push(bundled);
        self.written_count + 1
    }

    pub fn note_answer(&mut self, bundle_number: u64) {
        self.answered_number = self.answered_number.max(bundle_number);
    }

    /// Returns the earliest time for a bundle that is not full.
    pub fn get_spacing_end(&self) -> Instant {
        // The open bundle counts too, because a bundle costs a packet per replica and an envelope only one.
        let bundle_count = self.written_count.saturating_sub(self.answered_number) + 1;
        self.written_at + compute_spacing(bundle_count as usize).min(SPACING_MAX)
    }

    /// Returns when to write the bundle, unless it is empty.
    pub fn get_deadline(&self) -> Option<Instant> {
        match self.byte_count {
            0 => None,
            BUNDLE_BYTES_MAX.. => Some(self.written_at),
            _ => Some(self.get_spacing_end()),
        }
    }
}

impl Relay {
    /// Writes the bundle if it is due.
    pub(crate) fn write_bundle(&mut self) {
        let now = Instant::now();
        if self
            .bundle
            .get_deadline()
            .is_none_or(|deadline| now < deadline)
        {
            return;
        }
        self.bundle.written_count += 1;
        self.bundle.written_at = now;
        let is_large = mem::take(&mut self.bundle.byte_count) >= COPIED_BYTES_MIN;

        let primary = self.cluster.get_primary(self.bundle.submissions[0].view);
        let primary_link = self.upstreams[primary.to_index()].dialer.get_link();
        let is_copied = is_large && primary_link.is_some_and(|link| !link.is_local());
        for bundled in self.bundle.submissions.drain(..) {
            let Some(downstream) = self.downstreams.get_mut(&bundled.token) else {
                continue;
            };
            downstream.note_forwarded(now);
            let hints = SubmitHints {
                is_traced: bundled.is_traced,
                is_copied,
            };
            distribute_submission(
                bundled.view,
                hints,
                bundled.submission,
                bundled.recipients,
                &self.cluster,
                |replica, message| {
                    let is_forwarded = downstream.attached.contains(replica)
                        && self.upstreams[replica.to_index()].queue_message(message);
                    self.statistics.frames_to_replicas += u64::from(is_forwarded);
                    self.statistics.dropped_frames += u64::from(!is_forwarded);
                },
            );
            self.upstreams[self.cluster.get_primary(bundled.view).to_index()].expedite_write(now);
        }

        if is_copied {
            for upstream in &mut self.upstreams {
                upstream.expedite_write(now);
            }
        }
        // The primary needs longer to propose the envelopes than this thread needs to write their copies.
        self.write_to_replica(primary, now);
    }
}
