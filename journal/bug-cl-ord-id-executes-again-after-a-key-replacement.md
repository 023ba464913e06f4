# A ClOrdID executed again after a key replacement and a failover (partly open)

- **Found by:** a model that checked its record of clients' requests against the promises.
- **Symptom:** An order filled, the key was replaced, and a standby took over. The same ClOrdID, without 43=Y or 97=Y, traded again on that day.
- **Cause:** A takeover read the old key's events only from the first unconfirmed report on, and not at all without one.
- **Fix:** Until the venue's next opening, it reads all retained events of the old key.
- **Test:** `takeover_by_a_successor_keeps_the_cl_ord_ids_of_the_replaced_key_for_that_day`.
- **Cost:** Such a takeover lasts as long as that read.
- **Open:** Only the successor of a revoked key can read its events, and the note names only the latest old key. So a takeover before
  `kestrel firm revoke OLD --successor NEW`, or after two replacements in a day, still lacks those ClOrdIDs. It answers their resends with 380=0.
  Refusing unflagged orders too would stop all of the session's trading for the day, and was not built. A fix needs a grant of read access
  at the replacement. Test: `known_issue_takeover_before_the_revocation_forgets_the_cl_ord_ids_of_the_replaced_key`.
