# An export from an impaired or silent replica omitted completed trades

- **Found by:** a model that tested the operator's tools. A model that checked the upgrade had seen one missing trade beside replicas of 0.3.0.
- **Symptom:** With log syncs of 3 s, four of four exports returned at once with status 0, and lacked trades.
- **Cause:** The export awaited nothing if its replica was impaired or gave no status. The exemption was meant for a full disk,
  which stops the replica instead. A replica of another wire version never gives a status.
- **Fix:** The lock on the data directory says whether the replica runs. If it does, the export waits for what the quorum has
  executed, whatever the replica says. If nobody answers for 20 s, it refuses.
- **Test:** `export_waits_for_a_running_replica_that_does_not_answer`.
- **Cost:** A hung replica must be stopped before its files are exported.
