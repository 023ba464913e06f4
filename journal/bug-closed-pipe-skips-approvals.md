# A closed pipe skips the remaining approvals

**Found by** a model that tested the operator's tools.

**Symptom.** `firm approve halt A B C | head -1` exited 0 after two approvals.

**Cause.** A write to a closed pipe ended every command at once, with success.

**Fix.** A command that has a session open discards such output and continues.

**Test.** `closed_pipe_skips_no_approval`.

**Cost.** None.
