//! The gateway's main loop. A round handles all waiting input, writes one journal frame, and then releases the output.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::time::{Duration, Instant, SystemTime};

use kestrel_client::ClientId;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{Now, Timestamp};
use tokio::sync::mpsc;

use crate::journal::Journal;
use crate::network::{INPUTS_MAX, Input, Network, Writer, load_tls};
use crate::session::OUTPUT_BYTES_MAX;
use crate::store::Record;
use crate::{Acceptor, Application, ConnectionId, GatewayConfig, GatewayError, Store};

/// The resolution of the session timers, whose unit is a second.
const TIMER_INTERVAL: Duration = Duration::from_millis(50);
/// While a socket has this much unsent output, new reports wait in the store.
const WRITABLE_BYTES_MAX: usize = 4 << 20;

pub(crate) fn read_wall_clock() -> Timestamp {
    Timestamp(
        SystemTime::UNIX_EPOCH
            .elapsed()
            .unwrap_or_default()
            .as_micros() as u64,
    )
}

pub struct Server {
    pub(crate) config: GatewayConfig,
    pub(crate) store: Store,
    journal: Option<Journal>,
    listener: TcpListener,
}

impl Server {
    /// Recovers the state of `identity`, which is a cluster id and a client. Without one, nothing is stored.
    pub fn bind(
        config: GatewayConfig,
        identity: Option<(Digest, ClientId)>,
    ) -> Result<Self, GatewayError> {
        let (mut store, mut journal) = (Store::default(), None);
        if let Some((cluster, client)) = identity {
            let directory = &config.state_directory;
            let (opened, state) = Journal::open(directory, config.sync_journal).map_err(
                GatewayError::from_action(format!("open state_directory {}", directory.display())),
            )?;
            if state
                .identity
                .is_some_and(|stored| stored != (cluster, client))
            {
                return Err(GatewayError::from_problem(
                    directory,
                    "it belongs to another cluster or client",
                ));
            }
            (store, journal) = (Store::from_state(state), Some(opened));
            store.add_record(Record::SetIdentity(cluster, client));
        }
        let address = config.listen_address;
        let listener = TcpListener::bind(address)
            .map_err(GatewayError::from_action(format!("listen on {address}")))?;
        Ok(Self {
            config,
            store,
            journal,
            listener,
        })
    }

    /// Serves until a failure.
    pub fn run(self, mut application: impl Application) -> Result<(), GatewayError> {
        let Self {
            config,
            mut store,
            mut journal,
            listener,
        } = self;
        let (inputs, mut received_inputs) = mpsc::channel(INPUTS_MAX);
        let tls = config.tls.as_ref().map(load_tls).transpose()?;
        let address = listener.local_addr().unwrap_or(config.listen_address);
        tracing::info!(%address, has_tls = tls.is_some(), "accepting FIX connections");
        let network = Network {
            tls,
            inputs,
            wake: application.get_waker(),
        };
        network
            .spawn_thread(listener)
            .map_err(GatewayError::from_action("start the network thread"))?;
        let write_action = format!(
            "write to state_directory {}",
            config.state_directory.display()
        );
        let (mut acceptor, start_time) = (Acceptor::new(config), Instant::now());
        let mut writers = BTreeMap::<ConnectionId, Writer>::new();
        loop {
            let now = Now {
                monotonic: start_time.elapsed(),
                wall: read_wall_clock(),
            };
            for (id, input) in
                std::iter::from_fn(|| received_inputs.try_recv().ok()).take(INPUTS_MAX)
            {
                match input {
                    Input::Connected(writer) => {
                        writers.insert(id, writer);
                        acceptor.add_connection(id, now);
                    }
                    Input::Received(bytes) => {
                        acceptor.handle_input(id, &bytes, now, &mut store, &mut application)
                    }
                    Input::Disconnected => acceptor.close_connection(id),
                }
            }
            let has_backlog = acceptor.poll(now, &mut store, |id| {
                writers[&id].get_unsent_bytes() < WRITABLE_BYTES_MAX
            });
            let records = store.take_records();
            if let Some(journal) = &mut journal {
                journal
                    .append_records(&records)
                    .map_err(GatewayError::from_action(&write_action))?;
            }
            acceptor.take_output(|id, output, is_closed| {
                writers[&id].queue_output(output);
                if is_closed {
                    writers.remove(&id);
                }
            });
            for (&id, _) in writers
                .iter()
                .filter(|(_, writer)| writer.get_unsent_bytes() > OUTPUT_BYTES_MAX)
            {
                tracing::warn!(
                    connection = id,
                    "closing a connection that does not read its output"
                );
                acceptor.close_connection(id);
            }
            let is_busy = has_backlog || !received_inputs.is_empty();
            application.poll(
                &mut store,
                if is_busy {
                    Duration::ZERO
                } else {
                    TIMER_INTERVAL
                },
            )?;
        }
    }
}
