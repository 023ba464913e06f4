# One liar's invented replies slowed every client of a relay

**Found by.** A model that tested the core under faults.

**How it showed.** 5,000 replies of 8 kB per second, with one header and bodies that differed at their end, raised another
client's median latency from 4 to 150 ms.

**Cause.** Each reply was compared with up to 1,024 held ones of the same sender, and a link's turn was limited in frames and
bytes but not in time.

**Fix.** A client or relay holds one reply per replica and batch. A replica link's turn at the relay ends after 0.5 ms, whatever
its frames cost.

**Test.** `replica_holds_one_reply_per_batch`. The limit on a turn has no test of its own.
