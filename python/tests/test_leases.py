"""Cancel on disconnect: a lease is renewed, or its holder learns that it is lost."""

import asyncio
import gc
import signal
import subprocess
import sys
from contextlib import suppress

import kestrel
import pytest
from cluster import TIMEOUT_SECONDS, Cluster, wait_until
from kestrel import Cancel, Client, NewOrder, Session, aio

PAUSED_PROGRAM = """
import os, signal, sys, time, kestrel
client = kestrel.connect(sys.argv[1], 0, request_timeout=60)
client.arm_cancel_on_disconnect(7, 8)
session = client.open_session(7)
session.execute(kestrel.NewOrder("PAUSED", "buy", 1, 1))
os.kill(os.getpid(), signal.SIGSTOP)
for _ in range(600):
    session.execute(kestrel.NewOrder("PAUSED", "buy", 1, 1))
    time.sleep(0.05)
"""


def is_lease_lost(client: Client, session_id: int) -> bool:
    try:
        client.check_cancel_on_disconnect(session_id)
    except kestrel.LeaseLostError:
        return True
    return False


async def cancel_lease_calls(client: aio.Client, session_ids: range, symbol: str) -> None:
    """Rest one order in each session. Cancel its arming or disarming, each time at a later step."""
    for index, session_id in enumerate(session_ids):
        await (await client.open_session(session_id)).execute(NewOrder(symbol, "buy", 1, 1))
        with suppress(TimeoutError):
            async with asyncio.timeout(0.0002 * 1.2**index):
                await client.arm_cancel_on_disconnect(session_id, 8)
                await client.disarm_cancel_on_disconnect(session_id)


def test_only_the_lease_of_a_paused_process_lapses_and_that_process_is_told(
    cluster: Cluster, client: Client, session: Session, symbol: str
) -> None:
    # Only the session refers to this client. It names the same renewal_session_id as the other two clients.
    other_client = kestrel.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS)
    other_client.arm_cancel_on_disconnect(19, renewal_session_id=8)
    other_session = other_client.open_session(19)
    other_session.execute(NewOrder(symbol, "buy", 1, 1))
    del other_client
    gc.collect()

    async_client = asyncio.run(aio.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS))
    asyncio.run(cancel_lease_calls(async_client, range(20, 60), symbol))

    stream = client.subscribe("executions")
    command = [sys.executable, "-c", PAUSED_PROGRAM, str(cluster.directory)]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
        try:
            event = next(event for event in stream if isinstance(event, kestrel.Cancellation))
            assert (event.session, event.reason) == (7, "disconnect")
            process.send_signal(signal.SIGCONT)
            assert "LeaseLostError" in process.communicate()[1]
        finally:
            process.kill()

    assert [len(session.list_orders(session_id)) for session_id in range(19, 60)] == [1] * 41


def test_lost_lease_refuses_orders_until_it_is_armed_again(
    cluster: Cluster, client: Client, session: Session, session_id: int, symbol: str
) -> None:
    client.arm_cancel_on_disconnect(session_id)
    order = session.execute(NewOrder(symbol, "buy", 1, 1))
    assert not is_lease_lost(client, session_id)
    with kestrel.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS) as successor:
        successor.arm_cancel_on_disconnect(session_id)
    wait_until(lambda: is_lease_lost(client, session_id))

    for cl_ord_id in (None, "a"):
        with pytest.raises(kestrel.LeaseLostError, match="another process"):
            session.submit(NewOrder(symbol, "buy", 1, 1, cl_ord_id=cl_ord_id))
    session.execute(Cancel(order.client_order_id))

    client.arm_cancel_on_disconnect(session_id)
    session.execute(NewOrder(symbol, "buy", 1, 1))
    for _ in range(3):
        client.disarm_cancel_on_disconnect(session_id)
        client.arm_cancel_on_disconnect(session_id)
