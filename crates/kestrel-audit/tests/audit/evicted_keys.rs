//! Logs and receipts that were signed by keys which the cluster has evicted since.

use std::fs;

use kestrel_audit::{
    OperationEvidence, read_receipt, verify_evidence, verify_logs, verify_receipt,
};
use kestrel_book::Side;
use kestrel_protocol::admin::{AdminOperation, QuorumChange};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, SecretKey, Signer};
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::request::Action;

use crate::fixture::{FIRM_CLIENT, Venue, assert_error, encode_request};

fn evict_two_members(venue: &mut Venue) {
    venue.evict_member();
    venue.evict_member();
    venue.append_trade();
}

#[test]
fn log_of_evicted_keys_neither_extends_nor_replaces_the_history() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    evict_two_members(&mut venue);
    venue.export_history("true", false);
    let mut inputs = venue.create_inputs("true");
    inputs.state = Some(venue.get_path("state"));
    venue.verify_inputs(&inputs).unwrap();

    venue.configuration_number = 0;
    venue.append_trade();
    venue.export_history("extended", true);
    let mut inputs = venue.create_inputs("extended");
    inputs.state = Some(venue.get_path("state"));
    assert_error(
        venue.verify_inputs(&inputs),
        "a configuration that has ended",
    );

    venue.restart_history();
    venue.trade_past_checkpoints(2);
    venue.export_history("replaced", false);
    assert_error(
        venue.verify_with_logs("replaced.log", &mut []),
        "a configuration that has ended",
    );
}

#[test]
fn earlier_history_verifies_with_a_log_of_the_current_members() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.trade_past_checkpoints(1);
    venue.export_history("old", true);
    venue.verify_with_logs("old.log", &mut []).unwrap();
    venue.evict_member();
    assert_error(
        venue.verify_with_logs("old.log", &mut []),
        "add the later logs",
    );

    venue.evict_member();
    venue.append_trade();
    venue.export_history("new", true);
    let report = venue
        .verify_inputs(&venue.create_inputs("old new"))
        .unwrap();
    assert_eq!(report.counts.trade_count, 4);
    assert_error(
        venue.verify_with_logs("old.log", &mut []),
        "add the later logs",
    );
    assert_error(
        venue.verify_with_logs("new.log", &mut []),
        "add the earlier logs",
    );
}

#[test]
fn receipt_of_evicted_keys_is_valid_only_if_the_logs_confirm_it() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let envelope = venue.sign_order(0, Side::Sell);
    venue.append_batch(vec![envelope.clone()]);
    let path = venue.write_receipt("receipt", &envelope);
    let cluster = venue.config.cluster.clone();
    verify_receipt(&cluster, &path).unwrap();
    venue.evict_member();
    assert_error(verify_receipt(&cluster, &path), "evicted");

    venue.evict_member();
    assert_error(verify_receipt(&cluster, &path), "evicted");

    venue.append_trade();
    venue.export_history("day", false);
    let mut receipts = [read_receipt(&cluster, &path).unwrap()];
    venue.verify_with_logs("day.log", &mut receipts).unwrap();
    assert!(matches!(
        receipts[0].operation,
        OperationEvidence::Logged(_)
    ));

    receipts[0].proof.body.0.results_digest = Digest::default();
    assert_error(
        venue.verify_with_logs("day.log", &mut receipts),
        "other results",
    );
}

#[test]
fn firm_key_stays_valid_in_a_log_that_begins_between_its_replacement_and_the_next_configuration() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let mut member_entry = venue.config.cluster.get_latest_membership().entries[0];
    member_entry.member.firm_key = SecretKey::from_seed(&[9; 32]).get_public_key();
    let approval = codec::encode(&AdminOperation::ApproveChange {
        round: 0,
        change: QuorumChange::SetMember {
            firm: ReplicaId(0),
            member_entry,
        },
        evidence: None,
    });
    let body = [
        encode_request(0, Action::Open { nonce: 1 }),
        encode_request(1, Action::Administer(&approval)),
    ]
    .concat();
    let sign_approval =
        |firm| venue.sign_envelope(ClientId::from_firm(ReplicaId(firm)), &body, false);
    venue.append_batch((1..4).map(sign_approval).collect());
    venue.trade_past_checkpoints(1);
    venue.export_history("first", true);

    venue.append_batch(vec![venue.sign_envelope(FIRM_CLIENT, &body, false)]);
    venue.export_history("second", true);
    let report = venue.verify_with_logs("second.log", &mut []).unwrap();
    assert!(!report.start.is_genesis());
    assert_eq!(report.invalid_envelope_count, 0);
}

#[test]
fn damaged_signature_of_a_known_configuration_is_refused() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    evict_two_members(&mut venue);
    let mut options = venue.create_options("day", false);
    options.targets.evidence = Some(venue.get_path("evidence"));
    venue.get_record().export_history(&options, |_| {}).unwrap();

    let cluster = &venue.config.cluster;
    let (_, signature) = cluster.get_configuration_proof(1).unwrap().votes.signatures[0];
    for path in venue.list_paths("day.log evidence") {
        let mut bytes = fs::read(&path).unwrap();
        let mut windows = bytes.windows(signature.0.len());
        let offset = windows.position(|window| window == signature.0).unwrap();
        bytes[offset] ^= 1;
        fs::write(path, bytes).unwrap();
    }
    let expected = "configuration 1 lacks valid signatures";
    assert_error(venue.verify_with_logs("day.log", &mut []), expected);
    assert_error(
        verify_evidence(cluster, &venue.get_path("evidence")),
        expected,
    );
}

#[test]
#[should_panic(expected = "known issue: evicted keys deceive a verifier")]
fn known_issue_quorum_of_evicted_keys_deceives_a_verifier_without_the_later_configurations() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    // The keys can sign this log at any time. Nothing in it shows whether they were evicted by then.
    venue.append_trade();
    venue.export_history("forged", false);
    let initial_cluster = venue.load_initial_cluster();
    venue.restart_history();
    (0..3).for_each(|_| venue.evict_member());

    let inputs = venue.create_inputs("forged");
    assert_error(
        venue.verify_inputs(&inputs),
        "a configuration that has ended",
    );
    let result = verify_logs(&initial_cluster, &inputs, &mut [], |_| {});
    assert!(
        result.is_err(),
        "known issue: evicted keys deceive a verifier"
    );
}
