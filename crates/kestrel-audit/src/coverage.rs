//! Refuses CSV files that would silently lack a part of the period that they state.

use std::time::SystemTime;

use kestrel_book::{Book, Date, PastPeriod};
use kestrel_engine::Engine;
use kestrel_protocol::ids::{Sequence, Timestamp};

use crate::csv::{RowCollector, RowSink, TABLE_COUNT, Table};
use crate::error::{AuditError, Result};
use crate::filter::RowFilter;
use crate::notice::format_time;
use crate::replay::Replayer;

const DAY_US: u64 = 24 * 3600 * 1_000_000;

/// The first rules have no trading day, and use the date in UTC.
pub(crate) fn get_trading_date(engine: &Engine<Book>) -> Date {
    let utc_date = u16::try_from(engine.get_timestamp().0 / DAY_US).map_or(Date::MAX, Date);
    let status = engine.get_state_machine().get_market_status();
    status.map_or(utc_date, |status| status.trading_date)
}

/// The venue's time after one batch.
pub(crate) struct Boundary {
    sequence: Sequence,
    timestamp: Timestamp,
    trading_date: Date,
    /// They contain this batch and all earlier ones. After a step back of the clocks, some are later than `timestamp`.
    periods: Vec<PastPeriod>,
    /// The earliest day that has expiries in later batches.
    first_expiry_date: Option<Date>,
    closes_at: Timestamp,
    /// A trading day that is known not to have opened, if `periods` cannot tell.
    pub unopened_date: Option<Date>,
}

impl Boundary {
    pub fn from_engine(engine: &Engine<Book>) -> Self {
        let book = engine.get_state_machine();
        let trading_date = get_trading_date(engine);
        let day_count = engine.get_timestamp().0 / DAY_US;
        let midnight = Timestamp((day_count + 1).saturating_mul(DAY_US));
        Self {
            sequence: engine.get_point().sequence,
            timestamp: engine.get_timestamp(),
            trading_date,
            periods: book.list_past_periods().unwrap_or_else(|| {
                vec![PastPeriod::from_end(trading_date, engine.get_timestamp())]
            }),
            first_expiry_date: book.find_first_expiry_date(),
            closes_at: (book.get_market_status()).map_or(midnight, |status| status.closes_at),
            unopened_date: None,
        }
    }

    /// Returns whether a later batch can have a timestamp between this one and `time`.
    fn is_before(&self, time: Timestamp) -> bool {
        self.timestamp.0 < time.0.saturating_sub(1)
    }

    fn describe_batch(&self) -> String {
        format!("batch {} ({})", self.sequence, format_time(self.timestamp))
    }
}

/// What the CSV files of an export, an extract or a verification must cover.
pub(crate) struct Coverage<'a> {
    pub filter: &'a RowFilter,
    /// Whether the files are part of a series, and so hold only the rows that their logs add.
    pub is_incremental: bool,
    /// `None` stands for the system's clock.
    pub now: Option<Timestamp>,
}

impl Coverage<'_> {
    /// Call it after the replay, and before `rows` is finished.
    pub fn check_rows(&self, replayer: &Replayer, rows: &RowCollector<impl RowSink>) -> Result<()> {
        let has_table = rows.sink.list_tables();
        if !has_table.contains(&true) {
            return Ok(());
        }
        let position_dates = rows.positions.list_dates();
        self.check_start(&replayer.row_boundary, has_table, &position_dates)?;

        // A row of the positions states its day, as `--date` does.
        let end = Boundary::from_engine(&replayer.engine);
        let last_date = Some(end.trading_date).filter(|date| position_dates.contains(date));
        self.check_end(&end, has_table, self.filter.trading_date.or(last_date))
    }

    /// Fails if the batches through `start`, which have no rows, belong to the selected period, or to one of
    /// `position_dates`.
    fn check_start(
        &self,
        start: &Boundary,
        has_table: [bool; TABLE_COUNT],
        position_dates: &[Date],
    ) -> Result<()> {
        let filter = self.filter;
        let periods = Vec::from_iter(start.periods.iter().filter(|period| {
            filter
                .start_time
                .is_none_or(|time| time <= period.last_timestamp)
                && filter
                    .end_time
                    .is_none_or(|time| period.first_timestamp < time)
        }));
        let Some(date_max) = periods.last().map(|period| period.last_date) else {
            return Ok(());
        };

        let find_period = |date| periods.iter().find(|period| period.contains_date(date));
        // Before the open, orders can be canceled or rejected, but nothing trades.
        let lacks_trades = |date| {
            // Only the period from `Date(0)` assumes that it was open.
            let was_open = |period: &&PastPeriod| {
                period.was_open
                    && !(period.first_date == Date(0) && start.unopened_date == Some(date))
            };
            date < start.trading_date || find_period(date).is_some_and(was_open)
        };
        // An order can expire on a day that has had no batch.
        let lacks_rows = |date| {
            lacks_trades(date)
                || has_table[Table::Orders as usize] && find_period(date).is_some()
                || has_table[Table::Cancellations as usize] && date <= date_max
        };
        // Without a later trade, the positions of the selected day have no row at all.
        let selected_date = (filter.trading_date).filter(|_| has_table[Table::Positions as usize]);
        let mut position_dates = position_dates.iter().copied().chain(selected_date);
        let is_incomplete = position_dates.any(lacks_trades)
            || !self.is_incremental
                && (filter.trading_date).map_or(filter.start_time.is_some(), lacks_rows);
        if !is_incomplete || start.sequence == Sequence(0) {
            return Ok(());
        }

        let later_times = periods.iter().map(|period| period.first_timestamp);
        let clock_remedy = later_times
            .filter(|time| *time > start.timestamp)
            .min()
            .map(|time| {
                format!(
                    "; --until {} omits the rows from clocks that were ahead",
                    format_time(time)
                )
            });
        Err(AuditError::Refused(format!(
            "the files would lack rows of the logs through {}, which reach trading day {date_max}; give `kestrel audit \
             extract` or `verify` those logs too, or select a later --date or --from{}",
            start.describe_batch(),
            clock_remedy.unwrap_or_default()
        )))
    }

    /// Fails if the selected period of trading day `date` continued after `end`, the last batch, and has ended by now.
    fn check_end(
        &self,
        end: &Boundary,
        has_table: [bool; TABLE_COUNT],
        date: Option<Date>,
    ) -> Result<()> {
        let is_incomplete = match date {
            Some(date) if date < end.trading_date => {
                has_table[Table::Cancellations as usize]
                    && !self.is_incremental
                    && end.first_expiry_date.is_some_and(|first| first <= date)
                    && (self.filter.end_time).is_none_or(|time| end.is_before(time))
            }
            _ if self.is_incremental && !has_table[Table::Positions as usize] => false,
            date => {
                let day_end = date.map(|_| end.closes_at);
                let period_end = day_end.into_iter().chain(self.filter.end_time).min();
                let now = self.now.unwrap_or_else(read_system_clock);
                period_end.is_some_and(|time| end.is_before(time) && time <= now)
            }
        };
        if !is_incomplete {
            return Ok(());
        }
        Err(AuditError::Refused(format!(
            "the files would lack rows of the logs after {}; add those logs, or --until {}",
            end.describe_batch(),
            format_time(Timestamp(end.timestamp.0 + 1))
        )))
    }
}

fn read_system_clock() -> Timestamp {
    let elapsed = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Timestamp(elapsed.as_micros() as u64)
}
