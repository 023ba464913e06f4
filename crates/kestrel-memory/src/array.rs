//! Arrays that grow without a long copy and use huge pages when they are large.

use std::alloc::{self, Layout};
use std::ops::{Index, IndexMut};
use std::ptr::NonNull;

use crate::prefetch_line;
use crate::segment::{SEGMENT_BYTES, allocate_memory, free_memory, take_segment};

/// An array starts at this size, so that an empty book stays small.
const INITIAL_BYTES: usize = 1024;

/// The index of an element of a [`Slab`].
pub type Slot = u32;
/// The absence of a slot.
pub const NO_SLOT: Slot = Slot::MAX;

/// A growable array. Its first segment doubles up to `SEGMENT_BYTES`, and further segments have that size.
///
/// Invariant: the elements below `length` are initialized, and `length <= capacity`.
pub struct SegmentedArray<T> {
    segments: Vec<NonNull<T>>,
    length: usize,
    capacity: usize,
}

// SAFETY: The array owns its elements, as a `Vec` does.
unsafe impl<T: Send> Send for SegmentedArray<T> {}
// SAFETY: A shared reference to the array gives only shared references to its elements.
unsafe impl<T: Sync> Sync for SegmentedArray<T> {}

impl<T> Default for SegmentedArray<T> {
    fn default() -> Self {
        Self {
            segments: Vec::new(),
            length: 0,
            capacity: 0,
        }
    }
}

impl<T> SegmentedArray<T> {
    const SEGMENT_LENGTH: usize = {
        assert!(size_of::<T>().is_power_of_two() && size_of::<T>() <= SEGMENT_BYTES);
        SEGMENT_BYTES / size_of::<T>()
    };

    pub fn get_length(&self) -> usize {
        self.length
    }

    #[inline]
    pub fn push(&mut self, value: T) {
        if self.length == self.capacity {
            self.grow();
        }
        // SAFETY: `length < capacity`, and that element is not initialized.
        unsafe { self.locate(self.length).write(value) };
        self.length += 1;
    }

    #[inline]
    pub fn pop(&mut self) -> Option<T> {
        self.length = self.length.checked_sub(1)?;
        // SAFETY: The element was below `length`, so it is initialized, and it is no longer reachable.
        Some(unsafe { self.locate(self.length).read() })
    }

    /// Returns `None` for an index past the end, such as [`NO_SLOT`].
    #[inline(always)]
    pub fn get(&self, index: u32) -> Option<&T> {
        // SAFETY: The elements below `length` are initialized.
        ((index as usize) < self.length).then(|| unsafe { self.locate(index as usize).as_ref() })
    }

    #[inline(always)]
    pub fn get_mut(&mut self, index: u32) -> Option<&mut T> {
        // SAFETY: The elements below `length` are initialized, and `self` is borrowed exclusively.
        ((index as usize) < self.length).then(|| unsafe { self.locate(index as usize).as_mut() })
    }

    /// Starts loading the element at `index`. Past the end it takes the last element, which avoids a branch.
    #[inline(always)]
    pub fn prefetch(&self, index: u32) {
        if let Some(element) = self.get(index.min((self.length as u32).wrapping_sub(1))) {
            prefetch_line(element);
        }
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        (0..self.length as u32).map(|index| &self[index])
    }

    /// # Safety
    ///
    /// `index` must be below `capacity`.
    #[inline(always)]
    unsafe fn locate(&self, index: usize) -> NonNull<T> {
        // SAFETY: Every index below `capacity` lies in an allocated segment.
        unsafe {
            self.segments
                .get_unchecked(index / Self::SEGMENT_LENGTH)
                .add(index % Self::SEGMENT_LENGTH)
        }
    }

    #[cold]
    fn grow(&mut self) {
        if self.capacity >= Self::SEGMENT_LENGTH {
            self.segments
                .push(Self::allocate_segment(Self::SEGMENT_LENGTH));
            self.capacity += Self::SEGMENT_LENGTH;
            return;
        }
        let capacity = (self.capacity * 2).max(INITIAL_BYTES.div_ceil(size_of::<T>()));
        let segment = Self::allocate_segment(capacity);
        if let Some(previous) = self.segments.pop() {
            // SAFETY: `previous` holds `length` elements and was allocated with this layout. `segment` is larger.
            unsafe {
                segment.copy_from_nonoverlapping(previous, self.length);
                alloc::dealloc(
                    previous.as_ptr().cast(),
                    Self::compute_layout(self.capacity),
                );
            }
        }
        self.segments.push(segment);
        self.capacity = capacity;
    }

    fn compute_layout(length: usize) -> Layout {
        let alignment = if length == Self::SEGMENT_LENGTH {
            SEGMENT_BYTES
        } else {
            align_of::<T>()
        };
        Layout::from_size_align(length * size_of::<T>(), alignment)
            .expect("a segment has a valid layout")
    }

    fn allocate_segment(length: usize) -> NonNull<T> {
        if length == Self::SEGMENT_LENGTH {
            take_segment()
        } else {
            allocate_memory(Self::compute_layout(length))
        }
        .cast()
    }
}

impl<T> Drop for SegmentedArray<T> {
    fn drop(&mut self) {
        while std::mem::needs_drop::<T>() && self.pop().is_some() {}
        for segment in &self.segments {
            let layout = Self::compute_layout(self.capacity.min(Self::SEGMENT_LENGTH));
            // SAFETY: All segments were allocated with this layout.
            unsafe { free_memory(segment.cast(), layout) };
        }
    }
}

impl<T> Index<u32> for SegmentedArray<T> {
    type Output = T;

    #[inline(always)]
    fn index(&self, index: u32) -> &T {
        self.get(index).expect("index is below the array's length")
    }
}

impl<T> IndexMut<u32> for SegmentedArray<T> {
    #[inline(always)]
    fn index_mut(&mut self, index: u32) -> &mut T {
        self.get_mut(index)
            .expect("index is below the array's length")
    }
}

/// An array whose slots are reused last in, first out. A reused slot is likely to be in the cache, and undoing
/// removals in reverse order returns each element to its slot.
pub struct Slab<T> {
    pub elements: SegmentedArray<T>,
    pub free_slots: SegmentedArray<Slot>,
}

impl<T> Default for Slab<T> {
    fn default() -> Self {
        Self {
            elements: SegmentedArray::default(),
            free_slots: SegmentedArray::default(),
        }
    }
}

impl<T> Slab<T> {
    pub fn get_count(&self) -> usize {
        self.elements.get_length() - self.free_slots.get_length()
    }

    /// Returns the slot that the next insertion takes.
    pub fn get_next_slot(&self) -> Slot {
        let last_index = (self.free_slots.get_length() as u32).wrapping_sub(1);
        let free_slot = self.free_slots.get(last_index).copied();
        free_slot.unwrap_or(self.elements.get_length() as Slot)
    }

    #[inline]
    pub fn insert(&mut self, value: T) -> Slot {
        if let Some(slot) = self.free_slots.pop() {
            self.elements[slot] = value;
            return slot;
        }
        self.elements.push(value);
        self.elements.get_length() as Slot - 1
    }

    /// Starts loading the free elements that the next `count` insertions reuse.
    #[inline]
    pub fn prefetch_free_elements(&self, count: usize) {
        let free_count = self.free_slots.get_length();
        for index in (free_count.saturating_sub(count)..free_count).rev() {
            self.elements.prefetch(self.free_slots[index as u32]);
        }
    }

    #[inline]
    pub fn release(&mut self, slot: Slot) {
        self.free_slots.push(slot);
    }
}

impl<T> std::ops::Deref for Slab<T> {
    type Target = SegmentedArray<T>;

    fn deref(&self) -> &SegmentedArray<T> {
        &self.elements
    }
}

impl<T> std::ops::DerefMut for Slab<T> {
    fn deref_mut(&mut self) -> &mut SegmentedArray<T> {
        &mut self.elements
    }
}

#[cfg(test)]
mod tests {
    use std::rc::Rc;

    use super::*;

    #[test]
    fn elements_survive_growth_across_segments_and_are_dropped() {
        crate::start_prefault_thread().unwrap();
        let length = SegmentedArray::<(u64, Rc<()>)>::SEGMENT_LENGTH as u64 * 5 / 2;
        let counter = Rc::new(());
        let mut array = SegmentedArray::default();
        (0..length).for_each(|value| array.push((value, Rc::clone(&counter))));
        assert!(array.iter().map(|element| element.0).eq(0..length));
        assert_eq!(array.pop().map(|element| element.0), Some(length - 1));
        assert!(array.get(length as u32 - 1).is_none());
        drop(array);
        assert_eq!(Rc::strong_count(&counter), 1);
    }
}
