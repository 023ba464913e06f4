use super::explore;
use super::handover::HandoverModel;
use super::rejoin::RejoinModel;
use super::view_change::{Bounds, Flaw, ViewChangeModel};

const BOUNDS: Bounds = Bounds {
    view_count: 3,
    slot_count: 2,
    may_lose_disk: false,
    may_lose_power: false,
};
const LOST_DISK_BOUNDS: Bounds = Bounds {
    view_count: 3,
    slot_count: 1,
    may_lose_disk: true,
    may_lose_power: false,
};
const POWER_LOSS_BOUNDS: Bounds = Bounds {
    view_count: 3,
    slot_count: 1,
    may_lose_disk: false,
    may_lose_power: true,
};

#[test]
fn completed_histories_never_conflict() {
    assert!(explore(&mut ViewChangeModel::new(BOUNDS, None)).unwrap() > 10_000);
}

#[test]
fn completed_histories_never_conflict_after_a_lost_disk() {
    assert!(explore(&mut ViewChangeModel::new(LOST_DISK_BOUNDS, None)).unwrap() > 10_000);
}

#[test]
fn forgotten_votes_cause_no_conflict_and_no_unavailable_start_history() {
    assert!(explore(&mut ViewChangeModel::new(POWER_LOSS_BOUNDS, None)).unwrap() > 10_000);
}

#[test]
fn each_flawed_view_change_rule_has_a_counterexample() {
    for (flaw, bounds) in [
        (Flaw::AnswerBeforeCertificate, BOUNDS),
        (Flaw::RankByLength, BOUNDS),
        (Flaw::CompleteOnCertificate, BOUNDS),
        (Flaw::TruncateOnCertificate, BOUNDS),
        (Flaw::RejoinWithoutFence, LOST_DISK_BOUNDS),
        (Flaw::VoteInStartView, POWER_LOSS_BOUNDS),
        (Flaw::ReplyBeforeSync, POWER_LOSS_BOUNDS),
        (Flaw::UseUnavailableReport, POWER_LOSS_BOUNDS),
    ] {
        assert!(
            explore(&mut ViewChangeModel::new(bounds, Some(flaw))).is_err(),
            "{flaw:?} was not caught"
        );
    }
}

#[test]
fn rejoin_view_is_above_every_entered_view() {
    for fault_limit in [1, 2] {
        assert!(explore(&mut RejoinModel::new(fault_limit, 5)).unwrap() > 100);
    }
}

#[test]
fn earlier_rejoin_view_has_a_counterexample() {
    let mut model = RejoinModel::new(1, 4);
    model.rejoin_view_distance -= 1;
    assert!(explore(&mut model).is_err());
}

#[test]
fn timeout_for_a_view_not_entered_has_a_counterexample() {
    let mut model = RejoinModel::new(1, 4);
    model.may_time_out_next_view = true;
    assert!(explore(&mut model).is_err());
}

#[test]
fn replica_that_has_entered_a_configuration_never_votes_in_the_previous_one() {
    assert!(explore(&mut HandoverModel::new(4)).unwrap() > 1000);
}

#[test]
fn rejoin_after_a_final_approval_has_a_counterexample() {
    let mut model = HandoverModel::new(4);
    model.may_rejoin_after_approval = true;
    assert!(explore(&mut model).is_err());
}

#[test]
fn configuration_vote_before_finality_has_a_counterexample() {
    let mut model = HandoverModel::new(4);
    model.may_vote_before_finality = true;
    assert!(explore(&mut model).is_err());
}
