# A gateway hides its stalled event stream

**Found by** a model that followed up other testers' leads.

**Symptom.** With one near replica down, a gateway reported no passive fill, and stayed ready.

**Cause.** [Its subscriber hung](bug-distant-subscriber-hangs.md). The gateway judged its access by results alone, and discarded
the subscriber's stall report.

**Fix.** The subscriber no longer hangs, and its stall report makes the gateway leave its relay. A stream that stays behind the
results for 3 s without advancing fails `/ready`, and traders get 340=1.

**Test.** `stalled_event_stream_is_announced_until_its_fills_are_reported`.

**Cost.** None.
