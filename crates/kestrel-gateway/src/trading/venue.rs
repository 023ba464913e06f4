//! What the gateway knows of the venue: its phase, its halted symbols, and whether it answers.

use std::collections::BTreeSet;

use kestrel_book::{MarketStatus, Symbol, SymbolInfo, format_timestamp};

use super::access::Access;
use crate::Store;
use crate::notices::{Notices, VenueStatus};

#[derive(Default)]
pub struct Venue {
    access: Access,
    /// As of the latest read, which follows each renewal of the lease.
    market: Option<MarketStatus>,
    /// The symbols in an event or a page since the public stream started. A later page may be older than that event.
    current_symbols: BTreeSet<Symbol>,
    notices: Notices,
}

impl Venue {
    pub fn get_notices(&self) -> &Notices {
        &self.notices
    }

    pub fn get_access(&self) -> Access {
        self.access
    }

    pub fn set_access(&mut self, access: Access) {
        self.access = access;
        self.update_venue_notice();
    }

    pub fn set_market(&mut self, market: MarketStatus) {
        if self.market.replace(market) != Some(market) {
            self.update_venue_notice();
        }
    }

    /// The caller starts a listing of the symbols.
    pub fn handle_stream_start(&mut self) {
        self.current_symbols.clear();
    }

    pub fn handle_symbol_event(&mut self, symbol: Symbol, is_halted: bool) {
        self.current_symbols.insert(symbol);
        self.notices.set_symbol_status(symbol, is_halted);
    }

    pub fn handle_symbol_page(&mut self, page: &[SymbolInfo]) {
        for info in page {
            if self.current_symbols.insert(info.symbol) {
                self.notices.set_symbol_status(info.symbol, info.is_halted);
            }
        }
    }

    /// Handles the end of the pages. A book that accepts any symbol does not list one without orders, unless it is halted.
    pub fn resume_unlisted_symbols(&mut self, store: &Store) {
        let sessions = store.iter_sessions();
        for symbol in sessions.flat_map(|session| session.iter_announced_symbols()) {
            if self.current_symbols.insert(symbol) {
                self.notices.set_symbol_status(symbol, false);
            }
        }
        for symbol in Vec::from_iter(self.notices.iter_symbols()) {
            if !self.current_symbols.contains(&symbol) {
                self.notices.remove_symbol(symbol);
            }
        }
    }

    fn update_venue_notice(&mut self) {
        let (status, text) = match (self.access, self.market) {
            (Access::Unanswered, _) => (
                VenueStatus::Halted,
                "The gateway reaches no quorum of the cluster; requests wait".to_owned(),
            ),
            (Access::StreamStalled, _) => (
                VenueStatus::Halted,
                "The gateway receives no events from the cluster; reports wait".to_owned(),
            ),
            (Access::Refused(error), _) => (
                VenueStatus::Halted,
                format!("The cluster refuses the gateway: {error}"),
            ),
            (_, Some(market)) if !market.is_open => (
                VenueStatus::Closed,
                format!("The venue opens at {}", format_timestamp(market.opens_at)),
            ),
            (_, Some(market)) if market.is_halted => (
                VenueStatus::Halted,
                "A quorum of firms has halted the venue".to_owned(),
            ),
            _ => (VenueStatus::Open, String::new()),
        };
        self.notices.set_venue_status(status, &text);
    }
}
