"""Measures the Python client's request rate, and what it adds to the Rust client's latency. It checks every result."""

import argparse
import asyncio
import json
import random
import statistics
import subprocess
import time
from collections import deque
from collections.abc import Iterator
from decimal import Decimal

import kestrel
from kestrel import Cancel, NewOrder, Operation, OrderResult, Replace

SESSION_ID = 9
SYMBOL_COUNT = 1000
# Below the cluster's `session_window`.
IN_FLIGHT_MAX = 2000
# The three clients take turns this often, so that a change of the machine's load affects all alike.
LATENCY_ORDER_COUNT = 10
LATENCY_ROUND_COUNT = 400
NANOSECONDS_PER_SECOND = 10**9

# An operation, and the quantity that it must leave resting.
Request = tuple[Operation, int]


def generate_requests() -> Iterator[Request]:
    """Yield orders on symbols with Zipf popularity. A quarter are replaced, and all are canceled."""
    generator = random.Random()
    weights = [1 / rank for rank in range(1, SYMBOL_COUNT + 1)]
    symbols = generator.choices([f"PY{index}" for index in range(SYMBOL_COUNT)], weights, k=4099)
    prices = [Decimal(generator.randrange(9000, 11000)) / 100 for _ in range(1021)]
    order_id = 0
    while True:
        order_id += 1
        quantity = 1 + order_id % 500
        symbol, price = symbols[order_id % len(symbols)], prices[order_id % len(prices)]
        yield NewOrder(symbol, "buy", quantity, price, client_order_id=order_id), quantity
        if order_id % 5 == 4:
            order_id += 1
            yield Replace(order_id - 1, quantity + 1, price, client_order_id=order_id), quantity + 1
        yield Cancel(order_id), 0


def check_result(result: OrderResult, expected_quantity: int) -> None:
    if result.open_quantity != expected_quantity:
        raise RuntimeError(f"expected open_quantity {expected_quantity}: {result}")


def format_latencies(latencies_ns: list[int]) -> str:
    percentiles = statistics.quantiles(latencies_ns, n=100)
    return f"p50 {percentiles[49] / 1e6:.3f} ms, p99 {percentiles[98] / 1e6:.3f} ms"


def measure_blocking_rate(directory: str, seconds: float) -> float:
    """Return the requests per second with `IN_FLIGHT_MAX` in flight."""
    with kestrel.connect(directory, 0) as client:
        session = client.open_session(SESSION_ID)
        session.cancel_orders()
        in_flight: deque[tuple[kestrel.Pending, int]] = deque()
        completed_count = 0
        end_time = time.monotonic() + seconds
        for operation, quantity in generate_requests():
            in_flight.append((session.submit(operation), quantity))
            if len(in_flight) >= IN_FLIGHT_MAX:
                pending, expected_quantity = in_flight.popleft()
                check_result(pending.wait(), expected_quantity)
                completed_count += 1
                if time.monotonic() >= end_time:
                    break
        return completed_count / seconds


async def measure_offered_rate(directory: str, seconds: float, rate: int) -> str:
    """Submit at a fixed rate whatever has completed, and time each request from its scheduled send."""
    async with await kestrel.aio.connect(directory, 0) as client:
        session = await client.open_session(SESSION_ID)
        await session.cancel_orders()
        request_count = int(seconds * rate)
        in_flight: asyncio.Queue[tuple[kestrel.aio.Pending, int, int]] = asyncio.Queue()
        latencies_ns = []

        async def collect_results() -> None:
            for _ in range(request_count):
                pending, expected_quantity, scheduled_ns = await in_flight.get()
                check_result(await pending, expected_quantity)
                latencies_ns.append(time.monotonic_ns() - scheduled_ns)

        collector = asyncio.create_task(collect_results())
        start_ns = time.monotonic_ns()
        for index, (operation, quantity) in zip(range(request_count), generate_requests(), strict=False):
            scheduled_ns = start_ns + index * NANOSECONDS_PER_SECOND // rate
            # The second condition lets the collector run while the submissions are behind their schedule.
            if (delay_ns := scheduled_ns - time.monotonic_ns()) > 0 or index % 256 == 0:
                await asyncio.sleep(delay_ns / NANOSECONDS_PER_SECOND)
            in_flight.put_nowait((session.submit(operation), quantity, scheduled_ns))
        await collector

        completed_rate = request_count * NANOSECONDS_PER_SECOND / (time.monotonic_ns() - start_ns)
        return f"{completed_rate:,.0f} requests/s, {format_latencies(latencies_ns)}"


def create_latency_order() -> NewOrder:
    return NewOrder("LATENCY", "buy", 1, Decimal("1.00"), time_in_force="ioc")


def measure_blocking_latency(session: kestrel.Session) -> list[int]:
    latencies_ns = []
    for _ in range(LATENCY_ORDER_COUNT):
        start_ns = time.monotonic_ns()
        check_result(session.execute(create_latency_order()), 0)
        latencies_ns.append(time.monotonic_ns() - start_ns)
    return latencies_ns


async def measure_asyncio_latency(session: kestrel.aio.Session) -> list[int]:
    latencies_ns = []
    for _ in range(LATENCY_ORDER_COUNT):
        start_ns = time.monotonic_ns()
        check_result(await session.execute(create_latency_order()), 0)
        latencies_ns.append(time.monotonic_ns() - start_ns)
    return latencies_ns


def compare_latencies(directory: str, rust_program: str) -> None:
    latencies_ns: dict[str, list[int]] = {"Rust": [], "blocking": [], "asyncio": []}
    with (
        subprocess.Popen([rust_program, directory], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as rust,
        kestrel.connect(directory, 1) as client,
        asyncio.Runner() as runner,
    ):
        assert rust.stdin is not None
        assert rust.stdout is not None
        session = client.open_session(SESSION_ID)
        async_client = runner.run(kestrel.aio.connect(directory, 2))
        async_session = runner.run(async_client.open_session(SESSION_ID))
        for _ in range(LATENCY_ROUND_COUNT):
            print(LATENCY_ORDER_COUNT, file=rust.stdin, flush=True)
            latencies_ns["Rust"] += json.loads(rust.stdout.readline())
            latencies_ns["blocking"] += measure_blocking_latency(session)
            latencies_ns["asyncio"] += runner.run(measure_asyncio_latency(async_session))
        runner.run(async_client.close())

    rust_median = statistics.median(latencies_ns["Rust"])
    for name, samples in latencies_ns.items():
        added_ms = (statistics.median(samples) - rust_median) / 1e6
        print(f"one order at a time, {name}: {format_latencies(samples)}; p50 {added_ms:+.3f} ms against Rust")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", help="the directory of a running development cluster")
    parser.add_argument("rust_program", help="the compiled example `latency` of kestrel-client")
    parser.add_argument("--seconds", type=float, default=5, help="the length of each run (default: %(default)s)")
    parser.add_argument("--rate", type=int, default=50_000, help="the offered requests/s (default: %(default)s)")
    arguments = parser.parse_args()

    for _ in range(3):
        rate = measure_blocking_rate(arguments.directory, arguments.seconds)
        print(f"blocking, {IN_FLIGHT_MAX} in flight: {rate:,.0f} requests/s")
        summary = asyncio.run(measure_offered_rate(arguments.directory, arguments.seconds, arguments.rate))
        print(f"asyncio, {arguments.rate:,} offered: {summary}")
        compare_latencies(arguments.directory, arguments.rust_program)


if __name__ == "__main__":
    main()
