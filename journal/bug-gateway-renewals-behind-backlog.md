# Other traders' bursts canceled a connected trader's orders

**Found by.** A model that followed up suspected faults.

**How it showed.** Under a log quota, 100 traders sent 128 orders each, and an idle trader's order was canceled on disconnect.

**Cause.** The control session [waited behind the others](bug-renewals-behind-backlog.md).

**Fix.** `DriverLink` gives the gateway's reserved sessions priority.

**Tests.** `backlog_of_other_sessions_does_not_cancel_the_orders_of_an_idle_trader`,
`session_with_priority_sends_ahead_of_a_backlog_and_in_a_probe`.

**Cost.** None.
