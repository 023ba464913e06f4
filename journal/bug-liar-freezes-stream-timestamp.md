# A liar freezes the timestamp of an idle stream

**Found by** a model that tested the cluster with lying replicas.

**Symptom.** A source that answered with endless empty pages without a timestamp kept `get_timestamp` constant.

**Cause.** The stall timer watched only the cursor, and any advance reset it.

**Fix.** The timer is reset only when the stream has reached the cursor and the timestamp that any source had reported at the
previous reset. That also covers a liar that confirms either in tiny steps.

**Test.** `liar_freezes_neither_the_timestamp_nor_the_cursor_of_an_idle_stream`.

**Cost.** A step back of the cluster's time causes one hedge.
