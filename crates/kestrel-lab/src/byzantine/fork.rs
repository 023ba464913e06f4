//! Rewrites a primary's proposals into another well-formed chain, for the misbehaviours that change batches.

use std::collections::BTreeMap;
use std::sync::Arc;

use kestrel_protocol::batch::{Batch, BatchContent, HistoryPoint};
use kestrel_protocol::crypto::Mac;
use kestrel_protocol::message::consensus::ProposalHeader;
use kestrel_protocol::message::peer::{PeerMessage, Proposal};

use super::ByzantineContext;

/// Substitutes that are remembered. It exceeds every speculation window.
const SUBSTITUTE_COUNT_MAX: usize = 1024;

/// One alternative chain.
#[derive(Default)]
pub(super) struct Fork {
    /// The substitute of each real batch, by the real history.
    substitutes: BTreeMap<HistoryPoint, Arc<Batch>>,
}

impl Fork {
    /// Returns the header on this chain that corresponds to `message`. `edit` runs once for each real batch.
    pub fn rewrite_header(
        &mut self,
        context: &mut ByzantineContext,
        message: PeerMessage,
        edit: impl FnOnce(&mut ByzantineContext, &mut BatchContent),
    ) -> PeerMessage {
        match message {
            PeerMessage::Proposal(Proposal {
                header,
                batch: real,
                macs,
                traces,
                ..
            }) => {
                if !self.substitutes.contains_key(&real.get_point()) {
                    let mut content = BatchContent::clone(&real);
                    content.parent = self
                        .substitutes
                        .get(&real.parent)
                        .map_or(real.parent, |batch| batch.get_point());
                    edit(context, &mut content);
                    self.substitutes
                        .insert(real.get_point(), Arc::new(content.into()));
                }
                let batch = Arc::clone(&self.substitutes[&real.get_point()]);
                if self.substitutes.len() > SUBSTITUTE_COUNT_MAX {
                    self.substitutes.pop_first();
                }
                let find_mac = |envelope| -> Option<Mac> {
                    macs.get(
                        real.envelopes
                            .iter()
                            .position(|other| other == envelope)
                            .unwrap_or(0),
                    )
                    .copied()
                };
                let macs = batch
                    .envelopes
                    .iter()
                    .map(|envelope| find_mac(envelope).unwrap_or_default())
                    .collect();
                PeerMessage::Proposal(Proposal {
                    header: context.sign(create_header(header.body, &batch)),
                    batch,
                    macs,
                    traces,
                    local: Default::default(),
                })
            }
            PeerMessage::ProposalHeader(header) if header.signer == context.id => {
                let substitute = self.substitutes.get(&header.body.compute_point());
                PeerMessage::ProposalHeader(substitute.map_or(header, |batch| {
                    context.sign(create_header(header.body, batch))
                }))
            }
            other => other,
        }
    }

    /// Returns whether `point` is a real history that differs on this chain.
    pub fn replaces_point(&self, point: &HistoryPoint) -> bool {
        self.substitutes
            .get(point)
            .is_some_and(|substitute| substitute.get_point() != *point)
    }
}

fn create_header(real: ProposalHeader, substitute: &Batch) -> ProposalHeader {
    ProposalHeader {
        view: real.view,
        parent: substitute.parent,
        batch_digest: substitute.get_digest(),
    }
}
