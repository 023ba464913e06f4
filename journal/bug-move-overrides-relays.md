# A move overrides the relays of `cluster.toml`

**Found by** a model that tested administration.

**Symptom.** After its replica had moved, a firm replaced a relay in `cluster.toml`, and its clients kept using the old one.

**Cause.** The relays of the latest configuration replaced those of the file.

**Fix.** They apply only if the file lists none for that firm.

**Test.** `relays_of_the_cluster_file_take_precedence_over_those_of_a_move`.

**Cost.** A firm whose relays move must edit the `cluster.toml` of its clients.
A client cannot tell the two cases apart: in both, its file lists one relay and the configuration another. Using both relays would
keep one whose key has leaked.
