# QuickFIX never leaves the standby

- **Found by:** A model that followed the manual as a user.
- **Symptom:** With `ReconnectInterval=1` and the standby as its first address, QuickFIX did not log on in 30 s. It also failed
  `test_positions_agree_between_reports_drop_copies_and_the_export` now and then.
- **Cause:** The standby held each Logon for 500 ms. By the tester's reading, QuickFIX drops a connection that it opens in the pass in which the
  previous one ends, and that phase repeated.
- **Fix:** A Logon within 10 s of a refusal waits only for one read of the lease. Refusing it without that read would turn away the first Logon after
  a planned stop.
- **Test:** `standby_refuses_a_repeated_logon_as_soon_as_it_has_read_the_lease`.
- **Cost:** The engine's first attempt at its other address can still be lost.
