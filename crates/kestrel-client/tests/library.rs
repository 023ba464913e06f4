//! The async client against replicas in this process.

#[allow(dead_code, reason = "each user of the fixture needs a part of it")]
#[path = "../../kestrel-replica/tests/server/fixture.rs"]
mod fixture;
#[path = "library/leases.rs"]
mod leases;
#[path = "library/sessions.rs"]
mod sessions;
#[path = "library/streams.rs"]
mod streams;

use std::sync::Arc;
use std::time::Duration;

use fixture::{Fixture, TIMEOUT, send_order, wait_until};
use kestrel_book::{ClientOrderId, NewOrder, Operation, Quantity, RejectReason, Side};
use kestrel_client::{
    Acknowledgement, Client, ClientId, Endpoints, Error, NotSent, Options, Overload, RawOperation,
    Rejection, RequestNumber, RequestOptions, SessionId, SubmitError, Tuning, UnknownCause,
    query_status,
};
use kestrel_protocol::admin::AdminOperation;
use kestrel_protocol::crypto::{PublicKey, SecretKey};
use kestrel_protocol::ids::{ReplicaId, Timestamp};
use kestrel_protocol::quota::Resource;
use kestrel_protocol::request::SessionError;

fn create_order(id: u64) -> Operation {
    let price = Some("100".parse().unwrap());
    Operation::New(NewOrder::new(
        ClientOrderId(id),
        "ACME".parse().unwrap(),
        Side::Buy,
        price,
        Quantity(1),
    ))
}

fn connect_with_backlog(fixture: &Fixture, backlog_max: usize) -> Client {
    let tuning = Tuning {
        backlog_max,
        ..Tuning::default()
    };
    let options = Options {
        request_timeout: TIMEOUT,
        tuning,
    };
    connect(fixture, options)
}

fn connect(fixture: &Fixture, options: Options) -> Client {
    let key = Arc::new(
        fixture
            .directory
            .load_client_key(&fixture.config, ClientId(0))
            .unwrap(),
    );
    Client::connect(
        Endpoints::from_config(&fixture.config),
        ClientId(0),
        key,
        options,
    )
    .unwrap()
}

#[tokio::test]
async fn pipelined_requests_beyond_the_session_window_execute_in_order() {
    let fixture = Fixture::start(|_| {});
    let (_client, session) = fixture.open_session().await;
    let requests: Vec<_> = (0..10_000)
        .map(|id| session.submit(&create_order(id)).unwrap())
        .collect();
    for (index, mut pending) in requests.into_iter().enumerate() {
        let response = pending.wait(TIMEOUT).await.unwrap();
        assert_eq!(response.position.unwrap().0, index as u64);
        assert_eq!(
            response.get_order_result().unwrap().open_quantity,
            Quantity(1)
        );
    }
}

#[tokio::test]
async fn errors_separate_not_sent_from_rejected() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    let error = session.execute(&RawOperation(&[0; 257])).await.unwrap_err();
    assert_eq!(
        error,
        NotSent::Submit(SubmitError::OperationTooLong(257)).into()
    );

    let options = RequestOptions {
        expiry: Some(Timestamp(1)),
        ..RequestOptions::default()
    };
    assert_eq!(
        session
            .submit_with(&create_order(1), options)
            .unwrap()
            .await,
        Err(Rejection::Expired.into())
    );
    session
        .execute(&create_order(1))
        .await
        .unwrap()
        .get_order_result()
        .unwrap();
    let duplicate = session
        .execute(&create_order(1))
        .await
        .unwrap()
        .get_order_result();
    assert_eq!(
        duplicate,
        Err(Rejection::Book(RejectReason::DuplicateClientOrderId).into())
    );

    client.close().await;
    assert_eq!(
        session.execute(&create_order(2)).await,
        Err(NotSent::Closed.into())
    );
}

#[tokio::test]
async fn timeout_leaves_the_outcome_unknown_and_the_request_completes_later() {
    let mut fixture = Fixture::start(|_| {});
    let client = connect_with_backlog(&fixture, 1);
    let session = client
        .open_session(SessionId(1), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    fixture.servers[..2].fill_with(|| None);

    let mut pending = session.submit(&create_order(1)).unwrap();
    let timeout = Duration::from_millis(200);
    let expected = Error::OutcomeUnknown {
        number: RequestNumber(1),
        cause: UnknownCause::Timeout(timeout),
    };
    assert_eq!(pending.wait(timeout).await, Err(expected));
    assert_eq!(
        session.execute(&create_order(2)).await,
        Err(NotSent::Submit(SubmitError::BacklogFull(1)).into())
    );
    let statuses = query_status(&Endpoints::from_config(&fixture.config), TIMEOUT);
    assert_eq!(
        statuses.iter().map(Result::is_ok).collect::<Vec<_>>(),
        [false, false, true, true]
    );

    fixture.servers[0] = Some(fixture.start_server(0, |_| {}).unwrap());
    assert_eq!(pending.wait(TIMEOUT).await.unwrap().position.unwrap().0, 0);
}

#[tokio::test]
async fn result_that_the_application_did_not_receive_survives_a_restart() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    send_order(&session, Side::Buy).await;
    session.submit(&create_order(100)).unwrap().discard();
    drop(session.submit(&create_order(101)).unwrap());
    send_order(&session, Side::Buy).await;
    send_order(&session, Side::Buy).await;
    client.close().await;

    // The dropped request is number 3. Number 5 carried the acknowledgement of numbers 1 and 2.
    let (_client, session) = fixture.open_session().await;
    let recovered: Vec<_> = session
        .get_recovered()
        .iter()
        .map(|response| (response.number.0, response.position.unwrap().0))
        .collect();
    assert_eq!(recovered, [(3, 2), (4, 3), (5, 4)]);

    drop(session.submit(&create_order(102)).unwrap());
    send_order(&session, Side::Buy).await;
    assert_eq!(
        session
            .take_unclaimed()
            .iter()
            .map(|response| response.number.0)
            .collect::<Vec<_>>(),
        [6]
    );
}

#[tokio::test]
async fn second_process_displaces_the_first_which_can_take_the_session_back() {
    let fixture = Fixture::start(|_| {});
    let (first_client, first) = fixture.open_session().await;
    let (_second_client, second) = fixture.open_session().await;
    let error = first.execute(&create_order(1)).await.unwrap_err();
    let Error::OutcomeUnknown {
        cause: UnknownCause::SessionFailed(cause),
        ..
    } = error
    else {
        panic!("{error}")
    };
    assert_eq!(
        first.execute(&create_order(1)).await,
        Err(NotSent::SessionFailed(cause).into())
    );
    assert_eq!(send_order(&second, Side::Buy).await.position.unwrap().0, 0);

    let reopened = first_client
        .open_session(SessionId(1), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    assert_eq!(
        send_order(&reopened, Side::Buy).await.number,
        RequestNumber(2)
    );
}

#[tokio::test]
async fn receipt_from_real_replicas_verifies() {
    let fixture = Fixture::start(|_| {});
    let (_client, session) = fixture.open_session().await;
    let options = RequestOptions {
        needs_receipt: true,
        ..RequestOptions::default()
    };
    let response = session
        .submit_with(&create_order(1), options)
        .unwrap()
        .wait(TIMEOUT)
        .await
        .unwrap();
    let receipt = response.receipt.unwrap();
    let verified = receipt.verify(&fixture.config.cluster).unwrap();
    assert_eq!(verified.request.number, response.number);
    assert!(verified.is_operation_proven);
}

#[tokio::test]
async fn unregistered_key_is_rejected() {
    let fixture = Fixture::start(|_| {});
    let (key, options) = (
        Arc::new(SecretKey::from_seed(&[9; 32])),
        Options {
            request_timeout: TIMEOUT,
            ..Options::default()
        },
    );
    let client = Client::connect(
        Endpoints::from_config(&fixture.config),
        ClientId(0),
        key,
        options,
    )
    .unwrap();
    let error = client
        .open_session(SessionId(1), Acknowledgement::OnDelivery)
        .await
        .err();
    assert_eq!(
        error,
        Some(Rejection::Session(SessionError::UnknownClient).into())
    );
}

#[tokio::test]
async fn closed_session_completes_its_requests_and_its_id_opens_anew() {
    let fixture = Fixture::start(|_| {});
    let (client, session) = fixture.open_session().await;
    let pending = session.submit(&create_order(1)).unwrap();
    for _ in 0..2 {
        session.close().await.unwrap();
    }
    pending.await.unwrap().get_order_result().unwrap();
    let expected = NotSent::SessionFailed(SessionError::Closed);
    assert_eq!(
        session.submit(&create_order(2)).err(),
        Some(expected.into())
    );

    let reopened = client
        .open_session(session.get_id(), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    assert_eq!(reopened.get_recovered(), []);
    let response = reopened.execute(&create_order(2)).await.unwrap();
    assert_eq!(response.number, RequestNumber(2));
}

#[tokio::test]
async fn key_of_small_order_is_not_sent_for_registration() {
    let fixture = Fixture::start(|_| {});
    let (_client, session) = fixture.open_session().await;
    let key = PublicKey {
        signing: [0; 32],
        exchange: [9; 32],
    };
    let operation = AdminOperation::RegisterClient {
        client: ClientId(1_000_001),
        key,
    };
    assert_eq!(
        session.submit(&operation).err(),
        Some(NotSent::WeakKey.into())
    );
}

#[tokio::test]
async fn refusal_by_the_primary_is_named_at_once_and_in_the_timeout() {
    let fixture = Fixture::start(|_| {});
    set_client_quota(&fixture, Resource::LogBytesPerSecond, 32 << 10).await;

    let (client, session) = fixture.open_session().await;
    send_order(&session, Side::Buy).await;
    assert_eq!(client.get_overload(), None);

    // About 30 s of the quota.
    let mut pendings =
        Vec::from_iter((0..4000).map(|_| session.submit(&RawOperation(&[0; 250])).unwrap()));
    wait_until("the refusal is reported", || {
        client.get_overload() == Some(Overload::LogQuota)
    });
    let timeout = Duration::from_secs(1);
    let error = pendings.pop().unwrap().wait(timeout).await.unwrap_err();
    let expected_cause = UnknownCause::Overload {
        timeout,
        cause: Overload::LogQuota,
    };
    assert!(
        matches!(&error, Error::OutcomeUnknown { cause, .. } if *cause == expected_cause),
        "{error}"
    );
    assert!(error.to_string().contains("log_bytes_per_second"));
}

#[tokio::test]
async fn request_that_cannot_be_sent_is_refused_before_it_waits_for_a_lookup() {
    use kestrel_book::{ClientTag, OrderLabels, TaggedOperation};

    let fixture = Fixture::start(|_| {});
    let (_predecessor, session) = fixture.open_session().await;
    session.execute(&create_order(1)).await.unwrap();
    let (_client, session) = fixture.open_session().await;
    let tag = format!("11={}\x01", "a".repeat(OrderLabels::BYTES_MAX));
    let request = TaggedOperation {
        term: 0,
        operation: create_order(2),
        replaces_as_post_only: false,
        tag: ClientTag::new(tag.as_bytes()).unwrap(),
    };

    let result = session.submit_labeled(request, false, RequestOptions::default());
    assert!(matches!(result, Err(Error::NotSent(NotSent::Labels(_)))));
    let response = session.execute(&create_order(2)).await.unwrap();
    assert_eq!(response.number, RequestNumber(2));
}

/// Sets a quota of client 0 with the key of its firm.
async fn set_client_quota(
    fixture: &Fixture,
    resource: kestrel_protocol::quota::Resource,
    value: u64,
) {
    let firm = ReplicaId(0);
    let firm_key = fixture
        .directory
        .load_firm_key(&fixture.config, firm)
        .unwrap();
    let endpoints = Endpoints::from_config(&fixture.config);
    let firm_client = Client::connect(
        endpoints,
        ClientId::from_firm(firm),
        Arc::new(firm_key),
        Options::default(),
    )
    .unwrap();
    let firm_session = firm_client
        .open_session(SessionId(1), Acknowledgement::OnDelivery)
        .await
        .unwrap();
    let set_quota = AdminOperation::SetClientQuota {
        client: ClientId(0),
        resource,
        value,
    };
    firm_session.execute(&set_quota).await.unwrap();
}
