# The longest expiry overflows

**Found by** a model that checked the client's fixes.

**Symptom.** `expiry=timedelta.max` raised `OverflowError`.

**Cause.** Its microseconds exceed 64 bits.

**Fix.** The expiry saturates.

**Test.** `test_longest_expiry_is_accepted`.
