# A dropped arming disarmed a dead process's lease

**Found by.** A model that tested the client libraries.

**How it showed.** A successor's arming was canceled, and the killed bot's order traded over 20 s later.

**Cause.** A dropped arming always ended the lease, whoever had armed it.

**Fix.** A task awaits the arming's result, and ends the lease only if that request armed it. Otherwise the lease lapses at its deadline.

**Test.** `dropped_arming_lets_the_lease_of_an_earlier_holder_lapse`.

**Cost.** The next arming of that session waits for that result.
