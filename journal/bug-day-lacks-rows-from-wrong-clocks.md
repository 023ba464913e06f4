# A day lacked the rows that wrong clocks had dated into it

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The clocks ran a day ahead for one trade. After a prune, the next day's positions showed 4,000 bought instead of 4,020. `--from` omitted such rows too.
- **Cause:** The check of the first batch assumed that dates and timestamps never decrease.
- **Fix:** Under rules version 4 the book keeps the range of timestamps of each of its 16 latest trading dates, and merges earlier ones. A selection that overlaps one of them needs the earlier logs.
- **Test:** `only_the_day_that_has_pruned_rows_from_wrong_clocks_is_refused` and `period_that_has_pruned_rows_from_wrong_clocks_is_refused`. Both fail without the fix.
- **Cost:** A few hundred bytes in a snapshot. Cancellations of a day that the clocks skipped need `--until` or the earlier logs, because orders have expired under that date.

The first fix kept only the highest date that had been open. It missed `--from`, and refused every day up to that date, which can be years away.

Logs that end while the clocks are ahead are still accepted as the whole of the interrupted day. Their content is that of an outage, so only the later logs can show the difference.
`known_issue_logs_that_end_while_clocks_are_ahead_pass_for_the_whole_day` gets a position of 1,000 instead of 2,000.
