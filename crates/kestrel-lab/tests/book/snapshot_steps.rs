//! A snapshot that is written in steps holds the state at its start, whatever executes between the steps.

use super::market::{Venue, execute_random_batch};
use super::*;

#[test]
fn operations_between_the_steps_change_no_byte() {
    run_seeds(Mode::Final, |books, execute_random, is_one_step| {
        let expected = books.write_snapshot();
        let record_count = if is_one_step { u32::MAX } else { 40 };
        let mut snapshot = Vec::new();

        books.book.begin_snapshot(&mut snapshot);
        execute_random(books);
        while !books.book.continue_snapshot(record_count, &mut snapshot) {
            execute_random(books);
        }

        assert_eq!(snapshot, expected);
    });
}

#[test]
fn expiries_and_market_changes_between_the_steps_change_no_byte() {
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut venue =
            Venue::create_with_version(MarketRules::default(), Mode::Final, RulesVersion::CURRENT);
        for _ in 0..60 {
            let expected = venue.books.write_snapshot();
            let mut snapshot = Vec::new();

            venue.books.book.begin_snapshot(&mut snapshot);
            let mut record_count = 0;
            while !venue
                .books
                .book
                .continue_snapshot(record_count, &mut snapshot)
                || record_count == 0
            {
                execute_random_batch(&mut venue, &mut random, &mut Default::default());
                record_count = random.gen_range(1..40);
            }

            assert_eq!(snapshot, expected, "seed {seed}");
        }
    }
}
