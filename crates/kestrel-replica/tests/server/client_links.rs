//! What a replica does with unauthenticated, invalid and excessive input on a client link.

use std::cell::Cell;
use std::time::{Duration, Instant};

use bytes::Bytes;
use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Side};
use kestrel_node::node::Timing;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Domain, Mac, MacKey, SecretKey, Signer};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader, Submission};
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, RequestNumber, SessionId, View};
use kestrel_protocol::message::client::{
    Attach, AttachError, FromReplica, RouteId, ToClient, ToReplica,
};
use kestrel_protocol::request::{Action, Request};
use kestrel_protocol::status::ReplicaState;
use kestrel_transport::{Dialer, Link, LinkError, Target};
use mio::{Events, Poll, Token};

use crate::fixture::{Fixture, REPLICA_COUNT, TIMEOUT, send_order, wait_until};

const CLIENT: ClientId = ClientId(1);
const REPLICA: ReplicaId = ReplicaId(1);

/// A link to a replica on which the test writes the frames of [`CLIENT`] itself.
pub struct RawClient<'a> {
    fixture: &'a Fixture,
    poll: Poll,
    dialer: Dialer,
    key: SecretKey,
    mac_key: MacKey,
}

impl<'a> RawClient<'a> {
    pub fn connect(fixture: &'a Fixture) -> Self {
        Self::connect_to(fixture, REPLICA)
    }

    pub fn connect_to(fixture: &'a Fixture, replica: ReplicaId) -> Self {
        let cluster = &fixture.config.cluster;
        let replica_key = cluster.get_replica_key(replica).unwrap();
        let address = fixture.config.replica_addresses[replica.to_index()]
            .resolve()
            .unwrap();
        let dialer = Dialer::new(
            address,
            Target::Replica { key: replica_key },
            cluster.id,
            Token(0),
        );
        let key = fixture
            .directory
            .load_client_key(&fixture.config, CLIENT)
            .unwrap();
        let mac_key = cluster.derive_mac_key(
            &key.derive_shared_secret(&replica_key).unwrap(),
            CLIENT,
            replica,
        );
        let mut client = Self {
            fixture,
            poll: Poll::new().unwrap(),
            dialer,
            key,
            mac_key,
        };
        wait_until("the link is established", || {
            client.poll_events();
            client.dialer.is_connected()
        });
        client
    }

    fn poll_events(&mut self) {
        let mut events = Events::with_capacity(4);
        self.poll
            .poll(&mut events, Some(Duration::from_millis(1)))
            .unwrap();
        events
            .iter()
            .for_each(|event| self.dialer.handle_event(event));
        self.dialer.poll(self.poll.registry(), Instant::now());
    }

    fn get_link(&mut self) -> &mut Link {
        self.dialer.get_link().unwrap()
    }

    fn send(&mut self, frame: &ToReplica) {
        self.get_link().queue_message(frame).unwrap();
    }

    pub fn send_now(&mut self, frame: &ToReplica) {
        self.send(frame);
        self.get_link().flush().unwrap();
    }

    /// Returns the replica's answer.
    fn attach_by_route(&mut self, route: RouteId) -> Result<(), AttachError> {
        let link_id = *self.get_link().get_id();
        self.send(&ToReplica::Attach(Attach::new(
            CLIENT,
            route,
            &self.mac_key,
            &link_id,
        )));
        let answer = Cell::new(None);
        self.receive(|frame| {
            if let FromReplica::AttachAnswer { result, .. } = frame {
                answer.set(Some(*result));
            }
            answer.get().is_some()
        })
        .unwrap();
        answer.get().unwrap()
    }

    /// Flushes, and reads until a frame satisfies `is_expected`.
    fn receive(&mut self, is_expected: impl Fn(&FromReplica) -> bool) -> Result<(), LinkError> {
        let deadline = Instant::now() + TIMEOUT;
        while Instant::now() < deadline {
            self.get_link().flush()?;
            while let Some(frame) = self.get_link().receive_frame()? {
                if is_expected(&codec::decode(frame).unwrap()) {
                    return Ok(());
                }
            }
            self.poll_events();
        }
        panic!("the expected frame did not arrive within {TIMEOUT:?}");
    }

    pub fn attach(&mut self) {
        let link_id = *self.get_link().get_id();
        self.send(&ToReplica::Attach(Attach::new(
            CLIENT,
            RouteId::Direct,
            &self.mac_key,
            &link_id,
        )));
        self.receive(|frame| {
            matches!(
                frame,
                FromReplica::Message {
                    message: ToClient::View(_),
                    ..
                }
            )
        })
        .unwrap();
    }

    /// Returns an envelope with one acknowledgement, signed by `key`.
    pub fn create_submit(&self, key: &SecretKey) -> ToReplica {
        self.create_submit_with(key, encode_request(0, Action::Acknowledge))
    }

    /// Returns an envelope for a view that [`REPLICA`] leads.
    fn create_submit_with(&self, key: &SecretKey, body: Vec<u8>) -> ToReplica {
        ToReplica::Submit {
            view: View(REPLICA.0.into()),
            hints: Default::default(),
            submission: self.create_submission(key, 1, body),
        }
    }

    pub fn create_acknowledgement(&self, nonce: u64) -> Submission {
        self.create_submission(&self.key, nonce, encode_request(0, Action::Acknowledge))
    }

    /// Returns an envelope with valid MACs.
    fn create_submission(&self, key: &SecretKey, nonce: u64, body: Vec<u8>) -> Submission {
        let cluster = &self.fixture.config.cluster;
        let header = EnvelopeHeader {
            client: CLIENT,
            nonce,
            needs_receipt: false,
        };
        let envelope = Envelope::sign(header, body.into(), cluster, key);
        let macs = cluster.iter_replicas().map(|id| {
            let secret = self
                .key
                .derive_shared_secret(&cluster.get_replica_key(id).unwrap())
                .unwrap();
            envelope.compute_mac(&cluster.derive_mac_key(&secret, CLIENT, id))
        });
        Submission::new(envelope.clone(), macs.collect())
    }

    /// Returns once the replica has handled the earlier frames and counted a rejection with `reason`.
    fn expect_rejection(&mut self, reason: &str) {
        self.send(&ToReplica::StatusRequest);
        self.receive(|frame| matches!(frame, FromReplica::Status(_)))
            .unwrap();
        let series = format!("kestrel_rejections_total{{source=\"client\",reason=\"{reason}\"}}");
        wait_until(&series, || {
            self.fixture
                .get_server(REPLICA.0)
                .encode_metrics()
                .contains(&series)
        });
    }
}

/// Returns a request in the first epoch of session 1, which acknowledges nothing.
fn encode_request(number: u64, action: Action<'_>) -> Vec<u8> {
    codec::encode(&Request {
        session: SessionId(1).into(),
        epoch: Epoch(1),
        number: RequestNumber(number),
        acknowledged_through: RequestNumber(0),
        expiry: None,
        action,
    })
}

/// Starts replicas with one client thread that never time a view out, and waits until all are active in one. A view change would drop the
/// envelopes of a raw client, which does not resend them.
fn start_in_fixed_view() -> Fixture {
    let fixture = Fixture::start(|options| {
        let timeout = 60 * TIMEOUT;
        options.timing = Timing {
            silence_timeout: timeout,
            primary_silence_timeout_min: timeout,
            progress_timeout: timeout,
            rotation_interval: timeout,
            lateness_limit: timeout,
            ..options.timing
        };
        options.client_thread_count = 1;
    });
    wait_until("all replicas are active in one view", || {
        let view = fixture.get_server(0).get_status().view;
        let mut statuses = (0..REPLICA_COUNT).map(|id| fixture.get_server(id).get_status());
        statuses.all(|status| status.state == ReplicaState::Active && status.view == view)
    });
    fixture
}

fn is_refusal(frame: &FromReplica) -> bool {
    matches!(
        frame,
        FromReplica::Message {
            message: ToClient::RetryLater { .. },
            ..
        }
    )
}

#[test]
fn attach_needs_the_mac_of_this_link_and_route() {
    let fixture = Fixture::start(|_| ());
    let mut client = RawClient::connect(&fixture);
    let link_id = *client.get_link().get_id();
    let valid = Attach::new(CLIENT, RouteId::Relay(0), &client.mac_key, &link_id);
    for attach in [
        Attach {
            mac: Mac::default(),
            ..valid
        },
        Attach {
            route: RouteId::Direct,
            ..valid
        },
        Attach::new(CLIENT, RouteId::Direct, &client.mac_key, &[0; 32]),
    ] {
        client.send(&ToReplica::Attach(attach));
        let result = Err(AttachError::UnknownClient);
        client
            .receive(|frame| {
                *frame
                    == FromReplica::AttachAnswer {
                        attach,
                        result,
                        is_revoked: false,
                    }
            })
            .unwrap();
    }
    client.attach();
}

#[test]
fn submission_without_an_attach_is_rejected() {
    let fixture = Fixture::start(|_| ());
    let mut client = RawClient::connect(&fixture);
    client.send(&client.create_submit(&client.key));
    client.expect_rejection("unknown_client");
}

#[test]
fn invalid_signature_suspends_the_client_and_keeps_the_link() {
    let fixture = Fixture::start(|_| ());
    let mut client = RawClient::connect(&fixture);
    client.attach();
    let submit = client.create_submit(&SecretKey::from_seed(&[1; 32]));
    (0..100).for_each(|_| client.send(&submit));
    client.receive(is_refusal).unwrap();
    client.expect_rejection("invalid_signature");
}

#[test]
fn malformed_frame_closes_only_its_link() {
    let fixture = Fixture::start(|_| ());
    let (mut client, mut other_client) =
        (RawClient::connect(&fixture), RawClient::connect(&fixture));
    client.get_link().queue_frame(&[0xff; 100]).unwrap();
    assert!(client.receive(|_| false).is_err());
    other_client.attach();
}

#[tokio::test]
async fn flood_is_refused_and_other_clients_are_served() {
    let fixture = Fixture::start(|_| ());
    let mut client = RawClient::connect(&fixture);
    client.attach();
    let submit = client.create_submit(&client.key);
    // An empty stream request costs the client thread little, so these exhaust the budget however slow the machine is.
    let stream_request = ToReplica::Stream {
        client: CLIENT,
        request: Bytes::new(),
        mac: client.mac_key.compute_mac(Domain::FromClient, &[&[]]),
    };
    for _ in 0..2000 {
        (0..15).for_each(|_| client.send(&stream_request));
        client.send(&submit);
    }
    client.receive(is_refusal).unwrap();
    let (_client, session) = fixture.open_session().await;
    assert!(
        send_order(&session, Side::Buy)
            .await
            .get_order_result()
            .is_ok()
    );
}

#[test]
fn links_without_a_key_share_one_budget() {
    let fixture = Fixture::start(|options| options.client_thread_count = 1);
    let mut links = Vec::from_iter((0..4).map(|_| RawClient::connect(&fixture)));
    let mut client = RawClient::connect(&fixture);
    let start_time = Instant::now();
    for link in &mut links {
        (0..500).for_each(|_| link.send(&ToReplica::Detach { client: CLIENT }));
        link.send_now(&ToReplica::StatusRequest);
    }

    client.attach();
    for link in &mut links {
        link.receive(|frame| matches!(frame, FromReplica::Status(_)))
            .unwrap();
    }
    // A thread reads 2,000 such frames per second, after a burst of 200.
    assert!(start_time.elapsed() > Duration::from_millis(850));
}

#[test]
fn relay_that_collects_attaches_displaces_only_its_own_route() {
    let fixture = Fixture::start(|options| options.client_thread_count = 1);
    let mut links = Vec::from_iter((0..300).map(|_| RawClient::connect(&fixture)));
    let answers = Vec::from_iter(
        links
            .iter_mut()
            .map(|link| link.attach_by_route(RouteId::Relay(0))),
    );
    assert!(answers[..4].iter().all(Result::is_ok));
    assert!(
        answers[4..]
            .iter()
            .all(|answer| *answer == Err(AttachError::TooManyLinks))
    );

    for route in [RouteId::Direct, RouteId::Relay(1)] {
        assert_eq!(RawClient::connect(&fixture).attach_by_route(route), Ok(()));
    }
}

/// Returns a body that caches one page of 20 orders, and then asks for it 4,500 times.
fn create_amplifying_body() -> Vec<u8> {
    let mut body = encode_request(0, Action::Open { nonce: 1 });
    for number in 1..=20 {
        let id = ClientOrderId(u64::MAX - number);
        let order = NewOrder::new(
            id,
            "ACME".parse().unwrap(),
            Side::Sell,
            Some(Price::MAX),
            Quantity(1 << 40),
        );
        body.extend(encode_request(
            number,
            Action::Execute(&codec::encode(&Operation::New(order))),
        ));
    }
    let listing = codec::encode(&Operation::ListOrders { start: None });
    body.extend(encode_request(21, Action::Execute(&listing)));
    body.extend(encode_request(21, Action::Void).repeat(4500));
    body
}

#[tokio::test]
async fn large_reply_is_copied_to_only_a_few_of_its_clients_links() {
    const LINK_COUNT: usize = 64;
    /// The engine answers an envelope with about 16 times its size in cached results.
    const REPLY_BYTES_MIN: usize = 500_000;
    const COPIED_BYTES_MAX: usize = 4 << 20;

    let fixture = start_in_fixed_view();
    let (_client, session) = fixture.open_session().await;
    let mut links = Vec::from_iter((0..LINK_COUNT).map(|_| RawClient::connect(&fixture)));
    links.iter_mut().for_each(RawClient::attach);

    // As a backup, the replica forwards the envelope.
    let mut submit = links[0].create_submit_with(&links[0].key, create_amplifying_body());
    let is_large_reply = |frame: &FromReplica| matches!(frame, FromReplica::Reply { body, .. } if body.len() > REPLY_BYTES_MIN);
    if let ToReplica::Submit { view, .. } = &mut submit {
        *view = fixture.get_server(REPLICA.0).get_status().view;
    }
    links[0].send(&submit);
    links[0].receive(is_large_reply).unwrap();

    let copy_count = Cell::new(0);
    for link in &mut links[1..] {
        link.send(&ToReplica::StatusRequest);
        link.receive(|frame| {
            copy_count.set(copy_count.get() + usize::from(is_large_reply(frame)));
            matches!(frame, FromReplica::Status(_))
        })
        .unwrap();
    }
    assert!(
        copy_count.get() * REPLY_BYTES_MIN <= COPIED_BYTES_MAX,
        "{} copies",
        copy_count.get()
    );
    assert!(
        send_order(&session, Side::Buy)
            .await
            .get_order_result()
            .is_ok()
    );
}

#[test]
fn answers_go_only_to_the_process_that_has_sent_the_envelope() {
    let fixture = start_in_fixed_view();
    let mut links = Vec::from_iter((0..3).map(|_| RawClient::connect(&fixture)));
    links.iter_mut().for_each(RawClient::attach);
    let is_local_commit = |frame: &FromReplica| {
        matches!(
            frame,
            FromReplica::Message {
                message: ToClient::LocalCommit(_),
                ..
            }
        )
    };
    let count_answers = |link: &mut RawClient| {
        let answer_count = Cell::new(0);
        link.send(&ToReplica::StatusRequest);
        link.receive(|frame| {
            let is_answer = is_local_commit(frame) || matches!(frame, FromReplica::Reply { .. });
            answer_count.set(answer_count.get() + usize::from(is_answer));
            matches!(frame, FromReplica::Status(_))
        })
        .unwrap();
        answer_count.get()
    };
    let complete_envelope = |link: &mut RawClient, nonce| {
        link.send(&ToReplica::Submit {
            view: fixture.get_server(REPLICA.0).get_status().view,
            hints: Default::default(),
            submission: link.create_acknowledgement(nonce),
        });
        link.receive(is_local_commit).unwrap();
    };

    for (series, link) in (0..).zip(&mut links) {
        count_answers(link);
        complete_envelope(link, series << 20);
    }
    links.iter_mut().for_each(|link| _ = count_answers(link));
    complete_envelope(&mut links[0], 1);
    assert_eq!(Vec::from_iter(links.iter_mut().map(count_answers)), [0; 3]);
}
