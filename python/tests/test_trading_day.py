import asyncio
import csv
import subprocess
import sys
from collections.abc import Iterable, Iterator
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from itertools import islice
from pathlib import Path
from typing import TypeVar

import kestrel
import pytest
from cluster import TIMEOUT_SECONDS, Cluster
from kestrel import Cancel, Client, DepthLevel, NewOrder, Replace, Session

_T = TypeVar("_T")
# In a development cluster, client `n` belongs to firm `n % 7`.
DROP_COPY_CLIENT = 7


def select_events(events: Iterable[object], event_class: type[_T]) -> Iterator[_T]:
    return (event for event in events if isinstance(event, event_class))


def read_rows(path: Path) -> list[dict[str, str]]:
    with path.open(newline="") as file:
        return list(csv.DictReader(file))


def test_development_cluster_is_open_until_midnight(session: Session) -> None:
    status = session.get_market_status()
    assert (status.is_open, status.is_halted) == (True, False)
    assert status.closes_at == datetime.combine(status.trading_date + timedelta(days=1), datetime.min.time(), UTC)


def test_time_in_force_is_listed_as_it_was_given(session: Session, symbol: str) -> None:
    values = ["gtd:2100-01-04", "gtt:2100-01-04T15:00:00Z", "gtc"]
    for time_in_force in values:
        session.execute(NewOrder(symbol, "sell", 1, 1, time_in_force=time_in_force, is_short_sale=True))

    assert [(order.time_in_force, order.is_short_sale) for order in session.list_orders()] == [
        (value, True) for value in values
    ]


def test_order_expires(client: Client, session: Session, symbol: str) -> None:
    stream = client.subscribe("executions")
    expiry = datetime.now(UTC) + timedelta(seconds=5)
    session.execute(NewOrder(symbol, "buy", 3, 1, time_in_force=f"gtt:{expiry.isoformat()}"))

    event = next(event for event in select_events(stream, kestrel.Cancellation) if event.symbol == symbol)
    assert (event.reason, event.canceled_quantity) == ("expired", 3)
    assert event.timestamp >= expiry


def test_kill_switch_cancels_and_refuses_until_released(client: Client, session: Session, symbol: str) -> None:
    stream = client.subscribe("executions")
    order = NewOrder(symbol, "buy", 1, 1)
    session.execute(order)
    session.set_kill_switch(True)

    with pytest.raises(kestrel.RejectedError) as raised:
        session.execute(order)
    assert raised.value.reason == "kill_switch"
    assert session.list_orders() == []
    event = next(select_events(stream, kestrel.KillSwitch))
    assert (event.session, event.is_engaged) == (session.get_id(), True)

    session.set_kill_switch(False)
    session.execute(order)


def test_orders_of_a_dead_process_are_canceled_and_others_stay(
    cluster: Cluster, client: Client, session: Session, symbol: str
) -> None:
    stream = client.subscribe("executions")
    for session_id in (11, 12):
        client.arm_cancel_on_disconnect(session_id, 10)
        client.open_session(session_id).execute(NewOrder(symbol, "buy", 1, 1))
    client.disarm_cancel_on_disconnect(12)
    with pytest.raises(ValueError, match="already armed"):
        client.arm_cancel_on_disconnect(11, 10)

    program = f"""
import os, kestrel
client = kestrel.connect({str(cluster.directory)!r}, 0, request_timeout={TIMEOUT_SECONDS})
client.arm_cancel_on_disconnect(13, 14)
client.open_session(13).execute(kestrel.NewOrder({symbol!r}, "buy", 1, 1))
os._exit(0)
"""
    subprocess.run([sys.executable, "-c", program], check=True)

    event = next(event for event in select_events(stream, kestrel.Cancellation) if event.symbol == symbol)
    assert (event.session, event.reason) == (13, "disconnect")
    assert [len(session.list_orders(session_id)) for session_id in (11, 12, 13)] == [1, 1, 0]
    client.disarm_cancel_on_disconnect(11, cancels_orders=True)
    assert session.list_orders(11) == []


def test_depth_feed_has_all_levels_and_follows_changes(session: Session, symbol: str) -> None:
    for price in range(1, 41):
        session.execute(NewOrder(symbol, "buy", price, price))
    feed = session.join_depth(symbol)
    assert feed.list_levels("buy") == [DepthLevel(Decimal(price), price, 1) for price in range(40, 0, -1)]
    assert feed.read_updates(0.1) == []

    sale = session.execute(NewOrder(symbol, "sell", 45, 40))
    assert feed.read_updates() == [("buy", DepthLevel(Decimal(40), 0, 0)), ("sell", DepthLevel(Decimal(40), 5, 1))]
    assert (feed.get_position(), feed.list_levels("buy")[0].price) == (sale.position, Decimal(39))


def test_asyncio_has_the_same_controls(cluster: Cluster, session_id: int, symbol: str) -> None:
    async def run_test() -> None:
        async with await kestrel.aio.connect(cluster.directory, 2, request_timeout=TIMEOUT_SECONDS) as client:
            session = await client.open_session(session_id)
            assert (await session.get_market_status()).is_open
            await client.arm_cancel_on_disconnect(session_id, 1)
            await session.execute(NewOrder(symbol, "buy", 1, 1))
            feed = await session.join_depth(symbol)
            await client.disarm_cancel_on_disconnect(session_id, cancels_orders=True)
            assert await feed.read_updates() == [("buy", DepthLevel(Decimal(1), 0, 0))]

            await session.set_kill_switch(True, covers_client=True)
            with pytest.raises(kestrel.RejectedError, match="kill switch"):
                await (await client.open_session(2)).execute(NewOrder(symbol, "buy", 1, 1))

    asyncio.run(run_test())


def test_drop_copy_reads_an_order_of_an_armed_session(
    cluster: Cluster, client: Client, session: Session, symbol: str
) -> None:
    cluster.run_command("firm", "drop-copy", DROP_COPY_CLIENT, "--firm", 0)
    with kestrel.connect(cluster.directory, DROP_COPY_CLIENT, request_timeout=TIMEOUT_SECONDS) as observer:
        copies = observer.subscribe("executions")
        order = NewOrder(symbol, "sell", 1, Decimal(2), client_order_id=1)
        client.arm_cancel_on_disconnect(session.get_id())
        session.execute(order)
        client.disarm_cancel_on_disconnect(session.get_id(), cancels_orders=True)
        changes = (copy.change for copy in select_events(copies, kestrel.DropCopy))
        request = next(select_events(changes, kestrel.CopiedRequest))
    assert request.operation == order


def test_fill_agrees_between_streams_drop_copy_and_export(
    cluster: Cluster, client: Client, session: Session, rival: Session, symbol: str, tmp_path: Path
) -> None:
    cluster.run_command("firm", "drop-copy", DROP_COPY_CLIENT, "--firm", 0)
    with kestrel.connect(cluster.directory, DROP_COPY_CLIENT, request_timeout=TIMEOUT_SECONDS) as observer:
        copies, trades = observer.subscribe("executions"), client.subscribe("trades")
        sale = NewOrder(symbol, "sell", 9, Decimal("2.5"), is_short_sale=True, cl_ord_id="a1", account="X")
        requests: list[kestrel.Operation] = [
            replace(sale, client_order_id=1),
            Replace(1, 8, Decimal("2.5"), client_order_id=2, cl_ord_id="a2", account="X"),
            Cancel(2, client_order_id=3),
        ]
        session.execute(requests[0])
        session.execute(requests[1])
        rival.execute(NewOrder(symbol, "buy", 4, 3))
        session.execute(requests[2])

        changes = [copy.change for copy in islice(select_events(copies, kestrel.DropCopy), 4)]
        trade = next(trade for trade in select_events(trades, kestrel.Trade) if trade.symbol == symbol)

    assert [request.operation for request in select_events(changes, kestrel.CopiedRequest)] == requests
    (fill,) = select_events(changes, kestrel.Execution)
    assert (fill.trade_id, fill.is_short_sale) == (trade.trade_id, True)

    log, trades_file, positions_file = tmp_path / "log", tmp_path / "trades", tmp_path / "positions"
    selection: list[str | Path] = ["--firm", "0", "--symbol", symbol]
    cluster.run_command("audit", "export", "--replica", 0, "--log", log, "--trades", trades_file, *selection)
    cluster.run_command("audit", "extract", "--log", log, "--positions", positions_file, *selection)
    files: list[str | Path] = ["--log", log, "--trades", trades_file, "--positions", positions_file]
    assert "The positions file matches the log: 1 row." in cluster.run_command("audit", "verify", *files, *selection)

    (row,) = read_rows(trades_file)
    assert (row["trade_id"], row["maker_cl_ord_id"], row["short_sale"]) == (trade.trade_id, "a2", "short")
    (row,) = read_rows(positions_file)
    assert (row["account"], row["net_quantity"], row["sold_value"]) == ("X", "-4", "10.0000")
