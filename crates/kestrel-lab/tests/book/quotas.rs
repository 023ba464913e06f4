//! The quotas of firms and clients, and the removal of unused state. Owners 0 to 3 belong to firm 0, and 4 to firm 1.

use std::collections::HashSet;

use kestrel_protocol::quota::{BookUsage, QuotaHolder, Quotas, Resource};

use super::*;

const FIRM: QuotaHolder = QuotaHolder::Firm(ReplicaId(0));
const CLIENT: QuotaHolder = QuotaHolder::Client(ReplicaId(0), ClientId(0));
const RIVAL: u32 = 4;

impl Books {
    fn set_quotas(&mut self, holder: QuotaHolder, quotas: Quotas) {
        self.book.set_quotas(holder, &quotas);
        self.reference.set_quotas(holder, quotas);
    }

    pub fn set_quota(&mut self, holder: QuotaHolder, resource: Resource, value: u64) {
        let mut quotas = Quotas::UNLIMITED;
        quotas[resource] = value;
        self.set_quotas(holder, quotas);
    }

    fn try_operation(&mut self, owner: u32, operation: Operation) -> Option<RejectReason> {
        let (result, _) = self.execute_operation(owner, operation);
        result.get_reject_reason()
    }

    fn try_sell(&mut self, owner: u32, id: u64, symbol: &str, price: u64) -> Option<RejectReason> {
        let order = NewOrder {
            symbol: symbol.parse().unwrap(),
            price: Some(Price(price)),
            ..create_order(id, Side::Sell, 1)
        };
        self.try_operation(owner, Operation::New(order))
    }

    fn try_cancel(&mut self, owner: u32, id: u64) -> Option<RejectReason> {
        let cancel = Operation::Cancel {
            client_order_id: ClientOrderId(0),
            original_client_order_id: ClientOrderId(id),
        };
        self.try_operation(owner, cancel)
    }

    fn try_note(&mut self, owner: u32, length: usize) -> Option<RejectReason> {
        let operation = ExtendedOperation::SetNote {
            term: 0,
            session: SessionId(0),
            note: ClientTag::new(&vec![1; length]).unwrap(),
        };
        let (result, _) = self.execute_extended(owner, operation);
        result.get_reject_reason()
    }
}

fn create_books() -> Books {
    Books::new(BookConfiguration::default(), Mode::Speculative)
}

#[test]
fn firm_cannot_exceed_its_orders_through_limits_or_further_clients() {
    let mut books = create_books();
    books.set_quota(FIRM, Resource::RestingOrders, 3);
    books.set_quota(CLIENT, Resource::RestingOrders, 2);
    let limits = ClientLimits {
        open_orders_max: u32::MAX,
        ..ClientLimits::default()
    };
    books.try_operation(2, Operation::SetClientLimits(limits));

    let reasons = [(0, 1), (1, 2), (0, 3), (2, 4), (2, 5), (RIVAL, 6)]
        .map(|(owner, id)| books.try_sell(owner, id, "A", 100));
    let client_reason = Some(RejectReason::ClientOrderQuota);
    let firm_reason = Some(RejectReason::FirmOrderQuota);
    assert_eq!(
        reasons,
        [None, None, client_reason, None, firm_reason, None]
    );

    assert_eq!(books.try_cancel(0, 1), None);
    assert_eq!(books.try_sell(2, 5, "A", 100), None);
}

#[test]
fn rival_at_the_same_price_neither_holds_nor_lends_a_level() {
    let mut books = create_books();
    books.set_quota(FIRM, Resource::PriceLevels, 1);
    books.try_sell(0, 1, "A", 100);
    books.try_sell(RIVAL, 1, "A", 100);
    books.try_sell(RIVAL, 2, "A", 101);
    assert_eq!(
        books.try_sell(0, 2, "A", 101),
        Some(RejectReason::FirmLevelQuota)
    );
    assert_eq!(books.try_sell(2, 2, "A", 100), None);
    assert_eq!(
        books.try_operation(0, create_replace(1, 102, 1)),
        Some(RejectReason::FirmLevelQuota)
    );

    books.try_cancel(2, 2);
    assert_eq!(books.try_operation(0, create_replace(1, 102, 1)), None);
    assert_eq!(books.book.get_usage(FIRM).price_levels, 1);
}

#[test]
fn symbols_and_accounts_are_freed_with_their_last_order() {
    let configuration = BookConfiguration {
        symbols_max: 3,
        ..BookConfiguration::default()
    };
    let mut books = Books::new(configuration, Mode::Final);
    books.set_quota(FIRM, Resource::Symbols, 2);
    for index in 0..100 {
        assert_eq!(books.try_sell(0, index, &format!("S{index}"), 100), None);
        if index > 0 {
            let reason = books.try_sell(2, 0, "OTHER", 100);
            assert_eq!(reason, Some(RejectReason::FirmSymbolQuota));
            assert_eq!(books.try_sell(RIVAL, index, "RIVAL", 100), None);
            books.try_cancel(RIVAL, index);
            books.try_cancel(0, index - 1);
        }
    }

    books.try_cancel(0, 99);
    assert_eq!(books.book.get_symbol_count(), 0);
    assert_eq!(books.book.get_account_count(), 0);
}

#[test]
fn upgraded_state_above_the_quotas_stays_and_can_be_canceled() {
    let mut book = Book::create(&BookConfiguration::default().encode(), Mode::Final).unwrap();
    let mut reference = ReferenceBook::new(BookConfiguration::default());
    let quotas = Quotas {
        resting_orders: 1,
        price_levels: 1,
        symbols: 1,
        ..Quotas::UNLIMITED
    };
    book.set_quotas(FIRM, &quotas);
    let context = Context {
        rules_version: RulesVersion::INITIAL,
        ..create_context(0, None)
    };
    let orders = (0..5).map(|id| NewOrder {
        symbol: format!("S{id}").parse().unwrap(),
        ..create_order(id, Side::Sell, 1)
    });
    let cancel = Operation::Cancel {
        client_order_id: ClientOrderId(9),
        original_client_order_id: ClientOrderId(4),
    };
    for operation in orders.map(Operation::New).chain([cancel]) {
        let result = book.apply(&context, &operation, &mut Events::default());
        assert!(result.is_accepted());
        reference.execute(&context, &operation, &mut |_, _| {});
    }

    let mut books = Books { book, reference };
    books.book = Book::restore(&books.write_snapshot(), Mode::Final, &find_firm).unwrap();
    books.set_quotas(FIRM, quotas);
    assert_eq!(books.book.get_symbol_count(), 5);
    assert_eq!(
        books.try_sell(0, 9, "S0", 100),
        Some(RejectReason::FirmOrderQuota)
    );
    let usage = BookUsage {
        resting_orders: 4,
        price_levels: 4,
        symbols: 4,
        tag_bytes: 0,
    };
    assert_eq!(books.book.get_usage(FIRM), usage);
    assert_eq!(books.book.get_symbol_count(), 4);
    assert_eq!(books.try_operation(0, create_replace(0, 101, 1)), None);
    assert_eq!(books.try_cancel(0, 1), None);
}

#[test]
fn revoked_client_frees_its_notes_for_its_firm() {
    let mut books = create_books();
    books.set_quota(FIRM, Resource::TagBytes, 100);
    assert_eq!(books.try_note(0, 60), None);
    // A note counts in the usage, and may exceed the quota.
    assert_eq!(books.try_note(2, 41), None);
    assert_eq!(books.try_note(RIVAL, 41), None);
    assert_eq!(books.book.get_usage(FIRM).tag_bytes, 101);

    books.book.release_client(ReplicaId(0), ClientId(0));
    books.reference.release_client(ReplicaId(0), ClientId(0));
    assert_eq!(books.try_note(2, 100), None);
    assert_eq!(books.book.get_usage(FIRM).tag_bytes, 100);
    assert_eq!(books.book.get_account_count(), 2);
}

#[test]
fn order_stops_at_the_fill_quota_and_a_fok_order_stays_atomic() {
    let mut books = create_books();
    books.set_quota(FIRM, Resource::FillsPerOrder, 2);
    for id in 1..=5 {
        books.try_sell(RIVAL, id, "A", 100);
    }
    let create_fok = |quantity| NewOrder {
        time_in_force: TimeInForce::Fok,
        ..create_order(9, Side::Buy, quantity)
    };

    assert_eq!(
        books.try_operation(0, Operation::New(create_fok(3))),
        Some(RejectReason::FillQuota)
    );
    assert_eq!(books.list_makers(0, create_fok(2)), [1, 2]);
    assert_eq!(books.list_makers(0, create_order(9, Side::Buy, 3)), [3, 4]);
    assert_eq!(books.book.get_order_count(), 1);
}

fn generate_quotas(random: &mut SmallRng) -> Quotas {
    let mut quotas = Quotas::UNLIMITED;
    for (resource, value_max) in [
        (Resource::RestingOrders, 30),
        (Resource::PriceLevels, 20),
        (Resource::Symbols, 3),
        (Resource::TagBytes, 900),
        (Resource::FillsPerOrder, 4),
    ] {
        if random.gen_bool(0.4) {
            quotas[resource] = random.gen_range(1..value_max);
        }
    }
    quotas
}

#[test]
fn quotas_and_usage_match_the_reference_through_rollbacks_and_restores() {
    let mut reasons = HashSet::new();
    for seed in 0..40 {
        let mut random = SmallRng::seed_from_u64(seed);
        let mut books = create_books();
        // The counts of firm 9 are not inline.
        let owners = [0, 1, 2, 3, 36, 38];
        let holders = [0, 1, 18, 19].map(ClientId).map(|client| {
            let firm = find_firm(client).unwrap();
            [QuotaHolder::Firm(firm), QuotaHolder::Client(firm, client)]
        });

        for round in 0..60 {
            if round % 7 == 0 {
                let snapshot = books.write_snapshot();
                books.book = Book::restore(&snapshot, Mode::Speculative, &find_firm).unwrap();
            }
            for holder in holders.as_flattened() {
                books.set_quotas(*holder, generate_quotas(&mut random));
            }

            let mark = books.book.get_undo_mark();
            let reference = books.reference.clone();
            for _ in 0..40 {
                let owner = *owners.choose(&mut random).unwrap();
                let request = extended::generate_request(&mut random, 32, 0);
                let (result, _) = books.execute_request(owner, &request);
                reasons.extend(result.get_reject_reason().map(|reason| reason.to_string()));
            }
            if random.gen_bool(0.1) {
                books.book.release_client(ReplicaId(0), ClientId(1));
                books.reference.release_client(ReplicaId(0), ClientId(1));
            }
            if random.gen_bool(0.3) {
                books.book.roll_back(mark);
                books.reference = reference;
            }

            let Books { book, reference } = &books;
            assert_eq!(book.get_symbol_count(), reference.get_symbol_count());
            for &holder in holders.as_flattened() {
                assert_eq!(book.get_usage(holder), reference.get_usage(holder));
            }
        }
    }

    let quota_count = reasons.iter().filter(|text| text.contains("quota")).count();
    assert_eq!(quota_count, 7, "{reasons:?}");
}
