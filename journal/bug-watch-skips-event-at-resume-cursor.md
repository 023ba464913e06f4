# `watch --after` skips the event at an error's resume cursor

**Found by** reading the code, and reproduced by a model that checked the fixes of the event streams.

**Symptom.** An error said that the replicas had the events from cursor 5620:7199. `watch executions --after 5620:7199` began at
5620:7201, although a fill was retained at 5620:7199. `HistoryLost` names its cursor in the same way.

**Cause.** The errors name the cursor at which a library subscribes. `--after` excludes the event at its cursor, and no option includes it.

**Fix.** `watch` ends both errors with the `--after` option that begins at that event. Before the first event of a batch, its
cursor has the previous sequence and the largest index.

**Test.** `cursor_of_a_lost_history_is_refused_and_the_others_resume`.

**Cost.** None.
