//! Allocates huge pages, and keeps a reserve of them that have already been touched.
//!
//! The first access to a huge page takes 0.1 ms on bare hardware, and 5 ms in a virtual machine whose host has yet to
//! supply the memory.

use std::alloc::{self, Layout};
use std::io;
use std::ptr::NonNull;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Mutex, PoisonError};

/// The size of a transparent huge page on x86-64, and on AArch64 with 4 KiB pages.
pub(crate) const SEGMENT_BYTES: usize = 2 << 20;
const SMALL_PAGE_BYTES: usize = 4096;
/// Segments in the reserve (16 MiB). It covers both engines when all their arrays grow in the same batch.
const RESERVE_SEGMENT_COUNT: usize = 8;

/// Uninitialized memory of the global allocator, with [`SEGMENT_BYTES`] as its size and alignment.
struct Segment(NonNull<u8>);

// SAFETY: A segment is the only pointer to its memory.
unsafe impl Send for Segment {}

static RESERVE: Mutex<Option<Receiver<Segment>>> = Mutex::new(None);

/// Starts the thread that takes the page faults of growing arrays, unless it is running. It sleeps while the reserve
/// is full, and ends with the process. Without it, the thread that extends an array takes the faults.
pub fn start_prefault_thread() -> io::Result<()> {
    let mut reserve = RESERVE.lock().unwrap_or_else(PoisonError::into_inner);
    if reserve.is_none() {
        let (sender, receiver) = mpsc::sync_channel(RESERVE_SEGMENT_COUNT - 1);
        let fill_reserve = move || while sender.send(allocate_touched_segment()).is_ok() {};
        std::thread::Builder::new()
            .name("prefault".into())
            .spawn(fill_reserve)?;
        *reserve = Some(receiver);
    }
    Ok(())
}

/// Returns the memory of a [`Segment`], which the caller deallocates.
pub(crate) fn take_segment() -> NonNull<u8> {
    let reserved = RESERVE
        .lock()
        .unwrap_or_else(PoisonError::into_inner)
        .as_ref()
        .and_then(|receiver| receiver.try_recv().ok());
    reserved.unwrap_or_else(allocate_segment).0
}

fn allocate_touched_segment() -> Segment {
    let segment = allocate_segment();
    for offset in (0..SEGMENT_BYTES).step_by(SMALL_PAGE_BYTES) {
        // SAFETY: `offset` lies in the segment.
        unsafe { segment.0.add(offset).write_volatile(0) };
    }
    segment
}

fn allocate_segment() -> Segment {
    let segment = allocate_memory(
        Layout::from_size_align(SEGMENT_BYTES, SEGMENT_BYTES).expect("the layout is valid"),
    );
    // Recycled heap memory has small pages, which must go before a huge page can be mapped. If either call fails, the
    // segment merely has small pages.
    #[cfg(all(target_os = "linux", not(miri)))]
    for advice in [libc::MADV_DONTNEED, libc::MADV_HUGEPAGE] {
        // SAFETY: The range is page-aligned, exclusively ours and not yet initialized.
        unsafe { libc::madvise(segment.as_ptr().cast(), SEGMENT_BYTES, advice) };
    }
    Segment(segment)
}

/// Deallocates `memory`. The pages of a segment return to the kernel at once, because the allocator would keep them for
/// the thread that allocated it.
///
/// # Safety
///
/// `memory` must have been allocated with `layout`, and must not be used again.
pub(crate) unsafe fn free_memory(memory: NonNull<u8>, layout: Layout) {
    #[cfg(all(target_os = "linux", not(miri)))]
    if layout.align() == SEGMENT_BYTES {
        // SAFETY: The range is page-aligned and exclusively ours.
        unsafe { libc::madvise(memory.as_ptr().cast(), layout.size(), libc::MADV_DONTNEED) };
    }
    // SAFETY: The caller guarantees the layout.
    unsafe { alloc::dealloc(memory.as_ptr(), layout) };
}

pub(crate) fn allocate_memory(layout: Layout) -> NonNull<u8> {
    assert!(layout.size() > 0, "layout.size() must be above 0");
    // SAFETY: The layout's size is not zero.
    NonNull::new(unsafe { alloc::alloc(layout) })
        .unwrap_or_else(|| alloc::handle_alloc_error(layout))
}
