# `verify` confirmed half a day of an earlier release without a word

- **Found by:** a model that compared the manual with the code.
- **Symptom:** Positions from logs that began or ended within their day "matched the log", if the history ended before release 0.4.0.
- **Cause:** [The check of the coverage](bug-partial-day-exports-and-verifies.md) was skipped, because those releases wrote such files and they must still verify.
- **Fix:** The check always runs. For such a history the status stays 0, and the report says that the files are not shown to cover their period, and which logs are missing.
- **Test:** `verify_names_the_missing_part_of_a_day_of_an_earlier_release`.

Two other warnings were examined and left. A backup with a gap copies all that the replica holds and names the missing range; failing would
leave no backup for as long as no peer can fill it. An export warns of a gap only after the operator has accepted it with `audit prune`, and `verify`
refuses a series with that gap.
