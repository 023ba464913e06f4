//! Tagged orders, leases, notes and listings.

use std::collections::BTreeSet;

use kestrel_protocol::request::OPERATION_BYTES_MAX;

use super::*;

fn generate_tag(random: &mut SmallRng) -> ClientTag {
    let length = *[0, 3, 24, 25, ClientTag::BYTES_MAX].choose(random).unwrap();
    ClientTag::new(&vec![random.r#gen(); length]).unwrap()
}

/// Returns a basic operation half of the time. `term` is that of the client's lease.
pub fn generate_request(random: &mut SmallRng, id_count: u64, term: u64) -> Request {
    let mut operation = generate_operation(random, id_count);
    let term = term + u64::from(random.gen_bool(0.02));
    let note = generate_tag(random);
    let session = SessionId(random.gen_range(0..2));
    let id = ClientOrderId(random.gen_range(0..id_count));
    let start = random.gen_bool(0.3).then_some(id);

    let extended = match random.gen_range(0..100) {
        0..50 => return Request::Basic(operation),
        50..85 => {
            let mut replaces_as_post_only = random.gen_bool(0.01);
            if let Operation::Replace(replacement) = &mut operation {
                replaces_as_post_only = random.gen_bool(0.3);
                if random.r#gen() {
                    replacement.client_order_id = replacement.original_client_order_id;
                }
            }
            ExtendedOperation::Tagged(TaggedOperation {
                term,
                operation,
                replaces_as_post_only,
                tag: note,
            })
        }
        85..90 => ExtendedOperation::AttachTag {
            term,
            client_order_id: id,
            cumulative_quantity: Quantity(random.gen_range(0..2)),
            annotation: Annotation {
                order_id: random.r#gen(),
                notional: *[0, 7, u128::MAX].choose(random).unwrap(),
                tag: note,
            },
        },
        90..92 => ExtendedOperation::ListPage { session, start },
        92 => ExtendedOperation::ListPageStarts { session, start },
        93 => ExtendedOperation::GetLease,
        94 => ExtendedOperation::AcquireLease {
            term,
            renewal_count: random.gen_range(0..3),
            note,
        },
        95 => ExtendedOperation::RenewLease { term, note },
        96 => ExtendedOperation::GetNote(session),
        97..99 => ExtendedOperation::SetNote {
            term,
            session,
            note,
        },
        _ => ExtendedOperation::Mark(random.r#gen()),
    };
    Request::Extended(extended.into())
}

fn create_tagged(operation: Operation, tag: &[u8]) -> ExtendedOperation {
    ExtendedOperation::Tagged(TaggedOperation {
        term: 0,
        operation,
        replaces_as_post_only: false,
        tag: ClientTag::new(tag).unwrap(),
    })
}

fn list_changes(events: Events) -> Vec<OrderChange> {
    let get_change = |(_, event)| match event {
        EventKind::OrderUpdate(update) => Some(update.change),
        _ => None,
    };
    events.0.into_iter().filter_map(get_change).collect()
}

#[test]
fn random_requests_reach_every_change_and_reason() {
    let mut random = SmallRng::seed_from_u64(1);
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    let mut change_kinds = std::collections::HashSet::new();
    let mut reasons = Vec::new();
    for _ in 0..20_000 {
        let (result, events) = books.execute_random(&mut random, 32);
        reasons.extend(result.get_reject_reason());
        change_kinds.extend(list_changes(events).iter().map(std::mem::discriminant));
    }

    assert_eq!(change_kinds.len(), 7);
    assert!(reasons.contains(&RejectReason::StaleLease));
    assert!(reasons.contains(&RejectReason::TagMismatch));
}

#[test]
fn updates_carry_the_tag_order_id_and_notional() {
    let mut books = create_books_with_sells(10);
    let order = Operation::New(create_order(3, Side::Buy, 25));
    let (result, events) = books.execute_extended(1, create_tagged(order, b"first"));

    let changes = list_changes(events);
    let annotations: Vec<_> = changes
        .iter()
        .map(|change| change.get_order().unwrap().annotation.clone())
        .collect();
    let expected = [0, 1000, 2000].map(|notional| Annotation {
        order_id: POSITION.0,
        notional,
        tag: ClientTag::new(b"first").unwrap(),
    });
    assert_eq!(annotations, expected);

    let OperationResult::Tagged(result) = result else {
        panic!("{result:?}");
    };
    let result_changes = result.updates.iter().map(|update| &update.change);
    assert!(result_changes.eq(&changes[..RESULT_UPDATES_MAX]));
}

#[test]
fn replace_to_the_filled_quantity_or_less_removes_the_order() {
    for total_quantity in [6, 5] {
        let mut books = create_books_with_sells(10);
        books.list_makers(1, create_order(3, Side::Buy, 6));
        let replace = Operation::Replace(Replacement {
            client_order_id: ClientOrderId(4),
            original_client_order_id: ClientOrderId(1),
            price: Price(100),
            quantity: Quantity(total_quantity),
            includes_fills: true,
        });

        let quantities = books.execute_operation(0, replace).0.get_quantities();
        assert_eq!(quantities.canceled_quantity, Quantity(4));
        assert_eq!(books.list_makers(1, create_order(5, Side::Buy, 10)), [2]);
    }
}

#[test]
fn new_term_fences_the_previous_one() {
    let mut books = create_books_with_sells(10);
    let acquire = ExtendedOperation::AcquireLease {
        term: 0,
        renewal_count: 0,
        note: ClientTag::default(),
    };
    assert!(books.execute_extended(0, acquire.clone()).0.is_accepted());

    let order = create_tagged(Operation::New(create_order(3, Side::Buy, 1)), b"");
    for operation in [acquire, order] {
        let (result, events) = books.execute_extended(1, operation);
        assert_eq!(result, OperationResult::Rejected(RejectReason::StaleLease));
        assert_eq!(events, Events::default());
    }
}

#[test]
fn notes_are_limited_per_firm() {
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    let mut set_note = |owner, session, note: &[u8]| {
        let operation = ExtendedOperation::SetNote {
            term: 0,
            session: SessionId(session),
            note: ClientTag::new(note).unwrap(),
        };
        books
            .execute_extended(owner, operation)
            .0
            .get_reject_reason()
    };
    for session in 0..NOTES_PER_FIRM_MAX {
        assert_eq!(set_note(0, session, b"a"), None);
    }

    assert_eq!(set_note(2, 0, b"a"), Some(RejectReason::NoteLimit));
    assert_eq!(set_note(4, 0, b"another firm"), None);
    assert_eq!(set_note(0, 0, b"changed"), None);
    assert_eq!(set_note(0, 0, b""), None);
    assert_eq!(set_note(2, 0, b"a"), None);
}

#[test]
fn largest_operations_and_results_fit_their_limits() {
    let mut configuration = BookConfiguration::default();
    configuration.default_limits.order_quantity_max = Quantity::MAX;
    let mut books = Books::new(configuration, Mode::Final);
    let tag = [0; ClientTag::BYTES_MAX];
    let create_largest = |index: u64, side, price| NewOrder {
        price: Some(Price(price)),
        ..create_order(u64::MAX - index, side, u64::MAX)
    };
    let attach = ExtendedOperation::AttachTag {
        term: u64::MAX,
        client_order_id: ClientOrderId(u64::MAX),
        cumulative_quantity: Quantity::MAX,
        annotation: Annotation {
            order_id: u64::MAX,
            notional: u128::MAX,
            tag: ClientTag::new(&tag).unwrap(),
        },
    };
    assert!(attach.encode().len() <= OPERATION_BYTES_MAX);

    // `Books` asserts the length of each result.
    for index in 0..40 {
        let order = Operation::New(create_largest(index, Side::Buy, u64::MAX - 1));
        books.execute_operation(1, order);
        books.execute_extended(0, create_tagged(order, &tag));
    }
    books.list_makers(2, create_largest(0, Side::Sell, u64::MAX));
    let replace = Operation::Replace(Replacement {
        client_order_id: ClientOrderId(u64::MAX),
        original_client_order_id: ClientOrderId(u64::MAX),
        price: Price::MAX,
        quantity: Quantity::MAX,
        includes_fills: true,
    });
    let (result, _) = books.execute_extended(0, create_tagged(replace, &tag));
    assert_eq!(result.get_quantities().filled_quantity, Quantity::MAX);
    for session in [0, 1].map(SessionId) {
        let start = None;
        books.execute_extended(0, ExtendedOperation::ListPage { session, start });
    }
}

/// Lists session 0 from session 1, and calls `interfere` before each request. Returns the ids and the round count.
pub fn list_orders(books: &mut Books, mut interfere: impl FnMut(&mut Books)) -> (Vec<u64>, usize) {
    let mut lister = OrderLister::new(SessionId(0));
    for round_count in 1.. {
        let mut results = Vec::new();
        for operation in lister.list_operations() {
            interfere(books);
            results.push(books.execute_extended(1, operation).0);
        }
        if let Some(orders) = lister.handle_results(results).unwrap() {
            let ids = orders.iter().map(|order| order.state.client_order_id.0);
            return (ids.collect(), round_count);
        }
    }
    unreachable!()
}

#[test]
fn listing_needs_few_rounds_and_tolerates_cancels() {
    const ORDER_COUNT: u64 = 5000;
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    assert_eq!(list_orders(&mut books, |_| {}), (Vec::new(), 1));
    for id in 0..ORDER_COUNT {
        let order = Operation::New(create_order(id, Side::Sell, 1));
        match id % 5 {
            0 => books.execute_extended(0, create_tagged(order, b"tag")),
            _ => books.execute_operation(0, order),
        };
    }
    let (ids, round_count) = list_orders(&mut books, |_| {});
    assert_eq!((ids, round_count), ((0..ORDER_COUNT).collect(), 4));

    let mut random = SmallRng::seed_from_u64(1);
    let mut remaining_ids: BTreeSet<_> = (0..ORDER_COUNT).collect();
    let (ids, _) = list_orders(&mut books, |books| {
        let id = ClientOrderId(random.gen_range(0..ORDER_COUNT));
        remaining_ids.remove(&id.0);
        let cancel = Operation::Cancel {
            client_order_id: id,
            original_client_order_id: id,
        };
        books.execute_operation(0, cancel);
    });
    assert!(ids.is_sorted_by(|left, right| left < right));
    assert!(remaining_ids.len() > 1000 && remaining_ids.is_subset(&BTreeSet::from_iter(ids)));
}
