//! Identifiers, counters and time values.

use std::fmt;
use std::time::Duration;

use serde::{Deserialize, Serialize};

macro_rules! define_number {
    ($(#[$documentation:meta])* $name:ident($integer:ty)) => {
        $(#[$documentation])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
        pub struct $name(pub $integer);

        impl $name {
            /// Returns the successor. It saturates, so that a received value cannot overflow.
            #[must_use]
            pub const fn next(self) -> Self {
                Self(self.0.saturating_add(1))
            }
        }

        impl fmt::Display for $name {
            fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
                self.0.fmt(formatter)
            }
        }
    };
}

define_number!(
    /// Index of a replica, and of the firm that runs it, from 0.
    ReplicaId(u16)
);
define_number!(
    /// Identifies one client key for the lifetime of the cluster.
    ClientId(u32)
);
define_number!(
    /// Identifies a session within its client.
    SessionId(u32)
);
define_number!(
    /// Number of times that a session has been opened. Only the latest epoch may execute requests.
    Epoch(u32)
);
define_number!(
    /// Index of a request in its session, from 1.
    RequestNumber(u64)
);
define_number!(
    /// Index of an executed application operation in the total order, from 0.
    Position(u64)
);
define_number!(
    /// The term of one primary.
    View(u64)
);
define_number!(
    /// Index of a batch in the log, from 1. The genesis state has sequence 0.
    Sequence(u64)
);
define_number!(
    /// Microseconds since the Unix epoch.
    Timestamp(u64)
);
define_number!(
    /// Number of records that this process has appended to its write-ahead log.
    WritePosition(u64)
);

define_number!(
    /// Selects the rules by which a batch executes. Signed results stay reproducible, because a batch names its own.
    RulesVersion(u16)
);

impl RulesVersion {
    /// The rules of release 0.1.0, and of the genesis state.
    pub const INITIAL: Self = Self(1);
    /// The rules of release 0.2.0.
    pub const V2: Self = Self(2);
    /// The rules of release 0.3.0.
    pub const V3: Self = Self(3);
    /// The rules of release 0.4.0.
    pub const V4: Self = Self(4);
    /// The rules of the batches that this release proposes and votes for.
    pub const CURRENT: Self = Self::V4;
}

impl View {
    /// Configuration `N` has the views from `N` times this. At one view change per millisecond they last 31 years.
    const COUNT_PER_CONFIGURATION: u64 = 1_000_000_000_000;

    /// Returns the first view of configuration `number`.
    pub const fn from_configuration(number: u64) -> Self {
        Self(number.saturating_mul(Self::COUNT_PER_CONFIGURATION))
    }

    /// Returns the configuration whose members sign the statements of this view.
    pub const fn get_configuration_number(self) -> u64 {
        self.0 / Self::COUNT_PER_CONFIGURATION
    }
}

impl ReplicaId {
    /// Returns the id as an index into per-replica arrays.
    pub const fn to_index(self) -> usize {
        self.0 as usize
    }
}

/// A reading of the local clocks.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// Time since an arbitrary origin. It never decreases within one process.
    pub monotonic: Duration,
    /// Wall-clock time, used only for batch timestamps and expiry.
    pub wall: Timestamp,
}
