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
