# A takeover calls an order of the new day unknown

- **Found by:** A model that ran fresh seeds of the gateway's simulation. It showed in 2 of 2,400 runs.
- **Symptom:** The day's first orders executed, and the directory was lost. After the trader's reset, a status request for one of them got 39=8.
- **Cause:** The orders had overtaken the note that records the session's new day. The next gateway took the reset for the start of that day, and freed
  their ClOrdIDs.
- **Fix:** A session submits no request until the cluster has a note with its day, unless the cluster refuses the gateway's own session.
- **Test:** `order_of_a_new_day_does_not_execute_before_the_note_of_that_day`.
- **Cost:** The first request of a day waits for one more round trip, if its connection began on an earlier day.
