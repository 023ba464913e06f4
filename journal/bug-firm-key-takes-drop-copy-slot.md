# A firm's own key could become a drop copy

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** `firm drop-copy 1000000` succeeded, and took a slot that no listing showed.

**Cause.** The [fix for that key's orders](bug-firm-key-trades.md) let the firm execute every operation for it.

**Fix.** The key's allowlist also applies on its firm's authority.

**Test.** `firm_key_and_drop_copy_can_neither_trade_nor_use_controls`.

**Cost.** None.
