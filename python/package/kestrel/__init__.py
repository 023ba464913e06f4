"""The client of Kestrel. It believes a result or an event only after verifying the replicas' replies.

with kestrel.connect("demo", client_id=0) as client:
    session = client.open_session(7)
    result = session.execute(kestrel.NewOrder("ACME", "buy", 100, Decimal("99.50")))

`kestrel.aio` has the same interface for asyncio.
"""

from . import aio
from .blocking import Client, DepthFeed, Pending, Session, Stream, connect
from .errors import (
    ConfigurationError,
    InFlightLeaseLostError,
    KestrelError,
    LeaseLostError,
    NotSentError,
    OutcomeUnknownError,
    RejectedError,
    StreamError,
)
from .events import (
    Cancellation,
    CopiedRequest,
    DepthUpdate,
    DropCopy,
    Event,
    Execution,
    KillSwitch,
    MarketUpdate,
    OtherEvent,
    SymbolStatus,
    Topic,
    Trade,
    Update,
)
from .operations import Cancel, NewOrder, Operation, PriceLike, Replace, SelfTradePrevention, Side
from .results import Depth, DepthLevel, MarketStatus, Order, OrderResult, Quantities, Response

__all__ = [
    "Cancel",
    "Cancellation",
    "Client",
    "ConfigurationError",
    "CopiedRequest",
    "Depth",
    "DepthFeed",
    "DepthLevel",
    "DepthUpdate",
    "DropCopy",
    "Event",
    "Execution",
    "InFlightLeaseLostError",
    "KestrelError",
    "KillSwitch",
    "LeaseLostError",
    "MarketStatus",
    "MarketUpdate",
    "NewOrder",
    "NotSentError",
    "Operation",
    "Order",
    "OrderResult",
    "OtherEvent",
    "OutcomeUnknownError",
    "Pending",
    "PriceLike",
    "Quantities",
    "RejectedError",
    "Replace",
    "Response",
    "SelfTradePrevention",
    "Session",
    "Side",
    "Stream",
    "StreamError",
    "SymbolStatus",
    "Topic",
    "Trade",
    "Update",
    "aio",
    "connect",
]
