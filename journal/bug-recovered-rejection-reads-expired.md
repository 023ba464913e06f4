# A recovered duplicate label is reported as expired

**Found by** a model that tested the Python client.

**Symptom.** A process that recovered a `duplicate_cl_ord_id` rejection saw the reason `expired`.

**Cause.** The client applies that rule, and consumed the request's number with an expiry in the past.

**Fix.** It sends `RecordRejection` instead, whose result is the encoded reason. That covers every rejection by the client itself.

**Test.** `recovered_duplicate_label_keeps_its_reason`.

**Cost.** One more operation in rules version 4. It takes a position, like a read. Under earlier rules the recovered reason is
`malformed`.

The check of the Python record in `chaos` then failed, because it took every position of the session for an executed request. It now
skips one `RecordedRejection` for a request that was reported as not executed, and nothing else.
