# `firm register` kept the label key of another public key

**Found by.** A model that tested administration.

**How it showed.** The firm's export showed its own client's Account as encrypted.

**Cause.** An existing label file was kept without a comparison.

**Fix.** The registration renames label and public files of another key to `*.replaced`.

**Test.** `registration_replaces_the_label_key_of_another_client_key_and_allows_its_restoration`.
