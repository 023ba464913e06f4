//! `gateway.toml`.

use std::collections::BTreeSet;
use std::fmt::Display;
use std::net::SocketAddr;
use std::num::{NonZeroU32, NonZeroUsize};
use std::ops::RangeInclusive;
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use kestrel_book::{Schedule, SelfTradePrevention};
use kestrel_client::{ClientId, SessionId};
use serde::Deserialize;

use crate::GatewayError;

/// The gateway's own cluster sessions. The holder of the lease has the first, and each candidate one of the others.
pub const RESERVED_SESSIONS: RangeInclusive<u32> = 3_999_999_000..=3_999_999_064;

/// The holder of the lease renews it every second, and may be late.
const TAKEOVER_SECONDS_MIN: u32 = 3;
const GROUP_AND_OTHER_BITS: u32 = 0o077;
/// Debian gives a group access to TLS keys.
const OTHER_BITS: u32 = 0o007;

#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    pub listen_address: SocketAddr,
    /// Serves `/metrics` and `/ready`, without authentication.
    pub metrics_address: Option<SocketAddr>,
    /// The gateway's SenderCompID.
    pub comp_id: String,
    /// The client whose key signs the orders.
    pub client: ClientId,
    pub state_directory: PathBuf,
    /// Makes every report wait for the sync of its record, so that no power loss repeats one with PossResend. It is off
    /// because it adds a sync to each order's latency (journal/fix-gateway.md). Turn it on for traders whose engines
    /// cannot discard a repeated ExecID.
    pub sync_journal: bool,
    /// How long another state directory's gateway must be silent before this one takes over its key.
    pub takeover_seconds: u32,
    pub tls: Option<TlsConfig>,
    /// Permits a `listen_address` other than loopback without `tls`.
    pub allow_plaintext: bool,
    #[serde(rename = "session")]
    pub sessions: Vec<SessionConfig>,
    #[serde(skip)]
    pub history_limits: HistoryLimits,
    /// The cluster is older than session names, so a gateway may have served a trader without claiming its name.
    /// [`crate::Server::bind`] sets it.
    #[serde(skip)]
    pub may_follow_unnamed_gateway: bool,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            listen_address: ([127, 0, 0, 1], 9878).into(),
            metrics_address: None,
            comp_id: "KESTREL".into(),
            client: ClientId(0),
            state_directory: "gateway-state".into(),
            sync_journal: false,
            takeover_seconds: 5,
            tls: None,
            allow_plaintext: false,
            sessions: Vec::new(),
            history_limits: HistoryLimits::default(),
            may_follow_unnamed_gateway: false,
        }
    }
}

/// How much of the past a gateway knows. No setting changes these limits; tests lower them to reach them.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct HistoryLimits {
    /// ClOrdIDs per session that are kept for status requests and duplicate detection after they stop naming an open order.
    pub retired_names_max: usize,
    /// A gateway without state replays one to two times this many events for their ClOrdIDs.
    pub replayed_event_count: usize,
}

impl Default for HistoryLimits {
    fn default() -> Self {
        Self {
            retired_names_max: 250_000,
            replayed_event_count: 500_000,
        }
    }
}

/// PEM files.
#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate: PathBuf,
    pub private_key: PathBuf,
}

/// One trader's FIX session.
#[derive(Clone, PartialEq, Eq, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionConfig {
    /// The trader's SenderCompID.
    pub comp_id: String,
    /// The cluster session that owns the trader's orders.
    pub id: SessionId,
    pub password: Option<String>,
    /// Permits the absence of `password`.
    #[serde(default)]
    pub allow_unauthenticated: bool,
    /// Starts both sequences at 1 at every connection.
    #[serde(default)]
    pub reset_on_logon: bool,
    pub self_trade_prevention: Option<SelfTradePrevention>,
    /// Skips user-defined tags, and tags that FIX 4.4 does not define for the message type, instead of rejecting.
    #[serde(default)]
    pub ignore_unknown_tags: bool,
    /// Reports that may wait for the trader. At this count, the gateway cancels the session's orders and refuses new ones.
    #[serde(default = "get_default_unsent_reports_max")]
    pub unsent_reports_max: NonZeroUsize,
    /// The hours in which the trader may be logged on. Each of their days may start the sequences again.
    pub schedule: Option<Schedule>,
    /// Cancels the session's orders when its connection ends, or when the gateway stops renewing its lease.
    #[serde(default)]
    pub cancel_on_disconnect: bool,
    /// An order or replace is rejected unless the cluster orders it within this time of its SendingTime.
    pub order_age_max_ms: Option<NonZeroU32>,
    /// The session receives the orders and fills of the whole firm, and sends no orders.
    #[serde(default)]
    pub drop_copy: bool,
}

impl SessionConfig {
    /// About 150 MB of memory.
    pub const DEFAULT_UNSENT_REPORTS_MAX: NonZeroUsize = NonZeroUsize::new(1_000_000).unwrap();

    /// Returns a session with the default settings, which accepts a Logon without a password.
    pub fn create_unauthenticated(comp_id: &str, id: SessionId) -> Self {
        Self {
            comp_id: comp_id.into(),
            id,
            password: None,
            allow_unauthenticated: true,
            reset_on_logon: false,
            self_trade_prevention: None,
            ignore_unknown_tags: false,
            unsent_reports_max: Self::DEFAULT_UNSENT_REPORTS_MAX,
            schedule: None,
            cancel_on_disconnect: false,
            order_age_max_ms: None,
            drop_copy: false,
        }
    }

    fn validate(&self) -> Result<(), String> {
        let comp_id = &self.comp_id;
        check_comp_id(comp_id)?;
        if let Some(Err(problem)) = self.schedule.as_ref().map(Schedule::validate) {
            return Err(format!(
                "the schedule of session {comp_id} is invalid: {problem}"
            ));
        }
        if RESERVED_SESSIONS.contains(&self.id.0) {
            return Err(format!(
                "session {comp_id} has one of the gateway's own ids, {} to {}",
                RESERVED_SESSIONS.start(),
                RESERVED_SESSIONS.end()
            ));
        }

        match &self.password {
            Some(password) if !password.is_empty() => Ok(()),
            None if self.allow_unauthenticated => Ok(()),
            _ => Err(format!(
                "session {comp_id} needs a password, or allow_unauthenticated = true"
            )),
        }
    }
}

fn get_default_unsent_reports_max() -> NonZeroUsize {
    SessionConfig::DEFAULT_UNSENT_REPORTS_MAX
}

fn check_comp_id(comp_id: &str) -> Result<(), String> {
    if comp_id.is_empty() || !comp_id.bytes().all(|byte| byte.is_ascii_graphic()) {
        return Err(format!(
            "comp_id {comp_id:?} is not printable ASCII without spaces"
        ));
    }
    Ok(())
}

/// Refuses a file with `secret` whose mode has any of `forbidden_bits`.
fn check_permissions(path: &Path, secret: &str, forbidden_bits: u32) -> Result<(), GatewayError> {
    let metadata = path.metadata().map_err(GatewayError::from_action(format!(
        "read {}",
        path.display()
    )))?;
    let mode = metadata.permissions().mode() & 0o777;
    if mode & forbidden_bits != 0 {
        let problem = format!(
            "it holds {secret}, and its mode {mode:04o} lets other users access it; run `chmod 600` on it"
        );
        return Err(GatewayError::from_problem(path, problem));
    }
    Ok(())
}

impl GatewayConfig {
    /// Reads and validates `path`. Relative paths in it start at its directory. `parse_time_zone` turns the `time_zone` of
    /// a schedule into a POSIX TZ rule.
    pub fn load<E: Display>(
        path: &Path,
        parse_time_zone: impl Fn(&str) -> Result<String, E>,
    ) -> Result<Self, GatewayError> {
        let mut config: Self = kestrel_config::read_toml(path)?;
        for SessionConfig {
            comp_id, schedule, ..
        } in &mut config.sessions
        {
            if let Some(Schedule { time_zone, .. }) = schedule {
                *time_zone = parse_time_zone(time_zone).map_err(|error| {
                    let problem = format!(
                        "time_zone {time_zone:?} of session {comp_id} is invalid: {error:#}"
                    );
                    GatewayError::from_problem(path, problem)
                })?;
            }
        }
        config
            .validate()
            .map_err(|problem| GatewayError::from_problem(path, problem))?;
        let tls_paths = config
            .tls
            .iter_mut()
            .flat_map(|tls| [&mut tls.certificate, &mut tls.private_key]);
        for relative_path in tls_paths.chain([&mut config.state_directory]) {
            *relative_path = path.parent().unwrap_or(path).join(&relative_path);
        }

        if config
            .sessions
            .iter()
            .any(|session| session.password.is_some())
        {
            check_permissions(path, "passwords", GROUP_AND_OTHER_BITS)?;
        }
        if let Some(tls) = &config.tls {
            check_permissions(&tls.private_key, "a private key", OTHER_BITS)?;
        }
        Ok(config)
    }

    pub(crate) fn list_session_ids(&self) -> BTreeSet<SessionId> {
        self.sessions.iter().map(|session| session.id).collect()
    }

    fn validate(&self) -> Result<(), String> {
        if self.sessions.is_empty() {
            return Err("expected at least one [[session]]".into());
        }
        if !self.listen_address.ip().is_loopback() && self.tls.is_none() && !self.allow_plaintext {
            return Err(format!(
                "listen_address {} needs [tls], or allow_plaintext = true",
                self.listen_address
            ));
        }
        if self.takeover_seconds < TAKEOVER_SECONDS_MIN {
            return Err(format!(
                "takeover_seconds is {}; expected at least {TAKEOVER_SECONDS_MIN}",
                self.takeover_seconds
            ));
        }
        check_comp_id(&self.comp_id)?;

        let mut comp_ids = BTreeSet::new();
        let mut ids = BTreeSet::new();
        for session in &self.sessions {
            if !comp_ids.insert(&session.comp_id) || !ids.insert(session.id) {
                return Err(format!(
                    "session {} repeats the comp_id or id of an earlier session",
                    session.comp_id
                ));
            }
            session.validate()?;
        }
        Ok(())
    }
}
