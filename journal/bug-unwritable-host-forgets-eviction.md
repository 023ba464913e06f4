# A client without writable storage forgot an eviction

**Found by.** A model that tested evicted keys.

**How it showed.** A library client or a command that could write neither `configurations/` nor `$XDG_STATE_HOME` warned, and trusted
evicted keys again after its restart.

**Cause.** The restarted process has the same files as one that runs before the eviction, and may get the same messages. It must trust those
keys in both cases or in neither.

**Fix.** Neither: a client that may write to neither directory does not start. A full disk passes that check, so that it blocks no cancel.
If it then refuses a configuration, an empty file records the number and the digest in its name, and a later client starts only once it has
fetched that configuration.

**Test.** `command_does_not_run_if_it_could_not_store_an_eviction`, `command_does_not_trust_keys_whose_eviction_a_full_disk_has_refused`.

**Cost.** A host with only read-only storage needs `$XDG_STATE_HOME`. A disk that cannot even take an empty file at the time of a change
still gets only a warning.
