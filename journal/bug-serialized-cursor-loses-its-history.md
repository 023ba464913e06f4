# A cursor that is stored through serde loses its history

**Found by.** The model that [bound cursors to a history](bug-cursor-skips-fills-after-recovery.md).

**How it showed.** A cursor inside a lost batch fails with `HistoryLost` if it is parsed from text. After a round trip through
serde it is accepted, so the subscriber can skip events without an error.

**Cause.** The serde form of `Cursor` is also its encoding in messages, and omits the history.

**Fix.** None, and none was tried. The text form keeps the history.

**Test.** `known_issue_deserialized_cursor_is_not_checked_for_a_lost_history`.
