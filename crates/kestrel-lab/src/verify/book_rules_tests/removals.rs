//! Each way to end many orders at once.

use kestrel_book::{ExtendedOperation, MarketOperation, compute_removal_budget};
use kestrel_protocol::admin::QuorumChange;
use kestrel_protocol::ids::ReplicaId;

use super::*;

const MAKER: u32 = 0;
const ORDER_COUNT: u64 = 12_000;
const OTHER_MAKER: u32 = 2;

fn encode_market_operation(operation: MarketOperation) -> &'static [u8] {
    let request = kestrel_book::Request::Extended(ExtendedOperation::Market(operation).into());
    request.encode().leak()
}

pub(super) fn approve_change(venue: &mut Venue, change: QuorumChange) {
    let approval = AdminOperation::ApproveChange {
        round: 0,
        change,
        evidence: None,
    };
    for firm in (1..6).map(ReplicaId) {
        venue.execute_batch(&[(ClientId::from_firm(firm).0, &[Command::Admin(approval)])]);
    }
}

fn administer_as_firm(venue: &mut Venue, operation: AdminOperation<'static>) {
    venue.execute_batch(&[(FIRM_KEY, &[Command::Admin(operation)])]);
}

/// Rests the orders of [`MAKER`] in front of one of another firm, and calls `end_orders`. Then buyers of three firms sweep
/// in each batch until the book is empty. Returns their filled quantity.
fn count_fills_after(end_orders: impl FnOnce(&mut Venue)) -> u64 {
    let mut venue = Venue::new();
    venue.rest_sells(MAKER, ORDER_COUNT);
    venue.rest_sells(OTHER_MAKER, 1);
    end_orders(&mut venue);

    let initial_count = venue.count_orders();
    let budget = compute_removal_budget(BATCH_INTERVAL_US, venue.rules_version);
    assert!(initial_count > 5000 + budget);

    let mut fill_count = 0;
    for batch_count in 1..100 {
        if batch_count < 4 {
            venue.restore_ledger();
        }
        let buys = [venue.create_buy(ORDER_COUNT + 1); 2];
        venue.execute_batch(&[(RIVAL, &buys), (3, &buys), (4, &buys)]);
        for (_, result) in &venue.results {
            assert_eq!(result.get_reject_reason(), None);
            fill_count += result.get_quantities().filled_quantity.0;
        }

        let removed_count = initial_count - venue.count_orders() - fill_count as usize;
        assert!(
            removed_count <= batch_count * budget,
            "{removed_count} removals in {batch_count} batches"
        );
    }
    assert_eq!(venue.count_orders(), 0);
    assert!(!venue.ledger.get_state_machine().has_pending_work());
    fill_count
}

const REVOCATION: AdminOperation<'_> = AdminOperation::RevokeClient {
    client: ClientId(MAKER),
};

#[test]
fn no_order_of_a_suspended_firm_trades() {
    for is_revoked in [false, true] {
        let fill_count = count_fills_after(|venue| {
            venue.rest_sells(SAME_FIRM_CLIENT, 10);
            if is_revoked {
                administer_as_firm(venue, REVOCATION);
            }
            approve_change(venue, QuorumChange::SuspendFirm(ReplicaId(0)));
        });
        assert_eq!(fill_count, 1);
    }
}

#[test]
fn orders_of_a_revoked_client_trade_only_if_its_firm_keeps_them() {
    let cancellation = AdminOperation::RevokeClientAndCancelOrders {
        client: ClientId(MAKER),
    };
    let fill_counts = [cancellation, REVOCATION]
        .map(|operation| count_fills_after(|venue| administer_as_firm(venue, operation)));
    assert_eq!(fill_counts, [1, ORDER_COUNT + 1]);
}

#[test]
fn marketable_orders_do_not_raise_the_removal_rate_of_a_kill_switch() {
    let fill_count = count_fills_after(|venue| {
        let operation = encode_market_operation(MarketOperation::SetKillSwitch {
            session: None,
            is_engaged: true,
        });
        administer_as_firm(
            venue,
            AdminOperation::ExecuteForClient {
                client: ClientId(MAKER),
                session: SessionId(0),
                operation,
            },
        );
        // A revocation releases the kill switch, which must not restore the orders.
        administer_as_firm(venue, REVOCATION);
    });
    assert_eq!(fill_count, 1);
}

#[test]
fn marketable_orders_do_not_raise_the_removal_rate_of_a_lapsed_lease() {
    let fill_count = count_fills_after(|venue| {
        let operation = encode_market_operation(MarketOperation::RenewSessionLease {
            session: SessionId(0),
            timeout_us: 0,
        });
        venue.execute_batch(&[(MAKER, &[Command::Encoded(operation)])]);
        for _ in 0..8 {
            venue.timestamp.0 += 1_000_000;
            venue.execute_batch(&[]);
        }
    });
    assert_eq!(fill_count, 1);
}
