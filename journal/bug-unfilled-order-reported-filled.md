# An order that never traded was reported as filled

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** A replace with `38=0` got `39=2` and `14=0`.

**Cause.** Before a [total of 0](bug-replace-to-zero-leaves-order.md) was accepted, only fills could leave nothing open.

**Fix.** Without fills, the status is Canceled.

**Test.** `replace_of_an_unfilled_order_to_zero_reports_it_as_canceled`.

**Cost.** None.
