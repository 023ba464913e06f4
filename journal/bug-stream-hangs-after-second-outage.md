# A stream hangs after two outages

**Found by** a model that checked the client's fixes.

**Symptom.** After the links had returned only briefly between two outages, no trade arrived for 20 s on healthy links.

**Cause.** The subscriber took its lost `GetRange` requests for delayed ones, and discarded as many fresh answers.

**Fix.** `Drain` and its answer carry the request's number, so the subscriber counts nothing.

**Test.** `requests_lost_in_one_outage_do_not_delay_the_subscription_after_the_next`.

**Cost.** Two more stream messages in wire version 4.
