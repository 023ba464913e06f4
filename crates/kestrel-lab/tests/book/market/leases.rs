//! When session leases lapse.

use super::*;

#[test]
fn renewal_shows_whether_the_lease_had_lapsed() {
    let mut venue = Venue::create_default();
    let results = [0, 6, 8, 1].map(|delay_seconds| {
        (0..delay_seconds).for_each(|_| _ = venue.advance_time(SECOND_US));
        let renewal = MarketOperation::RenewSessionLease {
            session: SessionId(0),
            timeout_us: 0,
        };
        venue.control(1, Authority::Client, renewal).0
    });
    let expected = [
        OperationResult::Applied,
        OperationResult::SessionLeaseExtended,
    ];
    assert_eq!(results.split_at(2), (&expected[..], &expected[..]));
}

#[test]
fn lease_lapses_only_without_renewals() {
    let mut venue = Venue::create_default();
    venue.rest_sells(0, 2, TimeInForce::Gtc);
    venue.rest_sells(1, 1, TimeInForce::Gtc);
    for _ in 0..20 {
        venue.renew_lease();
        assert_eq!(venue.advance_time(SECOND_US).0, []);
    }
    assert_eq!(venue.count_seconds_until_cancellation(), Some(6));
    assert_eq!(venue.books.book.get_order_count(), 1);
}

#[test]
fn longest_lease_lapses_after_an_hour() {
    let mut venue = Venue::create_default();
    venue.rest_sells(0, 1, TimeInForce::Gtc);
    let operation = MarketOperation::RenewSessionLease {
        session: SessionId(0),
        timeout_us: u64::MAX,
    };
    venue.control(0, Authority::Client, operation);
    (0..3590).for_each(|_| _ = venue.advance_time(SECOND_US));
    assert_eq!(venue.count_seconds_until_cancellation(), Some(10));
}

#[test]
fn many_leases_lapse_in_bounded_steps_under_rules_version_3() {
    let mut venue =
        Venue::create_with_version(MarketRules::default(), Mode::Final, RulesVersion::V3);
    for session in (0..200).map(SessionId) {
        let operation = MarketOperation::RenewSessionLease {
            session,
            timeout_us: 0,
        };
        venue.control(0, Authority::Client, operation);
    }
    (0..7).for_each(|_| _ = venue.advance_time(SECOND_US - 1));
    venue.advance_time(7);

    let start = SessionId(0);
    let (result, _) = venue.control(0, FIRM, MarketOperation::ListSessions { start });
    let OperationResult::Sessions { sessions, .. } = result else {
        panic!("{result:?}");
    };
    assert_eq!(
        sessions[0].session.0 as usize,
        compute_removal_budget(7, RulesVersion::V3)
    );
    assert!(sessions[0].has_lease);
}

#[test]
fn outage_or_clock_step_restarts_every_lease() {
    for step_us in [3600 * SECOND_US as i64, -3600 * SECOND_US as i64] {
        let mut venue = Venue::create_default();
        venue.rest_sells(0, 1, TimeInForce::Gtc);
        venue.renew_lease();
        (0..6).for_each(|_| _ = venue.advance_time(SECOND_US));
        assert_eq!(
            venue
                .begin_batch(Timestamp(venue.now.0.strict_add_signed(step_us)))
                .0,
            []
        );
        assert_eq!(venue.count_seconds_until_cancellation(), Some(7));
    }
}
