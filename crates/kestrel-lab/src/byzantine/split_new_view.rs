//! A new primary that shows each backup another valid set of reports.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::message::consensus::{Certificate, NewView, Report, ViewChange};
use kestrel_protocol::message::peer::PeerMessage;
use kestrel_protocol::signed::Signed;
use rand::Rng;
use rand::seq::IteratorRandom;

use super::{ByzantineContext, ByzantineFilter, Inbound, Outbound};

#[derive(Default)]
pub(super) struct NewViewSplitter {
    view_changes: BTreeMap<ReplicaId, Signed<ViewChange>>,
}

impl ByzantineFilter for NewViewSplitter {
    fn filter_inbound(
        &mut self,
        _: &mut ByzantineContext,
        message: Inbound<'_>,
    ) -> Option<Duration> {
        if let Inbound::Peer(sender, PeerMessage::ViewChange(view_change)) = message {
            self.view_changes.insert(sender, (**view_change).clone());
        }
        Some(Duration::ZERO)
    }

    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let Outbound::Peer(recipient, PeerMessage::NewView(real)) = message else {
            return context.send_message(message);
        };
        let view = real.timeout_certificate.body.0.next();
        let known = self
            .view_changes
            .values()
            .chain(&real.view_changes)
            .filter(|view_change| view_change.body.view == view);
        let mut candidates: BTreeMap<_, _> = known
            .map(|view_change| (view_change.signer, view_change.clone()))
            .collect();
        let report = match candidates.values().choose(&mut context.random) {
            Some(copied) if context.random.r#gen() => copied.body.report.clone(),
            _ => Report {
                certificate: Certificate::from_genesis(&context.cluster),
                batch_digests: Vec::new(),
            },
        };
        candidates.insert(context.id, context.sign(ViewChange { view, report }));
        let quorum_size = context.cluster.get_quorum_size();
        let mut view_changes = candidates
            .into_values()
            .choose_multiple(&mut context.random, quorum_size);
        view_changes.sort_by_key(|view_change| view_change.signer);
        let new_view = NewView {
            timeout_certificate: real.timeout_certificate.clone(),
            view_changes,
        };
        context.send_to_peer(recipient, PeerMessage::NewView(Arc::new(new_view)));
    }
}
