# A stream hangs if the remaining replicas are distant

**Found by** a model that tested the event streams.

**Symptom.** With one replica down and a round trip of 130 ms, subscribers that had selected that replica got no further event.

**Cause.** A hedge ended after 100 ms, before the other replicas had answered. The dead source had reached the agreed cursor, so
it was selected again.

**Fix.** A hedge lasts until the stream has advanced and `2f + 1` replicas serve it, and a silent source is never selected. An
advance alone would not suffice: a near liar can confirm one cursor at a time.

**Test.** `distant_replicas_replace_silent_and_trickling_sources`.

**Cost.** While fewer than `2f + 1` replicas serve a stream, all of them keep sending it.
