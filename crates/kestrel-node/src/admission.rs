//! Checks a client's envelope before it reaches the [`crate::node::Node`]: its format, its MAC, the client's rate and,
//! at the primary, its signature (rule A1). This work is per envelope, so a server runs it on several threads.

use std::time::Duration;

use foldhash::HashMap;

use crate::account::{FirmAccount, KeyUsage};
use crate::node::Rejection;
use kestrel_protocol::admin::{ClientProfile, ClientStatus};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::PublicKey;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::envelope::Submission;
use kestrel_protocol::identity::Identity;
use kestrel_protocol::ids::{ClientId, ReplicaId, View};
use kestrel_protocol::message::client::{Overload, SubmitHints, ToClient};
use kestrel_protocol::nonce::ReplayFilter;
use kestrel_protocol::token_bucket::PriorityBucket;

/// Time that each envelope or stream request uses up: 20,000 per second, or about a quarter of a core of signature
/// verification. A client with more requests than that puts several in each envelope.
const FRAME_COST: Duration = Duration::from_micros(50);
/// Budget that an idle client accumulates: 2,000 frames, which covers the resends after a view change.
const FRAME_BURST: Duration = Duration::from_millis(100);
/// How long a client is refused after an invalid signature. Its MAC was valid, so no relay has altered it.
const INVALID_SIGNATURE_PENALTY: Duration = Duration::from_secs(1);
/// What each such penalty costs the client's firm, so that it cannot multiply them by its number of keys.
const INVALID_SIGNATURE_FIRM_COST: Duration = Duration::from_millis(20);
/// How long a client's envelopes are refused unverified after the primary has refused one.
const THROTTLE_DURATION: Duration = Duration::from_millis(1);
/// Admitted replays that a later refusal of the primary is attributed to: one `FRAME_BURST`.
const ATTRIBUTED_REPLAY_COUNT_MAX: u32 = 2000;
/// The log quota of a client that may only read the outcomes of its earlier requests.
const INACTIVE_BYTES_PER_SECOND: u64 = 4 << 10;

/// The log quota of a firm's own key: about 5,000 administrative requests per second.
const FIRM_KEY_BYTES_PER_SECOND: u64 = 1 << 20;

/// The quotas that a client's envelopes count against (rule F5).
#[derive(Clone, Copy, Debug)]
pub struct LogAccount {
    pub firm: ReplicaId,
    pub client_bytes_per_second: u64,
    /// `None` for the firm's own key, which must be able to revoke a client that uses up the firm's quota.
    pub firm_bytes_per_second: Option<u64>,
    /// The envelope gets only the part of the quotas that new envelopes leave (rule F7).
    pub is_replay: bool,
}

impl LogAccount {
    pub fn from_profile(profile: &ClientProfile, is_replay: bool) -> Self {
        let client_quota = profile.log_bytes_per_second.unwrap_or(u64::MAX);
        let firm_quota = profile.firm_log_bytes_per_second.unwrap_or(u64::MAX);
        let (client_bytes_per_second, firm_bytes_per_second) =
            if profile.id == ClientId::from_firm(profile.firm) {
                (FIRM_KEY_BYTES_PER_SECOND, None)
            } else if profile.status == ClientStatus::Active {
                (client_quota, Some(firm_quota))
            } else {
                (
                    client_quota.min(INACTIVE_BYTES_PER_SECOND),
                    Some(firm_quota),
                )
            };
        Self {
            firm: profile.firm,
            client_bytes_per_second,
            firm_bytes_per_second,
            is_replay,
        }
    }
}

/// When a traced envelope was read and verified, on the node's monotonic clock.
#[derive(Clone, Copy, Debug)]
pub struct AdmissionTimes {
    pub received_at: Duration,
    pub verified_at: Duration,
}

/// A well-formed envelope with a valid MAC. Its signature is verified if this replica may have to order it.
#[derive(Clone, Debug)]
pub struct AdmittedSubmission {
    /// The view that the client takes for the current one.
    pub(crate) view: View,
    pub(crate) submission: Submission,
    pub(crate) account: LogAccount,
    pub(crate) is_copied: bool,
    pub(crate) trace: Option<AdmissionTimes>,
}

impl AdmittedSubmission {
    pub fn get_submission(&self) -> &Submission {
        &self.submission
    }
    pub fn get_client(&self) -> ClientId {
        self.submission.envelope.get_client()
    }

    pub fn get_size(&self) -> usize {
        self.submission.envelope.get_size()
    }
}

/// Envelopes whose signatures are still to be verified, in order of arrival.
#[derive(Default)]
pub struct UnverifiedSubmissions {
    /// Each with its client's key, if it needs the verification.
    entries: Vec<(AdmittedSubmission, Option<PublicKey>)>,
}

/// What [`UnverifiedSubmissions::verify`] has found.
#[derive(Default)]
pub struct Verdicts {
    pub admitted: Vec<AdmittedSubmission>,
    /// Pass these to [`Admission::penalize_client`].
    pub invalid_clients: Vec<ClientId>,
}

impl UnverifiedSubmissions {
    pub fn get_count(&self) -> usize {
        self.entries.len()
    }

    /// Verifies the signatures together, and empties this list. `read_clock` times the traced envelopes.
    pub fn verify(&mut self, cluster: &Cluster, read_clock: impl FnOnce() -> Duration) -> Verdicts {
        let entries = self.entries.iter_mut();
        let mut checks: Vec<_> = entries
            .filter_map(|(admitted, key)| Some((&mut admitted.submission, (*key)?)))
            .collect();
        Submission::verify_all(cluster, &mut checks);

        let verified_at = read_clock();
        let mut verdicts = Verdicts {
            admitted: Vec::with_capacity(self.entries.len()),
            invalid_clients: Vec::new(),
        };
        for (mut admitted, key) in self.entries.drain(..) {
            if key.is_some() && !admitted.submission.is_verified() {
                verdicts.invalid_clients.push(admitted.get_client());
            } else {
                admitted.trace = admitted.trace.map(|times| AdmissionTimes {
                    verified_at,
                    ..times
                });
                verdicts.admitted.push(admitted);
            }
        }
        verdicts
    }
}

/// Why an envelope was not admitted, and what its client is told.
#[derive(Debug)]
pub struct Refusal {
    pub rejection: Rejection,
    pub answer: Option<Box<ToClient>>,
}

impl From<Rejection> for Refusal {
    fn from(rejection: Rejection) -> Self {
        Self {
            rejection,
            answer: None,
        }
    }
}

#[derive(Default)]
struct ClientBudget {
    frames: PriorityBucket,
    penalty_usage: KeyUsage,
    /// Indexed by `is_replay`: until this time, the primary is taken to refuse such an envelope for this cause.
    throttles: [Option<(Duration, Overload)>; 2],
    /// Admitted replays to which no refusal has been attributed.
    replay_count: u32,
}

impl ClientBudget {
    fn try_charge_frame(&mut self, now: Duration, is_replay: bool) -> bool {
        let has_credit = self.frames.get_debt(now, is_replay) < FRAME_BURST;
        if has_credit {
            self.frames.charge(now, FRAME_COST, is_replay);
        }
        has_credit
    }

    fn charge_envelope(&mut self, now: Duration, is_replay: bool) -> Result<(), Overload> {
        if let Some((until, cause)) = self.throttles[usize::from(is_replay)]
            && now < until
        {
            return Err(cause);
        }
        if !self.try_charge_frame(now, is_replay) {
            return Err(Overload::EnvelopeRate);
        }
        self.replay_count =
            (self.replay_count + u32::from(is_replay)).min(ATTRIBUTED_REPLAY_COUNT_MAX);
        Ok(())
    }

    /// Throttles the client's replays, and its new envelopes too unless the refused envelope can have been a replay.
    fn note_refusal(&mut self, now: Duration, cause: Overload) {
        let first_index = usize::from(self.replay_count > 0);
        self.throttles[first_index..].fill(Some((now + THROTTLE_DURATION, cause)));
        self.replay_count = self.replay_count.saturating_sub(1);
    }
}

/// The budgets of the clients that one thread serves. There is at most one per registered client.
pub struct Admission {
    identity: Identity,
    directory: ClientDirectory,
    budgets: HashMap<ClientId, ClientBudget>,
    /// Indexed by firm.
    penalty_accounts: Vec<FirmAccount<100>>,
    received_nonces: ReplayFilter,
    /// The latest view that the node has announced.
    view: Option<View>,
}

impl Admission {
    pub fn new(identity: Identity, directory: ClientDirectory) -> Self {
        Self {
            penalty_accounts: vec![FirmAccount::default(); identity.cluster.get_replica_count()],
            identity,
            directory,
            budgets: HashMap::default(),
            received_nonces: ReplayFilter::default(),
            view: None,
        }
    }

    pub fn get_view(&self) -> Option<View> {
        self.view
    }

    pub fn set_view(&mut self, view: View) {
        if self.view.replace(view) != Some(view) {
            self.received_nonces.begin_view(view);
        }
    }

    /// Charges an attached client for a frame other than an envelope.
    pub fn charge_frame(&mut self, client: ClientId, now: Duration) -> Result<(), Rejection> {
        let budget = self.budgets.entry(client).or_default();
        if budget.try_charge_frame(now, false) {
            Ok(())
        } else {
            Err(Rejection::RateLimited)
        }
    }

    /// Adds an envelope for the primary of `view` to `unverified`, or refuses it.
    pub fn admit_submission(
        &mut self,
        view: View,
        submission: Submission,
        hints: SubmitHints,
        now: Duration,
        unverified: &mut UnverifiedSubmissions,
    ) -> Result<(), Refusal> {
        let client = submission.envelope.get_client();
        let entry = self
            .directory
            .get_entry(client)
            .ok_or(Rejection::UnknownClient(client))?;
        if submission.macs.get(self.identity.id.to_index())
            != Some(&submission.envelope.compute_mac(&entry.mac_key))
        {
            return Err(Rejection::InvalidSignature.into());
        }

        let cluster = &self.identity.cluster;
        let may_order = [Some(view), self.view]
            .into_iter()
            .flatten()
            .any(|view| cluster.get_primary(view) == self.identity.id);
        let budget = self.budgets.entry(client).or_default();
        let is_replay = !self
            .received_nonces
            .insert(submission.envelope.get_header());
        let account = &self.penalty_accounts[entry.profile.firm.to_index()];
        let result = if account.has_credit(&budget.penalty_usage, Duration::ZERO, now) {
            budget.charge_envelope(now, is_replay)
        } else {
            Err(Overload::EnvelopeRate)
        };
        if let Err(cause) = result {
            let answer = ToClient::RetryLater {
                envelope_digest: submission.envelope.get_digest(),
                cause,
            };
            return Err(Refusal {
                rejection: cause.into(),
                answer: may_order.then(|| Box::new(answer)),
            });
        }
        submission.check_format(cluster)?;

        let trace = hints.is_traced.then_some(AdmissionTimes {
            received_at: now,
            verified_at: now,
        });
        let admitted = AdmittedSubmission {
            view,
            submission,
            account: LogAccount::from_profile(&entry.profile, is_replay),
            is_copied: hints.is_copied,
            trace,
        };
        unverified
            .entries
            .push((admitted, may_order.then_some(entry.profile.key)));
        Ok(())
    }

    /// Notes a message of the node's. After a refusal, the client's next envelopes are refused without verification.
    pub fn note_message(&mut self, client: ClientId, message: &ToClient, now: Duration) {
        if let ToClient::RetryLater { cause, .. } = message {
            let budget = self.budgets.entry(client).or_default();
            budget.note_refusal(now, *cause);
        }
    }

    /// Refuses the frames of a client that has sent an invalid signature.
    pub fn penalize_client(&mut self, client: ClientId, now: Duration) {
        let ClientBudget {
            frames,
            penalty_usage,
            ..
        } = self.budgets.entry(client).or_default();
        if frames.get_debt(now, false) < INVALID_SIGNATURE_PENALTY
            && let Some(entry) = self.directory.get_entry(client)
        {
            let account = &mut self.penalty_accounts[entry.profile.firm.to_index()];
            account.charge(penalty_usage, INVALID_SIGNATURE_FIRM_COST, now);
        }
        frames.charge(
            now,
            (INVALID_SIGNATURE_PENALTY + FRAME_BURST).saturating_sub(frames.get_debt(now, false)),
            false,
        );
    }
}
