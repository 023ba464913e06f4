"""Workers that are forked from a process which has had a client."""

import subprocess
import sys

from cluster import TIMEOUT_SECONDS, Cluster

# Both workers open the session before either trades, so the first must have been shut out.
_PROGRAM = """
import multiprocessing, sys
import kestrel

def trade(opened, may_trade):
    with kestrel.connect(sys.argv[1], 0, request_timeout=60) as client:
        session = client.open_session(int(sys.argv[2]))
        opened.set()
        may_trade.wait()
        try:
            session.execute(kestrel.NewOrder("FORK", "buy", 1, 1))
            print("confirmed", flush=True)
        except kestrel.OutcomeUnknownError:
            print("failed", flush=True)

kestrel.connect(sys.argv[1], 0).close()
context = multiprocessing.get_context("fork")
workers = []
for _ in range(2):
    opened, may_trade = context.Event(), context.Event()
    workers.append((context.Process(target=trade, args=(opened, may_trade)), may_trade))
    workers[-1][0].start()
    opened.wait()
for worker, may_trade in workers:
    may_trade.set()
    worker.join()
"""


def test_forked_worker_shuts_its_sibling_out_of_a_session(cluster: Cluster, session_id: int) -> None:
    command = [sys.executable, "-c", _PROGRAM, str(cluster.directory), str(session_id)]
    output = subprocess.check_output(command, text=True, timeout=TIMEOUT_SECONDS)
    assert output.split() == ["failed", "confirmed"]


# The lookup for the reused label waits for the earlier requests, which exceed the window. A thread of the client then
# encrypts the deferred orders under a lock, while the forks happen.
_BUSY_PROGRAM = """
import os, signal, sys
import kestrel

def create_order(cl_ord_id, time_in_force="ioc"):
    return kestrel.NewOrder("BUSY", "buy", 1, 1, cl_ord_id=cl_ord_id, time_in_force=time_in_force)

client = kestrel.connect(sys.argv[1], 0, request_timeout=60)
session = client.open_session(int(sys.argv[2]))
for _ in range(5):
    session.execute(kestrel.Cancel(session.execute(create_order("0", "gtc")).client_order_id))
    earlier = [session.submit(kestrel.NewOrder("BUSY", "buy", 1, 1, time_in_force="ioc")) for _ in range(4200)]
    requests = [session.submit(create_order(str(index))) for index in range(3000)]
    for request in earlier:
        request.wait()
    children = []
    for _ in range(20):
        children.append(os.fork())
        if children[-1] == 0:
            signal.alarm(20)
            del client, session, requests
            os._exit(0)
    for request in requests:
        request.wait()
    assert [os.waitpid(child, 0)[1] for child in children] == [0] * 20, "a child has hung"
"""


def test_child_of_a_fork_releases_a_busy_client(cluster: Cluster, session_id: int) -> None:
    subprocess.run([sys.executable, "-c", _BUSY_PROGRAM, str(cluster.directory), str(session_id)], check=True)
