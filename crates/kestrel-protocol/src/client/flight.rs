//! The envelopes that have been sent and have not completed.

use std::collections::BTreeMap;
use std::time::Duration;

use super::Path;
use super::session::Entry;
use crate::crypto::Digest;
use crate::envelope::Submission;
use crate::message::client::{ReplyBody, ReplyHeader, iter_reply_envelopes};
use crate::trace::Trace;

/// Index of an envelope among those that this client has sent, from 1.
pub(super) type EnvelopeIndex = u64;

pub(super) struct SentEnvelope {
    pub submission: Submission,
    /// One per request, in envelope order.
    pub entries: Vec<Entry>,
    pub sent_at: Duration,
    /// The completed reply, while the parts of its receipt are missing.
    pub reply: Option<Box<(ReplyHeader, ReplyBody, Path)>>,
    /// The stages that came with the latest reply.
    pub trace: Option<Box<Trace>>,
}

impl SentEnvelope {
    fn get_size(&self) -> usize {
        self.submission.envelope.get_size()
    }

    fn needs_receipt(&self) -> bool {
        self.submission.envelope.get_header().needs_receipt
    }
}

/// An envelope is *live* until it is presumed lost. It is then *superseded*: its requests are sent again, but its
/// reply still counts if it arrives.
#[derive(Default)]
pub(super) struct Flight {
    live: BTreeMap<EnvelopeIndex, SentEnvelope>,
    superseded: BTreeMap<EnvelopeIndex, SentEnvelope>,
    indexes: BTreeMap<Digest, EnvelopeIndex>,
    live_bytes: usize,
    superseded_bytes: usize,
    receipt_count: usize,
}

impl Flight {
    pub fn insert(&mut self, index: EnvelopeIndex, sent: SentEnvelope) {
        self.indexes
            .insert(sent.submission.envelope.get_digest(), index);
        self.live_bytes += sent.get_size();
        self.receipt_count += usize::from(sent.needs_receipt());
        self.live.insert(index, sent);
    }

    pub fn remove(&mut self, index: EnvelopeIndex) -> Option<SentEnvelope> {
        let live = self
            .live
            .remove(&index)
            .inspect(|sent| self.live_bytes -= sent.get_size());
        let sent = live.or_else(|| {
            self.superseded
                .remove(&index)
                .inspect(|envelope| self.superseded_bytes -= envelope.get_size())
        })?;
        self.indexes.remove(&sent.submission.envelope.get_digest());
        self.receipt_count -= usize::from(sent.needs_receipt());
        Some(sent)
    }

    /// Supersedes the envelope if it is live, and returns its entries.
    pub fn supersede(&mut self, index: EnvelopeIndex) -> &[Entry] {
        let Some(sent) = self.live.remove(&index) else {
            return &[];
        };
        self.live_bytes -= sent.get_size();
        self.superseded_bytes += sent.get_size();
        &self.superseded.entry(index).or_insert(sent).entries
    }

    /// Discards the superseded envelopes below `index`, and the oldest of those that exceed `bytes_max`.
    pub fn discard_superseded(&mut self, index: EnvelopeIndex, bytes_max: usize) {
        while let Some((&oldest, _)) = self.superseded.first_key_value()
            && (oldest < index || self.superseded_bytes > bytes_max)
        {
            self.remove(oldest);
        }
    }

    pub fn find_index(&self, digest: &Digest) -> Option<EnvelopeIndex> {
        self.indexes.get(digest).copied()
    }

    pub fn get_mut(&mut self, index: EnvelopeIndex) -> Option<&mut SentEnvelope> {
        self.live
            .get_mut(&index)
            .or_else(|| self.superseded.get_mut(&index))
    }

    pub fn is_live(&self, index: EnvelopeIndex) -> bool {
        self.live.contains_key(&index)
    }

    /// Returns the oldest live envelope with an index above `index`.
    pub fn iter_live_after(
        &self,
        index: EnvelopeIndex,
    ) -> impl Iterator<Item = (EnvelopeIndex, &SentEnvelope)> {
        self.live
            .range(index + 1..)
            .map(|(index, sent)| (*index, sent))
    }

    pub fn get_oldest_live(&self) -> Option<(EnvelopeIndex, &SentEnvelope)> {
        self.live
            .first_key_value()
            .map(|(index, sent)| (*index, sent))
    }

    pub fn get_live_count(&self) -> usize {
        self.live.len()
    }

    pub fn get_live_bytes(&self) -> usize {
        self.live_bytes
    }

    /// Returns whether `body` answers an envelope that has not completed.
    pub fn is_answered_by(&self, body: &[u8]) -> bool {
        iter_reply_envelopes(body).any(|(digest, _)| self.indexes.contains_key(&digest))
    }

    pub fn find_by_nonce(&mut self, nonce: u64) -> Option<&mut SentEnvelope> {
        self.live
            .values_mut()
            .find(|sent| sent.submission.envelope.get_header().nonce == nonce)
    }

    pub fn needs_receipt_parts(&self) -> bool {
        self.receipt_count > 0
    }

    /// Returns the envelopes whose reply has completed with `header` and that lack only their receipt.
    pub fn list_awaiting_receipt(&self, header: &ReplyHeader) -> Vec<EnvelopeIndex> {
        let is_awaiting =
            |sent: &SentEnvelope| sent.reply.as_ref().is_some_and(|reply| reply.0 == *header);
        self.superseded
            .iter()
            .chain(&self.live)
            .filter(|(_, sent)| is_awaiting(sent))
            .map(|(index, _)| *index)
            .collect()
    }
}
