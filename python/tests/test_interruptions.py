"""A signal or a canceled task ends only the wait."""

import asyncio
import copy
import signal
from collections.abc import Callable, Iterator
from contextlib import closing, contextmanager, suppress
from contextvars import Context
from decimal import Decimal
from pathlib import Path
from types import CodeType, FrameType
from unittest import mock

import kestrel
import pytest
from cluster import TIMEOUT_SECONDS, Cluster
from kestrel import Client, NewOrder, Session, aio

ORDER_COUNT = 3000
SESSION_WINDOW = 4096
SIGNAL_INTERVAL_SECONDS = 0.0003
PACKAGE_DIRECTORY = str(Path(kestrel.__file__).parent)

# The default method of pytest-timeout needs SIGALRM.
pytestmark = pytest.mark.timeout(method="thread")


class Interruption(BaseException):
    """Takes the role of `KeyboardInterrupt`, which would end pytest."""


@contextmanager
def interrupt_calls(caller: CodeType | None = None) -> Iterator[None]:
    """Raise `Interruption` from a periodic signal, whenever `caller` or a call of the package is on the stack."""
    interruption_count = 0

    def handle_signal(_: int, frame: FrameType | None) -> None:
        nonlocal interruption_count
        while frame is not None:
            if frame.f_code is caller or frame.f_code.co_filename.startswith(PACKAGE_DIRECTORY):
                interruption_count += 1
                raise Interruption
            frame = frame.f_back

    previous_handler = signal.signal(signal.SIGALRM, handle_signal)
    signal.setitimer(signal.ITIMER_REAL, SIGNAL_INTERVAL_SECONDS, SIGNAL_INTERVAL_SECONDS)
    try:
        yield
    finally:
        signal.setitimer(signal.ITIMER_REAL, 0)
        signal.signal(signal.SIGALRM, previous_handler)
    assert interruption_count > 0


def enter_bids(session: Session, symbol: str) -> None:
    for pending in [session.submit(NewOrder(symbol, "buy", 1, price + 1)) for price in range(ORDER_COUNT)]:
        pending.wait()


def create_fills(client: Client, session: Session, rival: Session, symbol: str) -> str:
    """Return the cursor before `ORDER_COUNT` fills, whose prices descend to 1."""
    with client.subscribe("executions") as stream:
        cursor = stream.get_resume_cursor()
    enter_bids(session, symbol)
    rival.execute(NewOrder(symbol, "sell", ORDER_COUNT, 1))
    return cursor


def list_fill_prices(events: list[kestrel.Event], symbol: str) -> list[Decimal]:
    return [event.price for event in events if isinstance(event, kestrel.Execution) and event.symbol == symbol]


def test_signals_lose_no_update(client: Client, session: Session, rival: Session, symbol: str) -> None:
    stream = client.subscribe("executions", create_fills(client, session, rival, symbol))
    events: list[kestrel.Event] = []
    with interrupt_calls():
        while list_fill_prices(events[-1:], symbol) != [1]:
            with suppress(Interruption):
                update = stream.read_update()
                assert update is not None
                events += update.events

    assert list_fill_prices(events, symbol) == list(range(ORDER_COUNT, 0, -1))


def test_signals_lose_no_event_of_an_iteration(client: Client, session: Session, rival: Session, symbol: str) -> None:
    stream = client.subscribe("executions", create_fills(client, session, rival, symbol))
    events: list[kestrel.Event] = []
    with interrupt_calls():
        while list_fill_prices(events[-1:], symbol) != [1]:
            with suppress(Interruption):
                events.append(next(stream))
                assert stream.get_resume_cursor() == events[-1].resume_cursor

    assert list_fill_prices(events, symbol) == list(range(ORDER_COUNT, 0, -1))


def read_with_loop(stream: kestrel.Stream, events: list[kestrel.Event]) -> None:
    for event in stream:
        events.append(event)
        break


def read_with_next(stream: kestrel.Stream, events: list[kestrel.Event]) -> None:
    events.append(next(stream))


@pytest.mark.parametrize("read_event", [read_with_loop, read_with_next])
def test_signals_in_the_callers_frame_lose_no_event(
    client: Client, session: Session, rival: Session, symbol: str, read_event: Callable[..., None]
) -> None:
    stream = client.subscribe("executions", create_fills(client, session, rival, symbol))
    events: list[kestrel.Event] = []
    with interrupt_calls(read_event.__code__):
        while list_fill_prices(events[-1:], symbol) != [1]:
            with suppress(Interruption):
                read_event(stream, events)

    assert list_fill_prices(events, symbol) == list(range(ORDER_COUNT, 0, -1))


def test_event_that_the_caller_discards_is_not_repeated(
    client: Client, session: Session, rival: Session, symbol: str
) -> None:
    stream = client.subscribe("executions", create_fills(client, session, rival, symbol))
    while not list_fill_prices([next(stream)], symbol):
        pass
    next(stream)
    with pytest.raises(TypeError):
        vars(next(stream))

    assert list_fill_prices([copy.deepcopy(next(stream))], symbol) == [ORDER_COUNT - 3]


def test_signals_lose_no_event_under_asyncio(
    cluster: Cluster, client: Client, session: Session, rival: Session, symbol: str
) -> None:
    cursor = create_fills(client, session, rival, symbol)
    events: list[kestrel.Event] = []

    async def read_events() -> None:
        async with await aio.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS) as reader:
            stream = await reader.subscribe("executions", cursor)
            with interrupt_calls():
                while list_fill_prices(events[-1:], symbol) != [1]:
                    with suppress(Interruption):
                        events.append(await anext(stream))

    asyncio.run(read_events())
    assert list_fill_prices(events, symbol) == list(range(ORDER_COUNT, 0, -1))


def test_signals_lose_no_depth_update(session: Session, symbol: str) -> None:
    feed = session.join_depth(symbol)
    enter_bids(session, symbol)
    changes: list[tuple[kestrel.Side, kestrel.DepthLevel]] = []
    with interrupt_calls():
        while not changes or changes[-1][1].price < ORDER_COUNT:
            with suppress(Interruption):
                changes += feed.read_updates()

    assert [level.price for _, level in changes] == list(range(1, ORDER_COUNT + 1))
    assert feed.list_levels("buy") == [level for _, level in reversed(changes)]


def test_each_result_is_returned_or_unclaimed_exactly_once(session: Session, symbol: str) -> None:
    first_number = session.get_next_number()
    order = NewOrder(symbol, "buy", 1, 1)
    requests = [session.submit(order) for _ in range(ORDER_COUNT)]
    results: list[kestrel.OrderResult | kestrel.Response] = [session.execute(order)]
    with interrupt_calls():
        while requests:
            with suppress(Interruption):
                results.append(requests.pop().wait())
                if len(requests) % 10 == 0:
                    results += session.take_unclaimed()
                    results.append(session.execute(order))
    results += [session.execute(order), *session.take_unclaimed()]

    assert sorted(result.number for result in results) == list(range(first_number, session.get_next_number()))


def test_unclaimed_result_has_its_receipt(session: Session, symbol: str) -> None:
    session.submit(NewOrder(symbol, "buy", 1, 1), needs_receipt=True)
    session.list_orders()
    (response,) = session.take_unclaimed()
    assert response.receipt


def test_canceled_mass_cancel_finishes_and_canceled_reads_do_not_fill_the_window(
    cluster: Cluster, session_id: int, symbol: str
) -> None:
    async def run_test() -> None:
        async with await aio.connect(cluster.directory, 2, request_timeout=TIMEOUT_SECONDS) as client:
            session = await client.open_session(session_id)
            order = NewOrder(symbol, "buy", 1, 1)
            await asyncio.gather(*(session.execute(order) for _ in range(ORDER_COUNT)))
            calls = [session.cancel_orders(), session.list_orders(), session.get_depth(symbol)]
            tasks = [asyncio.create_task(call) for call in calls]
            with cluster.pause_replicas():
                await asyncio.sleep(0)
                for task in tasks:
                    task.cancel()
                await asyncio.wait(tasks)

            async with asyncio.timeout(TIMEOUT_SECONDS):
                while (await session.get_depth(symbol)).bids:
                    pass
            await asyncio.gather(*(session.execute(order) for _ in range(SESSION_WINDOW)))
            assert session.take_unclaimed() == []

    asyncio.run(run_test())


def test_busy_depth_feed_lets_other_tasks_run(cluster: Cluster, session_id: int, symbol: str) -> None:
    async def run_test() -> None:
        async with await aio.connect(cluster.directory, 2, request_timeout=TIMEOUT_SECONDS) as client:
            session = await client.open_session(session_id)
            feed = await session.join_depth(symbol)
            await session.execute(NewOrder(symbol, "buy", 1, 1))
            await asyncio.sleep(0.5)
            other_task = asyncio.create_task(asyncio.Lock().acquire())
            assert await feed.read_updates()
            assert other_task.done()

    asyncio.run(run_test())


@pytest.mark.parametrize("is_scheduled", [False, True])
def test_task_resumes_once_after_an_exception_inside_call_soon(
    cluster: Cluster, session_id: int, is_scheduled: bool
) -> None:
    async def run_test() -> None:
        loop = asyncio.get_running_loop()
        async with await aio.connect(cluster.directory, 2, request_timeout=TIMEOUT_SECONDS) as client:
            session = await client.open_session(session_id)
            interrupted = asyncio.Event()

            def interrupt_once(callback: Callable[..., object], *arguments: object, context: Context) -> None:
                patch.stop()
                if is_scheduled:
                    loop.call_soon(callback, *arguments, context=context)
                interrupted.set()
                raise Interruption

            patch = mock.patch.object(loop, "call_soon", interrupt_once)
            with cluster.pause_replicas():
                task = asyncio.create_task(session.get_market_status())
                await asyncio.sleep(0)
                patch.start()
            await interrupted.wait()
            await asyncio.wait([task], timeout=TIMEOUT_SECONDS)
            assert task.result() == await session.get_market_status()

    errors: list[object] = []
    # `asyncio.run` would wait for an unscheduled task for ever.
    with closing(asyncio.new_event_loop()) as loop:
        loop.set_exception_handler(lambda _, context: errors.append(type(context.get("exception"))))
        loop.run_until_complete(run_test())
    assert errors == [Interruption]
