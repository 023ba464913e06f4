//! Closing sessions.

use kestrel_protocol::admin::{AdminError, AdminOperation, AdminResult, CLOSED_SESSIONS_MAX};
use kestrel_protocol::cluster::Limits;
use kestrel_protocol::codec;
use kestrel_protocol::ids::{Epoch, RequestNumber, SessionId};
use kestrel_protocol::quota::Usage;
use kestrel_protocol::request::Action::{Close, Execute};
use kestrel_protocol::request::{Outcome, Request, SessionError};

use crate::fixture::*;

#[test]
fn no_request_of_a_closed_session_executes_again_or_affects_its_successor() {
    let mut fixture = Fixture::new(Limits::default());
    let history = [
        create_open_request(0, 1, 7),
        create_request(1, Execute(b"a")),
        create_request(0, Close),
    ];
    let outcomes = fixture.execute_requests(CLIENT, &history);
    assert_eq!(outcomes[1..], [create_executed(0, b"a"), Outcome::Closed]);
    let session_count = fixture.engine.get_session_count();

    let closed = Outcome::Refused(SessionError::Closed);
    let wrong_epoch = |epoch| {
        Outcome::Refused(SessionError::WrongEpoch {
            current: Epoch(epoch),
        })
    };
    assert_eq!(
        fixture.execute_requests(CLIENT, &history),
        [wrong_epoch(1), closed, closed]
    );
    assert_eq!(fixture.engine.get_session_count(), session_count);

    let opened = Outcome::Opened {
        acknowledged_through: RequestNumber(1),
        next_number: RequestNumber(2),
    };
    fixture.assert_outcome(create_open_request(0, 2, 8), opened);
    assert_eq!(
        fixture.execute_requests(CLIENT, &history),
        [wrong_epoch(2); 3]
    );
    let request = Request {
        epoch: Epoch(2),
        ..create_request(2, Execute(b"b"))
    };
    fixture.assert_outcome(request, create_executed(1, b"b"));
}

#[test]
fn firm_closes_a_range_of_its_own_clients_sessions_in_pages() {
    let mut fixture = Fixture::new(Limits::default());
    let opens = Vec::from_iter((1..=2000).map(|id| create_open_request(id, 1, 0)));
    fixture.execute_requests(CLIENT, &opens);
    let in_session = |id| Request {
        session: SessionId(id).into(),
        ..create_request(1, Execute(b"a"))
    };
    fixture.execute_requests(CLIENT, &[in_session(0), in_session(500), in_session(2000)]);

    let operation = AdminOperation::CloseSessions {
        client: CLIENT,
        first: SessionId(1),
        last: SessionId(1999),
    };
    assert_eq!(
        administer_as_firm(&mut fixture, 1, operation),
        AdminResult::Refused(AdminError::NotOwnClient)
    );
    let page_size = CLOSED_SESSIONS_MAX as u32;
    for count in [page_size, 1999 - page_size, 0] {
        assert_eq!(
            administer_as_firm(&mut fixture, 0, operation),
            AdminResult::SessionsClosed { count }
        );
    }

    fixture.assert_outcome(in_session(0), create_executed(0, b"a"));
    fixture.assert_outcome(in_session(500), Outcome::Refused(SessionError::Closed));
    fixture.assert_outcome(in_session(2000), create_executed(2, b"a"));
    let result = administer_as_firm(&mut fixture, 0, AdminOperation::GetQuotas(Some(CLIENT)));
    let expected = Usage {
        clients: 1,
        sessions: 2,
        cached_results: 2,
        cached_result_bytes: 16,
    };
    assert!(
        matches!(result, AdminResult::Quotas { usage, .. } if usage == expected),
        "{result:?}"
    );
}

#[test]
fn initial_rules_treat_the_new_action_and_operations_as_malformed() {
    let mut fixture = Fixture::create_with_initial_rules(Limits::default());
    let requests = [
        create_request(1, Execute(b"a")),
        create_request(0, Close),
        create_request(2, Execute(b"b")),
    ];
    assert_eq!(
        fixture.execute_requests(CLIENT, &requests),
        [create_executed(0, b"a")]
    );

    let operation = AdminOperation::GetQuotas(None);
    let result = administer_as_firm(&mut fixture, 0, operation);
    assert_eq!(codec::encode(&result), [5, 0], "{result:?}");
}

/// Opens session `id` under `epoch`, and closes it.
fn open_and_close(fixture: &mut Fixture, id: u32, epoch: u32) {
    let open = create_open_request(id, epoch, 0);
    let close = Request {
        action: Close,
        ..open
    };
    assert_eq!(
        fixture.execute_requests(CLIENT, &[open, close])[1],
        Outcome::Closed
    );
}

#[test]
fn opening_that_other_closings_overtake_creates_its_session_once() {
    let wrong_epoch = |epoch| {
        Outcome::Refused(SessionError::WrongEpoch {
            current: Epoch(epoch),
        })
    };
    for closing_count in [3, kestrel_engine::RECENT_CLOSINGS_MAX as u32 + 3] {
        let mut fixture = Fixture::new(Limits::default());
        let session_count = fixture.engine.get_session_count();
        (1..=closing_count).for_each(|epoch| open_and_close(&mut fixture, 1, epoch));
        let delayed = create_open_request(2, closing_count, 5);

        let created = Outcome::Created {
            epoch: Epoch(closing_count + 1),
            next_number: RequestNumber(1),
        };
        fixture.assert_outcome(delayed, created);
        fixture.assert_outcome(delayed, wrong_epoch(closing_count + 1));
        open_and_close(&mut fixture, 1, closing_count + 1);
        open_and_close(&mut fixture, 1, closing_count + 2);
        open_and_close(&mut fixture, 2, closing_count + 2);

        // No `Open` of a closed session creates it again, also after its closing has left the list.
        let last_epoch = 2 * closing_count + 2;
        (closing_count + 3..=last_epoch).for_each(|epoch| open_and_close(&mut fixture, 1, epoch));
        for replayed in [
            delayed,
            create_open_request(1, 2, 0),
            create_open_request(2, closing_count + 2, 0),
        ] {
            fixture.assert_outcome(replayed, wrong_epoch(last_epoch));
        }
        assert_eq!(fixture.engine.get_session_count(), session_count);
    }
}
