import threading
import time
from collections.abc import Iterable, Iterator
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from itertools import islice
from pathlib import Path

import kestrel
import pytest
from cluster import CLIENT_COUNT, REPLICA_COUNT, TIMEOUT_SECONDS, Cluster, start_cluster
from kestrel import Client, Event, NewOrder, Session

_client_ids = iter(range(2, CLIENT_COUNT))


@pytest.fixture
def client(cluster: Cluster) -> Iterator[Client]:
    """A key without history, because a subscription at `latest` may begin with recent events."""
    with kestrel.connect(cluster.directory, next(_client_ids), request_timeout=TIMEOUT_SECONDS) as client:
        yield client


def take_events(stream: Iterable[Event], event_count: int) -> list[Event]:
    return list(islice(stream, event_count))


def test_each_topic_has_its_typed_events(client: Client, session: Session, rival: Session, symbol: str) -> None:
    executions, trades, depth = client.subscribe("executions"), client.subscribe("trades"), client.subscribe("depth")
    offer = session.execute(NewOrder(symbol, "sell", 10, Decimal("1.25")))
    purchase = rival.execute(NewOrder(symbol, "buy", 4, 2))
    session.cancel_orders()

    fill, cancellation = take_events(executions, 2)
    assert isinstance(fill, kestrel.Execution)
    assert (fill.position, fill.client_order_id, fill.liquidity) == (purchase.position, offer.client_order_id, "maker")
    assert (fill.side, fill.price, fill.quantity, fill.leaves_quantity) == ("sell", Decimal("1.25"), 4, 6)
    assert abs(fill.timestamp - datetime.now(UTC)) < timedelta(minutes=5)
    assert isinstance(cancellation, kestrel.Cancellation)
    assert (cancellation.canceled_quantity, cancellation.reason) == (6, "mass_cancel")

    trade = next(event for event in trades if isinstance(event, kestrel.Trade))
    assert (trade.symbol, trade.taker_side, trade.price, trade.quantity) == (symbol, "buy", Decimal("1.25"), 4)
    updates = (event for event in depth if isinstance(event, kestrel.DepthUpdate))
    assert [update.level.quantity for update in islice(updates, 3)] == [10, 6, 0]


def test_cursor_resumes_within_an_update(client: Client, session: Session, rival: Session, symbol: str) -> None:
    for _ in range(5):
        session.execute(NewOrder(symbol, "sell", 1, 1))
    with client.subscribe("executions") as stream:
        start = stream.get_resume_cursor()
        rival.execute(NewOrder(symbol, "buy", 5, 1))
        first_events = take_events(stream, 2)
        cursor = stream.get_resume_cursor()
        update = stream.read_update()

    assert update is not None
    assert cursor == first_events[-1].resume_cursor
    assert take_events(client.subscribe("executions", cursor), 3) == update.events
    assert take_events(client.subscribe("executions", start), 5) == first_events + update.events
    assert first_events[0] in client.subscribe("executions", "earliest")


def test_event_without_a_class_is_delivered(client: Client, session: Session, symbol: str) -> None:
    stream = client.subscribe("executions")
    session.execute(NewOrder(symbol, "sell", 1, 1, cl_ord_id="a1"))

    event = next(stream)
    assert isinstance(event, kestrel.OtherEvent)
    assert (event.kind, event.content["session"]) == ("order_update", session.get_id())


def test_read_returns_events_or_times_out(cluster: Cluster, client: Client, session: Session) -> None:
    stream = client.subscribe("executions")
    with cluster.pause_replicas():
        assert stream.read_update(0.2) is None

    start = stream.get_resume_cursor()
    session.list_orders()
    while stream.get_resume_cursor() == start or stream.get_timestamp() is None:
        assert stream.read_update(0.2) is None

    session.set_kill_switch(True)
    update = stream.read_update(TIMEOUT_SECONDS)
    assert update is not None
    assert [type(event) for event in update.events] == [kestrel.KillSwitch]


def test_close_ends_a_waiting_iteration(client: Client) -> None:
    stream = client.subscribe("executions")
    threading.Timer(0.2, stream.close).start()
    assert list(stream) == []
    assert stream.read_update() is None


def test_closed_client_fails_its_streams(client: Client) -> None:
    stream = client.subscribe("executions")
    client.close()
    with pytest.raises(kestrel.StreamError, match="closed"):
        next(stream)


def test_invalid_topic_and_start_are_refused(client: Client) -> None:
    with pytest.raises(ValueError, match="expected executions, trades or depth"):
        client.subscribe("fills")  # type: ignore[arg-type]
    with pytest.raises(ValueError, match="invalid start"):
        client.subscribe("trades", "now")


def test_stream_resumes_at_the_cursor_of_its_expiry(tmp_path: Path) -> None:
    with (
        start_cluster(tmp_path, "stream_bytes_max = 1048576\n") as cluster,
        kestrel.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS) as client,
    ):
        # The executions of one sweep overflow the event file, so the retained ones begin within its batch.
        session = client.open_session(1)
        quantities = [index * 7919 % 9973 + 1 for index in range(100_000)]
        for pending in [session.submit(NewOrder("ACME", "sell", quantity, 1)) for quantity in quantities]:
            pending.wait()
        session.execute(NewOrder("ACME", "buy", sum(quantities), 1))

        cursor = "1:0"
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while True:
            with client.subscribe("executions", cursor) as stream:
                try:
                    event = next(stream)
                except kestrel.StreamError as error:
                    resume_cursor = error.resume_cursor
                else:
                    if cursor != "1:0":
                        break
                    # The replicas reply to the sweep before they discard its first executions.
                    assert isinstance(event, kestrel.Execution)
                    assert event.quantity == quantities[0]
                    assert time.monotonic() < deadline, "the first execution never expired"
                    continue
            assert resume_cursor is not None
            assert resume_cursor != cursor
            cursor = resume_cursor
        assert not cursor.endswith(":0")


def test_drop_copy_shows_that_a_replace_is_post_only(cluster: Cluster, rival: Session, symbol: str) -> None:
    # The firms take the client ids in turn, and `rival` is client 1.
    copy_id = 1 + 2 * REPLICA_COUNT
    cluster.run_command("firm", "drop-copy", copy_id, "--firm", 1)
    with kestrel.connect(cluster.directory, copy_id, request_timeout=TIMEOUT_SECONDS) as reader:
        copies = reader.subscribe("executions")
        order = rival.execute(NewOrder(symbol, "buy", 1, 1, cl_ord_id="first"))
        rival.execute(kestrel.Replace(order.client_order_id, 2, 2, is_post_only=True, cl_ord_id="second"))

        changes = (copy.change for copy in copies if isinstance(copy, kestrel.DropCopy))
        operations = (change.operation for change in changes if isinstance(change, kestrel.CopiedRequest))
        assert next(operation for operation in operations if isinstance(operation, kestrel.Replace)).is_post_only
