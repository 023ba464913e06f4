# A mass cancel took later orders after its timeout

**Found by.** A model that tested the client library and the commands.

**How it showed.** Two orders that were entered after `cancel_orders` had timed out were canceled, and one lacked the number that
`get_next_number` had announced.

**Cause.** The later pages were submitted between the application's requests.

**Fix.** When its wait ends, the session's later requests wait behind a barrier in the client, and the remaining pages use the space
`Continuation`. Such a request takes no number, and executes only at the session's named epoch and next number. So a new process shuts it
out, and a replay reaches no later order.

**Test.** `dropped_mass_cancel_takes_neither_later_orders_nor_their_numbers`, `pages_of_dropped_mass_cancels_leave_the_announced_number`,
`continuation_executes_only_until_the_next_request_or_opening_of_its_session`.

**Cost.** Rules version 4. A retransmitted page executes again, so its count is not exact. Nobody receives the count of those pages.

**Earlier attempts.** Reserving numbers for the pages [filled the window](bug-mass-cancel-retries-fill-window.md), and a limit on the
reservations let pages take announced numbers again. One unbounded request would stall the book.
