//! A client that lies. It must not disturb another client or make a correct primary look faulty.

use kestrel_lab::simulator::{ClientMisbehaviour, Configuration, Counter, World};
use kestrel_node::node::RejectionKind;
use kestrel_protocol::crypto::{
    Digest, Ed25519Verifier, PublicKey, SecretKey, Signature, SignatureCheck, Signer, Verifier,
};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::message::peer::PeerMessage;

use crate::raw_client::{attach_macs, create_submission, encode_open};
use crate::support::*;

/// Runs the load with client 1 lying, and requires that the run reaches `counter`.
fn run_with_lying_client(misbehaviour: ClientMisbehaviour, counter: Counter) {
    run_configured_scenario(
        |configuration| {
            (
                configuration.limits.session_window,
                configuration.limits.results_per_client_max,
            ) = (16, 32);
            (
                configuration.limits.batch_bytes_max,
                configuration.limits.speculation_bytes_max,
            ) = (32 << 10, 32 << 10);
            configuration.limits.checkpoint_log_bytes = 64 << 10;
            configuration.tuning.watch_one_in = 2;
            configuration.log_quota = 1 << 20;
        },
        |world| {
            let view = world.get_view();
            world.make_client_lie(1, misbehaviour);
            run_load(world, to_duration(1000))?;
            assert!(count_correct_executions(world) > 200);
            assert_eq!(world.get_view(), view, "{:?}", world.get_coverage());
            assert!(world.get_count(counter) > 0, "{counter:?} was not reached");
            Ok(())
        },
    );
}

fn count_correct_executions(world: &mut World) -> usize {
    world
        .replay_history()
        .iter()
        .filter(|request| request.key.client == ClientId(0))
        .count()
}

#[test]
fn valid_macs_with_a_bad_signature_are_refused() {
    run_with_lying_client(
        ClientMisbehaviour::BadSignature,
        Counter::Rejected(RejectionKind::InvalidSignature),
    );
}

#[test]
fn valid_signature_with_bad_macs_executes() {
    run_with_lying_client(ClientMisbehaviour::BadMacs, Counter::CachedOutcome);
}

#[test]
fn second_operation_under_one_number_is_refused() {
    run_with_lying_client(ClientMisbehaviour::TwoOperations, Counter::RefusedOutcome);
}

#[test]
fn request_in_another_clients_session_is_refused() {
    run_with_lying_client(
        ClientMisbehaviour::ForeignSession,
        Counter::Rejected(RejectionKind::InvalidSignature),
    );
}

#[test]
fn client_that_never_acknowledges_is_capped() {
    run_with_lying_client(
        ClientMisbehaviour::NoAcknowledgements,
        Counter::RetryLaterOutcome,
    );
}

#[test]
fn malformed_requests_are_tolerated() {
    run_with_lying_client(ClientMisbehaviour::MalformedBody, Counter::RefusedOutcome);
}

#[test]
fn flooding_client_is_refused_and_the_others_proceed() {
    run_with_lying_client(ClientMisbehaviour::Flood, Counter::RefusedEnvelope);
}

#[test]
fn client_that_asks_for_one_result_thousands_of_times_disturbs_no_other() {
    run_with_lying_client(
        ClientMisbehaviour::ReplyAmplification,
        Counter::UnboundOutcome,
    );
}

/// The key and `R` are the point of order 2, and `s` is 0. Verification without the cofactor accepts
/// this for some messages, and batched verification without it at random.
#[test]
fn single_and_batched_ed25519_verification_agree_on_a_small_order_signature() {
    let mut order_two_point = [0xff; 32];
    (order_two_point[0], order_two_point[31]) = (0xec, 0x7f);
    let key = PublicKey {
        signing: order_two_point,
        exchange: [0; 32],
    };
    let mut signature = Signature([0; 64]);
    signature.0[..32].copy_from_slice(&order_two_point);
    let correct_key = SecretKey::from_seed(&[1; 32]);
    for byte in 0..32 {
        let digest = Digest([byte; 32]);
        let correct_signature = correct_key.sign(&digest);
        let correct = SignatureCheck {
            key: &correct_key.get_public_key(),
            digest,
            signature: &correct_signature,
        };
        let ambiguous = SignatureCheck {
            key: &key,
            digest,
            signature: &signature,
        };
        assert!(Ed25519Verifier.verify_all(&[ambiguous]));
        assert!(Ed25519Verifier.verify_all(&[correct, ambiguous]));
    }
}

#[test]
#[should_panic(expected = "known issue: the backups have voted for an invalid signature")]
fn known_issue_lying_primary_orders_valid_macs_with_a_bad_signature() {
    let mut world = World::start(Configuration::new(7)).unwrap();
    let (primary, backup) = (world.get_primary(), get_backup(&world, 1));
    world.mark_faulty(primary);
    let client = ClientId(1);
    let signed = create_submission(&world, client, 1, encode_open()).envelope;
    let envelope = Envelope::from((
        *signed.get_header(),
        signed.get_body().clone(),
        Signature([7; 64]),
    ));
    let macs = attach_macs(&world, envelope.clone()).macs;

    let mut content = create_next_batch(&world, world.get_wall_time());
    content.envelopes.push(envelope);
    let mut proposal = create_proposal(&world, content);
    proposal.macs = vec![macs[backup]];
    let point = proposal.header.body.compute_point();
    world.inject_message(primary, backup, PeerMessage::Proposal(proposal));
    world.run_for(to_duration(20)).unwrap();
    assert!(
        world.get_synced_state(backup).tip != point,
        "known issue: the backups have voted for an invalid signature"
    );
}
