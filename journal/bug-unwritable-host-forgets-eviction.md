# A client without writable storage forgets an eviction (open)

**Found by** a model that tested evicted keys.

**Symptom.** A library client or a command that can write neither `configurations/` nor `$XDG_STATE_HOME` warns, and trusts
evicted keys again after its restart.

**Why no fix is possible.** The restarted process has the same files as one that runs before the eviction. If only holders of the
earlier configuration's keys answer, it also gets the same messages. So it must trust them in both cases or in neither. Neither
means that no cancel or kill switch works from a full or read-only disk, even in a cluster that never evicts a key.

**Test.** `known_issue_command_does_not_run_if_it_could_not_store_an_eviction`.
