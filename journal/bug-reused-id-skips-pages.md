# A reused order id made paged calls skip orders

**Found by.** Two models, which tested the order book and checked recorded histories.

**How it showed.** While one quote was canceled and entered again under its id, `cancel_orders` left 1,975 of 3,000 orders, and
`list_orders` omitted 2,980.

**Cause.** The cursor was a client order id, which then named the new order at the end of the session's list.

**Fix.** The book issues a unique cursor to an order when a page ends there (`cursors.rs`). It follows the order through replaces,
and ends with it. An entry number in every order was rejected: it needs a second index on the order path, and a migration of all
resting orders.

**Test.** `mass_cancel_does_not_continue_at_a_later_order_with_the_same_id`,
`listing_omits_no_order_while_the_ids_at_its_page_starts_are_reused`,
`cursor_follows_its_order_through_a_replace_and_a_restore_and_serves_no_other_session`.

**Cost.** It needs rules version 4. Listings now change replicated state, by at most one cursor for each resting order. A `start`
that was never issued is still read as an order id, so that a gateway's mass cancel continues across the upgrade.
