# A failover after a key replacement lost the old key's reports

- **Found by:** a model that tested the gateway.
- **Symptom:** An offline trader got only News, without its fill and its cancellation.
- **Cause:** Those reports existed only in the moved directory.
- **Fix:** The session's note names the old key. A takeover replays that key's events from the first unconfirmed one, before its own.
- **Test:** `failover_after_a_key_change_rebuilds_the_unconfirmed_reports_of_the_old_key`.
- **Cost:** The state and the note gain a field.

The cluster lets only the successor of a revoked key read its events. Without that, and for the first of two replacements in a row, the trader still gets only the News.
