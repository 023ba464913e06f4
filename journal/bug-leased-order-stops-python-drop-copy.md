# A protected order stopped a Python drop copy

**Found by.** A model that checked the gateway's failovers.

**How it showed.** After one order with cancel on disconnect, every read of the stream raised `TypeError`.

**Cause.** The [fix for delayed orders](bug-order-after-lapsed-lease.md) serialized the new field `needs_lease`, which Python's
`NewOrder` lacks.

**Fix.** Only the binary encoding has that field.

**Test.** `test_drop_copy_reads_an_order_of_an_armed_session`.
