# A drop copy key could change the book

**Found by.** A model that tested the order book.

**How it showed.** Its kill switches filled the firm's 65,536 controls, so a trader could not arm cancel on disconnect.

**Cause.** Only orders, replaces and transfers checked for a drop copy.

**Fix.** The allowlist in `roles.rs` leaves it reads, markers, its lease and 1,024 notes, which a drop copy gateway needs.

**Test.** `firm_key_and_drop_copy_can_neither_trade_nor_use_controls`, `drop_copy_cannot_use_all_notes_of_its_firm`.

**Cost.** It needs rules version 4. A client that becomes a drop copy can no longer cancel its earlier orders; its firm can. A
trading client can still fill its own firm's controls.
