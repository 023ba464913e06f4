# A salvage lost archived batches that were damaged at different offsets

**Found by.** The model that fixed [undecodable copies](bug-salvage-needs-decodable-copies.md), as a limit of that fix.

**How it showed.** Three disks each had one flipped bit in the block with the same batches. The recovery ended before them, and
reported no loss that a file shows.

**Cause.** A flipped bit can end the decompression. Replicas compress different ranges with different proofs, so the compressed bytes
have no majority. The report ignored the name of the file, which states its last batch.

**Fix.** Each block ends with a parity stripe, so one disk suffices to restore one bad sector per block, also the header's. The salvage
file keeps the last sequence of each damaged archive file, and the report names it if the recovered history ends earlier.

**Test.** `archive_blocks_that_do_not_decompress_are_restored_from_their_parity` and
`archive_file_of_which_nothing_is_readable_is_named_as_a_loss`.

**Cost and limits.** 4 or 8 KiB per block, which is 2 to 3% of a full one. A block of an earlier release has no parity. It, and a block
with two bad stripes on every disk, is merged as far as it decompresses.
