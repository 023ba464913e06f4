//! The sampler thread: verifies the signatures of a random sample of the final envelopes (rule A3).
//!
//! A backup accepts an envelope on its MAC. So a primary and its own firm's client can together order an envelope whose
//! signature is invalid, and which the audit cannot attribute to that client.

use std::mem;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::FinalRun;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::envelope::{Envelope, Submission};
use kestrel_protocol::firm_keys::ConfigurationTracker;
use kestrel_protocol::ids::{ClientId, Sequence};
use parking_lot::Mutex;
use rand::Rng;
use rand::SeedableRng;

use crate::metrics::Metrics;
use crate::shutdown::Shutdown;

/// Up to `SAMPLE_SIZE` signatures are verified per interval: 640 per second, or 1% of a core. Below that rate all are.
const SAMPLE_INTERVAL: Duration = Duration::from_millis(100);
const SAMPLE_SIZE: usize = 64;

struct SampledEnvelope {
    envelope: Envelope,
    sequence: Sequence,
    /// The configuration that ordered it. It can be unknown in the first run after a start or a state transfer.
    configuration_number: Option<u64>,
}

#[derive(Default)]
struct Reservoir {
    tracker: ConfigurationTracker,
    envelopes: Vec<SampledEnvelope>,
    offered_count: usize,
}

/// A uniform sample of the envelopes that have become final in the current interval.
#[derive(Default)]
pub struct EnvelopeSample(Mutex<Reservoir>);

impl EnvelopeSample {
    pub fn offer_run(&self, run: &FinalRun) {
        let mut reservoir = self.0.lock();
        let mut random = rand::rngs::StdRng::from_entropy();
        for (batch, configuration_number) in reservoir.tracker.list_batches(run) {
            for envelope in &batch.envelopes {
                let copy_envelope = || SampledEnvelope {
                    envelope: envelope.clone(),
                    sequence: batch.get_sequence(),
                    configuration_number,
                };
                reservoir.offered_count += 1;
                if reservoir.envelopes.len() < SAMPLE_SIZE {
                    reservoir.envelopes.push(copy_envelope());
                } else if let index @ ..SAMPLE_SIZE = random.gen_range(0..reservoir.offered_count) {
                    reservoir.envelopes[index] = copy_envelope();
                }
            }
        }
    }

    fn take_envelopes(&self) -> Vec<SampledEnvelope> {
        let mut reservoir = self.0.lock();
        reservoir.offered_count = 0;
        mem::take(&mut reservoir.envelopes)
    }
}

pub struct SamplerThread {
    pub sample: Arc<EnvelopeSample>,
    pub cluster: Arc<Cluster>,
    pub directory: ClientDirectory,
    pub metrics: Arc<Metrics>,
    pub shutdown: Arc<Shutdown>,
}

impl SamplerThread {
    pub fn run(self) {
        let cluster = &self.cluster;
        while !self.shutdown.wait_for_request_within(SAMPLE_INTERVAL) {
            let samples = self.sample.take_envelopes();
            let sampled = samples.iter().filter_map(|sample| {
                let mut profile = self
                    .directory
                    .get_entry(sample.envelope.get_client())?
                    .profile;
                if profile.id == ClientId::from_firm(profile.firm) {
                    profile.key =
                        cluster.find_firm_key(profile.id, sample.configuration_number?)?;
                }
                Some((
                    sample,
                    profile,
                    Submission::new(sample.envelope.clone(), Default::default()),
                ))
            });
            let mut sampled: Vec<_> = sampled.collect();

            let mut checks: Vec<_> = sampled
                .iter_mut()
                .map(|(_, profile, submission)| (submission, profile.key))
                .collect();
            Submission::verify_all(cluster, &mut checks);
            self.metrics.sampled_signatures.inc_by(sampled.len() as u64);

            for (sample, profile, submission) in sampled {
                let is_early =
                    |number| cluster.is_signed_by_next_firm_key(&sample.envelope, number);
                if submission.is_verified() || sample.configuration_number.is_some_and(is_early) {
                    continue;
                }
                self.metrics.record_invalid_signature(profile.firm);
                tracing::error!(
                    event = "invalid_final_signature",
                    sequence = sample.sequence.0,
                    client = profile.id.0,
                    firm = profile.firm.0,
                    "a final batch holds an envelope with an invalid signature"
                );
            }
        }
    }
}
