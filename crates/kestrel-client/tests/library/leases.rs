//! Cancel on disconnect, with dropped futures and lost leases.

use kestrel_book::{ClientTag, MarketOperation, OperationResult, TaggedOperation};
use kestrel_client::{LeaseLoss, Session, SessionLease};
use kestrel_protocol::quota::Resource;

use super::*;

async fn arm_lease(client: &Client, session: &Session) -> SessionLease {
    let lease = client.arm_cancel_on_disconnect(session.get_id(), 10 * TIMEOUT);
    lease.await.unwrap()
}

async fn wait_for_lease_state(session: &Session, is_armed: bool) {
    let operation = MarketOperation::ListSessions {
        start: session.get_id(),
    };
    let wait = async {
        while let OperationResult::Sessions { sessions, .. } = session
            .execute(&operation)
            .await
            .unwrap()
            .get_book_result()
            .unwrap()
            && sessions.iter().any(|session| session.has_lease) != is_armed
        {}
    };
    tokio::time::timeout(TIMEOUT, wait).await.unwrap();
}

#[tokio::test]
async fn dropped_arming_and_dropped_ending_leave_no_lease() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    drop(arm_lease(&client, &session).await.end(false));
    wait_for_lease_state(&session, false).await;

    // The renewals' session is open after this, so the next call sends its request in its first poll.
    drop(arm_lease(&client, &session).await);
    let ending = MarketOperation::EndSessionLease {
        session: session.get_id(),
        cancels_orders: false,
    };
    session.execute(&ending).await.unwrap();
    let mut arming = Box::pin(arm_lease(&client, &session));
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    if let std::task::Poll::Ready(lease) = arming.as_mut().poll(&mut context) {
        drop(lease.end(false));
    }
    drop(arming);
    wait_for_lease_state(&session, false).await;
}

#[tokio::test]
async fn lease_that_another_request_ends_is_reported_and_armed_again() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    let lease = arm_lease(&client, &session).await;
    let ending = MarketOperation::EndSessionLease {
        session: session.get_id(),
        cancels_orders: false,
    };
    session.execute(&ending).await.unwrap();

    let loss = tokio::time::timeout(TIMEOUT, lease.wait_for_loss()).await;
    assert_eq!(loss, Ok(LeaseLoss::Lapsed));
    assert_eq!(
        session.execute(&create_order(1)).await,
        Err(NotSent::LeaseLost(session.get_id(), LeaseLoss::Lapsed).into())
    );
    wait_for_lease_state(&session, true).await;

    let successor = arm_lease(&client, &session).await;
    assert_eq!(
        lease.end(true).await,
        Err(NotSent::LeaseLost(session.get_id(), LeaseLoss::Replaced).into())
    );
    session.execute(&create_order(1)).await.unwrap();
    client.close().await;
    assert_eq!(successor.wait_for_loss().await, LeaseLoss::Closed);
}

#[tokio::test]
async fn full_backlog_refuses_no_request_of_a_lease() {
    let fixture = Fixture::start(|_| {});
    let client = connect_with_backlog(&fixture, 0);
    let (_observer, session) = fixture.open_session().await;

    let lease = arm_lease(&client, &session).await;
    wait_for_lease_state(&session, true).await;
    lease.end(false).await.unwrap();
}

/// Drops an arming after it has sent its request. The renewals' session must be open.
fn drop_sent_arming(client: &Client, session: &Session) {
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    let mut arming = Box::pin(arm_lease(client, session));
    assert!(arming.as_mut().poll(&mut context).is_pending());
}

#[tokio::test]
async fn dropped_arming_keeps_the_earlier_lease_and_its_loss() {
    let mut fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    let other_session = client.open_session(SessionId(1234), Acknowledgement::OnDelivery);
    let other_session = other_session.await.unwrap();
    let renewed_lease = arm_lease(&client, &other_session).await;
    let lost_lease = arm_lease(&client, &session).await;
    let ending = MarketOperation::EndSessionLease {
        session: session.get_id(),
        cancels_orders: false,
    };
    session.execute(&ending).await.unwrap();
    let loss = tokio::time::timeout(TIMEOUT, lost_lease.wait_for_loss()).await;
    assert_eq!(loss, Ok(LeaseLoss::Lapsed));

    // Without replicas, no arming completes within its first poll.
    fixture.servers.clear();
    drop_sent_arming(&client, &session);
    drop_sent_arming(&client, &other_session);
    assert_eq!(
        session.submit(&create_order(1)).err(),
        Some(NotSent::LeaseLost(session.get_id(), LeaseLoss::Lapsed).into())
    );
    assert_eq!(renewed_lease.get_loss(), None);

    drop(lost_lease);
    assert!(session.submit(&create_order(1)).is_ok());
}

fn submit_labeled_order(session: &Session, id: u64) -> kestrel_client::Pending {
    let request = TaggedOperation {
        term: 0,
        operation: create_order(id),
        replaces_as_post_only: false,
        tag: ClientTag::new(b"11=a\x01").unwrap(),
    };
    session
        .submit_labeled(request, false, RequestOptions::default())
        .unwrap()
}

#[tokio::test]
async fn order_that_follows_the_end_of_its_lease_is_refused() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    let _lease = arm_lease(&client, &session).await;
    let ending = MarketOperation::EndSessionLease {
        session: session.get_id(),
        cancels_orders: true,
    };
    // The requests before the ending keep the client from learning of it before the orders are submitted.
    (10..2000).for_each(|id| session.submit(&create_order(id)).unwrap().discard());
    session.submit(&ending).unwrap().discard();
    for pending in [
        session.submit(&create_order(1)).unwrap(),
        submit_labeled_order(&session, 2),
    ] {
        let result: OperationResult = pending.await.unwrap().decode().unwrap();
        assert_eq!(result.get_reject_reason(), Some(RejectReason::LeaseLapsed));
    }
}

#[tokio::test]
async fn ending_follows_the_earlier_orders_of_its_session_and_precedes_the_next_arming() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    for (id, cancels_orders) in [(1, false), (3, true)] {
        let lease = arm_lease(&client, &session).await;
        submit_labeled_order(&session, id).await.unwrap();
        session.cancel_orders(None, None).await.unwrap();
        // The reused label defers the order until a lookup has finished.
        let pending = submit_labeled_order(&session, id + 1);
        drop(lease.end(cancels_orders));
        arm_lease(&client, &session).await.end(false).await.unwrap();

        pending.await.unwrap();
        assert_eq!(
            session.cancel_orders(None, None).await,
            Ok(u64::from(!cancels_orders))
        );
    }
}

#[tokio::test]
async fn ending_covers_the_orders_that_wait_for_the_window_and_does_not_wait_for_them() {
    let fixture = Fixture::start(|_| {});
    let client = connect_with_backlog(&fixture, 10_000);
    let window = u64::from(client.get_cluster().get_limits().session_window);
    for (id, cancels_orders) in [(7, true), (8, false)] {
        let session = client
            .open_session(SessionId(id), Acknowledgement::OnDelivery)
            .await
            .unwrap();
        let submit_orders =
            || Vec::from_iter((0..=window).map(|id| session.submit(&create_order(id)).unwrap()));
        // Orders from before the arming need no lease.
        let earlier_requests = cancels_orders.then(submit_orders);
        let lease = arm_lease(&client, &session).await;
        let requests = earlier_requests.unwrap_or_else(submit_orders);
        lease.end(cancels_orders).await.unwrap();

        let mut last_result = None;
        for pending in requests {
            last_result = Some(
                pending
                    .await
                    .and_then(|response| response.get_order_result()),
            );
        }
        assert_eq!(
            last_result.unwrap().err(),
            cancels_orders.then_some(Rejection::Expired.into())
        );
    }
}

#[tokio::test]
async fn dropped_arming_keeps_the_deadline_of_an_earlier_holder() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    drop(arm_lease(&client, &session).await);
    session.execute(&create_order(1)).await.unwrap();
    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    drop(
        Box::pin(arm_lease(&client, &session))
            .as_mut()
            .poll(&mut context),
    );
    tokio::time::sleep(Duration::from_secs(1)).await;

    // A later lease with the minimum timeout shows when a shortened one would have lapsed.
    let other_session = client
        .open_session(SessionId(1234), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    drop(
        client
            .arm_cancel_on_disconnect(other_session.get_id(), Duration::ZERO)
            .await
            .unwrap(),
    );
    wait_for_lease_state(&other_session, false).await;
    assert_eq!(session.cancel_orders(None, None).await, Ok(1));
}

#[tokio::test]
async fn dropped_arming_lets_the_lease_of_an_earlier_holder_lapse() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    let lease = client
        .arm_cancel_on_disconnect(session.get_id(), Duration::ZERO)
        .await;
    session.execute(&create_order(1)).await.unwrap();
    drop(lease.unwrap());

    let mut context = std::task::Context::from_waker(std::task::Waker::noop());
    let arming = client.arm_cancel_on_disconnect(session.get_id(), Duration::ZERO);
    drop(Box::pin(arming).as_mut().poll(&mut context));
    let cancellation = async {
        while !session
            .list_orders(session.get_id())
            .await
            .unwrap()
            .is_empty()
        {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    tokio::time::timeout(2 * TIMEOUT, cancellation)
        .await
        .unwrap();
}

#[tokio::test]
async fn label_lookups_end_no_lease_among_sessions_with_round_ids() {
    let fixture = Fixture::start(|_| {});
    let (client, _) = fixture.open_session().await;
    let mut protected_sessions = Vec::new();
    for id in [100_000_000, 200_000_000, 2_200_000_000, 2_300_000_000] {
        let session = client.open_session(SessionId(id), Acknowledgement::OnDelivery);
        let session = session.await.unwrap();
        protected_sessions.push((arm_lease(&client, &session).await, session));
    }

    for (lease, session) in protected_sessions {
        for (id, expected) in [(1, None), (2, Some(Rejection::DuplicateClOrdId.into()))] {
            let request = TaggedOperation {
                term: 0,
                operation: create_order(id),
                replaces_as_post_only: false,
                tag: ClientTag::new(b"11=a\x01").unwrap(),
            };
            let pending = session.submit_labeled(request, false, RequestOptions::default());
            assert_eq!(pending.unwrap().wait(TIMEOUT).await.err(), expected);
        }
        lease.end(false).await.unwrap();
    }
}

#[tokio::test]
async fn no_session_of_an_application_ends_a_lease() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    let lease = arm_lease(&client, &session).await;
    let other_process = connect_with_backlog(&fixture, 1);

    for offset in [0, 2_654_435_769] {
        let id = SessionId(session.get_id().0.wrapping_add(offset));
        let session = other_process
            .open_session(id, Acknowledgement::OnDelivery)
            .await
            .unwrap();
        session.close().await.unwrap();
    }

    assert_eq!(lease.end(false).await, Ok(()));
}

/// Returns a session, and another one of its client, under a log quota of about 130 requests of `submit_backlog` per second.
async fn open_throttled_sessions(fixture: &Fixture) -> (Client, Session, Session) {
    set_client_quota(fixture, Resource::LogBytesPerSecond, 32 << 10).await;
    let (client, session) = fixture.open_session().await;
    let observer = client
        .open_session(SessionId(1234), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    (client, session, observer)
}

fn submit_backlog(session: &Session, request_count: usize) {
    (0..request_count).for_each(|_| {
        session
            .submit(&kestrel_client::RawOperation(&[0; 250]))
            .unwrap()
            .discard()
    });
}

#[tokio::test]
async fn delayed_canceling_ending_keeps_a_later_order() {
    let fixture = Fixture::start(|_| {});
    let (client, session, observer) = open_throttled_sessions(&fixture).await;
    let lease = arm_lease(&client, &session).await;
    submit_backlog(&session, 700);
    drop(lease.end(true));
    wait_for_lease_state(&observer, false).await;

    session.execute(&create_order(1)).await.unwrap();
    // An arming waits for the ending.
    let _lease = arm_lease(&client, &session).await;
    assert_eq!(session.cancel_orders(None, None).await, Ok(1));
}

/// Submits orders until a result quota of 1,024 and its reserve are full, and 720 more, which it defers.
async fn fill_result_quota(session: &Session) -> Vec<kestrel_client::Pending> {
    let mut requests =
        Vec::from_iter((0..2000).map(|id| session.submit(&create_order(id)).unwrap()));
    // The last outcome of the reserve.
    requests[1279].peek_result(TIMEOUT).await.unwrap_err();
    requests
}

/// Returns how many of `requests` the book has accepted, and how many it has refused with `LeaseLapsed`.
async fn count_results(requests: Vec<kestrel_client::Pending>) -> (usize, usize) {
    let mut counts = (0, 0);
    for pending in requests {
        match pending
            .await
            .and_then(|response| response.get_order_result())
        {
            Ok(_) => counts.0 += 1,
            Err(Error::Rejected(Rejection::Book(RejectReason::LeaseLapsed))) => counts.1 += 1,
            Err(Error::Rejected(Rejection::OverLimit(_))) => {}
            Err(error) => panic!("{error}"),
        }
    }
    counts
}

#[tokio::test]
async fn ending_at_a_result_quota_returns_and_gets_no_deferred_order_refused() {
    let fixture = Fixture::start(|_| {});
    set_client_quota(&fixture, Resource::CachedResults, 1024).await;
    let (client, session) = fixture.open_session().await;
    let lease = arm_lease(&client, &session).await;
    let requests = fill_result_quota(&session).await;

    assert_eq!(lease.end(false).await, Ok(()));

    let (accepted_count, refused_count) = count_results(requests).await;
    assert!(
        accepted_count > 1024 && refused_count == 0,
        "{accepted_count} and {refused_count}"
    );
    wait_for_lease_state(&session, false).await;
}

#[tokio::test]
async fn arming_does_not_wait_for_the_orders_of_an_ending_that_keeps_them() {
    let fixture = Fixture::start(|_| {});
    set_client_quota(&fixture, Resource::CachedResults, 1024).await;
    let (client, session) = fixture.open_session().await;
    let lease = arm_lease(&client, &session).await;
    let requests = fill_result_quota(&session).await;
    lease.end(false).await.unwrap();

    let lease = arm_lease(&client, &session).await;

    assert_eq!(count_results(requests).await.1, 0);
    let response = session.execute(&create_order(2000)).await.unwrap();
    response.get_order_result().unwrap();
    assert_eq!(lease.get_loss(), None);
}

#[tokio::test]
async fn canceling_ending_refuses_orders_from_before_the_arming_and_keeps_a_later_one() {
    let fixture = Fixture::start(|_| {});
    set_client_quota(&fixture, Resource::CachedResults, 1024).await;
    let (client, session) = fixture.open_session().await;
    let requests = fill_result_quota(&session).await;

    assert_eq!(arm_lease(&client, &session).await.end(true).await, Ok(()));

    let later_order = session.submit(&create_order(2000)).unwrap();
    let (accepted_count, refused_count) = count_results(requests).await;
    assert!(
        accepted_count == 1024 && refused_count > 0,
        "{accepted_count} and {refused_count}"
    );
    later_order.await.unwrap().get_order_result().unwrap();
    assert_eq!(session.cancel_orders(None, None).await, Ok(1));
}

#[tokio::test]
async fn canceling_ending_blocks_no_order_that_another_thread_submits_meanwhile() {
    const ROUND_COUNT: u64 = 60;
    const ORDERS_PER_ROUND: u64 = 200;
    let fixture = Fixture::start(|_| {});
    let client = connect_with_backlog(&fixture, 10_000);
    let session = client
        .open_session(SessionId(7), Acknowledgement::OnDelivery)
        .await
        .unwrap();

    for round in 0..ROUND_COUNT {
        let lease = arm_lease(&client, &session).await;
        let first_number = session.get_next_number();
        let (ending, requests) = std::thread::scope(|scope| {
            let submitter = scope.spawn(|| {
                let ids = round * ORDERS_PER_ROUND..(round + 1) * ORDERS_PER_ROUND;
                Vec::from_iter(ids.map(|id| session.submit(&create_order(id)).unwrap()))
            });
            while session.get_next_number() == first_number && !submitter.is_finished() {}
            (lease.end(true), submitter.join().unwrap())
        });

        assert_eq!(ending.await, Ok(()));
        for mut request in requests {
            request.wait(TIMEOUT).await.unwrap();
        }
    }
}

#[tokio::test]
async fn arming_protects_the_orders_that_wait_for_the_window() {
    let fixture = Fixture::start(|_| {});
    let client = connect_with_backlog(&fixture, 10_000);
    let session = client
        .open_session(SessionId(7), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    let window = u64::from(client.get_cluster().get_limits().session_window);
    let mut requests =
        Vec::from_iter((0..=window).map(|id| session.submit(&create_order(id)).unwrap()));
    requests[window as usize - 1]
        .peek_result(TIMEOUT)
        .await
        .unwrap();

    drop(arm_lease(&client, &session).await);
    let other = client
        .open_session(SessionId(8), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    let ending = MarketOperation::EndSessionLease {
        session: session.get_id(),
        cancels_orders: true,
    };
    other.execute(&ending).await.unwrap();

    assert_eq!(count_results(requests).await, (window as usize, 1));
}

#[tokio::test]
async fn closing_client_finishes_an_ending_that_has_begun() {
    let fixture = Fixture::start(|_| {});
    let (client, session, _) = open_throttled_sessions(&fixture).await;
    let lease = arm_lease(&client, &session).await;
    session.execute(&create_order(1)).await.unwrap();
    submit_backlog(&session, 400);

    drop(lease.end(true));
    client.close().await;

    let (_client, session) = fixture.open_session().await;
    assert_eq!(session.cancel_orders(None, None).await, Ok(0));
}

#[tokio::test]
async fn arming_returns_after_its_timeout_has_replaced_that_of_an_earlier_holder() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    drop(arm_lease(&client, &session).await);
    let _lease = client
        .arm_cancel_on_disconnect(session.get_id(), Duration::ZERO)
        .await
        .unwrap();
    client.close().await;

    let (_client, session) = fixture.open_session().await;
    wait_for_lease_state(&session, false).await;
}
