//! `TransferOrder`. Owners 0 and 2 are session 0 of two clients of one firm, and owner 4 is of another firm.

use super::*;

fn permit_transfer(books: &mut Books, new_owner: u32) {
    let operation = ExtendedOperation::SetNote {
        term: 0,
        session: SessionId(0),
        note: create_transfer_note(create_context(new_owner, None).client),
    };
    assert!(books.execute_extended(0, operation).0.is_accepted());
}

fn transfer_order(books: &mut Books, new_owner: u32, id: u64) -> Option<RejectReason> {
    let operation = ExtendedOperation::TransferOrder {
        previous_client: ClientId(0),
        client_order_id: ClientOrderId(id),
    };
    books
        .execute_extended(new_owner, operation)
        .0
        .get_reject_reason()
}

/// Returns a book with the sell orders 0 to 2 of owner 0.
fn create_queue() -> Books {
    let mut books = Books::new(BookConfiguration::default(), Mode::Speculative);
    for id in 0..3 {
        books.execute_operation(0, Operation::New(create_order(id, Side::Sell, 1)));
    }
    books
}

#[test]
fn transferred_order_keeps_its_priority_and_a_rollback_returns_it() {
    for (is_rolled_back, expected_clients) in [(false, [0, 1, 0]), (true, [0, 0, 0])] {
        let mut books = create_queue();
        permit_transfer(&mut books, 2);
        let (mark, reference) = (books.book.get_undo_mark(), books.reference.clone());
        assert_eq!(transfer_order(&mut books, 2, 1), None);
        if is_rolled_back {
            books.book.roll_back(mark);
            books.reference = reference;
        }

        let (_, events) = books.execute_operation(4, Operation::New(create_order(0, Side::Buy, 3)));
        let makers = events.0.iter().filter_map(|(audience, kind)| match kind {
            EventKind::Execution(fill) if fill.liquidity == Liquidity::Maker => Some(*audience),
            _ => None,
        });
        assert_eq!(
            Vec::from_iter(makers),
            expected_clients.map(|id| Audience::Client(ClientId(id)))
        );
    }
}

#[test]
fn transfer_needs_the_owners_note_the_same_firm_and_a_client_that_may_trade() {
    let mut books = create_queue();
    assert_eq!(
        transfer_order(&mut books, 2, 1),
        Some(RejectReason::NotAuthorized)
    );
    permit_transfer(&mut books, 4);
    for owner in [2, 4] {
        assert_eq!(
            transfer_order(&mut books, owner, 1),
            Some(RejectReason::NotAuthorized)
        );
    }

    permit_transfer(&mut books, 2);
    assert_eq!(
        transfer_order(&mut books, 3, 1),
        Some(RejectReason::NotAuthorized)
    );
    assert_eq!(
        transfer_order(&mut books, 2, 9),
        Some(RejectReason::UnknownOrder)
    );
    books.execute_operation(2, Operation::New(create_order(1, Side::Sell, 1)));
    assert_eq!(
        transfer_order(&mut books, 2, 1),
        Some(RejectReason::DuplicateClientOrderId)
    );
    books.execute_operation(2, Operation::CancelClientOrders);
    let kill_switch = MarketOperation::SetKillSwitch {
        session: None,
        is_engaged: true,
    };
    books.execute_extended(2, ExtendedOperation::Market(kill_switch));
    assert_eq!(
        transfer_order(&mut books, 2, 0),
        Some(RejectReason::KillSwitch)
    );
}
