//! The book and its reference under market rules.

use kestrel_protocol::state_machine::BatchContext;

use crate::*;

pub const SECOND_US: u64 = 1_000_000;
const CLOCK_SKEW_MAX_US: u64 = 2 * SECOND_US;
/// A Friday.
pub const START: &str = "2027-01-08T15:00:00Z";

/// Both books, and batch time.
pub struct Venue {
    pub books: Books,
    pub now: Timestamp,
    pub clock_skew_max_us: u64,
    pub rules_version: RulesVersion,
}

impl Venue {
    pub fn new(rules: MarketRules, mode: Mode) -> Self {
        Self::create_with_version(rules, mode, RulesVersion::CURRENT)
    }

    pub fn create_with_version(
        rules: MarketRules,
        mode: Mode,
        rules_version: RulesVersion,
    ) -> Self {
        let configuration = BookConfiguration {
            market: Some(rules),
            ..BookConfiguration::default()
        };
        let mut venue = Self {
            books: Books::new(configuration, mode),
            now: Timestamp(0),
            clock_skew_max_us: CLOCK_SKEW_MAX_US,
            rules_version,
        };
        venue.set_time(START);
        venue
    }

    pub fn create_default() -> Self {
        Self::new(MarketRules::default(), Mode::Final)
    }

    pub fn begin_batch(&mut self, timestamp: Timestamp) -> Events {
        self.now = timestamp;
        let batch = BatchContext {
            position: POSITION,
            timestamp,
            rules_version: self.rules_version,
            clock_skew_max_us: self.clock_skew_max_us,
        };
        let mut events = Events::default();
        self.books.book.begin_batch(&batch, &mut events);

        let mut expected = Events::default();
        let mut collect_event = |audience, kind| expected.0.push((audience, kind));
        self.books.reference.begin_batch(&batch, &mut collect_event);
        assert_eq!(events, expected);
        events
    }

    pub fn set_time(&mut self, text: &str) -> Events {
        self.begin_batch(parse_timestamp(text).unwrap())
    }

    pub fn advance_time(&mut self, step_us: u64) -> Events {
        self.begin_batch(Timestamp(self.now.0 + step_us))
    }

    /// Returns the number of batches, one second apart, until one cancels an order.
    pub fn count_seconds_until_cancellation(&mut self) -> Option<u32> {
        (1..60).find(|_| !list_cancellations(&self.advance_time(SECOND_US)).is_empty())
    }

    pub fn execute(
        &mut self,
        owner: u32,
        authority: Authority,
        request: &Request,
    ) -> (OperationResult, Events) {
        let context = Context {
            authority,
            timestamp: self.now,
            rules_version: self.rules_version,
            ..create_context(owner, None)
        };
        self.books.execute_in_context(&context, request)
    }

    pub fn control(
        &mut self,
        owner: u32,
        authority: Authority,
        operation: MarketOperation,
    ) -> (OperationResult, Events) {
        let request = Request::Extended(ExtendedOperation::Market(operation).into());
        self.execute(owner, authority, &request)
    }

    pub fn trade(&mut self, owner: u32, operation: Operation) -> (OperationResult, Events) {
        self.execute(owner, Authority::Client, &Request::Basic(operation))
    }

    /// Returns the filled quantity.
    pub fn enter(&mut self, owner: u32, order: NewOrder) -> Result<u64, RejectReason> {
        let (result, _) = self.trade(owner, Operation::New(order));
        let filled_quantity = result.get_quantities().filled_quantity.0;
        result.get_reject_reason().map_or(Ok(filled_quantity), Err)
    }

    pub fn rest_sells(&mut self, owner: u32, count: u64, time_in_force: TimeInForce) {
        for id in 0..count {
            let order = NewOrder {
                time_in_force,
                ..create_order(id, Side::Sell, 1)
            };
            assert_eq!(self.enter(owner, order), Ok(0));
        }
    }

    /// Ends the orders of the client of `owner`, as a revocation does.
    pub fn cancel_all_orders(&mut self, owner: u32) -> Events {
        let context = Context {
            rules_version: self.rules_version,
            ..create_context(owner, None)
        };
        let (mut events, mut expected) = (Events::default(), Events::default());
        self.books.book.cancel_all_orders(&context, &mut events);
        let mut collect_event = |audience, kind| expected.0.push((audience, kind));
        (self.books.reference).end_client_orders(context.client, &mut collect_event);
        assert_eq!(events, expected);
        events
    }

    pub fn renew_lease(&mut self) {
        let operation = MarketOperation::RenewSessionLease {
            session: SessionId(0),
            timeout_us: 0,
        };
        assert!(
            self.control(1, Authority::Client, operation)
                .0
                .is_accepted()
        );
    }
}

pub const FIRM: Authority = Authority::Firm(ReplicaId(0));

pub fn list_cancellations(events: &Events) -> Vec<(u64, CancelReason)> {
    let cancellations = events.0.iter().filter_map(|(_, kind)| match kind {
        EventKind::Cancellation(event) => Some((event.client_order_id.0, event.reason)),
        _ => None,
    });
    cancellations.collect()
}

/// `price` is a decimal, or `market`.
pub fn create_priced_order(id: u64, side: Side, quantity: u64, price: &str) -> NewOrder {
    NewOrder {
        price: price.parse().ok(),
        ..create_order(id, side, quantity)
    }
}
