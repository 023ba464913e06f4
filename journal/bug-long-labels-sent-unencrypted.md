# Long labels are sent unencrypted

- **Found by:** A model that followed up the known issues.
- **Symptom:** A pending order of release 0.2.0 with 170 bytes of labels reached a rival's log in plain text.
- **Cause:** The link ignored every error of the encryption.
- **Fix:** Such a request gets 380=4. Any other error of the encryption stops the gateway, and sends nothing.
- **Test:** `pending_request_whose_labels_are_too_long_to_encrypt_is_not_sent`.
