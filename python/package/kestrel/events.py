"""The events of streams."""

from dataclasses import dataclass
from datetime import datetime
from decimal import Decimal
from typing import Any, Literal, TypeAlias

from .operations import Operation, Side
from .results import DepthLevel, MarketStatus, Quantities

Topic: TypeAlias = Literal["executions", "trades", "depth"]


class _Guarded:
    """Has a slot, which is no dataclass field, for the native object that detects an interrupted `next(stream)`."""

    __slots__ = ("_guard",)


@dataclass(frozen=True, slots=True)
class Event(_Guarded):
    """The base class. A subscription with `start=resume_cursor` continues after this event."""

    # That of the request which caused it.
    position: int
    resume_cursor: str


@dataclass(frozen=True, slots=True)
class Execution(Event):
    """A fill of one of the client's orders."""

    timestamp: datetime
    session: int
    client_order_id: int
    symbol: str
    side: Side
    liquidity: Literal["taker", "maker"]
    price: Decimal
    quantity: int
    leaves_quantity: int
    cumulative_quantity: int
    # The same on both sides, in the `Trade` and in the export. A fill from before the upgrade from 0.1.0 has none.
    trade_id: str | None = None
    is_short_sale: bool = False
    cl_ord_id: str | None = None
    account: str | None = None


@dataclass(frozen=True, slots=True)
class Cancellation(Event):
    """One of the client's orders was canceled by something other than a `Cancel`."""

    timestamp: datetime
    session: int
    client_order_id: int
    symbol: str
    side: Side
    price: Decimal
    canceled_quantity: int
    cumulative_quantity: int
    # mass_cancel, self_trade_prevention, firm, expired, disconnect or kill_switch
    reason: str
    cl_ord_id: str | None = None
    account: str | None = None


@dataclass(frozen=True, slots=True)
class Trade(Event):
    timestamp: datetime
    symbol: str
    taker_side: Side
    price: Decimal
    quantity: int
    trade_id: str | None = None


@dataclass(frozen=True, slots=True)
class SymbolStatus(Event):
    symbol: str
    is_halted: bool


@dataclass(frozen=True, slots=True)
class DepthUpdate(Event):
    """The new totals of one price level. They are 0 when it has become empty."""

    symbol: str
    side: Side
    level: DepthLevel


@dataclass(frozen=True, slots=True)
class MarketUpdate(Event):
    """The venue has opened, closed, halted or resumed, or has a new trading day."""

    status: MarketStatus


@dataclass(frozen=True, slots=True)
class KillSwitch(Event):
    # `None` for the switch of the whole client.
    session: int | None
    is_engaged: bool


@dataclass(frozen=True, slots=True)
class CopiedRequest(Event):
    """An order, cancel or replace in a `DropCopy`. It follows the executions that it caused."""

    timestamp: datetime
    session: int
    operation: Operation
    # Exactly one of the two is `None`.
    reject_reason: str | None
    quantities: Quantities | None


@dataclass(frozen=True, slots=True)
class DropCopy(Event):
    """What a firm's drop copy key learns of the firm's `client`."""

    client: int
    change: CopiedRequest | Execution | Cancellation


@dataclass(frozen=True, slots=True)
class OtherEvent(Event):
    """An event without a class of its own, such as the `order_update` of an order with a `cl_ord_id`."""

    kind: str
    content: Any


@dataclass(frozen=True, slots=True)
class Update:
    """The topic's next events. There is at least one."""

    events: list[Event]
    resume_cursor: str
    # The stream is complete up to a batch with this timestamp. It is `None` until the stream has caught up.
    timestamp: datetime | None
