# A lying primary left clients unanswered for its whole term

**Found by.** A model that tested the cluster with lying replicas.

**How it showed.** It sent two backups an invalid proposal, and withheld its own replies. A rival got four replies and no answer
for 8 s, and its lease lapsed.

**Cause.** A replica that had halted a view accepted no certificate of it and answered nobody, and two timeouts do not end a view.
Giving two backups another chain, with headers that are no evidence, had the same effect.

**Fix.** A halted replica votes for certified batches, leaves a chain that conflicts with a certificate of its view, and replies
for the batches that it adopts once a certificate of them is durable. The longest wait in the original case is 0.1 s.

**Test.** `backups_that_have_halted_the_view_answer_for_its_certified_batches`,
`backups_that_have_voted_for_a_fork_answer_for_the_certified_batches`,
`backup_that_has_left_a_longer_fork_answers_and_restarts_without_a_fence`. The model check has the new step, and seeded runs have
both liars.

**Cost.** Rules O4 and O7 change. The log's format does not: a certificate record can now also cut a conflicting chain short.

**Other attempts and limits.** Suspecting the view when a client repeats an executed request was rejected on paper: a lying client
could then depose any primary.
