//! Evidence of equivocation is never lost by an export.

use kestrel_audit::{ExportOptions, verify_evidence};
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::ids::View;

use crate::fixture::{Venue, assert_error};

#[test]
fn evidence_file_is_replaced_only_by_one_with_all_its_proofs() {
    let mut venue = Venue::create(BatchKind::PROPOSED);
    let (cluster, path) = (venue.config.cluster.clone(), venue.get_path("day.orders"));
    let count_proofs = || verify_evidence(&cluster, &path).unwrap().len();
    let mut options = ExportOptions::default();
    options.targets.evidence = Some(path.clone());
    for view in [1, 2] {
        venue.store_equivocation(View(view));
        venue.get_record().export_history(&options, |_| {}).unwrap();
        assert_eq!(count_proofs() as u64, view);
    }
    let csv_options = venue.create_options("day", false);
    assert_error(
        venue.get_record().export_history(&csv_options, |_| {}),
        "holds evidence that would be lost",
    );

    venue.restart_history();
    venue.store_equivocation(View(1));
    assert_error(
        venue.get_record().export_history(&options, |_| {}),
        "holds evidence that would be lost",
    );
    assert_eq!(count_proofs(), 2);

    options.can_overwrite = true;
    venue.get_record().export_history(&options, |_| {}).unwrap();
    assert_eq!(count_proofs(), 1);
}
