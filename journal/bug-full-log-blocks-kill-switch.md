# A full log blocks kill switches and mass cancels

**Found by** a model that checked the client's fixes.

**Symptom.** With its output on a full disk, every command after the first exited 1 without sending its request.

**Cause.** A command ended if it could not write the note of the previous result.

**Fix.** It sends its request and acknowledges nothing from that note on. `order resume` still fails, because the notes are its
answer.

**Test.** `note_that_cannot_be_written_blocks_no_request_and_is_kept`.

**Cost.** After `session_window` such requests, the session refuses further ones until the notes can be written.
