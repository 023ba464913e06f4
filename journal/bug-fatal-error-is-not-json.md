# A fatal error was plain text in a JSON log

**Found by.** A model that tested the operator's tools.

**How it showed.** The last line of the log did not parse.

**Cause.** It bypassed the logger.

**Fix.** With JSON logs it is logged as an error.

**Test.** `fatal_error_is_a_line_of_the_json_log`.
