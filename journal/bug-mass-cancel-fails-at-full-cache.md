# An executed mass cancel exits 1 at a full cache

**Found by** a model that tested the clients and connectors.

**Symptom.** `order mass-cancel --symbol` without a match reported that it was rejected.

**Cause.** The refusal of the spelling check's read became the command's result.

**Fix.** A failure of that read is a warning.

**Test.** `mass_cancel_without_a_match_succeeds_at_a_full_cache`.

**Cost.** None.
