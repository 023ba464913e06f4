//! Lying replicas, as filters on the messages of an unmodified replica, with access to its key.
//!
//! The filters do no I/O and read no clock, so the simulator and a real process can both run them. Each file has one
//! misbehaviour.

mod bad_signature;
mod censorship;
mod double_vote;
mod eager_timeout;
mod endless_rejoin;
mod equivocation;
mod excluded_backups;
mod false_report;
mod false_status;
mod flood;
mod foreign_cluster;
mod forgery;
mod fork;
mod large_frames;
mod obsolete_offers;
mod private_rejoin;
mod replay;
mod replayed_forwards;
mod selective_silence;
mod skipped_backup;
mod slow_ordering;
mod split_new_view;
mod wild_timestamp;
mod wrong_results;
mod wrong_transfer;

use std::sync::Arc;
use std::time::Duration;

use kestrel_node::node::Timing;
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::{Digest, Signer};
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::ids::{ClientId, Now, ReplicaId, View};
use kestrel_protocol::message::client::ToClient;
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::{Signable, Signed};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use self::censorship::{Censor, Victim};
use self::excluded_backups::BackupExcluder;

/// A message on its way into the lying replica.
#[derive(Clone, Copy)]
pub enum Inbound<'a> {
    Peer(ReplicaId, &'a PeerMessage),
    Submission(&'a Submission),
}

/// A message on its way out. The driver adds the link's or the client's authentication afterwards.
#[derive(Clone, Debug)]
pub enum Outbound {
    Peer(ReplicaId, PeerMessage),
    Client(ClientId, ToClient),
}

/// What a filter knows, and the messages that it has decided to send.
pub struct ByzantineContext {
    pub cluster: Arc<Cluster>,
    pub id: ReplicaId,
    pub timing: Timing,
    pub random: SmallRng,
    pub now: Now,
    key: Arc<dyn Signer>,
    outbox: Vec<(Duration, Outbound)>,
}

impl ByzantineContext {
    pub fn new(
        cluster: Arc<Cluster>,
        id: ReplicaId,
        key: Arc<dyn Signer>,
        timing: Timing,
        seed: u64,
    ) -> Self {
        Self {
            cluster,
            id,
            timing,
            random: SmallRng::seed_from_u64(seed),
            now: Now::default(),
            key,
            outbox: Vec::new(),
        }
    }

    pub fn sign<T: Signable>(&self, body: T) -> Signed<T> {
        Signed::sign(body, &self.cluster, self.id, &*self.key)
    }

    pub fn send_message(&mut self, message: Outbound) {
        self.send_delayed(Duration::ZERO, message);
    }

    pub fn send_delayed(&mut self, delay: Duration, message: Outbound) {
        self.outbox.push((delay, message));
    }

    pub fn send_to_peer(&mut self, recipient: ReplicaId, message: PeerMessage) {
        self.send_message(Outbound::Peer(recipient, message));
    }

    /// Returns a random replica other than the liar.
    pub fn choose_peer(&mut self) -> ReplicaId {
        let replica_count = self.cluster.get_replica_count() as u16;
        ReplicaId((self.id.0 + self.random.gen_range(1..replica_count)) % replica_count)
    }

    pub fn generate_digest(&mut self) -> Digest {
        Digest(self.random.r#gen())
    }
}

/// One misbehaviour. The default methods are honest.
pub trait ByzantineFilter: Send {
    /// Returns the delay before the replica gets `message`, or `None` to drop it.
    fn filter_inbound(
        &mut self,
        _context: &mut ByzantineContext,
        _message: Inbound<'_>,
    ) -> Option<Duration> {
        Some(Duration::ZERO)
    }

    /// Sends `message`, something else or nothing.
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        context.send_message(message);
    }
}

/// Names each misbehaviour. The seed of the [`ByzantineContext`] decides its victims and details.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    PartialOrd,
    Ord,
    clap::ValueEnum,
    serde::Serialize,
    serde::Deserialize,
)]
pub enum Misbehaviour {
    /// As primary, order different batches at two groups of backups.
    Equivocation,
    /// As primary, order a different chain at every backup.
    ForkEveryBackup,
    /// As primary, send no proposals to one backup.
    SkippedBackup,
    /// As primary, drop the envelopes of the first genesis client.
    Censorship,
    /// As primary, hold the envelopes of the first genesis client for 20 ms.
    SelectiveDelay,
    /// As primary, drop the envelopes that hold a request of that client's session 0. Seeded runs draw none of these
    /// four variants, which differ from the two above only in their victim.
    #[value(skip)]
    SessionCensorship,
    /// As primary, hold those envelopes for 20 ms.
    #[value(skip)]
    SessionDelay,
    /// As primary, drop the envelopes that hold a cancel.
    #[value(skip)]
    CancelCensorship,
    /// As primary, hold those envelopes for 20 ms.
    #[value(skip)]
    CancelDelay,
    /// As primary, order just under the progress timeout.
    SlowOrdering,
    /// As primary, order an envelope that no client signed.
    ForgedRequest,
    /// As primary, change the requests of an envelope.
    AlteredRequest,
    /// As primary, order old envelopes again.
    ReplayedRequest,
    /// As primary, use timestamps far in the future or in the past.
    WildTimestamp,
    /// As primary, start a view from different reports at different backups.
    SplitNewView,
    /// Send wrong results to clients and replicas.
    WrongResults,
    /// Answer only replicas, only some clients, or only some replicas.
    SelectiveSilence,
    /// Send matching votes and replies with an invalid signature.
    BadSignature,
    /// Sign whatever a peer signs.
    DoubleVote,
    /// Report an old certificate, fewer votes or votes that were never cast.
    FalseReport,
    /// Misstate positions in heartbeats and startup answers.
    FalseStatus,
    /// Replay old certificates, votes and other messages.
    Replay,
    /// Send bursts of requests and useless statements.
    Flood,
    /// Ask for view changes as a fenced replica that never rejoins.
    EndlessRejoin,
    /// Send wrong or no chunks and batches.
    WrongTransfer,
    /// Send statements that are signed for another cluster.
    ForeignCluster,
    /// Offer checkpoints that no peer holds any more.
    ObsoleteOffers,
    /// Send large, useless histories, asked or not.
    LargeFrames,
    /// Forward ordered envelopes to the primary again.
    ReplayedForwards,
    /// As primary, fill every batch with copies of an envelope, whatever its firm's quota.
    QuotaFlood,
    /// As primary, make `f` backups halt the view. Answer no client.
    #[value(skip)]
    HaltedBackups,
    /// As primary, order another chain at `f` backups. Answer no client.
    #[value(skip)]
    ForkedBackups,
    /// Time out every other primary's view at once.
    #[value(skip)]
    EagerTimeout,
    /// Ask only the current primary for a view change.
    #[value(skip)]
    PrivateRejoin,
}

impl Misbehaviour {
    /// The attacks on progress, which the simulator's seeded runs add to the misbehaviours that they draw.
    pub const PROGRESS_ATTACKS: [Self; 4] = [
        Self::HaltedBackups,
        Self::ForkedBackups,
        Self::EagerTimeout,
        Self::PrivateRejoin,
    ];

    fn create_liar(self, context: &mut ByzantineContext) -> Box<dyn ByzantineFilter> {
        match self {
            Self::Equivocation => Box::new(equivocation::Equivocator::new(2)),
            Self::ForkEveryBackup => Box::new(equivocation::Equivocator::new(
                context.cluster.get_replica_count(),
            )),
            Self::SkippedBackup => Box::new(skipped_backup::BackupSkipper {
                victim: context.choose_peer(),
            }),
            Self::Censorship => Box::new(Censor::create_dropping(Victim::Client)),
            Self::SelectiveDelay => Box::new(Censor::create_delaying(Victim::Client)),
            Self::SessionCensorship => Box::new(Censor::create_dropping(Victim::Session)),
            Self::SessionDelay => Box::new(Censor::create_delaying(Victim::Session)),
            Self::CancelCensorship => Box::new(Censor::create_dropping(Victim::Cancels)),
            Self::CancelDelay => Box::new(Censor::create_delaying(Victim::Cancels)),
            Self::SlowOrdering => Box::new(slow_ordering::SlowPrimary),
            Self::ForgedRequest => Box::new(forgery::Forger::new(forgery::Forgery::Forge)),
            Self::AlteredRequest => Box::new(forgery::Forger::new(forgery::Forgery::Alter)),
            Self::ReplayedRequest => Box::new(forgery::Forger::new(forgery::Forgery::Replay)),
            Self::WildTimestamp => Box::<wild_timestamp::WildClock>::default(),
            Self::SplitNewView => Box::<split_new_view::NewViewSplitter>::default(),
            Self::WrongResults => Box::new(wrong_results::ResultCorrupter),
            Self::SelectiveSilence => Box::new(selective_silence::SelectiveSilence::new(context)),
            Self::BadSignature => Box::new(bad_signature::SignatureCorrupter::new(context)),
            Self::DoubleVote => Box::<double_vote::DoubleVoter>::default(),
            Self::FalseReport => Box::<false_report::FalseReporter>::default(),
            Self::FalseStatus => Box::new(false_status::FalseStatus),
            Self::Replay => Box::<replay::Replayer>::default(),
            Self::ObsoleteOffers => Box::<obsolete_offers::ObsoleteOfferer>::default(),
            Self::LargeFrames => Box::<large_frames::LargeFrameSender>::default(),
            Self::ReplayedForwards => Box::<replayed_forwards::ForwardReplayer>::default(),
            Self::QuotaFlood => Box::new(forgery::Forger::new(forgery::Forgery::Pad)),
            Self::HaltedBackups => Box::new(BackupExcluder::Halting),
            Self::ForkedBackups => Box::new(BackupExcluder::Forking(Default::default())),
            Self::EagerTimeout => Box::new(eager_timeout::EagerTimeoutSender),
            Self::PrivateRejoin => Box::new(private_rejoin::PrivateRejoiner),
            Self::Flood => Box::new(flood::Flooder),
            Self::EndlessRejoin => Box::new(endless_rejoin::EndlessRejoiner),
            Self::WrongTransfer => Box::new(wrong_transfer::TransferCorrupter),
            Self::ForeignCluster => Box::new(foreign_cluster::ForeignSigner::new(context)),
        }
    }
}

/// The filters of one lying replica. An outbound message passes through each in turn.
pub struct ByzantineReplica {
    context: ByzantineContext,
    liars: Vec<Box<dyn ByzantineFilter>>,
}

impl ByzantineReplica {
    pub fn new(mut context: ByzantineContext, misbehaviours: &[Misbehaviour]) -> Self {
        let liars = misbehaviours
            .iter()
            .map(|misbehaviour| misbehaviour.create_liar(&mut context))
            .collect();
        Self { context, liars }
    }

    /// Returns the delay before the replica gets `message`, or `None` to drop it. Call [`Self::take_outbound`] next.
    pub fn filter_inbound(&mut self, now: Now, message: Inbound<'_>) -> Option<Duration> {
        self.context.now = now;
        self.liars
            .iter_mut()
            .map(|liar| liar.filter_inbound(&mut self.context, message))
            .sum()
    }

    /// Filters a message that the replica has released to another party. Call [`Self::take_outbound`] next.
    pub fn filter_outbound(&mut self, now: Now, message: Outbound) {
        self.context.now = now;
        let earlier = std::mem::replace(&mut self.context.outbox, vec![(Duration::ZERO, message)]);
        for liar in &mut self.liars {
            for (delay, message) in std::mem::take(&mut self.context.outbox) {
                let first_index = self.context.outbox.len();
                liar.filter_outbound(&mut self.context, message);
                self.context.outbox[first_index..]
                    .iter_mut()
                    .for_each(|(total, _)| *total += delay);
            }
        }
        self.context.outbox.splice(..0, earlier);
    }

    /// Returns the messages to send, each with its delay.
    pub fn take_outbound(&mut self) -> Vec<(Duration, Outbound)> {
        std::mem::take(&mut self.context.outbox)
    }
}

/// Returns the recipient and the sender's view if `message` is a heartbeat, which liars use as their timer.
fn match_heartbeat(message: &Outbound) -> Option<(ReplicaId, View)> {
    match message {
        Outbound::Peer(recipient, PeerMessage::Heartbeat(heartbeat)) => {
            Some((*recipient, heartbeat.view))
        }
        _ => None,
    }
}
