# An exception inside `call_soon` leaves a task unscheduled

**Found by** a model that tested interruptions of the Python client.

**Symptom.** After a signal handler had raised while the library woke a task, that task never ran again.

**Cause.** `Future.set_result` marks the future as done, and then loses its callback if `call_soon` raises.

**Open.** Two attempts failed. In both, a subclass of `Future` kept the task's callback, so that the notifier's reader could repeat it.
Calling it directly put the application's code under a frame of the library, which failed another test. With scheduling it again,
`test_signals_lose_no_event_under_asyncio` hung in one run of CI. The likely cause is that the overridden `add_done_callback` is Python
code, so a signal handler can raise there too. The attempt was removed. A future implemented in the native module is left to try.

**Test.** `test_known_issue_exception_inside_call_soon_leaves_the_task_unscheduled`.
