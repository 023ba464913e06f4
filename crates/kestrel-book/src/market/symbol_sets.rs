//! What a book that accepts any symbol remembers of the symbols that it no longer lists, from rules version 4 on.

use std::collections::BTreeSet;

use kestrel_protocol::ids::RulesVersion;

use super::MarketChange;
use crate::Symbol;
use crate::book::Book;

/// The symbols in each `SymbolSet`. A full set takes no further one.
pub const REMEMBERED_SYMBOLS_MAX: usize = 65_536;

#[derive(Clone, Copy)]
pub enum SymbolSet {
    /// Those whose listing has been removed.
    Released,
    /// Those whose halt has ended. A listing of the symbols includes them, for a reader that has missed the event.
    Resumed,
}

/// Indexed by [`SymbolSet`].
pub type SymbolSets = [BTreeSet<Symbol>; 2];

impl Book {
    pub(crate) fn get_symbol_set(&self, set: SymbolSet) -> &BTreeSet<Symbol> {
        &self.store.market.symbol_sets[set as usize]
    }

    pub(crate) fn remember_symbol(&mut self, set: SymbolSet, symbol: Symbol) {
        let symbols = self.get_symbol_set(set);
        if self.store.rules_version >= RulesVersion::V4
            && symbols.len() < REMEMBERED_SYMBOLS_MAX
            && !symbols.contains(&symbol)
        {
            self.change_market(MarketChange::Membership(set, symbol, true));
        }
    }

    /// Returns whether `symbol` is known to have had no listing under rules version 4.
    pub(crate) fn is_new_symbol(&self, symbol: Symbol) -> bool {
        let symbols = self.get_symbol_set(SymbolSet::Released);
        self.store.rules_version >= RulesVersion::V4
            && symbols.len() < REMEMBERED_SYMBOLS_MAX
            && self.store.find_listing(symbol).is_none()
            && !symbols.contains(&symbol)
    }
}
