//! What the standard library lacks: signals, limits and priorities. All of this crate's `unsafe` is here or in
//! `allocator`.

pub mod aio;
pub mod mapped;
#[cfg(all(target_arch = "x86_64", target_os = "linux", target_env = "gnu", not(target_feature = "crt-static")))]
mod memcpy;
pub mod memory;
pub mod session;
pub mod tcp;

use std::fs::File;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::CommandExt;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::Path;
use std::process::Command;

use crate::output::{self, EXIT_LIMIT};

pub fn exit_on_signals() {
    extern "C" fn exit(_signal: libc::c_int) {
        // SAFETY: `_exit` may be called at any time, even from a signal handler.
        unsafe { libc::_exit(0) }
    }
    // SAFETY: the handler does nothing else.
    unsafe {
        libc::signal(libc::SIGTERM, exit as *const () as libc::sighandler_t);
        libc::signal(libc::SIGINT, exit as *const () as libc::sighandler_t);
        // A write past the limit on file sizes then fails like any other.
        libc::signal(libc::SIGXFSZ, libc::SIG_IGN);
    }
}

/// Has SIGTERM and SIGINT end the process, even if it was started with them ignored, or is a container's first process,
/// to which Linux gives no default action.
pub fn end_on_signals() {
    extern "C" fn end(signal: libc::c_int) {
        // SAFETY: each of these may be called from a signal handler.
        unsafe {
            if libc::getpid() == 1 {
                libc::_exit(128 + signal);
            }
            libc::signal(signal, libc::SIG_DFL);
            libc::raise(signal);
        }
    }
    for signal in [libc::SIGTERM, libc::SIGINT] {
        // SAFETY: the handler does nothing else.
        unsafe { libc::signal(signal, end as *const () as libc::sighandler_t) };
    }
}

/// Keeps the calling thread's writes from stopping the process, as one to a terminal may from the background, or from ending
/// it, as one past the limit on file sizes would.
pub(crate) fn block_signals_of_writing() {
    // SAFETY: the set is initialised before it is used.
    unsafe {
        let mut signals = std::mem::zeroed();
        libc::sigemptyset(&mut signals);
        libc::sigaddset(&mut signals, libc::SIGTTOU);
        libc::sigaddset(&mut signals, libc::SIGXFSZ);
        libc::pthread_sigmask(libc::SIG_BLOCK, &signals, std::ptr::null_mut());
    }
}

/// The user that this process runs as.
pub fn user() -> u32 {
    // SAFETY: it takes nothing, and cannot fail.
    unsafe { libc::geteuid() }
}

/// Lets `register` install a handler in place of one of the above, which `signal_hook` would otherwise call too.
pub fn take_over<T>(signal: libc::c_int, register: impl FnOnce() -> T) -> T {
    // SAFETY: the default action needs no handler.
    unsafe { libc::signal(signal, libc::SIG_DFL) };
    register()
}

/// Ends the process with success, and waits for none of its threads, but briefly for its last lines.
pub fn exit() -> ! {
    output::flush(EXIT_LIMIT);
    // SAFETY: `_exit` may be called at any time.
    unsafe { libc::_exit(0) }
}

/// Raises the limit on open files as far as is allowed, and returns it.
pub fn raise_file_limit() -> usize {
    let mut limit = libc::rlimit { rlim_cur: 256, rlim_max: 256 };
    // SAFETY: both calls are given a valid `rlimit`.
    unsafe {
        libc::getrlimit(libc::RLIMIT_NOFILE, &mut limit);
        // Some systems report no hard limit, and yet have one.
        for wanted in [1 << 20, 10_240] {
            let raised = libc::rlimit { rlim_cur: limit.rlim_max.min(wanted), ..limit };
            if raised.rlim_cur > limit.rlim_cur && libc::setrlimit(libc::RLIMIT_NOFILE, &raised) == 0 {
                limit = raised;
            }
        }
    }
    limit.rlim_cur.min(1 << 20) as usize
}

/// Grows the process's table of open files to this size ahead of need. Once a process has a second thread, Linux stops
/// it for tens of milliseconds whenever it must double that table.
pub fn reserve_file_table(files: usize) {
    // SAFETY: the copy is this call's own, and is closed at once.
    unsafe {
        let copy = libc::fcntl(libc::STDERR_FILENO, libc::F_DUPFD_CLOEXEC, files.min(1 << 16) as libc::c_int);
        if copy >= 0 {
            libc::close(copy);
        }
    }
}

/// This process's CPU time in microseconds, and the most memory that it has held in bytes.
pub fn usage() -> (u64, u64) {
    // SAFETY: an `rusage` is all numbers, so zeros are a valid one.
    let usage = unsafe {
        let mut usage: libc::rusage = std::mem::zeroed();
        libc::getrusage(libc::RUSAGE_SELF, &mut usage);
        usage
    };
    let microseconds = |time: libc::timeval| time.tv_sec as u64 * 1_000_000 + time.tv_usec as u64;
    let unit = if cfg!(target_os = "macos") { 1 } else { 1024 };
    (microseconds(usage.ru_utime) + microseconds(usage.ru_stime), usage.ru_maxrss as u64 * unit)
}

/// The allocator asks for huge pages, which speed up a large cache but cost a small node several times its size.
///
/// Each new thread also touches one, which can take 4 ms in a virtual machine. Child processes inherit the choice.
pub fn use_huge_pages(is_wanted: bool) {
    // SAFETY: it takes no pointers.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::prctl(libc::PR_SET_THP_DISABLE, usize::from(!is_wanted), 0usize, 0usize, 0usize)
    };
}

/// Left to itself the allocator gives memory back a second after it is freed. That is too late for a small node, and
/// stalls a large one for milliseconds after every checkpoint, over memory that it is about to need again.
pub fn give_memory_back(at_once: bool) {
    /// `mi_option_purge_delay`, which the bindings do not name. The library never renumbers its options.
    const PURGE_DELAY: libmimalloc_sys::mi_option_t = 15;
    // SAFETY: it takes no pointers, and the only other threads are those of `output`, which free nothing.
    unsafe { libmimalloc_sys::mi_option_set(PURGE_DELAY, if at_once { 0 } else { -1 }) }
}

#[derive(Clone, Copy)]
pub enum Urgency {
    /// The thread works in short bursts that others wait for.
    Prompt,
    /// The same, but a burst is a whole iteration. Such threads take turns on a core, where prompt ones would interrupt each other
    /// several times in each, and all end later. See `journal/request-costs.md`.
    Iteration,
    Background,
}

/// Tells Linux how the calling thread should share a core. From 6.12 a thread that asks for shorter slices gets them
/// sooner, though no more in all. It is only a hint.
pub fn schedule(urgency: Urgency) {
    #[cfg(target_os = "linux")]
    // SAFETY: zeros are a valid `sched_attr`, and the call is told its size.
    unsafe {
        let mut wish: libc::sched_attr = std::mem::zeroed();
        let (nicer, slice_micros) = match urgency {
            Urgency::Prompt => (0, 300),
            // Still less than Linux's usual slice on four cores or more, so that the thread gets ahead of a stranger's busy loop.
            Urgency::Iteration => (0, 2000),
            Urgency::Background => (10, 20_000),
        };
        wish.size = size_of_val(&wish) as u32;
        (wish.sched_nice, wish.sched_runtime) = (libc::nice(0) + nicer, slice_micros * 1000);
        libc::syscall(libc::SYS_sched_setattr, 0, &wish, 0);
    }
    #[cfg(not(target_os = "linux"))]
    let _ = urgency;
}

/// Makes writes to `file` bypass the page cache, and says whether it did. Only on ext4, which overwrites in place and
/// flushes the device at every sync, and only if it has not been mounted so as to ignore the request.
#[cfg(all(target_os = "linux", target_env = "gnu"))]
pub fn write_directly(file: &File) -> bool {
    let fd = std::os::fd::AsRawFd::as_raw_fd(file);
    // SAFETY: `fd` is open, zeros are valid for both structures, and each call gets the one that it fills in.
    unsafe {
        let (mut system, mut status) = (std::mem::zeroed::<libc::statfs>(), std::mem::zeroed::<libc::statx>());
        libc::fstatfs(fd, &mut system) == 0
            && system.f_type == libc::EXT4_SUPER_MAGIC
            && libc::statx(fd, c"".as_ptr(), libc::AT_EMPTY_PATH, libc::STATX_DIOALIGN, &mut status) == 0
            && (1..=4096).contains(&status.stx_dio_offset_align)
            && libc::fcntl(fd, libc::F_SETFL, libc::O_DIRECT) == 0
    }
}

#[cfg(not(all(target_os = "linux", target_env = "gnu")))]
pub fn write_directly(_: &File) -> bool {
    false
}

/// Starts writing a file's dirty pages to the disk, without waiting. It is only a hint.
#[cfg(target_os = "linux")]
pub fn start_writeback(file: &File) {
    // SAFETY: the file is open, and the call takes no pointers.
    unsafe { libc::sync_file_range(std::os::fd::AsRawFd::as_raw_fd(file), 0, 0, libc::SYNC_FILE_RANGE_WRITE) };
}

#[cfg(not(target_os = "linux"))]
pub fn start_writeback(_: &File) {}

/// Fills `buffer` from a file if that needs no wait for the disk. The system may begin to read what it lacks.
#[cfg(target_os = "linux")]
pub fn read_if_cached(file: &File, offset: u64, buffer: &mut [u8]) -> bool {
    let into = libc::iovec { iov_base: buffer.as_mut_ptr().cast(), iov_len: buffer.len() };
    // SAFETY: the file is open, and the buffer is as long as the call is told.
    let read = unsafe { libc::preadv2(std::os::fd::AsRawFd::as_raw_fd(file), &into, 1, offset as _, libc::RWF_NOWAIT) };
    read == buffer.len() as isize
}

#[cfg(not(target_os = "linux"))]
pub fn read_if_cached(_: &File, _: u64, _: &mut [u8]) -> bool {
    false
}

/// Drops a file's clean pages from the page cache, so that it is next read from the disk.
pub fn evict(file: &File) {
    // SAFETY: the file is open, and the call takes no pointers.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::posix_fadvise(std::os::fd::AsRawFd::as_raw_fd(file), 0, 0, libc::POSIX_FADV_DONTNEED)
    };
    #[cfg(not(target_os = "linux"))]
    let _ = file;
}

/// Opens a file for reads that bypass the page cache, where that can be done. They must be aligned to blocks.
pub fn open_uncached(path: &Path) -> std::io::Result<File> {
    let file = File::open(path)?;
    // SAFETY: the file is open, and the call takes no pointers.
    #[cfg(target_os = "linux")]
    unsafe {
        libc::fcntl(std::os::fd::AsRawFd::as_raw_fd(&file), libc::F_SETFL, libc::O_DIRECT)
    };
    Ok(file)
}

/// The bytes that an ordinary user may still write to the file system that holds `path`, and its size, if it says.
#[allow(clippy::unnecessary_cast, reason = "the widths differ between systems")]
pub fn free_space(path: &Path) -> Option<(u64, u64)> {
    let path = std::ffi::CString::new(path.as_os_str().as_bytes()).ok()?;
    // SAFETY: zeros are a valid `statvfs`, and the path ends in a zero.
    let system = unsafe {
        let mut system: libc::statvfs = std::mem::zeroed();
        (libc::statvfs(path.as_ptr(), &mut system) == 0).then_some(system)?
    };
    Some((system.f_bavail as u64 * system.f_frsize as u64, system.f_blocks as u64 * system.f_frsize as u64))
}

/// From now on, only their owner can use the files and folders that this process or its libraries create.
pub fn create_private_files() {
    // SAFETY: it takes no pointers.
    unsafe { libc::umask(0o077) };
}

/// Starts a thread that the node cannot do without: if it panics, the process ends.
pub fn spawn(name: &str, work: impl FnOnce() + Send + 'static) -> std::io::Result<()> {
    let guarded = || {
        catch_unwind(AssertUnwindSafe(work)).unwrap_or_else(|_| std::process::exit(101));
    };
    std::thread::Builder::new().name(name.into()).spawn(guarded).map(drop)
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Ending {
    Fail,
    /// Run this program again from the start, as the same process, so that no supervisor is needed.
    Restart,
}

pub fn end(ending: Ending) -> ! {
    output::flush(EXIT_LIMIT);
    if ending == Ending::Fail {
        std::process::exit(1);
    }

    let mut args = std::env::args_os();
    let (name, args) = (args.next().unwrap_or_default(), Vec::from_iter(args));
    // If the binary has been replaced, Linux still has the one that is running, though under a less telling name. The new
    // one would not do: it may be of another format, or be meant for a later step of an upgrade.
    let paths = [std::env::current_exe().unwrap_or(name.clone().into()), "/proc/self/exe".into()];
    let errors = paths.map(|path| Command::new(path).arg0(&name).args(&args).exec());
    tracing::error!(?errors, "cannot restart");
    output::flush(EXIT_LIMIT);
    std::process::exit(1)
}

pub fn random() -> u64 {
    let mut bytes = [0; 8];
    getrandom::getrandom(&mut bytes).expect("the system has randomness");
    u64::from_le_bytes(bytes)
}

#[cfg(all(test, target_os = "linux"))]
mod tests {
    use std::{env, fs};

    use super::*;

    /// The test runs itself from a second name of its binary, which that run replaces before it restarts.
    #[test]
    fn a_process_whose_binary_was_replaced_restarts_as_what_it_was() {
        if let Some(binary) = env::var_os("REPLACED_BINARY") {
            if fs::metadata(&binary).unwrap().len() > 0 {
                fs::remove_file(&binary).and_then(|()| fs::write(&binary, "")).unwrap();
                end(Ending::Restart);
            }
            return;
        }
        let own = env::current_exe().unwrap();
        let folder = tempfile::tempdir_in(own.parent().unwrap()).unwrap();
        let binary = folder.path().join("node");
        fs::hard_link(own, &binary).unwrap();
        let mut again = Command::new(&binary);
        again.args(["--exact", std::thread::current().name().unwrap()]).env("REPLACED_BINARY", &binary);
        let output = again.output().unwrap();
        assert!(String::from_utf8_lossy(&output.stdout).contains("1 passed"), "{output:?}");
    }
}
