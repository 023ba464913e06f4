# The readers of restarted clients filled the quota

**Found by.** A model that checked a record of requests.

**How it showed.** Six clients of one key restarted under a quota of 10, and two had their first order rejected.

**Cause.** Each kept a session for its reads for up to 10 s after it had listed its orders.

**Fix.** Reads use the space `Read`, for which the replicas store nothing. The idle timer, the closing for another session and the fallback
to the own session are gone.

**Test.** `resumed_sessions_with_labels_fit_a_tight_quota`, `label_lookups_and_leases_take_no_session_of_the_quota`,
`read_space_executes_only_reads_and_stores_nothing`.

**Failed attempt.** Closing that session right after the listing raised the key's epoch floor each time, and 8 to 10 of 10 openings of a 20
ms more distant `Client` failed.
