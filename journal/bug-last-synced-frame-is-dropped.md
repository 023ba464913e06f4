# Damage to the last synced frame dropped its votes

**Found by.** The models that designed the log, as a stated limit.

**How it showed.** After a power loss and one flipped bit in the last frame, the replica started unfenced without a vote that it had synced.

**Cause.** Only a later frame says that a frame was synced, so a bad last frame passed for a torn write.

**Fix.** Each frame ends with a parity stripe, and a start rewrites a last frame that its parity restores. That is right for a
torn frame too, because the log may keep any prefix of what was written. The gateway's journal shares the code.

**Test.** `damage_to_the_last_synced_frame_is_repaired`.

**Cost and limits.** 512 to 1,023 bytes per frame before it is padded to 4 KiB, and about 3% for frames above 32 KiB. Damage to two
stripes, or the loss of the whole write, is still [a rollback](limits-of-recovery.md).

**Rejected.** Fencing if the bad frame has an intact header, or differs from its parity in few bits. Torn frames can look like both,
so a power loss of the cluster could fence more than `f` replicas.

**A second bug.** With the new frame sizes, `crash_at_every_operation_of_a_recovery_leaves_it_fenced_or_complete` met a crash
after only the first, damaged segment had been moved aside. The others passed for a log that had dropped that segment's batches,
and `data inspect` reported one as missing. Segments are now moved from the last to the first.
