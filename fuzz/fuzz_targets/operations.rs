//! Edits the operations of a client and of its firm, and executes them. The resulting state must survive a snapshot.
#![no_main]

mod edit;
mod venue;

/// Keeps each envelope below its size limit.
const EDIT_COUNT_MAX: usize = 16;
const OPERATION_BYTES_MAX: usize = 300;

libfuzzer_sys::fuzz_target!(|edits: Vec<(bool, u8, edit::Edit)>| {
    let mut operations = venue::OPERATIONS.clone();
    for (is_trading, index, edit) in edits.into_iter().take(EDIT_COUNT_MAX) {
        let list = if is_trading {
            &mut operations.trading
        } else {
            &mut operations.administration
        };
        let index = usize::from(index) % list.len();
        edit::apply_edit(&mut list[index], edit);
        list[index].truncate(OPERATION_BYTES_MAX);
    }
    venue::check_snapshot(&venue::execute_operations(&operations));
});
