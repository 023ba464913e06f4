# The Account of a rejected replace takes effect

- **Found by:** A model that checked clients' histories against the promises.
- **Symptom:** A replace without tag 1 that followed a pending replace took that one's Account, although the book rejected it.
- **Cause:** The Account was copied from the named request on arrival.
- **Fix:** It is added at the submission, which waits for the earlier replaces of that order that have an Account.
- **Test:** `replace_without_an_account_keeps_that_of_the_last_accepted_request`.
- **Cost:** In that case the session's later requests wait for one round trip.
