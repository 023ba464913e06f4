# A second opening ignores its acknowledgement mode

**Found by** a model that followed up other testers' leads.

**Symptom.** A session that was opened again as explicit kept acknowledging on delivery, so a crash lost a result.

**Cause.** The client returned the open session, whatever its mode.

**Fix.** Another mode fails with `NotSent::AcknowledgementMismatch`.

**Test.** `second_opening_with_another_acknowledgement_is_refused`.

**Cost.** None.
