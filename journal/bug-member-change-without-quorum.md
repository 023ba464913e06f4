# A change of a member stalled a cluster with two other replicas down

**Found by.** A model that reviewed the journal's open points.

**How it showed.** In the simulator, a replacement that was approved while two other replicas were down stopped all answers until
one returned.

**Cause.** The replaced member's signature completed the proof of the new configuration, which the remaining members could not
start. Only the approving command checked their number.

**Fix.** The replaced member does not sign. The proof then shows a quorum of the others, and until it exists the old configuration
keeps serving.

**Test.** `change_of_a_member_waits_until_a_quorum_of_the_others_votes`.

**Cost.** The old replica key stays a member until that quorum exists.

**Other attempts and limits.** Fenced replicas still sign, so a change can still leave more than `f` replicas fenced or down,
where no progress is promised. Excluding them was tried. A fenced replica cannot rejoin while an approval is pending (rule M4), so
with two changes in a row the second never happened, and a seed failed.
