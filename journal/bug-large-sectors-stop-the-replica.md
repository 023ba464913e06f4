# A disk with sectors of 16 KiB stopped the replica

- **Found by:** a model that tested the operator's tools.
- **Symptom:** The first write of the log failed with EINVAL.
- **Cause:** Direct writes are aligned to 4 KiB. Only a refusal at `open` led to buffered writes.
- **Fix:** A file whose direct write is invalid is written through the page cache from then on. The sync is the same.
- **Test:** `write_is_buffered_if_the_direct_one_is_invalid`, which assumes smaller sectors than the disk has. No disk with 16 KiB was available.
- **Limit:** Frames then share a sector, so they rely on the device writing one sector atomically.
