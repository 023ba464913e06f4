# Checking votes that leave before their sync

## Problem

One sync can cover a batch and its certificate only if the vote leaves first. A power loss then erases votes that others
hold, and the safety argument assumed that a correct replica remembers every vote.

## What each rule prevents

The model check finds a counterexample when any of the first three is removed. Each also has a scripted scenario and a mutant.

| Rule | Without it |
|---|---|
| A process votes only for certified batches in its start view | It votes for a second proposal at one sequence, and two certificates of one view conflict |
| Replies and local commits wait for the sync | A completed request is missing from the correct replicas' reports |
| A new primary counts only reports whose certified history it holds | A liar reports a certificate of erased batches, and nobody can fetch the start history |
| A vote waits for the durable entry into its view | After a restart the view is not the start view, and the first rule does not apply |
| A peer's `Stored` notice fences an old disk, and a vote of the same view does not | Either an old disk votes again, or a power loss of all replicas fences them all |

The cost: an old disk that has lost nothing but a confirm vote is no longer detected, and counts against `f`.

## Model check

Power loss multiplies the states: three views by one slot have 866,376, and two views by two slots 12,334,209, which take
six minutes. Three views by two slots passed 10 GB without finishing.

## Wrong guesses

- That the test of a primary with a wild timestamp covers the timestamp rule. A mutant that accepts a stale timestamp
  survived it, so that case is scripted now.
- That a confirm vote precedes the sender's other votes of its view. It waits for a sync and they do not. The promise checker
  failed 3 of 100,000 seeds for that; the replicas were right.

## Limits that the first version missed

Each was measured by a test before its fix.

| Sender | What it could do | Fix |
|---|---|---|
| A firm that sends only to the backups | 5.0 MB ordered in 3 s, at a quota of 256 KiB/s | Backups forward only within the quota |
| A client that asks for large cached results | 157 MB of replies | A reply over 1 KiB counts against the quota, at an eighth of its size |
| A replica that claims to be ahead | 296 MB of answers to fetches in 2 s, free of charge | Answers have a budget of their own |
| A replica, at a relay | 30 frames of 24 MiB read in 2 s | It is not read while it is far ahead of all but `f` others |
| A replica that serves the log slowly | Kept a lagging peer from a newer checkpoint | The log is preferred only while `f + 1` peers supply it |
