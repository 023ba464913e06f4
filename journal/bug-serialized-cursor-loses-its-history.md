# A cursor that is stored through serde loses its history

**Found by.** The model that [bound cursors to a history](bug-cursor-skips-fills-after-recovery.md).

**How it showed.** A cursor inside a lost batch fails with `HistoryLost` if it is parsed from text. After a round trip through
serde it is accepted, so the subscriber can skip events without an error.

**Cause.** The serde form of `Cursor` is also its encoding in messages, and omits the history.

**Fix.** The serde form keeps the history. Two fields mean the initial history, so the cursors that earlier releases have
serialized keep their bytes and are checked too. A cursor of a later history has its text as a third field. Formats such as
postcard and bincode do not store the number of fields, so there the impossible cursor `0:4294967295` announces it.

Two other designs were rejected on paper: a third field in every cursor would break stored ones, and a third field only in
human-readable formats would leave binary ones unchecked.

**Cost.** After a salvage, a cursor in a subscription request or in the gateway's directory takes about 20 more bytes.

**Tests.** `deserialized_cursor_is_checked_for_a_lost_history`, `cursor_that_an_earlier_release_has_serialized_is_of_the_initial_history`.
