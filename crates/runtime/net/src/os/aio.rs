//! Direct writes that go to the device together, through Linux's native asynchronous I/O.

use std::fs::File;
use std::io;

/// A file, an offset in it, and the bytes to write there.
pub type Write<'a> = (&'a File, u64, &'a [u8]);

/// Makes two writes side by side, and returns once both have ended. If it fails, either may have been made. `None` if the
/// system cannot do that.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn write_both(writes: [Write; 2]) -> Option<io::Result<()>> {
    use std::os::fd::AsRawFd;
    use std::os::unix::fs::FileExt;
    use std::sync::Mutex;

    const WRITE: u16 = 1;
    /// The contexts that are not in use. None is destroyed, since that takes tens of milliseconds.
    static SPARE: Mutex<Vec<libc::c_ulong>> = Mutex::new(Vec::new());

    let mut context = SPARE.lock().expect("no holder panics").pop().unwrap_or(0);
    // SAFETY: the call fills in the number that it is given.
    if context == 0 && unsafe { libc::syscall(libc::SYS_io_setup, writes.len(), &raw mut context) } != 0 {
        return None;
    }
    let mut requests = writes.map(|(file, offset, bytes)| {
        // SAFETY: zeros are a valid request.
        let mut request: libc::iocb = unsafe { std::mem::zeroed() };
        (request.aio_lio_opcode, request.aio_fildes, request.aio_offset) =
            (WRITE, file.as_raw_fd() as u32, offset as i64);
        (request.aio_buf, request.aio_nbytes) = (bytes.as_ptr().expose_provenance() as u64, bytes.len() as u64);
        request.aio_data = request.aio_nbytes;
        request
    });
    let (pointers, mut submitted) = (requests.each_mut().map(std::ptr::from_mut), 0);
    while submitted < pointers.len() {
        let rest = &pointers[submitted..];
        // SAFETY: the files and the bytes are borrowed until every request that was taken has ended, below.
        match unsafe { libc::syscall(libc::SYS_io_submit, context, rest.len(), rest.as_ptr()) } {
            ..=0 => break,
            count => submitted += count as usize,
        }
    }
    // A refusal says nothing of the disk. If anything is wrong with that, a plain write shows it.
    let mut outcome =
        writes[submitted..].iter().try_for_each(|(file, offset, bytes)| file.write_all_at(bytes, *offset));
    while submitted > 0 {
        // Each event has its request's `aio_data`, that request, its result, and one more number.
        let mut events = [[0i64; 4]; 2];
        // SAFETY: there is room for as many events as the call may give.
        let count =
            unsafe { libc::syscall(libc::SYS_io_getevents, context, submitted, submitted, &raw mut events, 0usize) };
        if count < 0 && io::Error::last_os_error().kind() != io::ErrorKind::Interrupted {
            // The system may still be reading the bytes.
            std::process::abort();
        }
        for &[length, _, result, _] in &events[..count.max(0) as usize] {
            submitted -= 1;
            if result != length {
                let error = if result < 0 {
                    io::Error::from_raw_os_error(-result as i32)
                } else {
                    io::ErrorKind::WriteZero.into()
                };
                outcome = outcome.and(Err(error));
            }
        }
    }
    SPARE.lock().expect("no holder panics").push(context);
    Some(outcome)
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn write_both(_: [Write; 2]) -> Option<io::Result<()>> {
    None
}

#[cfg(all(test, target_os = "linux", target_env = "gnu"))]
mod tests {
    use std::os::unix::fs::FileExt;

    use super::*;

    #[test]
    fn both_writes_are_made_and_the_error_of_either_is_given() {
        let files = [(); 2].map(|()| tempfile::tempfile().unwrap());
        write_both([(&files[0], 1, b"ab"), (&files[1], 2, b"c")]).unwrap().unwrap();
        let read = |file: &File| {
            let mut bytes = [9; 3];
            file.read_exact_at(&mut bytes, 0).map(|()| bytes).unwrap()
        };
        assert_eq!(files.each_ref().map(read), [*b"\0ab", *b"\0\0c"]);
        let read_only = File::open("/dev/null").unwrap();
        for [first, second] in [[&files[0], &read_only], [&read_only, &files[0]]] {
            let error = write_both([(first, 0, b"x"), (second, 0, b"x")]).unwrap().unwrap_err();
            assert_eq!(error.raw_os_error(), Some(libc::EBADF));
        }
    }

    #[test]
    fn writes_that_the_system_refuses_to_queue_are_made_all_the_same() {
        let step = |code: u32, k: u32, jf: u8| libc::sock_filter { code: code as u16, k, jt: 0, jf };
        let refused = move |error: i32| {
            let mut program = [
                step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
                step(libc::BPF_JMP | libc::BPF_JEQ, libc::SYS_io_submit as u32, 1),
                step(libc::BPF_RET, libc::SECCOMP_RET_ERRNO | error as u32, 0),
                step(libc::BPF_RET, libc::SECCOMP_RET_ALLOW, 0),
            ];
            let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
            // SAFETY: the program outlives the call, and filters only this thread's calls.
            unsafe {
                libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize);
                assert_eq!(libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, 0usize, &program), 0);
            }
            let files = [(); 2].map(|()| tempfile::tempfile().unwrap());
            write_both([(&files[0], 0, b"ab"), (&files[1], 0, b"c")]).unwrap().unwrap();
            files.map(|file| io::read_to_string(file).unwrap())
        };
        for error in [libc::EAGAIN, libc::EINTR, libc::EPERM] {
            assert_eq!(std::thread::spawn(move || refused(error)).join().unwrap(), ["ab", "c"]);
        }
    }
}
