//! Stops a thread, and all that it starts, at each system call that concerns files, and lets another answer for it.
//!
//! This is seccomp's user notification, which needs no privilege. Unlike a trait for the file system it sees what the
//! store's library does, and unlike a stand-in for libc it sees the calls that are made without libc.

use std::io;
use std::os::fd::{AsRawFd, FromRawFd, OwnedFd};

use libc::{c_long, sock_filter};

pub struct Trap(OwnedFd);

/// A call whose thread is waiting for the answer. It is in this process, so its pointers and files are good here too.
#[derive(Clone)]
pub struct Call {
    id: u64,
    pub thread: u32,
    pub number: c_long,
    pub args: [u64; 6],
}

impl Trap {
    /// Traps these system calls on the calling thread. This cannot be undone.
    pub fn set(numbers: &[c_long]) -> Trap {
        let step = |code: u32, k: u32, jt: usize| sock_filter { code: code as u16, k, jt: jt as u8, jf: 0 };
        let mut program = vec![step(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0)];
        for (index, &number) in numbers.iter().enumerate() {
            program.push(step(libc::BPF_JMP | libc::BPF_JEQ, number as u32, numbers.len() - index));
        }
        program.extend([libc::SECCOMP_RET_ALLOW, libc::SECCOMP_RET_USER_NOTIF].map(|it| step(libc::BPF_RET, it, 0)));
        let program = libc::sock_fprog { len: program.len() as u16, filter: program.as_mut_ptr() };
        // SAFETY: the program outlives the call, and the descriptor that comes back is nobody else's.
        unsafe {
            libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize);
            let flags = libc::SECCOMP_FILTER_FLAG_NEW_LISTENER;
            let fd = libc::syscall(libc::SYS_seccomp, libc::SECCOMP_SET_MODE_FILTER, flags, &program) as i32;
            assert!(fd >= 0, "these tests need seccomp, of Linux 5.8 or later: {}", io::Error::last_os_error());
            // From Linux 6.6 the two threads then take turns on one core, which is several times as fast.
            libc::ioctl(fd, libc::SECCOMP_IOCTL_NOTIF_SET_FLAGS, 1usize);
            Trap(OwnedFd::from_raw_fd(fd))
        }
    }

    /// `None` once all the trapped threads have ended.
    pub fn next(&self) -> Option<Call> {
        loop {
            let mut ready = libc::pollfd { fd: self.0.as_raw_fd(), events: libc::POLLIN, revents: 0 };
            // SAFETY: each call is given the structure that it fills in, and zeros are a valid one.
            unsafe {
                let mut it: libc::seccomp_notif = std::mem::zeroed();
                libc::poll(&mut ready, 1, -1);
                if ready.revents & libc::POLLHUP != 0 {
                    return None;
                } else if ready.revents != 0 && libc::ioctl(ready.fd, libc::SECCOMP_IOCTL_NOTIF_RECV, &mut it) == 0 {
                    return Some(Call { id: it.id, thread: it.pid, number: it.data.nr.into(), args: it.data.args });
                }
            }
        }
    }

    /// Answers a trapped call with a result or a negated error. Given `None`, the thread makes the call itself.
    pub fn answer(&self, call: &Call, result: Option<i64>) {
        let mut answer = libc::seccomp_notif_resp {
            id: call.id,
            val: result.unwrap_or(0).max(0),
            error: result.unwrap_or(0).min(0) as i32,
            flags: if result.is_none() { libc::SECCOMP_USER_NOTIF_FLAG_CONTINUE as u32 } else { 0 },
        };
        // SAFETY: the call is given the structure that it expects.
        unsafe { libc::ioctl(self.0.as_raw_fd(), libc::SECCOMP_IOCTL_NOTIF_SEND, &mut answer) };
    }
}

impl Call {
    /// Makes the call in its thread's place.
    pub fn perform(&self) -> i64 {
        let [a, b, c, d, e, f] = self.args;
        // SAFETY: the thread was about to do just this, and cannot go on until it is answered.
        match unsafe { libc::syscall(self.number, a, b, c, d, e, f) } {
            -1 => -i64::from(io::Error::last_os_error().raw_os_error().unwrap()),
            result => result,
        }
    }
}
