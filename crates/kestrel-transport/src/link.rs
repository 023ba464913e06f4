//! An established connection: length-prefixed frames inside a stream of encrypted records.

use std::io;

use kestrel_protocol::codec;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::client::{FROM_REPLICA_BYTES_MAX, TO_REPLICA_BYTES_MAX};
use kestrel_protocol::message::peer::PEER_MESSAGE_BYTES_MAX;
use mio::event::Event;
use mio::{Registry, Token};
use serde::Serialize;
use snow::{HandshakeState, TransportState};

use crate::buffer::{Buffer, RETAINED_BYTES_MAX};
use crate::error::LinkError;
use crate::limiter::ConnectionOwner;
use crate::socket::Socket;

pub(crate) const TAG_BYTES: usize = 16;
const FRAME_HEADER_BYTES: usize = 4;
/// A Noise message has at most 65,535 bytes, its tag included.
const RECORD_PLAINTEXT_BYTES_MAX: usize = u16::MAX as usize - TAG_BYTES;
/// Records per key and direction. It keeps each key below 2^36 bytes, within the AES-GCM limit of RFC 8446.
const REKEY_INTERVAL_RECORDS: u64 = 1 << 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LinkLimits {
    /// Largest frame that this end accepts.
    pub frame_bytes_max: usize,
    /// No frame is queued while this many bytes are unsent. One frame of any size fits an empty queue.
    pub unsent_bytes_max: usize,
}

impl LinkLimits {
    /// Either end of a link between replicas. The backlog holds one speculation window and its MACs.
    pub const PEER: Self = Self {
        frame_bytes_max: PEER_MESSAGE_BYTES_MAX,
        unsent_bytes_max: 24 << 20,
    };
    /// The end of a client link that dialed.
    pub const CLIENT_END: Self = Self {
        frame_bytes_max: FROM_REPLICA_BYTES_MAX,
        unsent_bytes_max: 8 << 20,
    };
    /// The end of a client link that accepted.
    pub const SERVER_END: Self = Self {
        frame_bytes_max: TO_REPLICA_BYTES_MAX,
        unsent_bytes_max: 16 << 20,
    };
}

/// Frames with their length prefixes.
#[derive(Default)]
pub struct FrameBuffer(Vec<u8>);

impl FrameBuffer {
    /// Appends the encoding of `message` as one frame.
    pub fn push_message<T: Serialize + ?Sized>(&mut self, message: &T) {
        self.push_with(|output| codec::encode_into(message, output));
    }

    pub fn reserve_bytes(&mut self, byte_count: usize) {
        self.0.reserve(byte_count);
    }

    pub fn get_size(&self) -> usize {
        self.0.len()
    }

    fn push_with(&mut self, append_frame: impl FnOnce(&mut Vec<u8>)) {
        self.0.extend_from_slice(&[0; FRAME_HEADER_BYTES]);
        let start = self.0.len();
        append_frame(&mut self.0);
        let length = u32::try_from(self.0.len() - start).expect("no message reaches 4 GiB");
        self.0[start - FRAME_HEADER_BYTES..start].copy_from_slice(&length.to_le_bytes());
    }
}

/// One authenticated, encrypted connection. Queued frames leave together at the next [`Self::flush`].
pub struct Link {
    socket: Socket,
    cipher: Box<TransportState>,
    id: [u8; 32],
    peer: Option<ReplicaId>,
    limits: LinkLimits,
    /// Decrypted bytes that have not been returned as frames.
    received: Buffer,
    /// Frames that have not been encrypted.
    queued: FrameBuffer,
    /// Whether the last call of `receive_frame` found nothing.
    is_drained: bool,
    is_local: bool,
}

impl Link {
    pub(crate) fn new(
        socket: Socket,
        handshake: HandshakeState,
        peer: Option<ReplicaId>,
        limits: LinkLimits,
    ) -> Result<Self, LinkError> {
        let id = handshake
            .get_handshake_hash()
            .try_into()
            .expect("a SHA-256 hash has 32 bytes");
        let cipher = Box::new(handshake.into_transport_mode()?);
        let (received, queued) = Default::default();
        Ok(Self {
            is_local: socket.is_local(),
            socket,
            cipher,
            id,
            peer,
            limits,
            received,
            queued,
            is_drained: false,
        })
    }

    /// Returns the handshake hash. Both ends have the same one, and no other link does.
    pub fn get_id(&self) -> &[u8; 32] {
        &self.id
    }

    /// Returns the authenticated replica that dialed, for a link that a listener accepted from one.
    pub fn get_peer(&self) -> Option<ReplicaId> {
        self.peer
    }

    /// Returns whether both ends have the same IP address, so that the link uses no network.
    pub fn is_local(&self) -> bool {
        self.is_local
    }

    /// Protects an accepted link from eviction by connections without a key, and charges it to `owner`.
    pub fn mark_authenticated(&self, owner: ConnectionOwner) {
        self.socket.mark_authenticated(owner);
    }

    pub fn set_limits(&mut self, limits: LinkLimits) {
        self.limits = limits;
    }

    /// Registers a link that a listener returned. It may already hold frames, which no event will announce.
    pub fn register(&mut self, registry: &Registry, token: Token) -> io::Result<()> {
        self.socket.register(registry, token)
    }

    pub fn deregister(&mut self, registry: &Registry) -> io::Result<()> {
        self.socket.deregister(registry)
    }

    /// Records the readiness in `event`. It does no I/O.
    pub fn handle_event(&mut self, event: &Event) {
        self.socket.handle_event(event);
    }

    /// Returns whether [`Self::receive_frame`] may have a result without a further event.
    pub fn has_input(&self) -> bool {
        !self.is_drained || self.socket.is_readable()
    }

    /// Returns the size of what has been decrypted, and not yet returned as a frame.
    pub fn get_buffered_bytes(&self) -> usize {
        self.received.len()
    }

    /// Returns the next frame, or `None` until the next event. Memory grows only with the bytes that have arrived.
    pub fn receive_frame(&mut self) -> Result<Option<&[u8]>, LinkError> {
        self.is_drained = false;
        loop {
            if let Some((header, body)) = self.received.get_data().split_first_chunk() {
                let length = u32::from_le_bytes(*header) as usize;
                if length > self.limits.frame_bytes_max {
                    return Err(LinkError::FrameTooLarge {
                        length,
                        limit: self.limits.frame_bytes_max,
                    });
                }
                if body.len() >= length {
                    return Ok(Some(
                        &self.received.consume(FRAME_HEADER_BYTES + length)[FRAME_HEADER_BYTES..],
                    ));
                }
            }
            match self.decrypt_record()? {
                // Only the confirmation is empty. An endless stream of empty records would never return.
                Some(0) => return Err(snow::Error::Input.into()),
                Some(_) => {}
                None => {
                    self.is_drained = true;
                    self.received.release_if_oversized();
                    return Ok(None);
                }
            }
        }
    }

    /// Decrypts the next record into `received`, and returns its plaintext length.
    pub(crate) fn decrypt_record(&mut self) -> Result<Option<usize>, LinkError> {
        let Some(record) = self.socket.receive_record()? else {
            return Ok(None);
        };
        let length = self
            .cipher
            .read_message(record, self.received.reserve(record.len()))?;
        self.received.commit(length);
        if self
            .cipher
            .receiving_nonce()
            .is_multiple_of(REKEY_INTERVAL_RECORDS)
        {
            self.cipher.rekey_incoming();
        }
        Ok(Some(length))
    }

    /// Queues the encoding of `message` as one frame.
    pub fn queue_message<T: Serialize + ?Sized>(&mut self, message: &T) -> Result<(), LinkError> {
        self.queue_with(|output| codec::encode_into(message, output))
    }

    pub fn queue_frame(&mut self, frame: &[u8]) -> Result<(), LinkError> {
        self.queue_with(|output| output.extend_from_slice(frame))
    }

    /// Queues, as one frame, the bytes that `append_frame` appends to its argument.
    pub fn queue_with(&mut self, append_frame: impl FnOnce(&mut Vec<u8>)) -> Result<(), LinkError> {
        self.check_capacity()?;
        self.queued.push_with(append_frame);
        Ok(())
    }

    /// Queues all of `frames`, or none.
    pub fn queue_frames(&mut self, frames: &FrameBuffer) -> Result<(), LinkError> {
        self.check_capacity()?;
        self.queued.0.extend_from_slice(&frames.0);
        Ok(())
    }

    fn check_capacity(&self) -> Result<(), LinkError> {
        let unsent_bytes = self.get_unsent_bytes();
        if unsent_bytes >= self.limits.unsent_bytes_max {
            return Err(LinkError::Backlog { unsent_bytes });
        }
        Ok(())
    }

    /// Returns the bytes that are queued and that the kernel has not yet accepted.
    pub fn get_unsent_bytes(&self) -> usize {
        self.queued.get_size() + self.socket.output.len()
    }

    /// Encrypts and writes the queued frames. If the socket fills, call it again after the link's next event.
    pub fn flush(&mut self) -> Result<(), LinkError> {
        if !self.socket.is_writable() {
            return Ok(());
        }
        for plaintext in self.queued.0.chunks(RECORD_PLAINTEXT_BYTES_MAX) {
            encrypt_record(&mut self.cipher, plaintext, &mut self.socket)?;
        }
        self.queued.0.clear();
        self.queued.0.shrink_to(RETAINED_BYTES_MAX);
        self.socket.write()?;
        self.socket.output.release_if_oversized();
        Ok(())
    }

    pub(crate) fn send_confirmation(&mut self) -> Result<(), LinkError> {
        encrypt_record(&mut self.cipher, &[], &mut self.socket)?;
        self.socket.write()
    }
}

fn encrypt_record(
    cipher: &mut TransportState,
    plaintext: &[u8],
    socket: &mut Socket,
) -> Result<(), LinkError> {
    socket.queue_record(plaintext.len() + TAG_BYTES, |record| {
        cipher.write_message(plaintext, record)
    })?;
    if cipher
        .sending_nonce()
        .is_multiple_of(REKEY_INTERVAL_RECORDS)
    {
        cipher.rekey_outgoing();
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a link, and the bare Noise state of its other end. Nothing passes through the link's socket.
    fn create_link() -> (Link, TransportState) {
        let create_builder = || snow::Builder::new("Noise_NN_25519_AESGCM_SHA256".parse().unwrap());
        let mut ends = [
            create_builder().build_initiator().unwrap(),
            create_builder().build_responder().unwrap(),
        ];
        let mut message = [0; 64];
        for sender in 0..2 {
            let length = ends[sender].write_message(&[], &mut message).unwrap();
            ends[1 - sender]
                .read_message(&message[..length], &mut [])
                .unwrap();
        }
        let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
        let socket = Socket::new(
            mio::net::TcpStream::connect(listener.local_addr().unwrap()).unwrap(),
            false,
        )
        .unwrap();
        let [initiator, responder] = ends;
        (
            Link::new(socket, initiator, None, LinkLimits::PEER).unwrap(),
            responder.into_transport_mode().unwrap(),
        )
    }

    #[test]
    fn both_directions_change_their_key_after_the_rekey_interval() {
        let (mut link, mut remote) = create_link();
        for index in 0..REKEY_INTERVAL_RECORDS + 2 {
            if index == REKEY_INTERVAL_RECORDS {
                remote.rekey_incoming();
                remote.rekey_outgoing();
            }
            encrypt_record(&mut link.cipher, b"x", &mut link.socket).unwrap();
            let record = link.socket.output.consume(link.socket.output.len());
            assert_eq!(
                remote.read_message(&record[2..], &mut [0; 32]),
                Ok(1),
                "record {index}"
            );

            link.socket
                .queue_record(1 + TAG_BYTES, |record| remote.write_message(b"x", record))
                .unwrap();
            link.socket
                .input
                .append(link.socket.output.consume(link.socket.output.len()));
            assert_eq!(link.decrypt_record().unwrap(), Some(1), "record {index}");
        }
    }
}
