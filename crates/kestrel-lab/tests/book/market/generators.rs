//! Random controls, orders and batches.

use super::*;

pub fn generate_control(random: &mut SmallRng, today: Date) -> (Authority, MarketOperation) {
    let symbol = ["A", "B", "D"].choose(random).unwrap().parse().unwrap();
    let session = SessionId(random.gen_range(0..3));
    let symbol_rules = SymbolRules {
        tick_size: Price(*[0, 1, 1, 2].choose(random).unwrap()),
        band_basis_points: *[0, 1, 500, 2000, u32::MAX].choose(random).unwrap(),
    };
    let client_rules = ClientRules {
        order_notional_max: random.gen_bool(0.5).then_some(Price(2000)),
        self_trade_prevention: *SelfTradePrevention::ALL.choose(random).unwrap(),
    };
    let schedule = Schedule {
        time_zone: (*["UTC0", "EST5EDT,M3.2.0,M11.1.0", "?"]
            .choose(random)
            .unwrap())
        .to_owned(),
        open: TimeOfDay(random.gen_range(0..3) * 3600),
        close: TimeOfDay(*[3600, 80_000, 86_400].choose(random).unwrap()),
        ..Schedule::default()
    };

    let is_set = random.gen_bool(0.3);
    let (authority, operation) = match random.gen_range(0..22) {
        0 => (Authority::Client, MarketOperation::GetMarket),
        1 => (
            FIRM,
            MarketOperation::ListSymbols {
                start: is_set.then_some(symbol),
            },
        ),
        2 => (FIRM, MarketOperation::GetClient),
        3 => (FIRM, MarketOperation::ListSessions { start: session }),
        4..7 => (
            Authority::Client,
            MarketOperation::RenewSessionLease {
                session,
                timeout_us: random.gen_range(0..10 * SECOND_US),
            },
        ),
        7 => (
            Authority::Client,
            MarketOperation::EndSessionLease {
                session,
                cancels_orders: is_set,
            },
        ),
        8..13 => (
            *[FIRM, Authority::Client].choose(random).unwrap(),
            MarketOperation::SetKillSwitch {
                session: random.gen_bool(0.5).then_some(session),
                is_engaged: random.gen_bool(0.15),
            },
        ),
        13 => (
            FIRM,
            MarketOperation::SetClientRules(is_set.then_some(client_rules)),
        ),
        14 => (FIRM, MarketOperation::SetDropCopy(is_set)),
        15 => (Authority::Quorum, MarketOperation::SetSchedule(schedule)),
        16 => (
            Authority::Quorum,
            MarketOperation::SetHoliday {
                date: Date(today.0 + random.gen_range(0..3)),
                is_holiday: is_set,
            },
        ),
        17 => (
            Authority::Quorum,
            MarketOperation::SetMarketHalt(random.gen_bool(0.1)),
        ),
        18 => (
            Authority::Quorum,
            MarketOperation::SetDefaultSymbolRules(symbol_rules),
        ),
        19 => (
            Authority::Quorum,
            MarketOperation::SetDefaultClientRules(client_rules),
        ),
        20 => (
            Authority::Quorum,
            MarketOperation::SetSymbolRules {
                symbol,
                rules: is_set.then_some(symbol_rules),
            },
        ),
        _ => (
            Authority::Quorum,
            MarketOperation::SetReferencePrice {
                symbol,
                price: Price(random.gen_range(0..150)),
            },
        ),
    };
    let other_authority = *[Authority::Client, FIRM, Authority::Quorum]
        .choose(random)
        .unwrap();
    (
        if random.gen_bool(0.1) {
            other_authority
        } else {
            authority
        },
        operation,
    )
}

pub fn vary_order(random: &mut SmallRng, order: &mut NewOrder, now: Timestamp, today: Date) {
    if order.time_in_force == TimeInForce::Gtc {
        order.time_in_force = match random.gen_range(0..5) {
            0 => TimeInForce::Gtc,
            1 => TimeInForce::Gtd(Date(today.0 + random.gen_range(0..3) - 1)),
            2 => TimeInForce::Gtt(Timestamp(now.0 + random.gen_range(0..9) * SECOND_US)),
            _ => TimeInForce::Day,
        };
    }
    order.is_short_sale = random.gen_bool(0.1);
    if random.gen_bool(0.2) {
        order.self_trade_prevention = *SelfTradePrevention::ALL.choose(random).unwrap();
    }
}

fn generate_version_4_request(random: &mut SmallRng) -> (Authority, Request) {
    let session = SessionId(random.gen_range(0..2));
    let client_order_id = ClientOrderId(random.gen_range(0..64));
    let cursor = ClientOrderId(FIRST_CURSOR.0 + random.gen_range(0..40));
    let start = random.gen_bool(0.5).then_some(cursor);
    let operation = match random.gen_range(0..9) {
        0 => ExtendedOperation::ListPage { session, start },
        1 => ExtendedOperation::ListPageStarts { session, start },
        2 => {
            return (
                Authority::Client,
                Request::Basic(Operation::ListOrders { start }),
            );
        }
        3 if client_order_id.0 == 63 => {
            ExtendedOperation::RecordRejection(kestrel_book::ClientTag::new(b"reason").unwrap())
        }
        3 if client_order_id.0 % 8 == 6 => ExtendedOperation::GetFirstOpening,
        3 => ExtendedOperation::FindOrder {
            session,
            client_order_id,
        },
        4 => ExtendedOperation::Market(MarketOperation::ExtendSessionLease {
            session,
            timeout_us: 0,
        }),
        5 => {
            let change = RuleChange::SymbolRules {
                symbol: random.gen_bool(0.5).then(|| "A".parse().unwrap()),
                tick_size: random.gen_bool(0.5).then(|| Price(random.gen_range(0..2))),
                band_basis_points: random.gen_bool(0.5).then_some(500),
            };
            let operation = ExtendedOperation::Market(MarketOperation::ChangeRules(change));
            return (Authority::Quorum, Request::Extended(operation.into()));
        }
        6 if client_order_id.0 < 24 => {
            ExtendedOperation::Market(MarketOperation::BeginLeaseEnding {
                session,
                cancels_orders: client_order_id.0 < 6,
            })
        }
        6 => ExtendedOperation::Market(MarketOperation::ArmSessionLease {
            session,
            timeout_us: 0,
        }),
        _ => {
            let order = NewOrder {
                needs_lease: true,
                ..create_order(client_order_id.0, Side::Sell, 1)
            };
            return (Authority::Client, Request::Basic(Operation::New(order)));
        }
    };
    (Authority::Client, Request::Extended(operation.into()))
}

/// Executes one random batch, and adds its reject and cancel reasons to `outcomes`.
pub fn execute_random_batch(
    venue: &mut Venue,
    random: &mut SmallRng,
    outcomes: &mut BTreeSet<String>,
) {
    const DAY_US: u64 = 86_400 * SECOND_US;
    let mut events = match random.gen_range(0..40) {
        0 => venue.begin_batch(Timestamp(venue.now.0 - random.gen_range(0..DAY_US))),
        1..3 => venue.advance_time(random.gen_range(0..2 * DAY_US)),
        // The budget of the second batch leaves a backlog.
        3 => {
            let owner = random.gen_range(0..8);
            let time_in_force = TimeInForce::Gtt(Timestamp(venue.now.0 + 1));
            for id in 1000..1300 {
                let price = Some(Price(random.gen_range(104..130)));
                venue
                    .enter(
                        owner,
                        NewOrder {
                            price,
                            time_in_force,
                            ..create_order(id, Side::Sell, 1)
                        },
                    )
                    .ok();
            }
            venue.advance_time(1)
        }
        4..12 => venue.advance_time(0),
        _ => venue.advance_time(random.gen_range(0..OUTAGE_GAP_US)),
    };

    let today = Date((venue.now.0 / DAY_US) as u16);
    for _ in 0..random.gen_range(0..40) {
        let owner = random.gen_range(0..8);
        let (result, new_events) =
            if venue.rules_version >= RulesVersion::V4 && random.gen_bool(0.15) {
                let (authority, request) = generate_version_4_request(random);
                venue.execute(owner, authority, &request)
            } else if random.gen_bool(0.1) {
                let (authority, operation) = generate_control(random, today);
                venue.control(owner, authority, operation)
            } else {
                let mut request = extended::generate_request(random, 64, 0);
                match &mut request {
                    Request::Basic(Operation::New(order)) => {
                        vary_order(random, order, venue.now, today)
                    }
                    Request::Extended(extended) => match &mut **extended {
                        ExtendedOperation::Tagged(TaggedOperation {
                            operation: Operation::New(order),
                            ..
                        }) => vary_order(random, order, venue.now, today),
                        ExtendedOperation::AcquireLease { .. } => continue,
                        _ => {}
                    },
                    Request::Basic(_) => {}
                }
                let authority = create_context(owner, request.get_operation().as_ref()).authority;
                venue.execute(owner, authority, &request)
            };
        outcomes.extend(
            result
                .get_reject_reason()
                .map(|reason| format!("{reason:?}")),
        );
        events.0.extend(new_events.0);
    }
    outcomes.extend(
        list_cancellations(&events)
            .iter()
            .map(|(_, reason)| format!("Canceled{reason:?}")),
    );
}
