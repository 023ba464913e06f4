//! What a [`crate::node::Node`] asks its driver to do. The server and the simulator carry out the same effects.

use std::sync::Arc;
use std::time::Duration;

use crate::executor::ExecutionTask;
use crate::quorum_check::QuorumCheck;
use kestrel_engine::ClientReply;
use kestrel_protocol::batch::{Batch, FinalRun};
use kestrel_protocol::checkpoint::StableCheckpoint;
use kestrel_protocol::ids::{ClientId, ReplicaId, Sequence, View, WritePosition};
use kestrel_protocol::message::client::{Reply, ReplyHeader, ToClient};
use kestrel_protocol::message::consensus::Equivocation;
use kestrel_protocol::message::peer::{PeerMessage, Progress};
use kestrel_protocol::record::Record;
use kestrel_protocol::status::Impairment;
use kestrel_protocol::trace::Trace;

/// What each ledger task counts as, besides the data that it holds.
const TASK_OVERHEAD_BYTES: usize = 512;

/// The driver carries out the effects of each kind in order. Every message in an effect may leave at once, because
/// the node holds it back until the write that it promises is durable.
#[derive(Debug)]
pub enum Effect {
    /// Append the record to the write-ahead log, in memory.
    AppendRecord(Record),
    /// Sync the appended records, and pass the result to `Node::handle_synced`. At most one sync is outstanding.
    SyncLog(SyncRequest),
    /// The message may be dropped.
    SendToPeers {
        recipient: Recipient,
        message: PeerMessage,
    },
    /// Send each message to its client, if that is attached. It may be dropped.
    SendToClients(ClientMessages),
    /// Send `ToClient::View` to every attached client, and to each that attaches later.
    AnnounceView(View),
    /// Run the task on the [`crate::executor::Executor`], and pass its result to `Node::handle_executed`.
    Execute(ExecutionTask),
    /// Verify the signatures, and pass the verdict to `Node::handle_quorum_verdict`. At most two are outstanding per view.
    VerifyQuorum(QuorumCheck),
    /// Run the task on the ledger, and report its size to `Node::handle_ledger_progress`.
    SubmitLedgerTask(LedgerTask),
    Report(Event),
}

/// A write-ahead log. The first record that a process appends has write position 1.
pub trait DurableLog {
    type Error;

    /// Makes every appended record durable, and returns their count.
    fn sync_records(&mut self) -> Result<WritePosition, Self::Error>;
}

#[derive(Debug)]
pub struct SyncRequest(pub(crate) WritePosition);

/// Proves that the log is durable through a position. Only [`SyncRequest::sync_log`] creates one.
#[derive(Debug)]
pub struct SyncedPosition(WritePosition);

impl SyncRequest {
    pub fn get_position(&self) -> WritePosition {
        self.0
    }

    /// # Panics
    /// If `log` lacks a record that the node appended before this request.
    pub fn sync_log<L: DurableLog>(self, log: &mut L) -> Result<SyncedPosition, L::Error> {
        let position = log.sync_records()?;
        assert!(
            position >= self.0,
            "the log holds {position} records, and {} were appended",
            self.0
        );
        Ok(SyncedPosition(self.0))
    }
}

impl SyncedPosition {
    pub fn get_position(&self) -> WritePosition {
        self.0
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// One replica other than the sender.
    Replica(ReplicaId),
    /// Every replica except the sender.
    Others,
}

impl Recipient {
    /// Returns whether a message that `sender` sends goes to `peer`.
    pub fn includes(self, sender: ReplicaId, peer: ReplicaId) -> bool {
        peer != sender && (self == Self::Others || self == Self::Replica(peer))
    }
}

/// The replies to one batch.
#[derive(Debug)]
pub struct BatchReplies {
    pub header: ReplyHeader,
    pub replies: Vec<ClientReply>,
    /// The total size of the bodies.
    pub byte_count: usize,
}

/// What a replica sends to all clients of a batch, in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum AnswerStep {
    SendReplies,
    SendLocalCommits,
}

#[derive(Clone, Debug, Default)]
pub struct ClientMessages {
    /// They precede `messages`.
    pub steps: Vec<(AnswerStep, Arc<BatchReplies>)>,

    pub messages: Vec<(ClientId, ToClient)>,
    /// Each is sent before its client's messages.
    pub traces: Vec<(ClientId, Trace)>,
    /// When the node released the messages, on its monotonic clock.
    pub released_at: Duration,
}

impl ClientMessages {
    /// Returns the message of each client for each step, and then `messages`.
    pub fn into_messages(self) -> Vec<(ClientId, ToClient)> {
        let mut messages = Vec::new();
        for (step, batch) in self.steps {
            messages.extend(batch.replies.iter().map(|reply| {
                let message = match step {
                    AnswerStep::SendReplies => ToClient::Reply(Reply {
                        header: batch.header,
                        body: reply.body.clone(),
                        body_digest: reply.digest,
                        processes: reply.processes,
                    }),
                    AnswerStep::SendLocalCommits => ToClient::LocalCommit(batch.header.get_rank()),
                };
                (reply.client, message)
            }));
        }
        messages.extend(self.messages);
        messages
    }
}

/// Work for the ledger, which applies final batches to a second engine and owns the checkpoints and the archive.
#[derive(Clone, Debug)]
pub enum LedgerTask {
    /// The next final batches. Recovery repeats the runs after the restored checkpoint.
    Finalize(Arc<FinalRun>),
    /// The next batch, which can no longer be reverted. It will be final (rule O10), so its events need not wait for
    /// its `Finalize`.
    ApplyComplete(Arc<Batch>),
    /// A stored checkpoint has become stable.
    MarkStable(Arc<StableCheckpoint>),
    /// State transfer has fetched this checkpoint. The next run follows it.
    Install {
        checkpoint: Arc<StableCheckpoint>,
        snapshot: Vec<u8>,
    },
    /// Send `peer` a `History` with `progress` and the archived runs from `first_sequence`, if there are any.
    SendHistory {
        peer: ReplicaId,
        first_sequence: Sequence,
        progress: Box<Progress>,
    },
    /// A `ChunkRequest`, or a message of the archive's backfill, from `peer`.
    HandleMessage {
        peer: ReplicaId,
        message: Box<PeerMessage>,
    },
    StoreEvidence(Box<Equivocation>),
}

impl LedgerTask {
    /// Returns the bytes that the task counts as while it is queued.
    pub fn get_size(&self) -> usize {
        let data_bytes = match self {
            Self::Finalize(run) => run.get_size(),
            Self::HandleMessage { message, .. } => match &**message {
                PeerMessage::BaseChunk { data, .. } => data.len(),
                PeerMessage::BaseOffer { checkpoint, .. } => {
                    size_of_val(&checkpoint.manifest.chunk_digests[..])
                }
                PeerMessage::Backfill { runs, .. } => runs.iter().map(|run| run.get_size()).sum(),
                _ => 0,
            },
            _ => 0,
        };
        TASK_OVERHEAD_BYTES + data_bytes
    }
}

/// Why a replica timed a view out.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, strum::IntoStaticStr, strum::VariantArray,
)]
#[strum(serialize_all = "snake_case")]
pub enum Suspicion {
    /// The primary's term is over, or the primary itself asked to leave the view.
    Rotation,
    /// The primary was down, fenced, slow or penalized when the view began.
    Skipped,
    /// `f + 1` other replicas timed the view out.
    Joined,
    Unreachable,
    NoProgress,
    Equivocation,
    InvalidProposal,
    Censorship,
    Delay,
}

impl Suspicion {
    /// Returns whether this replica has itself observed a fault of the primary.
    pub fn is_fault(self) -> bool {
        !matches!(self, Self::Rotation | Self::Skipped | Self::Joined)
    }
}

/// Something for logs, metrics and the simulator's coverage counters.
#[derive(Clone, Debug, PartialEq, Eq, strum::IntoStaticStr, strum::VariantNames)]
#[strum(serialize_all = "snake_case")]
pub enum Event {
    Started,
    Suspected {
        view: View,
        reason: Suspicion,
    },
    /// The primary's proposals conflict or are invalid. Unlike `Suspected`, it also follows another suspicion of the view.
    Halted {
        view: View,
        reason: Suspicion,
    },
    EnteredView(View),
    Activated(View),
    RolledBack {
        batch_count: usize,
    },
    FetchedBatches {
        batch_count: usize,
    },
    ForwardedEnvelope,
    RefusedEnvelope,
    CheckpointStable(Sequence),
    StateTransferStarted(Sequence),
    StateTransferFinished(Sequence),
    Fenced,
    Rejoined(View),
    EnteredConfiguration(u64),
    /// This configuration gives this replica's id to another key. The process must stop.
    Evicted(u64),
    /// This replica cannot vote, for a cause on its own machine.
    Impaired(Impairment),
    /// The impairment has ended.
    Repaired,
    /// This replica's results or state differ from a quorum's at this sequence. The process must stop.
    Diverged(Sequence),
}
