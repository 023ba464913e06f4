# A change after a salvage readmitted evicted keys

**Found by.** A model that followed up the other testers' leads.

**How it showed.** After a recovery from backups that preceded a replacement, the first change started nothing, and the
second gave the seat back.

**Cause.** The chain of configurations survived, the state's members did not, and only their numbers were compared.

**Fix.** Under rules version 4, each view start gives the state the signed members and limits of its view. The recovery batch
switches an older state to those rules first, and the report names the loss.

**Test.** `state_takes_the_signed_members_whose_approval_was_lost`.

**Cost and limits.** Lost revocations of clients and suspensions must still be repeated, because nothing outside the history
records them.
