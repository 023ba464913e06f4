//! No answer shows an order that has ended and awaits removal.

use std::collections::BTreeMap;

use kestrel_book::{DepthLevel, OrderLister};

use super::*;

const ENDED_COUNT: u64 = 3000;
const LEVEL_COUNT: u64 = 40;
type EndOrders = fn(&mut Venue) -> Events;
/// Each of these ends the orders of owner 1 that have the time in force.
const ENDINGS: [(TimeInForce, EndOrders); 5] = [
    (TimeInForce::Day, |venue| venue.advance_time(1)),
    (TimeInForce::Day, close_by_new_hours),
    (TimeInForce::Gtc, |venue| venue.cancel_all_orders(1)),
    (TimeInForce::Gtc, |venue| {
        let operation = MarketOperation::SetKillSwitch {
            session: None,
            is_engaged: true,
        };
        venue.control(1, FIRM, operation).1
    }),
    (TimeInForce::Gtc, |venue| {
        let operation = MarketOperation::RenewSessionLease {
            session: create_context(1, None).session,
            timeout_us: 0,
        };
        venue.control(1, Authority::Client, operation);
        let mut batches = (0..60).map(|_| venue.advance_time(SECOND_US));
        (batches.find(|events| !list_cancellations(events).is_empty())).unwrap()
    }),
];

/// Closes the venue and opens it again, on the same trading date.
fn close_by_new_hours(venue: &mut Venue) -> Events {
    let closed = Schedule {
        open: "23:59:59".parse().unwrap(),
        ..Schedule::default()
    };
    let mut events = venue.set_time("2027-01-08T23:00:00Z");
    for schedule in [closed, Schedule::default()] {
        let operation = MarketOperation::SetSchedule(schedule);
        events
            .0
            .extend(venue.control(0, Authority::Quorum, operation).1.0);
    }
    events
}

/// The levels of symbol A, as a subscriber of the depth stream sees them.
#[derive(Default)]
struct DepthMirror(BTreeMap<(Side, Price), DepthLevel>);

impl DepthMirror {
    fn apply_events(&mut self, events: &Events) {
        for (_, event) in &events.0 {
            if let EventKind::Depth(update) = event {
                self.0
                    .insert((update.side, update.level.price), update.level);
            }
        }
        self.0.retain(|_, level| level.order_count > 0);
    }

    fn enter_order(&mut self, venue: &mut Venue, owner: u32, order: NewOrder) {
        let (result, events) = venue.trade(owner, Operation::New(order));
        assert_eq!(result.get_quantities().open_quantity, order.quantity);
        self.apply_events(&events);
    }

    /// Asserts that the stream and a read show exactly `expected`, as bids and asks of price and quantity.
    fn assert_levels(&self, venue: &mut Venue, expected: &[(u64, u128)]) {
        let query = Operation::GetDepth {
            symbol: "A".parse().unwrap(),
            bids_below: None,
            asks_above: None,
        };
        let (OperationResult::Depth(depth), _) = venue.trade(4, query) else {
            panic!("the result of GetDepth is a page of depth");
        };
        assert!(!depth.has_more_bids && !depth.has_more_asks);
        let levels = [depth.bids, depth.asks].concat();
        let totals = Vec::from_iter(levels.iter().map(|level| (level.price.0, level.quantity)));
        assert_eq!(totals, expected);
        assert_eq!(Vec::from_iter(self.0.values().copied()), levels);
    }
}

/// Rests sells of owner 1 at each level, and one of owner 8 at the last.
fn create_venue(time_in_force: TimeInForce, mode: Mode) -> (Venue, DepthMirror) {
    let mut venue = Venue::new(MarketRules::default(), mode);
    venue.set_time("2027-01-08T23:59:59.999999Z");
    let mut mirror = DepthMirror::default();
    for id in 0..ENDED_COUNT {
        let order = NewOrder {
            price: Some(Price(1 + id % LEVEL_COUNT)),
            time_in_force,
            ..create_order(id, Side::Sell, 1)
        };
        mirror.enter_order(&mut venue, 1, order);
    }
    let order = NewOrder {
        price: Some(Price(LEVEL_COUNT)),
        ..create_order(0, Side::Sell, 7)
    };
    mirror.enter_order(&mut venue, 8, order);
    (venue, mirror)
}

#[test]
fn depth_omits_orders_that_await_removal() {
    for (time_in_force, end_orders) in ENDINGS {
        let (mut venue, mut mirror) = create_venue(time_in_force, Mode::Final);
        mirror.apply_events(&end_orders(&mut venue));
        assert!(venue.books.book.get_order_count() > 1000);
        mirror.assert_levels(&mut venue, &[(LEVEL_COUNT, 7)]);

        let order = NewOrder {
            price: Some(Price(20)),
            ..create_order(0, Side::Buy, 2)
        };
        mirror.enter_order(&mut venue, 4, order);
        while venue.books.book.get_order_count() > 2 {
            mirror.assert_levels(&mut venue, &[(20, 2), (LEVEL_COUNT, 7)]);
            let snapshot = venue.books.write_snapshot();
            venue.books.book = Book::restore(&snapshot, Mode::Final, &find_firm).unwrap();
            mirror.apply_events(&venue.advance_time(1000));
        }
    }
}

#[test]
fn rollback_shows_the_orders_again() {
    for (time_in_force, end_orders) in ENDINGS {
        let (mut venue, _) = create_venue(time_in_force, Mode::Speculative);
        let mark = venue.books.book.get_undo_mark();
        let previous = (venue.books.reference.clone(), venue.now);
        let [first_events, second_events] = [(); 2].map(|()| {
            let events = end_orders(&mut venue);
            venue.advance_time(1);
            venue.books.book.roll_back(mark);
            (venue.books.reference, venue.now) = previous.clone();
            assert_eq!(read_order_counts(&mut venue), [ENDED_COUNT as u32; 2]);
            events
        });
        assert_eq!(first_events, second_events);
    }
}

#[test]
fn upgrade_hides_the_backlog_of_earlier_rules() {
    let mut venue =
        Venue::create_with_version(MarketRules::default(), Mode::Final, RulesVersion::V3);
    venue.rest_sells(1, 500, TimeInForce::Gtt(Timestamp(venue.now.0 + 1)));
    let mut mirror = DepthMirror::default();
    mirror.apply_events(&venue.advance_time(1));
    let price = create_order(0, Side::Sell, 1).price.unwrap();
    mirror.assert_levels(&mut venue, &[(price.0, 436)]);

    venue.rules_version = RulesVersion::V4;
    mirror.apply_events(&venue.advance_time(1));
    mirror.assert_levels(&mut venue, &[]);
}

/// Returns the orders of owner 1, by `GetClient` and by `ListSessions`.
fn read_order_counts(venue: &mut Venue) -> [u32; 2] {
    let start = SessionId(0);
    [
        MarketOperation::GetClient,
        MarketOperation::ListSessions { start },
    ]
    .map(|operation| match venue.control(1, FIRM, operation).0 {
        OperationResult::Client(client) => client.order_count,
        OperationResult::Sessions { sessions, .. } => {
            sessions.iter().map(|session| session.order_count).sum()
        }
        result => panic!("expected a client or sessions, got {result:?}"),
    })
}

#[test]
fn listing_omits_ended_orders_and_follows_their_cancellation_events() {
    for (time_in_force, end_orders) in ENDINGS {
        let (mut venue, _) = create_venue(time_in_force, Mode::Final);
        let mut canceled_count = list_cancellations(&end_orders(&mut venue)).len();
        assert_eq!(read_order_counts(&mut venue), [0; 2]);

        let mut lister = OrderLister::new(create_context(1, None).session);
        let orders = (0..10).find_map(|_| {
            let results = lister.list_operations().into_iter().map(|operation| {
                let (result, events) = venue.execute(1, FIRM, &Request::Extended(operation.into()));
                canceled_count += list_cancellations(&events).len();
                result
            });
            lister.handle_results(results.collect()).unwrap()
        });
        assert_eq!(
            (orders, canceled_count as u64),
            (Some(Vec::new()), ENDED_COUNT)
        );
    }
}

#[test]
fn listing_keeps_the_live_orders_between_expired_ones() {
    let mut venue = Venue::create_default();
    for id in 0..ENDED_COUNT {
        let expiring = TimeInForce::Gtt(Timestamp(venue.now.0 + 1));
        let order = NewOrder {
            time_in_force: [TimeInForce::Gtc, expiring][usize::from(id % 1000 != 0)],
            ..create_order(id, Side::Sell, 1)
        };
        venue.enter(1, order).unwrap();
    }
    venue.advance_time(1);

    let results = [(); 3].map(
        |()| match venue.trade(1, Operation::ListOrders { start: None }).0 {
            OperationResult::Orders { orders, .. } => Ok(Vec::from_iter(
                orders.iter().map(|order| order.client_order_id.0),
            )),
            result => Err(result.get_reject_reason().unwrap()),
        },
    );
    let refusal = Err(RejectReason::RemovalInProgress);
    assert_eq!(results, [refusal.clone(), refusal, Ok(vec![0, 1000, 2000])]);
}

#[test]
fn request_that_names_an_expired_order_gets_its_expiry_and_no_order() {
    let (mut venue, _) = create_venue(TimeInForce::Day, Mode::Final);
    venue.advance_time(1);
    let [first, second, third] = [1, 2, 3].map(|index| ClientOrderId(ENDED_COUNT - index));
    let cancel = Operation::Cancel {
        client_order_id: first,
        original_client_order_id: first,
    };
    let search = ExtendedOperation::FindOrder {
        session: create_context(1, None).session,
        client_order_id: third,
    };
    for (id, request) in [
        (first, Request::Basic(cancel)),
        (second, Request::Basic(Operation::GetOrder(second))),
        (third, Request::Extended(search.into())),
    ] {
        let (result, events) = venue.execute(1, Authority::Client, &request);
        assert_eq!(result.get_reject_reason(), Some(RejectReason::UnknownOrder));
        assert_eq!(list_cancellations(&events), [(id.0, CancelReason::Expired)]);
    }

    let mass_cancel = Operation::MassCancel {
        symbol: None,
        side: None,
        start: None,
    };
    let (result, events) = venue.trade(1, mass_cancel);
    assert!(matches!(
        result,
        OperationResult::MassCanceled {
            canceled_count: 0,
            ..
        }
    ));
    let cancellations = list_cancellations(&events);
    assert_eq!(cancellations.len(), 1024);
    assert!(
        cancellations
            .iter()
            .all(|(_, reason)| *reason == CancelReason::Expired)
    );
}
