# An id that is reassigned at the upgrade misroutes reports

- **Found by:** A model that checked the upgrade.
- **Symptom:** The first configuration after an upgrade gave a trader's `id` to another, who got the first one's fill.
- **Cause:** An older state has no hash of its trader, which counted as a match.
- **Fix:** A state of 0.3.0 has the position of its name's claim, which [identifies its trader](bug-renumbered-trader-gets-other-fills.md).
- **Test:** `id_that_gets_another_trader_at_the_upgrade_keeps_its_reports_for_the_first`.

## No fix is possible for 0.2.0 and earlier

Those releases used a CompID only to authenticate a Logon and to write a header. They stored messages without the header, and sent no CompID to
the cluster. Take two executions, in which session 1 was served to ALPHA and to OTHER with the same requests. They leave the same directory and the same
cluster. Upgrade both with OTHER under `id = 1`. The first must refuse OTHER. The second is the ordinary upgrade, which must serve it with its orders
and unreported fills, so refusing both is no answer either.

The first Logon does not separate them. After a night or with `reset_on_logon`, the right trader sends MsgSeqNum 1 too. Any higher number is valid
for it, and an engine counts each refused attempt, so a wrong trader reaches the expected number by itself.

Test: `known_issue_directory_of_state_version_3_serves_whichever_trader_has_the_id`.
