//! One value of each variant of each message and record. The `wire` fuzz target shares this file.

use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::batch::{Batch, BatchContent, BatchKind, FinalRun, HistoryPoint};
use kestrel_protocol::checkpoint::{Manifest, StableCheckpoint};
use kestrel_protocol::client::ReplicaSet;
use kestrel_protocol::cluster::{Limits, Member};
use kestrel_protocol::codec;
use kestrel_protocol::crypto::{Digest, Mac, PublicKey, Signature};
use kestrel_protocol::envelope::{Envelope, EnvelopeHeader, Submission};
use kestrel_protocol::ids::*;
use kestrel_protocol::membership::{ConfigurationProof, MemberEntry, Membership};
use kestrel_protocol::message::client::{
    Attach, AttachError, FromReplica, Overload, ReceiptPart, ReplyHeader, RouteId, ToClient,
    ToReplica,
};
use kestrel_protocol::message::consensus::*;
use kestrel_protocol::message::peer::{
    Heartbeat, History, LatestMessages, PeerMessage, Progress, Proposal, StartupAnswer,
};
use kestrel_protocol::message::relay::{FromRelay, ToRelay};
use kestrel_protocol::record::{DurableState, Record};
use kestrel_protocol::references::{
    CompactProposal, EnvelopeReference, MissingCopies, ProposalEntry,
};
use kestrel_protocol::request::{Action, Outcome, Request, SessionError};
use kestrel_protocol::signed::{Quorum, Signed};
use kestrel_protocol::status::{Impairment, ReplicaState, ReplicaStatus};
use kestrel_protocol::stream::{
    Cursor, Detail, Page, PageTrace, Segment, SegmentContent, StreamRequest, StreamResponse,
    SubscriptionId, Topic,
};
use kestrel_protocol::trace::{Stage, Trace};
use serde::Serialize;

const CLIENT: ClientId = ClientId(3);
const REPLICA: ReplicaId = ReplicaId(2);
const VIEW: View = View(9);
const SEQUENCE: Sequence = Sequence(300);
const DIGEST: Digest = Digest([0xd1; 32]);
const MAC: Mac = Mac([0xac; 16]);
const SIGNATURE: Signature = Signature([0x51; 64]);
const DATA: &[u8] = b"data";
const POINT: HistoryPoint = HistoryPoint {
    sequence: SEQUENCE,
    digest: Digest([0xb0; 32]),
};
const STATEMENT: Statement = Statement {
    view: VIEW,
    point: POINT,
    results_digest: DIGEST,
};
const REPLY_HEADER: ReplyHeader = ReplyHeader {
    view: VIEW,
    point: POINT,
};
const ATTACH: Attach = Attach {
    client: CLIENT,
    route: RouteId::Relay(4),
    mac: MAC,
};

fn create_trace() -> Trace {
    let mut trace = Trace::new(7);
    trace.set_duration(Stage::Sync, Duration::from_micros(900));
    trace
}

fn sign<T>(body: T) -> Signed<T> {
    Signed {
        body,
        signer: REPLICA,
        signature: SIGNATURE,
    }
}

fn create_quorum<T>(body: T) -> Quorum<T> {
    Quorum {
        body,
        signatures: vec![(REPLICA, SIGNATURE)],
    }
}

fn create_submission() -> Submission {
    let header = EnvelopeHeader {
        client: CLIENT,
        nonce: 7,
        needs_receipt: true,
    };
    Submission::new(
        Envelope::from((header, DATA.into(), SIGNATURE)),
        vec![MAC].into(),
    )
}

fn create_batch() -> Arc<Batch> {
    let envelopes = vec![create_submission().envelope];
    Arc::new(
        BatchContent {
            parent: POINT,
            timestamp: Timestamp(1 << 50),
            kind: BatchKind::ViewStart(VIEW),
            envelopes,
        }
        .into(),
    )
}

fn create_report() -> Report {
    Report {
        certificate: create_quorum(Vote(STATEMENT)),
        batch_digests: vec![DIGEST],
    }
}

/// The computed digests in these samples also freeze the hashing of envelopes, batches, histories and manifests.
fn create_peer_messages() -> Vec<PeerMessage> {
    let configuration = create_configuration_proof();
    let (batch, timeouts) = (create_batch(), create_quorum(Timeout(VIEW)));
    let header = sign(ProposalHeader {
        view: VIEW,
        parent: POINT,
        batch_digest: batch.get_digest(),
    });
    let (vote, local_commit) = (sign(Vote(STATEMENT)), sign(LocalCommit(STATEMENT)));
    let view_change = sign(ViewChange {
        view: VIEW,
        report: create_report(),
    });
    let manifest = Manifest::new(POINT, DATA, 3);
    let (proof, checkpoint_proof) = (
        create_quorum(LocalCommit(STATEMENT)),
        create_quorum(manifest.to_vote()),
    );
    let runs = vec![Arc::new(FinalRun {
        batches: vec![batch.clone()],
        proof: proof.clone(),
    })];
    let progress = Progress {
        timeout_certificate: Some(timeouts.clone()),
        certificate: Some(create_quorum(Vote(STATEMENT))),
        commit_proof: Some(proof),
        checkpoint_proof: Some(checkpoint_proof.clone()),
    };
    let stored = sign(Stored {
        view: STATEMENT.view,
        point: STATEMENT.point,
    });
    let signed_by_requester = LatestMessages {
        vote: Some(vote),
        stored: Some(stored),
        local_commit: Some(local_commit),
        view_change: Some(view_change.clone()),
    };
    vec![
        PeerMessage::Proposal(Proposal {
            header,
            batch: batch.clone(),
            macs: vec![MAC],
            traces: vec![(CLIENT, create_trace())],
            local: Default::default(),
        }),
        PeerMessage::CompactProposal(CompactProposal {
            header,
            timestamp: batch.timestamp,
            kind: batch.kind,
            entries: vec![
                ProposalEntry::Reference(EnvelopeReference::new(&batch.envelopes[0], &MAC)),
                ProposalEntry::Inline(batch.envelopes[0].clone(), MAC),
            ],
            traces: Vec::new(),
        }),
        PeerMessage::MissingCopies(MissingCopies {
            batch_digest: DIGEST,
            firms: ReplicaSet::from_replica(REPLICA),
        }),
        PeerMessage::InvalidMacs(vec![(CLIENT, 2)]),
        PeerMessage::ProposalHeader(header),
        PeerMessage::Vote(vote),
        PeerMessage::Stored(stored),
        PeerMessage::LocalCommit(local_commit),
        PeerMessage::Equivocation(Box::new(Equivocation {
            first: header,
            second: header,
        })),
        PeerMessage::Timeout {
            timeout: sign(Timeout(VIEW.next())),
            previous: Some(timeouts.clone()),
        },
        PeerMessage::TimeoutCertificate(timeouts.clone()),
        PeerMessage::ViewChange(Box::new(view_change.clone())),
        PeerMessage::NewView(Arc::new(NewView {
            timeout_certificate: timeouts,
            view_changes: vec![view_change],
        })),
        PeerMessage::Forward {
            submission: Box::new(create_submission()),
            checked_sequence: SEQUENCE,
        },
        PeerMessage::Heartbeat(Heartbeat {
            view: VIEW,
            final_sequence: SEQUENCE,
            sent_us: 5,
            ..Heartbeat::default()
        }),
        PeerMessage::Fetch {
            final_sequence: SEQUENCE,
            target: Some(batch.get_point()),
            prefers_log: true,
        },
        PeerMessage::History(Box::new(History {
            progress: progress.clone(),
            runs: runs.clone(),
            batches: vec![batch],
        })),
        PeerMessage::CheckpointVote(sign(manifest.to_vote())),
        PeerMessage::CheckpointOffer {
            checkpoint: Arc::new(StableCheckpoint {
                manifest,
                proof: checkpoint_proof,
            }),
            progress: Box::new(progress),
        },
        PeerMessage::ChunkRequest {
            sequence: SEQUENCE,
            index: 4,
        },
        PeerMessage::Chunk {
            sequence: SEQUENCE,
            index: 4,
            data: DATA.into(),
        },
        PeerMessage::StartupQuery { nonce: 7 },
        PeerMessage::StartupAnswer(Box::new(StartupAnswer {
            nonce: 7,
            is_fenced: true,
            progress: Progress::default(),
            signed_by_requester,
        })),
        PeerMessage::BackfillRequest {
            first_sequence: SEQUENCE,
        },
        PeerMessage::Backfill {
            first_sequence: SEQUENCE,
            runs,
        },
        PeerMessage::ConfigurationVote(sign(configuration.votes.body)),
        PeerMessage::Configuration(Box::new(configuration)),
        PeerMessage::BaseChunkRequest {
            sequence: SEQUENCE,
            index: 4,
        },
        PeerMessage::BaseChunk {
            sequence: SEQUENCE,
            index: 4,
            data: DATA.into(),
        },
    ]
}

fn create_configuration_proof() -> ConfigurationProof {
    let key = PublicKey {
        signing: [0x51; 32],
        exchange: [0xec; 32],
    };
    let member_entry = MemberEntry {
        member: Member {
            replica_key: key,
            firm_key: key,
        },
        addresses: "host:7400".parse().unwrap(),
    };
    let membership = Membership {
        number: 1,
        entries: vec![member_entry],
        limits: Limits::default(),
    };
    ConfigurationProof {
        votes: create_quorum(membership.to_vote()),
        membership: Arc::new(membership),
    }
}

fn create_records() -> Vec<Record> {
    let timeouts = create_quorum(Timeout(VIEW));
    vec![
        Record::State(Box::new(DurableState {
            timeout_certificate: Some(timeouts.clone()),
            report: create_report(),
            tip: POINT,
            confirmed: Some(STATEMENT),
            is_fenced: true,
        })),
        Record::Batch(create_batch()),
        Record::Voted {
            batch_digest: DIGEST,
        },
        Record::Certificate(create_quorum(Vote(STATEMENT))),
        Record::Committed(create_quorum(LocalCommit(STATEMENT))),
        Record::View(timeouts),
        Record::Confirmed(STATEMENT),
        Record::Fenced(true),
    ]
}

fn create_frames_to_replica() -> Vec<ToReplica> {
    vec![
        ToReplica::Attach(ATTACH),
        ToReplica::Detach { client: CLIENT },
        ToReplica::Submit {
            view: VIEW,
            hints: kestrel_protocol::message::client::SubmitHints {
                is_traced: true,
                is_copied: false,
            },
            submission: create_submission(),
        },
        ToReplica::Stream {
            client: CLIENT,
            request: DATA.into(),
            mac: MAC,
        },
        ToReplica::StatusRequest,
        ToReplica::Copy {
            envelope: create_submission().envelope,
            mac: MAC,
        },
    ]
}

fn create_frames_from_replica() -> Vec<FromReplica<'static>> {
    let status = ReplicaStatus {
        configuration_number: 0,
        is_fetching_events: true,
        is_fetching_archive: true,
        id: REPLICA,
        state: ReplicaState::Fenced,
        waiting_for: Some("peers".to_owned()),
        impairment: Some(Impairment::HungDisk),
        view: VIEW,
        primary: ReplicaId(1),
        executed_sequence: Sequence(4),
        certified_sequence: Sequence(3),
        final_sequence: Sequence(2),
        stable_sequence: Sequence(1),
    };
    let messages = [
        ToClient::LocalCommit(STATEMENT.get_rank()),
        ToClient::ReceiptPart(Arc::new(ReceiptPart {
            local_commit: sign(LocalCommit(STATEMENT)),
            reply_digests: vec![(CLIENT, DIGEST)],
        })),
        ToClient::View(VIEW),
        ToClient::RetryLater {
            envelope_digest: DIGEST,
            cause: Overload::LogQuota,
        },
        ToClient::Stream(DATA.into()),
        ToClient::Congested,
    ];
    let frames = messages.into_iter().map(|message| FromReplica::Message {
        client: CLIENT,
        message,
        mac: MAC,
    });
    frames
        .chain([
            FromReplica::ReplyHeader(REPLY_HEADER),
            FromReplica::Reply {
                client: CLIENT,
                body: DATA,
                mac: MAC,
            },
            FromReplica::Trace {
                client: CLIENT,
                trace: Box::new(create_trace()),
            },
            FromReplica::AttachAnswer {
                attach: ATTACH,
                result: Ok(()),
                is_revoked: false,
            },
            FromReplica::AttachAnswer {
                attach: ATTACH,
                result: Err(AttachError::TooManyLinks),
                is_revoked: false,
            },
            FromReplica::Status(Box::new(status)),
        ])
        .collect()
}

fn create_requests() -> [Request<'static>; 5] {
    let actions = [
        Action::Execute(DATA),
        Action::Void,
        Action::Acknowledge,
        Action::Open { nonce: 7 },
        Action::Administer(DATA),
    ];
    actions.map(|action| Request {
        session: SessionId(1).into(),
        epoch: Epoch(2),
        number: RequestNumber(4),
        acknowledged_through: RequestNumber(3),
        expiry: Some(Timestamp(5)),
        action,
    })
}

fn create_outcomes() -> Vec<Outcome<'static>> {
    let errors = [
        SessionError::WrongEpoch { current: Epoch(2) },
        SessionError::AlreadyAcknowledged,
        SessionError::OperationMismatch,
        SessionError::TooManySessions,
        SessionError::UnknownClient,
        SessionError::Revoked,
        SessionError::Malformed,
    ];
    let outcomes = [
        Outcome::Executed {
            position: Position(6),
            result: DATA,
        },
        Outcome::Administered(DATA),
        Outcome::Expired,
        Outcome::Voided,
        Outcome::Acknowledged,
        Outcome::Opened {
            acknowledged_through: RequestNumber(3),
            next_number: RequestNumber(4),
        },
        Outcome::OutOfOrder {
            next_number: RequestNumber(4),
        },
        Outcome::RetryLater,
    ];
    outcomes
        .into_iter()
        .chain(errors.map(Outcome::Refused))
        .collect()
}

/// Encodes each value, and names it after `kind` and its index.
fn encode_all<T: Serialize>(
    kind: &str,
    values: impl IntoIterator<Item = T>,
) -> Vec<(String, Vec<u8>)> {
    values
        .into_iter()
        .enumerate()
        .map(|(index, value)| (format!("{kind}.{index}"), codec::encode(&value)))
        .collect()
}

/// Returns the name and the encoding of every sample.
pub fn encode_samples() -> Vec<(String, Vec<u8>)> {
    let (start, end) = (
        Cursor::from_sequence(SEQUENCE),
        Cursor {
            sequence: SEQUENCE,
            index: 4,
            ..Cursor::default()
        },
    );
    let stream_requests = [
        StreamRequest::GetRange(Topic::Private),
        StreamRequest::Subscribe {
            number: 4,
            topic: Topic::PublicState,
            cursor: end,
            attempt: 1,
            detail: Detail::Digests,
            window_bytes: 4096,
        },
        StreamRequest::Unsubscribe { number: 4 },
        StreamRequest::Drain { number: 5 },
    ];
    let stream_responses = [
        StreamResponse::Range { first: start, end },
        StreamResponse::Page(Page {
            start,
            end,
            attempt: 1,
            timestamp: Timestamp(5),
            trace: Some(PageTrace {
                batch_timestamp: Timestamp(4),
                completion_us: 300,
                ledger_wait_us: 2,
                execution_us: 1,
            }),
            segments: [
                SegmentContent::Events(DATA.into()),
                SegmentContent::Digest {
                    digest: DIGEST,
                    length: 200,
                },
            ]
            .map(|content| Segment {
                first: start,
                content,
            })
            .into(),
        }),
        StreamResponse::Gap { start, end },
        StreamResponse::TooManySubscriptions,
        StreamResponse::Revoked,
        StreamResponse::Drained { number: 5 },
    ];
    let to_relay = [
        ToRelay::Forward {
            recipients: ReplicaSet::from_count(7),
            frame: DATA,
        },
        ToRelay::Distrust(REPLICA),
    ];
    let from_relay = [
        FromRelay::Connected {
            replica: REPLICA,
            link_id: DIGEST.0,
        },
        FromRelay::Disconnected(REPLICA),
        FromRelay::Deliver {
            replica: REPLICA,
            frame: DATA,
        },
        FromRelay::Trace(Box::new(create_trace())),
        FromRelay::Replies {
            header: REPLY_HEADER,
            body: DATA,
            reply_macs: vec![(REPLICA, MAC)].into(),
            local_commits: vec![(REPLICA, STATEMENT.get_rank(), MAC)].into(),
        },
    ];
    [
        encode_all("PeerMessage", create_peer_messages()),
        encode_all("Record", create_records()),
        encode_all("ToReplica", create_frames_to_replica()),
        encode_all("FromReplica", create_frames_from_replica()),
        encode_all("Request", create_requests()),
        encode_all("Outcome", create_outcomes()),
        encode_all(
            "StreamRequest",
            stream_requests.map(|request| (SubscriptionId(8), request)),
        ),
        encode_all(
            "StreamResponse",
            stream_responses.map(|response| (SubscriptionId(8), response)),
        ),
        encode_all("ToRelay", to_relay),
        encode_all("FromRelay", from_relay),
    ]
    .concat()
}
