# An unread listing blocks its key's other commands

**Found by** a model that tested the client library and the commands.

**Symptom.** `order list | while read; order cancel` deadlocked, and an unread `firm orders` blocked the kill switch.

**Cause.** The listing blocked in a write to its pipe while it held the key file's lock, and others waited for that without a
limit.

**Fix.** While the lock is held, output that would block waits in memory. A command says that it waits for the lock, and gives up
after six times `--timeout`; once that time would fail a queue of healthy commands.

**Test.** `unread_listing_blocks_no_other_command_of_its_key`.

**Cost.** None.
