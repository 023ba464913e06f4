"""The asyncio interface. Each name has the meaning that it has in the blocking one.

Canceling a task ends only its wait. Its request may still execute, and no result or event is lost.
"""

import asyncio
import math
from collections.abc import Generator
from typing import Any, Self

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
from ._event_loop import await_call
from .events import Event, Topic, Update
from .operations import Operation, PriceLike, Side
from .results import Depth, DepthLevel, MarketStatus, Order, OrderResult

__all__ = ["Client", "DepthFeed", "Pending", "Session", "Stream", "connect"]


class Pending(BasePending):
    """A submitted request. `await pending` is `await pending.wait()`."""

    __slots__ = ()

    async def wait(self, timeout: float | None = None) -> OrderResult:  # noqa: ASYNC109
        """Return the result, or raise `OutcomeUnknownError` after `timeout` seconds. It may be called again."""
        return await await_call(self._pending.wait(timeout))

    def __await__(self) -> Generator[Any, None, OrderResult]:
        return self.wait().__await__()


class DepthFeed(BaseDepthFeed):
    """All price levels of one symbol. They change only in `read_updates`. Deleting it ends its subscription."""

    async def read_updates(self, timeout: float = math.inf) -> list[tuple[Side, DepthLevel]]:  # noqa: ASYNC109
        """Wait for changes, apply them and return them. The list is empty after `timeout` seconds."""
        # A busy feed never waits, and would otherwise keep the other tasks from running.
        await asyncio.sleep(0)
        return await await_call(self._feed.read_updates(timeout))


class Session(BaseSession):
    """An ordered stream of requests, each of which executes at most once."""

    async def execute(self, operation: Operation, *, expiry: Expiry = None, needs_receipt: bool = False) -> OrderResult:
        """Submit `operation`, and wait up to `request_timeout`. A later result goes to `take_unclaimed`."""
        return await await_call(self._session.submit(operation, encode_expiry(expiry), needs_receipt).wait(None))

    def submit(self, operation: Operation, *, expiry: Expiry = None, needs_receipt: bool = False) -> Pending:
        """Queue `operation` without waiting. Requests execute in the order of these calls."""
        return Pending(self._session, self._session.submit(operation, encode_expiry(expiry), needs_receipt))

    async def cancel_orders(self, symbol: str | None = None, side: Side | None = None) -> int:
        """Cancel the session's resting orders that match, and return their count."""
        return await await_call(self._session.cancel_orders(symbol, side))

    async def list_orders(self, session_id: int | None = None) -> list[Order]:
        """Return the resting orders of this session, or of another of the client's, oldest first."""
        return [decode_order(order) for order in await await_call(self._session.list_orders(session_id))]

    async def get_depth(
        self, symbol: str, *, bids_below: PriceLike | None = None, asks_above: PriceLike | None = None
    ) -> Depth:
        """Return the best price levels, or those beyond the given prices."""
        result = await await_call(self._session.get_depth(symbol, bids_below, asks_above))
        return decode_record(Depth, result["Depth"])

    async def join_depth(self, symbol: str) -> DepthFeed:
        """Return the whole depth at one position, from which it follows the stream."""
        return DepthFeed(await await_call(self._session.join_depth(symbol)))

    async def get_market_status(self) -> MarketStatus:
        return decode_market_status(await await_call(self._session.get_market()))

    async def set_kill_switch(self, is_engaged: bool, *, covers_client: bool = False) -> None:
        """Cancel the orders of this session, or of the whole client, and refuse new ones until it is released."""
        await await_call(self._session.set_kill_switch(is_engaged, covers_client))

    async def close(self) -> None:
        """Wait for the submitted requests, and remove the session from the cluster. Its resting orders stay."""
        await await_call(self._session.close())


class Stream(BaseStream):
    """The final events of one topic, in order and without gaps. It has one reader; any task may close it."""

    async def _yield_to_tasks(self) -> None:
        # A stream that is catching up never waits, and would otherwise keep the other tasks from running.
        if not self._stream.has_unread_events():
            await asyncio.sleep(0)

    async def read_update(self, timeout: float = math.inf) -> Update | None:  # noqa: ASYNC109
        """Return the next events, or `None` after `timeout` seconds or once the stream is closed."""
        await self._yield_to_tasks()
        return await await_call(self._stream.read_update(timeout))

    def __aiter__(self) -> Self:
        return self

    async def __anext__(self) -> Event:
        await self._yield_to_tasks()
        event = await await_call(self._stream.read_event())
        if event is None:
            raise StopAsyncIteration
        return event

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        self.close()


class Client(BaseClient):
    """One client key's connection to the cluster. `connect` creates it."""

    async def open_session(self, session_id: int, *, acknowledgement: Acknowledgement = "on-delivery") -> Session:
        """Open a session, or resume it and shut out the process that used it before."""
        return Session(await await_call(self._client.open_session(session_id, is_explicit(acknowledgement))))

    async def subscribe(self, topic: Topic, start: str = "latest") -> Stream:
        """Follow `topic` from `latest`, `earliest` or a `resume_cursor`."""
        return Stream(await await_call(self._client.subscribe(topic, start)))

    async def arm_cancel_on_disconnect(
        self, session_id: int, renewal_session_id: int | None = None, lease_seconds: float = 0
    ) -> None:
        """Have the book cancel the orders of `session_id` once this client has been silent for `lease_seconds`.

        The book raises that to its minimum, 7 s by default. A thread renews the lease. `renewal_session_id` is ignored.
        """
        await await_call(self._client.arm_lease(session_id, lease_seconds))

    async def disarm_cancel_on_disconnect(self, session_id: int, *, cancels_orders: bool = False) -> None:
        """End the lease. The client keeps sending that request after a timeout or an interruption."""
        await await_call(self._client.end_lease(session_id, cancels_orders))

    async def close(self) -> None:
        """Disconnect. Unfinished requests raise `OutcomeUnknownError`, and the sessions can be resumed."""
        await await_call(self._client.close())

    async def __aenter__(self) -> Self:
        return self

    async def __aexit__(self, *_: object) -> None:
        await self.close()


async def connect(
    directory: FilePath,
    client_id: int,
    *,
    key_file: FilePath | None = None,
    request_timeout: float = DEFAULT_REQUEST_TIMEOUT,
) -> Client:
    """Return a client of the cluster in `directory/cluster.toml`. Another thread reads files and resolves names."""
    return Client(await asyncio.to_thread(_native.Client, directory, client_id, key_file, request_timeout))
