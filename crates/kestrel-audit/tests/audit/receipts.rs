//! What a receipt proves by itself, and with the log.

use std::fs;
use std::path::PathBuf;

use kestrel_audit::{
    AuditError, LogInputs, OperationEvidence, ReceiptOutcome, ReceiptReport, verify_logs,
    verify_receipt,
};
use kestrel_book::Side;
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::client::Receipt;
use kestrel_protocol::codec;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::request::Action;

use crate::fixture::{
    FIRM_CLIENT, Venue, assert_error, encode_order, encode_request, get_sample_path,
    load_sample_cluster,
};

/// With these ids, "buy 1000 ACME" at 50 and at 5 have the same fingerprint under the rules of version 1.
fn encode_executed_order() -> Vec<u8> {
    encode_order(13_271_998_164_056_561_444, Side::Buy, "50")
}

fn encode_claimed_order() -> Vec<u8> {
    encode_order(10_136_899_951_608_707_817, Side::Buy, "5")
}

/// Returns the sample receipt's evidence by itself, and with the sample log.
fn verify_sample(name: &str) -> (OperationEvidence, Result<OperationEvidence, AuditError>) {
    let cluster = load_sample_cluster();
    let mut receipts = [verify_receipt(&cluster, &get_sample_path(name)).unwrap()];
    let alone = receipts[0].operation.clone();
    let inputs = LogInputs {
        logs: vec![get_sample_path("day.log")],
        ..LogInputs::default()
    };
    let result = verify_logs(&cluster, &inputs, &mut receipts, |_| {});
    (alone, result.map(|_| receipts[0].operation.clone()))
}

/// Orders request 1 of `client` in a batch of its own, and returns its verified receipt.
fn obtain_receipt(
    venue: &mut Venue,
    client: ClientId,
    action: Action<'_>,
    needs_receipt: bool,
) -> ReceiptReport {
    let envelope = venue.sign_envelope(client, &encode_request(1, action), needs_receipt);
    venue.append_batch(vec![envelope.clone()]);
    verify_receipt(
        &venue.config.cluster,
        &venue.write_receipt("receipt", &envelope),
    )
    .unwrap()
}

fn create_venue_with_executed_order(kind: BatchKind) -> Venue {
    let (mut venue, order) = (Venue::create(kind), encode_executed_order());
    obtain_receipt(&mut venue, ClientId(2), Action::Execute(&order), false);
    venue
}

#[test]
fn receipt_that_was_forged_against_the_release_is_only_a_claim_and_the_log_refuses_it() {
    let (alone, with_log) = verify_sample("forged.receipt");
    assert_eq!(alone, OperationEvidence::Claimed(encode_claimed_order()));
    assert_error(
        with_log,
        "it is forged: the log has another operation at position 1",
    );
}

#[test]
fn log_confirms_a_retry_and_names_the_operation_of_a_void() {
    let logged = OperationEvidence::Logged(encode_executed_order());
    let (alone, with_log) = verify_sample("retry.receipt");
    assert_eq!(alone, OperationEvidence::Claimed(encode_executed_order()));
    assert_eq!(with_log.unwrap(), logged);

    let (alone, with_log) = verify_sample("void.receipt");
    assert_eq!(alone, OperationEvidence::Absent);
    assert_eq!(with_log.unwrap(), logged);
}

#[test]
fn log_that_begins_between_the_execution_and_the_forged_retry_confirms_nothing() {
    let mut venue = create_venue_with_executed_order(BatchKind::InitialRequests);
    venue.trade_past_checkpoints(1);
    venue.export_and_prune("first");
    let forged = obtain_receipt(
        &mut venue,
        ClientId(2),
        Action::Execute(&encode_claimed_order()),
        true,
    );
    venue.export_history("second", true);

    assert_error(
        venue.verify_with_logs("second.log", &mut [forged.clone()]),
        "add the earlier logs",
    );
    assert_error(
        venue.verify_with_logs("first.log second.log", &mut [forged]),
        "it is forged",
    );
}

#[test]
fn refusal_of_one_transmission_does_not_prove_that_the_request_never_executed() {
    let mut venue = create_venue_with_executed_order(BatchKind::PROPOSED);
    let other_order = encode_order(1, Side::Buy, "5");
    let receipt = obtain_receipt(&mut venue, ClientId(2), Action::Execute(&other_order), true);
    assert!(matches!(receipt.outcome, ReceiptOutcome::Inconclusive(_)));
    assert_eq!(receipt.operation, OperationEvidence::Absent);
}

#[test]
fn administrative_receipt_is_compared_with_the_first_use_of_its_number() {
    let mut venue = Venue::create(BatchKind::InitialRequests);
    let encode_query = |operation| codec::encode(&AdminOperation::GetApprovals { operation });
    let executed = encode_query(b"executed");
    obtain_receipt(
        &mut venue,
        FIRM_CLIENT,
        Action::Administer(&executed),
        false,
    );
    venue.trade_past_checkpoints(1);
    venue.export_history("first", true);
    let mut receipts = [obtain_receipt(
        &mut venue,
        FIRM_CLIENT,
        Action::Administer(&executed),
        true,
    )];
    venue.export_history("second", true);

    assert_error(
        venue.verify_with_logs("second.log", &mut receipts),
        "add the earlier logs",
    );
    venue
        .verify_with_logs("first.log second.log", &mut receipts)
        .unwrap();
    assert_eq!(receipts[0].operation, OperationEvidence::Logged(executed));

    receipts[0].operation = OperationEvidence::Claimed(encode_query(b"claimed"));
    assert_error(
        venue.verify_with_logs("first.log second.log", &mut receipts),
        "it is forged",
    );
}

/// Orders request 1 of client 2 with the rules probe, and returns the path of its receipt.
fn write_new_receipt(venue: &mut Venue, action: Action<'_>) -> PathBuf {
    let mut body = encode_request(1, action);
    Receipt::append_rules_probe(&mut body);
    let envelope = venue.sign_envelope(ClientId(2), &body, true);
    venue.append_batch(vec![envelope.clone()]);
    venue.write_receipt("receipt", &envelope)
}

fn obtain_new_receipt(venue: &mut Venue, action: Action<'_>) -> ReceiptReport {
    let path = write_new_receipt(venue, action);
    verify_receipt(&venue.config.cluster, &path).unwrap()
}

#[test]
fn new_receipt_proves_the_operation_of_a_request_and_of_its_retry_only() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let executed = encode_executed_order();
    let first = obtain_new_receipt(&mut venue, Action::Execute(&executed));
    assert_eq!(first.operation, OperationEvidence::Proven(executed.clone()));

    let retry = obtain_new_receipt(&mut venue, Action::Execute(&executed));
    assert_eq!(
        (&retry.operation, &retry.outcome),
        (&first.operation, &first.outcome)
    );
    let void = obtain_new_receipt(&mut venue, Action::Void);
    assert_eq!(
        (&void.operation, &void.outcome),
        (&OperationEvidence::Absent, &first.outcome)
    );
    let other = obtain_new_receipt(&mut venue, Action::Execute(&encode_claimed_order()));
    assert!(matches!(other.outcome, ReceiptOutcome::Inconclusive(_)));

    venue.export_history("day", false);
    let mut receipts = [first, retry, void];
    let report = venue.verify_with_logs("day.log", &mut receipts).unwrap();
    assert_eq!(report.invalid_envelope_count, 0);
    for receipt in receipts {
        assert_eq!(
            receipt.operation,
            OperationEvidence::Logged(executed.clone())
        );
    }
}

#[test]
fn batch_under_the_initial_rules_gives_no_new_receipt() {
    let mut venue = create_venue_with_executed_order(BatchKind::InitialRequests);
    let path = write_new_receipt(&mut venue, Action::Execute(&encode_claimed_order()));
    assert_error(
        verify_receipt(&venue.config.cluster, &path),
        "does not prove that its batch had rules",
    );

    const VERSION_OFFSET: usize = 7;
    let mut relabeled = fs::read(get_sample_path("forged.receipt")).unwrap();
    relabeled[VERSION_OFFSET] = 2;
    fs::write(&path, relabeled).unwrap();
    assert_error(
        verify_receipt(&load_sample_cluster(), &path),
        "does not prove that its batch had rules",
    );

    // To the initial rules, the probe is malformed.
    venue.export_history("day", false);
    assert_eq!(venue.collect_notices("day").0.invalid_envelope_count, 1);
}

#[test]
fn outcome_that_was_cached_before_the_upgrade_proves_no_operation_after_it() {
    let mut venue = create_venue_with_executed_order(BatchKind::InitialRequests);
    venue.kind = BatchKind::PROPOSED;
    let mut receipts = [obtain_new_receipt(
        &mut venue,
        Action::Execute(&encode_claimed_order()),
    )];
    assert_eq!(receipts[0].operation, OperationEvidence::Absent);

    venue.export_history("day", false);
    venue.verify_with_logs("day.log", &mut receipts).unwrap();
    assert_eq!(
        receipts[0].operation,
        OperationEvidence::Logged(encode_executed_order())
    );
}
