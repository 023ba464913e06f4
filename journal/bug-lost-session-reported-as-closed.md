# A lost session failed as closed

**Found by.** A model that tested the client libraries.

**How it showed.** After `data recover`, a session with a lost order got "the session is closed".

**Cause.** The new history reused its epoch, and closed a session with it.

**Fix.** A recovery raises all later epochs by about four million. A missing session with an earlier epoch is refused with
`HistoryLost`.

**Test.** `session_of_a_lost_history_is_not_taken_for_a_closed_one`.

**Cost and limits.** At first it also covered [sessions that had survived](bug-surviving-session-reported-as-lost.md).
