# Frequent closings fail another process's opening (open)

**Found by** a model that tested the client library and the commands.

**Symptom.** If a process closes a session during each of eight round trips of another process of its key, that one's opening of a
new session is rejected with `WrongEpoch`. Nothing is lost, and it may be repeated.

**Cause.** A new session must name the successor of the highest closed epoch.

**Why it stays open.** The slower process would have to sign an `Open` for an epoch that it has not seen. If that is refused or
delayed, a faulty replica can replay it once the session has reached the preceding epoch, and shut out its owner. An epoch for
each closed session would avoid the race, but makes the replicas' state unbounded. A separate action that only creates a session,
for a range of epochs, might work. It was not built.

**Test.** `known_issue_new_session_opens_while_a_faster_process_closes_sessions`.
