//! Worked examples. The property tests compare the reference book with `kestrel-book` on random operations.

use kestrel_book::{NewOrder, Replacement, TimeInForce};
use kestrel_protocol::ids::{Position, ReplicaId, RulesVersion, Timestamp};

use super::*;

fn create_order(id: u64, side: Side, quantity: u64) -> NewOrder {
    NewOrder::new(
        ClientOrderId(id),
        "ACME".parse().unwrap(),
        side,
        Some(Price(100)),
        Quantity(quantity),
    )
}

/// Returns the result, and the ids of the resting orders that traded.
fn execute_operation(
    book: &mut ReferenceBook,
    session: u32,
    operation: Operation,
) -> (OperationResult, Vec<u64>) {
    let context = Context {
        firm: ReplicaId(0),
        rules_version: RulesVersion::CURRENT,
        client: ClientId(0),
        session: SessionId(session),
        authority: Authority::Client,
        position: Position(0),
        timestamp: Timestamp(0),
    };
    let mut maker_ids = Vec::new();
    let result = book.execute(&context, &operation, &mut |_, event| match event {
        EventKind::Execution(fill) if fill.liquidity == kestrel_book::Liquidity::Maker => {
            maker_ids.push(fill.client_order_id.0)
        }
        _ => {}
    });
    (result, maker_ids)
}

/// Returns a book in which session `N` has sell order `N`, for 10 at 100, for `N` in 1 and 2.
fn create_book() -> ReferenceBook {
    let mut book = ReferenceBook::new(BookConfiguration::default());
    for id in [1, 2] {
        execute_operation(
            &mut book,
            id,
            Operation::New(create_order(id.into(), Side::Sell, 10)),
        );
    }
    book
}

#[test]
fn partial_fill_keeps_priority() {
    let mut book = create_book();
    for _ in 0..2 {
        assert_eq!(
            execute_operation(&mut book, 3, Operation::New(create_order(9, Side::Buy, 4))).1,
            [1]
        );
    }
}

#[test]
fn replace_keeps_priority_only_if_the_quantity_does_not_grow() {
    for (quantity, expected_maker) in [(10, 7), (11, 2)] {
        let mut book = create_book();
        let replacement = Replacement {
            client_order_id: ClientOrderId(7),
            original_client_order_id: ClientOrderId(1),
            price: Price(100),
            quantity: Quantity(quantity),
            includes_fills: false,
        };
        assert!(
            execute_operation(&mut book, 1, Operation::Replace(replacement))
                .0
                .is_accepted()
        );
        assert_eq!(
            execute_operation(&mut book, 3, Operation::New(create_order(9, Side::Buy, 4))).1,
            [expected_maker]
        );
    }
}

#[test]
fn ioc_remainder_is_discarded() {
    let mut book = create_book();
    let order = NewOrder {
        time_in_force: TimeInForce::Ioc,
        ..create_order(9, Side::Buy, 25)
    };
    let quantities = execute_operation(&mut book, 3, Operation::New(order))
        .0
        .get_quantities();
    assert_eq!(
        (quantities.filled_quantity.0, quantities.canceled_quantity.0),
        (20, 5)
    );
    assert_eq!(book.get_order_count(), 0);
}

#[test]
fn fok_with_self_trade_prevention_does_not_count_own_orders() {
    let mut book = create_book();
    let order = NewOrder {
        time_in_force: TimeInForce::Fok,
        self_trade_prevention: SelfTradePrevention::CancelResting,
        ..create_order(9, Side::Buy, 20)
    };
    assert_eq!(
        execute_operation(&mut book, 1, Operation::New(order))
            .0
            .get_quantities()
            .canceled_quantity
            .0,
        20
    );
    assert_eq!(book.get_order_count(), 2);
}

#[test]
fn duplicate_id_and_foreign_cancel_are_rejected() {
    let mut book = create_book();
    let duplicate = execute_operation(&mut book, 1, Operation::New(create_order(1, Side::Buy, 4)));
    assert_eq!(
        duplicate,
        (
            OperationResult::Rejected(RejectReason::DuplicateClientOrderId),
            vec![]
        )
    );
    let cancel = Operation::Cancel {
        client_order_id: ClientOrderId(9),
        original_client_order_id: ClientOrderId(1),
    };
    assert_eq!(
        execute_operation(&mut book, 2, cancel).0,
        OperationResult::Rejected(RejectReason::UnknownOrder)
    );
}
