//! Price bands and self-trade prevention, in named cases.

use RejectReason::{NoReferencePrice, PriceBand};
use Side::{Buy, Sell};

use super::market::{FIRM, SECOND_US, Venue, create_priced_order, list_cancellations};
use super::*;

/// Symbol `A` with a band of 10%. Its buyer and its seller belong to different firms.
struct BandedSymbol {
    venue: Venue,
    order_count: u64,
}

impl BandedSymbol {
    fn new() -> Self {
        let rules = MarketRules {
            symbols: SymbolRules::STANDARD,
            ..MarketRules::default()
        };
        Self {
            venue: Venue::new(rules, Mode::Final),
            order_count: 0,
        }
    }

    fn create_with_reference(price: &str) -> Self {
        let mut symbol = Self::new();
        symbol.approve_reference(price);
        symbol
    }

    fn approve_reference(&mut self, price: &str) {
        let operation = MarketOperation::SetReferencePrice {
            symbol: "A".parse().unwrap(),
            price: price.parse().unwrap(),
        };
        let (result, _) = self.venue.control(0, Authority::Quorum, operation);
        assert_eq!(result, OperationResult::Applied);
    }

    /// Returns the reference price in whole currency units.
    fn read_reference(&mut self) -> Option<u64> {
        let operation = MarketOperation::ListSymbols { start: None };
        let (OperationResult::Symbols { symbols, .. }, _) = self.venue.control(0, FIRM, operation)
        else {
            panic!("the result of ListSymbols is a page of symbols");
        };
        Some(symbols.first()?.reference_price?.0 / Price::SCALE)
    }

    fn enter_order(&mut self, side: Side, quantity: u64, price: &str) -> Result<u64, RejectReason> {
        self.order_count += 1;
        let order = create_priced_order(self.order_count, side, quantity, price);
        self.venue.enter(4 * side as u32, order)
    }

    fn execute_trade(&mut self, quantity: u64, price: &str) {
        assert_eq!(self.enter_order(Buy, quantity, price), Ok(0));
        assert_eq!(self.enter_order(Sell, quantity, price), Ok(quantity));
    }

    /// It also restores the book from its snapshot.
    fn advance_seconds(&mut self, seconds: u64) {
        let books = &mut self.venue.books;
        books.book = Book::restore(&books.write_snapshot(), Mode::Final, &find_firm).unwrap();
        self.venue.advance_time(seconds * SECOND_US);
    }
}

#[test]
fn series_of_market_orders_cannot_walk_the_band() {
    for (quantity, expected_fill_count, expected_reference) in [(1, 1, 100), (1000, 2, 90)] {
        let mut symbol = BandedSymbol::create_with_reference("100");
        for price in ["91", "83", "76", "70", "64"] {
            symbol.enter_order(Buy, quantity, price).unwrap();
        }

        let fills = (0..50).filter(|_| symbol.enter_order(Sell, quantity, "market").is_ok());
        assert_eq!(fills.count(), expected_fill_count);
        assert_eq!(symbol.read_reference(), Some(expected_reference));
    }
}

#[test]
fn reference_price_moves_one_band_at_most_in_any_thirty_seconds() {
    let mut random = SmallRng::seed_from_u64(0);
    let mut symbol = BandedSymbol::create_with_reference("1000000");
    let mut samples = vec![(0, 1_000_000)];
    for index in 0..400 {
        let (previous_second, reference) = samples[samples.len() - 1];
        let second = previous_second + random.gen_range(0..12);
        symbol.advance_seconds(second - previous_second);
        let percent = random.gen_range(if index < 200 { 91..104 } else { 97..110 });
        symbol.execute_trade(1000, &(reference * percent / 100).to_string());

        let current = symbol.read_reference().unwrap();
        samples.extend([(second, reference), (second, current)]);
        for &(_, earlier) in samples.iter().filter(|sample| sample.0 + 30 > second) {
            assert!(
                current.abs_diff(earlier) <= earlier / 10 + 1,
                "second {second}"
            );
        }
    }
    assert!(samples[400].1 < 500_000 && samples[800].1 > 2 * samples[400].1);
}

#[test]
fn reference_price_moves_another_band_after_thirty_seconds() {
    let mut symbol = BandedSymbol::create_with_reference("100");
    symbol.execute_trade(100, "90");
    for (step_seconds, expected) in [(29, 90), (1, 81)] {
        symbol.advance_seconds(step_seconds);
        symbol.execute_trade(100, "81");
        assert_eq!(symbol.read_reference(), Some(expected));
    }
}

#[test]
fn small_trade_neither_sets_nor_moves_the_reference_price() {
    let mut symbol = BandedSymbol::new();
    for (quantity, price) in [(1, "9000"), (9, "900000"), (5000, "0.01")] {
        symbol.execute_trade(quantity, price);
        assert_eq!(symbol.read_reference(), None);
    }

    symbol.execute_trade(100, "50");
    symbol.enter_order(Sell, 100, "51").unwrap();
    symbol.enter_order(Sell, 1, "55").unwrap();
    assert_eq!(symbol.enter_order(Buy, 101, "market"), Ok(101));
    assert_eq!(symbol.read_reference(), Some(51));
}

#[test]
fn market_order_needs_a_reference_price() {
    for (side, price) in [(Sell, "0.01"), (Buy, "1000000")] {
        let mut symbol = BandedSymbol::new();
        symbol
            .enter_order(side.get_opposite(), 5000, price)
            .unwrap();
        assert_eq!(
            symbol.enter_order(side, 5000, "market"),
            Err(NoReferencePrice)
        );
    }
}

#[test]
fn limit_orders_trade_across_any_gap_within_five_minutes() {
    for (side, quantity, price, expected_seconds, expected_reference) in [
        (Sell, 100, "85", 30, 90),
        (Sell, 1, "85", 30, 100),
        (Buy, 100, "135", 90, 110),
        (Buy, 100, "9000", 240, 9000),
        (Sell, 1000, "2", 240, 2),
    ] {
        let mut symbol = BandedSymbol::create_with_reference("100");
        symbol
            .enter_order(side.get_opposite(), 3 * quantity, price)
            .unwrap();
        for step_seconds in [expected_seconds - 1, 1] {
            assert_eq!(symbol.enter_order(side, quantity, price), Err(PriceBand));
            symbol.advance_seconds(step_seconds);
        }

        assert_eq!(symbol.enter_order(side, quantity, "market"), Err(PriceBand));
        for _ in 0..2 {
            assert_eq!(symbol.enter_order(side, quantity, price), Ok(quantity));
            assert_eq!(symbol.read_reference(), Some(expected_reference));
        }
    }
}

#[test]
fn refused_replace_also_widens_the_band() {
    let mut symbol = BandedSymbol::create_with_reference("100");
    symbol.enter_order(Buy, 100, "100").unwrap();
    symbol.enter_order(Sell, 100, "115").unwrap();
    let replace = create_replace(1, 115 * Price::SCALE, 100);
    for expected in [Some(PriceBand), None] {
        assert_eq!(
            symbol.venue.trade(0, replace).0.get_reject_reason(),
            expected
        );
        symbol.advance_seconds(30);
    }
}

#[test]
fn band_stays_narrow_after_an_old_refusal_and_while_the_market_is_inside_it() {
    let mut symbol = BandedSymbol::create_with_reference("100");
    symbol.enter_order(Buy, 100, "1").unwrap();
    assert_eq!(symbol.enter_order(Sell, 100, "1"), Err(PriceBand));
    symbol.advance_seconds(3600);
    assert_eq!(symbol.enter_order(Sell, 100, "1"), Err(PriceBand));

    symbol.execute_trade(100, "100");
    symbol.advance_seconds(300);
    assert_eq!(symbol.enter_order(Sell, 100, "1"), Err(PriceBand));

    symbol.enter_order(Buy, 100, "99").unwrap();
    symbol.advance_seconds(300);
    assert_eq!(symbol.enter_order(Sell, 200, "1"), Err(PriceBand));
}

#[test]
fn approved_reference_price_holds_without_orders_and_without_a_band() {
    let mut symbol = BandedSymbol::new();
    symbol.venue = Venue::create_default();
    symbol.approve_reference("100");
    symbol.execute_trade(1, "5");
    symbol.advance_seconds(86_400);

    let operation = MarketOperation::SetDefaultSymbolRules(SymbolRules::STANDARD);
    symbol.venue.control(0, Authority::Quorum, operation);
    assert_eq!(symbol.read_reference(), Some(100));
    assert_eq!(symbol.enter_order(Buy, 1, "111"), Err(PriceBand));
}

#[test]
fn reference_prices_from_trades_hold_half_of_the_listings_at_most() {
    let configuration = BookConfiguration {
        symbols_max: 4,
        market: Some(MarketRules {
            symbols: SymbolRules::STANDARD,
            ..MarketRules::default()
        }),
        ..BookConfiguration::default()
    };
    let mut books = Books::new(configuration, Mode::Final);
    for name in ["A", "B", "C", "D", "E", "F"] {
        for side in Side::ALL {
            let order = NewOrder {
                symbol: name.parse().unwrap(),
                ..create_priced_order(side as u64, side, 100, "100")
            };
            assert!(
                books
                    .execute_operation(4 * side as u32, Operation::New(order))
                    .0
                    .is_accepted()
            );
        }
    }
    assert_eq!(books.book.get_symbol_count(), 2);
}

#[test]
fn random_trading_under_a_band_matches_the_reference_through_rollbacks() {
    for seed in 0..200 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut symbol = BandedSymbol::new();
        let books = &mut symbol.venue.books;
        books.book = Book::restore(&books.write_snapshot(), Mode::Speculative, &find_firm).unwrap();
        for _ in 0..100 {
            let venue = &mut symbol.venue;
            let (mark, reference) = (
                venue.books.book.get_undo_mark(),
                venue.books.reference.clone(),
            );
            let step_seconds = *[-40, 0, 1, 7, 7, 29, 30, 130, 3500]
                .choose(&mut random)
                .unwrap();
            venue.begin_batch(Timestamp(
                venue
                    .now
                    .0
                    .strict_add_signed(step_seconds * SECOND_US as i64),
            ));

            let price = random.gen_range(50..200).to_string();
            match random.gen_range(0..30) {
                0 => symbol.approve_reference(&price),
                1 => {
                    let rules = SymbolRules {
                        band_basis_points: *[0, 300, 3000].choose(&mut random).unwrap(),
                        ..SymbolRules::STANDARD
                    };
                    venue.control(
                        0,
                        Authority::Quorum,
                        MarketOperation::SetDefaultSymbolRules(rules),
                    );
                }
                _ => {}
            }
            for _ in 0..3 {
                let side = *Side::ALL.choose(&mut random).unwrap();
                _ = symbol.enter_order(side, random.gen_range(1..40), &price);
                symbol.read_reference();
            }

            if random.gen_bool(0.2) {
                symbol.venue.books.book.roll_back(mark);
                symbol.venue.books.reference = reference;
            }
        }
    }
}

fn set_prevention_rule(venue: &mut Venue, self_trade_prevention: SelfTradePrevention) {
    let rules = ClientRules {
        self_trade_prevention,
        ..ClientRules::default()
    };
    venue.control(0, FIRM, MarketOperation::SetClientRules(Some(rules)));
}

#[test]
fn no_mode_of_an_order_permits_a_trade_that_its_clients_rule_prevents() {
    for &rule in &SelfTradePrevention::ALL[1..] {
        for self_trade_prevention in SelfTradePrevention::ALL {
            let create_buy = |id, price, time_in_force| {
                Operation::New(NewOrder {
                    price: Some(Price(price)),
                    time_in_force,
                    self_trade_prevention,
                    ..create_order(id, Buy, 1)
                })
            };
            // The replaced order is older than the rule.
            for operation in [
                create_buy(2, 100, TimeInForce::Gtc),
                create_buy(2, 100, TimeInForce::Fok),
                create_replace(1, 100, 1),
            ] {
                let mut venue = Venue::create_default();
                venue.rest_sells(if rule.covers_firm() { 2 } else { 0 }, 1, TimeInForce::Gtc);
                venue.trade(0, create_buy(1, 99, TimeInForce::Gtc));
                set_prevention_rule(&mut venue, rule);

                let (result, _) = venue.trade(0, operation);
                assert!(
                    result.is_accepted() && result.get_quantities().filled_quantity.0 == 0,
                    "rule {rule}, mode {self_trade_prevention}, {operation:?}: {result:?}"
                );
            }
        }
    }
}

#[test]
fn orders_mode_decides_within_its_session_and_the_rule_within_the_firm() {
    let mut venue = Venue::create_default();
    set_prevention_rule(&mut venue, SelfTradePrevention::CancelIncomingFirm);
    for (id, owner) in (1..).zip([0, 4, 2, 4]) {
        venue.enter(owner, create_order(id, Sell, 1)).unwrap();
    }

    let order = NewOrder {
        self_trade_prevention: SelfTradePrevention::CancelResting,
        ..create_order(9, Buy, 4)
    };
    let (result, events) = venue.trade(0, Operation::New(order));
    assert_eq!(
        list_cancellations(&events),
        [(1, CancelReason::SelfTradePrevention)]
    );
    assert_eq!(result.get_quantities().canceled_quantity, Quantity(3));
}
