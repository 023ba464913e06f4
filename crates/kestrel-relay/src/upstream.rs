//! The link to one replica, and the clients that are attached to it.
//!
//! A client's replies must reach only links that hold its key, and the relay cannot check an attach. But the attach MAC
//! is the same for every holder of the key. So the relay has one MAC per client checked by the replica, and compares
//! later ones with it.

use foldhash::HashMap;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Mac;
use kestrel_protocol::ids::ClientId;
use kestrel_protocol::message::client::ToReplica;
use kestrel_transport::Dialer;
use mio::Token;

/// Clients tracked per replica link. It exceeds the clients that a default cluster can register.
const ATTACHMENTS_MAX: usize = 1 << 16;

struct Attachment {
    mac: Mac,
    /// The replica has sent the client a message. Until then exactly one attach is unanswered, so the answer is
    /// unambiguous. A confirmed attachment lasts as long as the link, so a late message cannot confirm another MAC.
    is_confirmed: bool,
    subscribers: Vec<Token>,
}

pub struct Upstream {
    pub dialer: Dialer,
    /// Frames have been queued, or the socket has had an event, since the last write.
    pub has_unwritten_frames: bool,
    attachments: HashMap<ClientId, Attachment>,
}

impl Upstream {
    pub fn new(dialer: Dialer) -> Self {
        Self {
            dialer,
            has_unwritten_frames: false,
            attachments: HashMap::default(),
        }
    }

    /// Forgets the attachments of a lost link.
    pub fn clear_attachments(&mut self) {
        self.attachments.clear();
    }

    fn queue_message(&mut self, message: &ToReplica) -> bool {
        self.queue_frame(&codec::encode(message))
    }

    fn queue_frame(&mut self, frame: &[u8]) -> bool {
        self.has_unwritten_frames = true;
        self.dialer
            .get_link()
            .is_some_and(|link| link.queue_frame(frame).is_ok())
    }

    /// Returns whether the attach was passed on or joined a pending one. Otherwise the caller refuses it.
    pub fn attach(&mut self, token: Token, client: ClientId, mac: Mac) -> bool {
        let needs_forwarding = match self.attachments.get(&client) {
            Some(attachment) if attachment.mac != mac => return false,
            Some(attachment) => attachment.is_confirmed,
            None if self.attachments.len() >= ATTACHMENTS_MAX => return false,
            None => true,
        };
        if needs_forwarding && !self.queue_message(&ToReplica::Attach { client, mac }) {
            return false;
        }
        let attachment = Attachment {
            mac,
            is_confirmed: false,
            subscribers: Vec::new(),
        };
        let subscribers = &mut self
            .attachments
            .entry(client)
            .or_insert(attachment)
            .subscribers;
        if !subscribers.contains(&token) {
            subscribers.push(token);
        }
        true
    }

    pub fn detach(&mut self, token: Token, client: ClientId) {
        let Some(attachment) = self.attachments.get_mut(&client) else {
            return;
        };
        let Some(index) = attachment
            .subscribers
            .iter()
            .position(|subscriber| *subscriber == token)
        else {
            return;
        };
        attachment.subscribers.swap_remove(index);
        if attachment.subscribers.is_empty() && attachment.is_confirmed {
            self.queue_message(&ToReplica::Detach { client });
        }
    }

    /// Queues `frame` if the link `token` has proved that it holds `client`'s key. A full queue drops it.
    pub fn forward_frame(&mut self, token: Token, client: ClientId, frame: &[u8]) -> bool {
        self.attachments
            .get(&client)
            .is_some_and(|it| it.is_confirmed && it.subscribers.contains(&token))
            && self.queue_frame(frame)
    }

    /// Notes a message for `client`, and puts its recipients into `tokens`.
    pub fn handle_message(&mut self, client: ClientId, tokens: &mut Vec<Token>) {
        let Some(attachment) = self.attachments.get_mut(&client) else {
            return;
        };
        tokens.extend_from_slice(&attachment.subscribers);
        if !std::mem::replace(&mut attachment.is_confirmed, true)
            && attachment.subscribers.is_empty()
        {
            self.queue_message(&ToReplica::Detach { client });
        }
    }

    /// Notes a refused attach of `client`, and puts its recipients into `tokens`.
    pub fn handle_refusal(&mut self, client: ClientId, tokens: &mut Vec<Token>) {
        let Some(attachment) = self.attachments.get(&client) else {
            return;
        };
        tokens.extend_from_slice(&attachment.subscribers);
        if !attachment.is_confirmed {
            self.attachments.remove(&client);
        }
    }
}
