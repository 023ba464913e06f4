# A session id can collide with an auxiliary one

**Found by.** Models that checked earlier releases.

**How it shows.** Opening the id of another process's renewals ends its lease. A program that only hangs keeps its lease.

**Why it is open.** Applications may use all 2^32 session ids, so no mapping into that range is free of collisions. A second range
needs a new request format, which was not built. The library cannot tell a program that hangs from one that is idle.

**Test.** `known_issue_session_with_the_id_of_the_renewals_ends_the_lease`, which is expected to fail.
