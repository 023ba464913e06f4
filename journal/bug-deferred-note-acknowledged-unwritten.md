# A note that waited for a full pipe was acknowledged unwritten

**Found by.** A model that tested the clients and connectors.

**How it showed.** After an order had exited with status 3, the next command's standard error was a full pipe whose reader then exited.
`order resume` printed no note, although the order rested.

**Cause.** Text that would block waits in memory until the key's lock is released, and that counted as written. The same held for a command's own result.

**Fix.** A note or a result that still waits is not acknowledged. Reads of a firm's key give no note, because a long listing always waits.

**Test.** `result_and_note_that_wait_for_a_full_pipe_are_kept`.

**Cost.** If the reader takes the text after all, the next command prints it again as a note.
