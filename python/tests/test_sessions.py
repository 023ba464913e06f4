import os
import signal
import threading
from datetime import timedelta
from pathlib import Path

import kestrel
import pytest
from cluster import TIMEOUT_SECONDS, Cluster, wait_until
from kestrel import Cancel, Client, NewOrder, Session


def collect_unclaimed(session: Session) -> list[kestrel.Response]:
    responses: list[kestrel.Response] = []

    def has_responses() -> bool:
        responses.extend(session.take_unclaimed())
        return bool(responses)

    wait_until(has_responses)
    return responses


def test_resumed_session_recovers_results_and_shuts_out_its_predecessor(
    cluster: Cluster, client: Client, session_id: int, symbol: str
) -> None:
    session = client.open_session(session_id, acknowledgement="explicit")
    session.acknowledge(session.execute(NewOrder(symbol, "buy", 1, 1)).number)
    second = session.execute(NewOrder(symbol, "buy", 2, 1))
    with pytest.raises(kestrel.RejectedError):
        session.execute(Cancel(999))

    with kestrel.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS) as successor:
        accepted, rejected = successor.open_session(session_id).get_recovered()
    assert accepted == kestrel.Response(second.number, second.position, None, kestrel.Quantities(0, 2, 0, 0))
    assert (rejected.reject_reason, rejected.quantities) == ("unknown_order", None)

    with pytest.raises(kestrel.OutcomeUnknownError, match="another process"):
        session.execute(NewOrder(symbol, "buy", 3, 1))
    with pytest.raises(kestrel.NotSentError, match="another process"):
        session.execute(NewOrder(symbol, "buy", 3, 1))


def test_request_without_a_quorum_times_out_and_completes_once(cluster: Cluster, session: Session, symbol: str) -> None:
    with cluster.pause_replicas(3):
        pending = session.submit(NewOrder(symbol, "buy", 4, 1))
        with pytest.raises(kestrel.OutcomeUnknownError, match="no completion") as raised:
            pending.wait(0.5)
    assert raised.value.number == pending.number

    assert pending.wait().open_quantity == 4
    assert pending.wait(0) == pending.wait()
    assert len(session.list_orders()) == 1


def test_second_waiter_has_its_own_timeout(cluster: Cluster, session: Session, symbol: str) -> None:
    results = []
    with cluster.pause_replicas():
        pending = session.submit(NewOrder(symbol, "buy", 4, 1))
        waiter = threading.Thread(target=lambda: results.append(pending.wait()))
        waiter.start()
        for _ in range(3):
            with pytest.raises(kestrel.OutcomeUnknownError):
                pending.wait(0.1)
    waiter.join()
    assert results == [pending.wait()]


def test_signal_interrupts_a_call_and_its_result_is_unclaimed(cluster: Cluster, session: Session, symbol: str) -> None:
    # A background job of a shell inherits an ignored SIGINT, for which Python installs no handler.
    signal.signal(signal.SIGINT, signal.default_int_handler)

    number = session.get_next_number()
    with cluster.pause_replicas():
        threading.Timer(0.2, os.kill, (os.getpid(), signal.SIGINT)).start()
        with pytest.raises(KeyboardInterrupt):
            session.execute(NewOrder(symbol, "buy", 6, 1))

    (response,) = collect_unclaimed(session)
    assert (response.number, response.quantities) == (number, kestrel.Quantities(0, 6, 0, 0))


def test_voided_request_has_no_effect(cluster: Cluster, session: Session, symbol: str) -> None:
    with cluster.pause_replicas():
        # After this timeout the client only probes with the first request, so the second stays in this process.
        with pytest.raises(kestrel.OutcomeUnknownError):
            session.submit(Cancel(2)).wait(1)
        pending = session.submit(NewOrder(symbol, "buy", 1, 1))
        pending.void()

    with pytest.raises(kestrel.RejectedError) as raised:
        pending.wait()
    assert raised.value.reason == "voided"
    assert session.list_orders() == []


def test_closed_session_and_client_send_nothing(client: Client, session: Session, symbol: str) -> None:
    other_session = client.open_session(2)
    session.close()
    with pytest.raises(kestrel.NotSentError, match="session is closed"):
        session.submit(NewOrder(symbol, "buy", 1, 1))

    client.close()
    with pytest.raises(kestrel.NotSentError, match="client is closed"):
        other_session.submit(NewOrder(symbol, "buy", 1, 1))


@pytest.mark.filterwarnings("ignore:.*fork:DeprecationWarning")
def test_child_of_a_fork_gets_an_error(session: Session, symbol: str) -> None:
    child = os.fork()
    if child == 0:
        try:
            session.execute(NewOrder(symbol, "buy", 1, 1))
        except kestrel.NotSentError:
            os._exit(0)
        finally:
            os._exit(1)

    assert os.waitpid(child, 0)[1] == 0
    assert session.list_orders() == []


def test_missing_files_are_named(cluster: Cluster, tmp_path: Path) -> None:
    with pytest.raises(kestrel.ConfigurationError, match=r"cluster\.toml does not exist"):
        kestrel.connect(tmp_path, 0)
    with pytest.raises(kestrel.ConfigurationError, match=r"client-99\.key"):
        kestrel.connect(cluster.directory, 99)


def test_key_file_must_be_the_clients(cluster: Cluster) -> None:
    key_file = cluster.directory / "clients" / "client-2.key"
    with kestrel.connect(cluster.directory, 2, key_file=key_file, request_timeout=TIMEOUT_SECONDS) as client:
        assert client.open_session(1).list_orders() == []

    with kestrel.connect(cluster.directory, 3, key_file=key_file, request_timeout=1) as client:  # noqa: SIM117
        with pytest.raises(kestrel.NotSentError):
            client.open_session(1)


def test_requests_execute_once_through_the_loss_of_two_replicas(
    cluster: Cluster, session: Session, symbol: str
) -> None:
    requests = []
    for index in range(2000):
        requests.append(session.submit(NewOrder(symbol, "buy", 1, 1)))
        if index in (500, 1000):
            requests[-100].wait()
            cluster.kill_replica(min(cluster.replicas))

    positions = [pending.wait().position for pending in requests]
    assert positions == sorted(set(positions))
    assert session.get_depth(symbol).bids[0].order_count == 2000


def test_explicit_session_keeps_the_result_of_a_kill_switch(cluster: Cluster, session_id: int) -> None:
    with kestrel.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS) as client:
        session = client.open_session(session_id, acknowledgement="explicit")
        number = session.get_next_number()
        session.set_kill_switch(True)
        session.set_kill_switch(False)
        session.get_market_status()

    with kestrel.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS) as successor:
        assert successor.open_session(session_id).get_recovered()[0].number == number


def test_longest_expiry_is_accepted(session: Session, symbol: str) -> None:
    assert session.execute(NewOrder(symbol, "buy", 1, 1), expiry=timedelta.max).open_quantity == 1
