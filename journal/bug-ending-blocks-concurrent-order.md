# An order submitted during `lease.end(true)` blocked its session

**Found by.** A model that checked the client's fixes.

**How it showed.** One thread submitted orders while another called `lease.end(true)`. The call returned after one second, but a request
of the first thread never completed, and neither did any later request of the session, including cancels.

**Cause.** The ending placed a barrier before the session's later requests, and then locked the session again to find the requests
that it must wait for. A request between those two steps waited for the barrier, and the barrier's holder waited for that request.
The barrier had come with the session spaces, so no release has the bug.

**Fix.** The barrier records the first number that it defers, and the ending waits only for requests before that number.

**Test.** `canceling_ending_blocks_no_order_that_another_thread_submits_meanwhile`.
