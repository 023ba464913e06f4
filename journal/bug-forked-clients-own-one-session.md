# Forked clients both own a session

**Found by** a model that tested the contracts with the operating system.

**Symptom.** Two Python workers, forked from a parent that had connected once, opened one session and sent the same order. Both
got a confirmation, and one order rested.

**Cause.** The client's seed came from `rand::random`, whose thread-local buffer survives a fork. The workers' `Open` nonces were
equal, so the second `Open` counted as a repetition and the second order as a retry.

**Fix.** Every identifier and seed comes from `generate_random`, which reads the operating system's generator. `clippy.toml` bans
`rand::random` and `rand::thread_rng`.

**Test.** `test_forked_worker_shuts_its_sibling_out_of_a_session`.

**Cost.** One system call per identifier, and one per batch of signatures that is verified without IFMA.
