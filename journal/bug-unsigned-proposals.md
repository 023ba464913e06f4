# A primary that did not sign its proposals equivocated without evidence

**Found by.** A model that tested the core under faults.

**How it showed.** Backups voted for conflicting proposals with 64 zero bytes as their signatures. None of the six held evidence
afterwards.

**Cause.** A header's signature was verified only when it was needed as evidence. A replica that had halted the view also dropped
a peer's evidence.

**Fix.** A backup verifies the header before it votes, keeps that header, and stores evidence also after it has halted.

**Test.** `proposal_with_an_invalid_signature_gets_no_vote`.

**Cost.** One signature verification per batch at each backup, before its vote and its sync. The added latency was not measured.
