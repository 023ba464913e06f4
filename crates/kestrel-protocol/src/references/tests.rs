//! Passes proposals from a compactor to an assembler, with punctual, late, missing and wrong copies.

use std::sync::Arc;
use std::time::Duration;

use super::*;
use crate::admin::{ClientProfile, ClientStatus};
use crate::batch::{Batch, BatchContent, HistoryPoint};
use crate::codec;
use crate::crypto::{MacKey, PublicKey, Signature};
use crate::directory::{ClientDirectory, ClientEntry};
use crate::envelope::EnvelopeHeader;
use crate::ids::Sequence;
use crate::message::peer::{PeerMessage, Proposal, ProposalAnnotations};

const PRIMARY: ReplicaId = ReplicaId(0);
const COPY_TIMEOUT: Duration = Duration::from_millis(3);

/// Returns a copy of the only client of `firm`. Its MAC depends on `nonce` alone.
fn create_copy(firm: u16, nonce: u64, body: &'static [u8]) -> EnvelopeCopy {
    let header = EnvelopeHeader {
        client: ClientId(firm.into()),
        nonce,
        needs_receipt: false,
    };
    EnvelopeCopy {
        firm: ReplicaId(firm),
        envelope: Envelope::from((header, body.into(), Signature([0; 64]))),
        mac: Mac(u128::from(nonce).to_le_bytes()),
    }
}

/// Returns a proposal of one envelope with `nonce` from each of the firms 0 and 1.
fn create_proposal(nonce: u64) -> Proposal {
    let copies = [0, 1].map(|firm| create_copy(firm, nonce, b"ordered"));
    let parent = HistoryPoint {
        sequence: Sequence(nonce),
        digest: Digest::default(),
    };
    let envelopes = copies.iter().map(|copy| copy.envelope.clone()).collect();
    let batch = Batch::from(BatchContent {
        parent,
        timestamp: Timestamp(7),
        kind: BatchKind::PROPOSED,
        envelopes,
    });
    let body = ProposalHeader {
        view: View(0),
        parent,
        batch_digest: batch.get_digest(),
    };
    Proposal {
        header: Signed {
            body,
            signer: PRIMARY,
            signature: Signature([0; 64]),
        },
        batch: Arc::new(batch),
        macs: copies.iter().map(|copy| copy.mac).collect(),
        traces: Vec::new(),
        local: ProposalAnnotations::default(),
    }
}

struct Fixture {
    compactor: ProposalCompactor,
    assembler: ProposalAssembler,
    cache: CopyCache,
}

impl Fixture {
    fn new() -> Self {
        let directory = ClientDirectory::default();
        for firm in 0..2 {
            let profile = ClientProfile {
                id: ClientId(u32::from(firm)),
                firm: ReplicaId(firm),
                key: PublicKey {
                    signing: [0; 32],
                    exchange: [0; 32],
                },
                status: ClientStatus::Active,
                successor: None,
                log_bytes_per_second: None,
                firm_log_bytes_per_second: None,
            };
            directory.insert(ClientEntry {
                profile,
                mac_key: MacKey::derive(&[0; 32], &[]),
            });
        }
        Self {
            compactor: ProposalCompactor::default(),
            assembler: ProposalAssembler::new(directory),
            cache: CopyCache::default(),
        }
    }

    /// Passes the proposal with `nonce` to the assembler, and returns which of its entries are references.
    fn send_proposal(&mut self, nonce: u64, now: Duration) -> Vec<bool> {
        let mut proposal = create_proposal(nonce);
        proposal.local.copying_firms = [0, 1].map(|firm| Some(ReplicaId(firm))).into();
        let PeerMessage::CompactProposal(compact) = self.compactor.compact_proposal(proposal, now)
        else {
            panic!("proposal {nonce} has no reference")
        };
        let flags = compact
            .entries
            .iter()
            .map(|entry| matches!(entry, ProposalEntry::Reference(_)))
            .collect();
        self.assembler
            .add_proposal(PRIMARY, compact, COPY_TIMEOUT, now);
        flags
    }

    fn poll_proposals(&mut self, now: Duration) -> Vec<Proposal> {
        let mut proposals = Vec::new();
        self.assembler
            .poll(&mut self.cache, now, |_, proposal| proposals.push(proposal));
        proposals
    }

    fn take_request(&mut self) -> MissingCopies {
        let [(PRIMARY, missing)] = self.assembler.take_requests()[..] else {
            panic!("expected one request to the primary")
        };
        missing
    }
}

#[test]
fn proposal_waits_for_its_last_copy() {
    let mut fixture = Fixture::new();
    assert!(!fixture.cache.insert_copies([create_copy(0, 1, b"ordered")]));
    assert_eq!(fixture.send_proposal(1, Duration::ZERO), [true, true]);
    assert_eq!(fixture.poll_proposals(Duration::ZERO), []);
    assert_eq!(fixture.assembler.get_deadline(), Some(COPY_TIMEOUT));

    assert!(fixture.cache.insert_copies([create_copy(1, 1, b"ordered")]));
    assert_eq!(fixture.poll_proposals(COPY_TIMEOUT), [create_proposal(1)]);
    assert!(
        fixture.assembler.take_requests().is_empty() && !fixture.assembler.has_pending_proposals()
    );
}

#[test]
fn firm_that_withholds_its_copies_delays_few_proposals_and_only_its_envelopes_go_inline() {
    let mut fixture = Fixture::new();
    let mut delayed_count = 0;
    for nonce in 0..1000 {
        let now = 4 * Duration::from_millis(nonce);
        fixture
            .cache
            .insert_copies([create_copy(0, nonce, b"ordered")]);
        assert!(fixture.send_proposal(nonce, now)[0]);
        if fixture.poll_proposals(now + COPY_TIMEOUT).is_empty() {
            delayed_count += 1;
            let missing = fixture.take_request();
            let proposal = fixture
                .compactor
                .handle_missing_copies(missing, now)
                .unwrap();
            assert_eq!(proposal.batch, create_proposal(nonce).batch);
            fixture.assembler.note_whole_proposal(PRIMARY, &proposal);
        }
        assert!(!fixture.assembler.has_pending_proposals());
    }
    // A burst of ten, and ten in each of the four seconds.
    assert!((45..=51).contains(&delayed_count), "{delayed_count}");
}

#[test]
fn wrong_copy_reaches_no_node_and_is_charged_to_its_firm() {
    let mut fixture = Fixture::new();
    fixture
        .cache
        .insert_copies([create_copy(0, 1, b"ordered"), create_copy(1, 1, b"other")]);
    fixture.send_proposal(1, Duration::ZERO);
    assert_eq!(fixture.poll_proposals(Duration::ZERO), []);

    let request = fixture.take_request();
    let proposal = fixture
        .compactor
        .handle_missing_copies(request, Duration::ZERO)
        .unwrap();
    fixture.assembler.note_whole_proposal(PRIMARY, &proposal);
    let report = fixture.take_request();
    assert_eq!(report.firms, ReplicaSet::from_replica(ReplicaId(1)));
    assert_eq!(
        fixture
            .compactor
            .handle_missing_copies(report, Duration::ZERO),
        None
    );
}

#[test]
fn flood_of_copies_evicts_only_those_of_its_own_firm() {
    let mut cache = CopyCache::default();
    let [flooder_copy, rival_copy] = [0, 1].map(|firm| create_copy(firm, 0, b"ordered"));
    let references =
        [&flooder_copy, &rival_copy].map(|copy| EnvelopeReference::new(&copy.envelope, &copy.mac));
    cache.insert_copies([flooder_copy, rival_copy]);
    cache.insert_copies(
        (1..=cache::FIRM_BYTES_MAX as u64 / 1024).map(|nonce| create_copy(0, nonce, &[0; 1024])),
    );
    assert_eq!(
        references.map(|reference| cache.take_copy(&reference).is_some()),
        [false, true]
    );
}

#[test]
fn proposal_with_too_many_entries_is_sent_whole_and_refused_in_compact_form() {
    let compact_envelopes = |envelope_count| {
        let mut proposal = create_proposal(1);
        let mut content = BatchContent::clone(&proposal.batch);
        content.envelopes = vec![content.envelopes[0].clone(); envelope_count];
        proposal.batch = Arc::new(content.into());
        proposal.macs = vec![proposal.macs[0]; envelope_count];
        proposal.local.copying_firms = vec![Some(ReplicaId(0)); envelope_count].into();
        ProposalCompactor::default().compact_proposal(proposal, Duration::ZERO)
    };
    let is_decoded = |compact: &CompactProposal| {
        codec::decode::<CompactProposal>(&codec::encode(compact)).is_ok()
    };

    let PeerMessage::CompactProposal(largest) = compact_envelopes(4096) else {
        panic!("4,096 envelopes were sent whole")
    };
    assert!(is_decoded(&largest));
    let mut oversized = [largest.clone(), largest.clone()];
    oversized[0].entries.push(largest.entries[0].clone());
    oversized[1].traces = vec![(ClientId(0), Trace::new(0)); 4097];
    assert_eq!(oversized.each_ref().map(is_decoded), [false, false]);
    assert!(matches!(compact_envelopes(4097), PeerMessage::Proposal(_)));
}
