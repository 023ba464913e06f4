# A checkpoint relies on an unsynced event manifest

**Found by** a model that tested the event streams.

**Symptom.** A kill between the write and the sync of the manifest, and then a power loss, removed one checkpoint interval of
events.

**Cause.** The restart read the manifest from the page cache. It covered the checkpoint, so nothing synced it before that became
durable.

**Fix.** The start syncs the event files and their directories before it reads them.

**Test.** `manifest_of_an_earlier_process_is_synced_before_a_checkpoint_relies_on_it`.

**Cost.** Five syncs at the start.
