# A session id could collide with an auxiliary one

**Found by.** Models that checked earlier releases.

**How it showed.** Opening the id of another process's renewals ended its lease, and the book canceled its orders.

**Cause.** Applications may use all 2^32 session ids, so no mapping into that range is free of collisions.

**Fix.** A session's key has a space beside its id, in the three bits that the id's five-byte varint left unused. Earlier rules decode
exactly the same inputs as before. Renewals have a session in the space `Lease`, and reads have none. A receipt verifies only for an
application's session.

**Test.** `no_session_of_an_application_ends_a_lease`, `lease_session_is_independent_of_the_session_with_its_id_and_of_the_session_limit`,
`application_keys_decode_from_exactly_the_encodings_of_ids`.

**Cost.** Rules version 4. A firm may have 65,536 lease sessions. That of a killed process stays until its id is armed again, or the firm
closes all sessions of the client. A faulty primary can replay a read, which takes a position and changes no state.

**Considered.** Renewals without a session would need the book to reject a replayed arming, and so a record of each ended lease.

**A program that only hangs** keeps its lease, as documented: the lease is a promise about the process. A program that waits for a rare
event and one that waits for ever make the same calls, so any rule that cancels the orders of the second cancels those of the first.
