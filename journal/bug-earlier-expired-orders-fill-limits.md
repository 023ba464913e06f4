# Expired orders from before the upgrade filled a limit

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** A client got `open_order_limit` 1 s after all its orders had expired.

**Cause.** The [first fix](bug-expired-orders-fill-limits.md) left the orders of earlier rules in expiry lists that all clients
share.

**Fix.** The switch to rules version 4 splits those lists by client.

**Test.** `expired_orders_from_before_the_upgrade_fill_no_limit`.

**Cost.** The first batch after the upgrade visits each order that has an expiry.
