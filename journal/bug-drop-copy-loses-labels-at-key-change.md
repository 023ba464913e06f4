# A drop copy loses labels when the firm's key changes

**Found by** a model that checked the client's fixes.

**Symptom.** Its reports lacked ClOrdID and Account until the new label keys were copied to it.

**Cause.** Running clients now encrypt for the new firm key at once, and the gateway reported what it could not decrypt.

**Fix.** The gateway holds its stream at such a label until the file arrives. It cannot derive the key: that takes the private key
of the client or the new one of the firm, and the evicted key can compute all earlier label keys.

**Test.** `drop_copy_waits_for_the_label_keys_of_a_new_firm_key`.

**Cost.** All copies are late by that wait. A wait beyond the replicas' retention ends in an announced gap.

**The libraries.** At first only the gateway waited, and a stream of the client library delivered the event with its tag still
encrypted. It now holds the update too, and its cursor stays before it. A program may have no log, so every 10 s the read fails with
`MissingLabelKey`, and can be repeated. An update with a label that no key will ever decrypt is 50 ms late. The test is
`library_drop_copy_waits_for_the_label_keys_of_a_new_firm_key`.
