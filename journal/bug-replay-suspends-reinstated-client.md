# A replayed envelope had a reinstated client suspended again

**Found by.** A model that tested the core under faults.

**How it showed.** A lying primary ordered a client's old envelope with an invalid signature again. Five correct firms took it as
evidence from after the reinstatement.

**Cause.** `firm approve suspend` dated an envelope by the latest batch that holds it, and an envelope's MACs never expire.

**Fix.** It dates each envelope by its first occurrence in the firm's archive, also with `--sequence`.

**Test.** `replayed_envelope_counts_at_its_first_occurrence`.

**Other attempts and limits.** A firm that has pruned the first occurrence needed [another rule](bug-replay-of-pruned-envelope-is-evidence.md). Dating by the view in
the nonce was rejected on paper, because the client chooses it. Having backups verify the signatures of all replays would let any
client load them.
