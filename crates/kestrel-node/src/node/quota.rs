//! The account that each firm's envelopes, replies and invalid MACs are charged to (rule F5).

use std::time::Duration;

use foldhash::HashMap;

use super::ordered::OrderedEnvelope;
use super::watch::FORWARD_BYTES_PER_SECOND;
use crate::account::{FirmAccount, KeyUsage};
use crate::admission::{AdmittedSubmission, LogAccount};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::directory::ClientDirectory;
use kestrel_protocol::ids::{ClientId, Timestamp};
use kestrel_protocol::token_bucket::{PriorityBucket, TokenBucket, compute_byte_cost};

type LogBudget = FirmAccount<1000>;

/// A client or a firm may use this much of its quota at once.
const BURST: Duration = LogBudget::BURST;
/// What an envelope with invalid MACs costs its firm. The backups then verify at most 1,000 of its signatures per second.
const INVALID_MAC_COST: Duration = Duration::from_millis(1);
/// It costs its key this multiple, so that one faulty key leaves its firm's other keys most of the account.
const INVALID_MAC_KEY_FACTOR: u32 = 10;

/// A short request can have a result of a kilobyte. So this many bytes of a large reply count as one of the log.
const REPLY_BYTES_PER_LOG_BYTE: usize = 8;
/// Replies are charged as if a quota were at most this. A replica sends a firm no more than that allows.
const REPLY_QUOTA_MAX: u64 = 16 << 20;

#[derive(Clone, Copy, Default)]
struct ClientBudget {
    bucket: PriorityBucket,
    usage: KeyUsage,
}

/// The use of the quotas in one view.
pub(super) struct LogQuotas {
    clients: HashMap<ClientId, ClientBudget>,
    firms: Vec<LogBudget>,
}

impl LogQuotas {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            clients: HashMap::default(),
            firms: vec![LogBudget::default(); cluster.get_replica_count()],
        }
    }

    fn clear(&mut self) {
        self.clients.clear();
        self.firms.fill(LogBudget::default());
    }

    pub fn has_credit(&self, admitted: &AdmittedSubmission, now: Duration) -> bool {
        let budget = self
            .clients
            .get(&admitted.get_client())
            .copied()
            .unwrap_or_default();
        let account = &admitted.account;
        budget.bucket.get_debt(now, account.is_replay) < BURST
            && account
                .firm_bytes_per_second
                .is_none_or(|bytes_per_second| {
                    let cost = compute_byte_cost(admitted.get_size(), bytes_per_second);
                    let firm = &self.firms[account.firm.to_index()];
                    if account.is_replay {
                        firm.has_replay_credit(now)
                    } else {
                        firm.has_credit(&budget.usage, cost, now)
                    }
                })
    }

    /// Charges the client and its firm what `compute_cost` returns for their bytes per second.
    fn charge_cost(
        &mut self,
        client: ClientId,
        account: &LogAccount,
        compute_cost: impl Fn(u64) -> Duration,
        now: Duration,
    ) -> &mut ClientBudget {
        let budget = self.clients.entry(client).or_default();
        budget.bucket.charge(
            now,
            compute_cost(account.client_bytes_per_second),
            account.is_replay,
        );
        if let Some(cost) = account.firm_bytes_per_second.map(compute_cost) {
            let firm = &mut self.firms[account.firm.to_index()];
            if account.is_replay {
                firm.charge_replay(cost, now);
            } else {
                firm.charge(&mut budget.usage, cost, now);
            }
        }
        budget
    }

    pub fn charge(
        &mut self,
        client: ClientId,
        account: &LogAccount,
        byte_count: usize,
        now: Duration,
    ) {
        self.charge_cost(
            client,
            account,
            |quota| compute_byte_cost(byte_count, quota),
            now,
        );
    }

    pub fn charge_reply(
        &mut self,
        client: ClientId,
        account: &LogAccount,
        reply_bytes: usize,
        now: Duration,
    ) {
        let byte_count = reply_bytes / REPLY_BYTES_PER_LOG_BYTE;
        let compute_cost = |quota: u64| compute_byte_cost(byte_count, quota.min(REPLY_QUOTA_MAX));
        self.charge_cost(client, account, compute_cost, now);
    }

    pub fn charge_invalid_macs(
        &mut self,
        client: ClientId,
        account: &LogAccount,
        envelope_count: u32,
        now: Duration,
    ) {
        let cost = envelope_count * INVALID_MAC_COST;
        let budget = self.charge_cost(client, account, |_| cost, now);
        budget
            .bucket
            .charge(now, (INVALID_MAC_KEY_FACTOR - 1) * cost, false);
    }
}

/// A backup's count of the ordered bytes, in batch time. It bounds what a lying primary can add to the archives.
pub(super) struct QuotaAuditor {
    /// The use of the quotas as the primary counts it, and with the forwarded envelopes.
    quotas: LogQuotas,
    /// Indexed by firm: the use of its quota and of `extra_bytes_per_second`.
    limits: Vec<TokenBucket>,
    /// What the backups' forwards and the firm's own key may add to a firm's quota.
    extra_bytes_per_second: u64,
    /// A correct primary's use of a quota can appear this far ahead: by its burst, its queue, and a repeated timestamp.
    debt_max: Duration,
    latest_timestamp: Timestamp,
}

impl QuotaAuditor {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            quotas: LogQuotas::new(cluster),
            limits: vec![TokenBucket::default(); cluster.get_replica_count()],
            extra_bytes_per_second: cluster.get_replica_count() as u64 * FORWARD_BYTES_PER_SECOND,
            debt_max: 3 * BURST + 2 * Duration::from_micros(cluster.get_limits().clock_skew_max_us),
            latest_timestamp: Timestamp(0),
        }
    }

    /// Returns whether the envelope is worth watching. A forward must not carry a client or a firm past its quota.
    pub fn has_credit(&self, admitted: &AdmittedSubmission, now: Timestamp) -> bool {
        let now = Duration::from_micros(now.max(self.latest_timestamp).0);
        self.quotas.has_credit(admitted, now)
    }

    pub fn charge_reply(&mut self, client: ClientId, account: &LogAccount, reply_bytes: usize) {
        let now = Duration::from_micros(self.latest_timestamp.0);
        self.quotas.charge_reply(client, account, reply_bytes, now);
    }

    /// Returns false if the batch of `timestamp` and `envelopes` takes a firm further past its quota than a correct primary can.
    pub fn charge_batch(
        &mut self,
        timestamp: Timestamp,
        envelopes: &[OrderedEnvelope<'_>],
        directory: &ClientDirectory,
    ) -> bool {
        if std::mem::replace(&mut self.latest_timestamp, timestamp) > timestamp {
            self.quotas.clear();
            self.limits.fill(TokenBucket::default());
        }

        let now = Duration::from_micros(timestamp.0);
        let entries = directory.read_entries();
        let mut is_within_quotas = true;
        for &OrderedEnvelope {
            envelope,
            is_replay,
        } in envelopes
        {
            let Some(entry) = entries.get(&envelope.get_client()) else {
                continue;
            };
            let account = LogAccount::from_profile(&entry.profile, is_replay);
            self.quotas
                .charge(envelope.get_client(), &account, envelope.get_size(), now);

            let firm_quota = entry.profile.firm_log_bytes_per_second.unwrap_or(u64::MAX);
            let bytes_per_second = firm_quota.saturating_add(self.extra_bytes_per_second);
            let limit = &mut self.limits[account.firm.to_index()];
            limit.charge(
                now,
                compute_byte_cost(envelope.get_size(), bytes_per_second),
            );
            is_within_quotas &= limit.get_debt(now) <= self.debt_max;
        }
        is_within_quotas
    }
}
