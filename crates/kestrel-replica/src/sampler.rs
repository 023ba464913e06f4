//! The sampler thread: verifies the signatures of a random sample of the final envelopes (rule A3).
//!
//! A backup accepts an envelope on its MAC. So a primary and its own firm's client can together order an envelope whose
//! signature is invalid, and which the audit cannot attribute to that client.

use std::mem;
use std::time::Duration;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::envelope::{Envelope, Submission};
use kestrel_protocol::ids::Sequence;
use parking_lot::Mutex;
use rand::Rng;

use crate::shared::Shared;

/// Up to `SAMPLE_SIZE` signatures are verified per interval: 640 per second, or 1% of a core. Below that rate all are.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_SIZE: usize = 64;

#[derive(Default)]
struct Reservoir {
    envelopes: Vec<(Sequence, Envelope)>,
    offered_count: usize,
}

/// A uniform sample of the envelopes that have become final in the current interval.
#[derive(Default)]
pub struct EnvelopeSample(Mutex<Reservoir>);

impl EnvelopeSample {
    pub fn offer_run(&self, run: &FinalRun) {
        let mut reservoir = self.0.lock();
        let mut random = rand::thread_rng();
        for batch in &run.batches {
            for envelope in &batch.envelopes {
                reservoir.offered_count += 1;
                if reservoir.envelopes.len() < SAMPLE_SIZE {
                    reservoir
                        .envelopes
                        .push((batch.get_sequence(), envelope.clone()));
                } else if let index @ ..SAMPLE_SIZE = random.gen_range(0..reservoir.offered_count) {
                    reservoir.envelopes[index] = (batch.get_sequence(), envelope.clone());
                }
            }
        }
    }
}

pub fn run(shared: &Shared) {
    while !shared.wait_for_stop_within(SAMPLE_INTERVAL) {
        let reservoir = mem::take(&mut *shared.sample.0.lock());
        let mut sampled = Vec::new();
        for (sequence, envelope) in reservoir.envelopes {
            if let Some(entry) = shared.directory.get_entry(envelope.get_client()) {
                sampled.push((
                    sequence,
                    entry.profile,
                    Submission::new(envelope, Vec::new()),
                ));
            }
        }

        let mut checks: Vec<_> = sampled
            .iter_mut()
            .map(|(_, profile, submission)| (submission, profile.key))
            .collect();
        Submission::verify_all(&shared.identity.cluster, &mut checks);
        shared
            .metrics
            .sampled_signatures
            .inc_by(sampled.len() as u64);

        for (sequence, profile, _) in sampled
            .iter()
            .filter(|(.., submission)| !submission.is_verified())
        {
            shared.metrics.record_invalid_signature(profile.firm);
            tracing::error!(
                event = "invalid_final_signature",
                sequence = sequence.0,
                client = profile.id.0,
                firm = profile.firm.0,
                "a final batch holds an envelope with an invalid signature"
            );
        }
    }
}
