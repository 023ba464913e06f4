//! `f` replicas send mutations of every kind of message, while a correct one restarts.

use std::collections::BTreeMap;

use kestrel_lab::simulator::{CheckResult, Counter, Crash, Payload, World};
use kestrel_protocol::codec;
use kestrel_protocol::message::consensus::ProposalHeader;
use kestrel_protocol::message::peer::PeerMessage;
use rand::rngs::SmallRng;
use rand::seq::{IteratorRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use crate::support::*;

const SEED_COUNT: u64 = 4;
const STEP_COUNT: usize = 1500;
const MESSAGES_PER_STEP: usize = 8;

/// Replaces up to two bytes of `message` with extreme integers.
fn mutate_message(message: &PeerMessage, random: &mut SmallRng) -> Option<PeerMessage> {
    let mut bytes = codec::encode(message);
    for _ in 0..random.gen_range(0..3) {
        let index_limit = *[8, 80, usize::MAX].choose(random)?;
        let index = random.gen_range(0..bytes.len().min(index_limit));
        let old = u64::from(bytes[index]);
        let values = [
            0,
            1,
            old + 1,
            old.saturating_sub(1),
            old + 7,
            u16::MAX.into(),
            u32::MAX.into(),
            u64::MAX - 1,
            u64::MAX,
        ];
        bytes.splice(index..=index, codec::encode(values.choose(random)?));
    }
    codec::decode(&bytes).ok()
}

fn sign_again(world: &World, liar: usize, message: &mut PeerMessage) {
    match message {
        PeerMessage::Proposal(proposal) => {
            let header = ProposalHeader {
                parent: proposal.batch.parent,
                batch_digest: proposal.batch.get_digest(),
                ..proposal.header.body
            };
            proposal.header = world.sign_as(liar, header);
        }
        PeerMessage::ProposalHeader(header) => *header = world.sign_as(liar, header.body),
        PeerMessage::Vote(vote) => *vote = world.sign_as(liar, vote.body),
        PeerMessage::Stored(stored) => *stored = world.sign_as(liar, stored.body),
        PeerMessage::LocalCommit(commit) => *commit = world.sign_as(liar, commit.body),
        PeerMessage::Timeout { timeout, .. } => *timeout = world.sign_as(liar, timeout.body),
        PeerMessage::ViewChange(report) => **report = world.sign_as(liar, report.body.clone()),
        PeerMessage::CheckpointVote(vote) => *vote = world.sign_as(liar, vote.body),
        _ => {}
    }
}

fn inject_mutations(world: &mut World, mut random: SmallRng) -> CheckResult {
    let liars = (1..world.get_node_count())
        .choose_multiple(&mut random, world.get_cluster().get_fault_limit());
    for liar in &liars {
        world.mark_faulty(*liar);
    }
    let packets = record_packets(world, |packet| matches!(packet.payload, Payload::Peer(_)));
    let mut samples_by_kind = BTreeMap::<u8, Vec<PeerMessage>>::new();
    world.set_load(LOAD_INTERVAL);

    for step in 0..STEP_COUNT {
        world.run_for(to_duration(1))?;
        for packet in packets.take() {
            if let Payload::Peer(message) = packet.payload {
                samples_by_kind
                    .entry(codec::encode(&message)[0])
                    .or_default()
                    .push(message);
            }
        }

        for _ in 0..MESSAGES_PER_STEP {
            let Some(samples) = samples_by_kind.values().choose(&mut random) else {
                break;
            };
            let age_limit = if random.gen_ratio(1, 4) {
                usize::MAX
            } else {
                8
            };
            let age = random.gen_range(0..samples.len().min(age_limit));
            let liar = liars[random.gen_range(0..liars.len())];
            let target = random.gen_range(0..world.get_node_count());
            if !liars.contains(&target)
                && let Some(mut message) =
                    mutate_message(&samples[samples.len() - 1 - age], &mut random)
            {
                sign_again(world, liar, &mut message);
                world.inject_message(liar, target, message);
            }
        }

        match step {
            200 => world.crash_node(0, Crash::PowerLoss)?,
            1000 => world.start_node(0)?,
            _ => {}
        }
    }
    assert_eq!(world.get_count(Counter::Fenced), 0);
    Ok(())
}

#[test]
fn mutated_peer_messages_cause_no_panic_fence_or_disagreement() {
    for seed in 0..SEED_COUNT {
        run_configured_scenario(
            |configuration| {
                configuration.seed = seed;
                configuration.timing.mute_duration = to_duration(0);
                configuration.timing.rotation_interval = to_duration(150);
                configuration.limits.speculation_window = [2, 8][seed as usize % 2];
            },
            |world| inject_mutations(world, SmallRng::seed_from_u64(seed)),
        );
    }
}
