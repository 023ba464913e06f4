# Repeated nonces may make a correct primary look late

**Found by.** The model that wrote [the rules on replays](replays.md), by reading.

**How it would show.** A client signs two envelopes with one nonce, while a lying backup keeps the forwarded queue full. The
backups count the second as a replay, which does not answer their forward.

**State.** Unreproduced, so it has no expected-failure test. In ten simulator runs with such a client and a backup that forwarded
bursts of 30 KB envelopes, the view never changed. Correct backups forwarded in six of them. That does not rule the bug out.

**Related test.** `repeated_nonces_do_not_overtake_the_answer_to_a_forward` covers the primary's queue without the lying backup.
