//! Incoming orders while many orders await removal.

use super::*;

/// Returns a venue in which `count` sells of owner 0 have expired.
fn create_backlog(count: u64) -> Venue {
    let mut venue = Venue::create_default();
    venue.rest_sells(0, count, TimeInForce::Gtt(Timestamp(venue.now.0 + 1)));
    venue.advance_time(1);
    venue
}

fn create_order_in_b(id: u64, side: Side, quantity: u64) -> NewOrder {
    NewOrder {
        symbol: "B".parse().unwrap(),
        ..create_order(id, side, quantity)
    }
}

#[test]
fn orders_that_a_closed_venue_refuses_remove_nothing() {
    let schedule = Schedule {
        close: "15:01".parse().unwrap(),
        ..Schedule::default()
    };
    let mut venue = Venue::new(
        MarketRules {
            schedule,
            ..MarketRules::default()
        },
        Mode::Final,
    );
    venue.set_time("2027-01-08T15:00:59Z");
    venue.advance_time(SECOND_US - 1);
    venue.rest_sells(0, 1000, TimeInForce::Day);
    assert!(!list_cancellations(&venue.advance_time(1)).is_empty());

    let (result, events) = venue.trade(4, Operation::New(create_order(1, Side::Buy, 1)));
    assert_eq!(result.get_reject_reason(), Some(RejectReason::MarketClosed));
    assert_eq!((events.0.len(), venue.books.book.get_work_units()), (0, 0));
}

#[test]
fn long_backlog_of_one_symbol_leaves_budget_for_a_short_one() {
    let mut venue = create_backlog(9000);
    let time_in_force = TimeInForce::Gtt(Timestamp(venue.now.0 + 1));
    for id in 0..SMALL_REMOVAL_ORDERS_MAX as u64 {
        venue
            .enter(
                2,
                NewOrder {
                    time_in_force,
                    ..create_order_in_b(id, Side::Sell, 1)
                },
            )
            .unwrap();
    }
    venue.enter(3, create_order_in_b(0, Side::Sell, 1)).unwrap();
    venue.advance_time(1);

    let initial_count = venue.books.book.get_order_count();
    for _ in 0..100 {
        assert_eq!(
            venue.enter(4, create_order(1, Side::Buy, 1)),
            Err(RejectReason::RemovalInProgress)
        );
        assert!(venue.books.book.get_work_units() <= SMALL_REMOVAL_ORDERS_MAX as u64 + 1);
    }
    assert_eq!(
        initial_count - venue.books.book.get_order_count(),
        REACHABLE_SCAN_ORDERS_MAX
    );
    assert_eq!(venue.enter(4, create_order_in_b(1, Side::Buy, 2)), Ok(1));
}

#[test]
fn order_behind_few_ended_ones_trades_however_many_others_have_removed() {
    const ROUND_COUNT: u64 = 30;
    let mut venue = create_backlog(9000);
    let time_in_force = TimeInForce::Gtt(Timestamp(venue.now.0 + 1));
    for round in 0..ROUND_COUNT {
        for index in 0..SMALL_REMOVAL_ORDERS_MAX as u64 {
            let order = NewOrder {
                time_in_force,
                ..create_order_in_b(100 * round + index, Side::Sell, 1)
            };
            venue.enter(2, order).unwrap();
        }
        let live_order = create_order_in_b(round, Side::Sell, 1);
        venue.enter(3, live_order).unwrap();
    }
    venue.advance_time(1);
    assert_eq!(
        venue.enter(4, create_order(1, Side::Buy, 1)),
        Err(RejectReason::RemovalInProgress)
    );

    for _ in 0..ROUND_COUNT {
        assert_eq!(venue.enter(5, create_order_in_b(1, Side::Buy, 1)), Ok(1));
    }
    assert!(venue.books.book.get_work_units() >= 2 * SMALL_REMOVAL_ORDERS_MAX as u64);
}

#[test]
fn backlog_does_not_refuse_a_large_sweep_of_another_symbol() {
    let mut venue = create_backlog(200);
    for id in 0..5000 {
        venue
            .enter(2, create_order_in_b(id, Side::Sell, 1))
            .unwrap();
    }
    assert_eq!(
        venue.enter(4, create_order_in_b(1, Side::Buy, 5000)),
        Ok(5000)
    );
}

#[test]
fn session_with_a_lapsed_lease_does_not_wait_for_the_removal_of_another_client() {
    let mut venue = Venue::create_default();
    for (owner, count) in [(0, 4000), (4, 100)] {
        venue.rest_sells(owner, count, TimeInForce::Gtc);
        let operation = MarketOperation::RenewSessionLease {
            session: SessionId(0),
            timeout_us: 0,
        };
        venue.control(owner, Authority::Client, operation);
    }
    venue.count_seconds_until_cancellation().unwrap();

    let (result, events) = venue.trade(4, Operation::New(create_order_in_b(0, Side::Sell, 1)));
    assert!(result.is_accepted(), "{result:?}");
    assert_eq!(list_cancellations(&events).len(), 100);
}

fn rest_random_sells(venue: &mut Venue, random: &mut SmallRng) {
    let expiring = TimeInForce::Gtt(Timestamp(venue.now.0 + 1));
    for id in 0..12_000 {
        let order = NewOrder {
            symbol: ["A", "B"][usize::from(id % 4 == 0)].parse().unwrap(),
            price: Some(Price(random.gen_range(100..110))),
            time_in_force: if random.gen_bool(if id % 4 == 0 { 0.2 } else { 0.005 }) {
                TimeInForce::Gtc
            } else {
                expiring
            },
            ..create_order(id, Side::Sell, random.gen_range(1..3))
        };
        venue.enter(random.gen_range(0..8), order).unwrap();
    }
}

/// Returns the number of buys that were refused for the backlog, and of those that traded.
fn execute_random_buys(venue: &mut Venue, random: &mut SmallRng) -> [usize; 2] {
    venue.advance_time(random.gen_range(1..1000));
    let mut counts = [0; 2];
    for _ in 0..30 {
        let quantity = *[1, 2, 5, 9, 60].choose(random).unwrap();
        let mut order = NewOrder {
            symbol: ["A", "B"].choose(random).unwrap().parse().unwrap(),
            price: Some(Price(random.gen_range(100..110))),
            time_in_force: *[TimeInForce::Ioc, TimeInForce::Fok, TimeInForce::Gtc]
                .choose(random)
                .unwrap(),
            self_trade_prevention: *SelfTradePrevention::ALL.choose(random).unwrap(),
            is_post_only: random.gen_bool(0.1),
            ..create_order(random.r#gen(), Side::Buy, quantity)
        };
        if order.time_in_force == TimeInForce::Fok && random.gen_bool(0.2) {
            order.quantity = Quantity(9000);
        }
        let result = venue.enter(random.gen_range(0..12), order);
        counts[0] += usize::from(result == Err(RejectReason::RemovalInProgress));
        counts[1] += usize::from(matches!(result, Ok(1..)));
    }
    counts
}

#[test]
fn random_orders_during_a_long_backlog_match_the_reference() {
    for seed in 0..6 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mode = [Mode::Speculative, Mode::Final][seed as usize % 2];
        let rules_version = if seed < 2 {
            RulesVersion::V2
        } else {
            RulesVersion::CURRENT
        };
        let mut venue = Venue::create_with_version(MarketRules::default(), mode, rules_version);
        rest_random_sells(&mut venue, &mut random);

        let (mut refused_count, mut traded_count) = (0, 0);
        for _ in 0..20 {
            let mark = venue.books.book.get_undo_mark();
            let previous = (venue.books.reference.clone(), venue.now);
            let counts = execute_random_buys(&mut venue, &mut random);
            refused_count += counts[0];
            traded_count += counts[1];

            if mode == Mode::Final {
                venue.books.book =
                    Book::restore(&venue.books.write_snapshot(), mode, &find_firm).unwrap();
            } else if random.gen_bool(0.3) {
                venue.books.book.roll_back(mark);
                (venue.books.reference, venue.now) = previous;
            }
        }
        assert!(
            traded_count > 0 && (refused_count > 0 || rules_version == RulesVersion::V2),
            "seed {seed}"
        );
    }
}
