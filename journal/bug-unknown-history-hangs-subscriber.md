# A cursor with a higher history id hung its subscription

**Found by.** A model that checked the fixes of recovery.

**How it showed.** After two recoveries with different clocks, it got no event and no error.

**Cause.** Responses with a lower id passed for those of lagging replicas.

**Fix.** It fails with `HistoryLost` once a quorum has named one other history for ten requests.

**Test.** `cursor_of_a_lost_history_is_refused_and_the_others_resume`.
