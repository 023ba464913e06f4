//! The replicated configuration, from which execution reads its rules, limits and quotas.

use serde::{Deserialize, Serialize};

use crate::cluster::{Genesis, Limits, Member};
use crate::ids::{ReplicaId, RulesVersion};
use crate::quota::Quotas;

/// Begins as the [`Genesis`], and changes only through ordered batches.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Configuration {
    /// Counts the changes of members' keys and of limits. Rules and quotas do not affect which proofs are valid, so
    /// their changes keep the number.
    pub number: u64,
    /// The highest version that an executed batch has named.
    pub rules_version: RulesVersion,
    pub limits: Limits,
    /// Indexed by [`ReplicaId`].
    pub firms: Vec<FirmConfiguration>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FirmConfiguration {
    pub member: Member,
    /// The replica's `HOST:PORT`. The genesis holds no addresses, so `None` stands for the one in `cluster.toml`.
    pub address: Option<String>,
    /// They apply from rules version 2 on.
    pub quotas: Quotas,
}

impl Configuration {
    pub fn from_genesis(genesis: &Genesis) -> Self {
        let create_firm = |member: &Member| FirmConfiguration {
            member: member.clone(),
            address: None,
            quotas: genesis.quotas.unwrap_or(Quotas::UNLIMITED),
        };
        Self {
            number: 0,
            rules_version: RulesVersion::INITIAL,
            limits: genesis.limits,
            firms: genesis.members.iter().map(create_firm).collect(),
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
