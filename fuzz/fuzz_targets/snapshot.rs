//! Edits the snapshot of an engine with an order book, and restores it. What restores must snapshot and restore again.
#![no_main]

mod edit;

use std::sync::{Arc, LazyLock};

use kestrel_book::{
    Book, BookConfiguration, ClientOrderId, NewOrder, Operation, Price, Quantity, Side,
};
use kestrel_lab::simulator::signature::{SimulatedKey, SimulatedVerifier};
use kestrel_protocol::batch::{BatchContent, BatchKind};
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::engine::Engine;
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, RequestNumber, SessionId, Timestamp};
use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::state_machine::{Mode, NoEvents};

static ORIGINAL: LazyLock<(Arc<Cluster>, Vec<u8>)> = LazyLock::new(|| {
    let get_key = |index| SimulatedKey::new(index).get_public_key();
    let genesis = Genesis {
        name: "fuzz".to_owned(),
        members: (0..4)
            .map(|index| Member {
                replica_key: get_key(index),
                firm_key: get_key(index),
            })
            .collect(),
        clients: vec![GenesisClient {
            id: ClientId(0),
            firm: ReplicaId(0),
            key: get_key(0),
        }],
        limits: Limits::default(),
        application: BookConfiguration::default().encode(),
        quotas: None,
    };
    let cluster = Arc::new(Cluster::new(genesis, Arc::new(SimulatedVerifier)).unwrap());
    let header = EnvelopeHeader {
        client: ClientId(0),
        nonce: 0,
        needs_receipt: false,
    };
    let body: Vec<u8> = (0..2)
        .flat_map(|session| (0..8).flat_map(move |it| encode_request(session, it)))
        .collect();
    let envelopes = vec![Envelope::sign(
        header,
        body.into(),
        &cluster,
        &SimulatedKey::new(0),
    )];
    let mut engine = Engine::<Book>::create(cluster.clone(), Mode::Final).unwrap();
    let content = BatchContent {
        parent: engine.get_point(),
        timestamp: Timestamp(1),
        kind: BatchKind::PROPOSED,
        envelopes,
    };
    engine.execute(&content.into(), &mut NoEvents);
    assert_eq!(engine.get_next_position().0, 14);
    (cluster, write_snapshot(&engine))
});

/// Request 0 opens the session, and the others rest orders on both sides of two symbols.
fn encode_request(session: u32, number: u64) -> Vec<u8> {
    let (side, price) = if number.is_multiple_of(2) {
        (Side::Buy, 100 - number)
    } else {
        (Side::Sell, 100 + number)
    };
    let symbol = if number < 5 { "AAA" } else { "BBB" }.parse().unwrap();
    let order = NewOrder::new(
        ClientOrderId(number),
        symbol,
        side,
        Some(Price(price as _)),
        Quantity(10),
    );
    let operation = codec::encode(&Operation::New(order));
    codec::encode(&Request {
        session: SessionId(session),
        epoch: Epoch(1),
        number: RequestNumber(number),
        acknowledged_through: RequestNumber(0),
        expiry: None,
        action: if number == 0 {
            Action::Open { nonce: 1 }
        } else {
            Action::Execute(&operation)
        },
    })
}

fn write_snapshot(engine: &Engine<Book>) -> Vec<u8> {
    let mut snapshot = Vec::new();
    engine.write_snapshot(&mut snapshot);
    snapshot
}

libfuzzer_sys::fuzz_target!(|edits: Vec<edit::Edit>| {
    let (cluster, mut snapshot) = ORIGINAL.clone();
    edits
        .into_iter()
        .for_each(|edit| edit::apply_edit(&mut snapshot, edit));
    if let Ok(engine) = Engine::<Book>::restore(cluster.clone(), &snapshot, Mode::Final) {
        let rewritten = write_snapshot(&engine);
        assert_eq!(
            write_snapshot(&Engine::restore(cluster, &rewritten, Mode::Final).unwrap()),
            rewritten
        );
    }
});
