//! The one session that a command uses, resumed from the previous command.

use std::cell::Cell;
use std::fs::File;
use std::path::Path;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Duration;

use anyhow::Context;
use kestrel_book::{OperationResult, Symbol};
use kestrel_client::{
    Acknowledgement, Client, DepthFeed, Endpoints, Error, Operation, Options, RequestNumber,
    RequestOptions, Response, Session,
};
use kestrel_config::{ClusterConfig, ClusterDirectory, ConfigError};
use kestrel_protocol::admin::AdminResult;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{PublicKey, SecretKey};
use kestrel_protocol::ids::{ClientId, ReplicaId, SessionId};
use kestrel_storage::Store;
use serde::de::DeserializeOwned;

use crate::arguments::{DirectoryArgument, create_store, parse_seconds};
use crate::cluster_status::{ClusterStatus, STATUS_TIMEOUT};
use crate::delivery::{self, Destination};
use crate::describe::describe_result;

/// The default session is this plus the client id. Applications count their sessions from 0, and opening one of
/// theirs would shut them out of it.
const DEFAULT_SESSION_BASE: u32 = 1_000_000_000;
/// A command waits this many times `--timeout` for the other commands of its key, each of which sends several requests.
const LOCK_TIMEOUT_FACTOR: u32 = 6;
const LOCK_NOTICE_DELAY: Duration = Duration::from_secs(2);

#[derive(clap::Args)]
struct CommonArguments {
    #[command(flatten)]
    directory: DirectoryArgument,
    /// Longest wait for each request
    #[arg(long, value_name = "SECONDS", default_value = "10", value_parser = parse_seconds)]
    timeout: Duration,
}

/// Selects a trading session.
#[derive(clap::Args)]
pub struct ClientArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The client whose key is D/clients/client-ID.key
    #[arg(long, value_name = "ID", env = "KESTREL_CLIENT", default_value_t = 0)]
    client: u32,
    /// The session. A command that trades in it shuts out any other process that uses it [default: 1000000000 + client]
    #[arg(long, value_name = "ID")]
    pub session: Option<u32>,
}

/// Selects a firm's administrative session.
#[derive(clap::Args)]
pub struct FirmArguments {
    #[command(flatten)]
    common: CommonArguments,
    /// The firm whose key is D/firms/firm-N.key
    #[arg(long, value_name = "N", env = "KESTREL_FIRM")]
    firm: u16,
}

impl ClientArguments {
    pub fn get_session_id(&self) -> SessionId {
        SessionId(
            self.session
                .unwrap_or(DEFAULT_SESSION_BASE.wrapping_add(self.client)),
        )
    }

    /// Resumes the session. Its recovered results are acknowledged with the next one, or once they have been reported.
    pub fn connect(&self) -> anyhow::Result<Connection> {
        self.connect_session(Some(self.get_session_id()))
    }

    /// Connects for reads, which need no session.
    pub fn connect_reader(&self) -> anyhow::Result<Connection> {
        self.connect_session(None)
    }

    fn connect_session(&self, session: Option<SessionId>) -> anyhow::Result<Connection> {
        let (directory, config) = self.common.directory.load()?;
        let client = ClientId(self.client);
        let key = directory.load_client_key(&config, client)?;

        Connection::open(
            config,
            (client, session),
            key,
            &directory.get_client_key_path(client),
            self.common.timeout,
        )
    }
}

impl FirmArguments {
    pub fn get_directory(&self) -> ClusterDirectory {
        self.common.directory.get_directory()
    }

    /// Stores the key that decrypts the labels of `client`, which the firm has registered with `client_key`.
    pub fn store_label_key(
        &self,
        config: &ClusterConfig,
        client: ClientId,
        client_key: PublicKey,
    ) -> Result<(), ConfigError> {
        let directory = self.get_directory();
        let firm_key = directory.load_firm_key(config, ReplicaId(self.firm))?;
        kestrel_labels::store_registered_key(
            &directory,
            &config.cluster,
            &firm_key,
            client,
            client_key,
        )
    }

    /// Returns the data directory of the firm's replica on this machine.
    pub fn create_own_store(&self, config: &ClusterConfig) -> Store {
        let replica = ReplicaId(self.firm);
        create_store(
            config.cluster.clone(),
            replica,
            self.get_directory().get_data_directory(replica),
        )
    }

    pub fn connect(&self) -> anyhow::Result<Connection> {
        let (directory, mut config) = self.common.directory.load()?;
        let firm = ReplicaId(self.firm);
        let key = match directory.load_firm_key(&config, firm) {
            // The key may be that of a configuration which this machine has not seen yet.
            Err(ConfigError::KeyMismatch { .. }) => {
                Endpoints::from_config(&config).fetch_configurations(STATUS_TIMEOUT);
                config.update_addresses();
                directory.load_firm_key(&config, firm)?
            }
            result => result?,
        };
        let identity = (ClientId::from_firm(firm), Some(SessionId(0)));
        let connection = Connection::open(
            config,
            identity,
            key,
            &directory.get_firm_key_path(firm),
            self.common.timeout,
        )?;
        connection.report_recovered_results();
        Ok(connection)
    }
}

fn is_read_result(result: &OperationResult) -> bool {
    use OperationResult::{
        Client, Depth, Market, Order, Orders, Page, PageStarts, Sessions, Symbols,
    };
    matches!(
        result,
        Client(_)
            | Depth(_)
            | Market(_)
            | Order(_)
            | Orders { .. }
            | Page { .. }
            | PageStarts(_)
            | Sessions { .. }
            | Symbols { .. }
    )
}

/// Returns `None` for the encoded `result` of a read.
fn describe_change(result: &[u8]) -> Option<String> {
    let result = codec::decode(result)
        .ok()
        .filter(|result| !is_read_result(result));
    Some(describe_result(&result?))
}

/// Returns `None` for a read, and for a request that has not executed.
fn describe_recovered_result(response: &Response) -> Option<String> {
    if let Some(position) = response.position {
        let result = describe_change(&response.result)?;
        return Some(format!("completed at position {position}: {result}"));
    }
    Some(match response.decode().ok()? {
        AdminResult::Refused(error) => format!("was refused: {error}"),
        AdminResult::Executed { result } => format!("completed: {}", describe_change(&result)?),
        AdminResult::Quotas { .. }
        | AdminResult::ClientKey(_)
        | AdminResult::Clients { .. }
        | AdminResult::Sessions { .. }
        | AdminResult::Approvals { .. } => return None,
        _ => "completed: accepted".to_owned(),
    })
}

/// Waits up to `timeout` for the other commands that use the key at `path`.
fn lock_key_file(path: &Path, timeout: Duration) -> anyhow::Result<File> {
    let file = File::open(path)?;
    let (sender, receiver) = mpsc::channel();
    thread::Builder::new().spawn(move || sender.send(file.lock().map(|()| file)))?;

    let result = receiver
        .recv_timeout(LOCK_NOTICE_DELAY.min(timeout))
        .or_else(|_| {
            print_notice!("waiting for another command that uses {}", path.display());
            receiver.recv_timeout(timeout.saturating_sub(LOCK_NOTICE_DELAY))
        });
    Ok(result.ok().with_context(|| {
        format!("another command has held it for {timeout:?}; nothing was sent")
    })??)
}

/// An open session with blocking calls. Dropping it acknowledges the results, except one that has not been written.
pub struct Connection {
    pub config: ClusterConfig,
    pub session: Session,
    client: Client,
    runtime: tokio::runtime::Runtime,
    timeout: Duration,
    is_reader: bool,
    /// Makes concurrent commands of one key run one after another, instead of shutting each other out.
    _key_lock: File,
    /// The latest completed request, which is not acknowledged before its result has been written.
    latest_number: Cell<RequestNumber>,
    /// The user has not learned an earlier result. Acknowledgements are cumulative, so nothing is acknowledged.
    has_unreported_result: Cell<bool>,
}

impl Connection {
    pub fn get_client_id(&self) -> ClientId {
        self.client.get_id()
    }

    /// Without a `session_id`, the connection only reads.
    fn open(
        config: ClusterConfig,
        (client_id, session_id): (ClientId, Option<SessionId>),
        key: SecretKey,
        key_path: &Path,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        if let Some(warning) = &config.relay_warning {
            print_notice!("warning: {warning}");
        }

        let key_lock = lock_key_file(key_path, timeout.saturating_mul(LOCK_TIMEOUT_FACTOR));
        let key_lock = key_lock.with_context(|| format!("cannot lock {}", key_path.display()))?;
        delivery::set_key_locked(true);
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_time()
            .build()?;
        let options = Options {
            request_timeout: timeout,
            ..Default::default()
        };
        let client = Client::connect(
            Endpoints::from_config(&config),
            client_id,
            Arc::new(key),
            options,
        )?;
        let session = match session_id {
            Some(id) => runtime.block_on(client.resume_session(id, Acknowledgement::Explicit)),
            None => runtime.block_on(client.open_reader(timeout)),
        };
        // Whatever becomes of the opening, the command's own request has not been sent.
        let session = session.map_err(|error| match error {
            Error::OutcomeUnknown { cause, .. } => anyhow::Error::new(cause),
            error => error.into(),
        });
        let session = session.with_context(|| {
            let status = ClusterStatus::query_replicas(&config, STATUS_TIMEOUT);
            let hint = if status.has_quorum() {
                String::new()
            } else {
                format!(" ({})", status.describe_quorum())
            };
            match session_id {
                Some(id) => format!("cannot resume session {id} of client {client_id}{hint}"),
                None => format!("cannot read as client {client_id}{hint}"),
            }
        })?;
        Ok(Self {
            config,
            session,
            client,
            runtime,
            timeout,
            is_reader: session_id.is_none(),
            _key_lock: key_lock,
            latest_number: Cell::new(RequestNumber(0)),
            has_unreported_result: Cell::new(false),
        })
    }

    /// Prints a note for each result that an interrupted command did not deliver, and then acknowledges them.
    /// A note that cannot be written is left to the next command, so that a full log blocks no cancel.
    pub fn report_recovered_results(&self) {
        for response in self.session.get_recovered() {
            let number = response.number;
            if let Some(description) = describe_recovered_result(response) {
                let note = format!("note: the earlier request {number} {description}\n");
                if Destination::Notices.write_text(note).is_err() || delivery::has_deferred_text() {
                    self.has_unreported_result.set(true);
                }
            }
            if !self.has_unreported_result() {
                self.session.acknowledge(number);
            }
        }
    }

    /// Executes one operation. After [`Error::OutcomeUnknown`] it may still execute, until the session is resumed.
    pub fn execute(
        &self,
        operation: &impl Operation,
        options: RequestOptions,
    ) -> anyhow::Result<Response> {
        self.release_result();
        let mut pending = self.session.submit_with(operation, options)?;
        let result = self.runtime.block_on(pending.wait(self.timeout));
        if let Err(error @ Error::OutcomeUnknown { .. }) = result {
            self.has_unreported_result.set(true);
            return Err(anyhow::Error::new(error).context("do not resend the request before `kestrel order resume` or the session's next command has shown whether it executed"));
        }
        self.latest_number.set(pending.get_number());
        if !self.is_reader {
            delivery::record_result();
        }
        Ok(result?)
    }

    fn release_result(&self) {
        if !self.has_unreported_result() {
            self.session.acknowledge(self.latest_number.get());
        }
    }

    pub fn has_unreported_result(&self) -> bool {
        self.has_unreported_result.get()
    }

    /// Sends the reads `operations` together, and returns their decoded results in order.
    pub fn execute_queries<R: DeserializeOwned>(
        &self,
        operations: &[impl Operation],
    ) -> anyhow::Result<Vec<R>> {
        self.release_result();
        let responses = self
            .runtime
            .block_on(self.session.execute_queries(operations))?;
        responses
            .iter()
            .map(|response| Ok(response.decode()?))
            .collect()
    }

    pub fn join_depth(&self, symbol: Symbol) -> anyhow::Result<DepthFeed> {
        let join = async {
            tokio::time::timeout(self.timeout, DepthFeed::join(&self.session, symbol)).await
        };
        Ok(self
            .runtime
            .block_on(join)
            .context("the snapshot took longer than --timeout")??)
    }

    pub fn close_session(&self) -> anyhow::Result<()> {
        Ok(self.runtime.block_on(self.session.close())?)
    }

    /// Executes one operation of the book, and decodes its result.
    pub fn query_book(&self, operation: &impl Operation) -> anyhow::Result<OperationResult> {
        Ok(self
            .execute(operation, RequestOptions::default())?
            .decode()?)
    }
}

impl Drop for Connection {
    fn drop(&mut self) {
        if !delivery::has_undelivered_result() && !delivery::has_deferred_text() {
            self.release_result();
        }
        self.runtime.block_on(self.client.close());
        delivery::set_key_locked(false);
    }
}
