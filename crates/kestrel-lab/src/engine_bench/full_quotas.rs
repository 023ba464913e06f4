//! Fills every quota of every firm, in the shape that takes the most memory.
//!
//! Every order has a tag, an expiry of its own and values of the longest encoding, every session has orders and cached results, and no two
//! firms share a symbol.

use std::sync::Arc;

use anyhow::{Context as _, bail, ensure};
use kestrel_book::{
    Book, ClientOrderId, ClientTag, ExtendedOperation, NewOrder, Operation, Price, Quantity, Side,
    TaggedOperation, TimeInForce,
};
use kestrel_engine::{Engine, RESERVE_DIVISOR};
use kestrel_protocol::admin::{AdminOperation, AdminResult};
use kestrel_protocol::batch::{Batch, BatchContent, BatchKind};
use kestrel_protocol::cluster::{Cluster, Limits};
use kestrel_protocol::codec;
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, RequestNumber, SessionId, Timestamp};
use kestrel_protocol::quota::{Quotas, Resource};
use kestrel_protocol::request::{Action, Outcome, Request};
use kestrel_protocol::state_machine::NoEvents;

use super::batches::{FIRST_TIMESTAMP, REPLICA_COUNT, create_cluster_with_quotas, create_envelope};
use super::execute_and_commit;

const FIRM_COUNT: u64 = REPLICA_COUNT as u64;
const BATCH_REQUEST_COUNT: usize = 1024;
const ORDER_LIFETIME_US: u64 = 3_600_000_000;
/// Ids, prices and quantities from this value on take eight bytes in a snapshot.
const LARGE_VALUE: u64 = 1 << 60;
/// The bytes of a tagged cancel's cache entry besides its tag, which is in both the request and the result.
const CANCEL_ENTRY_BYTES: u64 = 37;

/// Returns a cluster in which each firm has `quotas` and all its clients.
pub fn create_full_cluster(quotas: Quotas) -> Arc<Cluster> {
    let client_count = (quotas.clients * FIRM_COUNT) as u32;
    create_cluster_with_quotas(Limits::default(), quotas, client_count)
}

/// Session `i` of the cluster belongs to firm `i % FIRM_COUNT`.
struct Filler<'a> {
    engine: &'a mut Engine<Book>,
    quotas: Quotas,
    /// The last request number of each session.
    numbers: Vec<u64>,
    envelopes: Vec<Envelope>,
}

/// Fills the quotas in `engine`, which has just been created for [`create_full_cluster`].
pub fn fill_quotas(engine: &mut Engine<Book>, quotas: Quotas) -> anyhow::Result<()> {
    let session_count = quotas.sessions * FIRM_COUNT;
    let mut filler = Filler {
        engine,
        quotas,
        numbers: vec![0; session_count as usize],
        envelopes: Vec::new(),
    };
    for session in 0..session_count {
        filler.push_request(session, 0, Action::Open { nonce: u64::MAX });
    }

    for index in 0..quotas.resting_orders * FIRM_COUNT {
        let order = create_order(&quotas, index % FIRM_COUNT, index / FIRM_COUNT)?;
        let tag_length = quotas.tag_bytes / quotas.resting_orders;
        let session = index % session_count;
        let acknowledged = filler.numbers[session as usize];
        filler.push_tagged(session, acknowledged, Operation::New(order), tag_length)?;
    }

    // Cancels may use the reserve. These name no order, and are never acknowledged.
    let acknowledged_numbers = filler.numbers.clone();
    let cancel = Operation::Cancel {
        client_order_id: ClientOrderId(0),
        original_client_order_id: ClientOrderId(0),
    };
    let tag_length = (quotas.cached_result_bytes / quotas.cached_results - CANCEL_ENTRY_BYTES) / 2;
    for index in 0..add_reserve(quotas.cached_results) * FIRM_COUNT {
        let session = index % session_count;
        let acknowledged = acknowledged_numbers[session as usize];
        filler.push_tagged(session, acknowledged, cancel, tag_length)?;
    }
    filler.execute_envelopes();

    (0..REPLICA_COUNT.into()).try_for_each(|firm| check_usage(engine, ReplicaId(firm)))
}

fn add_reserve(quota: u64) -> u64 {
    quota + quota / RESERVE_DIVISOR
}

/// Returns order `index` of `firm`. Each symbol has levels on both sides.
fn create_order(quotas: &Quotas, firm: u64, index: u64) -> anyhow::Result<NewOrder> {
    let level = index % quotas.price_levels;
    let symbol = format!("F{firm}S{:04X}", level % quotas.symbols).parse()?;
    let depth = level / quotas.symbols;
    let (side, price) = match depth % 2 {
        0 => (Side::Buy, LARGE_VALUE - depth),
        _ => (Side::Sell, LARGE_VALUE + depth),
    };
    let expiry = Timestamp(FIRST_TIMESTAMP.0 + ORDER_LIFETIME_US + index * FIRM_COUNT + firm);
    let order = NewOrder::new(
        ClientOrderId(LARGE_VALUE + index),
        symbol,
        side,
        Some(Price(price)),
        Quantity(LARGE_VALUE),
    );
    Ok(NewOrder {
        time_in_force: TimeInForce::Gtt(expiry),
        ..order
    })
}

fn create_batch(engine: &Engine<Book>, envelopes: Vec<Envelope>) -> Batch {
    Batch::from(BatchContent {
        parent: engine.get_point(),
        timestamp: FIRST_TIMESTAMP,
        kind: BatchKind::PROPOSED,
        envelopes,
    })
}

fn encode_request(session: u32, number: u64, acknowledged: u64, action: Action<'_>) -> Vec<u8> {
    codec::encode(&Request {
        session: SessionId(session).into(),
        epoch: Epoch(1),
        number: RequestNumber(number),
        acknowledged_through: RequestNumber(acknowledged),
        expiry: None,
        action,
    })
}

impl Filler<'_> {
    fn push_tagged(
        &mut self,
        session: u64,
        acknowledged: u64,
        operation: Operation,
        tag_length: u64,
    ) -> anyhow::Result<()> {
        let operation = ExtendedOperation::Tagged(TaggedOperation {
            term: 0,
            operation,
            replaces_as_post_only: false,
            tag: ClientTag::new(&vec![0; tag_length as usize])?,
        });
        self.numbers[session as usize] += 1;
        self.push_request(session, acknowledged, Action::Execute(&operation.encode()));
        Ok(())
    }

    fn push_request(&mut self, session: u64, acknowledged: u64, action: Action<'_>) {
        let client = ClientId((session % (self.quotas.clients * FIRM_COUNT)) as u32);
        let number = self.numbers[session as usize];
        let body = encode_request(session as u32, number, acknowledged, action);
        self.envelopes.push(create_envelope(client, body));
        if self.envelopes.len() == BATCH_REQUEST_COUNT {
            self.execute_envelopes();
        }
    }

    fn execute_envelopes(&mut self) {
        let batch = create_batch(self.engine, std::mem::take(&mut self.envelopes));
        execute_and_commit(self.engine, &batch, &mut NoEvents);
    }
}

/// Fails unless `firm` uses at least 95% of each quota on its state, and of the reserve for results.
fn check_usage(engine: &mut Engine<Book>, firm: ReplicaId) -> anyhow::Result<()> {
    let query = codec::encode(&AdminOperation::GetQuotas(None));
    let body = [
        encode_request(0, 0, 0, Action::Open { nonce: 0 }),
        encode_request(0, 1, 0, Action::Administer(&query)),
    ];
    let envelope = create_envelope(ClientId::from_firm(firm), body.concat());
    let mut answer = None;
    engine.execute_with_outcomes(
        &create_batch(engine, vec![envelope]),
        &mut NoEvents,
        |request| {
            if let Outcome::Administered(result) = request.outcome {
                answer = codec::decode(result).ok();
            }
        },
    );
    let AdminResult::Quotas {
        quotas,
        usage,
        book_usage,
    } = answer.context("GetQuotas was not executed")?
    else {
        bail!("GetQuotas was refused");
    };

    for resource in Resource::ALL {
        let expected = match resource {
            Resource::CachedResults | Resource::CachedResultBytes => add_reserve(quotas[resource]),
            _ => quotas[resource],
        };
        let amount = usage
            .get_amount(resource)
            .or(book_usage.get_amount(resource));
        ensure!(
            amount.is_none_or(|amount| amount * 100 >= expected * 95),
            "firm {firm} uses {amount:?} of {resource}; expected {expected}"
        );
    }
    Ok(())
}
