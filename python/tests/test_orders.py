import pickle
import subprocess
import sys
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from datetime import UTC, datetime, timedelta
from decimal import Decimal
from pathlib import Path
from typing import Any

import kestrel
import pytest
from cluster import Cluster
from kestrel import Cancel, DepthLevel, NewOrder, Replace, Session


def test_order_is_filled_replaced_and_canceled(session: Session, rival: Session, symbol: str) -> None:
    offer = session.execute(NewOrder(symbol, "sell", 100, Decimal("10.25")))
    assert (offer.filled_quantity, offer.open_quantity, offer.client_order_id) == (0, 100, offer.number)

    purchase = rival.execute(NewOrder(symbol, "buy", 30, None))
    assert (purchase.filled_quantity, purchase.open_quantity) == (30, 0)
    assert purchase.position > offer.position

    replaced = session.execute(Replace(offer.client_order_id, 80, "10.50", includes_fills=True, client_order_id=900))
    assert (replaced.client_order_id, replaced.open_quantity, replaced.cumulative_quantity) == (900, 50, 30)
    assert rival.get_depth(symbol).asks == [DepthLevel(Decimal("10.5"), 50, 1)]

    assert session.execute(Cancel(900)).canceled_quantity == 50
    assert session.list_orders() == []


def test_order_options_reach_the_book(session: Session, symbol: str) -> None:
    session.execute(NewOrder(symbol, "sell", 10, 5))

    assert session.execute(NewOrder(symbol, "buy", 11, 5, time_in_force="fok")).canceled_quantity == 11
    assert session.execute(NewOrder(symbol, "buy", 3, 5, self_trade_prevention="cancel-incoming")).filled_quantity == 0
    with pytest.raises(kestrel.RejectedError, match="would trade"):
        session.execute(NewOrder(symbol, "buy", 3, 5, is_post_only=True))


def test_rejection_has_its_reason_and_position(session: Session) -> None:
    with pytest.raises(kestrel.RejectedError, match="no order with this client order id") as raised:
        session.execute(Cancel(12345))

    error = pickle.loads(pickle.dumps(raised.value))
    assert (error.reason, str(error)) == ("unknown_order", str(raised.value))
    assert error.position is not None


@pytest.mark.parametrize(
    "price",
    [Decimal("0.0001"), Decimal("1E+2"), Decimal("7.250000"), Decimal("1844674407370955.1615"), 12, "0.3"],
)
def test_price_is_exact(session: Session, symbol: str, price: kestrel.PriceLike) -> None:
    session.execute(NewOrder(symbol, "buy", 1, price))

    (order,) = session.list_orders()
    assert isinstance(order.price, Decimal)
    assert order.price == Decimal(price)


@pytest.mark.parametrize(
    ("fields", "error_class", "message"),
    [
        ({"price": 0.1}, TypeError, "price must be a Decimal, an int or a str, not 0.1"),
        ({"price": True}, TypeError, "price must be"),
        ({"price": Decimal("1.00001")}, ValueError, "up to 4 places"),
        ({"price": Decimal(-1)}, ValueError, "invalid price"),
        ({"price": Decimal("NaN")}, ValueError, "invalid price"),
        ({"price": Decimal("1E+999999999")}, ValueError, "invalid price"),
        ({"quantity": -1}, ValueError, "quantity must be from 0"),
        ({"quantity": 2**64}, ValueError, "quantity must be from 0"),
        ({"quantity": 1.0}, TypeError, "quantity must be an int"),
        ({"quantity": True}, TypeError, "quantity must be an int"),
        ({"symbol": "LONGERTHAN8"}, ValueError, "invalid symbol"),
        ({"side": "long"}, ValueError, "expected buy or sell"),
        ({"time_in_force": None}, TypeError, "time_in_force must be a str"),
        ({"is_post_only": "no"}, TypeError, "is_post_only must be a bool"),
        ({"account": "A"}, ValueError, "need a cl_ord_id"),
        ({"cl_ord_id": ""}, ValueError, "cl_ord_id is empty"),
        ({"cl_ord_id": "a" * 200}, ValueError, "the limit is 155"),
    ],
)
def test_invalid_field_is_named_and_nothing_is_sent(
    session: Session, fields: dict[str, Any], error_class: type[Exception], message: str
) -> None:
    next_number = session.get_next_number()
    with pytest.raises(error_class, match=message):
        session.submit(replace(NewOrder("ACME", "buy", 1, 1), **fields))
    assert session.get_next_number() == next_number


def test_other_object_is_no_operation(session: Session) -> None:
    with pytest.raises(TypeError, match="operation must be a NewOrder"):
        session.execute({"symbol": "ACME"})  # type: ignore[arg-type]


def test_labels_stay_with_the_order(session: Session, symbol: str) -> None:
    first = session.execute(NewOrder(symbol, "buy", 5, 1, cl_ord_id="a-1", account="Zürich"))
    assert [(order.cl_ord_id, order.account) for order in session.list_orders()] == [("a-1", "Zürich")]

    session.execute(Replace(first.client_order_id, 6, 1, cl_ord_id="a-2", is_post_only=True))
    (order,) = session.list_orders()
    assert (order.cl_ord_id, order.account, order.open_quantity, order.is_post_only) == ("a-2", "Zürich", 6, True)


def test_listing_and_mass_cancel_cover_all_pages(client: kestrel.Client, session: Session, symbol: str) -> None:
    requests = [session.submit(NewOrder(symbol, "buy", 1, 1 + index % 40)) for index in range(2500)]
    offer = session.execute(NewOrder(symbol, "sell", 1, 99))
    expected_ids = [pending.wait().client_order_id for pending in requests] + [offer.client_order_id]

    listed = client.open_session(1).list_orders(session.get_id())
    assert [order.client_order_id for order in listed] == expected_ids
    depth = session.get_depth(symbol, bids_below=30)
    assert (depth.bids[0].price, len(depth.bids), depth.has_more_bids) == (Decimal(29), 16, True)

    assert session.cancel_orders(symbol, "buy") == 2500
    assert session.cancel_orders() == 1


def test_threads_share_a_session(session: Session, symbol: str) -> None:
    with ThreadPoolExecutor(8) as executor:
        results = list(executor.map(session.execute, [NewOrder(symbol, "buy", 1, 1)] * 400))

    assert len({result.client_order_id for result in results}) == 400
    assert session.get_depth(symbol).bids == [DepthLevel(Decimal(1), 400, 400)]


def test_expired_request_has_no_effect(session: Session, symbol: str) -> None:
    order = NewOrder(symbol, "buy", 1, 1)
    for expiry in (timedelta(minutes=-1), datetime(2020, 1, 1, tzinfo=UTC)):
        with pytest.raises(kestrel.RejectedError) as raised:
            session.execute(order, expiry=expiry)
        assert raised.value.reason == "expired"
    with pytest.raises(ValueError, match="time zone"):
        session.execute(order, expiry=datetime(2100, 1, 1))

    session.execute(order, expiry=timedelta(minutes=5))
    assert len(session.list_orders()) == 1


def test_receipt_verifies(cluster: Cluster, session: Session, symbol: str, tmp_path: Path) -> None:
    result = session.execute(NewOrder(symbol, "buy", 17, "2.5"), needs_receipt=True)
    assert result.receipt is not None
    (tmp_path / "receipt").write_bytes(result.receipt)

    output = cluster.run_command("audit", "verify", "--receipt", tmp_path / "receipt")
    assert symbol in output
    assert f"position {result.position}" in output


def test_example_trades_repeatedly(cluster: Cluster) -> None:
    example = Path(__file__).parents[1] / "examples" / "trade.py"
    for _ in range(2):
        output = subprocess.check_output([sys.executable, example, cluster.directory], text=True)
        assert "the seller sold 60 at 99.5000, and 40 remain" in output
