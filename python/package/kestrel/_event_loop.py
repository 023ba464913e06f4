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
        # If a signal handler interrupts this, the notifier stays readable, and the event loop calls it again.
        tokens = self.notifier.list_tokens()
        for token in tokens:
            future = self.futures.get(token)
            if future is not None and not future.done():
                future.set_result(None)
        self.notifier.remove_tokens(len(tokens))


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
        call.set_notifier(waiters.notifier, token)
        while (output := call.ready_output) is None:
            try:
                waiters.futures[token] = future = loop.create_future()
                await future
            finally:
                waiters.futures.pop(token, None)
        # No function may be called from here on: a signal handler could run after it, and `output` would be lost.
        return output[0]
    finally:
        # Otherwise a traceback would keep the call, and with it a stream's lock or an unclaimed result.
        del call
