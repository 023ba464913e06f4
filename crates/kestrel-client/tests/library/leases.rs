//! Cancel on disconnect, with dropped futures and lost leases.

use kestrel_book::{MarketOperation, OperationResult};
use kestrel_client::{LeaseLoss, Session, SessionLease};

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
    let tuning = Tuning {
        backlog_max: 0,
        ..Tuning::default()
    };
    let client = connect(
        &fixture,
        Options {
            request_timeout: TIMEOUT,
            tuning,
        },
    );
    let (_observer, session) = fixture.open_session().await;

    let lease = arm_lease(&client, &session).await;
    wait_for_lease_state(&session, true).await;
    lease.end(false).await.unwrap();
}
