//! The preface and the Noise handshake that turn a TCP connection into a [`Link`].
//!
//! The initiator sends the preface, which is also the Noise prologue, and the first handshake message. The responder
//! sends the second, or a refusal. The initiator then sends an empty transport record. The responder accepts the link
//! only on that record, which depends on its own ephemeral key, so a replayed handshake never displaces a live link.
//!
//! A replica sends its link key in the handshake, and as the payload the signature by which its key in the
//! configuration certifies that. A relay does the same, with its firm's signature of the link key and the relay's address.

use std::sync::Arc;
use std::time::Duration;

use kestrel_config::Address;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec::{self, WIRE_VERSION};
use kestrel_protocol::crypto::{
    Digest, LinkKey, PublicKey, REPLICA_LINK_SCOPE, SecretKey, Signature,
};
use kestrel_protocol::ids::ReplicaId;
use snow::{Builder, HandshakeState};

use crate::error::{LinkError, Mismatch};
use crate::link::{Link, LinkLimits, TAG_BYTES};
use crate::socket::{RECORD_HEADER_BYTES, Socket};

/// Time allowed for connecting and the handshake. It covers one lost SYN, which the kernel repeats after 1 s.
pub const HANDSHAKE_TIMEOUT: Duration = Duration::from_secs(3);

const MAGIC: &[u8; 4] = b"KSTL";
/// The magic bytes and the sender's wire version. Every wire version begins its preface and its refusal with them.
pub(crate) const HEADER_BYTES: usize = MAGIC.len() + size_of::<u16>();
/// The header, the link kind, the initiator's replica id or the requested configuration, and the cluster id.
const PREFACE_BYTES: usize = HEADER_BYTES + 1 + size_of::<u16>() + size_of::<Digest>();
const KEY_BYTES: usize = 32;
/// An ephemeral key, a link key and its certificate.
const CERTIFIED_MESSAGE_BYTES: usize = 2 * KEY_BYTES + size_of::<Signature>();
/// `CERTIFIED_MESSAGE_BYTES` plus the tags of its two encrypted parts.
const HANDSHAKE_MESSAGE_BYTES_MAX: usize = CERTIFIED_MESSAGE_BYTES + 2 * TAG_BYTES;

/// The byte after the header of a refusal.
const REFUSAL_WIRE_VERSION: u8 = 1;
const REFUSAL_CLUSTER_ID: u8 = 2;
const REFUSAL_LINK_KIND: u8 = 3;
const REFUSAL_KEY: u8 = 4;
/// The byte after the header of the answer to [`LinkKind::Configuration`]. The proof follows, if it is known.
pub(crate) const ANSWER_CONFIGURATION: u8 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LinkKind {
    Peer = 1,
    Client = 2,
    Relay = 3,
    Backfill = 4,
    /// A request for one configuration, without a handshake.
    Configuration = 5,
}

impl LinkKind {
    fn from_byte(byte: u8) -> Option<Self> {
        [
            Self::Peer,
            Self::Client,
            Self::Relay,
            Self::Backfill,
            Self::Configuration,
        ]
        .into_iter()
        .find(|kind| *kind as u8 == byte)
    }

    fn create_builder<'a>(
        self,
        preface: &'a [u8],
        local_key: Option<&'a LinkKey>,
    ) -> Result<Builder<'a>, snow::Error> {
        let protocol_name = match self {
            Self::Peer | Self::Backfill => "Noise_IX_25519_AESGCM_SHA256",
            Self::Client | Self::Relay | Self::Configuration => "Noise_NX_25519_AESGCM_SHA256",
        };
        let builder = Builder::new(protocol_name.parse()?).prologue(preface)?;
        match local_key {
            Some(key) => builder.local_private_key(&key.secret),
            None => Ok(builder),
        }
    }
}

/// What a [`crate::Dialer`] connects to.
#[derive(Clone)]
pub enum Target {
    /// A replica, dialed by another replica. Both ends are authenticated.
    Peer {
        key: PublicKey,
        local_id: ReplicaId,
        local_key: Arc<SecretKey>,
    },
    /// Like [`Self::Peer`], for fetching stored events. It does not replace the link that carries consensus.
    Backfill {
        key: PublicKey,
        local_id: ReplicaId,
        local_key: Arc<SecretKey>,
    },
    /// A replica, dialed by a client or a relay. Only the replica is authenticated.
    Replica { key: PublicKey },
    /// A relay, dialed by a client. It must hold a link key that `firm_key` certifies for `address`.
    Relay {
        firm_key: PublicKey,
        address: Address,
    },
    /// A relay of a development cluster, dialed by a client. Neither end is authenticated.
    DevelopmentRelay,
}

impl Target {
    /// Returns `replica` of the latest known configuration, as a client or a relay dials it.
    ///
    /// # Panics
    /// If `replica` is not an id of `cluster`.
    pub fn from_replica(cluster: &Cluster, replica: ReplicaId) -> Self {
        let key = cluster.get_replica_key(replica);
        Self::Replica {
            key: key.expect("the replica id is in range"),
        }
    }
}

/// What a [`crate::Listener`] answers as.
#[derive(Clone)]
pub enum Identity {
    /// Accepts clients, relays and the replicas with `replica_keys`, which is indexed by replica id.
    Replica {
        key: Arc<SecretKey>,
        replica_keys: Vec<PublicKey>,
    },
    Relay {
        key: LinkKey,
    },
}

/// The key that must certify the remote end's link key, and the scope for which it must.
struct Certifier {
    key: PublicKey,
    scope: String,
    /// The error to report if the peer's key is not the expected one.
    mismatch: Mismatch,
}

impl Certifier {
    fn from_replica_key(key: PublicKey) -> Self {
        Self {
            key,
            scope: REPLICA_LINK_SCOPE.to_owned(),
            mismatch: Mismatch::Key,
        }
    }

    fn from_target(target: &Target) -> Option<Self> {
        match target {
            Target::Peer { key, .. } | Target::Backfill { key, .. } | Target::Replica { key } => {
                Some(Self::from_replica_key(*key))
            }
            Target::Relay { firm_key, address } => Some(Self {
                key: *firm_key,
                scope: address.to_string(),
                mismatch: Mismatch::RelayKey,
            }),
            Target::DevelopmentRelay => None,
        }
    }
}

/// The initiator's side of a handshake in progress.
pub(crate) struct Initiator {
    pub socket: Socket,
    noise: HandshakeState,
    certifier: Option<Certifier>,
    limits: LinkLimits,
}

impl Initiator {
    pub fn start(
        mut socket: Socket,
        target: &Target,
        cluster_id: &Digest,
    ) -> Result<Self, LinkError> {
        let (kind, sender, limits) = match target {
            Target::Peer { local_id, .. } => (LinkKind::Peer, local_id.0, LinkLimits::PEER),
            Target::Backfill { local_id, .. } => {
                (LinkKind::Backfill, local_id.0, LinkLimits::CLIENT_END)
            }
            Target::Replica { .. } => (LinkKind::Client, 0, LinkLimits::CLIENT_END),
            Target::Relay { .. } | Target::DevelopmentRelay => {
                (LinkKind::Relay, 0, LinkLimits::CLIENT_END)
            }
        };
        let preface = create_preface(kind, sender, cluster_id);

        let local_key = match target {
            Target::Peer { local_key, .. } | Target::Backfill { local_key, .. } => {
                Some(local_key.get_link_key())
            }
            _ => None,
        };
        let mut noise = kind
            .create_builder(&preface, local_key)?
            .build_initiator()?;

        socket.output.append(&preface);
        queue_handshake_message(&mut socket, &mut noise, local_key)?;
        Ok(Self {
            socket,
            noise,
            certifier: Certifier::from_target(target),
            limits,
        })
    }

    /// Continues the handshake, and returns whether [`Self::finish`] may be called.
    pub fn advance(&mut self) -> Result<bool, LinkError> {
        self.socket.write()?;

        // Read as a record, a refusal is incomplete, so it is still in the input when the connection closes.
        match self.socket.receive_record() {
            Ok(Some(message)) => {
                read_handshake_message(&mut self.noise, message, self.certifier.as_ref())?;
                Ok(true)
            }
            Ok(None) => Ok(false),
            Err(LinkError::Closed) => Err(decode_refusal(self.socket.input.get_data())),
            Err(error) => Err(error),
        }
    }

    pub fn finish(self) -> Result<Link, LinkError> {
        let mut link = Link::new(self.socket, self.noise, None, self.limits)?;
        link.send_confirmation()?;
        Ok(link)
    }
}

fn queue_handshake_message(
    socket: &mut Socket,
    noise: &mut HandshakeState,
    local_key: Option<&LinkKey>,
) -> Result<(), LinkError> {
    let payload = local_key.map_or(&[][..], |key| &key.certificate.0);
    socket.queue_record(HANDSHAKE_MESSAGE_BYTES_MAX, |message| {
        noise.write_message(payload, message)
    })
}

/// Reads `message`, and requires that `certifier`, if there is one, certifies the link key in it.
fn read_handshake_message(
    noise: &mut HandshakeState,
    message: &[u8],
    certifier: Option<&Certifier>,
) -> Result<(), LinkError> {
    let mut certificate = Signature([0; 64]);
    noise.read_message(message, &mut certificate.0)?;

    let Some(Certifier {
        key,
        scope,
        mismatch,
    }) = certifier
    else {
        return Ok(());
    };
    match noise.get_remote_static() {
        Some(link_key) if key.certifies_link_key(link_key, scope, &certificate) => Ok(()),
        _ => Err((*mismatch).into()),
    }
}

pub(crate) fn create_preface(kind: LinkKind, argument: u16, cluster_id: &Digest) -> Vec<u8> {
    [
        &MAGIC[..],
        &WIRE_VERSION.to_le_bytes(),
        &[kind as u8],
        &argument.to_le_bytes(),
        &cluster_id.0,
    ]
    .concat()
}

/// Checks the header at the start of `input`, and returns the bytes after it.
pub(crate) fn strip_header(input: &[u8]) -> Result<&[u8], LinkError> {
    let (version, remainder) = input
        .strip_prefix(MAGIC)
        .and_then(<[u8]>::split_first_chunk)
        .ok_or(LinkError::UnknownProtocol)?;

    match u16::from_le_bytes(*version) {
        WIRE_VERSION => Ok(remainder),
        remote => Err(Mismatch::WireVersion { remote }.into()),
    }
}

pub(crate) fn decode_refusal(input: &[u8]) -> LinkError {
    match strip_header(input) {
        _ if input.is_empty() => Mismatch::Unexplained.into(),
        Ok([REFUSAL_CLUSTER_ID]) => Mismatch::ClusterId.into(),
        Ok([REFUSAL_LINK_KIND]) => Mismatch::LinkKind.into(),
        Ok([REFUSAL_KEY]) => Mismatch::Key.into(),
        Ok(_) => LinkError::UnknownProtocol,
        Err(error) => error,
    }
}

/// The responder's side of a handshake that lacks only the initiator's confirmation.
pub(crate) struct Response {
    pub noise: HandshakeState,
    pub kind: LinkKind,
    /// The replica that the initiator claims to be.
    pub peer: Option<ReplicaId>,
}

/// Answers a request for a configuration of `cluster`, if `socket` has received one. Returns whether it has.
///
/// The answer fits the send buffer of a new connection, so one write suffices.
pub(crate) fn serve_configuration(
    socket: &mut Socket,
    cluster: &Cluster,
) -> Result<bool, LinkError> {
    let preface = socket.input.get_data().get(HEADER_BYTES..PREFACE_BYTES);
    let Some(Ok((LinkKind::Configuration, number))) =
        preface.map(|body| parse_preface(body, &cluster.id))
    else {
        return Ok(false);
    };

    let mut answer = [
        &MAGIC[..],
        &WIRE_VERSION.to_le_bytes(),
        &[ANSWER_CONFIGURATION],
    ]
    .concat();
    if let Some(proof) = cluster.get_configuration_proof(number.0.into()) {
        codec::encode_into(&proof, &mut answer);
    }
    socket.output.append(&answer);
    socket.write().map(|()| true)
}

/// Returns `None` until the preface and the first handshake message have arrived on `socket`. Then sends the answer,
/// or the refusal that names a [`Mismatch`].
pub(crate) fn respond(
    socket: &mut Socket,
    identity: &Identity,
    cluster_id: &Digest,
) -> Result<Option<Response>, LinkError> {
    let result = answer_preface(socket, identity, cluster_id);

    if let Err(LinkError::Mismatch(mismatch)) = result {
        let reason = match mismatch {
            Mismatch::WireVersion { .. } | Mismatch::Unexplained => REFUSAL_WIRE_VERSION,
            Mismatch::ClusterId => REFUSAL_CLUSTER_ID,
            Mismatch::LinkKind => REFUSAL_LINK_KIND,
            Mismatch::Key | Mismatch::RelayKey => REFUSAL_KEY,
        };
        socket
            .output
            .append(&[&MAGIC[..], &WIRE_VERSION.to_le_bytes(), &[reason]].concat());
        // The mismatch is the error to report, whether or not the initiator still listens.
        _ = socket.write();
    }
    result
}

fn answer_preface(
    socket: &mut Socket,
    identity: &Identity,
    cluster_id: &Digest,
) -> Result<Option<Response>, LinkError> {
    if !socket.fill_input(HEADER_BYTES)? {
        return Ok(None);
    }
    strip_header(socket.input.get_data())?;
    if !socket.fill_input(PREFACE_BYTES)? {
        return Ok(None);
    }

    let preface = socket.input.get_data()[..PREFACE_BYTES].to_vec();
    let (kind, sender) = parse_preface(&preface[HEADER_BYTES..], cluster_id)?;
    let message_bytes = match kind {
        LinkKind::Peer | LinkKind::Backfill => CERTIFIED_MESSAGE_BYTES,
        _ => KEY_BYTES,
    };
    let input_bytes = PREFACE_BYTES + RECORD_HEADER_BYTES + message_bytes;
    if !socket.fill_input(input_bytes)? {
        return Ok(None);
    }

    let (local_key, certifier) = match (kind, identity) {
        (LinkKind::Peer | LinkKind::Backfill, Identity::Replica { key, replica_keys }) => {
            let sender_key = replica_keys.get(sender.to_index()).ok_or(Mismatch::Key)?;
            (
                Some(key.get_link_key()),
                Some(Certifier::from_replica_key(*sender_key)),
            )
        }
        (LinkKind::Client, Identity::Replica { key, .. }) => (Some(key.get_link_key()), None),
        (LinkKind::Relay, Identity::Relay { key }) => (Some(key), None),
        _ => return Err(Mismatch::LinkKind.into()),
    };
    let mut noise = kind
        .create_builder(&preface, local_key)?
        .build_responder()?;

    let (header, message) =
        socket.input.consume(input_bytes)[PREFACE_BYTES..].split_at(RECORD_HEADER_BYTES);
    if header != (message_bytes as u16).to_be_bytes() {
        return Err(LinkError::UnknownProtocol);
    }
    read_handshake_message(&mut noise, message, certifier.as_ref())?;

    queue_handshake_message(socket, &mut noise, local_key)?;
    let peer = certifier.map(|_| sender);
    socket.write()?;
    Ok(Some(Response { noise, kind, peer }))
}

/// Returns the link kind and the initiator's replica id, from the bytes after a preface's header.
fn parse_preface(body: &[u8], cluster_id: &Digest) -> Result<(LinkKind, ReplicaId), Mismatch> {
    if !body.ends_with(&cluster_id.0) {
        return Err(Mismatch::ClusterId);
    }

    let kind = LinkKind::from_byte(body[0]).ok_or(Mismatch::LinkKind)?;
    Ok((kind, ReplicaId(u16::from_le_bytes([body[1], body[2]]))))
}
