# A drop copy that loses both its key and its directory gets no News (open)

- **Found by:** a model that checked the gateway's failovers.
- **Symptom:** A fill between the revocation and the successor's first start is not copied.
- **Cause:** The revocation removes the notes, and a drop copy claims no name, so the start looks like a first one.
- **Fix:** None was attempted. One to try: a drop copy without a note begins at its key's first retained event, which is its `DropCopyStatus`. That changes what every first start delivers.
- **Test:** `known_issue_drop_copy_that_loses_its_key_and_its_directory_gets_no_news`.
