# Telling replays from new envelopes (D1, T5)

## Problem

A backup counted any 32 KiB of a client's envelopes as the answer to a forward, and forwarded nothing for a client past its quota.
A lying primary could use old envelopes for either, and censor its victim for a whole term of 9 s. The victim's 7 s lease lapsed.
A relay's replays likewise used up the client's envelope rate and log quota at a correct primary.

## Options

Only the last was built. The others were rejected by reasoning.

| Option | Result |
|---|---|
| Look the envelope up among the recently ordered digests | That index holds 28,000 to 56,000 envelopes of one view, and a liar has the whole archive |
| Only the forwarded envelope answers | A correct primary must then reorder a session, or move up to 2 MiB of one client ahead of everyone |
| A counter per client process, kept across views | After a restart of the backups, every old process's envelopes are new once more |
| A highest counter per view | A correct primary orders a lost, forwarded envelope before its predecessors, which would then be no backlog |
| The view, a random series and a counter in the 64-bit nonce, and ranges of seen nonces per view | Chosen. No stored format changes, and a filter holds at most 256 ranges per client |

A replay stays valid, so a client with an outdated view loses only priority. Each quota has two token buckets: replays need credit in the
total, and new envelopes only in their own. A client that disguises new envelopes as replays gains one more burst, and no rate.

## Also found by reading

- A fast client's later envelopes answered the forward of its censored one. Now only earlier ones of that process count.
- A primary that kept a backup's window full stopped its watches. That time now counts toward censorship, though not toward delay.
- One liar could double the censorship timeout for the next. It now ignores `f` doublings.

## Left open

- Replays whose cached outcomes the engine throttles still pause their client at the primary. A forward overrides the pause.
- A client that signs two envelopes with one nonce, while a lying backup keeps the forwarded queue full, may make a correct primary look late.

| Row | Test |
|---|---|
| D1, T5 | `replays::primary_that_answers_forwards_with_*`, `primary_that_exhausts_its_victims_quota_with_replays_is_replaced` |
| D1, lease | `replays::lease_of_a_renewing_client_outlasts_two_lying_primaries` |
| D1, displacement | `replays::relay_that_replays_past_*` |
