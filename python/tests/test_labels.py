"""`cl_ord_id` and `account` follow the rules of FIX."""

from itertools import islice

import kestrel
from cluster import TIMEOUT_SECONDS, Cluster
from kestrel import Cancel, Client, NewOrder, Replace, Session

# In a development cluster, client `n` belongs to firm `n % 7`.
DROP_COPY_CLIENT = 7
Labels = tuple[str | None, str | None]


def list_labels(session: Session) -> list[Labels]:
    return [(order.cl_ord_id, order.account) for order in session.list_orders()]


def get_reject_reason(pending: kestrel.Pending) -> str | None:
    try:
        pending.wait()
    except kestrel.RejectedError as error:
        return error.reason
    return None


def test_replace_keeps_the_account_unless_it_names_one(session: Session, symbol: str) -> None:
    session.submit(NewOrder(symbol, "buy", 5, 1, client_order_id=1, cl_ord_id="a", account="CUSTOMER"))
    session.submit(Replace(1, 5, 2, client_order_id=2, cl_ord_id="b"))
    session.submit(Replace(2, 5, 3, client_order_id=3, cl_ord_id="c"))
    assert list_labels(session) == [("c", "CUSTOMER")]

    rejected = session.submit(NewOrder(symbol, "buy", 5, 1, client_order_id=3, cl_ord_id="d", account="OTHER"))
    session.submit(Replace(3, 5, 4, client_order_id=4, cl_ord_id="e"))
    assert (get_reject_reason(rejected), list_labels(session)) == ("duplicate_client_order_id", [("e", "CUSTOMER")])

    session.execute(Replace(4, 5, 4, cl_ord_id="f", account=""))
    assert list_labels(session) == [("f", None)]


def test_cl_ord_id_is_rejected_only_while_its_order_rests(session: Session, rival: Session, symbol: str) -> None:
    def create_bid(client_order_id: int, cl_ord_id: str, quantity: int = 1) -> NewOrder:
        return NewOrder(symbol, "buy", quantity, 1, client_order_id=client_order_id, cl_ord_id=cl_ord_id)

    steps: list[tuple[kestrel.Operation, str | None]] = [
        (create_bid(1, "a", quantity=0), "invalid_quantity"),
        (create_bid(2, "a"), None),
        (create_bid(3, "a"), "duplicate_cl_ord_id"),
        (create_bid(4, "b"), None),
        (Replace(4, 1, 1, client_order_id=5, cl_ord_id="a"), "duplicate_cl_ord_id"),
        (Cancel(2), None),
        (Replace(4, 1, 1, client_order_id=6, cl_ord_id="a"), None),
        (create_bid(7, "b"), None),
    ]
    first_number = session.get_next_number()
    requests = [session.submit(operation) for operation, _ in steps]
    assert [get_reject_reason(pending) for pending in requests] == [reason for _, reason in steps]
    assert session.get_next_number() == first_number + len(steps)

    rival.execute(NewOrder(symbol, "sell", 1, 1))
    session.execute(create_bid(8, "a"))
    assert list_labels(session) == [("b", None), ("a", None)]


def test_labels_of_an_earlier_process_count(cluster: Cluster, session: Session, symbol: str) -> None:
    order = session.execute(NewOrder(symbol, "buy", 1, 1, cl_ord_id="a", account="CUSTOMER"))
    with kestrel.connect(cluster.directory, 0, request_timeout=TIMEOUT_SECONDS) as client:
        successor = client.open_session(session.get_id())
        with cluster.pause_replicas():
            requests = [successor.submit(NewOrder(symbol, "buy", 1, 1, cl_ord_id=name)) for name in "ab"]
            requests[1].void()
            requests.append(successor.submit(Replace(order.client_order_id, 1, 2, cl_ord_id="b")))
        successor.close()

        assert [get_reject_reason(pending) for pending in requests] == ["duplicate_cl_ord_id", "voided", None]
        assert list_labels(client.open_session(session.get_id())) == [("b", "CUSTOMER")]


def test_executions_and_cancellations_have_their_labels(
    cluster: Cluster, client: Client, session: Session, symbol: str
) -> None:
    def read_changes(stream: kestrel.Stream, count: int) -> list[kestrel.Execution | kestrel.Cancellation]:
        events = (event.change if isinstance(event, kestrel.DropCopy) else event for event in stream)
        changes = (event for event in events if isinstance(event, kestrel.Execution | kestrel.Cancellation))
        return list(islice((change for change in changes if change.symbol == symbol), count))

    cluster.run_command("firm", "drop-copy", DROP_COPY_CLIENT, "--firm", 0)
    start = client.subscribe("executions").get_resume_cursor()
    # The sweep has more events than one update of the stream.
    makers: list[Labels] = [(f"m{index}", f"A{index % 3}") if index % 5 else (None, None) for index in range(1502)]
    for cl_ord_id, account in makers:
        session.submit(NewOrder(symbol, "buy", 1, 1, cl_ord_id=cl_ord_id, account=account))
    session.execute(NewOrder(symbol, "sell", len(makers) - 2, 1, cl_ord_id="taker"))
    session.cancel_orders()
    expected = [labels for maker in makers[:-2] for labels in (("taker", None), maker)] + makers[-2:]

    with kestrel.connect(cluster.directory, DROP_COPY_CLIENT, request_timeout=TIMEOUT_SECONDS) as observer:
        for reader in (client, observer):
            changes = read_changes(reader.subscribe("executions", start), len(expected))
            assert [(change.cl_ord_id, change.account) for change in changes] == expected
            assert read_changes(reader.subscribe("executions", changes[2].resume_cursor), 2) == changes[3:5]
