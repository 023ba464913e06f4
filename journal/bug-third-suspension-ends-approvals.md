# A third suspension ended all administration

**Found by.** A model that tested the firms' commands.

**How it showed.** With three firms suspended, every change stayed at four of five approvals, reinstatements too.

**Cause.** No check counted the remaining firm keys.

**Fix.** A suspension of a firm, or of its key by evidence, is refused with `TooFewFirms` unless `2f + 1` keys remain.

**Test.** `suspension_that_would_leave_no_quorum_of_firm_keys_is_refused`.

**Cost.** It needs rules version 4. A cluster that already has three suspended firms is not repaired: that would take a change
without a quorum.
