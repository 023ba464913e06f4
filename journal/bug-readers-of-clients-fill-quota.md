# The readers of restarted clients fill the quota

**Found by** a model that checked a record of requests.

**Symptom.** Six clients of one key restarted under a quota of 10, and two had their first order rejected.

**Cause.** Each kept its reader for up to 10 s after it had listed its orders.

**Fix.** An otherwise unused reader closes right after that listing.

**Test.** `resumed_sessions_of_several_clients_keep_no_readers`.

**Cost.** A client that keeps reusing a `cl_ord_id` still holds one more session.
