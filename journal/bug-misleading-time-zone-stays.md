# A stored time zone with a misleading sign stays in force

**Found by.** Models that checked earlier releases.

**How it shows.** `UTC+9` in an earlier schedule still means nine hours west of Greenwich.

**Fixed part.** `firm approve schedule --hours` kept such a zone, so hours that were given today were 18 hours off too. The command now refuses
every schedule whose zone is misleading, stored or given, until `--time-zone` names a plain one:
`new_hours_are_refused_in_a_stored_time_zone_with_a_misleading_sign`.

**Why the stored schedule stays.** Release 0.2.0 documents the POSIX sign. A venue in Alaska that followed it and a venue in Tokyo that did not can have
the same genesis and the same history, byte for byte, and need opposite hours. So no replica can correct the zone. It cannot refuse it either: a halt at the upgrade would
stop the venue that has followed the manual and trades at the right hours, until five firms approve a change. That one is also the likelier, because the
other has seen its venue closed during every business day. `kestrel market` shows the next opening and close.

**Test.** `known_issue_stored_time_zone_with_a_misleading_sign_stays_in_force`, which is expected to fail.
