# Replicas reported `active` while a partition had stalled the cluster

**Found by.** A model that followed the manual as an operator.

**How it showed.** With all links between the replicas silently dropping their bytes, `kestrel status --all` exited 0 with "7 of 7
replicas are active". `/ready` and two alerts stayed quiet too.

**Cause.** A replica leaves a view only with a quorum of timeouts, so without a quorum it stayed active in its view.
`connected_peers` counted sockets.

**Fix.** A replica that has not heard a quorum of voting replicas for 1 s has the state `no_quorum`, and is not ready.
`connected_peers` counts the peers that it hears.

**Test.** `replica_that_hears_no_quorum_is_not_active`.

**Cost.** The status has one more state.

**Other attempts and limits.** A relay's `/ready` still counts its links.
