//! A client that ignores its quota and the replicas' refusals.

use std::time::{Duration, Instant};

use kestrel_book::{ClientOrderId, NewOrder, Operation, Price, Quantity, Side};
use kestrel_config::{ClusterConfig, ClusterDirectory};
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{MacKey, SecretKey, Signer};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader, Submission};
use kestrel_protocol::ids::{ClientId, Epoch, ReplicaId, RequestNumber, SessionId, View};
use kestrel_protocol::message::client::{Attach, FromReplica, RouteId, ToClient, ToReplica};
use kestrel_protocol::nonce::NonceGenerator;
use kestrel_protocol::quota::Resource;
use kestrel_protocol::request::{Action, Request};
use kestrel_transport::{BlockingLink, Target};

use super::load::CLIENT_COUNT;

/// The key after the gateway's.
pub(super) const LYING_CLIENT: ClientId = ClientId(CLIENT_COUNT + 1);
const LOG_QUOTA: u64 = 1 << 20;
const CONNECT_TIMEOUT: Duration = Duration::from_millis(200);
/// How long each link is read after each envelope. With seven links, a flood offers several times `LOG_QUOTA`.
const READ_DURATION: Duration = Duration::from_micros(200);
const SETUP_DURATION: Duration = Duration::from_millis(100);
/// On a busy machine, the planned time may not suffice to set the quota or to exceed it. Each step then continues for at
/// most this long, which also bounds it while the cluster has no quorum.
const EXTENSION_MAX: Duration = Duration::from_secs(5);
/// The orders that fill one page of `ListOrders`.
const ORDER_COUNT: u64 = 20;

/// The links of one key to the replicas that answer.
struct RawClient<'a> {
    config: &'a ClusterConfig,
    id: ClientId,
    key: SecretKey,
    mac_keys: Vec<MacKey>,
    links: Vec<BlockingLink>,
    view: View,
    reply_count: usize,
    refusal_count: usize,
}

impl<'a> RawClient<'a> {
    fn connect(config: &'a ClusterConfig, id: ClientId, key: SecretKey) -> Self {
        let cluster = &config.cluster;
        let mut mac_keys = Vec::new();
        let mut links = Vec::new();
        for replica in cluster.iter_replicas() {
            let replica_key = cluster.genesis.members[replica.to_index()].replica_key;
            let secret = key
                .derive_shared_secret(&replica_key)
                .expect("the lab generates valid keys");
            let mac_key = cluster.derive_mac_key(&secret, id, replica);

            let address = config.replica_addresses[replica.to_index()].clone().into();
            let target = Target::Replica { key: replica_key };
            if let Ok(mut link) = BlockingLink::connect(
                address,
                target,
                cluster.id,
                Instant::now() + CONNECT_TIMEOUT,
            ) {
                let attach = Attach::new(id, RouteId::Direct, &mac_key, link.get_id());
                _ = link.queue_frame(&codec::encode(&ToReplica::Attach(attach)));
                links.push(link);
            }
            mac_keys.push(mac_key);
        }
        Self {
            config,
            id,
            key,
            mac_keys,
            links,
            view: View(0),
            reply_count: 0,
            refusal_count: 0,
        }
    }

    /// Sends every replica new envelopes with `body`, for `duration` and then until `has_effect` or [`EXTENSION_MAX`].
    fn repeat_body(&mut self, body: &[u8], duration: Duration, has_effect: fn(&Self) -> bool) {
        let end = Instant::now() + duration;
        let get_end = |client: &Self| {
            if has_effect(client) {
                end
            } else {
                end + EXTENSION_MAX
            }
        };
        let mut nonces = NonceGenerator::default();
        while Instant::now() < get_end(self) && !self.links.is_empty() {
            let header = EnvelopeHeader {
                client: self.id,
                nonce: nonces
                    .generate_nonce(self.view, kestrel_protocol::crypto::generate_random()),
                needs_receipt: false,
            };
            let envelope = Envelope::sign(
                header,
                body.to_vec().into(),
                &self.config.cluster,
                &self.key,
            );
            let macs = self
                .mac_keys
                .iter()
                .map(|key| envelope.compute_mac(key))
                .collect();
            let frame = codec::encode(&ToReplica::Submit {
                view: self.view,
                hints: Default::default(),
                submission: Submission::new(envelope, macs),
            });

            for index in 0..self.links.len() {
                _ = self.links[index].queue_frame(&frame);
                self.read_link(index);
            }
        }
    }

    fn read_link(&mut self, index: usize) {
        let deadline = Instant::now() + READ_DURATION;
        while let Ok(frame) = self.links[index].receive_frame(deadline) {
            match codec::decode(&frame) {
                Ok(FromReplica::Message {
                    message: ToClient::View(view),
                    ..
                }) => self.view = view,
                Ok(FromReplica::Message {
                    message: ToClient::RetryLater { .. },
                    ..
                }) => self.refusal_count += 1,
                Ok(FromReplica::Reply { .. }) => self.reply_count += 1,
                _ => {}
            }
        }
    }
}

/// Returns a request in the first epoch of session 0, which acknowledges nothing. It can be repeated.
fn encode_request(number: u64, action: Action<'_>) -> Vec<u8> {
    codec::encode(&Request {
        session: SessionId(0).into(),
        epoch: Epoch(1),
        number: RequestNumber(number),
        acknowledged_through: RequestNumber(0),
        expiry: None,
        action,
    })
}

/// Returns a body that caches one page of orders, and then asks for it thousands of times.
fn create_amplifying_body() -> Vec<u8> {
    let symbol = "LIAR".parse().expect("the name is ASCII");
    let mut body = encode_request(0, Action::Open { nonce: 1 });
    for number in 1..=ORDER_COUNT {
        let id = ClientOrderId(u64::MAX - number);
        let order = NewOrder::new(id, symbol, Side::Sell, Some(Price::MAX), Quantity(1 << 40));
        body.extend(encode_request(
            number,
            Action::Execute(&codec::encode(&Operation::New(order))),
        ));
    }

    let listing = codec::encode(&Operation::ListOrders { start: None });
    body.extend(encode_request(ORDER_COUNT + 1, Action::Execute(&listing)));
    body.extend(encode_request(ORDER_COUNT + 1, Action::Void).repeat(4500));
    body
}

/// Has the client's firm set its quota, and then floods the replicas for `duration` and until they refuse it. Returns the
/// number of refusals.
pub(super) fn flood_replicas(
    directory: &ClusterDirectory,
    is_amplifying: bool,
    duration: Duration,
) -> anyhow::Result<usize> {
    let config = directory.load_config()?;
    let firm = ReplicaId((LYING_CLIENT.0 as usize % config.cluster.get_replica_count()) as u16);
    let set_quota = codec::encode(&AdminOperation::SetClientQuota {
        client: LYING_CLIENT,
        resource: Resource::LogBytesPerSecond,
        value: LOG_QUOTA,
    });
    let setup = [
        encode_request(0, Action::Open { nonce: 1 }),
        encode_request(1, Action::Administer(&set_quota)),
    ];
    let firm_key = directory.load_firm_key(&config, firm)?;
    RawClient::connect(&config, ClientId::from_firm(firm), firm_key).repeat_body(
        &setup.concat(),
        SETUP_DURATION,
        |firm| firm.reply_count > 0,
    );

    let body = if is_amplifying {
        create_amplifying_body()
    } else {
        // The number is far ahead of the session's, so nothing executes.
        encode_request(1 << 20, Action::Execute(&[0; 240])).repeat(120)
    };
    let key = directory.load_client_key(&config, LYING_CLIENT)?;
    let mut client = RawClient::connect(&config, LYING_CLIENT, key);
    client.repeat_body(&body, duration, |client| client.refusal_count > 0);
    Ok(client.refusal_count)
}
