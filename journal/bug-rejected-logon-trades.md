# A connection trades after its Logon was rejected

- **Found by:** A model that tested the gateway.
- **Symptom:** After a Logon with 43=Y and no tag 122, orders entered the book outside the hours and without reports, and the connection held the
  session.
- **Cause:** The Reject left a started connection that was not logged on.
- **Fix:** A first message that is not accepted gets a Logout, and the connection is closed.
- **Test:** `connection_whose_logon_is_rejected_is_closed_and_enters_no_order`.
