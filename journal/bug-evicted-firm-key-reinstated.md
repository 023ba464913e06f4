# An evicted firm key acted after its eviction

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** One batch completed a replacement and a reinstatement, and the evicted key then registered a client.

**Cause.** Only the suspension flag refuses the old key until the new configuration starts, and a reinstatement cleared it.

**Fix.** That reinstatement is refused with `ConfigurationPending`, and a new firm key discards the pending approvals about the
firm's status.

**Test.** `reinstatement_cannot_activate_a_firm_key_that_is_being_replaced`.

**Cost.** It needs rules version 4.
