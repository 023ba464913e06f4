//! The containers of the replicated state. None of them copies or rehashes more than 2 MiB at once, and each lookup
//! can be prefetched. `journal/book-memory-layout.md` has the measurements.

mod array;
#[cfg(target_os = "linux")]
mod exit_helper;
mod forest;
mod index;
mod segment;
mod undo_queue;

pub use array::{NO_SLOT, SegmentedArray, Slab, Slot};
#[cfg(target_os = "linux")]
pub use exit_helper::start_exit_helper;
pub use forest::{Descent, Forest, Tree};
pub use index::SlotIndex;
pub use segment::start_prefault_thread;
pub use undo_queue::UndoQueue;

/// Starts loading the cache line at `address`, which need not be valid.
#[inline(always)]
pub fn prefetch_line<T>(address: *const T) {
    #[cfg(target_arch = "x86_64")]
    // SAFETY: SSE is part of x86-64, and a prefetch neither faults nor changes the program's state.
    unsafe {
        std::arch::x86_64::_mm_prefetch::<{ std::arch::x86_64::_MM_HINT_T0 }>(address.cast());
    }
    #[cfg(not(target_arch = "x86_64"))]
    let _ = address;
}

/// Starts loading all cache lines of `value`.
#[inline(always)]
pub fn prefetch_value<T: ?Sized>(value: &T) {
    const LINE_BYTES: usize = 64;
    let start = std::ptr::from_ref(value).cast::<u8>();
    for offset in (0..size_of_val(value)).step_by(LINE_BYTES) {
        prefetch_line(start.wrapping_add(offset));
    }
    prefetch_line(start.wrapping_add(size_of_val(value).saturating_sub(1)));
}
