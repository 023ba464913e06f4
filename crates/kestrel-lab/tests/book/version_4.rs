//! The results that rules version 4 corrects. Most cases also assert the result under version 3, which is frozen.

use RejectReason::*;
use kestrel_protocol::quota::{QuotaHolder, Resource};

use super::market::{FIRM, SECOND_US, Venue, create_priced_order, execute_random_batch};
use super::*;

const CLIENT_HOLDER: QuotaHolder = QuotaHolder::Client(ReplicaId(0), ClientId(0));
const FIRM_HOLDER: QuotaHolder = QuotaHolder::Firm(ReplicaId(0));

/// Returns the results of `run_case` under rules versions 3 and 4.
fn compare_versions<T>(run_case: impl Fn(&mut Venue) -> T) -> [T; 2] {
    [RulesVersion::V3, RulesVersion::V4].map(|version| {
        run_case(&mut Venue::create_with_version(
            MarketRules::default(),
            Mode::Final,
            version,
        ))
    })
}

fn change_rules(venue: &mut Venue, operation: MarketOperation) {
    assert_eq!(
        venue.control(0, Authority::Quorum, operation).0,
        OperationResult::Applied
    );
}

#[test]
fn random_days_with_small_quotas_match_the_reference_across_the_upgrade() {
    let resources = [
        Resource::RestingOrders,
        Resource::PriceLevels,
        Resource::Symbols,
        Resource::TagBytes,
        Resource::FillsPerOrder,
    ];
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut venue =
            Venue::create_with_version(MarketRules::default(), Mode::Final, RulesVersion::V3);
        for index in 0..150 {
            if index == 30 {
                venue.rules_version = RulesVersion::V4;
            }
            for holder in [CLIENT_HOLDER, FIRM_HOLDER] {
                let resource = *resources.choose(&mut random).unwrap();
                venue.books.set_quota(
                    holder,
                    resource,
                    *[1, 3, 20, 200].choose(&mut random).unwrap(),
                );
            }
            execute_random_batch(&mut venue, &mut random, &mut Default::default());
            venue.books.book =
                Book::restore(&venue.books.write_snapshot(), Mode::Final, &find_firm).unwrap();
        }
    }
}

#[test]
fn firm_key_and_drop_copy_can_neither_trade_nor_use_controls() {
    let session = SessionId(0);
    let order = Operation::New(create_order(1, Side::Buy, 1));
    let tagged_order = TaggedOperation {
        term: 0,
        operation: order,
        replaces_as_post_only: false,
        tag: ClientTag::default(),
    };
    let operations = [
        ExtendedOperation::Tagged(tagged_order),
        ExtendedOperation::TransferOrder {
            previous_client: ClientId(1),
            client_order_id: ClientOrderId(0),
        },
        ExtendedOperation::SetSessionName {
            term: 0,
            session,
            name: Some(SessionName(1)),
        },
        ExtendedOperation::Market(MarketOperation::RenewSessionLease {
            session,
            timeout_us: 0,
        }),
        ExtendedOperation::Market(MarketOperation::EndSessionLease {
            session,
            cancels_orders: true,
        }),
        ExtendedOperation::Market(MarketOperation::SetKillSwitch {
            session: Some(session),
            is_engaged: true,
        }),
    ];
    let mut requests = Vec::from(operations.map(|operation| Request::Extended(operation.into())));
    requests.push(Request::Basic(order));

    let mut venue = Venue::create_default();
    venue.control(0, FIRM, MarketOperation::SetDropCopy(true));
    let snapshot = venue.books.write_snapshot();
    for (client, expected) in [
        (ClientId::from_firm(ReplicaId(0)), FirmKey),
        (ClientId(0), ReadOnly),
    ] {
        let context = Context {
            client,
            ..create_context(0, None)
        };
        let mut execute = |request: &Request| {
            venue
                .books
                .execute_in_context(&context, request)
                .0
                .get_reject_reason()
        };
        for request in &requests {
            assert_eq!(execute(request), Some(expected), "{request:?}");
        }
        assert_eq!(
            execute(&Request::Basic(Operation::ListOrders { start: None })),
            None
        );
    }
    let context = Context {
        client: ClientId::from_firm(ReplicaId(0)),
        authority: FIRM,
        ..create_context(0, None)
    };
    let request =
        Request::Extended(ExtendedOperation::Market(MarketOperation::SetDropCopy(true)).into());
    assert_eq!(
        venue.books.execute_in_context(&context, &request).0,
        OperationResult::Rejected(FirmKey)
    );
    assert!(venue.books.write_snapshot() == snapshot);
}

#[test]
fn change_of_the_default_supersedes_a_symbols_rules_that_may_have_copied_it() {
    let symbol = "A".parse().unwrap();
    let create_change = |symbol| {
        MarketOperation::ChangeRules(RuleChange::SymbolRules {
            symbol,
            tick_size: None,
            band_basis_points: Some(200),
        })
        .encode()
    };
    let all_values = MarketOperation::SetSymbolRules {
        symbol,
        rules: Some(SymbolRules::STANDARD),
    };
    let is_superseded = [all_values.encode(), create_change(Some(symbol))]
        .map(|pending| Book::supersedes(&create_change(None), &pending, RulesVersion::V4));
    assert_eq!(is_superseded, [true, false]);
}

#[test]
fn drop_copy_cannot_use_all_notes_of_its_firm() {
    let note_counts = compare_versions(|venue| {
        venue.control(0, FIRM, MarketOperation::SetDropCopy(true));
        let sessions = (0..1100).map(SessionId).filter(|&session| {
            let note = ClientTag::new(b"note").unwrap();
            let request = Request::Extended(
                ExtendedOperation::SetNote {
                    term: 0,
                    session,
                    note,
                }
                .into(),
            );
            venue
                .execute(0, Authority::Client, &request)
                .0
                .is_accepted()
        });
        sessions.count()
    });
    assert_eq!(note_counts, [1100, DROP_COPY_NOTES_MAX]);
}

#[test]
fn delayed_extension_and_order_are_refused_after_a_lapse() {
    let extension = MarketOperation::ExtendSessionLease {
        session: SessionId(0),
        timeout_us: 0,
    };
    let results = compare_versions(|venue| {
        venue.renew_lease();
        [1, 8].map(|delay_seconds| {
            (0..delay_seconds).for_each(|_| _ = venue.advance_time(SECOND_US));
            let order = NewOrder {
                needs_lease: true,
                ..create_order(delay_seconds, Side::Sell, 1)
            };
            let (result, _) = venue.control(1, Authority::Client, extension.clone());
            [result.get_reject_reason(), venue.enter(0, order).err()]
        })
    });
    assert_eq!(
        results,
        [
            [[Some(Malformed); 2]; 2],
            [[None; 2], [Some(LeaseLapsed); 2]]
        ]
    );
    let is_cancellation =
        compare_versions(|venue| Book::is_cancellation(&extension.encode(), venue.rules_version));
    assert_eq!(is_cancellation, [false, true]);
}

#[test]
fn no_order_trades_after_its_deadline_however_many_leases_lapse() {
    let filled_quantities = compare_versions(|venue| {
        for session in (0..1500).map(SessionId) {
            venue.control(
                0,
                Authority::Client,
                MarketOperation::RenewSessionLease {
                    session,
                    timeout_us: 0,
                },
            );
            let context = Context {
                session,
                rules_version: venue.rules_version,
                ..create_context(0, None)
            };
            let request = Request::Basic(Operation::New(create_order(0, Side::Sell, 1)));
            venue.books.execute_in_context(&context, &request);
        }
        (0..7).for_each(|_| _ = venue.advance_time(SECOND_US));
        venue.enter(4, create_order(0, Side::Buy, 1500))
    });
    assert_eq!(filled_quantities, [Ok(1500 - 1024), Ok(0)]);
}

#[test]
fn lease_lapses_although_permitted_clock_differences_recur() {
    let order_counts = compare_versions(|venue| {
        venue.clock_skew_max_us = 10 * SECOND_US;
        venue.advance_time(0);
        venue.rest_sells(0, 1, TimeInForce::Gtc);
        venue.renew_lease();
        // The clock of each primary is 2 s ahead of its predecessor's, and the lease lasts 23 s.
        [(); 5].map(|()| {
            venue.advance_time(2 * SECOND_US);
            (0..8).for_each(|_| _ = venue.advance_time(SECOND_US));
            venue.books.book.get_order_count()
        })
    });
    assert_eq!(order_counts, [[1; 5], [1, 1, 0, 0, 0]]);
}

/// Rests `count` orders of `owner` that expire in the next microsecond.
fn rest_expiring_orders(venue: &mut Venue, owner: u32, count: u64) {
    venue.rest_sells(owner, count, TimeInForce::Gtt(Timestamp(venue.now.0 + 1)));
}

#[test]
fn expired_orders_fill_no_limit_behind_the_backlog_of_another_firm() {
    for (owner, holder, resource, value, reason) in [
        (
            1,
            CLIENT_HOLDER,
            Resource::RestingOrders,
            10,
            ClientOrderQuota,
        ),
        (2, FIRM_HOLDER, Resource::RestingOrders, 10, FirmOrderQuota),
        (2, FIRM_HOLDER, Resource::PriceLevels, 1, FirmLevelQuota),
    ] {
        let results = compare_versions(|venue| {
            venue.books.set_quota(holder, resource, value);
            venue.rest_sells(4, 1200, TimeInForce::Gtc);
            rest_expiring_orders(venue, owner, 10);
            venue.control(
                4,
                Authority::Client,
                MarketOperation::SetKillSwitch {
                    session: None,
                    is_engaged: true,
                },
            );
            venue.advance_time(1);
            venue.enter(0, create_priced_order(99, Side::Sell, 1, "5"))
        });
        assert_eq!(results, [Err(reason), Ok(0)], "{resource}");
    }
}

#[test]
fn expired_orders_from_before_the_upgrade_fill_no_limit() {
    let mut venue =
        Venue::create_with_version(MarketRules::default(), Mode::Final, RulesVersion::V3);
    venue
        .books
        .set_quota(CLIENT_HOLDER, Resource::RestingOrders, 10);
    venue.rest_sells(4, 1200, TimeInForce::Gtc);
    rest_expiring_orders(&mut venue, 0, 10);
    venue.rules_version = RulesVersion::V4;
    venue.control(
        4,
        Authority::Client,
        MarketOperation::SetKillSwitch {
            session: None,
            is_engaged: true,
        },
    );
    venue.advance_time(1);
    assert_eq!(venue.enter(0, create_order(99, Side::Sell, 1)), Ok(0));
}

#[test]
fn order_is_told_to_retry_while_too_many_ended_orders_fill_its_quota() {
    let results = compare_versions(|venue| {
        venue.books.set_quota(FIRM_HOLDER, Resource::PriceLevels, 1);
        rest_expiring_orders(venue, 2, 1200);
        venue.advance_time(1);
        [(); 2].map(|()| venue.enter(0, create_priced_order(0, Side::Sell, 1, "5")))
    });
    assert_eq!(
        results,
        [[Err(FirmLevelQuota); 2], [Err(RemovalInProgress), Ok(0)]]
    );
}

fn set_hours(venue: &mut Venue, open: &str, close: &str) {
    let [open, close] = [open, close].map(|text| text.parse().unwrap());
    change_rules(
        venue,
        MarketOperation::SetSchedule(Schedule {
            open,
            close,
            ..Schedule::default()
        }),
    );
}

#[test]
fn day_order_expires_at_the_next_close_after_the_trading_date_moves_back() {
    let order_counts = compare_versions(|venue| {
        set_hours(venue, "14:00", "13:00");
        venue.rest_sells(0, 2, TimeInForce::Day);
        set_hours(venue, "09:00", "16:00");
        ["2027-01-08T15:59:59Z", "2027-01-08T16:00:00Z"].map(|time| {
            venue.set_time(time);
            venue.books.book.get_order_count()
        })
    });
    assert_eq!(order_counts, [[2, 2], [2, 0]]);
}

#[test]
fn small_order_inside_a_widened_band_opens_no_price_outside_it() {
    let results = compare_versions(|venue| {
        change_rules(
            venue,
            MarketOperation::SetDefaultSymbolRules(SymbolRules::STANDARD),
        );
        change_rules(
            venue,
            MarketOperation::SetReferencePrice {
                symbol: "A".parse().unwrap(),
                price: "100".parse().unwrap(),
            },
        );
        for (id, quantity, price) in [(0, 1, "81"), (1, 1000, "73")] {
            venue
                .enter(0, create_priced_order(id, Side::Buy, quantity, price))
                .unwrap();
        }
        [0, 32, 30].map(|delay_seconds| {
            venue.advance_time(delay_seconds * SECOND_US);
            venue.enter(4, create_priced_order(0, Side::Sell, 500, "73"))
        })
    });
    assert_eq!(
        results,
        [
            [Err(PriceBand), Ok(500), Ok(500)],
            [Err(PriceBand), Err(PriceBand), Ok(500)]
        ]
    );
}

#[test]
fn filled_fok_order_costs_one_unit_per_fill() {
    let work_units = compare_versions(|venue| {
        venue
            .books
            .set_quota(CLIENT_HOLDER, Resource::FillsPerOrder, 1000);
        for id in 1..=80 {
            venue
                .enter(
                    4,
                    NewOrder {
                        price: Some(Price(id)),
                        ..create_order(id, Side::Sell, 1)
                    },
                )
                .unwrap();
        }
        let order = NewOrder {
            time_in_force: TimeInForce::Fok,
            ..create_order(0, Side::Buy, 80)
        };
        assert_eq!(venue.enter(0, order), Ok(80));
        venue.books.book.get_work_units()
    });
    assert_eq!(work_units, [170, 80]);
}

#[test]
fn order_that_a_rule_stops_within_four_makers_is_never_throttled() {
    let order = create_order(99, Side::Buy, 10_000);
    for (fill_limit, order) in [
        (4, order),
        (
            100,
            NewOrder {
                is_post_only: true,
                ..order
            },
        ),
        (
            100,
            NewOrder {
                self_trade_prevention: SelfTradePrevention::CancelIncoming,
                ..order
            },
        ),
    ] {
        let classes = compare_versions(|venue| {
            venue
                .books
                .set_quota(CLIENT_HOLDER, Resource::FillsPerOrder, fill_limit);
            venue.rest_sells(0, 50, TimeInForce::Gtc);
            let context = Context {
                rules_version: venue.rules_version,
                ..create_context(0, None)
            };
            venue
                .books
                .book
                .classify_work(&context, &codec::encode(&Operation::New(order)))
        });
        assert_eq!(
            classes,
            [WorkClass::Costly, WorkClass::Ordinary],
            "{order:?}"
        );
    }
}

#[test]
fn replace_to_a_total_of_zero_removes_the_order() {
    let order_counts = compare_versions(|venue| {
        venue.rest_sells(0, 1, TimeInForce::Gtc);
        [false, true].map(|includes_fills| {
            let replacement = Replacement {
                client_order_id: ClientOrderId(1),
                original_client_order_id: ClientOrderId(0),
                price: Price(100),
                quantity: Quantity(0),
                includes_fills,
            };
            venue.trade(0, Operation::Replace(replacement));
            venue.books.book.get_order_count()
        })
    });
    assert_eq!(order_counts, [[1, 1], [1, 0]]);
}

fn is_mass_cancel_accepted(venue: &mut Venue, client: u32, symbol: &str) -> bool {
    let mass_cancel = Operation::MassCancel {
        symbol: symbol.parse().ok(),
        side: None,
        start: None,
    };
    venue.trade(client, mass_cancel).0.is_accepted()
}

#[test]
fn mass_cancel_of_a_misspelled_symbol_is_rejected_where_any_symbol_is_accepted() {
    let results = compare_versions(|venue| {
        venue.rest_sells(0, 1, TimeInForce::Gtc);
        let without_orders = is_mass_cancel_accepted(venue, 4, "AA");
        let with_orders = is_mass_cancel_accepted(venue, 0, "AA");

        let order = NewOrder {
            symbol: "AA".parse().unwrap(),
            ..create_order(7, Side::Buy, 1)
        };
        assert_eq!(venue.enter(4, order), Ok(0));
        assert!(is_mass_cancel_accepted(venue, 4, "AA"));
        assert_eq!(venue.books.book.get_symbol_count(), 1);
        [
            without_orders,
            with_orders,
            is_mass_cancel_accepted(venue, 0, "AA"),
        ]
    });
    assert_eq!(results, [[true, true, true], [true, false, true]]);
}

#[test]
fn mass_cancel_of_a_new_symbol_succeeds_only_if_no_order_of_the_session_resembles_it() {
    let mut venue = Venue::create_default();
    let order = NewOrder {
        symbol: "ACME".parse().unwrap(),
        ..create_order(5000, Side::Buy, 1)
    };
    assert_eq!(venue.enter(0, order), Ok(0));
    for symbol in [
        "ACM", "CME", "ACMEE", "XACME", "ACNE", "AMCE", "acem", "ACME ",
    ] {
        assert!(!is_mass_cancel_accepted(&mut venue, 0, symbol), "{symbol}");
    }
    for symbol in ["OTHER", "AC", "ACXY", "ACMEXY", "ECMA"] {
        assert!(is_mass_cancel_accepted(&mut venue, 0, symbol), "{symbol}");
    }
    venue.rest_sells(
        0,
        kestrel_book::MASS_CANCEL_ORDERS_MAX as u64,
        TimeInForce::Gtc,
    );
    assert!(!is_mass_cancel_accepted(&mut venue, 0, "OTHER"));
}

#[test]
fn mass_cancel_accepts_any_symbol_once_the_book_cannot_remember_them_all() {
    let mut venue = Venue::create_default();
    venue.rest_sells(0, 1, TimeInForce::Gtc);
    for index in 0..kestrel_book::REMEMBERED_SYMBOLS_MAX {
        if index + 1 == kestrel_book::REMEMBERED_SYMBOLS_MAX {
            assert!(!is_mass_cancel_accepted(&mut venue, 0, "AA"));
        }
        let listing = Operation::ListSymbol(format!("S{index}").parse().unwrap());
        let (result, _) = venue.execute(0, Authority::Quorum, &Request::Basic(listing));
        assert!(result.is_accepted());
    }
    assert!(is_mass_cancel_accepted(&mut venue, 0, "AA"));
}

#[test]
#[should_panic(expected = "known issue: UTC+9 counts westward")]
fn known_issue_stored_time_zone_with_a_misleading_sign_stays_in_force() {
    let schedule = Schedule {
        time_zone: "UTC+9".to_owned(),
        open: "09:00".parse().unwrap(),
        close: "15:00".parse().unwrap(),
        ..Schedule::default()
    };
    let mut venue = Venue::new(
        MarketRules {
            schedule,
            ..MarketRules::default()
        },
        Mode::Final,
    );
    venue.set_time("2027-01-11T10:00:00+09:00");
    let status = venue.books.book.get_market_status().unwrap();
    assert!(status.is_open, "known issue: UTC+9 counts westward");
}

#[test]
fn fok_order_that_a_rule_stops_within_four_makers_is_ordinary() {
    for (quota, prevention, quantity, expected) in [
        (4, SelfTradePrevention::Off, 50, Err(FillQuota)),
        (4, SelfTradePrevention::Off, 9999, Err(FillQuota)),
        (99, SelfTradePrevention::CancelIncomingFirm, 50, Ok(0)),
    ] {
        let [_, (class, result)] = compare_versions(|venue| {
            (venue.books).set_quota(CLIENT_HOLDER, Resource::FillsPerOrder, quota);
            for id in 0..300 {
                let order = NewOrder {
                    price: Some(Price(1 + id)),
                    ..create_order(id, Side::Sell, 1)
                };
                venue.enter(if id == 4 { 2 } else { 4 }, order).unwrap();
            }
            let order = NewOrder {
                time_in_force: TimeInForce::Fok,
                self_trade_prevention: prevention,
                ..create_priced_order(0, Side::Buy, quantity, "market")
            };
            let context = Context {
                rules_version: venue.rules_version,
                ..create_context(0, None)
            };
            let class =
                (venue.books.book).classify_work(&context, &codec::encode(&Operation::New(order)));
            (class, venue.enter(0, order))
        });
        assert_eq!((class, result), (WorkClass::Ordinary, expected));
    }
}

#[test]
fn firm_moves_no_band_by_trading_with_itself() {
    let results = compare_versions(|venue| {
        change_rules(
            venue,
            MarketOperation::SetDefaultSymbolRules(SymbolRules::STANDARD),
        );
        let operation = MarketOperation::SetReferencePrice {
            symbol: "A".parse().unwrap(),
            price: "100".parse().unwrap(),
        };
        change_rules(venue, operation);
        let mut trade_within_firm = |id, price| {
            _ = venue.enter(0, create_priced_order(id, Side::Sell, 100, price));
            let result = venue.enter(2, create_priced_order(id, Side::Buy, 100, price));
            venue.advance_time(300 * SECOND_US);
            result
        };
        let trades = [(0, "110"), (1, "121"), (2, "9000"), (3, "9000")]
            .map(|(id, price)| trade_within_firm(id, price));
        let rival_order = create_priced_order(0, Side::Buy, 100, "9000");
        (trades, venue.enter(4, rival_order))
    });
    let refusal = Err(PriceBand);
    assert_eq!(results[0], ([Ok(100), Ok(100), refusal, Ok(100)], Ok(100)));
    assert_eq!(results[1], ([Ok(100), refusal, refusal, refusal], refusal));
}

#[test]
fn symbol_of_expired_orders_does_not_count_toward_symbols_max() {
    for (order_count, expected) in [(100, Ok(0)), (1500, Err(RemovalInProgress))] {
        let results = compare_versions(|venue| {
            let configuration = BookConfiguration {
                symbols_max: 1,
                ..BookConfiguration::default()
            };
            venue.books = Books::new(configuration, Mode::Final);
            venue.advance_time(0);
            rest_expiring_orders(venue, 0, order_count);
            venue.advance_time(1);
            [("B", 0), ("B", 1), ("C", 2)].map(|(symbol, id)| {
                let order = NewOrder {
                    symbol: symbol.parse().unwrap(),
                    ..create_order(id, Side::Buy, 1)
                };
                venue.enter(4, order)
            })
        });
        let refusal = Err(TooManySymbols);
        assert_eq!(results, [[refusal; 3], [expected, Ok(0), refusal]]);
    }
}

#[test]
fn day_order_expires_at_a_close_that_keeps_the_trading_date() {
    let closings: [fn(&mut Venue); 2] = [
        |venue| set_hours(venue, "09:00", "14:30"),
        |venue| _ = venue.set_time("2027-01-08T13:30:00Z"),
    ];
    for close_venue in closings {
        let filled_quantities = compare_versions(|venue| {
            set_hours(venue, "14:00", "13:00");
            let entry_date = venue.books.book.get_market_status().unwrap().trading_date;
            venue.rest_sells(0, 3000, TimeInForce::Day);
            venue.rest_sells(2, 1, TimeInForce::Gtd(entry_date));
            close_venue(venue);
            let status = venue.books.book.get_market_status().unwrap();
            assert_eq!((status.is_open, status.trading_date), (false, entry_date));

            venue.set_time("2027-01-09T09:00:00Z");
            venue.rest_sells(8, 1, TimeInForce::Day);
            venue.enter(4, create_order(0, Side::Buy, 9))
        });
        assert_eq!(filled_quantities, [Ok(9), Ok(2)]);
    }
}

/// Returns a venue in which the process of session 0 has died just after it has begun to end its lease.
fn begin_lease_ending(cancels_orders: bool) -> Venue {
    let mut venue =
        Venue::create_with_version(MarketRules::default(), Mode::Final, RulesVersion::V4);
    venue.renew_lease();
    let operation = MarketOperation::BeginLeaseEnding {
        session: SessionId(0),
        cancels_orders,
    };
    assert_eq!(
        venue.control(1, Authority::Client, operation).0,
        OperationResult::Applied
    );
    venue.advance_time(SECOND_US);
    venue
}

#[test]
fn order_in_flight_is_refused_if_its_process_dies_within_a_canceling_ending() {
    let mut venue = begin_lease_ending(true);
    let order = create_order(1, Side::Sell, 1);

    assert_eq!(venue.enter(0, order), Err(LeaseLapsed));

    assert_eq!(venue.count_seconds_until_cancellation(), None);
    assert_eq!(venue.enter(0, order), Ok(0));
}

#[test]
fn lapse_after_an_ending_that_keeps_the_orders_cancels_none() {
    let mut venue = begin_lease_ending(false);
    let create_protected_order = |id| NewOrder {
        needs_lease: true,
        ..create_order(id, Side::Sell, 1)
    };

    assert_eq!(venue.enter(0, create_protected_order(1)), Ok(0));

    assert_eq!(venue.count_seconds_until_cancellation(), None);
    assert_eq!(venue.enter(0, create_protected_order(2)), Err(LeaseLapsed));
}
