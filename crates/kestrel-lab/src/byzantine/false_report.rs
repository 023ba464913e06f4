//! A replica that misreports its certificate and its votes in a view change.

use std::collections::VecDeque;

use kestrel_protocol::message::consensus::{Certificate, Report, ViewChange};
use kestrel_protocol::message::peer::PeerMessage;
use rand::Rng;

use super::{ByzantineContext, ByzantineFilter, Outbound};

const OLD_REPORT_COUNT_MAX: usize = 8;

#[derive(Default)]
pub(super) struct FalseReporter {
    old_reports: VecDeque<Report>,
}

impl ByzantineFilter for FalseReporter {
    fn filter_outbound(&mut self, context: &mut ByzantineContext, message: Outbound) {
        let Outbound::Peer(recipient, PeerMessage::ViewChange(real)) = message else {
            return context.send_message(message);
        };
        let ViewChange { view, mut report } = real.body;
        self.old_reports.push_front(report.clone());
        self.old_reports.truncate(OLD_REPORT_COUNT_MAX);
        let window = context.cluster.get_limits().speculation_window as usize;
        match context.random.gen_range(0..6) {
            0 => {
                report =
                    self.old_reports[context.random.gen_range(0..self.old_reports.len())].clone()
            }
            1 => {
                report = Report {
                    certificate: Certificate::from_genesis(&context.cluster),
                    batch_digests: vec![],
                }
            }
            2 => report.batch_digests.clear(),
            3 => report
                .batch_digests
                .resize(window, context.generate_digest()),
            4 => report
                .batch_digests
                .resize(window + 1, context.generate_digest()),
            _ => {
                report.certificate.body.0.point = report
                    .certificate
                    .body
                    .0
                    .point
                    .extend(&context.generate_digest())
            }
        }
        context.send_to_peer(
            recipient,
            PeerMessage::ViewChange(Box::new(context.sign(ViewChange { view, report }))),
        );
    }
}
