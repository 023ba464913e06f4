# A mass cancel takes later orders after its timeout

**Found by** a model that tested the client library and the commands.

**Symptom.** Two orders that were entered after `cancel_orders` had timed out were canceled, and one lacked the number that
`get_next_number` had announced.

**Cause.** The later pages were submitted between the application's requests.

**Fix.** When its wait ends, the mass cancel reserves numbers for its remaining pages, and later requests are deferred behind
them. One unbounded request would stall the book, and pages in another session would not be shut out by a new process.

**Test.** `dropped_mass_cancel_takes_neither_later_orders_nor_their_numbers`.

**Cost.** Up to a quarter of `session_window` in requests without an effect, after a timeout only. If that is too few, the session
[refuses later orders](bug-mass-cancel-retries-fill-window.md) meanwhile.

**Open.** The pages beyond the reservation still take numbers that `get_next_number` has announced
(`known_issue_unreserved_pages_leave_the_announced_number`). Reserving for every call was built, and hung the session: the count of
pages is unknown in an outage, and the window is finite.
