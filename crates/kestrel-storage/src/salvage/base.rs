//! Selects and assembles the checkpoint from which a recovery starts.

use std::collections::BTreeMap;

use kestrel_engine::Engine;
use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::checkpoint::{
    CheckpointProof, CheckpointVote, Manifest, compute_chunk_digest,
};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::ids::{RulesVersion, Sequence};
use kestrel_protocol::state_machine::{Mode, StateMachine};
use memchr::memmem;
use serde_bytes::ByteBuf;

use super::copies::{COPY_COUNT_MAX, DamagedCopies, select_most_frequent_bytes};
use super::fork::has_recovery;
use super::format::{Holders, ItemKey, SalvageFile, Trust};
use super::history::execute_history;
use super::lineage::{LatestBatch, Lineage};
use super::report::format_replicas;
use crate::checkpoint::file::Checkpoint;
use crate::container::Stored;
use crate::error::Result;
use crate::store::Store;

#[derive(Default)]
pub(super) struct Base {
    /// `None` stands for the genesis state.
    pub checkpoint: Option<Checkpoint>,
    pub proof: Option<CheckpointProof>,
    /// The newest checkpoint that certainly existed, whether or not its chunks survive.
    pub newest_point: Option<HistoryPoint>,
    /// The newest checkpoint that too few replicas claim.
    pub unvouched: Option<(Sequence, Holders)>,
    /// The proven checkpoints that an earlier recovery has abandoned.
    pub abandoned_points: Vec<HistoryPoint>,
}

#[derive(Default)]
struct Candidate {
    manifest: Option<Manifest>,
    proof: Option<CheckpointProof>,
    holders: Holders,
}

/// Returns the checkpoints that `files` name, by history and manifest digest.
fn collect_candidates(
    cluster: &Cluster,
    files: &[SalvageFile],
) -> BTreeMap<(HistoryPoint, Digest), Candidate> {
    let mut candidates = BTreeMap::<_, Candidate>::new();
    for file in files {
        for manifest in &file.summary.manifests {
            let vote = manifest.to_vote();
            let candidate = candidates
                .entry((vote.point, vote.manifest_digest))
                .or_default();
            candidate.manifest.get_or_insert_with(|| manifest.clone());
            candidate.holders.insert(file.replica);
        }
        for proof in file
            .summary
            .checkpoint_proofs
            .iter()
            .filter(|proof| proof.has_correct_signer(cluster))
        {
            let key = (proof.body.point, proof.body.manifest_digest);
            candidates.entry(key).or_default().proof = Some(proof.clone());
        }
    }
    candidates
}

/// Returns the newest vouched checkpoint of the current history of which every chunk can be restored, and its engine.
pub(super) fn select_base<S: StateMachine>(
    store: &Store,
    files: &mut [SalvageFile],
    trust: Trust,
    latest: &LatestBatch,
    sequence_max: Sequence,
) -> Result<(Base, Engine<S>)> {
    let cluster = &store.cluster;
    let mut base = Base::default();
    for ((point, manifest_digest), candidate) in
        collect_candidates(cluster, files).into_iter().rev()
    {
        if point.sequence > sequence_max {
            continue;
        }
        if candidate.proof.is_none() && !trust.is_vouched(candidate.holders) {
            base.unvouched
                .get_or_insert((point.sequence, candidate.holders));
            continue;
        }
        if latest.lineage.compare_point(point) == Some(false) {
            base.abandoned_points.push(point);
            continue;
        }

        let vote = CheckpointVote {
            point,
            manifest_digest,
        };
        if let Some(manifest) = candidate
            .manifest
            .or_else(|| restore_manifest(store, files, vote))
            && let Some(snapshot) = assemble_snapshot(cluster, files, &manifest)
        {
            let checkpoint = Checkpoint { manifest, snapshot };
            let engine = store.restore_engine(Some(&checkpoint), Mode::Final)?;
            if is_superseded(store, files, trust, latest, &engine, candidate.holders)? {
                base.abandoned_points.push(point);
                continue;
            }
            base.newest_point.get_or_insert(point);
            base.checkpoint = Some(checkpoint);
            base.proof = candidate.proof;
            return Ok((base, engine));
        }
        base.newest_point.get_or_insert(point);
    }
    Ok((base, store.restore_engine(None, Mode::Final)?))
}

/// Returns whether the history of `candidate` is longer and older than that of `latest`, and conflicts with it by a
/// digest, by its recoveries or by its rules. Time alone proves nothing, because it can step back. If nothing shows
/// whether they conflict, it fails unless the trusted replica holds just one of them.
fn is_superseded<S: StateMachine>(
    store: &Store,
    files: &mut [SalvageFile],
    trust: Trust,
    latest: &LatestBatch,
    candidate: &Engine<S>,
    holders: Holders,
) -> Result<bool> {
    let (cluster, point) = (&*store.cluster, candidate.get_point());
    if point.sequence <= latest.point.sequence || candidate.get_timestamp() >= latest.timestamp {
        return Ok(false);
    }
    if let Some(is_linked) = Lineage::trace_files(cluster, files, point).compare_point(latest.point)
    {
        return Ok(!is_linked);
    }

    let (_, mut engine) = select_base::<S>(store, files, trust, latest, latest.point.sequence)?;
    let lineage = Lineage::from_base(cluster, files, engine.get_point(), latest);
    execute_history(cluster, files, &lineage, &mut engine)?;
    let (shorter, longer) = (engine.get_configuration(), candidate.get_configuration());
    let is_shared = |recovery| has_recovery(&longer.recoveries, recovery);
    if !shorter.recoveries.iter().all(is_shared) || shorter.rules_version > longer.rules_version {
        return Ok(true);
    }
    // A recovery after a batch of these rules has left its batch in the shorter history.
    if longer.rules_version >= RulesVersion::V4
        && engine.get_point().sequence >= latest.point.sequence
    {
        return Ok(false);
    }

    match trust.trusted_replica {
        Some(id) if holders.contains(id) != latest.holders.contains(id) => {
            Ok(latest.holders.contains(id))
        }
        _ => {
            let detail = format!(
                "no file links the checkpoint at batch {} of {} to the newer batch {} of {}. If a recovery has \
                 abandoned that checkpoint, pass --trust with a replica that holds only the batch; if the clocks have \
                 stepped back between them, with one that holds only the checkpoint",
                point.sequence,
                format_replicas(&holders.to_ids()),
                latest.point.sequence,
                format_replicas(&latest.holders.to_ids()),
            );
            Err(store.report_unusable("", detail))
        }
    }
}

/// Returns the manifest that `vote` names, from a majority of its damaged copies. A checkpoint file without an intact
/// manifest is exported whole, and the manifest has one offset in all of them.
fn restore_manifest(
    store: &Store,
    files: &mut [SalvageFile],
    vote: CheckpointVote,
) -> Option<Manifest> {
    let chunk_bytes = store.cluster.get_limits().checkpoint_chunk_bytes;
    let mut contents = Vec::new();
    for index in 0..u32::MAX {
        let key = ItemKey::Chunk {
            sequence: vote.point.sequence,
            index,
        };
        let mut copies = BTreeMap::new();
        for file in files.iter_mut() {
            if let Some(&entry) = file.find_entries(key).first()
                && let Some(mut copy) = file.read_item(entry).map(ByteBuf::into_vec)
            {
                copy.resize(chunk_bytes, 0);
                copies.insert(file.replica, copy);
            }
        }
        if copies.len() < 3 {
            break;
        }
        contents.extend(select_most_frequent_bytes(&Vec::from_iter(
            copies.values().map(Vec::as_slice),
        )));
    }
    memmem::rfind_iter(&contents, Manifest::MAGIC).find_map(|offset| {
        let (manifest, _) = store
            .parse_container::<Manifest>(&contents[offset..])
            .ok()?;
        (manifest.to_vote() == vote).then_some(manifest)
    })
}

pub(super) fn assemble_snapshot(
    cluster: &Cluster,
    files: &mut [SalvageFile],
    manifest: &Manifest,
) -> Option<Vec<u8>> {
    let chunk_bytes = cluster.get_limits().checkpoint_chunk_bytes as u64;
    let mut snapshot = Vec::new();
    for (index, digest) in (0..).zip(&manifest.chunk_digests) {
        let key = ItemKey::Chunk {
            sequence: manifest.point.sequence,
            index,
        };
        let length = (manifest.snapshot_bytes - snapshot.len() as u64).min(chunk_bytes);
        snapshot.extend(restore_chunk(files, key, length as usize, digest)?);
    }
    Some(snapshot)
}

/// Returns the first copy of a chunk that matches `digest`, or else a majority of the copies that does.
fn restore_chunk(
    files: &mut [SalvageFile],
    key: ItemKey,
    length: usize,
    digest: &Digest,
) -> Option<Vec<u8>> {
    let is_correct = |chunk: &Vec<u8>| compute_chunk_digest(chunk) == *digest;
    let mut copies = DamagedCopies::default();
    for file in files {
        let entries: Vec<_> = file
            .find_entries(key)
            .iter()
            .copied()
            .take(COPY_COUNT_MAX)
            .collect();
        for entry in entries {
            let Some(mut copy) = file.read_item(entry).map(ByteBuf::into_vec) else {
                continue;
            };
            copy.resize(length, 0);
            if is_correct(&copy) {
                return Some(copy);
            }
            copies.add_copy(file.replica, copy);
        }
    }
    copies.merge_copies(|merged| Some(merged).filter(is_correct))
}
