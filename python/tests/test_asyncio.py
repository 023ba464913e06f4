import asyncio
import gc
from decimal import Decimal
from pathlib import Path

import kestrel
import pytest
from cluster import TIMEOUT_SECONDS, Cluster
from kestrel import Cancel, NewOrder, aio


async def connect_client(cluster: Cluster, client_id: int) -> aio.Client:
    return await aio.connect(cluster.directory, client_id, request_timeout=TIMEOUT_SECONDS)


def count_descriptors() -> int:
    gc.collect()
    return len(list(Path("/proc/self/fd").iterdir()))


def test_tasks_trade_while_a_stream_is_read(cluster: Cluster, session_id: int, symbol: str) -> None:
    async def sum_fills(stream: aio.Stream) -> int:
        total = 0
        async for event in stream:
            assert isinstance(event, kestrel.Execution)
            total += event.quantity
            if total == 1000:
                stream.close()
        return total

    async def run_test() -> None:
        async with await connect_client(cluster, 0) as client:
            session = await client.open_session(session_id)
            reader = asyncio.create_task(sum_fills(await client.subscribe("executions")))
            await session.submit(NewOrder(symbol, "sell", 501, Decimal("3.5")))
            results = await asyncio.gather(*(session.execute(NewOrder(symbol, "buy", 1, 4)) for _ in range(500)))

            assert [result.filled_quantity for result in results] == [1] * 500
            assert await reader == 1000
            assert (await session.get_depth(symbol)).asks == [kestrel.DepthLevel(Decimal("3.5"), 1, 1)]
            assert [order.cumulative_quantity for order in await session.list_orders()] == [500]
            assert await session.cancel_orders() == 1
            with pytest.raises(kestrel.RejectedError):
                await session.execute(Cancel(1))
            await session.close()

    asyncio.run(run_test())


def test_canceled_waits_lose_nothing(cluster: Cluster, session_id: int, symbol: str) -> None:
    async def run_test() -> None:
        async with await connect_client(cluster, 1) as client:
            session = await client.open_session(session_id)
            stream = await client.subscribe("executions")
            with cluster.pause_replicas():
                pending = session.submit(NewOrder(symbol, "sell", 7, 1))
                for wait in (pending.wait(), session.execute(NewOrder(symbol, "buy", 2, 1)), anext(stream)):
                    with pytest.raises(TimeoutError):
                        await asyncio.wait_for(wait, 0.1)
                with pytest.raises(kestrel.OutcomeUnknownError):
                    await pending.wait(0.1)

            assert (await pending).open_quantity == 7
            assert isinstance(await anext(stream), kestrel.Execution)
            await session.list_orders()
            (response,) = session.take_unclaimed()
            assert response.quantities == kestrel.Quantities(2, 0, 0, 2)

    asyncio.run(run_test())


def test_client_outlives_event_loops_without_leaking_descriptors(cluster: Cluster, session_id: int) -> None:
    client = asyncio.run(connect_client(cluster, 2))
    session = asyncio.run(client.open_session(session_id))
    initial_count = count_descriptors()

    for _ in range(30):
        assert asyncio.run(session.list_orders()) == []
    assert count_descriptors() < initial_count + 10
    asyncio.run(client.close())
