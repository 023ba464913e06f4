# A recovery could not read the salvage files of a long chain

**Found by.** A model that tested administration.

**How it showed.** After 1,107 configuration changes, `data recover` called its own file damaged.

**Cause.** The summary holds the whole chain, and the reader gave it the limit of a history item.

**Fix.** The summary's limit follows from the longest chain. The writer refuses any item that the reader would.

**Test.** `salvage_file_with_the_longest_chain_of_configurations_is_read`.
