# After a power loss, a conversion did not recognize its own lease

- **Found by:** a model that tested administration and upgrades.
- **Symptom:** Every start ended with "another gateway now trades".
- **Cause:** The holder was derived from a cursor that had not been synced.
- **Fix:** It is derived from the session ids alone.
- **Test:** `repeated_conversion_recognizes_its_lease_with_an_earlier_cursor`.
- **Cost:** None.
