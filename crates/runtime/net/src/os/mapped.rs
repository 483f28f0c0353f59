//! Numbers at the start of a file, which can be changed without a system call.

use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};

/// The first `N` little-endian numbers of a file. If that is cut to nothing meanwhile, a use of them ends the process.
pub struct MappedNumbers<const N: usize>(*const [AtomicU64; N]);

// SAFETY: the mapping belongs to the whole process, and is used only through atomics.
unsafe impl<const N: usize> Send for MappedNumbers<N> {}

impl<const N: usize> MappedNumbers<N> {
    /// The file must be open for reading and writing, and must have the numbers already.
    pub fn of(file: &File) -> io::Result<Self> {
        let access = libc::PROT_READ | libc::PROT_WRITE;
        // SAFETY: the system picks an address that nothing else uses.
        match unsafe { libc::mmap(std::ptr::null_mut(), 8 * N, access, libc::MAP_SHARED, file.as_raw_fd(), 0) } {
            libc::MAP_FAILED => Err(io::Error::last_os_error()),
            start => Ok(MappedNumbers(start.cast())),
        }
    }

    /// Sets the numbers and returns true, unless several differ. The process could then be killed between two of them.
    pub fn set_if_one_differs(&self, numbers: [u64; N]) -> bool {
        // SAFETY: the mapping begins at a page, and lasts until `self` is dropped.
        let pairs = unsafe { &*self.0 }.iter().zip(numbers.map(u64::to_le));
        let mut differing = pairs.filter(|(mapped, number)| mapped.load(SeqCst) != *number);
        match [differing.next(), differing.next()] {
            [Some((mapped, number)), None] => mapped.store(number, SeqCst),
            [_, Some(_)] => return false,
            [None, None] => {}
        }
        true
    }
}

impl<const N: usize> Drop for MappedNumbers<N> {
    fn drop(&mut self) {
        // SAFETY: no reference to the numbers outlives a call.
        unsafe { libc::munmap(self.0.cast_mut().cast(), 8 * N) };
    }
}

#[test]
fn one_number_reaches_the_file_and_two_are_refused() {
    use std::os::unix::fs::FileExt;

    let file = tempfile::tempfile().unwrap();
    file.write_all_at(&[0; 16], 0).unwrap();
    let mapped = MappedNumbers::of(&file).unwrap();
    assert_eq!([[0, 7], [0, 7], [1, 8]].map(|numbers| mapped.set_if_one_differs(numbers)), [true, true, false]);
    let mut bytes = [9; 16];
    file.read_exact_at(&mut bytes, 0).unwrap();
    assert_eq!(bytes, (7u128 << 64).to_le_bytes());
}
