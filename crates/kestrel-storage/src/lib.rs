//! The files of one replica: the write-ahead log, the checkpoints and the archive.
//!
//! A [`Store`] names a data directory on a [`Disk`]. [`Store::open`] recovers it into a replica and three parts that
//! the caller drives, each on its own thread or all on one:
//!
//! - [`Log`] appends and syncs records. It is the only part on the path of a request.
//! - [`Ledger`] applies final batches to a second engine and takes snapshots, without I/O.
//! - [`Background`] does all other I/O, in paced steps.
//!
//! The other methods of [`Store`] serve operators. `docs/storage.md` describes the formats and the recovery rules.
//!
//! [`RecordLog`] offers the log's format to other programs, for any records.

mod archive;
mod background;
mod backup;
mod checkpoint;
mod configurations;
mod container;
mod directory;
mod disk;
mod error;
mod evidence;
mod inspect;
mod ledger;
mod log;
mod open;
mod options;
mod parity;
mod peer_queue;
mod prune;
mod reader;
mod real_disk;
mod record_log;
mod recovery;
mod replay;
mod salvage;
mod shared;
mod signal;
mod store;

pub use archive::check::ArchiveCheck;
pub use archive::file::SequenceRange;
pub use background::{Background, Output, StorageStatus};
pub use checkpoint::file::Checkpoint;
pub use container::FORMAT_VERSION;
pub use disk::{Disk, DiskFile, DiskLock, OpenMode};
pub use error::StorageError;
pub use inspect::Inspection;
pub use ledger::Ledger;
pub use log::writer::Log;
pub use open::{Opened, RecoveryReport};
pub use options::StorageOptions;
pub use prune::PruneReport;
pub use reader::{EncodedRun, FinalReader};
pub use real_disk::RealDisk;
pub use record_log::{Compactor, OpenedRecordLog, RecordLog, SyncReceipt, SyncTask};
pub use salvage::{PossibleLoss, RecoveryAction, RecoveryOptions, RecoveryPlan, SalvageReport};
pub use store::Store;
