//! Stops the nodes that were started under a folder, however a test ends. Each has a session of its own, so a signal to
//! the test's process group would miss them.

use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

/// A shell that waits for a pipe from this process to close.
pub struct Reaper(Child);

impl Reaper {
    pub fn of(folder: &Path) -> Reaper {
        let script = r#"read _; for pids in */pids; do "$0" stop --kill --dir "${pids%/*}"; done"#;
        let mut shell = Command::new("sh");
        shell.args(["-c", script, env!("CARGO_BIN_EXE_becalm")]).current_dir(folder).process_group(0);
        Reaper(shell.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null()).spawn().unwrap())
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // Waiting closes the pipe.
        _ = self.0.wait();
    }
}
