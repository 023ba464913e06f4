"""Awaits the native module's calls on an asyncio event loop."""

import asyncio
import itertools
from typing import TypeVar
from weakref import WeakKeyDictionary

from . import _native

_T = TypeVar("_T")


class _Waiters:
    """The waiting calls of one event loop."""

    def __init__(self) -> None:
        self.notifier = _native.Notifier()
        self.futures: dict[int, asyncio.Future[None]] = {}

    def wake_calls(self) -> None:
        for token in self.notifier.take_tokens():
            future = self.futures.get(token)
            if future is not None and not future.done():
                future.set_result(None)


_waiters_by_loop: WeakKeyDictionary[asyncio.AbstractEventLoop, _Waiters] = WeakKeyDictionary()
_tokens = itertools.count()


async def await_call(call: _native.Call[_T]) -> _T:
    """Return the output of `call`. The awaiting task polls it, so a canceled task has taken no result."""
    loop = asyncio.get_running_loop()
    waiters = _waiters_by_loop.get(loop)
    if waiters is None:
        waiters = _waiters_by_loop[loop] = _Waiters()
        loop.add_reader(waiters.notifier.fileno(), waiters.wake_calls)

    token = next(_tokens)
    try:
        while (output := call.poll(waiters.notifier, token)) is None:
            waiters.futures[token] = future = loop.create_future()
            await future
        return output[0]
    finally:
        waiters.futures.pop(token, None)
        call.close()
