# A damaged proof turned off the restore's check for evicted signers

**Found by.** A model that tested storage and recovery.

**How it showed.** A backup that was refused when intact was restored after one bit of its checkpoint proof had flipped.

**Cause.** Damage ended the check, and counted as a pass.

**Fix.** The restore follows what a start would replay, from any kind of checkpoint, and needs a readable proof with a
correct signer at its end.

**Test.** `restore_refuses_evicted_signers_whatever_happens_to_the_checkpoint_proof`.
