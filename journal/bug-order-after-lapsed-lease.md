# An order that arrived after the lapse rested for ever

**Found by.** A model that tested the client libraries.

**How it showed.** A proxy held a bot's order for 12 s. It entered after the bot's exit, and traded.

**Cause.** A lapse left no state, so the book could not tell the session from one that was never armed.

**Fix.** The library marks each order of an armed session with `needs_lease`, and the book refuses it without a lease. Renewals
use `ExtendSessionLease`, because a delayed `RenewSessionLease` would arm the lease for that order. A mark on each lapsed session
was rejected, because it would fill the firm's controls.

**Test.** `delayed_extension_and_order_are_refused_after_a_lapse`, `order_that_follows_the_end_of_its_lease_is_refused`.

**Cost.** It needs rules version 4. The library decodes each request of an armed session once more.
