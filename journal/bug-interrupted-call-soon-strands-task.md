# An exception inside `call_soon` leaves a task unscheduled

**Found by** a model that tested interruptions of the Python client.

**Symptom.** After a signal handler had raised while the library woke a task, that task never ran again.

**Cause.** `Future.set_result` marks the future as done, and then loses its callback if `call_soon` raises.

**Failed attempts.** Two failed. In both, a subclass of `Future` kept the task's callback, so that the notifier's reader could repeat it.
Calling it directly put the application's code under a frame of the library, which failed another test. With scheduling it again,
`test_signals_lose_no_event_under_asyncio` hung in one run of CI. The likely cause is that the overridden `add_done_callback` is Python
code, so a signal handler can raise there too. The attempt was removed.

**Fix.** The task awaits an ordinary future. The notifier's reader takes the task's callback from it, wraps it in built-in
objects that call it at most once, and schedules that in each iteration of the loop until the task has resumed. So it does not
matter whether the interrupted `call_soon` had queued the callback, or whether the queued handle is interrupted. A native future
would not have sufficed, because `call_soon` itself is Python code.

The table of event loops was a `WeakKeyDictionary`, whose callback swallowed a signal's exception in 3 of 150 runs. It is now a
dictionary of weak references without callbacks. An interrupted first call could also leave a loop without its reader, so the
entry is now stored last.

**Cost.** The reader runs once more for each group of wakeups. It reads the attribute `Future._callbacks`, which asyncio does not document.

**Tests.** `test_task_resumes_once_after_an_exception_inside_call_soon`. The tests with periodic signals again raise inside asyncio,
as they did before that was excluded.
