//! The replicated configuration, from which execution reads its rules, limits and quotas.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::recovery::RecoveredSessions;
use kestrel_protocol::batch::RecoveryPoint;
use kestrel_protocol::cluster::{Genesis, Limits};
use kestrel_protocol::ids::{ReplicaId, RulesVersion};
use kestrel_protocol::membership::{MemberEntry, Membership};
use kestrel_protocol::quota::Quotas;

/// Begins as the [`Genesis`], and changes only through ordered batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// Counts the changes of members' keys and of limits. Rules and quotas do not affect which proofs are valid, so
    /// their changes keep the number.
    pub number: u64,
    /// The latest configuration of which a view has started. It is `number`, or one less during a change.
    pub started_number: u64,
    /// The firm whose key has been replaced, and which is suspended until configuration `number` starts.
    pub joining_firm: Option<ReplicaId>,
    /// The highest version that an executed batch has named.
    pub rules_version: RulesVersion,
    pub limits: Limits,
    /// Indexed by [`ReplicaId`].
    pub firms: Vec<FirmConfiguration>,
    /// Oldest first. Snapshots hold them from rules version 4 on.
    #[serde(skip)]
    pub recoveries: Vec<RecoveryPoint>,
    /// The sessions as of the last recovery. Snapshots hold them if there was one.
    #[serde(skip)]
    pub(super) recovered_sessions: Arc<RecoveredSessions>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirmConfiguration {
    pub member_entry: MemberEntry,
    /// They apply from rules version 2 on.
    pub quotas: Quotas,
}

/// What a replica's consensus needs to know of a [`Configuration`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ConfigurationState {
    /// The latest approved configuration.
    pub membership: Arc<Membership>,
    pub started_number: u64,
}

impl Configuration {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let create_firm = |member_entry: &MemberEntry| FirmConfiguration {
            member_entry: *member_entry,
            quotas: genesis.quotas.unwrap_or(Quotas::UNLIMITED),
        };
        Self {
            number: 0,
            started_number: 0,
            joining_firm: None,
            recoveries: Vec::new(),
            recovered_sessions: Arc::default(),
            rules_version: RulesVersion::INITIAL,
            limits: genesis.limits,
            firms: Membership::from_genesis(genesis)
                .entries
                .iter()
                .map(create_firm)
                .collect(),
        }
    }

    pub fn to_state(&self) -> ConfigurationState {
        ConfigurationState {
            membership: Arc::new(Membership {
                number: self.number,
                entries: self.firms.iter().map(|firm| firm.member_entry).collect(),
                limits: self.limits,
            }),
            started_number: self.started_number,
        }
    }

    /// Returns whether no batch has switched the state from [`RulesVersion::INITIAL`].
    #[inline(always)]
    pub fn has_initial_rules(&self) -> bool {
        self.rules_version == RulesVersion::INITIAL
    }

    #[inline(always)]
    pub fn get_quotas(&self, firm: ReplicaId) -> &Quotas {
        &self.firms[firm.to_index()].quotas
    }
}
