"""Awaits the native module's calls on an asyncio event loop."""

import asyncio
import itertools
import weakref
from collections.abc import Callable
from contextvars import Context
from functools import partial
from operator import length_hint
from typing import TypeVar

from . import _native

_T = TypeVar("_T")


class _Wait:
    """One suspension of a task.

    `Future.set_result` loses the task's callback if a signal handler raises inside `call_soon`, and the caller cannot
    tell whether it has. So the callback is taken from the future, and scheduled until the task has resumed.
    """

    def __init__(self, future: asyncio.Future[None]) -> None:
        self.future = future
        # The callback's argument. The task removes it when it resumes.
        self.arguments = [future]
        self._unused_arguments = iter(self.arguments)
        self._wakeup: tuple[Callable[[], object], Context] | None = None

    def needs_wakeup(self) -> bool:
        # A canceled future has scheduled the task itself, unless its callback had been taken.
        return length_hint(self._unused_arguments) > 0 and (self._wakeup is not None or not self.future.done())

    def wake_task(self) -> None:
        """Schedule the task. This may be interrupted anywhere, and repeated."""
        future = self.future
        # The list is empty or `None` once the future is done.
        for callback, context in future._callbacks or ():
            # It calls `callback` at most once, and runs no Python code, which a signal handler could interrupt.
            self._wakeup = partial(next, map(callback, self._unused_arguments), None), context
            future.remove_done_callback(callback)
        if not future.done():
            future.set_result(None)
        if self._wakeup is not None:
            future.get_loop().call_soon(self._wakeup[0], context=self._wakeup[1])


class _Waiters:
    """The waiting calls of one event loop."""

    def __init__(self) -> None:
        self.notifier = _native.Notifier()
        self.waits: dict[int, _Wait] = {}
        # The waits that the oldest tokens of the notifier have ended.
        self._ended_waits: list[_Wait | None] = []

    def wake_calls(self) -> None:
        # The notifier stays readable until the tasks have resumed, so the event loop calls this again.
        if not any(wait is not None and wait.needs_wakeup() for wait in self._ended_waits):
            # If a signal handler runs between these two, the calls are only polled once more.
            token_count, self._ended_waits = len(self._ended_waits), []
            self.notifier.remove_tokens(token_count)
            self._ended_waits = [self.waits.get(token) for token in self.notifier.list_tokens()]
        for wait in self._ended_waits:
            if wait is not None and wait.needs_wakeup():
                wait.wake_task()


# The event loop owns its waiters. A `WeakKeyDictionary` has callbacks, which would swallow a signal's exception.
_waiters_by_loop: dict[weakref.ref[asyncio.AbstractEventLoop], weakref.ref[_Waiters]] = {}
_tokens = itertools.count()


def _get_waiters(loop: asyncio.AbstractEventLoop) -> _Waiters:
    reference = _waiters_by_loop.get(weakref.ref(loop))
    waiters = None if reference is None else reference()
    if waiters is None:
        for loop_reference in list(_waiters_by_loop):
            if loop_reference() is None:
                _waiters_by_loop.pop(loop_reference, None)
        waiters = _Waiters()
        loop.add_reader(waiters.notifier.fileno(), waiters.wake_calls)
        _waiters_by_loop[weakref.ref(loop)] = weakref.ref(waiters)
    return waiters


async def await_call(call: _native.Call[_T]) -> _T:
    """Return the output of `call`. The awaiting task polls it, so a canceled task has taken no result."""
    loop = asyncio.get_running_loop()
    waiters = _get_waiters(loop)
    token = next(_tokens)
    try:
        call.set_notifier(waiters.notifier, token)
        while (output := call.ready_output) is None:
            wait = _Wait(loop.create_future())
            try:
                waiters.waits[token] = wait
                await wait.future
            finally:
                del wait.arguments[:], waiters.waits[token]
        # No function may be called from here on: a signal handler could run after it, and `output` would be lost.
        return output[0]
    finally:
        # Otherwise a traceback would keep the call, and with it a stream's lock or an unclaimed result.
        del call
