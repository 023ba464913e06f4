# `keys labels` could not restore a label key

**Found by.** A model that tested the audit commands.

**How it showed.** After the loss of `labels/`, a client that was registered with `--public-key` stayed unreadable.

**Cause.** Its public key was stored only in the label file.

**Fix.** The registration also writes `public/client-ID.pub`.

**Test.** `registration_replaces_the_label_key_of_another_client_key_and_allows_its_restoration`.

**Cost and limits.** For a client of an earlier release, the firm must copy that file there itself.
