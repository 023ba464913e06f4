# The manual describes a removed coalescing rule

**Found by** a model that compared the manual with the code.

**Symptom.** `docs/client.md` said that envelopes leave once per 25% of the latency.

**Cause.** The page was not updated when the spacing became a function of the envelopes in flight.

**Fix.** The row now states the rule of `spacing.rs`.

**Test.** None: only the manual has changed.

**Cost.** None.
