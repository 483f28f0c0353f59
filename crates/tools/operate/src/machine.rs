//! Starts and stops one machine's nodes, where no service manager does. Nothing restarts a node that dies.
//!
//! ```text
//! DIR/data/NODE/      a node's log and store
//! DIR/anchors/NODE    how far that data is known to have reached
//! DIR/logs/NODE.log   unless another folder is given
//! DIR/pids/NODE       locked for as long as the node runs, so a stale number is never signalled
//! ```

use std::fs::{self, File, TryLockError};
use std::io::Write;
use std::os::unix::fs::OpenOptionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Output};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{DRAIN_LIMIT, Deployed, MAP_FILE, Node, Storage, check_unswappable, own_folder};
use becalm_net::os::session::{self, Child};
use rustix::io::Errno;
use rustix::process::{Pid, Signal, kill_process};

/// Long enough for a node to find fault with its cluster file or its data folder.
const FIRST_BREATH: Duration = Duration::from_millis(500);

#[derive(Clone)]
pub struct Starter {
    pub cluster_file: PathBuf,
    /// Has one binary for each role.
    pub bin: PathBuf,
    pub dir: PathBuf,
    pub logs: PathBuf,
}

impl Starter {
    /// Starts those that are not running, in the background, and returns their names. It starts none, and writes
    /// nothing, if any lacks its data folder or its anchor.
    pub fn start<'a>(&self, nodes: &[&'a Node]) -> Result<Vec<&'a str>> {
        let folders = [self.dir.clone(), self.dir.join("anchors"), self.dir.join("data")];
        folders.iter().filter(|folder| folder.exists()).try_for_each(|folder| own_folder(folder))?;
        // If the folder is not mounted, even a file of process ids would be written in the wrong place.
        for node in nodes.iter().filter(|node| node.keeps_data()) {
            Storage::under(&self.dir, &node.name).check().with_context(|| format!("cannot start `{}`", node.name))?;
        }
        own_folder(&self.dir)?;
        let mut children = Vec::new();
        // The others need their hub at once, and would go around one that was not listening yet.
        let (hubs, others): (Vec<&Node>, _) = nodes.iter().partition(|node| node.is_hub());
        for node in hubs.into_iter().chain(others) {
            let child = self.spawn(node).with_context(|| format!("cannot start `{}`", node.name))?;
            children.extend(child.map(|child| (node, child)));
        }
        std::thread::sleep(FIRST_BREATH);
        for (node, child) in &mut children {
            if let Some(status) = child.try_wait()? {
                let log = String::from_utf8_lossy(&fs::read(self.log(node))?).into_owned();
                bail!("`{}` stopped at once ({status}): {}", node.name, log.lines().next_back().unwrap_or_default());
            }
        }
        let was_started = |node: &&&Node| children.iter().any(|child| child.0.name == node.name);
        Ok(nodes.iter().filter(was_started).map(|node| node.name.as_str()).collect())
    }

    fn log(&self, node: &Node) -> PathBuf {
        self.logs.join(format!("{}.log", node.name))
    }

    /// Starts a node, unless it is running. It outlives this process and its terminal.
    pub fn spawn(&self, node: &Node) -> Result<Option<Child>> {
        let mut pid_file = open(&self.dir.join("pids").join(&node.name))?;
        if !take_emptied(&pid_file)? {
            return Ok(None);
        }
        let (log, mut command) = (open(&self.log(node))?, self.command(node)?);
        if self.dir.join(MAP_FILE).exists() {
            command.arg("--map").arg(self.dir.join(MAP_FILE));
        }
        if node.has_disk() {
            ["anchors", "data"].iter().try_for_each(|name| own_folder(&self.dir.join(name)))?;
            command.args(Storage::under(&self.dir, &node.name).options());
        }
        // The node never reads its standard input, but by having it open keeps the lock.
        let child = session::spawn(&command, [&pid_file, &log, &log]).with_context(|| self.cannot_run(node))?;
        writeln!(pid_file, "{}", child.id())?;
        Ok(Some(child))
    }

    /// Has a node's binary say what it would run under the map in this file, or why it would not start.
    pub fn check(&self, node: &Node, map: File) -> Result<Deployed> {
        let output = self.command(node)?.args(["--check", "--map", "/dev/stdin"]).stdin(map).output();
        let Output { status, stdout, stderr } = output.with_context(|| self.cannot_run(node))?;
        ensure!(status.code() != Some(2), "its binaries are of an earlier release than its agent: build them again");
        let said = String::from_utf8_lossy(&stderr);
        ensure!(status.success(), "{}", said.lines().next().map_or(status.to_string(), String::from));
        serde_json::from_slice(&stdout).context("its binary does not say what it would run")
    }

    fn command(&self, node: &Node) -> Result<Command> {
        let binary = self.bin.join(node.binary());
        for file in [&binary, &self.cluster_file] {
            check_unswappable(file).with_context(|| self.cannot_run(node))?;
        }
        let mut command = Command::new(binary);
        command.arg("--cluster").arg(&self.cluster_file).args(["--name", &node.name]);
        Ok(command)
    }

    fn cannot_run(&self, node: &Node) -> String {
        format!("cannot run {}", self.bin.join(node.binary()).display())
    }
}

/// Stops the nodes that were started in `dir`, or only those `named`, and returns their names once they are gone. They
/// drain first, unless they are to be killed `at_once`.
pub fn stop(dir: &Path, named: &[String], at_once: bool) -> Result<Vec<String>> {
    let (mut running, mut unnumbered) = (Vec::new(), None);
    let entries = dir.join("pids").read_dir().with_context(|| format!("nothing was started in {}", dir.display()))?;
    // Whoever can write there chooses which processes are killed.
    [dir, &dir.join("pids")].into_iter().try_for_each(own_folder)?;
    for entry in entries {
        let entry = entry?;
        let (name, pid_file) = (entry.file_name().to_string_lossy().into_owned(), open(&entry.path())?);
        if (named.is_empty() || named.contains(&name)) && is_locked(&pid_file)? {
            let Some(pid) = pid_in(&entry.path())? else {
                unnumbered = Some(name);
                continue;
            };
            match kill_process(pid, if at_once { Signal::KILL } else { Signal::TERM }) {
                Err(Errno::SRCH) if !is_locked(&pid_file)? => {}
                signalled => signalled.with_context(|| format!("cannot signal `{name}`"))?,
            }
            running.push((name, pid, pid_file));
        }
    }
    // A node keeps to the limit by itself, unless it is paused.
    let deadline = Instant::now() + DRAIN_LIMIT + Duration::from_secs(1);
    for (name, pid, pid_file) in &running {
        // An agent may have started the node again, and the lock is then the new process's.
        while is_locked(pid_file)? && pid_in(&dir.join("pids").join(name))? == Some(*pid) {
            if Instant::now() > deadline {
                // This fails only if the node has just gone.
                _ = kill_process(*pid, Signal::KILL);
            }
            std::thread::sleep(Duration::from_millis(5));
        }
    }
    if let Some(name) = unnumbered {
        bail!("`{name}` is still being started");
    }
    let mut stopped: Vec<_> = running.into_iter().map(|(name, ..)| name).collect();
    stopped.sort();
    Ok(stopped)
}

/// Tells a node that was started in `dir` to drain, or kills it `at_once`. Unlike [`stop`], this does not wait: a process
/// whose disk hangs may never end.
pub fn signal(dir: &Path, node: &str, at_once: bool) -> Result<()> {
    [dir, &dir.join("pids")].into_iter().try_for_each(own_folder)?;
    if let Some(pid) = pid_in(&dir.join("pids").join(node))?.filter(|_| is_running(dir, node)) {
        kill_process(pid, if at_once { Signal::KILL } else { Signal::TERM })?;
    }
    Ok(())
}

/// Whether a node that was started in `dir` has yet to end. It may be paused.
pub fn is_running(dir: &Path, node: &str) -> bool {
    File::open(dir.join("pids").join(node)).is_ok_and(|file| is_locked(&file).unwrap_or(true))
}

fn pid_in(file: &Path) -> Result<Option<Pid>> {
    Ok(fs::read_to_string(file)?.trim().parse().ok().and_then(Pid::from_raw))
}

/// Whether a node has the file's lock. Only a node's is exclusive, so no command that looks passes for one.
fn is_locked(file: &File) -> Result<bool> {
    let is_free = is_granted(file.try_lock_shared())?;
    file.unlock()?;
    Ok(!is_free)
}

/// Takes the file's lock for a node, unless one has it. The last node's number is gone by then.
fn take_emptied(file: &File) -> Result<bool> {
    let deadline = Instant::now() + DRAIN_LIMIT;
    while is_granted(file.try_lock_shared())? {
        file.set_len(0).and_then(|()| file.unlock())?;
        if is_granted(file.try_lock())? {
            return Ok(true);
        }
        ensure!(Instant::now() < deadline, "another command keeps its file of process ids locked");
        std::thread::sleep(Duration::from_millis(1));
    }
    Ok(false)
}

fn is_granted(attempt: Result<(), TryLockError>) -> Result<bool> {
    match attempt {
        Ok(()) => Ok(true),
        Err(TryLockError::WouldBlock) => Ok(false),
        Err(TryLockError::Error(error)) => Err(error.into()),
    }
}

fn open(path: &Path) -> Result<File> {
    own_folder(path.parent().context("a file is in a folder")?)
        .and_then(|()| File::options().create(true).append(true).mode(0o600).open(path))
        .with_context(|| format!("cannot open {}", path.display()))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_has_ended_does_not_seem_to_run_while_a_command_still_watches_it() {
        let home = tempfile::tempdir().unwrap();
        let dir = home.path().join("run");
        let mut watched = open(&dir.join("pids/node")).unwrap();
        writeln!(watched, "{}", i32::MAX).unwrap();
        assert!(!is_locked(&watched).unwrap());
        assert!(stop(&dir, &[], true).unwrap().is_empty());
    }

    #[test]
    fn no_node_is_started_from_files_that_other_users_can_swap() {
        use std::os::unix::fs::PermissionsExt;
        let home = tempfile::tempdir().unwrap();
        let at = |name: &str| home.path().join(name);
        let set_mode = |name, mode| fs::set_permissions(at(name), fs::Permissions::from_mode(mode)).unwrap();
        ["bin", "etc"].into_iter().for_each(|name| own_folder(&at(name)).unwrap());
        std::os::unix::fs::symlink("/bin/true", at("bin/gateway")).unwrap();
        open(&at("etc/cluster.toml")).unwrap();
        let starter =
            Starter { cluster_file: at("etc/cluster.toml"), bin: at("bin"), dir: at("run"), logs: at("logs") };
        let start = |name: &str| {
            starter.spawn(&Node { name: name.replace('/', "-"), role: "gateway".into(), ..Node::default() })
        };
        for name in ["bin", "etc", "etc/cluster.toml"] {
            set_mode(name, 0o777);
            assert!(format!("{:#}", start(name).unwrap_err()).contains(&format!("{name} can be written to")));
            set_mode(name, 0o755);
        }
        set_mode("etc", 0o1777);
        set_mode("etc/cluster.toml", 0o664);
        assert!(start("sticky").unwrap().unwrap().wait().unwrap().success());
    }

    #[test]
    fn a_node_is_out_of_reach_of_its_starters_terminal() {
        let home = tempfile::tempdir().unwrap();
        let at = |name: &str| home.path().join(name);
        std::os::unix::fs::symlink("/bin/true", at("gateway")).unwrap();
        open(&at("cluster.toml")).unwrap();
        let starter = Starter { cluster_file: at("cluster.toml"), bin: at(""), dir: at("run"), logs: at("logs") };
        let node = Node { name: "node".into(), role: "gateway".into(), ..Node::default() };
        let mut child = starter.spawn(&node).unwrap().unwrap();
        let pid = Pid::from_raw(child.id() as i32).unwrap();
        assert_eq!(rustix::process::getsid(Some(pid)), Ok(pid));
        child.wait().unwrap();
    }

    #[test]
    fn stop_returns_although_an_agent_has_started_the_node_again() {
        let home = tempfile::tempdir().unwrap();
        let dir = home.path().join("run");
        own_folder(&dir).unwrap();
        // This lock is never released, as it seems to `stop` when the agent takes it first.
        let mut pid_file = open(&dir.join("pids/node")).unwrap();
        assert!(take_emptied(&pid_file).unwrap());
        let mut node = Command::new("sleep").arg("600").stdout(std::process::Stdio::piped()).spawn().unwrap();
        writeln!(pid_file, "{}", node.id()).unwrap();

        let (sender, stopped) = std::sync::mpsc::channel();
        std::thread::spawn(move || sender.send(stop(&dir, &[], false)));
        // The node is reaped last, so that no other process can get its number meanwhile.
        std::io::read_to_string(node.stdout.take().unwrap()).unwrap();
        pid_file.set_len(0).unwrap();
        writeln!(pid_file, "{}", i32::MAX).unwrap();
        assert_eq!(stopped.recv_timeout(Duration::from_secs(60)).unwrap().unwrap(), ["node"]);
        node.wait().unwrap();
    }
}
