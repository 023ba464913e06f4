# An export by root broke the service user's exports

**Found by.** A model that tested the operator's tools.

**How it showed.** They failed with "Permission denied".

**Cause.** `pinned/` belonged to root.

**Fix.** What root creates through `RealDisk` gets the owner of its directory.

**Test.** `files_that_root_creates_belong_to_the_owner_of_the_data_directory`.

**Cost and limits.** The test can fail only when it runs as root.
