//! The start history of a view (rule V3).

use std::collections::BTreeMap;

use kestrel_protocol::batch::HistoryPoint;
use kestrel_protocol::message::consensus::{Certificate, Report};

/// Returns the highest-ranked certificate of `reports`, which must not be empty.
///
/// The view ranks before the sequence. Zyzzyva as published prefers the longer certificate, which can erase a
/// request that completed in a later view.
pub fn select_certificate<'a>(reports: &[&'a Report]) -> &'a Certificate {
    let certificates = reports.iter().map(|report| &report.certificate);
    certificates
        .max_by_key(|certificate| certificate.body.0.get_rank())
        .expect("a quorum is not empty")
}

/// Returns the start history, without its empty last batch, from the reports of `2 * fault_limit + 1` replicas.
pub fn select_start_base(reports: &[&Report], fault_limit: usize) -> HistoryPoint {
    let certified = select_certificate(reports).body.0;
    let mut report_counts = BTreeMap::<HistoryPoint, usize>::new();
    for report in reports
        .iter()
        .filter(|report| report.certificate.body.0.view == certified.view)
    {
        for point in report
            .iter_points()
            .skip_while(|point| *point != certified.point)
        {
            *report_counts.entry(point).or_default() += 1;
        }
    }
    // A request that completed on the fast path is in every correct report, and so in `fault_limit + 1` of these.
    let longest = report_counts
        .into_iter()
        .rev()
        .find(|(_, report_count)| *report_count > fault_limit);
    longest.map_or(certified.point, |(point, _)| point)
}
