# A drop copy loses labels when the firm's key changes

**Found by** a model that checked the client's fixes.

**Symptom.** Its reports lacked ClOrdID and Account until the new label keys were copied to it.

**Cause.** Running clients now encrypt for the new firm key at once, and the gateway reported what it could not decrypt.

**Fix.** The gateway holds its stream at such a label until the file arrives. It cannot derive the key: that takes the private key
of the client or the new one of the firm, and the evicted key can compute all earlier label keys.

**Test.** `drop_copy_waits_for_the_label_keys_of_a_new_firm_key`.

**Cost.** All copies are late by that wait. A wait beyond the replicas' retention ends in an announced gap.

**Open.** Only the gateway waits. A stream of the client library delivers the event with its tag still encrypted:
`known_issue_library_drop_copy_lacks_labels_after_a_change_of_the_firm_key`.
