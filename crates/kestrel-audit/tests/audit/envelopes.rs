//! Invalid envelopes in final batches are reported, and everything else still verifies.

use std::fs;

use kestrel_audit::{EnvelopeFault, InvalidEnvelope, Notice};
use kestrel_book::Side;
use kestrel_protocol::admin::{AdminOperation, QuorumChange};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::crypto::{Signature, Signer};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{ClientId, Position, ReplicaId, View};
use kestrel_protocol::request::Action;

use crate::fixture::{FIRM_CLIENT, Venue, assert_error, encode_request};

fn replace_signature(envelope: &Envelope, client: ClientId) -> Envelope {
    let header = EnvelopeHeader {
        client,
        ..*envelope.get_header()
    };
    Envelope::from((header, envelope.get_body().clone(), Signature([7; 64])))
}

fn list_invalid_envelopes(notices: Vec<Notice>) -> Vec<InvalidEnvelope> {
    let extract = |notice| match notice {
        Notice::InvalidEnvelope(envelope) => envelope,
        other => panic!("unexpected {other:?}"),
    };
    notices.into_iter().map(extract).collect()
}

#[test]
fn each_invalid_envelope_is_reported_and_the_later_trades_verify() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    venue.kind = BatchKind::ViewStart(View(6));
    venue.append_batch(Vec::new());
    venue.kind = BatchKind::PROPOSED;
    let buy = venue.sign_order(1, Side::Buy);
    let malformed_body = [&venue.sign_order(2, Side::Sell).get_body()[..], &[0xff; 3]].concat();
    let envelopes = vec![
        venue.sign_order(0, Side::Sell),
        replace_signature(&buy, ClientId(1)),
        replace_signature(&buy, ClientId(77)),
        venue.sign_envelope(ClientId(2), &malformed_body, false),
    ];
    venue.append_batch(envelopes);
    let sequence = venue.get_sequence();
    venue.append_trade();
    venue.export_history("day", false);

    let (report, notices) = venue.collect_notices("day");
    let create_expected =
        |fault, index, client, firm: Option<u16>, [start, end]: [u64; 2]| InvalidEnvelope {
            fault,
            sequence,
            index,
            client: ClientId(client),
            firm: firm.map(ReplicaId),
            primary: Some(ReplicaId(2)),
            positions: Position(start)..Position(end),
        };
    let expected = [
        create_expected(EnvelopeFault::InvalidSignature, 1, 1, Some(1), [1, 2]),
        create_expected(EnvelopeFault::UnknownClient, 2, 77, None, [2, 2]),
        create_expected(EnvelopeFault::Malformed, 3, 2, Some(2), [2, 3]),
    ];
    assert_eq!(list_invalid_envelopes(notices), expected);
    assert_eq!(report.invalid_envelope_count, 3);
    assert_eq!(report.counts.trade_count, 2);

    let trades = fs::read_to_string(venue.get_path("day.trades")).unwrap();
    fs::write(
        venue.get_path("day.trades"),
        trades.replace("10.25", "10.26"),
    )
    .unwrap();
    assert_error(
        venue.verify_inputs(&venue.create_inputs("day")),
        "has price",
    );
}

#[test]
fn invalid_signatures_are_found_at_every_index_of_a_large_batch() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let valid = venue.sign_envelope(ClientId(0), &encode_request(0, Action::Acknowledge), false);
    let invalid_indexes = [0, 1, 17, 18, 150, 288, 299];
    let create_envelope = |index| {
        if invalid_indexes.contains(&index) {
            replace_signature(&valid, ClientId(0))
        } else {
            valid.clone()
        }
    };
    venue.append_batch((0..300).map(create_envelope).collect());
    venue.export_history("day", false);

    let (_, notices) = venue.collect_notices("day");
    let envelopes = list_invalid_envelopes(notices);
    let indexes: Vec<_> = envelopes.iter().map(|envelope| envelope.index).collect();
    assert_eq!(indexes, invalid_indexes);
}

#[test]
fn exporter_cannot_frame_a_client_by_altering_its_signature() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let envelope = venue.sign_order(0, Side::Sell);
    venue.append_batch(vec![envelope.clone()]);
    venue.export_history("day", false);

    let mut bytes = fs::read(venue.get_path("day.log")).unwrap();
    let offset = bytes
        .windows(64)
        .position(|window| window == envelope.get_signature().0);
    bytes[offset.unwrap()] ^= 1;
    fs::write(venue.get_path("day.log"), bytes).unwrap();
    assert_error(
        venue.verify_with_logs("day.log", &mut []),
        "fails at position 0 ",
    );
}

#[test]
fn envelope_that_a_firms_later_key_has_signed_is_invalid() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let key_path = venue.get_directory().get_firm_key_path(ReplicaId(0));
    fs::remove_file(&key_path).unwrap();
    let mut member_entry = venue.config.cluster.get_latest_membership().entries[0];
    let later_key = kestrel_config::generate_key_file(&key_path).unwrap();
    member_entry.member.firm_key = later_key.get_public_key();

    let early_envelope = venue.sign_envelope(FIRM_CLIENT, &encode_request(1, Action::Void), false);
    let approval = AdminOperation::ApproveChange {
        round: 0,
        change: QuorumChange::SetMember {
            firm: ReplicaId(0),
            member_entry,
        },
        evidence: None,
    };
    venue.append_run(vec![
        vec![early_envelope],
        venue.sign_approvals(1, &approval),
    ]);
    venue.export_history("day", false);
    assert_eq!(venue.collect_notices("day").0.invalid_envelope_count, 1);
}
