//! The quotas that a cluster without any gets when it is upgraded.

use kestrel_book::RejectReason;
use kestrel_protocol::admin::QuorumChange;
use kestrel_protocol::crypto::{Ed25519Verifier, Signer};
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::quota::{Quotas, UNLIMITED};

use super::removals::approve_change;
use super::*;
use crate::simulator::create_client_key;

const TRADER: u32 = FIRM_KEY + 1;

fn create_venue(name: &str, quotas: Option<Quotas>, genesis_client_count: usize) -> Venue {
    let mut genesis = create_cluster(Limits::default()).genesis.clone();
    genesis.name = name.to_owned();
    genesis.quotas = quotas;
    genesis.clients.truncate(genesis_client_count);
    Venue::from_cluster(Arc::new(
        Cluster::new(genesis, Arc::new(Ed25519Verifier)).unwrap(),
    ))
}

fn register_trader(venue: &mut Venue) {
    let client = ClientId(TRADER);
    let key = create_client_key(client).get_public_key();
    venue.execute_batch(&[(
        FIRM_KEY,
        &[Command::Admin(AdminOperation::RegisterClient {
            client,
            key,
        })],
    )]);
}

fn get_quotas(venue: &Venue, firm: u16) -> Quotas {
    *venue.ledger.get_configuration().get_quotas(ReplicaId(firm))
}

/// Enters one order in each of `count` new symbols, and returns the last one's reject reason.
fn enter_new_symbols(venue: &mut Venue, count: u64) -> Option<RejectReason> {
    let commands = Vec::from_iter((0..count).map(|_| {
        let symbol = format!("S{}", venue.last_order_id).parse().unwrap();
        Command::Book(Operation::New(NewOrder {
            symbol,
            ..venue.create_order(Side::Sell, 1, 1)
        }))
    }));
    for chunk in commands.chunks(4000) {
        venue.execute_batch(&[(TRADER, chunk)]);
    }
    venue.results.last().unwrap().1.get_reject_reason()
}

#[test]
fn upgraded_venue_gets_quotas_above_each_firms_usage_and_keeps_those_of_a_quorum() {
    for previous_version in [RulesVersion::INITIAL, RulesVersion::V2] {
        let mut venue = create_venue("venue", None, 0);
        venue.rules_version = RulesVersion::INITIAL;
        register_trader(&mut venue);
        assert_eq!(enter_new_symbols(&mut venue, 36_000), None);

        let mut expected = Quotas {
            log_bytes_per_second: UNLIMITED,
            fills_per_order: UNLIMITED,
            ..Quotas::STANDARD
        };
        let expected_of_others = expected;
        expected.symbols = 45_000;
        if previous_version == RulesVersion::V2 {
            venue.rules_version = previous_version;
            let change = QuorumChange::SetQuota {
                firm: ReplicaId(0),
                resource: Resource::Sessions,
                value: 77,
            };
            approve_change(&mut venue, change);
            expected.sessions = 77;
        }
        venue.restore_ledger();
        assert_eq!(get_quotas(&venue, 1), Quotas::UNLIMITED);

        venue.rules_version = RulesVersion::CURRENT;
        assert_eq!(enter_new_symbols(&mut venue, 9000), None);
        venue.restore_ledger();
        assert_eq!(
            enter_new_symbols(&mut venue, 1),
            Some(RejectReason::FirmSymbolQuota)
        );
        assert_eq!(
            [0, 1].map(|firm| get_quotas(&venue, firm)),
            [expected, expected_of_others]
        );
    }
}

#[test]
fn upgraded_development_cluster_gets_development_quotas_unless_its_genesis_has_quotas() {
    for (name, quotas, client_count, expected) in [
        ("renamed", None, 1, Quotas::DEVELOPMENT),
        ("development", None, 0, Quotas::DEVELOPMENT),
        ("development", Some(Quotas::UNLIMITED), 1, Quotas::UNLIMITED),
    ] {
        let mut venue = create_venue(name, quotas, client_count);
        venue.execute_batch(&[]);
        assert_eq!(
            get_quotas(&venue, 0),
            Quotas {
                log_bytes_per_second: UNLIMITED,
                ..expected
            }
        );
    }
}

#[test]
fn upgraded_venue_has_room_for_a_tag_on_every_resting_order() {
    const ORDER_COUNT: usize = 400_000;
    let mut venue = create_venue("venue", None, 0);
    venue.rules_version = RulesVersion::INITIAL;
    register_trader(&mut venue);
    let commands = (0..ORDER_COUNT).map(|index| {
        Command::Book(Operation::New(venue.create_order(
            Side::Sell,
            1 + index as u64 / 20,
            1,
        )))
    });
    for chunk in Vec::from_iter(commands).chunks(4000) {
        venue.execute_batch(&[(TRADER, chunk)]);
    }

    venue.rules_version = RulesVersion::CURRENT;
    venue.execute_batch(&[]);
    let required_bytes = ORDER_COUNT * kestrel_book::ClientTag::BYTES_MAX;
    assert!(get_quotas(&venue, 0).tag_bytes > required_bytes as u64);
}
