# An opening executes after `NotSent`

**Found by** a model that tested the client library and the commands.

**Symptom.** A cut-off client's `open_session` and arming raised `NotSentError`. When its links returned, they shut out another
process, whose order was then canceled.

**Cause.** The `Open` was retried for ever, with each newer epoch.

**Fix.** The last waiter's timeout or drop abandons the opening. An `Open` that is in flight names one epoch, so it cannot shut
out a later process. The error is `NotSent` only if no envelope had a link to leave by.

**Test.** `opening_that_has_timed_out_says_whether_it_was_sent_and_shuts_no_later_process_out`.

**Cost.** A timeout of `open_session` can be `OutcomeUnknown`, and takes at least 1 s. `NotSent::OpenOverload` is gone.
