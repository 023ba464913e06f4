//! Selects the rows of the CSV files.

use std::path::PathBuf;

use kestrel_book::{Date, Symbol};
use kestrel_protocol::ids::{ReplicaId, Timestamp};

/// The conditions that a row must meet. The default selects every row. A signed log is never filtered.
///
/// ```
/// use kestrel_audit::RowFilter;
/// use kestrel_protocol::ids::ReplicaId;
///
/// let filter = RowFilter {
///     firm: Some(ReplicaId(2)),
///     symbols: vec!["ACME".parse()?],
///     trading_date: Some("2027-01-08".parse()?),
///     ..RowFilter::default()
/// };
/// # Ok::<(), kestrel_book::ParseError>(())
/// ```
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct RowFilter {
    /// Only this firm's orders and trades. The columns of another firm's side of a trade are empty.
    pub firm: Option<ReplicaId>,
    /// Only these symbols, unless it is empty.
    pub symbols: Vec<Symbol>,
    /// Only batches with this timestamp or a later one.
    pub start_time: Option<Timestamp>,
    /// Only batches with an earlier timestamp.
    pub end_time: Option<Timestamp>,
    /// Only batches of this trading day.
    pub trading_date: Option<Date>,
    /// Of the encrypted labels, the rows show only those whose keys this cluster directory holds.
    pub key_directory: Option<PathBuf>,
}

impl RowFilter {
    pub(crate) fn includes_firm(&self, firm: ReplicaId) -> bool {
        self.firm.is_none_or(|selected| selected == firm)
    }

    pub(crate) fn includes_symbol(&self, symbol: Option<Symbol>) -> bool {
        self.symbols.is_empty() || symbol.is_some_and(|symbol| self.symbols.contains(&symbol))
    }

    pub(crate) fn includes_time(&self, timestamp: Timestamp) -> bool {
        self.start_time.is_none_or(|start| start <= timestamp)
            && self.end_time.is_none_or(|end| timestamp < end)
    }

    pub(crate) fn includes_date(&self, trading_date: Date) -> bool {
        self.trading_date.is_none_or(|date| date == trading_date)
    }
}
