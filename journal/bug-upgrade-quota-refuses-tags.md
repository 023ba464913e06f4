# The upgrade from 0.1.0 left no room for the tags of the FIX orders

- **Found by:** a model that tested administration and upgrades.
- **Symptom:** With 410,000 long labels, the last orders could not be canceled, and new ones were rejected.
- **Cause:** The default of `tag_bytes` came from a usage of 0, because that release kept the labels in the gateway.
- **Fix:** Under rules version 4, the default counts the longest tag for each resting order.
- **Test:** `upgraded_venue_has_room_for_a_tag_on_every_resting_order`.
- **Cost:** A firm with more than about 305,000 resting orders gets a higher quota than the standard one.
