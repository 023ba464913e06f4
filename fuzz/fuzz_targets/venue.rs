//! An engine with an order book, and requests of each kind for it.

use std::sync::{Arc, LazyLock};

use kestrel_book::{
    Book, BookConfiguration, ClientOrderId, ClientTag, ExtendedOperation, MarketOperation,
    NewOrder, Operation, Price, Quantity, Side, TaggedOperation, TimeInForce,
};
use kestrel_engine::Engine;
use kestrel_lab::simulator::signature::{SimulatedKey, SimulatedVerifier};
use kestrel_protocol::admin::{AdminOperation, QuorumChange};
use kestrel_protocol::batch::{BatchContent, BatchKind};
use kestrel_protocol::cluster::{Cluster, Genesis, GenesisClient, Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader};
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, RequestNumber, SessionId, Timestamp};
use kestrel_protocol::membership::MemberEntry;
use kestrel_protocol::quota::{Quotas, Resource};
use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::state_machine::{Mode, NoEvents};

const CLIENT: ClientId = ClientId(0);
const SESSION: SessionId = SessionId(0);
const FIRM: ReplicaId = ReplicaId(0);

pub static CLUSTER: LazyLock<Arc<Cluster>> = LazyLock::new(|| {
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
            id: CLIENT,
            firm: FIRM,
            key: get_key(0),
        }],
        limits: Limits::default(),
        application: BookConfiguration::default().encode(),
        quotas: Some(Quotas::STANDARD),
    };
    Arc::new(Cluster::new(genesis, Arc::new(SimulatedVerifier)).unwrap())
});

/// The encoded operations of a client, and of its firm.
#[derive(Clone)]
pub struct Operations {
    pub trading: Vec<Vec<u8>>,
    pub administration: Vec<Vec<u8>>,
}

pub static OPERATIONS: LazyLock<Operations> = LazyLock::new(|| Operations {
    trading: encode_trading_operations(),
    administration: encode_administration(),
});

/// Orders on both sides of two symbols, of which none crosses.
fn create_order(number: u64) -> Operation {
    let (side, price) = if number.is_multiple_of(2) {
        (Side::Buy, 100 - number)
    } else {
        (Side::Sell, 100 + number)
    };
    let symbol = if number % 4 < 2 { "AAA" } else { "BBB" };
    let times_in_force = [
        TimeInForce::Gtc,
        TimeInForce::Day,
        TimeInForce::Gtt(Timestamp(1_000_000)),
    ];
    Operation::New(NewOrder {
        time_in_force: times_in_force[number as usize % times_in_force.len()],
        ..NewOrder::new(
            ClientOrderId(number),
            symbol.parse().unwrap(),
            side,
            Some(Price(price as _)),
            Quantity(10),
        )
    })
}

fn encode_trading_operations() -> Vec<Vec<u8>> {
    let create_tag = |length| ClientTag::new(&vec![7; length]).unwrap();
    let tag_order = |number: u64| {
        ExtendedOperation::Tagged(TaggedOperation {
            term: 1,
            operation: create_order(number),
            replaces_as_post_only: false,
            tag: create_tag(3 * number as usize),
        })
    };
    let mut extended = vec![
        ExtendedOperation::AcquireLease {
            term: 0,
            renewal_count: 0,
            note: create_tag(4),
        },
        ExtendedOperation::SetNote {
            term: 1,
            session: SESSION,
            note: create_tag(30),
        },
        ExtendedOperation::SetSessionName {
            term: 1,
            session: SESSION,
            name: Some(kestrel_book::SessionName(1)),
        },
    ];
    extended.extend((7..12).map(tag_order));
    extended.push(ExtendedOperation::ListPage {
        session: SESSION,
        start: None,
    });

    let market_operations = [
        MarketOperation::RenewSessionLease {
            session: SESSION,
            timeout_us: 0,
        },
        MarketOperation::SetKillSwitch {
            session: Some(SessionId(1)),
            is_engaged: true,
        },
        MarketOperation::ListSymbols { start: None },
    ];
    extended.extend(market_operations.map(ExtendedOperation::Market));

    let basic = (1..7).map(|number| codec::encode(&create_order(number)));
    basic
        .chain(extended.iter().map(ExtendedOperation::encode))
        .collect()
}

fn encode_administration() -> Vec<Vec<u8>> {
    let member_entry = MemberEntry {
        member: Member {
            replica_key: SimulatedKey::new(8).get_public_key(),
            firm_key: SimulatedKey::new(9).get_public_key(),
        },
        addresses: "127.0.0.1:7401".try_into().unwrap(),
    };
    let operations = [
        AdminOperation::SetClientQuota {
            client: CLIENT,
            resource: Resource::RestingOrders,
            value: 20,
        },
        AdminOperation::ApproveChange {
            round: 0,
            change: QuorumChange::Reinstate(CLIENT),
            evidence: None,
        },
        AdminOperation::ApproveChange {
            round: 0,
            change: QuorumChange::SetMember {
                firm: ReplicaId(1),
                member_entry,
            },
            evidence: None,
        },
        AdminOperation::Approve {
            round: 0,
            operation: &MarketOperation::SetMarketHalt(true).encode(),
        },
        AdminOperation::ExecuteForClient {
            client: CLIENT,
            session: SESSION,
            operation: &ExtendedOperation::Mark(1).encode(),
        },
        AdminOperation::GetQuotas(Some(CLIENT)),
        AdminOperation::CloseSessions {
            client: CLIENT,
            first: SessionId(1),
            last: SessionId(2),
        },
    ];
    operations.iter().map(codec::encode).collect()
}

/// Returns an envelope that opens a session of `client`, and then carries out `actions`.
fn sign_envelope<'a>(client: ClientId, actions: impl Iterator<Item = Action<'a>>) -> Envelope {
    let encode_request = |(number, action)| {
        codec::encode(&Request {
            session: SESSION.into(),
            epoch: Epoch(1),
            number: RequestNumber(number),
            acknowledged_through: RequestNumber(0),
            expiry: None,
            action,
        })
    };
    let actions = [Action::Open { nonce: 1 }].into_iter().chain(actions);
    let body: Vec<u8> = (0..).zip(actions).flat_map(encode_request).collect();
    let header = EnvelopeHeader {
        client,
        nonce: 0,
        needs_receipt: false,
    };
    Envelope::sign(header, body.into(), &CLUSTER, &SimulatedKey::new(0))
}

/// Returns a new engine that has executed `operations` in one batch.
pub fn execute_operations(operations: &Operations) -> Engine<Book> {
    let trading = operations.trading.iter();
    let administration = operations.administration.iter();
    let mut engine = Engine::<Book>::create(CLUSTER.clone(), Mode::Final).unwrap();
    let content = BatchContent {
        parent: engine.get_point(),
        timestamp: Timestamp(1),
        kind: BatchKind::PROPOSED,
        envelopes: vec![
            sign_envelope(CLIENT, trading.map(|bytes| Action::Execute(bytes))),
            sign_envelope(
                ClientId::from_firm(FIRM),
                administration.map(|bytes| Action::Administer(bytes)),
            ),
        ],
    };
    engine.execute(&content.into(), &mut NoEvents);
    engine
}

pub fn write_snapshot(engine: &Engine<Book>) -> Vec<u8> {
    let mut snapshot = Vec::new();
    engine.write_snapshot(&mut snapshot);
    snapshot
}

/// Checks that the snapshot of `engine` restores to an engine with the same snapshot.
pub fn check_snapshot(engine: &Engine<Book>) {
    let snapshot = write_snapshot(engine);
    let restored = Engine::restore(CLUSTER.clone(), &snapshot, Mode::Final).unwrap();
    assert_eq!(write_snapshot(&restored), snapshot);
}
