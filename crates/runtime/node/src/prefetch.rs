//! Software prefetching.
//!
//! A request comes back to a node milliseconds after it was last there, by when its memory has left the CPU's cache. Each
//! pointer that is then followed costs about as much as a thousand instructions. But messages come in batches, so before a
//! batch is handled, one pass for each level of pointers asks for all that level's memory at once, and the waits overlap
//! (group prefetching: Chen et al., ICDE 2004). Nothing here changes what a node does. See `journal/cache-misses.md`.

use smallvec::SmallVec;

/// How many messages are prefetched for together. All that they need must fit in the CPU's second-level cache.
pub const GROUP: usize = 32;
const LINE: usize = 64;
/// The CPU follows a longer run by itself.
const MOST_BYTES: usize = 12 * LINE;

/// One thing for each message of a group.
pub type Group<T> = SmallVec<[T; GROUP]>;

/// Gives `handle` the items, a group at a time.
#[inline]
pub fn in_groups<T>(mut items: impl Iterator<Item = T>, mut handle: impl FnMut(&[T])) {
    let mut group = Group::new();
    loop {
        group.clear();
        group.extend(items.by_ref().take(GROUP));
        if group.is_empty() {
            return;
        }
        handle(&group);
    }
}

/// Asks the CPU to fetch the start of a value into its cache, and does not wait for that.
#[inline]
pub fn prefetch<T: ?Sized>(value: &T) {
    prefetch_bytes(std::ptr::from_ref(value).cast(), size_of_val(value));
}

/// The same for some bytes, whose address need not be valid.
#[inline]
pub fn prefetch_bytes(start: *const u8, length: usize) {
    let lines = (start.addr() % LINE + length.min(MOST_BYTES)).div_ceil(LINE);
    (0..if length == 0 { 0 } else { lines }).for_each(|line| prefetch_line(start.wrapping_add(line * LINE)));
}

/// Prefetches several values, whose addresses may take some work to find.
///
/// A prefetch waits for its page to be looked up, which in a virtual machine takes longer than the fetch. The CPU overlaps only
/// those lookups that are few instructions apart, so this finds a group's addresses first. See `journal/request-costs.md`.
#[inline]
pub fn prefetch_each<'a, T: ?Sized + 'a>(values: impl Iterator<Item = &'a T>) {
    let (mut group, mut length) = ([(std::ptr::null::<u8>(), 0); GROUP], 0);
    values.for_each(|value| {
        group[length] = (std::ptr::from_ref(value).cast(), size_of_val(value));
        length += 1;
        if length == GROUP {
            prefetch_group(&group[..std::mem::take(&mut length)]);
        }
    });
    prefetch_group(&group[..length]);
}

fn prefetch_group(group: &[(*const u8, usize)]) {
    group.iter().for_each(|&(start, _)| prefetch_line(start));
    group.iter().for_each(|&(start, length)| prefetch_bytes(start, length));
}

#[inline]
fn prefetch_line(_address: *const u8) {
    // SAFETY: a prefetch reads nothing that the program can see, and never faults.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        std::arch::x86_64::_mm_prefetch(_address.cast(), std::arch::x86_64::_MM_HINT_T0)
    };
    // SAFETY: as above.
    #[cfg(target_arch = "aarch64")]
    unsafe {
        std::arch::asm!("prfm pldl1keep, [{}]", in(reg) _address, options(nostack, readonly, preserves_flags))
    };
}
