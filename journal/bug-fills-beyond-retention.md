# Fills beyond the retention reach no subscriber

- **Found by:** the models that designed it, as a stated limit.
- **Symptom:** A gateway or subscriber that is stopped for more than its firm's share of the event file gets `Expired`, and a FIX trader a News message.
  A FIX session resends only its last 250,000 reports, and gap-filled older ones without a word.
- **Cause:** Both stores are bounded.
- **Fix:** A resend that skips a discarded report is followed by a News message. Holding new reports until the old ones are confirmed was not chosen:
  a request can also name confirmed ones, and an engine that ignores TestRequests would get no further report.
- **Test:** `resend_that_skips_a_discarded_report_is_followed_by_news`.
- **Why the limit itself cannot go:** A replica has B bytes of disk, and an absent subscriber's resting and later orders can produce fills without bound.
  Two histories of more than B bytes of fills therefore leave the same disk, and no replica can serve both. The archive is no way out,
  because it is pruned for the same reason. The only alternative is to refuse trading before that point. But a replica cannot tell a subscriber that
  will return from one that will not, or that never existed, so one absent reader would stop its firm for good.
- **Effect:** The loss is announced, and the trades stay in the record, where `audit export` and `audit extract` find them. `stream_bytes_max` sets the limit.
