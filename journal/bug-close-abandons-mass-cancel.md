# A close abandons a running mass cancel

**Found by** a model that tested the client library and the commands.

**Symptom.** `session.close()` left 3,976 of 5,000 orders, silently or with "not sent".

**Cause.** A closing session refused the later pages, and a page's error became that of the whole call.

**Fix.** Closing a session or a client waits for its mass cancels, whose pages pass the limits on submissions. An error after the
first canceled order is an unknown outcome.

**Test.** `mass_cancel_finishes_before_its_session_or_its_client_closes`.

**Cost.** `client.close` can wait for `request_timeout`.
