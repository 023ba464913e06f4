# A lagging replica sends a revoked key its later fills

**Found by** a model that followed up other testers' leads.

**Symptom.** After a pause, a replica sent a revoked key a fill that followed the revocation.

**Cause.** The stream service read revocations from the client directory, which the speculative engine updates. The final engine,
which emits the events, can be ahead of that.

**Fix.** The final engine reports each revocation to its event sink before any later event, and all revocations of a state that it
installs.

**Test.** `revoked_key_gets_no_later_event_while_the_directory_lags`.

**Cost.** None.
