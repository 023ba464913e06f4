//! Finds batches and quorum signatures in the intact and the damaged parts of log segments and archive files.

use std::sync::Arc;

use kestrel_protocol::batch::{BATCH_OVERHEAD_BYTES, Batch};
use kestrel_protocol::codec;
use kestrel_protocol::message::consensus::{Certificate, CommitProof, TimeoutCertificate};
use kestrel_protocol::message::peer::PEER_MESSAGE_BYTES_MAX;
use kestrel_protocol::record::Record;
use kestrel_protocol::signed::{Quorum, Signable};
use serde::de::DeserializeOwned;

use super::format::HistoryItem;
use crate::archive::file::{decode_run, decompress_frame};
use crate::archive::repair::BLOCK_ALIGNMENT_MIN;
use crate::container::HEADER_BYTES_MAX;
use crate::log::format::{SegmentHeader, compute_stripes, split_unverified_frame};
use crate::log::records::decode_records;
use crate::store::Store;

const ZSTD_MAGIC: [u8; 4] = 0xFD2F_B528_u32.to_le_bytes();
/// The batches that are carved from some bytes may be this many times as large. Client bytes that imitate nested batches
/// could otherwise multiply them without bound.
const CARVED_SIZE_FACTOR: usize = 4;

/// What one file holds.
pub(super) struct Findings<'a> {
    store: &'a Store,
    pub history: HistoryItem,
    pub timeout_certificates: Vec<TimeoutCertificate>,
    /// The bytes that failed a checksum, without their trailing zeros.
    pub damaged_regions: Vec<Vec<u8>>,
}

impl<'a> Findings<'a> {
    pub fn new(store: &'a Store) -> Self {
        Self {
            store,
            history: HistoryItem::default(),
            timeout_certificates: Vec::new(),
            damaged_regions: Vec::new(),
        }
    }

    /// Reads a log segment. A frame needs no predecessor here, and the bytes between intact frames are carved.
    pub fn read_segment(&mut self, contents: &[u8]) {
        let header = self
            .store
            .parse_container::<SegmentHeader>(contents)
            .ok()
            .map(|(header, _)| header);
        let mut position = 0;
        let mut unread_position = 0;
        while position < contents.len() {
            let frame = header
                .as_ref()
                .and_then(|header| header.verify_frame(contents, position as u64, None));
            let is_intact = frame.is_some();
            let records =
                split_unverified_frame(&contents[position..]).and_then(|(payload, frame_bytes)| {
                    let stripes = compute_stripes(payload.len());
                    Some((decode_records(payload).ok()?, frame_bytes, stripes))
                });
            let Some((records, frame_bytes, stripes)) = records else {
                position += BLOCK_ALIGNMENT_MIN;
                continue;
            };

            self.carve_bytes(&contents[unread_position..position]);
            // A frame whose header fails too is a leftover of a recycled segment, or has an intact payload.
            if !is_intact
                && header
                    .is_none_or(|header| header.parse_frame(contents, position as u64).is_some())
            {
                self.add_damaged_region(&contents[position..position + frame_bytes]);
            }
            for record in records {
                self.add_record(record, is_intact);
            }
            let has_parity = match header {
                Some(header) if is_intact => header.has_parity,
                _ => stripes.is_consistent(&contents[position..]),
            };
            unread_position = if has_parity {
                contents.len().min(position + stripes.get_total_bytes())
            } else {
                position + frame_bytes
            };
            position = unread_position.next_multiple_of(BLOCK_ALIGNMENT_MIN);
        }
        self.carve_bytes(&contents[unread_position..]);
    }

    fn add_record(&mut self, record: Record, is_intact: bool) {
        let cluster = &self.store.cluster;
        match record {
            Record::Batch(batch) if is_intact => self.history.intact_batches.push(batch),
            Record::Batch(batch) => self.add_carved_batch(batch),
            Record::Certificate(certificate) if is_intact || certificate.is_valid(cluster) => {
                self.history.certificates.push(certificate);
            }
            Record::Committed(proof) if is_intact || proof.is_valid(cluster) => {
                self.history.commit_proofs.push(proof);
            }
            Record::View(certificate) if is_intact || certificate.is_proven(cluster) => {
                self.timeout_certificates.push(certificate);
            }
            Record::State(state) => {
                // The certificate of the genesis state has no signatures, and fails the verification.
                self.add_record(Record::Certificate(state.report.certificate), false);
                if let Some(certificate) = state.timeout_certificate {
                    self.add_record(Record::View(certificate), is_intact);
                }
            }
            _ => {}
        }
    }

    fn add_carved_batch(&mut self, batch: Arc<Batch>) {
        if batch.get_size()
            <= self.store.cluster.get_limits().batch_bytes_max + BATCH_OVERHEAD_BYTES
        {
            self.history.carved_batches.push(batch);
        }
    }

    /// Reads an archive file. Whatever can be decompressed between its intact blocks is carved.
    pub fn read_archive_file(&mut self, contents: &[u8]) {
        let mut unread_offset = 0;
        for block in self.store.find_intact_blocks(contents) {
            if let Ok(run) = decode_run(&contents[block.payload], block.range) {
                self.carve_blocks(&contents[unread_offset..block.bytes.start]);
                unread_offset = block.bytes.end;
                self.history.intact_batches.extend(run.batches);
                self.history.commit_proofs.push(run.proof);
            }
        }
        self.carve_blocks(&contents[unread_offset..]);
    }

    fn carve_blocks(&mut self, contents: &[u8]) {
        for run in self.store.restore_runs(contents) {
            if run.proof.is_valid(&self.store.cluster) {
                self.history.carved_batches.extend(run.batches);
                self.history.commit_proofs.push(run.proof);
            }
        }

        let mut remaining_bytes = PEER_MESSAGE_BYTES_MAX + CARVED_SIZE_FACTOR * contents.len();
        for offset in (0..contents.len()).step_by(BLOCK_ALIGNMENT_MIN) {
            let block = &contents[offset..];
            let mut header_windows = block
                .windows(ZSTD_MAGIC.len())
                .take(HEADER_BYTES_MAX as usize);
            if let Some(payload_offset) = header_windows.position(|window| window == ZSTD_MAGIC) {
                // A flipped bit often changes a few bytes of the output, or only ends it early.
                let mut decompressed = Vec::new();
                decompress_frame(&block[payload_offset..], remaining_bytes, &mut decompressed).ok();
                remaining_bytes -= decompressed.len();
                self.carve_bytes(&decompressed);
            }
        }
    }

    fn add_damaged_region(&mut self, bytes: &[u8]) {
        if let Some(last_offset) = bytes.iter().rposition(|byte| *byte != 0) {
            self.damaged_regions.push(bytes[..=last_offset].to_vec());
        }
    }

    /// Tries to decode a batch and each kind of quorum at every offset of `bytes`.
    fn carve_bytes(&mut self, bytes: &[u8]) {
        self.add_damaged_region(bytes);
        let mut remaining_bytes = CARVED_SIZE_FACTOR * bytes.len();
        for offset in 0..bytes.len() {
            let input = &bytes[offset..];
            // Padding and the unused end of a segment.
            if input.starts_with(&[0; 3]) {
                continue;
            }

            if remaining_bytes > 0
                && let Ok(batch) = codec::decode_prefix::<Batch>(&mut &*input)
            {
                remaining_bytes = remaining_bytes.saturating_sub(batch.get_size());
                self.add_carved_batch(Arc::new(batch));
            }
            let certificate: Option<Certificate> = self.decode_valid_quorum(input);
            self.history.certificates.extend(certificate);
            let proof: Option<CommitProof> = self.decode_valid_quorum(input);
            self.history.commit_proofs.extend(proof);
            let timeout_certificate = self.decode_valid_quorum(input);
            self.timeout_certificates.extend(timeout_certificate);
        }
    }

    fn decode_valid_quorum<T: Signable + DeserializeOwned>(
        &self,
        input: &[u8],
    ) -> Option<Quorum<T>> {
        // The signature count is checked first, because decoding the quorum reserves memory for that many.
        let cluster = &self.store.cluster;
        let (_, signature_count) = codec::decode_prefix::<(T, usize)>(&mut &*input).ok()?;
        if signature_count != cluster.get_quorum_size() {
            return None;
        }
        let quorum: Quorum<T> = codec::decode_prefix(&mut &*input).ok()?;
        quorum.is_valid(cluster).then_some(quorum)
    }
}
