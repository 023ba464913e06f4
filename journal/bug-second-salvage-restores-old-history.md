# A second salvage restored the abandoned history

**Found by.** A model that checked the fixes of recovery.

**How it showed.** A firm that had missed the first recovery took part with its old disk. Every order since was dropped,
without a reported loss.

**Cause.** No file linked the two histories, so the longer one won.

**Fix.** A longer, older checkpoint is also abandoned if its state lacks a recovery of the latest history.

**Test.** `longer_history_that_lacks_a_recovery_is_abandoned`.

**Cost and limits.** The report can name batches of the abandoned history as lost again, if no file links them to its checkpoint.
