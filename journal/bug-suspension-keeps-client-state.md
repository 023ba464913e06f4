# A suspension left the state of the revoked clients

**Found by.** Two models, which tested the firms' commands and the order book.

**How it showed.** After a reinstatement, no FIX trader of the firm could log on, and its drop copy slots stayed taken.

**Cause.** The suspension revoked the keys by a path of its own, which did not release their state in the book.

**Fix.** Revocation with cancellation, suspension and replacement share `clear_book_state`. The switch to rules version 4 releases
what earlier suspensions have left. The end of a suspension closes the revoked clients' sessions. Closing them at its start would
hide the outcomes of their last requests.

**Test.** `reinstated_firm_gets_the_names_and_quotas_of_its_revoked_clients`.

**Cost.** It needs rules version 4.
