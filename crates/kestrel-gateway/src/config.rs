//! `gateway.toml`.

use std::net::SocketAddr;
use std::num::NonZeroUsize;
use std::path::{Path, PathBuf};

use kestrel_book::SelfTradePrevention;
use kestrel_client::{ClientId, SessionId};
use serde::Deserialize;

use crate::GatewayError;

#[derive(Clone, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct GatewayConfig {
    pub listen_address: SocketAddr,
    /// The gateway's SenderCompID.
    pub comp_id: String,
    /// The client whose key signs the orders.
    pub client: ClientId,
    pub state_directory: PathBuf,
    /// Without it the journal survives the end of the process, but not a power loss. Turning it off removes two disk
    /// flushes from each order's latency (journal/fix-gateway.md); do so only where the host cannot lose power or crash.
    pub sync_journal: bool,
    pub tls: Option<TlsConfig>,
    /// Permits a `listen_address` other than loopback without `tls`.
    pub allow_plaintext: bool,
    #[serde(rename = "session")]
    pub sessions: Vec<SessionConfig>,
}

impl Default for GatewayConfig {
    fn default() -> Self {
        Self {
            listen_address: ([127, 0, 0, 1], 9878).into(),
            comp_id: "KESTREL".into(),
            client: ClientId(0),
            state_directory: "gateway-state".into(),
            sync_journal: true,
            tls: None,
            allow_plaintext: false,
            sessions: Vec::new(),
        }
    }
}

/// PEM files.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TlsConfig {
    pub certificate: PathBuf,
    pub private_key: PathBuf,
}

/// One trader's FIX session.
#[derive(Clone, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SessionConfig {
    /// The trader's SenderCompID.
    pub comp_id: String,
    /// The cluster session that owns the trader's orders. Nothing else may use it.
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
}

/// About 250 MB of memory.
fn get_default_unsent_reports_max() -> NonZeroUsize {
    NonZeroUsize::new(1_000_000).expect("the literal is not 0")
}

impl GatewayConfig {
    /// Reads and validates `path`. Relative paths in it start at its directory.
    pub fn load(path: &Path) -> Result<Self, GatewayError> {
        let mut config: Self = kestrel_config::read_toml(path)?;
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
        Ok(config)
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
        for comp_id in self
            .sessions
            .iter()
            .map(|session| &session.comp_id)
            .chain([&self.comp_id])
        {
            if comp_id.is_empty() || !comp_id.bytes().all(|byte| byte.is_ascii_graphic()) {
                return Err(format!(
                    "comp_id {comp_id:?} is not printable ASCII without spaces"
                ));
            }
        }
        for (index, session) in self.sessions.iter().enumerate() {
            let SessionConfig {
                comp_id,
                id,
                password,
                ..
            } = session;
            if self.sessions[..index]
                .iter()
                .any(|other| other.comp_id == *comp_id || other.id == *id)
            {
                return Err(format!(
                    "session {comp_id} repeats the comp_id or id of an earlier session"
                ));
            }
            if password
                .as_ref()
                .map_or(!session.allow_unauthenticated, String::is_empty)
            {
                return Err(format!(
                    "session {comp_id} needs a password, or allow_unauthenticated = true"
                ));
            }
        }
        Ok(())
    }
}
