# Fills beyond the retention reach no subscriber (open)

- **Found by:** the models that designed it, as a stated limit.
- **Symptom:** A gateway or subscriber that is stopped for more than its firm's share of the event file gets `Expired`, and a FIX trader a News message. A FIX session resends only its last 250,000 reports.
- **Cause:** Both stores are bounded.
- **Effect:** The loss is announced, and the trades stay in the record, where `audit export` and `audit extract` find them.
- **No fix without a new feature:** An absence has no bound and a disk has one. A replica must then drop events, or stop trading, which would let one absent subscriber halt the venue. Events could be computed again from the archive, but only by a second engine that replays from the archive's base for that subscriber, and not after a prune.
