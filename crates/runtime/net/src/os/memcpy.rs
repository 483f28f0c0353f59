//! The process's `memcpy`, which is glibc's except for one kind of copy.
//!
//! Before 2.39, glibc copies more than 2 KiB with `rep movsb`. On AMD's Zen 3 and 4 that is up to thirty times slower if the
//! destination is a few bytes further into its page than the source. Large buffers begin at a page, so that is just what happens
//! when one is copied behind a header, as each packet and each batch of the log is several times, in our code and in rustls.
//! Such a copy is made in pieces, for which glibc uses vectors. See `journal/backlogs.md`.

type Copier = unsafe extern "C" fn(*mut libc::c_void, *const libc::c_void, usize) -> *mut libc::c_void;

const PIECE: usize = 2 << 10;
const PAGE: usize = 4 << 10;
const SLOW_BELOW: usize = 32;

/// glibc has one implementation for `memmove` and `memcpy`.
static MEMMOVE: Copier = libc::memmove;

#[inline(always)]
fn memmove() -> Copier {
    // SAFETY: this reads a static. The read is volatile so that the compiler cannot turn the call into one of `memcpy`.
    unsafe { (&raw const MEMMOVE).read_volatile() }
}

/// # Safety
/// As for C's `memcpy`.
#[unsafe(no_mangle)]
unsafe extern "C" fn memcpy(to: *mut libc::c_void, from: *const libc::c_void, length: usize) -> *mut libc::c_void {
    let is_slow = length > PIECE && to.addr().wrapping_sub(from.addr() + 1) % PAGE < SLOW_BELOW - 1;
    // SAFETY: both have the same contract.
    unsafe { if is_slow { copy_in_pieces(to, from, length) } else { memmove()(to, from, length) } }
}

#[cold]
#[inline(never)]
unsafe extern "C" fn copy_in_pieces(
    to: *mut libc::c_void,
    from: *const libc::c_void,
    length: usize,
) -> *mut libc::c_void {
    let mut done = 0;
    while done < length {
        // SAFETY: each piece lies within what the caller has given, and the two do not overlap.
        unsafe { memmove()(to.byte_add(done), from.byte_add(done), PIECE.min(length - done)) };
        done += PIECE;
    }
    to
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_copy_of_any_length_and_alignment_changes_exactly_its_destination() {
        let source = Vec::from_iter((0..4 * PAGE).map(|at| (at % 251) as u8));
        let mut target = vec![u8::MAX; 5 * PAGE];
        let same_offset = source.as_ptr().addr().wrapping_sub(target.as_ptr().addr()) % PAGE;
        for start in (0..=SLOW_BELOW).chain([PAGE - 1]).map(|ahead| same_offset + ahead) {
            for length in [0, 1, PIECE, PIECE + 1, 2 * PIECE - 1, 2 * PIECE, 3 * PAGE] {
                let to = target[start..start + length].as_mut_ptr().cast();
                // SAFETY: both are that long, and are different allocations.
                assert_eq!(unsafe { memcpy(to, source.as_ptr().cast(), length) }, to);
                let expected =
                    |at: usize| if (start..start + length).contains(&at) { source[at - start] } else { u8::MAX };
                assert!(target.iter().copied().eq((0..target.len()).map(expected)), "{length} bytes at {start}");
                target.fill(u8::MAX);
            }
        }
    }
}
