# A disarming overtook earlier orders

**Found by.** A model that tested the client libraries.

**How it showed.** An order that was submitted before `disarm_cancel_on_disconnect(cancels_orders=True)` entered after it, and
traded.

**Cause.** The ending went out at once in the renewals' session.

**Fix.** It waits for the session's earlier requests, and the renewals continue meanwhile. An ending that cancels is also sent after 1 s, so that a blocked session cannot keep its orders trading.

**Test.** `ending_follows_the_earlier_orders_of_its_session_and_precedes_the_next_arming`.

**Cost.** A disarming takes as long as the session's backlog.
