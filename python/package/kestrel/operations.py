"""The requests that a session submits. Their fields are validated on submission."""

from dataclasses import KW_ONLY, dataclass
from decimal import Decimal
from typing import ClassVar, Literal, TypeAlias

Side: TypeAlias = Literal["buy", "sell"]
SelfTradePrevention: TypeAlias = Literal[
    "off", "cancel-incoming", "cancel-resting", "cancel-incoming-firm", "cancel-resting-firm"
]
# A `float` is refused, because it cannot hold most prices exactly.
PriceLike: TypeAlias = Decimal | int | str


@dataclass(slots=True, kw_only=True)
class _Identifiers:
    # Any 64-bit number that is not resting in the session. The default is the request's number, which never repeats.
    client_order_id: int | None = None
    # The firm's own id and account, as in FIX tags 11 and 1. The trade record shows them. `account` needs `cl_ord_id`.
    # No two resting orders of a session have the same `cl_ord_id`.
    cl_ord_id: str | None = None
    account: str | None = None


@dataclass(slots=True)
class NewOrder(_Identifiers):
    """A limit order, or a market order if `price` is `None`."""

    _KIND: ClassVar[str] = "new"

    symbol: str
    side: Side
    quantity: int
    price: PriceLike | None
    _: KW_ONLY
    # gtc, ioc, fok, day, gtd:2027-01-08 or gtt:2027-01-08T15:00:00Z
    time_in_force: str = "gtc"
    is_short_sale: bool = False
    is_post_only: bool = False
    self_trade_prevention: SelfTradePrevention = "off"


@dataclass(slots=True)
class Cancel(_Identifiers):
    """Cancels the session's resting order `original_client_order_id`."""

    _KIND: ClassVar[str] = "cancel"

    original_client_order_id: int


@dataclass(slots=True)
class Replace(_Identifiers):
    """Gives a resting order a new id, open quantity and price.

    It has a `cl_ord_id` if and only if the order has one, and then also sets `is_post_only` anew. The order keeps its
    account if `account` is `None`, and loses it if that is empty.
    """

    _KIND: ClassVar[str] = "replace"

    original_client_order_id: int
    quantity: int
    price: PriceLike
    _: KW_ONLY
    # Whether `quantity` is the order's total, from which the book subtracts what has traded.
    includes_fills: bool = False
    is_post_only: bool = False


Operation: TypeAlias = NewOrder | Cancel | Replace
