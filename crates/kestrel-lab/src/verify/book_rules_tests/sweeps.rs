//! A firm's share of large sweeps.

use kestrel_engine::work::{STALL_CHARGE_DIVISOR, STALL_CHARGE_MIN_US, STALL_WINDOW_US};

use super::*;

const SWEEP_ORDER_COUNT: u64 = STALL_WORK_UNITS + 1;

#[test]
fn firm_within_its_share_is_neither_delayed_nor_refused_after_its_sweeps() {
    let mut venue = Venue::new();
    venue.rest_sells(RIVAL, 12 * SWEEP_ORDER_COUNT);
    for _ in 0..3 {
        let unfillable = Command::Book(Operation::New(NewOrder {
            time_in_force: TimeInForce::Fok,
            ..venue.create_order(Side::Buy, 1000, venue.count_orders() as u64 + 1)
        }));
        let sweep = venue.create_buy(4 * SWEEP_ORDER_COUNT);
        for command in [unfillable, sweep, unfillable] {
            assert_eq!(
                venue.execute_contended(FLOODER, &[command]),
                [Answer::Executed]
            );
        }
        venue.timestamp.0 += STALL_CHARGE_MIN_US;
    }
    assert_eq!(venue.count_orders(), 0);
}

fn count_orders_for_charge(charge_us: u64) -> u64 {
    (charge_us * STALL_CHARGE_DIVISOR).isqrt()
}

/// Rests `order_count` orders at once, and sweeps them `step_us` later.
fn sweep_after(venue: &mut Venue, step_us: u64, order_count: u64) -> Answer {
    let sells = venue.create_sells(order_count.saturating_sub(venue.count_orders() as u64), 1);
    for commands in sells.chunks(4000) {
        venue.timestamp.0 -= BATCH_INTERVAL_US;
        venue.execute_batch(&[(RIVAL, commands)]);
    }
    venue.timestamp.0 += step_us - BATCH_INTERVAL_US;
    let sweep = venue.create_buy(order_count);
    venue.execute_contended(FLOODER, &[sweep])[0]
}

#[test]
fn flood_of_sweeps_is_paced_at_its_share_and_refused_far_beyond_it() {
    const STEP_US: u64 = 10_000;
    let mut venue = Venue::new();
    let is_executed =
        |_: &u64| sweep_after(&mut venue, STEP_US, SWEEP_ORDER_COUNT) == Answer::Executed;
    let executed_count = (0..100).take_while(is_executed).count() as u64;
    assert_eq!(
        executed_count,
        STALL_WINDOW_US / (STALL_CHARGE_MIN_US - STEP_US) + 1
    );

    let answer = sweep_after(
        &mut venue,
        7 * STEP_US,
        count_orders_for_charge(REFUSAL_DELAY_US + 2 * STEP_US),
    );
    assert_eq!(answer, Answer::Executed);
    let answers = [STEP_US, REFUSAL_DELAY_US, STEP_US]
        .map(|step_us| sweep_after(&mut venue, step_us, SWEEP_ORDER_COUNT));
    assert_eq!(
        answers,
        [Answer::Throttled, Answer::Refused, Answer::Executed]
    );
}

#[test]
fn firm_beyond_its_share_keeps_its_small_sweeps_and_cancels() {
    let mut venue = Venue::new();
    while sweep_after(&mut venue, 10_000, SWEEP_ORDER_COUNT) == Answer::Executed {}
    let answer = sweep_after(
        &mut venue,
        70_000,
        count_orders_for_charge(REFUSAL_DELAY_US + 50_000),
    );
    assert_eq!((answer, venue.count_orders()), (Answer::Executed, 0));

    venue.rest_sells(RIVAL, SWEEP_ORDER_COUNT + 100);
    let [small_sweep, sweep] = [100, SWEEP_ORDER_COUNT].map(|count| venue.create_buy(count));
    assert_only_small_sweep_executes(&mut venue, small_sweep, sweep);
}

const HUGE_SWEEP_ORDER_COUNT: u64 = 250_000;

/// Returns a venue in which the firm of [`FLOODER`] has stopped execution for about 40 ms, a second ago.
fn create_venue_after_huge_sweep() -> Venue {
    let mut venue = Venue::new();
    let answer = sweep_after(&mut venue, 10_000, HUGE_SWEEP_ORDER_COUNT);
    assert_eq!((answer, venue.count_orders()), (Answer::Executed, 0));
    venue.timestamp.0 += 1_000_000;
    venue
}

#[test]
fn huge_sweep_cannot_be_repeated_every_second() {
    let mut venue = create_venue_after_huge_sweep();
    let answer = sweep_after(&mut venue, 10_000, SWEEP_ORDER_COUNT);
    assert_eq!(answer, Answer::Throttled);
}

#[test]
fn firm_beyond_its_share_still_takes_a_small_part_of_a_deep_queue() {
    const LOT_SIZE: u64 = 100;
    let mut venue = create_venue_after_huge_sweep();
    for _ in 0..3 {
        let create_sell =
            |_| Command::Book(Operation::New(venue.create_order(Side::Sell, 1, LOT_SIZE)));
        let sells = Vec::from_iter((0..3000).map(create_sell));
        venue.execute_batch(&[(RIVAL, &sells)]);
    }

    let unfillable = Command::Book(Operation::New(NewOrder {
        time_in_force: TimeInForce::Fok,
        ..venue.create_order(Side::Buy, 1000, 9001 * LOT_SIZE)
    }));
    for command in [unfillable, venue.create_buy(100 * LOT_SIZE)] {
        venue.timestamp.0 += 10_000;
        assert_eq!(
            venue.execute_contended(FLOODER, &[command]),
            [Answer::Executed]
        );
    }
    assert_eq!(venue.count_orders(), 8900);

    // Counting the makers is charged, so a flood of such orders is throttled.
    let answers = venue.execute_contended(SAME_FIRM_CLIENT, &[unfillable; 10]);
    assert!((1..=4).contains(&count_executed(&answers)), "{answers:?}");
}

#[test]
#[should_panic(expected = "known issue: one sweep gets the next large order refused")]
fn known_issue_one_huge_sweep_gets_the_next_large_order_refused() {
    let mut venue = create_venue_after_huge_sweep();
    let answers = [10_000, REFUSAL_DELAY_US]
        .map(|step_us| sweep_after(&mut venue, step_us, SWEEP_ORDER_COUNT));
    assert!(
        !answers.contains(&Answer::Refused),
        "known issue: one sweep gets the next large order refused"
    );
}
