"""Submits the requests on standard input through the Python client, and writes what it receives to standard output.

Each line is one JSON value. The arguments are the cluster directory, the client id, the session id and the start of the
executions stream. The process ends with its standard input, and at any exception.
"""

import json
import os
import queue
import sys
import threading
import traceback
from typing import Any

import kestrel

# Longer than any outage of a run.
REQUEST_TIMEOUT_SECONDS = 3600


def write_message(kind: str, **fields: Any) -> None:
    """A write of this size to a pipe is atomic, so a kill leaves no partial line."""
    os.write(sys.stdout.fileno(), f"{json.dumps({kind: fields})}\n".encode())


def write_result(number: int, position: int | None, result: kestrel.OrderResult | kestrel.Quantities | None) -> None:
    names = ["filled_quantity", "open_quantity", "canceled_quantity", "cumulative_quantity"]
    quantities = result and [getattr(result, name) for name in names]
    write_message("Answered", number=number, answer={"position": position, "quantities": quantities})


def forward_results(session: kestrel.Session, requests: queue.SimpleQueue[kestrel.Pending]) -> None:
    while True:
        pending = requests.get()
        try:
            result = pending.wait()
            write_result(pending.number, result.position, result)
        except kestrel.RejectedError as error:
            write_result(pending.number, error.position, None)
        session.acknowledge(pending.number)


def forward_fills(stream: kestrel.Stream) -> None:
    for event in stream:
        if isinstance(event, kestrel.Execution):
            names = ["client_order_id", "cl_ord_id", "quantity", "leaves_quantity", "cumulative_quantity"]
            fill = {name: getattr(event, name) for name in names} | {"price": int(event.price.scaleb(4))}
            write_message("Filled", cursor=event.resume_cursor, fill=fill)


def submit_requests(session: kestrel.Session, requests: queue.SimpleQueue[kestrel.Pending]) -> None:
    for line in sys.stdin:
        class_name, fields, is_voided = json.loads(line)
        write_message("Numbered", index=fields["client_order_id"], number=session.get_next_number())
        pending = session.submit(getattr(kestrel, class_name)(**fields))
        if is_voided:
            pending.void()
        requests.put(pending)


def exit_on_exception(arguments: threading.ExceptHookArgs) -> None:
    traceback.print_exception(arguments.exc_value)
    os._exit(1)


def run_adapter(directory: str, client_id: str, session_id: str, start: str) -> None:
    threading.excepthook = exit_on_exception
    client = kestrel.connect(directory, int(client_id), request_timeout=REQUEST_TIMEOUT_SECONDS)
    session = client.open_session(int(session_id), acknowledgement="explicit")
    for response in session.get_recovered():
        write_result(response.number, response.position, response.quantities)
        session.acknowledge(response.number)
    stream = client.subscribe("executions", start)
    write_message("Opened", next_number=session.get_next_number())

    requests: queue.SimpleQueue[kestrel.Pending] = queue.SimpleQueue()
    threading.Thread(target=forward_results, args=(session, requests), daemon=True).start()
    threading.Thread(target=forward_fills, args=(stream,), daemon=True).start()
    submit_requests(session, requests)


run_adapter(*sys.argv[1:])
