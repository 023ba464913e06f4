//! Restores a batch from the damaged bytes of several disks, none of which needs to decode.
//!
//! A batch has the same encoding everywhere, at another offset. A copy whose parent point is readable marks its start.
//! The other copies are aligned with that one by the windows of bytes that they share, and the majority is decoded.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use kestrel_protocol::batch::{BATCH_OVERHEAD_BYTES, Batch, HistoryPoint};
use kestrel_protocol::cluster::Cluster;
use kestrel_protocol::codec;
use kestrel_protocol::crypto::Digest;
use kestrel_protocol::envelope::ENVELOPE_BYTES_MAX;
use kestrel_protocol::ids::{ReplicaId, Sequence};
use memchr::memmem;
use serde_bytes::{ByteBuf, Bytes};

use super::copies::{COPY_COUNT_MAX, DamagedCopies};
use super::format::{ITEM_BYTES_TARGET, ItemKey, SalvageFile, SalvageWriter};
use crate::error::Result;

/// Bytes of one replica's fragments that are used. Each fragment counts as at least `FRAGMENT_BYTES_MIN`.
const REPLICA_BYTES_MAX: usize = 128 << 20;
const FRAGMENT_BYTES_MIN: usize = 512;
const WINDOW_BYTES: usize = 8;
/// The bytes after a batch's start whose windows are looked up. They span many unreadable sectors.
const ALIGNMENT_BYTES: usize = 64 << 10;
/// Starts of one batch that are tried per replica and pattern.
const START_COUNT_MAX: usize = 16;

type Window = [u8; WINDOW_BYTES];

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Location {
    fragment_index: u32,
    offset: u32,
}

#[derive(Default)]
struct ReplicaFragments {
    fragments: Vec<Vec<u8>>,
    byte_count: usize,
    /// The distinctive windows at multiples of [`WINDOW_BYTES`], sorted.
    windows: Vec<(Window, Location)>,
}

pub(super) struct Fragments {
    replicas: BTreeMap<ReplicaId, ReplicaFragments>,
    batch_bytes_max: usize,
}

fn get_encoded_batch_bytes_max(cluster: &Cluster) -> usize {
    cluster.get_limits().batch_bytes_max + BATCH_OVERHEAD_BYTES
}

/// Returns whether `window` looks like a part of a digest or a signature, which recurs nowhere else in a batch.
fn is_distinctive(window: &Window) -> bool {
    window.iter().filter(|byte| !byte.is_ascii()).count() >= 3
        && (1..WINDOW_BYTES).all(|index| !window[..index].contains(&window[index]))
}

/// Writes `region` as overlapping fragments.
pub(super) fn write_fragments(
    writer: &mut SalvageWriter<'_>,
    cluster: &Cluster,
    region: &[u8],
) -> Result<()> {
    for start in (0..region.len()).step_by(ITEM_BYTES_TARGET) {
        let end = region
            .len()
            .min(start + ITEM_BYTES_TARGET + get_encoded_batch_bytes_max(cluster));
        writer.write_item(ItemKey::Fragment, Bytes::new(&region[start..end]))?;
    }
    Ok(())
}

impl ReplicaFragments {
    fn add_fragment(&mut self, fragment: Vec<u8>) {
        let fragment_index = self.fragments.len() as u32;
        for (offset, window) in (0..).step_by(WINDOW_BYTES).zip(fragment.as_chunks().0) {
            if is_distinctive(window) {
                self.windows.push((
                    *window,
                    Location {
                        fragment_index,
                        offset,
                    },
                ));
            }
        }
        self.byte_count += fragment.len().max(FRAGMENT_BYTES_MIN);
        self.fragments.push(fragment);
    }

    fn get_bytes(&self, location: Location) -> &[u8] {
        &self.fragments[location.fragment_index as usize][location.offset as usize..]
    }

    /// Iterates over the locations that `pattern` follows at `distance`.
    fn iter_starts(&self, pattern: &[u8], distance: usize) -> impl Iterator<Item = Location> {
        (0..)
            .zip(&self.fragments)
            .flat_map(move |(fragment_index, fragment)| {
                memmem::find_iter(fragment, pattern).filter_map(move |offset| {
                    Location {
                        fragment_index,
                        offset: offset as u32,
                    }
                    .find_start(distance)
                })
            })
    }

    /// Returns the starts of the copies of `reference`, at most one per fragment. The earliest shared window decides,
    /// because the records after a batch differ between disks.
    fn align_copies(&self, reference: &[u8]) -> Vec<Location> {
        let mut starts: Vec<Location> = Vec::new();
        for (distance, window) in reference.array_windows().take(ALIGNMENT_BYTES).enumerate() {
            let first_index = self.windows.partition_point(|(other, _)| other < window);
            let later_windows = &self.windows[first_index..];
            let matches =
                &later_windows[..later_windows.partition_point(|(other, _)| other == window)];
            if matches.len() > COPY_COUNT_MAX {
                continue;
            }
            for group in
                matches.chunk_by(|left, right| left.1.fragment_index == right.1.fragment_index)
            {
                if let [(_, location)] = group
                    && starts
                        .iter()
                        .all(|start| start.fragment_index != location.fragment_index)
                    && let Some(start) = location.find_start(distance)
                    && is_similar(&self.get_bytes(start)[distance..], &reference[distance..])
                {
                    starts.push(start);
                }
            }
            if starts.len() >= COPY_COUNT_MAX {
                break;
            }
        }
        starts
    }
}

/// Returns whether most of the leading bytes are equal, for longer than a digest, which a certificate repeats too.
fn is_similar(left: &[u8], right: &[u8]) -> bool {
    let pairs = left.iter().zip(right).take(2 * size_of::<Digest>());
    pairs.filter(|(left, right)| left == right).count() >= 3 * size_of::<Digest>() / 2
}

impl Location {
    /// Returns the location `distance` bytes earlier, if a whole batch can begin there.
    fn find_start(self, distance: usize) -> Option<Self> {
        let offset = self.offset.checked_sub(distance as u32)?;
        ((offset as usize) < ITEM_BYTES_TARGET).then_some(Self { offset, ..self })
    }
}

impl Fragments {
    pub fn read_files(cluster: &Cluster, files: &mut [SalvageFile]) -> Self {
        let mut replicas = BTreeMap::<_, ReplicaFragments>::new();
        for file in files {
            for entry in file.find_entries(ItemKey::Fragment).to_vec() {
                let held = replicas.entry(file.replica).or_default();
                if held.byte_count < REPLICA_BYTES_MAX
                    && let Some(fragment) = file.read_item(entry).map(ByteBuf::into_vec)
                {
                    held.add_fragment(fragment);
                }
            }
        }
        for held in replicas.values_mut() {
            held.windows.sort_unstable();
        }
        Self {
            replicas,
            batch_bytes_max: get_encoded_batch_bytes_max(cluster),
        }
    }

    /// Returns a batch after `parent_sequence` for which `is_acceptable` holds, and the replicas with a copy of it.
    /// `parent_digests` are the known histories at that sequence.
    pub fn restore_batch(
        &self,
        parent_sequence: Sequence,
        parent_digests: &[Digest],
        is_acceptable: impl Fn(&Batch) -> bool,
    ) -> Option<(Arc<Batch>, Vec<ReplicaId>)> {
        let encoded_point = codec::encode(&HistoryPoint {
            sequence: parent_sequence,
            digest: Digest::default(),
        });
        let prefix = &encoded_point[..encoded_point.len() - size_of::<Digest>()];
        let patterns = parent_digests
            .iter()
            .map(|digest| (&digest.0[..], prefix.len()));

        let mut tried_starts = BTreeSet::new();
        for (pattern, distance) in patterns.chain([(prefix, 0)]) {
            for held in self.replicas.values() {
                for start in held.iter_starts(pattern, distance).take(START_COUNT_MAX) {
                    let starts = self.align_copies(held.get_bytes(start));
                    if !tried_starts.insert(starts.clone()) {
                        continue;
                    }
                    let copies = self.collect_copies(&starts);
                    let decode = |merged: Vec<u8>| {
                        let batch = codec::decode_prefix::<Arc<Batch>>(&mut &merged[..]);
                        batch.ok().filter(|batch| is_acceptable(batch))
                    };
                    if let Some(batch) = copies.merge_copies(decode) {
                        return Some((batch, copies.iter_replicas().collect()));
                    }
                }
            }
        }
        None
    }

    fn align_copies(&self, reference: &[u8]) -> Vec<(ReplicaId, Location)> {
        let mut starts = Vec::new();
        for (replica, held) in &self.replicas {
            starts.extend(
                held.align_copies(reference)
                    .into_iter()
                    .map(|start| (*replica, start)),
            );
        }
        starts
    }

    fn collect_copies(&self, starts: &[(ReplicaId, Location)]) -> DamagedCopies {
        let get_bytes =
            |(replica, start): &(ReplicaId, Location)| self.replicas[replica].get_bytes(*start);
        let longest = starts.iter().map(|start| get_bytes(start).len()).max();
        // A fragment lacks its trailing zeros, with which the last envelope may end.
        let length = self
            .batch_bytes_max
            .min(longest.unwrap_or(0) + ENVELOPE_BYTES_MAX);
        let mut copies = DamagedCopies::default();
        for start in starts {
            let bytes = get_bytes(start);
            let mut copy = bytes[..length.min(bytes.len())].to_vec();
            copy.resize(length, 0);
            copies.add_copy(start.0, copy);
        }
        copies
    }
}
