# Throttled replays paused their victim at the primary

**Found by.** A model that reviewed the rules on replays.

**How it showed.** By reading: a relay that replays a client's envelopes until the engine throttles their cached outcomes had that
client's new envelopes held back, until a forward overrode the pause.

**Cause.** The primary paused the client of every throttled envelope, although others can send its replays.

**Fix.** A throttled replay pauses only that client's replays, which the primary refuses meanwhile.

**Test.** `throttled_replay_pauses_only_the_replays_of_its_client`.

**Other attempts and limits.** Not pausing for replays at all was rejected on paper: a client can make each of its own envelopes
count as one.
