# A forked Python worker hung when it released the parent's client

**Found by.** A model that tested the clients and connectors.

**How it showed.** While the parent had requests in flight, about one worker in ten slept in `futex_wait` for ever, although it only dropped the
inherited objects.

**Cause.** A thread of the client held a lock at the fork. The calls checked the process id, but the destructors took that lock.

**Fix.** In another process, each Python object leaks what it holds of the Rust client. `void`, `acknowledge` and the getters that take a lock
raise `NotSentError` there, like the other calls.

**Test.** `test_child_of_a_fork_releases_a_busy_client`.

**Cost.** The child keeps the inherited sockets open until it exits.
