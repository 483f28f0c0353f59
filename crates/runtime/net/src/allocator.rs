//! The global allocator: the [heap], behind a small stack of freed blocks for each size and thread.
//!
//! mimalloc hands out all of a page's free blocks before any that was freed meanwhile. A node makes many short-lived
//! allocations, which therefore wander over megabytes, and most begin with a cache miss. The block that was freed last
//! is still in the CPU's cache, so it is the one to use next.

mod heap;

use std::alloc::{GlobalAlloc, Layout};
use std::cell::Cell;
use std::ptr::null_mut;

use becalm_node::prefetch_bytes;
pub use heap::save_memory;
use heap::{Heap, move_block};

/// Sizes up to [`LARGEST`] are rounded up to a multiple of this, which is also the alignment of their blocks.
const STEP: usize = 16;
const LARGEST: usize = 1024;
/// The most bytes that one stack holds, so all of a thread's stacks hold at most 4 MiB.
const STACK_BYTES: usize = 64 << 10;

pub struct Allocator;

/// The addresses of free blocks of one size. They are not linked through the blocks, since one that has left the CPU's
/// cache would then have to be waited for.
struct Stack {
    blocks: Cell<&'static [Cell<*mut u8>]>,
    len: Cell<usize>,
}

thread_local! {
    static STACKS: [Stack; LARGEST / STEP] =
        const { [const { Stack { blocks: Cell::new(&[]), len: Cell::new(0) } }; LARGEST / STEP] };
}

#[cfg(any(test, feature = "weigh"))]
thread_local! {
    static FREED: Cell<usize> = const { Cell::new(0) };
}

/// Drops a value, and returns how much memory it had.
#[cfg(any(test, feature = "weigh"))]
pub fn weigh<T>(value: T) -> usize {
    let before = FREED.get();
    drop(value);
    FREED.get() - before
}

/// Makes the calling thread keep the blocks that it frees. It never gives them back, so it should last as long as the
/// process does.
pub fn reuse_freed_blocks() {
    STACKS.with(|stacks| {
        for (stack, size) in stacks.iter().zip((STEP..).step_by(STEP)).filter(|(it, _)| it.blocks.get().is_empty()) {
            stack.blocks.set(vec![Cell::new(null_mut()); STACK_BYTES / size].leak());
        }
    });
}

/// The layout of the block that holds `layout`. Every thread rounds alike, since one may free what another allocated.
fn block_for(layout: Layout) -> Layout {
    match layout.size() <= LARGEST && layout.align() <= STEP {
        // SAFETY: `STEP` is a power of two, and the size is small.
        true => unsafe { Layout::from_size_align_unchecked(layout.size().next_multiple_of(STEP), STEP) },
        false => layout,
    }
}

fn with_stack<T>(block: Layout, act: impl FnOnce(&Stack) -> Option<T>) -> Option<T> {
    STACKS.with(|stacks| act(stacks.get(block.size().wrapping_sub(1) / STEP).filter(|_| block.align() == STEP)?))
}

// SAFETY: every block comes from the heap with the layout that `block_for` gives. A stack holds only blocks of its own
// size that their owners have freed, and it yields each once.
unsafe impl GlobalAlloc for Allocator {
    #[inline]
    unsafe fn alloc(&self, layout: Layout) -> *mut u8 {
        let block = block_for(layout);
        let reused = with_stack(block, |stack| {
            let (blocks, len) = (stack.blocks.get(), stack.len.get().checked_sub(1)?);
            stack.len.set(len);
            blocks.get(len.wrapping_sub(1)).into_iter().for_each(|next| prefetch_bytes(next.get(), 1));
            blocks.get(len).map(Cell::get)
        });
        reused.unwrap_or_else(|| unsafe { Heap.alloc(block) })
    }

    #[inline]
    unsafe fn dealloc(&self, address: *mut u8, layout: Layout) {
        let block = block_for(layout);
        #[cfg(any(test, feature = "weigh"))]
        FREED.set(FREED.get() + block.size());
        let kept = with_stack(block, |stack| {
            stack.blocks.get().get(stack.len.get())?.set(address);
            stack.len.set(stack.len.get() + 1);
            Some(())
        });
        kept.unwrap_or_else(|| unsafe { Heap.dealloc(address, block) })
    }

    unsafe fn alloc_zeroed(&self, layout: Layout) -> *mut u8 {
        unsafe { Heap.alloc_zeroed(block_for(layout)) }
    }

    unsafe fn realloc(&self, address: *mut u8, layout: Layout, size: usize) -> *mut u8 {
        let wanted = unsafe { Layout::from_size_align_unchecked(size, layout.align()) };
        if block_for(wanted) == block_for(layout) {
            return address;
        } else if layout.size().min(size) > LARGEST {
            return unsafe { Heap.realloc(address, layout, size) };
        }
        unsafe { move_block(self, address, layout, size) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_block_that_was_freed_last_is_used_next() {
        reuse_freed_blocks();
        let [first, second] = [(); 2].map(|()| Vec::<u8>::with_capacity(1000));
        let address = second.as_ptr();
        drop(std::hint::black_box((first, second)));
        let next = std::hint::black_box(Vec::<u8>::with_capacity(993));
        assert_eq!(next.as_ptr(), address);
    }

    #[test]
    fn live_blocks_keep_their_contents_and_alignment_whichever_thread_resizes_or_frees_them() {
        let churn = |blocks: Vec<(usize, Layout, u8)>, seed: usize| {
            reuse_freed_blocks();
            let change = |(index, (address, layout, fill)): (usize, (usize, Layout, u8))| unsafe {
                let (address, size) = (address as *mut u8, 1 + (index + 1) * seed % (LARGEST + 200));
                let wanted = Layout::from_size_align(size, layout.align()).unwrap();
                let holds = |at, length| std::slice::from_raw_parts(at, length).iter().all(|&byte: &u8| byte == fill);
                assert!(holds(address, layout.size()));
                let address = if (index + seed).is_multiple_of(3) {
                    Allocator.dealloc(address, layout);
                    Allocator.alloc(wanted)
                } else {
                    let moved = Allocator.realloc(address, layout, size);
                    assert!(holds(moved, size.min(layout.size())));
                    moved
                };
                assert!(address.addr().is_multiple_of(layout.align()));
                address.write_bytes(fill, size);
                (address as usize, wanted, fill)
            };
            blocks.into_iter().enumerate().map(change).collect::<Vec<_>>()
        };
        let block = |index: usize| unsafe {
            let layout = Layout::from_size_align(1, 1 << (index % 8)).unwrap();
            let address = Allocator.alloc(layout);
            address.write(index as u8);
            (address as usize, layout, index as u8)
        };
        let mut blocks: Vec<_> = (0..2000).map(block).collect();
        for seed in [1, 7, 16, 131] {
            blocks = std::thread::spawn(move || churn(churn(blocks, seed), seed + 1)).join().unwrap();
        }
    }
}
