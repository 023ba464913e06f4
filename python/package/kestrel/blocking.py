"""The blocking interface. Threads may share a client and its sessions, and a waiting call lets the others run."""

import math
import sys
from typing import Self

from . import _native
from ._base import (
    DEFAULT_REQUEST_TIMEOUT,
    Acknowledgement,
    BaseClient,
    BaseDepthFeed,
    BasePending,
    BaseSession,
    BaseStream,
    Expiry,
    FilePath,
    encode_expiry,
    is_explicit,
)
from ._decoding import decode_market_status, decode_order, decode_record
from .events import Event, Topic, Update
from .operations import Operation, PriceLike, Side
from .results import Depth, DepthLevel, MarketStatus, Order, OrderResult


class Pending(BasePending):
    """A submitted request. Deleting this object does not withdraw it."""

    __slots__ = ()

    def wait(self, timeout: float | None = None) -> OrderResult:
        """Return the result, or raise `OutcomeUnknownError` after `timeout` seconds. It may be called again.

        The default is the client's `request_timeout`.
        """
        return self._pending.wait(timeout).output


class DepthFeed(BaseDepthFeed):
    """All price levels of one symbol. They change only in `read_updates`. Deleting it ends its subscription."""

    def read_updates(self, timeout: float = math.inf) -> list[tuple[Side, DepthLevel]]:
        """Wait for changes, apply them and return them. The list is empty after `timeout` seconds."""
        return self._feed.read_updates(timeout).output


class Session(BaseSession):
    """An ordered stream of requests, each of which executes at most once."""

    def execute(self, operation: Operation, *, expiry: Expiry = None, needs_receipt: bool = False) -> OrderResult:
        """Submit `operation`, and wait up to `request_timeout`. A later result goes to `take_unclaimed`."""
        return self._session.submit(operation, encode_expiry(expiry), needs_receipt).wait(None).output

    def submit(self, operation: Operation, *, expiry: Expiry = None, needs_receipt: bool = False) -> Pending:
        """Queue `operation` without waiting. It is rejected as `expired` unless it is ordered before `expiry`."""
        return Pending(self._session, self._session.submit(operation, encode_expiry(expiry), needs_receipt))

    def cancel_orders(self, symbol: str | None = None, side: Side | None = None) -> int:
        """Cancel the session's resting orders that match, and return their count."""
        return self._session.cancel_orders(symbol, side).output

    def list_orders(self, session_id: int | None = None) -> list[Order]:
        """Return the resting orders of this session, or of another of the client's, oldest first."""
        return [decode_order(order) for order in self._session.list_orders(session_id).output]

    def get_depth(
        self, symbol: str, *, bids_below: PriceLike | None = None, asks_above: PriceLike | None = None
    ) -> Depth:
        """Return the best price levels, or those beyond the given prices."""
        return decode_record(Depth, self._session.get_depth(symbol, bids_below, asks_above).output["Depth"])

    def join_depth(self, symbol: str) -> DepthFeed:
        """Return the whole depth at one position, from which it follows the stream."""
        return DepthFeed(self._session.join_depth(symbol).output)

    def get_market_status(self) -> MarketStatus:
        return decode_market_status(self._session.get_market().output)

    def set_kill_switch(self, is_engaged: bool, *, covers_client: bool = False) -> None:
        """Cancel the orders of this session, or of the whole client, and refuse new ones until it is released."""
        _ = self._session.set_kill_switch(is_engaged, covers_client).output

    def close(self) -> None:
        """Wait for the submitted requests, and remove the session from the cluster. Its resting orders stay."""
        _ = self._session.close().output


class Stream(BaseStream):
    """The final events of one topic, in order and without gaps. It has one reader; any thread may close it."""

    def read_update(self, timeout: float = math.inf) -> Update | None:
        """Return the next events, or `None` after `timeout` seconds or once the stream is closed."""
        return self._stream.read_update(timeout).output

    def __iter__(self) -> Self:
        return self

    def __next__(self) -> Event:
        event = self._stream.read_guarded_event(sys._getframe().f_back).output
        if event is None:
            raise StopIteration
        return event

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


class Client(BaseClient):
    """One client key's connection to the cluster. `connect` creates it."""

    def open_session(self, session_id: int, *, acknowledgement: Acknowledgement = "on-delivery") -> Session:
        """Open a session, or resume it and shut out the process that used it before."""
        return Session(self._client.open_session(session_id, is_explicit(acknowledgement)).output)

    def subscribe(self, topic: Topic, start: str = "latest") -> Stream:
        """Follow `topic` from `latest`, `earliest` or a `resume_cursor`."""
        return Stream(self._client.subscribe(topic, start).output)

    def arm_cancel_on_disconnect(
        self, session_id: int, renewal_session_id: int | None = None, lease_seconds: float = 0
    ) -> None:
        """Have the book cancel the orders of `session_id` once this client has been silent for `lease_seconds`.

        The book raises that to its minimum, 7 s by default. A thread renews the lease. `renewal_session_id` is ignored.
        """
        _ = self._client.arm_lease(session_id, lease_seconds).output

    def disarm_cancel_on_disconnect(self, session_id: int, *, cancels_orders: bool = False) -> None:
        """End the lease. The client keeps sending that request after a timeout or an interruption."""
        _ = self._client.end_lease(session_id, cancels_orders).output

    def close(self) -> None:
        """Disconnect. Unfinished requests raise `OutcomeUnknownError`, and the sessions can be resumed."""
        _ = self._client.close().output

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()


def connect(
    directory: FilePath,
    client_id: int,
    *,
    key_file: FilePath | None = None,
    request_timeout: float = DEFAULT_REQUEST_TIMEOUT,
) -> Client:
    """Return a client of the cluster in `directory/cluster.toml`. It connects and reconnects in the background.

    The default `key_file` is `directory/clients/client-ID.key`.
    """
    return Client(_native.Client(directory, client_id, key_file, request_timeout))
