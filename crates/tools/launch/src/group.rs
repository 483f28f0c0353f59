//! Processes that end when this one does, even if it is killed outright.
//!
//! They share a process group whose leader is a shell that waits on a pipe from us. However we end, the pipe closes
//! and the shell kills its group. That also reaches the children's children, and needs nothing that only Linux has.

use std::fs::OpenOptions;
use std::io::{self, IsTerminal};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::mpsc::{Receiver, Sender, channel};
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use becalm_net::output::{EXIT_LIMIT, Output};
use rustix::process::{Pid, Signal, kill_process, kill_process_group};

use crate::files;

pub struct Group {
    leader: Child,
    /// Nothing is sent. Each thread that relays a process's standard error has a sender until it has finished.
    relays: (Sender<()>, Receiver<()>),
}

impl Group {
    pub fn new() -> Result<Group> {
        let mut shell = Command::new("/bin/sh");
        shell.args(["-c", "trap '' HUP INT TERM; read _; kill -KILL 0"]).process_group(0);
        shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Group { leader: shell.spawn().context("cannot start /bin/sh")?, relays: channel() })
    }

    /// Starts a process whose standard error goes where ours does, and so waits for its reader only if ours would.
    /// A terminal is handed to it, for colours and progress.
    pub fn spawn(&self, command: &mut Command) -> Result<Child> {
        let mut child =
            self.start(command.stderr(if io::stderr().is_terminal() { Stdio::inherit() } else { Stdio::piped() }))?;
        if let Some(mut errors) = child.stderr.take() {
            let unfinished = self.relays.0.clone();
            std::thread::spawn(move || drop((io::copy(&mut errors, &mut Output::Stderr), unfinished)));
        }
        Ok(child)
    }

    fn start(&self, command: &mut Command) -> Result<Child> {
        // What `cargo run` says of our own package. Build scripts watch these, so another cargo would start afresh.
        let about_us = |name: &str| name.starts_with("CARGO_PKG_") || name.starts_with("CARGO_MANIFEST_");
        for (name, _) in std::env::vars_os().filter(|(name, _)| name.to_str().is_some_and(about_us)) {
            command.env_remove(name);
        }
        let child = command.process_group(self.leader.id() as i32).spawn();
        child.with_context(|| format!("cannot start {}", command.get_program().display()))
    }

    /// Starts a process whose output is appended to `logs/NAME.log` under `dir`.
    pub fn supervise(&self, name: &str, command: &mut Command, dir: &Path) -> Result<Process> {
        let log = dir.join("logs").join(format!("{name}.log"));
        let file = files::open(&log, OpenOptions::new().append(true))?;
        let child = self.start(command.stdout(file.try_clone()?).stderr(file))?;
        Ok(Process { name: name.to_owned(), child, log, ended: None })
    }

    /// Asks everything in the group to stop.
    pub fn terminate(&self) {
        // This fails only if nothing is left.
        let _ = kill_process_group(Pid::from_child(&self.leader), Signal::TERM);
    }
}

impl Drop for Group {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        let _ = self.leader.wait();
        self.relays.0 = channel().0;
        let _ = self.relays.1.recv_timeout(EXIT_LIMIT);
    }
}

pub struct Process {
    pub name: String,
    pub child: Child,
    pub log: PathBuf,
    /// The process's exit status, if it had ended when it was last checked.
    ended: Option<ExitStatus>,
}

impl Process {
    /// The process's id, unless it has been found dead, when the id may have passed to another.
    pub fn pid(&self) -> Option<u32> {
        self.ended.is_none().then(|| self.child.id())
    }

    /// Asks the process to stop, if it is running.
    pub fn terminate(&mut self) {
        if matches!(self.child.try_wait(), Ok(None)) {
            let _ = kill_process(Pid::from_child(&self.child), Signal::TERM);
        }
    }

    /// Waits for the process to end, and kills it if it has not by the deadline.
    pub fn end_by(&mut self, deadline: Instant) {
        while matches!(self.child.try_wait(), Ok(None)) && Instant::now() < deadline {
            std::thread::sleep(Duration::from_millis(5));
        }
        // Neither fails, except for a process that has already gone.
        let _ = self.child.kill().and_then(|()| self.child.wait());
    }

    /// Whether it was found to have stopped with an error, and not because somebody stopped it.
    pub fn has_failed(&self) -> bool {
        self.ended.and_then(|status| status.code()).is_some_and(|code| code != 0)
    }

    /// The first time that the process is found dead: how it ended, and its last words.
    pub fn obituary(&mut self) -> Option<String> {
        let status = self.child.try_wait().ok()?.filter(|_| self.ended.is_none())?;
        self.ended = Some(status);
        let log = std::fs::read(&self.log).unwrap_or_default();
        let last =
            String::from_utf8_lossy(&log).lines().rfind(|line| !line.is_empty()).map(|line| format!("\n  {line}"));
        let last = last.filter(|_| self.has_failed()).unwrap_or_default();
        Some(format!("{} has died ({status}); its log is {}{last}", self.name, self.log.display()))
    }
}
