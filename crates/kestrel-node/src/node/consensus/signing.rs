//! The signatures of each batch, which a driver computes while other threads use the node.
//!
//! The rules decide on a statement before it is signed, so the time that signing takes is only a delay of its message. A
//! proposal is checked again when it returns, and never leaves if this replica may no longer vote for it.

use std::sync::Arc;
use std::time::Duration;

use super::Consensus;
use crate::admission::AdmittedSubmission;
use crate::node::outbox::{Outbox, Target};
use kestrel_protocol::batch::{Batch, BatchContent};
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, ReplicaId, View, WritePosition};
use kestrel_protocol::message::consensus::{LocalCommit, ProposalHeader, Stored, Vote};
use kestrel_protocol::message::peer::{PeerMessage, Proposal, ProposalAnnotations};
use kestrel_protocol::signed::Signed;
use kestrel_protocol::trace::{Stage, Trace};

/// Traces per batch.
const TRACE_COUNT_MAX: usize = 16;

/// The permission to propose one batch. Only [`Consensus::begin_proposal`] creates one.
pub(in crate::node) struct BatchTemplate {
    pub(super) view: View,
    /// Without envelopes.
    pub(super) content: BatchContent,
    pub(super) bytes_max: usize,
    pub(super) closed_at: Duration,
}

impl BatchTemplate {
    /// Returns the size of the envelopes that the batch may hold.
    pub fn get_bytes_max(&self) -> usize {
        self.bytes_max
    }
}

pub(super) enum UnsignedStatement {
    Vote(Vote),
    Stored(Stored),
    LocalCommit(LocalCommit),
}

/// A statement of `view` goes to `target` once the log is durable through `position`.
struct Delivery {
    view: View,
    position: WritePosition,
    target: Target,
}

enum Input {
    Statement(UnsignedStatement, Delivery),
    Batch(BatchTemplate, Vec<AdmittedSubmission>),
}

enum Output {
    Statement(Box<PeerMessage>, Delivery),
    Batch(Box<SignedBatch>),
}

/// A closed batch, with everything that its primary sends for it.
pub(super) struct SignedBatch {
    pub header: Signed<ProposalHeader>,
    pub batch: Arc<Batch>,
    pub proposals: Vec<(ReplicaId, Proposal)>,
    /// It shares the packets of the proposals.
    pub vote: Signed<Vote>,
    pub traces: Vec<(ClientId, Trace)>,
    pub closed_at: Duration,
}

pub struct SigningTask(Input);

/// Only [`SigningTask::sign`] creates one.
pub struct SigningResult(Output);

impl SigningTask {
    pub(in crate::node) fn from_batch(
        template: BatchTemplate,
        submissions: Vec<AdmittedSubmission>,
    ) -> Self {
        Self(Input::Batch(template, submissions))
    }

    /// Returns whether requests wait for the signature. The other messages wait for a sync anyway.
    pub fn is_urgent(&self) -> bool {
        matches!(
            self.0,
            Input::Batch(..) | Input::Statement(UnsignedStatement::Vote(_), _)
        )
    }

    pub fn sign(self, identity: &Identity) -> SigningResult {
        SigningResult(match self.0 {
            Input::Batch(template, submissions) => {
                Output::Batch(Box::new(sign_batch(template, submissions, identity)))
            }
            Input::Statement(statement, delivery) => {
                let message = match statement {
                    UnsignedStatement::Vote(body) => PeerMessage::Vote(identity.sign(body)),
                    UnsignedStatement::Stored(body) => PeerMessage::Stored(identity.sign(body)),
                    UnsignedStatement::LocalCommit(body) => {
                        PeerMessage::LocalCommit(identity.sign(body))
                    }
                };
                Output::Statement(Box::new(message), delivery)
            }
        })
    }
}

fn sign_batch(
    template: BatchTemplate,
    mut submissions: Vec<AdmittedSubmission>,
    identity: &Identity,
) -> SignedBatch {
    let BatchTemplate {
        view,
        mut content,
        closed_at,
        ..
    } = template;
    // Rule M7: an envelope can have been verified under the firm key of another configuration.
    let number = view.get_configuration_number();
    submissions.retain(|admitted| {
        let firm_key = identity
            .cluster
            .find_firm_key(admitted.get_client(), number);
        firm_key.is_none_or(|key| admitted.submission.is_verified_under(&key))
    });

    let envelope_count = submissions.len();
    let mut backup_macs = Vec::from_iter(
        identity
            .iter_peers()
            .map(|backup| (backup, Vec::with_capacity(envelope_count))),
    );
    let mut copying_firms = Vec::with_capacity(envelope_count);
    let mut traces = Vec::new();
    content.envelopes.reserve_exact(envelope_count);
    for admitted in submissions {
        for (backup, macs) in &mut backup_macs {
            macs.push(admitted.submission.macs[backup.to_index()]);
        }
        copying_firms.push(admitted.is_copied.then_some(admitted.account.firm));
        if let Some(times) = admitted.trace.filter(|_| traces.len() < TRACE_COUNT_MAX) {
            let mut trace = Trace::new(admitted.submission.envelope.get_header().nonce);
            trace.set_interval(Stage::Authentication, times.received_at, times.verified_at);
            trace.set_interval(Stage::BatchWait, times.verified_at, closed_at);
            traces.push((admitted.get_client(), trace));
        }
        content.envelopes.push(admitted.submission.envelope);
    }

    let batch = Arc::new(Batch::from(content));
    let header = identity.sign(ProposalHeader {
        view,
        parent: batch.parent,
        batch_digest: batch.get_digest(),
    });
    let mut local = ProposalAnnotations::default();
    if copying_firms.iter().any(Option::is_some) {
        local.copying_firms = copying_firms.into();
    }
    let create_proposal = |macs| Proposal {
        header,
        batch: Arc::clone(&batch),
        macs,
        traces: traces.clone(),
        local: local.clone(),
    };
    SignedBatch {
        header,
        proposals: backup_macs
            .into_iter()
            .map(|(backup, macs)| (backup, create_proposal(macs)))
            .collect(),
        vote: identity.sign(Vote::new(view, batch.get_point())),
        batch,
        traces,
        closed_at,
    }
}

impl Consensus {
    /// Has `statement` signed, and sent to `target` once the log is durable through `position`.
    pub(super) fn send_statement(
        &self,
        statement: UnsignedStatement,
        position: WritePosition,
        target: Target,
        outbox: &mut Outbox,
    ) {
        let delivery = Delivery {
            view: self.get_view(),
            position,
            target,
        };
        let task = SigningTask(Input::Statement(statement, delivery));
        outbox.signing_tasks.push(task);
    }

    pub fn handle_signed(&mut self, result: SigningResult, outbox: &mut Outbox) {
        match result.0 {
            Output::Batch(signed) => self.finish_proposal(*signed, outbox),
            Output::Statement(
                message,
                Delivery {
                    view,
                    position,
                    target,
                },
            ) => {
                // Rule O7: the replica may have left the chain of this vote meanwhile.
                let is_withdrawn = self.current.is_halted
                    && matches!(&*message, PeerMessage::Vote(vote) if !self.chain.is_issued(&vote.body.0.point));
                if self.is_voting() && view == self.get_view() && !is_withdrawn {
                    self.log.send_after(position, target, *message, outbox);
                }
            }
        }
    }
}
