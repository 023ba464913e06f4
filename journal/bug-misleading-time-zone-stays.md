# A stored time zone with a misleading sign stays in force

**Found by.** Models that checked earlier releases.

**How it shows.** `UTC+9` in an earlier schedule still means nine hours west of Greenwich.

**Why it is open.** A venue that meant the east and one that has set its hours for the west store the same rule, so any automatic
change would move the hours of one of them. New input is refused.

**Test.** `known_issue_stored_time_zone_with_a_misleading_sign_stays_in_force`, which is expected to fail.
