# A replica wrote an archive block that it could not read

**Found by.** A model that tested consensus under load.

**How it showed.** A replica that had fallen 52 MiB behind no longer started or exported, and `data repair` found nothing.

**Cause.** All held batches became one run and one block. Reads stopped at 48 MiB, and repair checked only checksums.

**Fix.** A run has at most 34 MiB and 29,127 batches, and a longer path waits for an earlier proof. Blocks of up to 1 GiB are
read, and oversized ones are not served. Repair decodes each block. One large message no longer counts as a peer link's
backlog.

**Test.** `block_that_exceeds_a_peer_message_is_read_and_not_served`.

**Cost and limits.** A replica that far behind fetches batches that it may already hold. A bound of one speculation window
was rejected: after a power loss, the nearest durable proof can be two windows away.
