# An exception inside `call_soon` leaves a task unscheduled

**Found by** a model that tested interruptions of the Python client.

**Symptom.** After a signal handler had raised while the library woke a task, that task never ran again.

**Cause.** `Future.set_result` marks the future as done, and then loses its callback if `call_soon` raises.

**Fix.** A subclass of `Future` wraps the task's callback so that it runs once. The notifier's reader, which runs until it has
succeeded, schedules it again. Calling it directly put the application's code under a frame of the library, which failed another
test. An earlier guess, that a fix needs private fields of asyncio, was wrong.

**Test.** `test_exception_inside_call_soon_leaves_the_task_scheduled`.
