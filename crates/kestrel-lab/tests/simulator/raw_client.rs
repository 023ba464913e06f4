//! Envelopes that a test writes itself.

use kestrel_lab::simulator::{Endpoint, Packet, Payload, World, create_client_key};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Signer;
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader, Submission};
use kestrel_protocol::ids::{ClientId, Epoch, RequestNumber, SessionId};
use kestrel_protocol::message::client::ToReplica;
use kestrel_protocol::nonce::NonceGenerator;
use kestrel_protocol::request::{Action, Request};

/// Returns a request in the first epoch of a session that no simulated client uses. It acknowledges nothing.
pub fn encode_request(number: u64, action: Action<'_>) -> Vec<u8> {
    codec::encode(&Request {
        session: SessionId(9).into(),
        epoch: Epoch(1),
        number: RequestNumber(number),
        acknowledged_through: RequestNumber(0),
        expiry: None,
        action,
    })
}

pub fn encode_open() -> Vec<u8> {
    encode_request(0, Action::Open { nonce: 1 })
}

/// Returns 30 KB of well-formed requests, which are refused because their session is not open.
pub fn create_filler() -> Vec<u8> {
    encode_request(1, Action::Execute(&[0; 240])).repeat(120)
}

pub fn create_submission(world: &World, client: ClientId, nonce: u64, body: Vec<u8>) -> Submission {
    let cluster = world.get_cluster();
    let key = create_client_key(client);
    let header = EnvelopeHeader {
        client,
        nonce,
        needs_receipt: false,
    };
    let envelope = Envelope::sign(header, body.into(), cluster, &key);
    attach_macs(world, envelope)
}

pub fn attach_macs(world: &World, envelope: Envelope) -> Submission {
    let (cluster, client) = (world.get_cluster(), envelope.get_client());
    let key = create_client_key(client);
    let macs = cluster.iter_replicas().map(|id| {
        let secret = key
            .derive_shared_secret(&cluster.get_replica_key(id).unwrap())
            .unwrap();
        envelope.compute_mac(&cluster.derive_mac_key(&secret, client, id))
    });
    Submission::new(envelope.clone(), macs.collect())
}

/// Sends `node` an envelope of `client`, over the link of client 1. Its nonce holds the view, and the time plus `node`.
pub fn send_envelope(world: &mut World, client: ClientId, node: usize, body: Vec<u8>) {
    let first_nonce = NonceGenerator::default().generate_nonce(world.get_view(), 0);
    let nonce = first_nonce + world.get_time().as_nanos() as u64 + node as u64;
    let submission = create_submission(world, client, nonce, body);
    send_submission(world, node, submission);
}

/// Sends `submission` to `node`, over the link of client 1.
pub fn send_submission(world: &mut World, node: usize, submission: Submission) {
    world.inject_packet(create_submission_packet(world, node, submission));
}

pub fn create_submission_packet(world: &World, node: usize, submission: Submission) -> Packet {
    Packet {
        source: Endpoint::Client(1),
        target: Endpoint::Node(node),
        payload: Payload::ToReplica(ToReplica::Submit {
            view: world.get_view(),
            hints: Default::default(),
            submission,
        }),
    }
}
