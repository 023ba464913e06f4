//! Holds the replies to each voted batch until the batch has executed and is durable (rule O3), and its clients' local
//! commits until a certificate of it is durable (rule O4).

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use super::log::SyncTimes;
use crate::effect::{AnswerStep, BatchReplies, ClientMessages, Effect};
use crate::node::outbox::Outbox;
use kestrel_engine::ClientReply;
use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, Sequence, View, WritePosition};
use kestrel_protocol::message::client::{ReceiptPart, ReplyHeader, ToClient};
use kestrel_protocol::message::consensus::{LocalCommit, Rank, Statement};
use kestrel_protocol::trace::{Stage, Trace};

/// Bytes of held replies past which a large reply is dropped. Its client retries.
const HELD_BYTES_MAX: usize = 32 << 20;
/// A reply up to this size is held up to four times that, so that one client's large replies displace no others.
const SMALL_REPLY_BYTES_MAX: usize = 4 << 10;
/// Held batches past which an adopted one is not answered. Its clients retry.
const HELD_BATCH_COUNT_MAX: usize = 4096;
/// The `vote_position` of an adopted batch until a certificate covers it.
const UNWRITTEN_POSITION: WritePosition = WritePosition(u64::MAX);

/// The sampled envelopes of one proposal.
#[derive(Default)]
pub(in crate::node) struct ProposalTraces {
    pub traces: Vec<(ClientId, Trace)>,
    /// When this replica read the proposal or, as the primary, closed the batch.
    pub received_at: Duration,
}

/// What a batch's execution has produced.
struct Results {
    results_digest: Digest,
    replies: Arc<BatchReplies>,
    /// Empty if `receipt_clients` is.
    reply_digests: Vec<(ClientId, Digest)>,
    receipt_clients: Vec<ClientId>,
}

struct VotedBatch {
    header: ReplyHeader,
    vote_position: WritePosition,
    results: Option<Results>,
    /// The write of the first certificate that covers the batch.
    certificate_position: Option<WritePosition>,
    traces: Vec<(ClientId, Trace)>,
    /// When the latest traced stage ended.
    stage_end: Duration,
    is_synced: bool,
}

impl VotedBatch {
    fn end_stage(&mut self, stage: Stage, end: Duration) {
        for (_, trace) in &mut self.traces {
            trace.set_interval(stage, self.stage_end, end);
        }
        self.stage_end = self.stage_end.max(end);
    }

    fn get_reply_bytes(&self) -> usize {
        self.results
            .as_ref()
            .map_or(0, |results| results.replies.byte_count)
    }

    fn add_step(&self, step: AnswerStep, output: &mut ClientMessages) {
        if let Some(results) = &self.results
            && !results.replies.replies.is_empty()
        {
            output.steps.push((step, Arc::clone(&results.replies)));
        }
    }
}

#[derive(Default)]
pub(super) struct ReplyQueue {
    /// In order of the votes.
    batches: VecDeque<VotedBatch>,
    /// The replies to this many of `batches` have been sent.
    answered_count: usize,
    held_bytes: usize,
}

impl ReplyQueue {
    pub fn push_vote(
        &mut self,
        header: ReplyHeader,
        vote_position: WritePosition,
        traces: ProposalTraces,
        now: Duration,
    ) {
        let mut batch = VotedBatch {
            header,
            vote_position,
            results: None,
            certificate_position: None,
            traces: traces.traces,
            stage_end: traces.received_at,
            is_synced: false,
        };
        batch.end_stage(Stage::Vote, now);
        self.batches.push_back(batch);
    }

    /// Queues a certified batch that this replica has not voted for. Its replies wait for a durable certificate.
    pub fn push_adopted(&mut self, header: ReplyHeader) {
        if self.batches.len() < HELD_BATCH_COUNT_MAX {
            self.push_vote(
                header,
                UNWRITTEN_POSITION,
                ProposalTraces::default(),
                Duration::ZERO,
            );
        }
    }

    /// Forgets the adopted batches that no certificate covers, because their view has ended.
    pub fn discard_unwritten(&mut self) {
        self.discard_latest(|batch| batch.vote_position == UNWRITTEN_POSITION);
    }

    pub fn store_results(
        &mut self,
        point: &HistoryPoint,
        results_digest: Digest,
        mut replies: Vec<ClientReply>,
    ) {
        let mut unanswered = self.batches.range_mut(self.answered_count..);
        let Some(batch) =
            unanswered.find(|batch| batch.header.point == *point && batch.results.is_none())
        else {
            return;
        };

        let receipt_clients: Vec<_> = replies
            .iter()
            .filter(|reply| reply.needs_receipt)
            .map(|reply| reply.client)
            .collect();
        let mut reply_digests = Vec::new();
        if !receipt_clients.is_empty() {
            reply_digests.extend(replies.iter().map(|reply| (reply.client, reply.digest)));
        }

        let initial_held_bytes = self.held_bytes;
        replies.retain(|reply| {
            let size = reply.body.0.len();
            let factor = if size <= SMALL_REPLY_BYTES_MAX { 4 } else { 1 };
            let is_held = self.held_bytes < factor * HELD_BYTES_MAX;
            self.held_bytes += if is_held { size } else { 0 };
            is_held
        });
        batch.results = Some(Results {
            results_digest,
            replies: Arc::new(BatchReplies {
                header: batch.header,
                replies,
                byte_count: self.held_bytes - initial_held_bytes,
            }),
            reply_digests,
            receipt_clients,
        });
    }

    /// Notes a certificate of the voted chain, which is durable at `position`.
    pub fn note_certificate(&mut self, rank: Rank, position: WritePosition) {
        let uncertified = self
            .batches
            .iter_mut()
            .rev()
            .take_while(|batch| batch.certificate_position.is_none());
        for batch in uncertified {
            if batch.header.view == rank.view && batch.header.point.sequence <= rank.sequence {
                batch.certificate_position = Some(position);
                batch.vote_position = batch.vote_position.min(position);
            }
        }
    }

    pub fn note_sync(&mut self, synced: WritePosition, times: SyncTimes) {
        for batch in self.batches.range_mut(self.answered_count..) {
            if !batch.is_synced && batch.vote_position <= synced {
                batch.is_synced = true;
                batch.end_stage(Stage::SyncWait, times.requested_at);
                batch.end_stage(Stage::Sync, times.finished_at);
            }
        }
    }

    /// Forgets the batches after `sequence`.
    pub fn discard_after(&mut self, sequence: Sequence) {
        self.discard_latest(|batch| batch.header.point.sequence > sequence);
    }

    fn discard_latest(&mut self, is_discarded: impl Fn(&VotedBatch) -> bool) {
        while let Some(batch) = self.batches.pop_back_if(|batch| is_discarded(batch)) {
            self.held_bytes -= batch.get_reply_bytes();
        }

        self.answered_count = self.answered_count.min(self.batches.len());
    }

    /// Sends what `synced` and the results so far allow. No certificate follows for a batch before `view`.
    pub fn release_messages(
        &mut self,
        synced: WritePosition,
        view: View,
        identity: &Identity,
        outbox: &mut Outbox,
    ) {
        let now = outbox.now.monotonic;
        let mut output = ClientMessages {
            released_at: now,
            ..ClientMessages::default()
        };

        while let Some(batch) = self.batches.get_mut(self.answered_count)
            && batch.results.is_some()
            && batch.is_synced
        {
            self.answered_count += 1;
            batch.end_stage(Stage::Execution, now);
            output.traces.extend_from_slice(&batch.traces);

            batch.add_step(AnswerStep::SendReplies, &mut output);
        }

        let is_finished = |batch: &mut VotedBatch| match batch.certificate_position {
            Some(position) => position <= synced,
            None => batch.header.view < view,
        };
        while self.answered_count > 0
            && let Some(batch) = self.batches.pop_front_if(is_finished)
        {
            self.answered_count -= 1;

            self.held_bytes -= batch.get_reply_bytes();
            add_local_commits(batch, identity, &mut output);
        }

        if !output.steps.is_empty() || !output.messages.is_empty() {
            outbox.effects.push(Effect::SendToClients(output));
        }
    }
}

fn add_local_commits(mut batch: VotedBatch, identity: &Identity, output: &mut ClientMessages) {
    if batch.certificate_position.is_none() {
        return;
    }
    if batch.stage_end < output.released_at {
        batch.end_stage(Stage::Commit, output.released_at);
        output.traces.append(&mut batch.traces);
    }

    batch.add_step(AnswerStep::SendLocalCommits, output);

    if let Some(results) = batch
        .results
        .filter(|results| !results.receipt_clients.is_empty())
    {
        let ReplyHeader { view, point } = batch.header;
        let local_commit = identity.sign(LocalCommit(Statement {
            view,
            point,
            results_digest: results.results_digest,
        }));
        let part = Arc::new(ReceiptPart {
            local_commit,
            reply_digests: results.reply_digests,
        });
        let clients = results.receipt_clients.into_iter();
        output
            .messages
            .extend(clients.map(|client| (client, ToClient::ReceiptPart(Arc::clone(&part)))));
    }
}
