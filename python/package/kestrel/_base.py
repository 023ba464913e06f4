"""The methods that never wait, which the blocking and the asyncio interface share."""

import time
from collections import deque
from datetime import datetime, timedelta
from decimal import Decimal
from os import PathLike
from typing import Literal, TypeAlias

from . import _native
from ._decoding import EPOCH, MICROSECOND, decode_record, decode_response, decode_update
from .events import Event, Update
from .operations import Side
from .results import DepthLevel, Response

Acknowledgement: TypeAlias = Literal["on-delivery", "explicit"]
Expiry: TypeAlias = datetime | timedelta | None
FilePath: TypeAlias = str | PathLike[str]

DEFAULT_REQUEST_TIMEOUT = 10.0


def is_explicit(acknowledgement: Acknowledgement) -> bool:
    if acknowledgement not in ("on-delivery", "explicit"):
        raise ValueError(f"invalid acknowledgement {acknowledgement!r}: expected on-delivery or explicit")
    return acknowledgement == "explicit"


def encode_expiry(expiry: Expiry) -> int | None:
    """Return microseconds since 1970. A `timedelta` counts from now."""
    if expiry is None:
        return None
    if isinstance(expiry, timedelta):
        return max(0, time.time_ns() // 1000 + expiry // MICROSECOND)
    if not isinstance(expiry, datetime):
        raise TypeError(f"expiry must be a datetime or a timedelta, not {expiry!r}")
    if expiry.utcoffset() is None:
        raise ValueError(f"expiry must have a time zone, and {expiry} has none")
    return max(0, (expiry - EPOCH) // MICROSECOND)


class BaseClient:
    def __init__(self, client: _native.Client) -> None:
        self._client = client
        # The client holds them, because a lease that is garbage-collected lapses.
        self._leases: dict[int, _native.Lease] = {}

    def _check_lease(self, session_id: int, renewal_session_id: int) -> None:
        if session_id == renewal_session_id:
            raise ValueError(f"renewal_session_id must differ from the session's id, {session_id}")
        if session_id in self._leases:
            raise ValueError(f"cancel on disconnect is already armed for session {session_id}")

    def _take_lease(self, session_id: int) -> _native.Lease:
        if session_id not in self._leases:
            raise ValueError(f"cancel on disconnect is not armed for session {session_id}")
        return self._leases.pop(session_id)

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
        return [decode_response(fields) for fields in self._session.get_recovered()]

    def take_unclaimed(self) -> list[Response]:
        """Return the results that have arrived after `execute` ended, or after their `Pending` was deleted."""
        return [decode_response(fields) for fields in self._session.take_unclaimed()]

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
        # The update whose `_unread_events` an iteration has yet to return.
        self._update = Update([], stream.start_cursor, None)
        self._unread_events: deque[Event] = deque()
        self._resume_cursor = stream.start_cursor

    def get_resume_cursor(self) -> str:
        """Return the `start` of a subscription that continues after the events which this stream has returned."""
        return self._resume_cursor

    def close(self) -> None:
        """End the subscription, and an iteration that is waiting for it."""
        self._stream.close()
        self._unread_events.clear()

    def _store_update(self, fields: "_native._UpdateFields | None") -> bool:
        """Return whether there was an update."""
        if fields is None:
            return False
        self._update = decode_update(fields)
        self._unread_events.extend(self._update.events)
        if not self._unread_events:
            self._resume_cursor = self._update.resume_cursor
        return True

    def _take_event(self) -> Event:
        event = self._unread_events.popleft()
        self._resume_cursor = event.resume_cursor
        return event

    def _take_update(self) -> Update:
        update = Update(list(self._unread_events), self._update.resume_cursor, self._update.timestamp)
        self._unread_events.clear()
        self._resume_cursor = update.resume_cursor
        return update


class BaseDepthFeed:
    def __init__(self, feed: _native.DepthFeed, snapshot: "_native._DepthSnapshot") -> None:
        self._feed = feed
        self._position, bids, asks = snapshot
        self._levels: dict[Side, dict[Decimal, DepthLevel]] = {"buy": {}, "sell": {}}
        updates = [{"side": "buy", "level": level} for level in bids]
        self._apply_updates((self._position, updates + [{"side": "sell", "level": level} for level in asks]))

    def get_position(self) -> int:
        """Return the position at which the levels hold."""
        return self._position

    def list_levels(self, side: Side) -> list[DepthLevel]:
        """Return all levels of `side`, best first."""
        return sorted(self._levels[side].values(), key=lambda level: level.price, reverse=side == "buy")

    def _apply_updates(self, fields: "_native._DepthUpdates | None") -> list[tuple[Side, DepthLevel]]:
        if fields is None:
            return []
        self._position, updates = fields
        changes = [(update["side"], decode_record(DepthLevel, update["level"])) for update in updates]
        for side, level in changes:
            if level.order_count:
                self._levels[side][level.price] = level
            else:
                self._levels[side].pop(level.price, None)
        return changes
