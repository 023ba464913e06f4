//! Short descriptions of records and packets, for `--trace`.

use std::fmt::{self, Display, Formatter};

use kestrel_protocol::batch::{Batch, HistoryPoint};
use kestrel_protocol::message::client::{ToClient, ToReplica};
use kestrel_protocol::message::consensus::Statement;
use kestrel_protocol::message::peer::{PeerMessage, Proposal};
use kestrel_protocol::record::Record;

use super::network::{Packet, Payload};

pub(super) struct Brief<'a, T>(pub &'a T);

impl Display for Brief<'_, HistoryPoint> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{:?}", self.0.sequence, self.0.digest)
    }
}

impl Display for Brief<'_, Statement> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "v{} {}", self.0.view, Brief(&self.0.point))
    }
}

impl Display for Brief<'_, Batch> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        let digests: Vec<_> = self
            .0
            .envelopes
            .iter()
            .map(|envelope| envelope.get_digest())
            .collect();
        let (point, parent) = (self.0.get_point(), self.0.parent);
        write!(
            formatter,
            "{} after {} {digests:?} {:?}",
            Brief(&point),
            Brief(&parent),
            self.0.kind
        )
    }
}

impl Display for Brief<'_, Record> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            Record::Batch(batch) => write!(formatter, "Batch {}", Brief(&**batch)),
            Record::Certificate(certificate) => {
                write!(formatter, "Certificate {}", Brief(&certificate.body.0))
            }
            Record::Committed(proof) => write!(formatter, "Committed {}", Brief(&proof.body.0)),
            Record::View(certificate) => write!(formatter, "View {}", certificate.body.0.next()),
            Record::Confirmed(statement) => write!(formatter, "Confirmed {}", Brief(statement)),
            other => write!(formatter, "{other:?}"),
        }
    }
}

impl Display for Brief<'_, PeerMessage> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        match self.0 {
            PeerMessage::Proposal(Proposal { header, batch, .. }) => {
                write!(
                    formatter,
                    "Proposal v{} {}",
                    header.body.view,
                    Brief(&**batch)
                )
            }
            PeerMessage::Vote(vote) => write!(formatter, "Vote {}", Brief(&vote.body.0)),
            PeerMessage::LocalCommit(commit) => {
                write!(formatter, "LocalCommit {}", Brief(&commit.body.0))
            }
            PeerMessage::Timeout { timeout, .. } => {
                write!(formatter, "Timeout v{}", timeout.body.0)
            }
            PeerMessage::Forward { submission, .. } => {
                write!(formatter, "Forward {:?}", submission.envelope.get_digest())
            }
            PeerMessage::History(history) => {
                let runs: Vec<_> = history
                    .runs
                    .iter()
                    .map(|run| run.get_last_sequence().0)
                    .collect();
                let batches: Vec<_> = history
                    .batches
                    .iter()
                    .map(|batch| Brief(&batch.get_point()).to_string())
                    .collect();
                let certificate = history
                    .progress
                    .certificate
                    .as_ref()
                    .map(|statement| Brief(&statement.body.0).to_string());
                let proof = history
                    .progress
                    .commit_proof
                    .as_ref()
                    .map(|statement| Brief(&statement.body.0).to_string());
                write!(
                    formatter,
                    "History runs {runs:?} batches {batches:?} certificate {certificate:?} proof {proof:?}"
                )
            }
            other => write!(formatter, "{:.400}", format!("{other:?}")),
        }
    }
}

impl Display for Brief<'_, Packet> {
    fn fmt(&self, formatter: &mut Formatter<'_>) -> fmt::Result {
        write!(formatter, "{:?} -> {:?}: ", self.0.source, self.0.target)?;
        match &self.0.payload {
            Payload::Peer(message) => Brief(message).fmt(formatter),
            Payload::ToReplica(ToReplica::Submit {
                view, submission, ..
            }) => {
                let envelope = &submission.envelope;
                let requests: Vec<_> = envelope
                    .iter_requests()
                    .map(|request| (request.session.id.0, request.number.0))
                    .collect();
                write!(
                    formatter,
                    "Submit v{view} {:?} {requests:?}",
                    envelope.get_digest()
                )
            }
            Payload::ToClient(ToClient::Reply(reply), _) => {
                let outcomes: Vec<_> = reply.body.iter_envelopes().collect();
                write!(
                    formatter,
                    "Reply v{} {} {outcomes:?}",
                    reply.header.view,
                    Brief(&reply.header.point)
                )
            }
            Payload::ToReplica(other) => write!(formatter, "{:.200}", format!("{other:?}")),
            Payload::ToClient(other, _) => write!(formatter, "{:.200}", format!("{other:?}")),
        }
    }
}
