//! Reads of many price levels.

use std::collections::BTreeSet;

use super::*;

/// Returns books with a bid `offset` below and an ask `offset` above one price, for each of `offsets`.
fn create_books(offsets: &BTreeSet<u64>) -> Books {
    let mut books = Books::new(BookConfiguration::default(), Mode::Final);
    let middle = offsets.last().unwrap_or(&0) + 1;
    for offset in offsets {
        for (side, price) in [(Side::Buy, middle - offset), (Side::Sell, middle + offset)] {
            let order = NewOrder {
                price: Some(Price(price)),
                ..create_order(price, side, 1)
            };
            assert!(
                books
                    .execute_operation(0, Operation::New(order))
                    .0
                    .is_accepted()
            );
        }
    }
    books
}

/// Checks a read of the books of `offsets`. Returns its round count and its request count.
fn check_listing(
    books: &mut Books,
    offsets: &BTreeSet<u64>,
    level_count_max: usize,
) -> (usize, usize) {
    let mut lister = DepthLister::new("A".parse().unwrap(), level_count_max);
    let (mut round_count, mut request_count) = (0, 0);
    let depth = loop {
        let operations = lister.list_operations().into_iter();
        round_count += 1;
        request_count += operations.len();
        let results = operations.map(|operation| books.execute_operation(1, operation).0);
        if let Some(depth) = lister.handle_results(results.collect()).unwrap() {
            break depth;
        }
    };

    let middle = offsets.last().unwrap_or(&0) + 1;
    for (levels, has_more) in [
        (depth.bids, depth.has_more_bids),
        (depth.asks, depth.has_more_asks),
    ] {
        let listed_offsets = levels.iter().map(|level| level.price.0.abs_diff(middle));
        assert!(listed_offsets.eq(offsets.iter().copied().take(level_count_max)));
        assert_eq!(has_more, offsets.len() > level_count_max);
    }
    (round_count, request_count)
}

#[test]
fn deep_book_is_read_in_few_rounds_whatever_its_prices() {
    const LEVEL_COUNT: usize = 2400;
    let distributions: [fn(u64) -> u64; 4] = [
        |index| index,
        |index| index * 10_000,
        |index| index * index,
        |index| index / 300 * 1_000_000 + index,
    ];
    for compute_offset in distributions {
        let offsets = (1..=LEVEL_COUNT as u64).map(compute_offset).collect();
        let (round_count, request_count) =
            check_listing(&mut create_books(&offsets), &offsets, usize::MAX);
        let page_count = LEVEL_COUNT / DEPTH_PAGE_LEVELS;
        assert!(round_count <= page_count / 4, "{round_count} rounds");
        assert!(request_count <= 2 * page_count, "{request_count} requests");
    }
}

#[test]
fn limited_read_returns_the_best_levels_and_reports_further_ones() {
    for level_count in [0, 1, 16, 17, 32, 200] {
        let offsets = (1..=level_count).collect();
        let mut books = create_books(&offsets);
        for level_count_max in [1, 16, 17, 32, 100, 199, 200, 201] {
            let (_, request_count) = check_listing(&mut books, &offsets, level_count_max);
            assert!(request_count == 1 || level_count_max.min(offsets.len()) > DEPTH_PAGE_LEVELS);
        }
    }
}
