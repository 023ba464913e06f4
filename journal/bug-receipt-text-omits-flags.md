# A receipt's text omitted flags of its operation

- **Found by:** a model that tested the operator's tools.
- **Symptom:** Two replaces that differed in `includes_fills` had the same text.
- **Cause:** The description predated that flag, a tagged replace's post-only flag and `needs_lease`.
- **Fix:** It shows all three.
- **Test:** `requests_that_differ_in_one_flag_have_different_descriptions`. It fails without the fix.
- **Cost:** None.
