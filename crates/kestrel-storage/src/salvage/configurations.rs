//! Learns from the salvage files the configurations that the replica's own disk has lost.

use std::collections::BTreeMap;

use kestrel_protocol::membership::ConfigurationProof;

use super::format::{Holders, SalvageFile, Trust};
use crate::error::Result;
use crate::store::Store;

/// One version of a configuration, and the files that hold it.
struct Version<'a> {
    proof: &'a ConfigurationProof,
    holders: Holders,
    names: Vec<&'a str>,
}

/// Extends the chain of the cluster by the configurations in the files `names` of `directory`. Evicted keys can sign a
/// second version of a configuration. `trust` then decides, and it is an error if it cannot.
pub(super) fn extend_chain(directory: &Store, names: &[String], trust: Trust) -> Result<()> {
    let cluster = &directory.cluster;
    let chains: Vec<_> = (names.iter())
        .filter_map(|name| Some((name, SalvageFile::read_chain(directory, name).ok()?)))
        .filter(|(_, (replica, _))| replica.to_index() < cluster.get_replica_count())
        .collect();

    for index in cluster.get_configuration_number() as usize.. {
        let mut versions = BTreeMap::new();
        for (name, (replica, chain)) in &chains {
            if let Some(proof) = chain.get(index)
                && proof.membership.number == index as u64 + 1
                && proof.is_valid(cluster)
            {
                let version = versions
                    .entry(proof.votes.body.membership_digest)
                    .or_insert(Version {
                        proof,
                        holders: Holders::default(),
                        names: Vec::new(),
                    });
                version.holders.insert(*replica);
                version.names.push(name);
            }
        }

        let mut credible = versions
            .values()
            .filter(|version| versions.len() == 1 || trust.is_vouched(version.holders));
        match (credible.next(), credible.next()) {
            (None, _) if versions.is_empty() => break,
            (Some(version), None) => {
                let result = cluster.add_configuration(version.proof);
                result.map_err(|error| directory.report_unusable(version.names[0], error))?;
            }
            _ => {
                let groups =
                    Vec::from_iter(versions.values().map(|version| version.names.join(", ")));
                let detail = format!(
                    "evicted keys have signed a second configuration {}: {}; select a version with --trust",
                    index + 1,
                    groups.join(" against ")
                );
                return Err(directory.report_unusable("", detail));
            }
        }
    }
    Ok(())
}
