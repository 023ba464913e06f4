# A label lookup restarts after each timeout

**Found by** a model that tested the client library and the commands.

**Symptom.** With `request_timeout=0.01`, a labeled order and the cancel behind it never completed.

**Cause.** The lookup waited for each page with the application's timeout, and then began its listing again.

**Fix.** Lookups have no timeout.

**Test.** `label_lookup_outlasts_the_request_timeout`.

**Cost.** None.
