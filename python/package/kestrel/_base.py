"""The methods that never wait, which the blocking and the asyncio interface share."""

import time
from datetime import datetime, timedelta
from os import PathLike
from typing import Literal, TypeAlias

from . import _native
from ._decoding import EPOCH, MICROSECOND, decode_stream_timestamp
from .operations import Side
from .results import DepthLevel, Response

Acknowledgement: TypeAlias = Literal["on-delivery", "explicit"]
Expiry: TypeAlias = datetime | timedelta | None
FilePath: TypeAlias = str | PathLike[str]

DEFAULT_REQUEST_TIMEOUT = 10.0
TIMESTAMP_MAX = (1 << 64) - 1


def is_explicit(acknowledgement: Acknowledgement) -> bool:
    if acknowledgement not in ("on-delivery", "explicit"):
        raise ValueError(f"invalid acknowledgement {acknowledgement!r}: expected on-delivery or explicit")
    return acknowledgement == "explicit"


def encode_expiry(expiry: Expiry) -> int | None:
    """Return microseconds since 1970. A `timedelta` counts from now."""
    if expiry is None:
        return None
    if isinstance(expiry, timedelta):
        return min(max(0, time.time_ns() // 1000 + expiry // MICROSECOND), TIMESTAMP_MAX)
    if not isinstance(expiry, datetime):
        raise TypeError(f"expiry must be a datetime or a timedelta, not {expiry!r}")
    if expiry.utcoffset() is None:
        raise ValueError(f"expiry must have a time zone, and {expiry} has none")
    return max(0, (expiry - EPOCH) // MICROSECOND)


class BaseClient:
    def __init__(self, client: _native.Client) -> None:
        self._client = client

    def check_cancel_on_disconnect(self, session_id: int) -> None:
        """Raise `LeaseLostError` if a renewal has found the lease of `session_id` lost."""
        self._client.check_lease(session_id)

    def get_overload(self) -> str | None:
        """Return the limit for which the primary has refused this client within two seconds. The client retries."""
        return self._client.get_overload()


class BaseSession:
    def __init__(self, session: _native.Session) -> None:
        self._session = session

    def get_id(self) -> int:
        return self._session.get_id()

    def get_next_number(self) -> int:
        """Return the number that the next request gets."""
        return self._session.get_next_number()

    def get_recovered(self) -> list[Response]:
        """Return the results that an earlier process had not acknowledged. Its later requests never execute."""
        return self._session.get_recovered()

    def take_unclaimed(self) -> list[Response]:
        """Return the results that have arrived after `execute` ended, or after their `Pending` was deleted."""
        return self._session.take_unclaimed().output

    def void(self, number: int) -> None:
        """Withdraw request `number`. It is rejected as `voided`, unless it has already executed."""
        self._session.void(number)

    def acknowledge(self, through: int) -> None:
        """Let the replicas discard the results up to request number `through`."""
        self._session.acknowledge(through)


class BasePending:
    __slots__ = ("_pending", "_session")

    def __init__(self, session: _native.Session, pending: _native.Pending) -> None:
        self._session = session
        self._pending = pending

    @property
    def number(self) -> int:
        return self._pending.number

    @property
    def client_order_id(self) -> int:
        """The id for a `Cancel` or a `Replace`, which may be submitted before this request has completed."""
        return self._pending.client_order_id

    def void(self) -> None:
        """Withdraw the request. It is rejected as `voided`, unless it has already executed."""
        self._session.void(self.number)


class BaseStream:
    def __init__(self, stream: _native.Stream) -> None:
        self._stream = stream

    def get_resume_cursor(self) -> str:
        """Return the `start` of a subscription that continues after the events which this stream has returned."""
        return self._stream.get_resume_cursor()

    def get_timestamp(self) -> datetime | None:
        """Return the batch time up to which all events have been returned. A read of an idle stream advances it."""
        return decode_stream_timestamp(self._stream.get_timestamp_us())

    def close(self) -> None:
        """End the subscription, and an iteration that is waiting for it."""
        self._stream.close()


class BaseDepthFeed:
    def __init__(self, feed: _native.DepthFeed) -> None:
        self._feed = feed

    def get_position(self) -> int:
        """Return the position at which the levels hold."""
        return self._feed.get_position()

    def list_levels(self, side: Side) -> list[DepthLevel]:
        """Return all levels of `side`, best first."""
        return self._feed.list_levels(side)
