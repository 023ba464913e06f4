//! Turns a fuzzer's input into changes of valid bytes, so that no corpus has to be stored.

/// Replaces `removed_count` bytes at `offset` with `inserted`.
pub type Edit = (u16, u8, Vec<u8>);

pub fn apply_edit(bytes: &mut Vec<u8>, (offset, removed_count, inserted): Edit) {
    let start = usize::from(offset) % (bytes.len() + 1);
    // Half of the edits keep the length, which leaves later offsets valid.
    let removed_count = if removed_count % 2 == 0 {
        inserted.len()
    } else {
        usize::from(removed_count / 2)
    };
    bytes.splice(start..bytes.len().min(start + removed_count), inserted);
}
