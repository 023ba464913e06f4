# A standby that started before the conversion made a 0.1.0 gateway discard its state

- **Found by:** a model that tested administration and upgrades.
- **Symptom:** A fill of 30 was never reported, and the order could not be canceled.
- **Cause:** Any note counted as proof that another gateway had served the session.
- **Fix:** The conversion takes the lease from a standby on which no trader has logged on. Otherwise it stops with an error, and keeps its files.
- **Test:** `standby_that_starts_before_the_conversion_yields_to_it`, and `conversion_is_refused_once_a_standby_has_served_the_trader`.
- **Cost:** A restored backup of a 0.1.0 directory is refused, instead of being ignored.

Merging a 0.1.0 state with a standby that has served the trader was not attempted: the cluster cannot tell that state from an old backup.
