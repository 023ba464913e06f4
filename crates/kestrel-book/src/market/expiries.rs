//! The orders that expire, in one list for each expiry and client. The links are outside the order records, so that other orders
//! pay nothing for them.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::discriminant;

use kestrel_memory::{NO_SLOT, Slot, prefetch_line};
use kestrel_protocol::codec::{self, DecodeError};
use kestrel_protocol::ids::{ClientId, RulesVersion, Timestamp};
use serde::{Deserialize, Serialize};

use super::{Ending, Market, MarketChange};
use crate::firm_counts::FirmIndex;
use crate::store::{Ends, Links, OrderFlags, Store};
use crate::{Book, Date, TimeInForce};

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Expiry {
    Time(Timestamp),
    Date(Date),
    /// A `day` order of this trading date.
    Day(Date),
    /// A `day` order after a close that has kept this trading date. It is always due.
    ClosedDay(Date),
}

impl Expiry {
    /// Returns `None` for an order that does not expire.
    #[inline(always)]
    pub fn from_time_in_force(time_in_force: TimeInForce, market: &Market) -> Option<Self> {
        match time_in_force {
            TimeInForce::Day => Some(Self::Day(market.status.trading_date)),
            TimeInForce::Gtd(date) => Some(Self::Date(date)),
            TimeInForce::Gtt(timestamp) => Some(Self::Time(timestamp)),
            TimeInForce::Gtc | TimeInForce::Ioc | TimeInForce::Fok => None,
        }
    }

    pub fn to_time_in_force(self) -> TimeInForce {
        match self {
            Self::Time(timestamp) => TimeInForce::Gtt(timestamp),
            Self::Date(date) => TimeInForce::Gtd(date),
            Self::Day(_) | Self::ClosedDay(_) => TimeInForce::Day,
        }
    }

    pub fn is_due(self, market: &Market) -> bool {
        let cutoff = market.expiry_cutoff;
        match self {
            Self::Time(timestamp) => timestamp <= market.clock.timestamp.max(cutoff.timestamp),
            Self::Date(date) | Self::Day(date) => {
                date < market.status.trading_date.max(cutoff.date)
            }
            Self::ClosedDay(_) => true,
        }
    }

    /// Returns the lowest value that is not due, for each variant that has one.
    pub(super) fn list_first_live_values(market: &Market) -> [Self; 3] {
        let cutoff = market.expiry_cutoff;
        let time = market.clock.timestamp.max(cutoff.timestamp);
        let date = market.status.trading_date.max(cutoff.date);
        [
            Self::Time(Timestamp(time.0.saturating_add(1))),
            Self::Date(date),
            Self::Day(date),
        ]
    }
}

/// The latest batch time and trading date that have expired orders which still rest. Each is 0 without such an order.
/// Other orders may rest across them, so a step back of either value must not let them trade again.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ExpiryCutoff {
    timestamp: Timestamp,
    date: Date,
}

/// The lowest value of each variant.
pub(super) const VARIANT_STARTS: [Expiry; 4] = [
    Expiry::Time(Timestamp(0)),
    Expiry::Date(Date(0)),
    Expiry::Day(Date(0)),
    Expiry::ClosedDay(Date(0)),
];

/// The client is `None` before rules version 4, when all clients shared one list for each expiry.
pub type ExpiryListKey = (Expiry, Option<ClientId>);

#[derive(Clone, Copy)]
struct Entry {
    key: ExpiryListKey,
    links: Links,
}

const PAGE_LENGTH: usize = 2048;

/// Maps order slots to entries. A page is allocated at its first use, so that the first expiring order of a large book
/// does not initialize an entry for every other order.
#[derive(Default)]
struct Entries(Vec<Vec<Entry>>);

impl Entries {
    fn get_entry(&self, slot: Slot) -> Entry {
        self.0[slot as usize / PAGE_LENGTH][slot as usize % PAGE_LENGTH]
    }

    /// Returns `None` for [`NO_SLOT`].
    fn get_mut(&mut self, slot: Slot) -> Option<&mut Entry> {
        self.0
            .get_mut(slot as usize / PAGE_LENGTH)?
            .get_mut(slot as usize % PAGE_LENGTH)
    }

    fn set_entry(&mut self, slot: Slot, entry: Entry) {
        let page_index = slot as usize / PAGE_LENGTH;
        if self.0.len() <= page_index {
            self.0.resize(page_index + 1, Vec::new());
        }

        let page = &mut self.0[page_index];
        page.resize(PAGE_LENGTH, entry);
        page[slot as usize % PAGE_LENGTH] = entry;
    }
}

#[derive(Default)]
pub struct Expiries {
    /// An entry is valid only for an order with [`OrderFlags::HAS_EXPIRY`].
    entries: Entries,
    lists: BTreeMap<ExpiryListKey, Ends>,
    // Indexes of the `lists` that have a client.
    client_lists: BTreeSet<(ClientId, Expiry)>,
    firm_lists: BTreeSet<(FirmIndex, Expiry, ClientId)>,
}

impl Expiries {
    /// Returns the first order of the first list that is due.
    pub fn find_due_order(&self, market: &Market) -> Option<Slot> {
        let (_, ends) = self.iter_due_lists(market).next()?;
        Some(ends.first)
    }

    /// Iterates over the first list of each variant of [`Expiry`], if it is due. A list may be repeated.
    pub(super) fn iter_due_lists(&self, market: &Market) -> impl Iterator<Item = (&Expiry, &Ends)> {
        (VARIANT_STARTS.into_iter())
            .filter_map(|start| self.lists.range((start, None)..).next())
            .map(|((expiry, _), ends)| (expiry, ends))
            .filter(|(expiry, _)| expiry.is_due(market))
    }

    /// Returns the first order of each due list of the variant of `start`, from that value on.
    pub(super) fn list_due_heads(&self, start: Expiry, market: &Market) -> Vec<Slot> {
        let lists = self
            .lists
            .range((start, None)..)
            .take_while(|((expiry, _), _)| {
                discriminant(expiry) == discriminant(&start) && expiry.is_due(market)
            });
        lists.map(|(_, ends)| ends.first).collect()
    }

    pub fn find_due_client_order(&self, market: &Market, client: ClientId) -> Option<Slot> {
        VARIANT_STARTS.into_iter().find_map(|start| {
            let &(owner, expiry) = self.client_lists.range((client, start)..).next()?;
            (owner == client && expiry.is_due(market))
                .then(|| self.lists[&(expiry, Some(client))].first)
        })
    }

    pub fn find_due_firm_order(&self, market: &Market, firm: FirmIndex) -> Option<Slot> {
        VARIANT_STARTS.into_iter().find_map(|start| {
            let &(owner, expiry, client) =
                self.firm_lists.range((firm, start, ClientId(0))..).next()?;
            (owner == firm && expiry.is_due(market))
                .then(|| self.lists[&(expiry, Some(client))].first)
        })
    }

    pub fn prefetch_entry(&self, slot: Slot) {
        let page = self.entries.0.get(slot as usize / PAGE_LENGTH);
        if let Some(entry) = page.and_then(|page| page.get(slot as usize % PAGE_LENGTH)) {
            prefetch_line(entry);
        }
    }
}

impl Book {
    pub(super) fn update_expiry_cutoff(&mut self) {
        let market = &self.store.market;
        let previous = market.expiry_cutoff;
        let mut cutoff = ExpiryCutoff::default();
        for (expiry, _) in self.store.expiries.iter_due_lists(market) {
            match expiry {
                Expiry::Time(_) => {
                    cutoff.timestamp = previous.timestamp.max(market.clock.timestamp)
                }
                Expiry::Date(_) | Expiry::Day(_) => {
                    cutoff.date = previous.date.max(market.status.trading_date)
                }
                Expiry::ClosedDay(_) => {}
            }
        }
        if cutoff != previous && self.store.rules_version >= RulesVersion::V3 {
            self.change_market(MarketChange::ExpiryCutoff(cutoff));
        }
        if self.store.rules_version >= RulesVersion::V4 {
            self.align_day_orders();
        }
    }

    /// Moves the orders of earlier rules to the lists of their clients.
    pub(crate) fn split_shared_expiry_lists(&mut self) {
        let keys = self.store.expiries.lists.keys();
        for key in Vec::from_iter(keys.copied().filter(|(_, client)| client.is_none())) {
            while let Some(&Ends { first, .. }) = self.store.expiries.lists.get(&key) {
                self.unlink_expiry(first);
                self.link_expiry(first, key.0);
            }
        }
    }

    /// Handles a status that no advance of the trading date explains, after a change of the schedule or a step back of
    /// time. While the venue is open, `day` orders of a later date get the current one. While it is closed, all expire.
    fn align_day_orders(&mut self) {
        let market = &self.store.market;
        let date = market.status.trading_date.max(market.expiry_cutoff.date);
        let (first_date, expiry) = if market.status.is_open {
            (date.0.checked_add(1).map(Date), Expiry::Day(date))
        } else {
            (Some(date), Expiry::ClosedDay(market.status.trading_date))
        };
        let Some(first_date) = first_date else {
            return;
        };

        let keys = (Expiry::Day(first_date), None)..(Expiry::ClosedDay(Date(0)), None);
        let mut has_moved = false;
        while let Some((_, &Ends { first, .. })) =
            self.store.expiries.lists.range(keys.clone()).next()
        {
            self.unlink_expiry(first);
            self.link_expiry(first, expiry);
            has_moved = true;
        }
        (self.store.endings).extend(has_moved.then_some(Ending::Expiries(expiry)));
    }

    /// Returns the latest trading day that has closed and of which orders still await their expiry.
    /// The trade record dates the expiries of rules version 3 and earlier by it, so its result must not change.
    pub fn find_closing_date(&self) -> Option<Date> {
        let market = &self.store.market;
        let find_last_due = |variant: fn(Date) -> Expiry| {
            let due_range = (variant(Date(0)), None)..(variant(market.status.trading_date), None);
            match self.store.expiries.lists.range(due_range).next_back()?.0 {
                (Expiry::Date(date) | Expiry::Day(date), _) => Some(*date),
                (Expiry::Time(_) | Expiry::ClosedDay(_), _) => None,
            }
        };
        let last_due = find_last_due(Expiry::Date).max(find_last_due(Expiry::Day))?;
        let rules = &market.rules;
        (0..=last_due.0).map(Date).rfind(|date| {
            rules.schedule.weekdays.contains(&date.get_weekday()) && !rules.holidays.contains(date)
        })
    }
}

impl Store {
    #[inline(always)]
    pub fn find_expiry(&self, slot: Slot) -> Option<Expiry> {
        let has_expiry = self.orders[slot].flags.contains(OrderFlags::HAS_EXPIRY);
        has_expiry.then(|| self.expiries.entries.get_entry(slot).key.0)
    }

    pub fn find_expiry_links(&self, slot: Slot) -> Option<Links> {
        let has_expiry = self.orders[slot].flags.contains(OrderFlags::HAS_EXPIRY);
        has_expiry.then(|| self.expiries.entries.get_entry(slot).links)
    }

    /// Adds the order at `slot` to the list of `key`, before `next`, or at the end if that is [`NO_SLOT`].
    pub fn link_expiry(&mut self, slot: Slot, key: ExpiryListKey, next: Slot) {
        self.save_images(|store| {
            let Expiries { entries, lists, .. } = &store.expiries;
            match next {
                NO_SLOT => [slot, lists.get(&key).map_or(NO_SLOT, |ends| ends.last)],
                _ => [slot, entries.get_entry(next).links.previous],
            }
        });
        self.orders[slot].flags.set(OrderFlags::HAS_EXPIRY, true);
        let Expiries {
            entries,
            lists,
            client_lists,
            firm_lists,
        } = &mut self.expiries;
        let ends = lists.entry(key).or_insert(Ends {
            first: NO_SLOT,
            last: NO_SLOT,
        });
        if let (NO_SLOT, (expiry, Some(client))) = (ends.first, key) {
            client_lists.insert((client, expiry));
            firm_lists.insert((self.orders[slot].firm, expiry, client));
        }

        let backward_link =
            (entries.get_mut(next)).map_or(&mut ends.last, |entry| &mut entry.links.previous);
        let previous = std::mem::replace(backward_link, slot);
        *(entries.get_mut(previous)).map_or(&mut ends.first, |entry| &mut entry.links.next) = slot;

        let links = Links { previous, next };
        entries.set_entry(slot, Entry { key, links });
    }

    /// Returns the arguments with which [`Self::link_expiry`] reverts it.
    pub fn unlink_expiry(&mut self, slot: Slot) -> (ExpiryListKey, Slot) {
        self.save_images(|store| [slot, store.expiries.entries.get_entry(slot).links.previous]);
        self.orders[slot].flags.set(OrderFlags::HAS_EXPIRY, false);
        let Expiries {
            entries,
            lists,
            client_lists,
            firm_lists,
        } = &mut self.expiries;
        let Entry { key, links } = entries.get_entry(slot);
        let Links { previous, next } = links;

        let ends = lists.get_mut(&key).expect("a linked order has a list");
        *(entries.get_mut(previous)).map_or(&mut ends.first, |entry| &mut entry.links.next) = next;
        *(entries.get_mut(next)).map_or(&mut ends.last, |entry| &mut entry.links.previous) =
            previous;
        if ends.first == NO_SLOT {
            lists.remove(&key);
            if let (expiry, Some(client)) = key {
                client_lists.remove(&(client, expiry));
                firm_lists.remove(&(self.orders[slot].firm, expiry, client));
            }
        }
        (key, next)
    }

    /// Writes the first order of each list. The successor of each expiring order follows them, by ascending slot.
    pub fn write_expiry_heads(&self, output: &mut Vec<u8>) {
        codec::encode_into(&self.expiries.lists.len(), output);
        for ((expiry, client), ends) in &self.expiries.lists {
            codec::encode_into(&(expiry, ends.first), output);
            if self.rules_version >= RulesVersion::V4 {
                codec::encode_into(client, output);
            }
        }
    }

    pub fn read_expiries(&mut self, input: &mut &[u8]) -> Result<(), DecodeError> {
        let mut heads = Vec::new();
        for _ in 0..codec::decode_prefix::<usize>(input)? {
            let (expiry, first): (Expiry, Slot) = codec::decode_prefix(input)?;
            let client = if self.rules_version >= RulesVersion::V4 {
                codec::decode_prefix(input)?
            } else {
                None
            };
            heads.push(((expiry, client), first));
        }
        let invalid_slot = DecodeError::Invalid("an expiry has a free, repeated or unknown slot");
        let mut successors = vec![NO_SLOT; self.orders.get_length()];
        for (slot, next) in codec::decode_prefix::<Vec<(Slot, Slot)>>(input)? {
            *successors
                .get_mut(slot as usize)
                .ok_or(invalid_slot.clone())? = next;
        }

        for (key, mut slot) in heads {
            while let Some(order) = self.orders.get(slot) {
                if order.open_quantity == 0
                    || order.flags.contains(OrderFlags::HAS_EXPIRY)
                    || key.1.is_some_and(|client| client != order.owner.client)
                {
                    return Err(invalid_slot);
                }
                self.link_expiry(slot, key, NO_SLOT);
                slot = successors[slot as usize];
            }
        }
        Ok(())
    }
}
