//! Refuses CSV files that would silently lack a part of the period that they state.

use kestrel_book::{Book, Date};
use kestrel_engine::Engine;
use kestrel_protocol::ids::{Sequence, Timestamp};

use crate::csv::CsvTargets;
use crate::error::{AuditError, Result};
use crate::filter::RowFilter;
use crate::notice::format_time;

const DAY_US: u64 = 24 * 3600 * 1_000_000;

/// The venue's time after one batch.
#[derive(Clone, Copy)]
pub(crate) struct Boundary {
    sequence: Sequence,
    timestamp: Timestamp,
    pub trading_date: Date,
    is_open: bool,
    closes_at: Timestamp,
}

impl Boundary {
    /// The first rules have no trading day, and use the date in UTC.
    pub fn from_engine(engine: &Engine<Book>) -> Self {
        let status = engine.get_state_machine().get_market_status();
        let day_count = engine.get_timestamp().0 / DAY_US;
        let utc_date = u16::try_from(day_count).map_or(Date::MAX, Date);
        let midnight = Timestamp((day_count + 1).saturating_mul(DAY_US));
        Self {
            sequence: engine.get_point().sequence,
            timestamp: engine.get_timestamp(),
            trading_date: status.map_or(utc_date, |status| status.trading_date),
            is_open: status.is_none_or(|status| status.is_open),
            closes_at: status.map_or(midnight, |status| status.closes_at),
        }
    }

    fn describe_batch(&self) -> String {
        format!("batch {} ({})", self.sequence, format_time(self.timestamp))
    }
}

/// What the files of an export or an extract must cover.
pub(crate) struct Coverage<'a> {
    pub targets: &'a CsvTargets,
    pub filter: &'a RowFilter,
    /// Whether the caller has asked for only the rows after the previous export.
    pub is_incremental: bool,
}

impl Coverage<'_> {
    /// Fails if the batches through `start`, which have no rows, belong to the selected period, or to the trading day
    /// of the first row of the positions.
    pub fn check_start(&self, start: Boundary, first_position_date: Option<Date>) -> Result<()> {
        let Self {
            targets, filter, ..
        } = self;
        // Before the open, orders can be canceled or rejected, but nothing trades.
        let has_closed_rows = targets.orders.is_some() || targets.cancellations.is_some();
        let lacks_trades =
            |date| date < start.trading_date || (date == start.trading_date && start.is_open);
        let lacks_rows =
            |date| lacks_trades(date) || (has_closed_rows && date == start.trading_date);
        // Without a later trade, the positions of the selected day have no row at all.
        let first_position_date =
            first_position_date.or(filter.trading_date.filter(|_| targets.positions.is_some()));
        let is_incomplete = match filter.start_time {
            Some(start_time) if start_time > start.timestamp => false,
            _ if first_position_date.is_some_and(lacks_trades) => true,
            _ if self.is_incremental => false,
            start_time => filter.trading_date.map_or(start_time.is_some(), lacks_rows),
        };
        if !is_incomplete || start.sequence == Sequence(0) {
            return Ok(());
        }
        Err(AuditError::Refused(format!(
            "the files would lack rows of the logs through {}, which reach trading day {}; give `kestrel audit extract` \
             those logs too, or select a later --date or --from",
            start.describe_batch(),
            start.trading_date
        )))
    }

    /// Fails if the selected period continued after `end`, the last batch, and had ended by `now`.
    pub fn check_end(&self, end: Boundary, now: Timestamp) -> Result<()> {
        let day_end = match self.filter.trading_date {
            Some(date) if date < end.trading_date => return Ok(()),
            date => date.map(|_| end.closes_at),
        };
        match day_end.into_iter().chain(self.filter.end_time).min() {
            Some(period_end)
                if end.timestamp.0 < period_end.0.saturating_sub(1) && period_end <= now =>
            {
                Err(AuditError::Refused(format!(
                    "the files would lack rows of the logs after {}; add those logs, or --until {}",
                    end.describe_batch(),
                    format_time(Timestamp(end.timestamp.0 + 1))
                )))
            }
            _ => Ok(()),
        }
    }
}
