//! Kestrel's trade record outside a replica. `docs/audit.md` describes the files, and what each check proves.
//!
//! | Job | Needs | Entry point |
//! |---|---|---|
//! | Verify signed logs and CSV files | `cluster.toml` | [`verify_logs`] |
//! | Write CSV files from signed logs | `cluster.toml` | [`extract_rows`] |
//! | Verify a receipt | `cluster.toml` | [`verify_receipt`] |
//! | Verify evidence of equivocation | `cluster.toml` | [`verify_evidence`] |
//! | Export and prune | A replica's directory | [`ReplicaRecord`] |
//!
//! ```
//! use kestrel_audit::{LogInputs, Notice, verify_logs};
//! use kestrel_config::ClusterConfig;
//!
//! # std::env::set_current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/tests/released-samples"))?;
//! let cluster = ClusterConfig::load("cluster.toml".as_ref())?.cluster;
//! let inputs = LogInputs {
//!     logs: vec!["day.log".into()],
//!     trades: vec!["trades.csv".into()],
//!     ..LogInputs::default()
//! };
//! let report = verify_logs(&cluster, &inputs, &mut [], |notice| {
//!     if let Notice::InvalidEnvelope(envelope) = notice {
//!         println!("{envelope}");
//!     }
//! })?;
//! assert_eq!(report.counts.trade_count, 2);
//! assert_eq!(report.invalid_envelope_count, 0);
//! # Ok::<(), Box<dyn std::error::Error>>(())
//! ```

#![forbid(unsafe_code)]
#![warn(missing_docs)]

mod coverage;
mod csv;
mod error;
mod export;
mod filter;
mod input_file;
mod log_range;
mod notice;
mod output_file;
mod pipeline;
mod recording;
mod replay;
mod rows;
mod signed_file;
mod verify;

pub use csv::CsvTargets;
pub use error::{AuditError, Defect};
pub use export::{ExportOptions, ExportReport, ExportTargets, PruneScope, ReplicaRecord};
pub use filter::RowFilter;
pub use kestrel_storage::PruneReport;
pub use notice::{ClockStep, Notice, Progress, format_time};
pub use rows::RowCounts;
pub use verify::{
    EnvelopeFault, ExtractOptions, HistoryStart, InvalidEnvelope, LogInputs, LogReport,
    OperationEvidence, ReceiptOutcome, ReceiptReport, extract_rows, is_proof_confirmed,
    read_receipt, verify_evidence, verify_logs, verify_receipt,
};
