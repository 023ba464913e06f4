# An assembled cluster named `development` ran on tmpfs

**Found by.** A model that tested the operator's tools.

**How it showed.** The replica started with a warning.

**Cause.** Storage compared only the name.

**Fix.** It calls `is_development_cluster`.

**Test.** `data_directory_in_memory_is_refused_except_for_development`.
