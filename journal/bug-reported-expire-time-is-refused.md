# A reported ExpireTime is refused in a replace

- **Found by:** A model that followed the manual as a user.
- **Symptom:** A replace that repeated tag 126 of the report was refused as a change.
- **Cause:** The book kept microseconds, and the report had milliseconds.
- **Fix:** Tag 126 is cut to milliseconds, and so is that of an older order in the comparison.
- **Test:** `replace_may_repeat_the_sent_or_the_reported_expire_time`.
