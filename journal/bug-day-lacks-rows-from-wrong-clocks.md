# A day lacked the rows that wrong clocks had dated into it

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The clocks ran a day ahead for one trade. After a prune, the next day's positions showed 4,000 bought instead of 4,020. `--from` omitted such rows too.
- **Cause:** The check of the first batch assumed that dates and timestamps never decrease.
- **Fix:** Under rules version 4 the book keeps the range of timestamps of each of its 16 latest trading dates, and merges earlier ones. A selection that overlaps one of them needs the earlier logs.
- **Test:** `only_the_day_that_has_pruned_rows_from_wrong_clocks_is_refused` and `period_that_has_pruned_rows_from_wrong_clocks_is_refused`. Both fail without the fix.
- **Cost:** A few hundred bytes in a snapshot. Cancellations of a day that the clocks skipped need `--until` or the earlier logs, because orders have expired under that date.

The first fix kept only the highest date that had been open. It missed `--from`, and refused every day up to that date, which can be years away.

## Open: logs that end while the clocks are ahead

`known_issue_logs_that_end_while_clocks_are_ahead_pass_for_the_whole_day` gets a position of 1,000 instead of 2,000. Its first log has a trade at
23:15 and the next batch at 09:00. A cluster that was down in between writes the same bytes, and its day is complete. The verifier runs later, so its clock
does not tell them apart, and neither does the exporter's, which is one of the wrong ones in five of seven firms.

Refusing both would refuse, for ever, every day that ended during an outage. Refusing only until the logs have continued for as long as the skipped
rest of the day was considered, and not built. It fails the first half of the same test, whose complete series also ends with one batch after a jump over the close.
