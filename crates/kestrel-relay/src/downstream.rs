//! The link to one client, and the replies that are collected for it.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Instant;

use kestrel_protocol::client::{ReplicaSet, ReplyGroup};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{Digest, Mac};
use kestrel_protocol::envelope::Envelope;
use kestrel_protocol::ids::{ClientId, ReplicaId};
use kestrel_protocol::message::client::Attach;
use kestrel_protocol::message::relay::FromRelay;
use kestrel_protocol::trace::{Stage, Trace};
use kestrel_transport::{Link, LinkError};

use crate::collector::ReplyCollector;
use crate::writer::ClientLink;

/// Bytes of one replica's own messages that may be unsent. Its further ones are dropped, so that it cannot fill the link.
const REPLICA_UNSENT_BYTES_MAX: usize = 1 << 20;

/// Unanswered envelopes per link whose bundles are remembered. The oldest is forgotten for a new one.
const SUBMISSION_COUNT_MAX: usize = 32;

/// The relay's part of the trace of one envelope.
struct TracedEnvelope {
    nonce: u64,
    digest: Digest,
    received_at: Instant,
    forwarded_at: Option<Instant>,
    /// The stages that came with the latest replica's messages.
    trace: Option<Box<Trace>>,
}

pub struct Downstream {
    pub link: Arc<ClientLink>,
    /// The only client that this link may name, once it has named one.
    pub client: Option<ClientId>,
    /// When the link was accepted, until a replica has authenticated its client.
    pub anonymous_since: Option<Instant>,
    /// Indexed by replica id: the attach whose answer is outstanding.
    pub pending_attaches: Vec<Option<Attach>>,
    /// The replicas that have accepted the client on this link.
    pub attached: ReplicaSet,
    /// The replicas that have ever accepted it on this link with a key that was not revoked.
    pub authenticators: ReplicaSet,
    /// The digests of the latest unanswered envelopes, oldest first, each with the number of its bundle.
    submissions: VecDeque<(Digest, u64)>,
    /// The bundle of the latest answered envelope, until [`Self::take_answered_bundle`].
    answered_bundle: Option<u64>,

    /// Indexed by replica id: the bytes that have been queued since the link's backlog was last empty.
    unsent_bytes: Vec<usize>,
    pub replies: ReplyCollector,
    traced: Option<TracedEnvelope>,
}

impl Downstream {
    pub fn new(link: Link, cluster: &Cluster, now: Instant) -> Self {
        Self {
            link: ClientLink::new(link),
            client: None,
            anonymous_since: Some(now),
            pending_attaches: vec![None; cluster.get_replica_count()],
            attached: ReplicaSet::default(),
            authenticators: ReplicaSet::default(),
            submissions: VecDeque::new(),
            answered_bundle: None,

            unsent_bytes: vec![0; cluster.get_replica_count()],
            replies: ReplyCollector::new(cluster),
            traced: None,
        }
    }

    pub fn note_submission(&mut self, digest: Digest, bundle_number: u64) {
        if self.submissions.len() == SUBMISSION_COUNT_MAX {
            self.submissions.pop_front();
        }
        self.submissions.push_back((digest, bundle_number));
    }

    pub fn take_answered_bundle(&mut self) -> Option<u64> {
        self.answered_bundle.take()
    }

    /// Queues one of `replica`'s frames, and returns whether its share of the link allowed that.
    pub fn deliver_frame(&mut self, replica: ReplicaId, frame: &[u8]) -> bool {
        if self.link.lock().get_unsent_bytes() == 0 {
            self.unsent_bytes.fill(0);
        }

        let unsent_bytes = &mut self.unsent_bytes[replica.to_index()];
        *unsent_bytes = unsent_bytes.saturating_add(frame.len());
        let is_within_share = *unsent_bytes <= REPLICA_UNSENT_BYTES_MAX;
        is_within_share
            && self
                .link
                .lock()
                .queue_message(&FromRelay::Deliver { replica, frame })
                .is_ok()
    }

    /// Queues each reply that is complete, and returns their count.
    pub fn deliver_complete_replies(
        &mut self,
        cluster: &Cluster,
        now: Instant,
    ) -> Result<u64, LinkError> {
        let mut reply_count = 0;
        while let Some(group) = self.replies.take_complete_reply(cluster) {
            reply_count += 1;
            self.deliver_trace(&group, now)?;
            for (digest, _) in group.body.iter_envelopes() {
                if let Some(index) = self
                    .submissions
                    .iter()
                    .position(|(other, _)| *other == digest)
                {
                    self.answered_bundle = self
                        .submissions
                        .drain(..=index)
                        .next_back()
                        .map(|(_, bundle_number)| bundle_number);
                }
            }

            self.link.lock().queue_message(&FromRelay::Replies {
                header: group.header,
                body: &group.body.0,
                reply_macs: group.replies,
                local_commits: group.local_commits,
            })?;
        }
        Ok(reply_count)
    }

    pub fn begin_trace(&mut self, envelope: &Envelope, now: Instant) {
        self.traced = Some(TracedEnvelope {
            nonce: envelope.get_header().nonce,
            digest: envelope.get_digest(),
            received_at: now,
            forwarded_at: None,
            trace: None,
        });
    }

    pub fn note_forwarded(&mut self, now: Instant) {
        if let Some(traced) = &mut self.traced {
            traced.forwarded_at.get_or_insert(now);
        }
    }

    pub fn add_trace(&mut self, trace: &Trace) {
        if let Some(traced) = self
            .traced
            .as_mut()
            .filter(|traced| traced.nonce == trace.nonce)
        {
            traced.trace = Some(Box::new(trace.clone()));
        }
    }

    fn deliver_trace(&mut self, group: &ReplyGroup<Mac>, now: Instant) -> Result<(), LinkError> {
        let is_answered = |traced: &mut TracedEnvelope| {
            group
                .body
                .iter_envelopes()
                .any(|(digest, _)| digest == traced.digest)
        };
        let Some(TracedEnvelope {
            received_at,
            forwarded_at: Some(forwarded_at),
            trace: Some(mut trace),
            ..
        }) = self.traced.take_if(is_answered)
        else {
            return Ok(());
        };

        trace.set_duration(Stage::RelayForward, forwarded_at - received_at);
        trace.set_remainder(Stage::Network, now - received_at);
        self.link.lock().queue_message(&FromRelay::Trace(trace))
    }
}
