# Frequent closings failed another process's opening

**Found by.** A model that tested the client library and the commands.

**How it showed.** If a process closed a session during each of eight round trips of another process of its key, that one's opening of a new
session was rejected with `WrongEpoch`.

**Cause.** A new session had to name the successor of the highest closed epoch.

**Fix.** The state keeps each client's last 256 closings. If they show that the key has never had the named epoch, the session is created at
the successor of the highest one, and the outcome `Created` names that. The client still signs only an epoch that follows one it was told,
and an existing session still takes only its exact successor. So no replayed `Open` shuts an owner out, or creates a closed session again.

**Test.** `new_session_opens_while_a_faster_process_closes_sessions`, `opening_that_other_closings_overtake_creates_its_session_once`.

**Cost.** Rules version 4, and up to 4 KiB per client. Over 256 closings within one round trip still make that attempt start again.

**Failed attempt.** Creating the session and answering `WrongEpoch` needed no new outcome. The engine's property test refused it, rightly: a
refusal must have no effect.
