# Another desk with the same session id cancels the orders in a directory of an earlier release

- **Found by:** A model that checked the gateway's failovers.
- **Symptom:** The first start after the upgrade, with another key and trader, counted as a key replacement.
- **Cause:** Those directories do not name their traders, and an equal `id` counted as proof.
- **Fix:** For 0.3.0, the new key looks up the configured traders' names, and one claim must be the session's. For 0.2.0 nothing shows the trader, so
  the start fails and changes nothing, unless the firm has revoked the old key and named the new one as its successor.
- **Tests:** `other_desk_with_the_same_id_cancels_no_order_of_a_released_directory`,
  `key_is_replaced_at_the_upgrade_if_a_claim_or_a_revocation_shows_the_same_desk`.
- **Cost:** A directory of 0.2.0 needs that revocation, or one start under its old key, before its key is replaced.
