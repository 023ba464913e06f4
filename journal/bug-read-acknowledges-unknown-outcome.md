# A read takes the note of `order resume`

**Found by** a model that tested the client library and the commands.

**Symptom.** After exit status 3 and a `kestrel book`, `order resume` printed no note of an order that had executed.

**Cause.** Reads resumed the default session, and every command acknowledged the recovered results before it printed them.

**Fix.** Reads have a session of their own. Recovered results are acknowledged only after their notes are written.

**Test.** `reads_leave_the_note_of_an_unknown_outcome`.

**Cost.** One more session for each key that runs a reading command.
