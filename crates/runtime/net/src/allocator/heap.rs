//! Where blocks come from: mimalloc, but for the large blocks of a node with little memory.
//!
//! mimalloc keeps pages of up to 4 MiB for each size of large block and each thread. Buffers pass through many sizes as they
//! grow, so it came to hold as much again as a small node was using. The system's allocator joins free blocks of all sizes.

use std::alloc::{GlobalAlloc, Layout, System};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use mimalloc::MiMalloc;

const LARGEST_SMALL: usize = 4 << 10;

static LARGEST_FROM_MIMALLOC: AtomicUsize = AtomicUsize::new(usize::MAX);

pub struct Heap;

/// From now on, large blocks come from the system's allocator, which is slower.
pub fn save_memory() {
    LARGEST_FROM_MIMALLOC.store(LARGEST_SMALL, Relaxed);
    // Unless this is set, glibc raises it to the largest block that has been freed, and then keeps twice that for each thread.
    // SAFETY: it takes no pointers.
    #[cfg(target_env = "gnu")]
    unsafe {
        libc::mallopt(libc::M_MMAP_THRESHOLD, 256 << 10)
    };
}

/// # Safety
/// The block must be one that [`Heap`] has allocated.
#[inline]
unsafe fn is_of_the_system(address: *mut u8, layout: Layout) -> bool {
    layout.size() > LARGEST_SMALL && !unsafe { libmimalloc_sys::mi_is_in_heap_region(address.cast()) }
}

// SAFETY: each block goes back to the allocator that made it, which its address tells.
unsafe impl GlobalAlloc for Heap {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        match layout.size() > LARGEST_FROM_MIMALLOC.load(Relaxed) {
            true => unsafe { System.alloc(layout) },
            false => unsafe { MiMalloc.alloc(layout) },
        }
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        match layout.size() > LARGEST_FROM_MIMALLOC.load(Relaxed) {
            true => unsafe { System.alloc_zeroed(layout) },
            false => unsafe { MiMalloc.alloc_zeroed(layout) },
        }
    }

    #[inline]
    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        match unsafe { is_of_the_system(address, layout) } {
            true => unsafe { System.dealloc(address, layout) },
            false => unsafe { MiMalloc.dealloc(address, layout) },
        }
    }

    unsafe fn realloc(&self, address: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        match (unsafe { is_of_the_system(address, layout) }, size > LARGEST_FROM_MIMALLOC.load(Relaxed)) {
            (true, true) => unsafe { System.realloc(address, layout, size) },
            (false, false) => unsafe { MiMalloc.realloc(address, layout, size) },
            _ => unsafe { move_block(self, address, layout, size) },
        }
    }
}

/// Resizes a block by copying it to a new one.
///
/// # Safety
/// As for [`GlobalAlloc::realloc`].
#[inline]
pub unsafe fn move_block(allocator: &impl GlobalAlloc, address: *mut u8, layout: Layout, size: usize) -> *mut u8 {
    unsafe {
        let moved = allocator.alloc(Layout::from_size_align_unchecked(size, layout.align()));
        if !moved.is_null() {
            std::ptr::copy_nonoverlapping(address, moved, layout.size().min(size));
            allocator.dealloc(address, layout);
        }
        moved
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_block_keeps_its_contents_as_it_moves_between_the_two_allocators() {
        let mut block = Vec::with_capacity(10_000);
        block.extend(0..=u8::MAX);
        save_memory();
        for size in [20_000, 1 << 20, 5000, 2000, 300, 50_000] {
            block.shrink_to(size);
            block.reserve_exact(size - block.len());
            let layout = Layout::array::<u8>(block.capacity()).unwrap();
            assert_eq!(unsafe { is_of_the_system(block.as_mut_ptr(), layout) }, size > LARGEST_SMALL);
            assert!(block.iter().copied().eq(0..=u8::MAX));
        }
    }
}
