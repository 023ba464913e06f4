# A closing client sends an opening that it has reported as not sent

**Found by** a model that checked the client's fixes.

**Symptom.** `open_session` failed with `NotSent` at `client.close()`, and then shut out the session's owner.

**Cause.** The wait for the last acknowledgements also drove the `Open`.

**Fix.** The close first abandons every session that has not opened.

**Test.** `opening_that_a_close_reports_as_not_sent_is_not_sent`.
