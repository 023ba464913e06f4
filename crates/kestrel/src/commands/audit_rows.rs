//! The arguments that name the audit commands' CSV files, and select their rows.

use std::path::PathBuf;

use anyhow::ensure;
use kestrel_audit::{CsvTargets, RowCounts, RowFilter};
use kestrel_book::{Date, Symbol, parse_timestamp};
use kestrel_config::ClusterConfig;
use kestrel_protocol::ids::{ReplicaId, Timestamp};

use crate::output::format_count;

/// The ids of the arguments in [`CsvArguments`].
pub const CSV_ARGUMENT_IDS: [&str; 4] = ["orders", "trades", "cancellations", "positions"];

#[derive(clap::Args)]
pub struct CsvArguments {
    /// Write the executed requests as CSV, in final order; - is standard output
    #[arg(long, value_name = "F")]
    orders: Option<PathBuf>,
    /// Write the trades as CSV
    #[arg(long, value_name = "F")]
    trades: Option<PathBuf>,
    /// Write the orders that expired, or that anything else but a cancel removed, as CSV
    #[arg(long, value_name = "F")]
    cancellations: Option<PathBuf>,
    /// Write what each firm and account bought and sold, by trading date and symbol, as CSV
    #[arg(long, value_name = "F")]
    positions: Option<PathBuf>,
}

impl CsvArguments {
    pub fn into_targets(self) -> CsvTargets {
        CsvTargets {
            orders: self.orders,
            trades: self.trades,
            cancellations: self.cancellations,
            positions: self.positions,
        }
    }
}

/// A command that has these arguments defines the group `csv` of its CSV files.
#[derive(clap::Args)]
#[group(requires = "csv", multiple = true)]
pub struct FilterArguments {
    /// The CSV files hold only this firm's rows, and omit the other side of its trades
    #[arg(long, value_name = "N")]
    firm: Option<u16>,
    /// They hold only these symbols; letter case is significant
    #[arg(long = "symbol", value_name = "A,B,...", value_delimiter = ',', value_parser = |text: &str| text.trim().parse::<Symbol>())]
    symbols: Vec<Symbol>,
    /// They hold only this trading day, such as 2027-01-08
    #[arg(long = "date", value_name = "DATE")]
    trading_date: Option<Date>,
    /// They hold only rows from this time on, such as 2027-01-08T09:30:00-05:00
    #[arg(long = "from", value_name = "TIME", value_parser = parse_timestamp)]
    start_time: Option<Timestamp>,
    /// They hold only rows before this time
    #[arg(long = "until", value_name = "TIME", value_parser = parse_timestamp)]
    end_time: Option<Timestamp>,
}

impl FilterArguments {
    pub fn to_filter(&self, config: &ClusterConfig) -> anyhow::Result<RowFilter> {
        let firm = self.firm.map(ReplicaId);
        if let Some(firm) = firm {
            config.get_member(firm)?;
        }
        if let Some((start, end)) = self.start_time.zip(self.end_time) {
            ensure!(start < end, "--from must be earlier than --until");
        }
        Ok(RowFilter {
            firm,
            symbols: self.symbols.clone(),
            start_time: self.start_time,
            end_time: self.end_time,
            trading_date: self.trading_date,
            key_directory: config
                .configuration_files
                .as_ref()
                .map(|files| files.get_cluster_directory().get_root().to_owned()),
        })
    }
}

/// Returns the counts of requests and trades, and of the other tables that `targets` has.
pub fn describe_counts(targets: &CsvTargets, counts: RowCounts) -> String {
    let mut parts = vec![format_count(counts.request_count, "request")];
    if targets.cancellations.is_some() {
        parts.push(format_count(counts.cancellation_count, "cancellation"));
    }
    if targets.positions.is_some() {
        parts.push(format_count(counts.position_count, "position"));
    }
    let trades = format_count(counts.trade_count, "trade");
    format!("{} and {trades}", parts.join(", "))
}

pub fn warn_if_empty(filter: &RowFilter, counts: RowCounts) {
    let unfiltered = RowFilter {
        key_directory: filter.key_directory.clone(),
        ..RowFilter::default()
    };
    if *filter != unfiltered && counts == RowCounts::default() {
        print_notice!("warning: the filter selects no row. Letter case is significant in a symbol");
    }
}
