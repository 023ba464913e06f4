# A primary that paced its proposals kept two backups from answering

**Found by.** A model that checked the fixes of the consensus.

**How it showed.** The primary ordered with four backups, answered no client, and sent the other two one old proposal per 32 ms. A
client had no answer for 8 s, and its lease lapsed.

**Cause.** Each advance of a backup's chain postponed its fetch, however far ahead its peers were.

**Fix.** An advance postpones the fetch only while the backup is under 0.2 s behind the certificates of `f + 1` peers.

**Test.** `backup_fetches_although_the_primary_keeps_sending_it_old_proposals`.

**Cost.** A backup that is further behind also fetches batches whose proposals are still on their way.
