# A CSV mismatch named the wrong line after blank lines

- **Found by:** a model that tested the operator's tools.
- **Symptom:** An edit on line 7 was reported on line 4.
- **Cause:** The line was computed from the number of matched rows.
- **Fix:** It comes from the parser's count of line feeds. A reader in front converts the other line endings, which the parser counts late or not at all.
- **Test:** `mismatch_names_its_line_after_blank_lines_with_any_line_ending`. It fails without the fix.
- **Cost:** One more scan of each CSV file, which was not timed.
