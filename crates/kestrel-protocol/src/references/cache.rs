//! The copies that a backup holds until a proposal names them.

use std::collections::VecDeque;

use foldhash::HashMap;

use super::EnvelopeReference;
use crate::cluster::REPLICA_COUNT_MAX;
use crate::crypto::Mac;
use crate::envelope::Envelope;
use crate::ids::ReplicaId;

/// A copy is dropped once its firm has sent this many bytes of later ones. The primary queues no more for a firm.
pub(super) const FIRM_BYTES_MAX: usize = 4 << 20;

/// An envelope of `firm`, with its MAC for this replica. Neither the MAC nor the signature has been checked.
pub struct EnvelopeCopy {
    pub firm: ReplicaId,
    pub envelope: Envelope,
    pub mac: Mac,
}

/// The references and sizes of a firm's latest copies, oldest first, including those that have been taken.
#[derive(Default)]
struct FirmCopies {
    references: VecDeque<(EnvelopeReference, u32)>,
    byte_count: usize,
}

#[derive(Default)]
pub struct CopyCache {
    copies: HashMap<EnvelopeReference, (Envelope, Mac)>,
    firms: [FirmCopies; REPLICA_COUNT_MAX],
    /// A lookup has failed since the latest insertion.
    is_awaited: bool,
}

impl CopyCache {
    /// Returns whether a proposal may be waiting for one of `copies`.
    pub fn insert_copies(&mut self, copies: impl IntoIterator<Item = EnvelopeCopy>) -> bool {
        for EnvelopeCopy {
            firm,
            envelope,
            mac,
        } in copies
        {
            let firm = &mut self.firms[firm.to_index()];
            firm.byte_count += envelope.get_size();
            while let Some((oldest, size)) = firm
                .references
                .pop_front_if(|_| firm.byte_count > FIRM_BYTES_MAX)
            {
                firm.byte_count -= size as usize;
                self.copies.remove(&oldest);
            }

            let reference = EnvelopeReference::new(&envelope, &mac);
            firm.references
                .push_back((reference, envelope.get_size() as u32));
            self.copies.insert(reference, (envelope, mac));
        }
        std::mem::take(&mut self.is_awaited)
    }

    pub(super) fn take_copy(&mut self, reference: &EnvelopeReference) -> Option<(Envelope, Mac)> {
        let copy = self.copies.remove(reference);
        self.is_awaited |= copy.is_none();
        copy
    }
}
