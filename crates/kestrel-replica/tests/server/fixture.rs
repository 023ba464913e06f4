//! A four-replica cluster in a temporary directory, and a client for it.

use std::io::{Read, Write};
use std::net::TcpStream;
use std::sync::Arc;
use std::thread;
use std::time::{Duration, Instant};

use kestrel_book::{Book, ClientOrderId, NewOrder, Operation, Quantity, Side};
use kestrel_client::{
    Acknowledgement, Client, ClientId, Endpoints, Options, Response, Session, SessionId,
};
use kestrel_config::{
    ClusterConfig, ClusterDirectory, DevelopmentOptions, create_development_cluster,
    find_free_ports,
};
use kestrel_protocol::ids::ReplicaId;
use kestrel_replica::{Server, ServerError, ServerOptions};
use kestrel_storage::{RealDisk, StorageOptions, Store};
use tempfile::TempDir;

pub const REPLICA_COUNT: u16 = 4;
pub const TIMEOUT: Duration = Duration::from_secs(60);

pub struct Fixture {
    pub servers: Vec<Option<Server>>,
    pub config: ClusterConfig,
    pub directory: ClusterDirectory,
    _root: TempDir,
}

impl Fixture {
    /// Starts every replica, with the options that `adjust` leaves.
    pub fn start(mut adjust: impl FnMut(&mut ServerOptions)) -> Self {
        let root = tempfile::tempdir().unwrap();
        let directory = ClusterDirectory::new(root.path());
        let base_port = find_free_ports(2 * REPLICA_COUNT).unwrap();
        let options = DevelopmentOptions {
            replica_count: REPLICA_COUNT.into(),
            client_count: 2,
            base_port,
            metrics_base_port: Some(base_port + REPLICA_COUNT),
            ..DevelopmentOptions::default()
        };
        let config = create_development_cluster(&directory, &options, |cluster, id, path| {
            Ok(Store::new(
                Arc::new(RealDisk::new(path)),
                cluster.clone(),
                id,
                StorageOptions::default(),
            )
            .initialize()?)
        });
        let mut fixture = Self {
            servers: Vec::new(),
            config: config.unwrap(),
            directory,
            _root: root,
        };
        fixture.servers = (0..REPLICA_COUNT)
            .map(|id| Some(fixture.start_server(id, &mut adjust).unwrap()))
            .collect();
        fixture
    }

    pub fn start_server(
        &self,
        id: u16,
        adjust: impl FnOnce(&mut ServerOptions),
    ) -> Result<Server, ServerError> {
        let settings = self.directory.load_settings(ReplicaId(id))?;
        let mut options = ServerOptions::load(&self.directory, ReplicaId(id), &settings)?;
        adjust(&mut options);
        Server::start::<Book>(options)
    }

    pub fn get_server(&self, id: u16) -> &Server {
        self.servers[usize::from(id)].as_ref().unwrap()
    }

    pub async fn open_session(&self) -> (Client, Session) {
        let key = Arc::new(
            self.directory
                .load_client_key(&self.config, ClientId(0))
                .unwrap(),
        );
        let options = Options {
            request_timeout: TIMEOUT,
            ..Options::default()
        };
        let client = Client::connect(
            Endpoints::from_config(&self.config),
            ClientId(0),
            key,
            options,
        )
        .unwrap();
        let session = client
            .open_session(SessionId(1), Acknowledgement::OnDelivery)
            .await
            .unwrap();
        (client, session)
    }
}

/// Sends a limit order for 10 at 100.
pub async fn send_order(session: &Session, side: Side) -> Response {
    let id = ClientOrderId(session.get_next_number().0);
    let order = NewOrder::new(
        id,
        "ACME".parse().unwrap(),
        side,
        Some("100".parse().unwrap()),
        Quantity(10),
    );
    session.execute(&Operation::New(order)).await.unwrap()
}

pub fn wait_until(description: &str, mut is_done: impl FnMut() -> bool) {
    let deadline = Instant::now() + TIMEOUT;
    while !is_done() {
        assert!(
            Instant::now() < deadline,
            "timed out waiting until {description}"
        );
        thread::sleep(Duration::from_millis(5));
    }
}

pub fn send_http_request(fixture: &Fixture, id: u16, path: &str) -> String {
    let address = fixture
        .directory
        .load_settings(ReplicaId(id))
        .unwrap()
        .metrics_address
        .unwrap();
    let (mut stream, mut response) = (TcpStream::connect(address).unwrap(), String::new());
    stream
        .write_all(format!("GET {path} HTTP/1.0\r\n\r\n").as_bytes())
        .unwrap();
    stream.read_to_string(&mut response).unwrap();
    response
}
