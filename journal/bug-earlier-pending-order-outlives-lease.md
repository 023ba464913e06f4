# A pending order of release 0.3.0 enters after its lease has lapsed

- **Found by:** A model that checked earlier fixes and the upgrade.
- **Symptom:** A gateway of 0.3.0 was killed with a pending order of a `cancel_on_disconnect` session. The new gateway started after the lapse
  and without that session, and entered the order.
- **Cause:** Release 0.3.0 stored no `needs_lease`, so only the configuration showed the protection.
- **Fix:** The first recovery of a session that is no longer configured for its trader rejects the pending orders and replaces that have not
  executed. The rule is the same for every release's state. A session that is still configured follows its current setting.
- **Wrong guess:** That the order of an unprotected session must be entered. A reported rejection loses nothing.
- **Found with it:** Another trader could take the `id` while such a rejection was unconfirmed, which dropped it. Every unconfirmed message now
  keeps the `id`, not only one that an event implies.
- **Tests:** `pending_order_is_rejected_if_its_trader_is_removed_before_the_restart`,
  `order_that_an_earlier_release_has_left_pending_does_not_enter_without_its_session`.
- **Cost:** The pending orders of an unprotected session are rejected too, if a restart removes it.
