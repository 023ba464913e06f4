# A book that accepts any symbol cannot detect a misspelling

**Found by.** Models that checked earlier releases.

**How it shows.** A mass cancel of a misspelled symbol succeeds. A FIX session whose state was lost is not told that a symbol
without orders has resumed.

**Why it is open.** Such a book keeps nothing of a symbol without orders, so a misspelled, a resumed and a never used symbol have
the same state. A book with listed symbols has neither problem.

**Test.** `known_issue_mass_cancel_of_a_misspelled_symbol_succeeds_where_any_symbol_is_accepted`, which is expected to fail.
