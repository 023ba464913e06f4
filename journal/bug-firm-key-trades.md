# A firm's own key traded, also after its suspension

**Found by.** Two models, which tested the firms' commands and the order book.

**How it showed.** An order of the firm key filled after `suspend-firm`. No firm command listed or canceled it.

**Cause.** The engine executed any operation for that key, while the suspension and the listings left the key out.

**Fix.** `roles.rs` has one allowlist for each restricted key. Orders that such a key entered under earlier rules stay, `firm
orders` and `firm cancel-orders` reach them, and a suspension or replacement ends them through `clear_book_state`.

**Test.** `firm_key_and_drop_copy_can_neither_trade_nor_use_controls`,
`earlier_orders_of_a_firm_key_end_with_its_suspension_its_replacement_or_its_own_cancel`.

**Cost.** It needs rules version 4. Canceling the earlier orders at the upgrade was rejected, because an upgrade keeps the book.
