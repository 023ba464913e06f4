# A drop copy that lost both its key and its directory got no News

- **Found by:** a model that checked the gateway's failovers.
- **Symptom:** A fill between the revocation and the successor's first start was not copied.
- **Cause:** The revocation removes the notes, and a drop copy claims no name, so the start looked like a first one.
- **Fix:** The book records whether the firm has had another drop copy gateway. A session without a note then gets a News message, and at its key's
  first start also every retained copy of that key, with 97=Y. Doing so at every first start would have changed plain use.
- **Tests:** `drop_copy_that_loses_its_key_and_its_directory_gets_the_retained_copies_and_news`,
  `drop_copy_on_a_new_directory_gets_news_however_the_previous_key_has_ended`.
- **Cost:** A firm's second, independent drop copy gets the same, and so does any new one in a cluster that has run earlier rules.
