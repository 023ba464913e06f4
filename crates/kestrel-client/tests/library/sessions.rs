//! Openings, mass cancels and the library's own reads.

use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Waker};
use std::time::Duration;

use kestrel_book::{ClientTag, MarketOperation, Side, TaggedOperation};
use kestrel_client::{
    Acknowledgement, Client, ClientId, Endpoints, Error, Options, Pending, Rejection, Session,
    SessionId,
};
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::ids::ReplicaId;
use kestrel_protocol::quota::Resource;

use crate::fixture::{Fixture, REPLICA_COUNT, TIMEOUT};
use crate::{connect, create_order};

const SESSION: SessionId = SessionId(1);
const OTHER_SESSION: SessionId = SessionId(2);
const ORDER_COUNT: u64 = 20_000;

fn create_options(request_timeout: Duration) -> Options {
    Options {
        request_timeout,
        ..Options::default()
    }
}

async fn enter_orders(session: &Session) {
    for id in 1..ORDER_COUNT {
        session.submit(&create_order(id)).unwrap().discard();
    }
    session.execute(&create_order(0)).await.unwrap();
}

fn submit_labeled_order(session: &Session, id: u64, cl_ord_id: &str) -> Pending {
    let request = TaggedOperation {
        term: 0,
        operation: create_order(id),
        replaces_as_post_only: false,
        tag: ClientTag::new(format!("11={cl_ord_id}\x01").as_bytes()).unwrap(),
    };
    session
        .submit_labeled(request, false, Default::default())
        .unwrap()
}

fn begin_and_drop_mass_cancel(session: &Session) {
    _ = pin!(session.cancel_orders(None, None)).poll(&mut Context::from_waker(Waker::noop()));
}

#[tokio::test]
async fn opening_that_has_timed_out_says_whether_it_was_sent_and_shuts_no_later_process_out() {
    for running_count in [0, 2] {
        let mut fixture = Fixture::start(|_| {});
        fixture.open_session().await.0.close().await;
        fixture.servers[usize::from(running_count)..].fill_with(|| None);
        let client = connect(&fixture, create_options(Duration::from_secs(3)));
        let error = client
            .open_session(SESSION, Acknowledgement::OnDelivery)
            .await
            .err()
            .unwrap();
        assert_eq!(
            matches!(error, Error::NotSent(_)),
            running_count == 0,
            "{error}"
        );

        for id in running_count..REPLICA_COUNT {
            fixture.servers[usize::from(id)] = Some(fixture.start_server(id, |_| {}).unwrap());
        }
        let (_owner, session) = fixture.open_session().await;
        while client
            .open_session(OTHER_SESSION, Acknowledgement::OnDelivery)
            .await
            .is_err()
        {}

        session.execute(&create_order(1)).await.unwrap();
    }
}

#[tokio::test]
async fn second_opening_with_another_acknowledgement_is_refused() {
    let fixture = Fixture::start(|_| {});
    let (client, _session) = fixture.open_session().await;

    let result = client
        .open_session(SESSION, Acknowledgement::Explicit)
        .await;

    assert!(matches!(result, Err(Error::NotSent(_))));
    assert!(
        client
            .open_session(SESSION, Acknowledgement::OnDelivery)
            .await
            .is_ok()
    );
}

#[tokio::test]
async fn mass_cancel_finishes_before_its_session_or_its_client_closes() {
    let fixture = Fixture::start(|_| {});
    for closes_session in [true, false] {
        let (client, session) = fixture.open_session().await;
        enter_orders(&session).await;

        begin_and_drop_mass_cancel(&session);
        if closes_session {
            session.close().await.unwrap();
        }
        client.close().await;

        let (_client, session) = fixture.open_session().await;
        assert_eq!(session.list_orders(SESSION).await.unwrap().len(), 0);
    }
}

#[tokio::test]
async fn dropped_mass_cancel_takes_neither_later_orders_nor_their_numbers() {
    let fixture = Fixture::start(|_| {});
    let (_client, session) = fixture.open_session().await;
    enter_orders(&session).await;

    begin_and_drop_mass_cancel(&session);
    let first_number = session.get_next_number().0;
    for index in 0..50 {
        let response = session
            .execute(&create_order(ORDER_COUNT + index))
            .await
            .unwrap();
        assert_eq!(response.number.0, first_number + index);
    }

    assert_eq!(session.list_orders(SESSION).await.unwrap().len(), 50);
    assert_eq!(session.take_unclaimed(), []);
}

#[tokio::test]
async fn reads_do_not_fill_the_window_of_an_explicit_session() {
    const LABELED_ORDER_COUNT: u64 = 40_000;
    let fixture = Fixture::start(|_| {});
    let client = connect(&fixture, create_options(TIMEOUT));
    let session = client
        .open_session(SESSION, Acknowledgement::Explicit)
        .await
        .unwrap();
    for _ in 0..5 {
        session
            .execute_queries(&vec![MarketOperation::GetMarket; 1000])
            .await
            .unwrap();
    }
    for first_id in (0..LABELED_ORDER_COUNT).step_by(1000) {
        let ids = first_id..first_id + 1000;
        for pending in
            Vec::from_iter(ids.map(|id| submit_labeled_order(&session, id, &format!("order-{id}"))))
        {
            session.acknowledge(pending.await.unwrap().number);
        }
    }
    let unacknowledged = session
        .execute(&create_order(LABELED_ORDER_COUNT))
        .await
        .unwrap();

    let orders = session.list_orders(SESSION).await.unwrap();

    assert_eq!(orders.len() as u64, LABELED_ORDER_COUNT + 1);
    client.close().await;
    let (_client, session) = fixture.open_session().await;
    assert_eq!(session.get_recovered()[0].number, unacknowledged.number);
}

#[tokio::test]
async fn label_lookups_close_no_session() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    for id in 0..4 {
        let result = submit_labeled_order(&session, id, "bid")
            .wait(TIMEOUT)
            .await;
        assert_eq!(result.is_ok(), id == 0);
    }

    // A new session continues above the numbers of the client's closed ones.
    let other = client
        .open_session(OTHER_SESSION, Acknowledgement::OnDelivery)
        .await
        .unwrap();
    assert_eq!(other.get_next_number().0, 1);
}

#[tokio::test]
async fn label_lookup_outlasts_the_request_timeout() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    for id in 1..60_000 {
        submit_labeled_order(&session, id, &format!("order-{id}")).discard();
    }
    session.execute(&create_order(0)).await.unwrap();
    client.close().await;

    let client = connect(&fixture, create_options(Duration::ZERO));
    let session = loop {
        if let Ok(session) = client
            .open_session(SESSION, Acknowledgement::OnDelivery)
            .await
        {
            break session;
        }
    };

    submit_labeled_order(&session, 60_000, "new")
        .wait(TIMEOUT)
        .await
        .unwrap();
}

#[tokio::test]
async fn recovered_duplicate_label_keeps_its_reason() {
    let fixture = Fixture::start(|_| {});
    let client = connect(&fixture, create_options(TIMEOUT));
    let session = client
        .open_session(SESSION, Acknowledgement::Explicit)
        .await
        .unwrap();
    submit_labeled_order(&session, 1, "bid").await.unwrap();
    let error = submit_labeled_order(&session, 2, "bid").await.unwrap_err();
    client.close().await;

    let (_client, session) = fixture.open_session().await;

    assert_eq!(session.get_recovered()[1].get_order_result(), Err(error),);
}

#[tokio::test]
async fn second_opening_shuts_out_a_process_that_has_opened_the_session_since() {
    let fixture = Fixture::start(|_| {});
    let (client, _) = fixture.open_session().await;
    let (_other, other_session) = fixture.open_session().await;
    other_session.execute(&create_order(1)).await.unwrap();

    let session = client
        .open_session(SESSION, Acknowledgement::OnDelivery)
        .await
        .unwrap();

    assert_eq!(session.get_next_number().0, 2);
    assert!(other_session.execute(&create_order(2)).await.is_err());
}

#[tokio::test]
async fn closing_client_acknowledges_its_results_while_requests_are_unfinished() {
    let fixture = Fixture::start(|_| {});
    for id in 0..20 {
        let (client, session) = fixture.open_session().await;
        assert_eq!(session.get_recovered(), []);
        let other = client
            .open_session(OTHER_SESSION, Acknowledgement::OnDelivery)
            .await
            .unwrap();
        session.execute(&create_order(id)).await.unwrap();
        other.submit(&create_order(id)).unwrap().discard();
        client.close().await;
    }
}

async fn set_session_quota(fixture: &Fixture, value: u64) {
    let firm = ReplicaId(0);
    let key = fixture.directory.load_firm_key(&fixture.config, firm);
    let client = Client::connect(
        Endpoints::from_config(&fixture.config),
        ClientId::from_firm(firm),
        Arc::new(key.unwrap()),
        create_options(TIMEOUT),
    )
    .unwrap();
    let session = client.open_session(SESSION, Acknowledgement::OnDelivery);
    let operation = AdminOperation::SetClientQuota {
        client: ClientId(0),
        resource: Resource::Sessions,
        value,
    };
    session.await.unwrap().execute(&operation).await.unwrap();
}

/// A listing takes one request for every few of these orders.
async fn enter_labeled_orders(session: &Session, order_count: u64) {
    for id in 1..order_count {
        submit_labeled_order(session, id, &format!("order-{id}")).discard();
    }
    session.execute(&create_order(0)).await.unwrap();
}

#[tokio::test]
async fn opening_that_a_close_reports_as_not_sent_is_not_sent() {
    let fixture = Fixture::start(|_| {});
    for id in 0..10 {
        let (_owner, session) = fixture.open_session().await;
        let client = connect(&fixture, create_options(TIMEOUT));

        let (result, ()) = tokio::join!(
            client.open_session(SESSION, Acknowledgement::OnDelivery),
            client.close()
        );

        if matches!(result, Err(Error::NotSent(_))) {
            session.execute(&create_order(id)).await.unwrap();
        }
    }
}

#[tokio::test]
async fn listing_succeeds_at_a_full_session_quota() {
    let fixture = Fixture::start(|_| {});
    set_session_quota(&fixture, 1).await;
    let (client, session) = fixture.open_session().await;
    enter_labeled_orders(&session, 5_000).await;
    client.close().await;
    let client = connect(&fixture, create_options(TIMEOUT));
    let session = client
        .open_session(SESSION, Acknowledgement::Explicit)
        .await
        .unwrap();
    session.execute(&create_order(5_000)).await.unwrap();

    assert_eq!(session.list_orders(SESSION).await.unwrap().len(), 5_001);
}

#[tokio::test]
async fn label_lookups_and_leases_take_no_session_of_the_quota() {
    let fixture = Fixture::start(|_| {});
    set_session_quota(&fixture, 2).await;
    let (client, session) = fixture.open_session().await;
    let _lease = client
        .arm_cancel_on_disconnect(SESSION, TIMEOUT)
        .await
        .unwrap();
    submit_labeled_order(&session, 1, "bid").await.unwrap();
    submit_labeled_order(&session, 2, "bid").await.unwrap_err();

    let other = connect(&fixture, create_options(TIMEOUT));
    let session = other
        .open_session(OTHER_SESSION, Acknowledgement::OnDelivery)
        .await
        .unwrap();

    submit_labeled_order(&session, 1, "bid").await.unwrap();
    let result = submit_labeled_order(&session, 2, "bid").await;
    assert_eq!(result, Err(Rejection::DuplicateClOrdId.into()));
}

#[tokio::test]
async fn listing_finishes_behind_an_unreceived_result() {
    let fixture = Fixture::start(|_| {});
    let (_client, session) = fixture.open_session().await;
    enter_labeled_orders(&session, 40_000).await;
    let _pending = session.submit(&create_order(40_000)).unwrap();

    assert_eq!(session.list_orders(SESSION).await.unwrap().len(), 40_001);
}

#[tokio::test]
async fn listing_succeeds_after_another_process_has_used_the_reader() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    enter_labeled_orders(&session, 5_000).await;
    client.close().await;
    let clients = [(); 2].map(|()| connect(&fixture, create_options(TIMEOUT)));

    for index in [0, 1, 0] {
        let session = clients[index]
            .open_session(SESSION, Acknowledgement::Explicit)
            .await
            .unwrap();
        session.execute(&MarketOperation::GetMarket).await.unwrap();
        assert_eq!(session.list_orders(SESSION).await.unwrap().len(), 5_000);
        // A pending acknowledgement of the reader would detect the takeover.
        tokio::time::sleep(Duration::from_secs(1)).await;
    }
}

/// Stops two replicas, and drops 151 mass cancels, of which only the last matches an order.
fn drop_mass_cancels_in_outage(fixture: &mut Fixture, session: &Session) {
    fixture.servers[2..].fill_with(|| None);
    for _ in 0..150 {
        _ = pin!(session.cancel_orders(None, Some(Side::Sell)))
            .poll(&mut Context::from_waker(Waker::noop()));
    }
    begin_and_drop_mass_cancel(session);
}

fn restart_replicas(fixture: &mut Fixture) {
    for id in 2..REPLICA_COUNT {
        fixture.servers[usize::from(id)] = Some(fixture.start_server(id, |_| {}).unwrap());
    }
}

#[tokio::test]
async fn repeated_mass_cancels_neither_fill_the_window_nor_cancel_a_later_order() {
    let mut fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    enter_orders(&session).await;
    let _pending = session.submit(&create_order(ORDER_COUNT)).unwrap();
    drop_mass_cancels_in_outage(&mut fixture, &session);
    let mut order = session.submit(&create_order(ORDER_COUNT + 1)).unwrap();

    restart_replicas(&mut fixture);
    order.wait(3 * TIMEOUT).await.unwrap();

    client.close().await;
    let (_client, session) = fixture.open_session().await;
    assert_eq!(session.list_orders(SESSION).await.unwrap().len(), 1);
}

#[tokio::test]
async fn pages_of_dropped_mass_cancels_leave_the_announced_number() {
    let mut fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    enter_orders(&session).await;
    drop_mass_cancels_in_outage(&mut fixture, &session);
    let number = session.get_next_number();

    restart_replicas(&mut fixture);
    client.close().await;

    assert_eq!(session.get_next_number(), number);
    let (_client, session) = fixture.open_session().await;
    assert_eq!(session.get_next_number(), number);
    assert_eq!(session.list_orders(SESSION).await.unwrap().len(), 0);
}

#[tokio::test]
async fn explicit_session_keeps_the_result_of_a_mass_cancel() {
    let fixture = Fixture::start(|_| {});
    let client = connect(&fixture, create_options(TIMEOUT));
    let session = client
        .open_session(SESSION, Acknowledgement::Explicit)
        .await
        .unwrap();

    session.cancel_orders(None, None).await.unwrap();
    session.list_orders(SESSION).await.unwrap();

    client.close().await;
    let (_client, session) = fixture.open_session().await;
    assert_eq!(session.get_recovered()[0].number.0, 1);
}

#[tokio::test]
async fn resumed_sessions_with_labels_fit_a_tight_quota() {
    let fixture = Fixture::start(|_| {});
    set_session_quota(&fixture, 6).await;
    let mut clients = Vec::new();

    for index in 0..12 {
        let client = connect(&fixture, create_options(TIMEOUT));
        let session = client
            .open_session(SessionId(index % 6), Acknowledgement::OnDelivery)
            .await
            .unwrap();
        submit_labeled_order(&session, index.into(), &format!("order-{index}"))
            .await
            .unwrap();
        clients.push(client);
    }
}
