# Two tests of client links failed on a loaded machine

**Found by.** A model that ran the continuous integration under load.

**How it showed.** `answers_go_only_to_the_process_that_has_sent_the_envelope` timed out now and then. With 14 copies on one CPU,
at least 7 failed.

**Cause.** The test's. In each of the five failures that were read, the reply arrived, and the view ended before its certificate.
A client then resends, but the test's raw client does not.

**Fix.** That test and `large_reply_is_copied_to_only_a_few_of_its_clients_links` check where answers go, and inject no fault.
They now run on replicas that never time a view out. Their assertions and workloads are unchanged.

**Test.** Those two.

**Other attempts and limits.** A resend, tried earlier, can cause a second answer, which the test could not tell from a
misdirected one.
