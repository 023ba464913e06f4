# A test expects a MsgSeqNum that a notice may take

- **Found by:** A model that read the tests.
- **Symptom:** By reading, `hangup_reloads_the_sessions_and_an_invalid_file_changes_nothing` fails after a stall of 3 s. It was not reproduced.
- **Cause:** The documented notices 340=1 and 340=2 take MsgSeqNums, and the test expected the report at 34=2.
- **Fix:** The test demands that all messages, including notices, have consecutive numbers from 1.
- **Test:** `hangup_reloads_the_sessions_and_an_invalid_file_changes_nothing`.
