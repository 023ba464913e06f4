//! The preface and the Noise handshake that turn a TCP connection into a [`Link`].
//!
//! The initiator sends the preface, which is also the Noise prologue, and the first handshake message. The responder
//! sends the second. The initiator then sends an empty transport record. The responder accepts the link only on that
//! record, which depends on its own ephemeral key, so a replayed handshake never displaces a live link.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::codec::WIRE_VERSION;
use kestrel_protocol::crypto::{Digest, PublicKey, SecretKey};
use kestrel_protocol::ids::ReplicaId;
use snow::{Builder, HandshakeState};

use crate::error::LinkError;
use crate::link::{Link, LinkLimits, TAG_BYTES};
use crate::socket::Socket;

/// Time allowed for connecting and the handshake. It covers one lost SYN, which the kernel repeats after 1 s.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

const MAGIC: &[u8; 4] = b"KSTL";
/// The magic bytes, the wire version, the link kind, the initiator's replica id and the cluster id.
const PREFACE_BYTES: usize = 4 + 2 + 1 + 2 + 32;
/// An ephemeral key and the tag of an empty payload.
const HANDSHAKE_MESSAGE_BYTES: usize = 32 + TAG_BYTES;

const KIND_PEER: u8 = 1;
const KIND_CLIENT: u8 = 2;
const KIND_RELAY: u8 = 3;

/// What a [`crate::Dialer`] connects to.
#[derive(Clone)]
pub enum Target {
    /// A replica, dialed by another replica. Both ends are authenticated.
    Peer {
        key: PublicKey,
        local_id: ReplicaId,
        local_key: Arc<SecretKey>,
    },
    /// A replica, dialed by a client or a relay. Only the replica is authenticated.
    Replica { key: PublicKey },
    /// A relay, dialed by a client. The link is encrypted, and neither end is authenticated.
    Relay,
}

/// What a [`crate::Listener`] answers as.
#[derive(Clone)]
pub enum Identity {
    /// Accepts clients, relays and the replicas with `replica_keys`, which is indexed by replica id.
    Replica {
        key: Arc<SecretKey>,
        replica_keys: Vec<PublicKey>,
    },
    Relay,
}

fn create_builder(kind: u8, preface: &[u8]) -> Result<Builder<'_>, snow::Error> {
    let protocol_name = match kind {
        KIND_PEER => "Noise_KK_25519_AESGCM_SHA256",
        KIND_CLIENT => "Noise_NK_25519_AESGCM_SHA256",
        _ => "Noise_NN_25519_AESGCM_SHA256",
    };
    Builder::new(protocol_name.parse()?).prologue(preface)
}

/// The initiator's side of a handshake in progress.
pub(crate) struct Initiator {
    pub socket: Socket,
    noise: HandshakeState,
    limits: LinkLimits,
}

impl Initiator {
    pub fn start(
        mut socket: Socket,
        target: &Target,
        cluster_id: &Digest,
    ) -> Result<Self, LinkError> {
        let (kind, sender, limits) = match target {
            Target::Peer { local_id, .. } => (KIND_PEER, local_id.0, LinkLimits::PEER),
            Target::Replica { .. } => (KIND_CLIENT, 0, LinkLimits::CLIENT_END),
            Target::Relay => (KIND_RELAY, 0, LinkLimits::CLIENT_END),
        };
        let preface = [
            &MAGIC[..],
            &WIRE_VERSION.to_le_bytes(),
            &[kind],
            &sender.to_le_bytes(),
            &cluster_id.0,
        ]
        .concat();
        let builder = create_builder(kind, &preface)?;
        let builder = match target {
            Target::Peer { key, local_key, .. } => builder
                .remote_public_key(&key.exchange)?
                .local_private_key(local_key.get_exchange_secret())?,
            Target::Replica { key } => builder.remote_public_key(&key.exchange)?,
            Target::Relay => builder,
        };
        let mut noise = builder.build_initiator()?;
        socket.output.append(&preface);
        socket.queue_record(HANDSHAKE_MESSAGE_BYTES, |message| {
            noise.write_message(&[], message)
        })?;
        Ok(Self {
            socket,
            noise,
            limits,
        })
    }

    /// Continues the handshake, and returns whether [`Self::finish`] may be called.
    pub fn advance(&mut self) -> Result<bool, LinkError> {
        self.socket.write()?;
        match self.socket.receive_record() {
            Ok(Some(message)) => self
                .noise
                .read_message(message, &mut [])
                .map(|_| true)
                .map_err(Into::into),
            Ok(None) => Ok(false),
            Err(LinkError::Closed) => Err(LinkError::HandshakeRefused),
            Err(error) => Err(error),
        }
    }

    pub fn finish(self) -> Result<Link, LinkError> {
        let mut link = Link::new(self.socket, self.noise, None, self.limits)?;
        link.send_confirmation()?;
        Ok(link)
    }
}

/// Returns `None` until the preface and the first handshake message have arrived on `socket`. Then queues the
/// answer, and returns the finished handshake and the replica that the initiator claims to be.
pub(crate) fn respond(
    socket: &mut Socket,
    identity: &Identity,
    cluster_id: &Digest,
) -> Result<Option<(HandshakeState, Option<ReplicaId>)>, LinkError> {
    // The smallest first message is the ephemeral key alone.
    while socket.input.len() < PREFACE_BYTES + 2 + 32 {
        if !socket.read()? {
            return Ok(None);
        }
    }
    let (preface, _) = socket
        .input
        .get_data()
        .split_first_chunk::<PREFACE_BYTES>()
        .expect("the length is checked");
    let preface = *preface;
    let (kind, sender) = parse_preface(&preface, cluster_id)?;
    let message_bytes = if kind == KIND_RELAY {
        32
    } else {
        HANDSHAKE_MESSAGE_BYTES
    };
    while socket.input.len() < PREFACE_BYTES + 2 + message_bytes {
        if !socket.read()? {
            return Ok(None);
        }
    }
    let builder = create_builder(kind, &preface)?;
    let builder = match (kind, identity) {
        (KIND_PEER, Identity::Replica { key, replica_keys }) => {
            let sender_key = replica_keys
                .get(sender.to_index())
                .ok_or(LinkError::Preface("unknown replica id"))?;
            builder
                .local_private_key(key.get_exchange_secret())?
                .remote_public_key(&sender_key.exchange)?
        }
        (KIND_CLIENT, Identity::Replica { key, .. }) => {
            builder.local_private_key(key.get_exchange_secret())?
        }
        (KIND_RELAY, Identity::Relay) => builder,
        _ => return Err(LinkError::Preface("this port does not serve the link kind")),
    };
    let mut noise = builder.build_responder()?;
    let (header, message) =
        socket.input.consume(PREFACE_BYTES + 2 + message_bytes)[PREFACE_BYTES..].split_at(2);
    if header != (message_bytes as u16).to_be_bytes() {
        return Err(LinkError::Preface("wrong handshake message length"));
    }
    noise.read_message(message, &mut [])?;
    socket.queue_record(HANDSHAKE_MESSAGE_BYTES, |message| {
        noise.write_message(&[], message)
    })?;
    socket.write()?;
    Ok(Some((noise, (kind == KIND_PEER).then_some(sender))))
}

/// Returns the link kind and the initiator's replica id.
fn parse_preface(
    preface: &[u8; PREFACE_BYTES],
    cluster_id: &Digest,
) -> Result<(u8, ReplicaId), LinkError> {
    if !preface.starts_with(MAGIC) {
        Err(LinkError::Preface("not the Kestrel protocol"))
    } else if preface[4..6] != WIRE_VERSION.to_le_bytes() {
        Err(LinkError::Preface("different wire version"))
    } else if !preface.ends_with(&cluster_id.0) {
        Err(LinkError::Preface("different cluster id"))
    } else {
        Ok((
            preface[6],
            ReplicaId(u16::from_le_bytes([preface[7], preface[8]])),
        ))
    }
}
