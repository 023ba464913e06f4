# A third suspension ended all administration

**Found by.** A model that tested the firms' commands.

**How it showed.** With three firms suspended, every change stayed at four of five approvals, reinstatements too.

**Cause.** No check counted the remaining firm keys.

**Fix.** A suspension of a firm, or of its key by evidence, is refused with `TooFewFirms` unless `2f + 1` keys remain.

**Test.** `suspension_that_would_leave_no_quorum_of_firm_keys_is_refused`.

**A cluster that already has three suspended firms.** The approvals of all four remaining firms reinstate a suspended firm's key, or replace it. They
include correct firms, and any other change still needs five. The test is
`all_remaining_firms_restore_a_quorum_after_too_many_earlier_suspensions`.

**Cost.** It needs rules version 4. In that state one unwilling firm blocks the repair, and the command still counts toward five.
