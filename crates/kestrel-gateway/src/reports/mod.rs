//! How FIX describes the book's orders and updates. Nothing here has state, so any thread may call it.

pub mod fix_tag;
pub mod format;
pub mod order_entry;
pub mod refusal;
pub mod update_key;
