# A dropped arming shortened an earlier lease

**Found by.** A model that checked the fixes of the book and the leases.

**How it showed.** An order was canceled 18 s into a lease of 600 s.

**Cause.** The arming replaced the deadline, and the [first fix](bug-dropped-arming-disarms-lease.md) reverted it to the minimum.

**Fix.** `ArmSessionLease` leaves an armed lease as it is. The client sets its own timeout once the call has succeeded.

**Test.** `dropped_arming_keeps_the_deadline_of_an_earlier_holder`.

**Cost.** One more operation in rules version 4.
