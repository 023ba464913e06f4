# A session that was added again kept a dead gateway's orders

**Found by.** A model that checked recorded histories.

**How it showed.** A gateway restarted without a session, which a reload added again. Its Logon renewed the old lease, and the old
order traded.

**Cause.** The one check for an earlier process's orders ran while the session had no configuration.

**Fix.** That check waits for a configuration.

**Test.** `session_that_returns_after_a_restart_loses_the_orders_of_the_dead_process`.

**Cost.** None.
