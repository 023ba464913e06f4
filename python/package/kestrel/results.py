"""The answers to requests."""

from dataclasses import dataclass
from datetime import date, datetime
from decimal import Decimal

from .operations import Side


@dataclass(frozen=True, slots=True)
class Quantities:
    # What this request traded, what it left resting, and what it canceled or discarded.
    filled_quantity: int
    open_quantity: int
    canceled_quantity: int
    # What the order has traded since its entry, through replaces.
    cumulative_quantity: int


# It is not frozen, because that would triple the cost of creating one.
@dataclass(slots=True)
class OrderResult:
    """An accepted order, cancel or replace. The quantities are those of `Quantities`."""

    client_order_id: int
    filled_quantity: int
    open_quantity: int
    canceled_quantity: int
    cumulative_quantity: int
    # The request's number in its session, and its index in the cluster's total order.
    number: int
    position: int
    # With `needs_receipt`, the content of a file for `kestrel audit verify --receipt`.
    receipt: bytes | None


@dataclass(frozen=True, slots=True)
class Response:
    """The outcome of a request that nobody was waiting for: a recovered or an unclaimed one."""

    number: int
    # `None` if the request never reached the book.
    position: int | None
    # As `RejectedError.reason`, or `None` if the request was accepted.
    reject_reason: str | None
    # `None` unless it was an accepted order, cancel or replace.
    quantities: Quantities | None
    # That of an unclaimed request with `needs_receipt`.
    receipt: bytes | None = None


@dataclass(frozen=True, slots=True)
class Order:
    client_order_id: int
    symbol: str
    side: Side
    price: Decimal
    open_quantity: int
    cumulative_quantity: int
    time_in_force: str
    is_post_only: bool
    cl_ord_id: str | None
    account: str | None
    is_short_sale: bool = False


@dataclass(frozen=True, slots=True)
class DepthLevel:
    price: Decimal
    quantity: int
    order_count: int


@dataclass(frozen=True, slots=True)
class Depth:
    """Up to 16 price levels per side, best first, as of `position`."""

    position: int
    is_halted: bool
    bids: list[DepthLevel]
    asks: list[DepthLevel]
    has_more_bids: bool
    has_more_asks: bool


@dataclass(frozen=True, slots=True)
class MarketStatus:
    """The venue accepts orders while it `is_open` and not `is_halted`."""

    is_open: bool
    is_halted: bool
    # The current trading day, or the next one while the venue is closed.
    trading_date: date
    opens_at: datetime
    closes_at: datetime
