# A book that accepts any symbol did not detect a misspelling

- **Found by:** Models that checked earlier releases.
- **Symptom:** A mass cancel of a misspelled symbol succeeded, and left the intended orders. A FIX session whose state was lost was not
  told that a symbol without orders had resumed.
- **Cause:** Such a book kept nothing of a symbol without orders, so a misspelled, an emptied and a resumed symbol had the same state.
- **Fix:** Under rules version 4 it remembers the symbols that it has released, and those whose halt has ended. A mass cancel of a symbol that
  was never listed is rejected unless the session's orders, up to 1,024, show that it resembles none of theirs, and `ListSymbols` includes the resumed ones.
- **Not chosen:** Rejecting every unlisted symbol fails a correct cancel that races with the last fill. Rejecting every symbol
  that was never listed was built, and failed `misspelled_symbol_is_pointed_out`: released programs may cancel a symbol before its first order. Keeping a resumed symbol listed
  would use up `symbols_max` for good.
- **Tests:** `mass_cancel_of_a_misspelled_symbol_is_rejected_where_any_symbol_is_accepted`,
  `mass_cancel_of_a_new_symbol_succeeds_only_if_no_order_of_the_session_resembles_it`,
  `mass_cancel_accepts_any_symbol_once_the_book_cannot_remember_them_all`, `logon_after_a_takeover_reports_the_venue_and_every_listed_or_resumed_symbol`.
- **Cost:** A correctly spelled symbol in which nothing has ever rested can get `UnknownSymbol`. Each set holds
  65,536 symbols. A misspelling that is another known symbol passes, as in a book with listed symbols. So does one that resembles no
  symbol of the session: that request equals a correct one.
