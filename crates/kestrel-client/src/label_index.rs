//! The labels that one session's resting orders may have.

use foldhash::HashMap;
use kestrel_book::{
    ClientOrderId, ClientTag, ListedOrder, Operation, OrderLabels, TaggedOperation,
};

use crate::Rejection;

/// The index is rebuilt when it has this many entries more than twice those of its latest listing.
const SPARE_ENTRY_COUNT_MAX: usize = 1 << 16;
/// More orders than this are listed, instead of read one by one.
const LOOKUP_COUNT_MAX: usize = 16;
/// An id that has been used with this many tags is looked up, which leaves at most one.
const TAGS_PER_ID_MAX: usize = 256;

/// What must be read from the book, after the session's earlier requests have completed.
#[derive(Debug, PartialEq, Eq)]
pub enum Lookup {
    AllOrders,
    Orders(Vec<ClientOrderId>),
}

/// It has an entry for each labeled order that rests, and for others that have been rejected or have left the book.
/// Only the process that has the session open can add an order to it, so no entry is missing.
#[derive(Default)]
pub struct LabelIndex {
    tags: HashMap<ClientOrderId, Vec<ClientTag>>,
    /// The ids of the indexed orders, by `cl_ord_id`.
    ids: HashMap<Box<[u8]>, Vec<ClientOrderId>>,
    entry_count: usize,
    /// It is 0 until the orders of earlier processes are known.
    entry_count_max: usize,
}

impl LabelIndex {
    pub fn from_orders(orders: Vec<ListedOrder>) -> Self {
        let mut index = Self::default();
        index.insert_orders(orders);
        index.entry_count_max = 2 * index.entry_count + SPARE_ENTRY_COUNT_MAX;
        index
    }

    fn insert_orders(&mut self, orders: Vec<ListedOrder>) {
        for order in orders {
            if let Some(annotation) = order.annotation {
                self.insert_entry(order.state.client_order_id, annotation.tag);
            }
        }
    }

    fn insert_entry(&mut self, id: ClientOrderId, tag: ClientTag) {
        let tags = self.tags.entry(id).or_default();
        if !tags.contains(&tag) {
            let cl_ord_id = OrderLabels::from_tag(&tag).cl_ord_id;
            self.ids.entry(cl_ord_id.into()).or_default().push(id);
            tags.push(tag);
            self.entry_count += 1;
        }
    }

    fn remove_entries(&mut self, id: ClientOrderId) {
        for tag in self.tags.remove(&id).unwrap_or_default() {
            let cl_ord_id = OrderLabels::from_tag(&tag).cl_ord_id;
            if let Some(ids) = self.ids.get_mut(cl_ord_id) {
                ids.retain(|other_id| *other_id != id);
                if ids.is_empty() {
                    self.ids.remove(cl_ord_id);
                }
            }
            self.entry_count -= 1;
        }
    }

    /// Replaces the entries that `lookup` covers with the resting `orders` that it has found.
    pub fn apply_lookup(&mut self, lookup: Lookup, orders: Vec<ListedOrder>) {
        match lookup {
            Lookup::AllOrders => *self = Self::from_orders(orders),
            Lookup::Orders(ids) => {
                ids.into_iter().for_each(|id| self.remove_entries(id));
                self.insert_orders(orders);
            }
        }
    }

    /// Iterates over the labels that the order which `request` replaces may have.
    fn iter_target_labels(
        &self,
        request: &TaggedOperation,
    ) -> impl Iterator<Item = OrderLabels<'_>> + use<'_> {
        let target_id = request.operation.get_target_id();
        let tags = target_id.and_then(|id| self.tags.get(&id));
        tags.into_iter().flatten().map(OrderLabels::from_tag)
    }

    /// Returns the orders that may rest with the `cl_ord_id` of `request`. A replace may keep its order's own.
    fn find_duplicates(&self, request: &TaggedOperation) -> &[ClientOrderId] {
        let cl_ord_id = OrderLabels::from_tag(&request.tag).cl_ord_id;
        let mut targets = self.iter_target_labels(request).peekable();
        if targets.peek().is_some() && targets.all(|labels| labels.cl_ord_id == cl_ord_id) {
            return &[];
        }
        self.ids.get(cl_ord_id).map_or(&[], Vec::as_slice)
    }

    /// Returns the lookup that must be applied before [`Self::admit_request`], if any.
    pub fn find_lookup(&self, request: &TaggedOperation, keeps_account: bool) -> Option<Lookup> {
        let duplicates = self.find_duplicates(request);
        if self.entry_count >= self.entry_count_max {
            return Some(Lookup::AllOrders);
        }

        let mut accounts = self
            .iter_target_labels(request)
            .map(|labels| labels.account);
        let first_account = accounts.next();
        let is_account_unknown =
            keeps_account && accounts.any(|account| Some(account) != first_account);
        let target_id = request
            .operation
            .get_target_id()
            .filter(|_| is_account_unknown);
        let reused_id = request.operation.get_client_order_id().filter(|id| {
            self.tags
                .get(id)
                .is_some_and(|tags| tags.len() >= TAGS_PER_ID_MAX)
        });
        let ids = Vec::from_iter(duplicates.iter().copied().chain(target_id).chain(reused_id));
        match ids.len() {
            0 => None,
            1..=LOOKUP_COUNT_MAX => Some(Lookup::Orders(ids)),
            _ => Some(Lookup::AllOrders),
        }
    }

    /// Records a new order or a replace. With `keeps_account`, it first gives `request` the account of its target.
    pub fn admit_request(
        &mut self,
        request: &mut TaggedOperation,
        keeps_account: bool,
    ) -> Result<(), Rejection> {
        if !self.find_duplicates(request).is_empty() {
            return Err(Rejection::DuplicateClOrdId);
        }
        if keeps_account && let Some(target) = self.iter_target_labels(request).next() {
            let labels = OrderLabels {
                account: target.account,
                ..OrderLabels::from_tag(&request.tag)
            };
            request.tag = labels.to_tag().map_err(Rejection::Labels)?;
        }

        let resting_id = match request.operation {
            Operation::New(order) if order.price.is_none() || !order.time_in_force.is_resting() => {
                None
            }
            operation => operation.get_client_order_id(),
        };
        if let Some(id) = resting_id {
            self.insert_entry(id, request.tag.clone());
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use kestrel_book::{NewOrder, Price, Quantity, Side};

    use super::*;

    #[test]
    fn index_asks_for_a_listing_instead_of_growing() {
        let mut index = LabelIndex::from_orders(Vec::new());
        let mut listing_count = 0;
        for id in 0..=2 * SPARE_ENTRY_COUNT_MAX as u64 {
            let symbol = "A".parse().unwrap();
            let order = NewOrder::new(
                ClientOrderId(id),
                symbol,
                Side::Buy,
                Some(Price(1)),
                Quantity(1),
            );
            let mut request = TaggedOperation {
                term: 0,
                operation: Operation::New(order),
                replaces_as_post_only: false,
                tag: ClientTag::new(format!("11={id}\x01").as_bytes()).unwrap(),
            };
            if let Some(lookup) = index.find_lookup(&request, false) {
                assert_eq!(lookup, Lookup::AllOrders);
                index.apply_lookup(lookup, Vec::new());
                listing_count += 1;
            }
            index.admit_request(&mut request, false).unwrap();
        }
        assert_eq!(
            (listing_count, index.tags.len(), index.ids.len()),
            (2, 1, 1)
        );
    }
}
