//! Paged operations beside requests that change the session's orders.

use super::extended::list_orders;
use super::*;

fn create_books(order_count: u64) -> Books {
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    for id in 0..order_count {
        books.list_makers(0, create_order(id, Side::Sell, 1));
    }
    books
}

/// Cancels order `id`, and enters another one with that id.
fn reuse_id(books: &mut Books, id: u64) {
    let cancel = Operation::Cancel {
        client_order_id: ClientOrderId(id),
        original_client_order_id: ClientOrderId(id),
    };
    for operation in [cancel, Operation::New(create_order(id, Side::Sell, 1))] {
        assert!(books.execute_operation(0, operation).0.is_accepted());
    }
}

fn read_page(books: &mut Books, start: Option<OrderCursor>) -> (Vec<u64>, Option<OrderCursor>) {
    match books
        .execute_operation(0, Operation::ListOrders { start })
        .0
    {
        OperationResult::Orders { orders, next } => (
            orders.iter().map(|order| order.client_order_id.0).collect(),
            next,
        ),
        result => panic!("unexpected result {result:?}"),
    }
}

#[test]
fn mass_cancel_does_not_continue_at_a_later_order_with_the_same_id() {
    let mut books = create_books(1500);
    let create_mass_cancel = |start| Operation::MassCancel {
        symbol: None,
        side: None,
        start,
    };
    let (OperationResult::MassCanceled { next, .. }, _) =
        books.execute_operation(0, create_mass_cancel(None))
    else {
        panic!("the mass cancel was rejected");
    };
    reuse_id(&mut books, MASS_CANCEL_ORDERS_MAX as u64);
    let (result, _) = books.execute_operation(0, create_mass_cancel(next));
    assert_eq!(result.get_reject_reason(), Some(RejectReason::UnknownOrder));
}

#[test]
fn listing_omits_no_order_while_the_ids_at_its_page_starts_are_reused() {
    for request_index in 0..8 {
        let mut books = create_books(200);
        let mut request_indexes = 0..;
        let (mut ids, _) = list_orders(&mut books, |books| {
            if request_indexes.next() == Some(request_index) {
                (0..200).step_by(19).for_each(|id| reuse_id(books, id));
            }
        });
        ids.retain(|id| id % 19 != 0);
        assert_eq!(ids, Vec::from_iter((0..200).filter(|id| id % 19 != 0)));
    }
}

#[test]
fn cursor_follows_its_order_through_a_replace_and_a_restore_and_serves_no_other_session() {
    let mut books = create_books(23);
    let (_, start) = read_page(&mut books, None);
    books.execute_operation(0, create_replace(20, 101, 5));
    // The oldest order takes the id that the order at `start` had.
    let replacement = Replacement {
        client_order_id: ClientOrderId(20),
        original_client_order_id: ClientOrderId(0),
        price: Price(100),
        quantity: Quantity(1),
        includes_fills: false,
    };
    books.execute_operation(0, Operation::Replace(replacement));
    books.book = Book::restore(&books.write_snapshot(), Mode::Final, &find_firm).unwrap();

    assert_eq!(read_page(&mut books, start), (vec![120, 21, 22], None));
    let (result, _) = books.execute_operation(2, Operation::ListOrders { start });
    assert_eq!(result.get_reject_reason(), Some(RejectReason::UnknownOrder));
}

#[test]
fn listing_ends_in_few_rounds_after_all_its_orders_have_traded() {
    let mut books = create_books(5000);
    let mut request_indexes = 0..;
    let (_, round_count) = list_orders(&mut books, |books| {
        if request_indexes.next() == Some(200) {
            books.list_makers(4, create_order(0, Side::Buy, 5000));
        }
    });
    assert!(round_count <= 12, "{round_count} rounds");
}
