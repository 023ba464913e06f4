# A simulated subscriber misses a configuration

**Found by** a model that ran fresh simulator seeds.

**Symptom.** A stream stayed one event before the end of the last batch.

**Cause.** After its client's restart, the subscriber kept the earlier process's chain of configurations, which nothing extended.
So it kept an evicted replica's false page. A real subscriber shares its client's chain. A first guess, that the check counted a
liar as correct, was wrong.

**Fix.** The simulator copies the client's chain to its subscribers. The check and the product are unchanged.

**Test.** `kestrel-lab simulate --seed 77001006 --replace-members`.
