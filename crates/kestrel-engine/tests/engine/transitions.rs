//! The switch of the rules version, and timestamps that step back.

use kestrel_engine::{APPROVAL_LIFETIME_US, Engine};
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::batch::BatchKind;
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::ids::{RulesVersion, Timestamp, View};
use kestrel_protocol::request::{Action, Outcome, Request};
use kestrel_protocol::state_machine::Mode;

use crate::fixture::*;

const HOUR_US: u64 = 3600 * 1_000_000;

#[test]
fn first_batch_of_the_current_rules_switches_the_state_until_it_is_rolled_back() {
    let mut fixture = Fixture::create_with_initial_rules(Limits::default());
    let get_versions = |fixture: &Fixture| {
        let rules_version = fixture.engine.get_configuration().rules_version;
        (rules_version, create_snapshot(&fixture.engine)[0])
    };
    fixture.kind = BatchKind::ViewStart(View(1));
    fixture.execute_envelopes(Vec::new());
    assert_eq!(get_versions(&fixture), (RulesVersion::INITIAL, 1));
    let sequence = fixture.engine.get_point().sequence;
    let initial_snapshot = create_snapshot(&fixture.engine);

    fixture.kind = BatchKind::Requests(RulesVersion::V2);
    fixture.execute_envelopes(Vec::new());
    assert_eq!(get_versions(&fixture), (RulesVersion::V2, 2));

    for kind in [BatchKind::PROPOSED, BatchKind::ViewStart(View(2))] {
        fixture.kind = kind;
        fixture.execute_envelopes(Vec::new());
        assert_eq!(get_versions(&fixture), (RulesVersion::CURRENT, 4));
    }
    let snapshot = create_snapshot(&fixture.engine);
    let restored =
        Engine::<Recorder>::restore(create_cluster(Limits::default()), &snapshot, Mode::Final)
            .unwrap();
    assert_eq!(
        restored.get_configuration(),
        fixture.engine.get_configuration()
    );
    assert_eq!(restored.get_configuration().number, 0);

    fixture.engine.roll_back(sequence);
    assert_eq!(create_snapshot(&fixture.engine), initial_snapshot);
}

#[test]
fn snapshot_of_later_rules_is_refused() {
    let kind = BatchKind::Requests(RulesVersion::CURRENT.next());
    let cluster = create_cluster(Limits::default());
    let snapshot = create_snapshot(&Fixture::create(cluster.clone(), kind).engine);
    let error = Engine::<Recorder>::restore(cluster, &snapshot, Mode::Final)
        .err()
        .unwrap();
    assert!(error.to_string().contains("rules version"), "{error}");
}

#[test]
fn timed_checkpoints_resume_after_time_steps_back() {
    let mut fixture = Fixture::new(Limits {
        checkpoint_interval_us: 100,
        ..Limits::default()
    });
    for (timestamp, expected) in [
        (24 * HOUR_US, true),
        (2000, false),
        (2099, false),
        (2100, true),
    ] {
        fixture.timestamp = timestamp;
        let execution = fixture.execute_envelopes(vec![create_envelope(CLIENT, &[])]);
        assert_eq!(execution.is_checkpoint, expected, "at {timestamp}");
    }
}

#[test]
fn approvals_get_no_longer_lifetime_when_time_steps_back() {
    let mut fixture = Fixture::new(Limits::default());
    let query = AdminOperation::GetApprovals { operation: b"halt" };
    let mut administer_at = |timestamp, firm, operation| {
        fixture.timestamp = timestamp;
        administer_as_firm(&mut fixture, firm, operation)
    };
    administer_at(HOUR_US, 0, APPROVAL);
    administer_at(20 * HOUR_US, 1, APPROVAL);
    // The clocks jump from hour 21 to hour 30, where the approval of firm 0 has expired, and return.
    assert_eq!(
        administer_at(30 * HOUR_US, 2, APPROVAL),
        create_pending(0, &[1, 2])
    );

    for (timestamp, expected) in [
        (21 * HOUR_US, &[1, 2][..]),
        (20 * HOUR_US + APPROVAL_LIFETIME_US + 1, &[2]),
        (21 * HOUR_US + APPROVAL_LIFETIME_US + 1, &[]),
    ] {
        assert_eq!(
            administer_at(timestamp, 3, query),
            create_pending(0, expected),
            "at {timestamp}"
        );
    }
}

#[test]
fn completed_expiry_stands_and_new_requests_execute_after_time_steps_back() {
    let mut fixture = Fixture::new(Limits::default());
    let create_expiring = |number| Request {
        expiry: Some(Timestamp(HOUR_US)),
        ..create_request(number, Action::Execute(b"a"))
    };
    fixture.timestamp = 24 * HOUR_US;
    fixture.assert_outcome(create_expiring(1), Outcome::Expired);
    fixture.timestamp = 2000;
    fixture.assert_outcome(create_expiring(1), Outcome::Expired);
    fixture.assert_outcome(create_expiring(2), create_executed(0, b"a"));
}
