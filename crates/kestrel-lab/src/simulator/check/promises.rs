//! Checks what one correct replica sends against what it has synced, and against everything that it sent before, in
//! any process and from any disk.

use std::collections::{BTreeMap, VecDeque};

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Sequence, View, WritePosition};
use kestrel_protocol::message::client::{ReplyHeader, ToClient};
use kestrel_protocol::message::consensus::{Rank, Statement, ViewChange, Vote};
use kestrel_protocol::message::peer::{PeerMessage, Proposal};
use kestrel_protocol::record::{DurableState, Record};

use super::agreement::AgreementChecker;
use super::{CheckResult, require};

/// The largest message of a view change.
const VIEW_CHANGE_BYTES_MAX: usize = 128 << 10;

/// The longest history of each view that a replica has signed in one kind of statement.
#[derive(Default)]
struct SignedChains(BTreeMap<View, HistoryPoint>);

impl SignedChains {
    /// Adds `point`, or returns the earlier history of `view` that conflicts with it.
    fn extend(
        &mut self,
        view: View,
        point: HistoryPoint,
        tree: &AgreementChecker,
    ) -> Result<(), HistoryPoint> {
        let previous = self.0.get(&view).copied();
        if let Some(conflicting) =
            previous.filter(|previous| !tree.are_on_one_chain(*previous, point))
        {
            return Err(conflicting);
        }
        self.0
            .insert(view, previous.map_or(point, |previous| previous.max(point)));
        Ok(())
    }
}

pub struct PromiseChecker {
    speculation_window: u64,
    appended: DurableState,
    synced: DurableState,
    unsynced_records: VecDeque<Record>,
    synced_position: WritePosition,
    final_sequence: Sequence,
    proposals: SignedChains,
    /// Votes, local commits and confirm votes of one view lie on one chain, unless another one has been certified.
    endorsements: SignedChains,
    /// The first confirm vote of each view that has been synced.
    confirmed_points: BTreeMap<View, HistoryPoint>,
    /// The highest view, certificate and vote that any disk of this replica has synced while it was not fenced.
    highest_marks: (View, Rank, Rank),
    highest_vote: Rank,
    /// The latest synced vote that is not a confirm vote.
    stored_vote: Option<Statement>,
    highest_local_commit: Rank,
    /// The statement of each synced certificate.
    certified_statements: BTreeMap<Rank, Statement>,
    reported_view: View,
}

impl PromiseChecker {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            speculation_window: cluster.get_limits().speculation_window,
            appended: DurableState::new(cluster, false),
            synced: DurableState::new(cluster, false),
            unsynced_records: VecDeque::new(),
            synced_position: WritePosition(0),
            final_sequence: Sequence(0),
            proposals: SignedChains::default(),
            endorsements: SignedChains::default(),
            confirmed_points: BTreeMap::new(),

            highest_marks: Default::default(),
            highest_vote: Rank::default(),
            stored_vote: None,
            highest_local_commit: Rank::default(),
            certified_statements: BTreeMap::new(),
            reported_view: View(0),
        }
    }

    pub fn get_synced_state(&self) -> &DurableState {
        &self.synced
    }

    /// Returns what a client's local commit at `rank` stands for, if a certificate of that rank has been synced.
    pub fn find_certified_statement(&self, rank: Rank) -> Option<Statement> {
        self.certified_statements.get(&rank).copied()
    }

    pub fn has_unsynced_records(&self) -> bool {
        !self.unsynced_records.is_empty()
    }

    /// Starts a new process from `recovered`. It fails if that is not fenced and lacks something that was synced.
    pub fn record_recovery(
        &mut self,
        recovered: &DurableState,
        final_sequence: Sequence,
    ) -> CheckResult {
        self.synced = recovered.clone();
        (self.appended, self.final_sequence) = (recovered.clone(), final_sequence);
        self.unsynced_records.clear();
        self.synced_position = WritePosition(0);
        let (expected, actual) = (self.highest_marks, self.record_synced_state());
        let is_covered = actual.0 >= expected.0 && actual.1 >= expected.1 && actual.2 >= expected.2;
        require!(
            recovered.is_fenced || is_covered,
            Recovery,
            "synced {expected:?}, and recovered {actual:?}"
        );
        Ok(())
    }

    /// Returns the marks of the synced state.
    fn record_synced_state(&mut self) -> (View, Rank, Rank) {
        let (certified, highest) = (self.synced.get_certified(), self.highest_marks);
        let marks = (
            self.synced.get_view(),
            certified.get_rank(),
            self.synced.get_vote_mark(),
        );

        self.certified_statements
            .insert(certified.get_rank(), *certified);

        if let Some(confirmed) = self.synced.confirmed {
            self.confirmed_points
                .entry(confirmed.view)
                .or_insert(confirmed.point);
        }

        if !self.synced.is_fenced {
            self.highest_marks = (
                highest.0.max(marks.0),
                highest.1.max(marks.1),
                highest.2.max(marks.2),
            );
        }
        marks
    }

    pub fn record_finality(&mut self, sequence: Sequence) {
        self.final_sequence = self.final_sequence.max(sequence);
    }

    /// Returns the number of batches that the replica has voted for past its commit proof or its certificate.
    pub fn count_speculative_batches(&self) -> u64 {
        let base = self
            .final_sequence
            .min(self.appended.get_certified().point.sequence);
        self.appended.tip.sequence.0 - base.0
    }

    pub fn record_append(&mut self, record: &Record) -> CheckResult {
        self.appended.apply(record);
        self.unsynced_records.push_back(record.clone());
        if matches!(record, Record::Voted { .. } | Record::Confirmed(_)) {
            require!(!self.appended.is_fenced, Fencing, "voted while fenced");
        }
        if matches!(record, Record::Voted { .. }) {
            let batch_count = self.count_speculative_batches();
            require!(
                batch_count <= self.speculation_window,
                Bounds,
                "voted for {batch_count} speculative batches"
            );
        }
        Ok(())
    }

    /// Returns the votes that have become durable, other than confirm votes.
    pub fn record_sync(&mut self, position: WritePosition) -> Vec<(View, HistoryPoint)> {
        let mut stored_votes = Vec::new();
        for _ in self.synced_position.0..position.0 {
            let record = self
                .unsynced_records
                .pop_front()
                .expect("only appended records are synced");
            self.synced.apply(&record);
            self.record_synced_state();
            if let Record::Voted { .. } = record {
                stored_votes.push((self.synced.get_view(), self.synced.tip));
                self.stored_vote = Some(Vote::new(self.synced.get_view(), self.synced.tip).0);
            }
        }
        self.synced_position = position;
        stored_votes
    }

    /// Checks a message as it leaves for a peer.
    pub fn check_peer_message(
        &mut self,
        message: &PeerMessage,
        tree: &AgreementChecker,
    ) -> CheckResult {
        match message {
            PeerMessage::Proposal(Proposal { header, .. }) => {
                let (view, point) = (header.body.view, header.body.compute_point());
                self.check_view(view, "a header")?;
                let result = self.proposals.extend(view, point, tree);
                require!(
                    result.is_ok(),
                    NoEquivocation,
                    "ordered {point:?} and {result:?} in view {view}"
                );
            }
            PeerMessage::Vote(vote) => self.check_vote(&vote.body.0, tree)?,
            PeerMessage::Stored(stored) => self.check_durable_vote(stored.body.get_rank())?,
            PeerMessage::LocalCommit(local_commit) => {
                self.check_local_commit(local_commit.body.0.get_rank())?;
                self.check_endorsement(&local_commit.body.0, tree)?;
            }
            PeerMessage::Timeout { timeout, .. } => self.check_view(timeout.body.0, "a timeout")?,
            PeerMessage::ViewChange(view_change) => self.check_report(&view_change.body, tree)?,
            PeerMessage::NewView(new_view) => {
                let size = codec::encode(new_view).len();
                require!(
                    size <= VIEW_CHANGE_BYTES_MAX,
                    Bounds,
                    "a new-view message has {size} bytes"
                );
            }
            _ => {}
        }
        Ok(())
    }

    pub fn check_client_message(
        &mut self,
        message: &ToClient,
        tree: &AgreementChecker,
    ) -> CheckResult {
        match message {
            ToClient::Reply(reply) => {
                let ReplyHeader { view, point } = reply.header;
                let active_view = self.synced.get_certified().view;
                require!(
                    view <= active_view,
                    DurableBeforeSend,
                    "replied in view {view} without its certificate"
                );
                self.check_durable_vote(reply.header.get_rank())?;
                self.check_vote(&Vote::new(view, point).0, tree)
            }
            ToClient::LocalCommit(rank) => self.check_local_commit(*rank),
            ToClient::ReceiptPart(part) => {
                self.check_local_commit(part.local_commit.body.0.get_rank())
            }
            _ => Ok(()),
        }
    }

    fn check_view(&self, view: View, kind: &str) -> CheckResult {
        let synced_view = self.synced.get_view();
        require!(
            view <= synced_view,
            DurableBeforeSend,
            "sent {kind} of view {view} from synced view {synced_view}"
        );
        Ok(())
    }

    fn check_endorsement(&mut self, statement: &Statement, tree: &AgreementChecker) -> CheckResult {
        let Err(previous) = self
            .endorsements
            .extend(statement.view, statement.point, tree)
        else {
            return Ok(());
        };
        // A confirm vote waits for its sync, so the votes on another, certified start history can overtake it.
        let is_overtaken_confirmation = self.confirmed_points.get(&statement.view)
            == Some(&statement.point)
            && tree.is_superseded(statement.view, statement.point, previous);
        if is_overtaken_confirmation {
            return Ok(());
        }

        // After an equivocation, the earlier chain can no longer be certified once another one is.
        let follows_certificate = tree.is_superseded(statement.view, previous, statement.point);
        require!(
            follows_certificate,
            NoEquivocation,
            "signed {statement:?} after {previous:?} in the same view"
        );
        self.endorsements.0.insert(statement.view, statement.point);
        Ok(())
    }

    fn check_durable_vote(&self, rank: Rank) -> CheckResult {
        let mark = self.synced.get_vote_mark();
        require!(
            rank <= mark,
            DurableBeforeSend,
            "claimed a durable vote at {rank:?} with synced votes through {mark:?}"
        );
        Ok(())
    }

    fn check_vote(&mut self, vote: &Statement, tree: &AgreementChecker) -> CheckResult {
        self.check_view(vote.view, "a vote")?;
        let rank = vote.get_rank();
        let reported_view = self.reported_view;
        let is_late = rank > self.highest_vote && rank.view < reported_view;
        require!(
            !is_late,
            NoEquivocation,
            "voted at {rank:?} after its report for view {reported_view}"
        );
        self.highest_vote = self.highest_vote.max(rank);
        self.check_endorsement(vote, tree)
    }

    fn check_local_commit(&mut self, rank: Rank) -> CheckResult {
        let (certified, reported_view) =
            (self.synced.get_certified().get_rank(), self.reported_view);
        require!(
            rank <= certified,
            DurableBeforeSend,
            "sent a local commit at {rank:?}, and synced {certified:?}"
        );
        let is_late = rank > self.highest_local_commit && rank.view < reported_view;
        require!(
            !is_late,
            NoEquivocation,
            "sent a local commit at {rank:?} after its report for {reported_view}"
        );
        self.highest_local_commit = self.highest_local_commit.max(rank);
        Ok(())
    }

    fn check_report(
        &mut self,
        ViewChange { view, report }: &ViewChange,
        tree: &AgreementChecker,
    ) -> CheckResult {
        self.check_view(*view, "a report")?;
        let (certified, digest_count) =
            (report.certificate.body.0, report.batch_digests.len() as u64);
        require!(
            digest_count <= self.speculation_window,
            Bounds,
            "a report holds {digest_count} batches"
        );
        let committed = self.highest_local_commit;
        let hides_local_commit = committed.view < *view && certified.get_rank() < committed;
        require!(
            !hides_local_commit,
            NoEquivocation,
            "the report for view {view} is below its commit {committed:?}"
        );
        if let Some(vote) = self
            .stored_vote
            .filter(|vote| (certified.view..*view).contains(&vote.view))
        {
            let tip = report
                .batch_digests
                .iter()
                .fold(certified.point, |point, digest| point.extend(digest));
            let is_contained = tip >= vote.point && tree.are_on_one_chain(tip, vote.point);
            let is_superseded = !tree.are_on_one_chain(certified.point, vote.point);
            let is_covered = vote.view == certified.view && (is_contained || is_superseded);
            require!(
                is_covered,
                NoEquivocation,
                "the report for view {view} omits its vote {vote:?}"
            );
        }
        // A crash can come between a sync and its messages. Sending them later contradicts nothing in the report.
        let sequence = Sequence(certified.point.sequence.0 + digest_count);
        self.highest_vote = self.highest_vote.max(Rank {
            view: certified.view,
            sequence,
        });
        self.highest_local_commit = committed.max(certified.get_rank());
        self.reported_view = self.reported_view.max(*view);
        Ok(())
    }
}
