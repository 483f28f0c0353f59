//! The processes of a cluster on this machine, as its cluster.json lists them.

use std::fs::{self, File};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::thread;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use rustix::process::{Pid, Signal, kill_process, test_kill_process};

use crate::target::{Cluster, Node};

pub struct Nodes {
    path: PathBuf,
    cluster: Cluster,
    /// For each node, how many faults are keeping it down, and how many are keeping it paused.
    down: Vec<u32>,
    paused: Vec<u32>,
    cores: Vec<Option<String>>,
}

impl Nodes {
    pub fn read(path: &Path) -> Result<Nodes> {
        let cluster = Cluster::read(path)?;
        let down = cluster.nodes.iter().map(|node| u32::from(!is_alive(node))).collect();
        let cores = cluster.nodes.iter().map(pinned_cores).collect();
        Ok(Nodes { path: path.into(), paused: vec![0; cluster.nodes.len()], down, cores, cluster })
    }

    pub fn all(&self) -> &[Node] {
        &self.cluster.nodes
    }

    /// The nodes that have stopped though no fault stopped them.
    pub fn crashed(&self) -> impl Iterator<Item = &Node> {
        self.all().iter().zip(&self.down).filter(|(node, down)| **down == 0 && !is_alive(node)).map(|(node, _)| node)
    }

    /// All die at once, as in a power cut.
    pub fn kill(&mut self, places: &[usize]) {
        self.stop(places, Signal::KILL);
    }

    pub fn drain(&mut self, places: &[usize]) {
        self.stop(places, Signal::TERM);
    }

    fn stop(&mut self, places: &[usize], signal: Signal) {
        self.signal(places, signal);
        for &place in places {
            while self.down[place] == 0 && is_alive(&self.all()[place]) {
                thread::sleep(Duration::from_millis(5));
            }
            self.down[place] += 1;
        }
    }

    pub fn pause(&mut self, places: &[usize]) {
        self.signal(places, Signal::STOP);
        places.iter().for_each(|&place| self.paused[place] += 1);
    }

    pub fn resume(&mut self, places: &[usize]) {
        for &place in places {
            self.paused[place] -= 1;
            if self.paused[place] == 0 {
                self.signal(&[place], Signal::CONT);
            }
        }
    }

    fn signal(&self, places: &[usize], signal: Signal) {
        for &place in places.iter().filter(|&&place| self.down[place] == 0) {
            // A node that has crashed is reported by `crashed`.
            let _ = Pid::from_raw(self.all()[place].pid).map(|pid| kill_process(pid, signal));
        }
    }

    /// Does what an operator would after replacing these nodes' disks.
    pub fn prepare(&self, places: &[usize]) -> Result<()> {
        for node in places.iter().map(|&place| &self.all()[place]) {
            let Some([program, arguments @ ..]) = node.prepare.as_deref() else { continue };
            let status = Command::new(program).args(arguments).stdout(Stdio::null()).status();
            ensure!(status.is_ok_and(|status| status.success()), "cannot prepare the disk of {}", node.name);
        }
        Ok(())
    }

    /// Starts the nodes that nothing else keeps down, and writes their new ids into cluster.json. They outlive us.
    pub fn restart(&mut self, places: &[usize]) -> Result<()> {
        for &place in places {
            self.down[place] -= 1;
            if self.down[place] == 0 {
                self.cluster.nodes[place].pid = self.spawn(place)?;
            }
        }
        let draft = self.path.with_extension("new");
        fs::write(&draft, serde_json::to_string_pretty(&self.cluster)?)?;
        Ok(fs::rename(draft, &self.path)?)
    }

    fn spawn(&self, place: usize) -> Result<i32> {
        let node = &self.all()[place];
        let log = self.path.with_file_name(format!("{}.restarted.log", node.name));
        let log = File::options().create(true).append(true).open(log)?;
        let pinning = self.cores[place].iter().flat_map(|cores| ["taskset", "-c", cores]);
        let mut argv = pinning.chain(node.argv.iter().map(String::as_str));
        let mut command = Command::new(argv.next().context("a node without `argv`")?);
        command.args(argv).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log).process_group(0);
        let mut child = command.spawn().with_context(|| format!("cannot restart {}", node.name))?;
        let pid = child.id() as i32;
        thread::spawn(move || child.wait());
        Ok(pid)
    }
}

impl Drop for Nodes {
    fn drop(&mut self) {
        let paused: Vec<usize> = (0..self.paused.len()).filter(|&place| self.paused[place] > 0).collect();
        self.signal(&paused, Signal::CONT);
    }
}

/// Stops a cluster, including the nodes that a fault restarted, of which `becalm up` knows nothing.
pub fn kill_all(cluster: &Cluster) {
    for node in cluster.nodes.iter().filter(|node| is_alive(node)) {
        let _ = Pid::from_raw(node.pid).map(|pid| kill_process(pid, Signal::KILL));
    }
}

fn status(pid: &str, field: &str) -> Option<String> {
    let status = fs::read_to_string(format!("/proc/{pid}/status")).ok()?;
    status.lines().find_map(|line| Some(line.strip_prefix(field)?.trim().into()))
}

/// Where there is a /proc, the id must still belong to the node: a dead node's may have gone to another process.
fn is_alive(node: &Node) -> bool {
    match fs::read(format!("/proc/{}/cmdline", node.pid)) {
        // A process that is starting or exiting has no command line. One that has exited waits only for its parent.
        Ok(line) if line.is_empty() => {
            let field = |name| status(&node.pid.to_string(), name).unwrap_or_default();
            !(field("State:").starts_with('Z') && field("Threads:") == "1")
        }
        Ok(line) => line.ends_with((node.argv.join("\0") + "\0").as_bytes()),
        Err(_) => Pid::from_raw(node.pid).is_some_and(|pid| test_kill_process(pid).is_ok()),
    }
}

/// The node's cores, if they are not ours: a restart must not give it more, or put it on the generator's.
fn pinned_cores(node: &Node) -> Option<String> {
    let cores = |pid: &str| status(pid, "Cpus_allowed_list:");
    cores(&node.pid.to_string()).filter(|theirs| Some(theirs) != cores("self").as_ref())
}
