# An arming returned before its timeout applied

**Found by.** A model that checked earlier fixes and the upgrade.

**How it showed.** A process armed with 7 s and exited at once. Its predecessor's 600 s stayed in effect.

**Cause.** The fix for interrupted armings sent the timeout in a second request, and did not wait for it.

**Fix.** The call waits for it. That costs a round trip after an earlier holder, and a call that is dropped during it sets the timeout.

**Test.** `arming_returns_after_its_timeout_has_replaced_that_of_an_earlier_holder`. It also passes without the fix,
because only a killed process loses the race.
