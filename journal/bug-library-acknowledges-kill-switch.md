# An explicit session loses the result of a kill switch

**Found by** a model that checked the client's fixes.

**Symptom.** The library acknowledged Python's `set_kill_switch` by itself, so the next process did not recover it.

**Cause.** It was sent like a read. So was the first page of a mass cancel.

**Fix.** Both wait for the application's acknowledgement.

**Test.** `test_explicit_session_keeps_the_result_of_a_kill_switch`, `explicit_session_keeps_the_result_of_a_mass_cancel`.
