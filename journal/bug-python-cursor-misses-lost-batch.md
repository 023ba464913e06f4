# A Python subscriber missed the loss of its last batch

**Found by.** A model that checked the fixes of recovery.

**How it showed.** It resumed after a lost fill without an error.

**Cause.** It subscribes at the start of the batch, and only that cursor was checked.

**Fix.** The subscriber also checks the cursor that the caller has consumed.

**Test.** `subscriber_that_reads_a_lost_batch_again_learns_of_the_loss`.
