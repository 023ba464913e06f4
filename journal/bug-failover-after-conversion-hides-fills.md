# A failover after the conversion of a 0.1.0 gateway lost its unreported fills silently

- **Found by:** a model that tested administration and upgrades.
- **Symptom:** The Logon was followed by neither the fill nor News.
- **Cause:** The converted reports were not marked as irreplaceable.
- **Fix:** They are, so the trader gets News and each open order's status with its filled quantity. The reports themselves cannot be rebuilt: the events of 0.1.0 have no ClOrdID.
- **Test:** `takeover_after_a_conversion_announces_the_unreported_fills`.
- **Cost:** None.
