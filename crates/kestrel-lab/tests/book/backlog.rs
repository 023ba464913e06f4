//! Incoming orders while many orders await removal.

use std::ops::Range;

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

const ENDED_ORDER_COUNT: u64 = 12_000;
const LIVE_ORDER_COUNT: u64 = 40;

/// Rests sells of `owners` at `level_count` prices, and sells of another firm behind them. After `end_orders`, each buy
/// must fill as if the first sells were gone.
fn check_takers_skip_ended_orders(
    owners: &[u32],
    time_in_force: TimeInForce,
    end_orders: impl Fn(&mut Venue),
) {
    for level_count in [1, 100, ENDED_ORDER_COUNT] {
        let mut venue = Venue::create_default();
        venue.set_time("2027-01-08T23:59:59.999999Z");
        for id in 0..ENDED_ORDER_COUNT {
            let order = NewOrder {
                price: Some(Price(level_count - id % level_count)),
                time_in_force,
                ..create_order(id, Side::Sell, 1)
            };
            let owner = owners[id as usize % owners.len()];
            venue.enter(owner, order).unwrap();
        }
        let create_order_at_last_level = |id, side| NewOrder {
            price: Some(Price(level_count)),
            ..create_order(ENDED_ORDER_COUNT + id, side, 1)
        };
        for id in 0..LIVE_ORDER_COUNT {
            let order = create_order_at_last_level(id, Side::Sell);
            venue.enter(8, order).unwrap();
        }
        end_orders(&mut venue);

        for id in 0..LIVE_ORDER_COUNT {
            let order = NewOrder {
                time_in_force: TimeInForce::ALL[id as usize % 4],
                ..create_order_at_last_level(id, Side::Buy)
            };
            let (result, events) = venue.trade(4, Operation::New(order));
            assert_eq!(result.get_reject_reason(), None);
            assert_eq!(result.get_quantities().filled_quantity.0, 1);
            assert_eq!(list_cancellations(&events), []);
            assert!(venue.books.book.get_work_units() <= 2);
            venue.advance_time(1);
        }
        assert!(venue.books.book.get_order_count() as u64 > ENDED_ORDER_COUNT / 2);
        let read_count = venue.books.book.get_backlog_read_count();
        assert!(
            (1..4 * ENDED_ORDER_COUNT).contains(&read_count),
            "{read_count} reads"
        );
    }
}

#[test]
fn takers_skip_the_orders_of_a_kill_switch() {
    check_takers_skip_ended_orders(&[0, 1], TimeInForce::Gtc, |venue| {
        set_kill_switch(venue, 0, true);
    });
}

#[test]
fn takers_skip_the_day_orders_of_the_previous_day() {
    check_takers_skip_ended_orders(&[0, 2, 4, 8, 9], TimeInForce::Day, |venue| {
        venue.advance_time(1);
    });
}

#[test]
fn takers_skip_the_orders_of_a_suspended_firm() {
    check_takers_skip_ended_orders(&[0, 1, 2], TimeInForce::Gtc, |venue| {
        venue.cancel_all_orders(0);
        venue.cancel_all_orders(2);
    });
}

#[test]
fn repeated_fok_check_reads_few_ended_orders_for_each_work_unit() {
    for (period, is_spread) in [(4, false), (30, false), (2, true), (15, true)] {
        let mut venue = Venue::create_default();
        let expiring = TimeInForce::Gtt(Timestamp(venue.now.0 + 1));
        for id in 0..100 * period {
            let order = NewOrder {
                price: Some(Price(1 + id * u64::from(is_spread))),
                time_in_force: if id % period == 0 {
                    TimeInForce::Gtc
                } else {
                    expiring
                },
                ..create_order(id, Side::Sell, 1)
            };
            venue.enter(0, order).unwrap();
        }
        venue.advance_time(1);

        let [first_count, second_count] = [0, 1].map(|id| {
            let order = NewOrder {
                time_in_force: TimeInForce::Fok,
                ..create_priced_order(id, Side::Buy, 101, "market")
            };
            assert_eq!(venue.enter(4, order), Ok(0));
            venue.books.book.get_backlog_read_count()
        });
        let (read_count, work_units) = (
            second_count - first_count,
            venue.books.book.get_work_units(),
        );
        assert!(
            read_count <= 6 * work_units,
            "{read_count} reads for {work_units} units"
        );
    }
}

fn set_kill_switch(venue: &mut Venue, owner: u32, is_engaged: bool) {
    let operation = MarketOperation::SetKillSwitch {
        session: None,
        is_engaged,
    };
    let (result, _) = venue.control(owner, Authority::Client, operation);
    assert!(result.is_accepted(), "{result:?}");
}

#[test]
fn expired_order_stays_expired_if_batch_time_steps_back() {
    let midnight = parse_timestamp("2027-01-09T00:00:00Z").unwrap();
    for time_in_force in [TimeInForce::Day, TimeInForce::Gtt(midnight)] {
        let mut venue = Venue::create_default();
        venue.rest_sells(0, 2000, time_in_force);
        venue.begin_batch(midnight);
        assert_eq!(venue.enter(4, create_order(1, Side::Buy, 1)), Ok(0));

        venue.set_time(START);
        let snapshot = venue.books.write_snapshot();
        venue.books.book = Book::restore(&snapshot, Mode::Final, &find_firm).unwrap();
        assert_eq!(venue.enter(4, create_order(2, Side::Buy, 1)), Ok(0));

        venue.advance_time(SECOND_US);
        assert_eq!(venue.books.book.get_order_count(), 2);
        let order = NewOrder {
            time_in_force,
            ..create_order(1, Side::Sell, 3)
        };
        assert_eq!(venue.enter(0, order), Ok(2));
    }
}

#[test]
fn client_with_a_released_kill_switch_does_not_wait_for_the_removal_of_another_client() {
    let mut venue = Venue::create_default();
    for (owner, count) in [(0, 4000), (4, 2000)] {
        venue.rest_sells(owner, count, TimeInForce::Gtc);
        set_kill_switch(&mut venue, owner, true);
    }
    set_kill_switch(&mut venue, 4, false);
    assert_eq!(venue.enter(4, create_order(0, Side::Sell, 1)), Ok(0));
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

fn rest_random_sells(venue: &mut Venue, random: &mut SmallRng, prices: &Range<u64>) {
    let expiring = TimeInForce::Gtt(Timestamp(venue.now.0 + 1));
    for id in 0..12_000 {
        let order = NewOrder {
            symbol: ["A", "B"][usize::from(id % 4 == 0)].parse().unwrap(),
            price: Some(Price(random.gen_range(prices.clone()))),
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
fn execute_random_buys(
    venue: &mut Venue,
    random: &mut SmallRng,
    prices: &Range<u64>,
) -> [usize; 2] {
    venue.advance_time(random.gen_range(1..1000));
    let mut counts = [0; 2];
    for _ in 0..30 {
        let sell = NewOrder {
            price: Some(Price(random.gen_range(prices.clone()))),
            ..create_order(random.r#gen(), Side::Sell, 9)
        };
        _ = venue.enter(random.gen_range(0..12), sell);
        let id = ClientOrderId(random.gen_range(0..12_000));
        let cancel = Operation::Cancel {
            client_order_id: id,
            original_client_order_id: id,
        };
        (0..8).for_each(|owner| _ = venue.trade(owner, cancel));

        let quantity = *[1, 2, 5, 9, 60].choose(random).unwrap();
        let mut order = NewOrder {
            symbol: ["A", "B"].choose(random).unwrap().parse().unwrap(),
            price: Some(Price(random.gen_range(prices.clone()))),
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
    for seed in 0..8 {
        let prices = 100..[110, 110, 101, 3000][seed as usize / 2];
        let mut random = SmallRng::seed_from_u64(seed);
        let mode = [Mode::Speculative, Mode::Final][seed as usize % 2];
        let rules_version = if seed < 2 {
            RulesVersion::V2
        } else {
            RulesVersion::CURRENT
        };
        let mut venue = Venue::create_with_version(MarketRules::default(), mode, rules_version);
        rest_random_sells(&mut venue, &mut random, &prices);

        let (mut refused_count, mut traded_count) = (0, 0);
        for _ in 0..20 {
            let mark = venue.books.book.get_undo_mark();
            let previous = (venue.books.reference.clone(), venue.now);
            let counts = execute_random_buys(&mut venue, &mut random, &prices);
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
            traded_count > 0 && (refused_count == 0 || rules_version == RulesVersion::V2),
            "seed {seed}"
        );
    }
}
