# A primary could attach traces for other firms' clients

**Found by.** A model that read the code for ways in which a lying primary can use a rival's budget.

**How it showed.** In the simulator, a backup accepted a proposal whose traces named clients without an envelope in it. A replica sends each trace to
its client, at the expense of that firm's budget for answers. The effect on a rival was not measured.

**Cause.** A backup checked only that there were no more traces than envelopes.

**Fix.** Each trace must name another envelope of the batch, by client and nonce. Otherwise the proposal is invalid.

**Test.** `backup_votes_for_no_proposal_with_a_trace_of_another_envelope`.
