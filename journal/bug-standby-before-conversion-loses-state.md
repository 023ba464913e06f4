# A standby that started before the conversion made a 0.1.0 gateway discard its state

- **Found by:** a model that tested administration and upgrades.
- **Symptom:** A fill of 30 was never reported, and the order could not be canceled.
- **Cause:** Any note counted as proof that another gateway had served the session.
- **Fix:** The conversion takes the lease from the standby. If a trader has logged on there, it adds the standby's orders from their events, and
  then continues like a state that has moved from another key. The trader has already given up the old sequence numbers, and resets them.
- **Wrong guess:** That the cluster cannot tell this state from an old backup, so that the conversion must stop with an error. The lease's note
  shows whether a converted state has ever held it, and a session's note has the time of its conversion.
- **Tests:** `standby_that_starts_before_the_conversion_yields_to_it`,
  `conversion_keeps_its_orders_and_those_of_a_standby_that_has_served_the_trader`, `backup_of_a_converted_directory_is_refused`.
- **Cost:** A restored backup of a converted directory is refused, instead of being ignored. So is a directory whose standby was of 0.2.0 or 0.3.0.
