//! Starts a process in a session of its own, so that neither a hang-up nor Ctrl-C at this one's terminal reaches it.
//!
//! The standard library can do that only with `fork`, which copies the page tables. That took an agent that had just written
//! its heirs 20 to 45 ms for each of them, while requests waited.

use std::ffi::{CString, OsStr, OsString};
use std::fs::File;
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::ffi::OsStrExt;
use std::os::unix::process::ExitStatusExt;
use std::process::{Command, ExitStatus};

use libc::{c_char, c_int, c_short};

/// The bindings name it only for Linux.
const POSIX_SPAWN_SETSID: c_short = if cfg!(target_os = "macos") { 0x400 } else { 0x80 };

#[derive(Debug)]
pub struct Child {
    pid: libc::pid_t,
    status: Option<ExitStatus>,
}

/// Runs the command's program with its arguments, in this process's environment. `stdio` are its first three files.
pub fn spawn(command: &Command, stdio: [&File; 3]) -> io::Result<Child> {
    assert!(command.get_envs().len() == 0 && command.get_current_dir().is_none(), "only the arguments are taken");
    let arguments = c_strings([command.get_program()].into_iter().chain(command.get_args()))?;
    let variables = std::env::vars_os().map(|(name, value)| OsString::from_iter([name, "=".into(), value]));
    let variables = c_strings(variables)?;
    let (argv, envp, mut pid) = (pointers_to(&arguments), pointers_to(&variables), 0);
    // SAFETY: each structure is initialised before it is used, and destroyed afterwards. Both lists end in a null pointer,
    // and their strings outlive the call.
    unsafe {
        let (mut actions, mut attributes) = (std::mem::zeroed(), std::mem::zeroed());
        check(libc::posix_spawn_file_actions_init(&mut actions))?;
        let spawned = check(libc::posix_spawnattr_init(&mut attributes)).and_then(|()| {
            let give = |(file, to): (&File, c_int)| {
                check(libc::posix_spawn_file_actions_adddup2(&mut actions, file.as_raw_fd(), to))
            };
            let spawned = (stdio.into_iter().zip(0..).try_for_each(give))
                .and_then(|()| check(libc::posix_spawnattr_setflags(&mut attributes, POSIX_SPAWN_SETSID)))
                .and_then(|()| {
                    check(libc::posix_spawnp(&mut pid, argv[0], &actions, &attributes, argv.as_ptr(), envp.as_ptr()))
                });
            libc::posix_spawnattr_destroy(&mut attributes);
            spawned
        });
        libc::posix_spawn_file_actions_destroy(&mut actions);
        spawned.map(|()| Child { pid, status: None })
    }
}

impl Child {
    pub fn id(&self) -> u32 {
        self.pid as u32
    }

    pub fn try_wait(&mut self) -> io::Result<Option<ExitStatus>> {
        self.reap(libc::WNOHANG)
    }

    pub fn wait(&mut self) -> io::Result<ExitStatus> {
        loop {
            match self.reap(0) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
                reaped => return reaped.map(|status| status.expect("it has waited")),
            }
        }
    }

    fn reap(&mut self, options: c_int) -> io::Result<Option<ExitStatus>> {
        if self.status.is_none() {
            let mut status = 0;
            // SAFETY: the call is given the number that it fills in.
            match unsafe { libc::waitpid(self.pid, &mut status, options) } {
                ..0 => return Err(io::Error::last_os_error()),
                0 => {}
                _ => self.status = Some(ExitStatus::from_raw(status)),
            }
        }
        Ok(self.status)
    }
}

fn c_strings(all: impl Iterator<Item = impl AsRef<OsStr>>) -> io::Result<Vec<CString>> {
    all.map(|it| Ok(CString::new(it.as_ref().as_bytes())?)).collect()
}

fn pointers_to(strings: &[CString]) -> Vec<*mut c_char> {
    strings.iter().map(|it| it.as_ptr().cast_mut()).chain([std::ptr::null_mut()]).collect()
}

fn check(error: c_int) -> io::Result<()> {
    if error == 0 { Ok(()) } else { Err(io::Error::from_raw_os_error(error)) }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_process_gets_its_arguments_its_files_and_the_environment_and_gives_its_status() {
        let ((output, writer), null) = (io::pipe().unwrap(), File::open("/dev/null").unwrap());
        let writer = File::from(std::os::fd::OwnedFd::from(writer));
        let mut command = Command::new("sh");
        command.args(["-c", "echo \"$0 $CARGO_PKG_NAME\" >&2; exit 3", "two words"]);
        let mut child = spawn(&command, [&null, &null, &writer]).unwrap();
        drop(writer);
        let name = std::env::var("CARGO_PKG_NAME").unwrap_or_default();
        assert_eq!(io::read_to_string(output).unwrap(), format!("two words {name}\n"));
        assert_eq!([child.wait().unwrap(), child.try_wait().unwrap().unwrap()].map(|it| it.code()), [Some(3); 2]);
    }

    #[test]
    fn a_program_that_is_missing_is_an_error() {
        let null = File::open("/dev/null").unwrap();
        let spawned = spawn(&Command::new("/no/such/program"), [&null; 3]);
        assert_eq!(spawned.err().map(|error| error.kind()), Some(io::ErrorKind::NotFound));
    }
}
