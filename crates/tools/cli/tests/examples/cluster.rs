//! A program under `becalm up`, for as long as a test holds it.

use std::io::{BufRead, BufReader, Lines};
use std::net::SocketAddr;
use std::path::Path;
use std::process::{Child, ChildStdout, Command, ExitStatus, Stdio};

use serde_json::Value;

pub struct Cluster {
    /// The address of the first gateway or front.
    pub address: SocketAddr,
    /// All that was printed once it was up.
    pub announcement: String,
    /// The nodes that `cluster.json` lists.
    pub nodes: Vec<Value>,
    process: Child,
    _output: Lines<BufReader<ChildStdout>>,
}

/// A small cluster, built in a cache that lasts from one run of the tests to the next.
pub fn up_command(program: &Path, dir: &Path, settings: &[String]) -> Command {
    let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
    command.env("BECALM_CACHE", Path::new(env!("CARGO_TARGET_TMPDIR")).join("cache"));
    command.arg("up").arg(program).arg("--dir").arg(dir);
    command.args(["--listen", "127.0.0.1:0", "--nodes", "Gateway=2", "--memory", "128MiB"]);
    give_settings(&mut command, settings);
    command
}

/// Each is `NAME=VALUE`. They go through the environment, since some are secrets. A name in capitals is no setting.
pub fn give_settings<'a>(command: &'a mut Command, settings: &[String]) -> &'a mut Command {
    for (name, value) in settings.iter().map(|setting| setting.split_once('=').unwrap()) {
        command.env(name, value).args(name.contains(char::is_lowercase).then(|| format!("--set-env={name}={name}")));
    }
    command
}

pub fn signal(name: &str, pid: impl ToString) -> bool {
    let script = format!("kill -{name} {}", pid.to_string());
    Command::new("sh").args(["-c", &script]).stderr(Stdio::null()).status().unwrap().success()
}

impl Cluster {
    pub fn up(program: &Path, dir: &Path, settings: &[String]) -> Cluster {
        Cluster::up_with(program, dir, settings, &[])
    }

    pub fn up_with(program: &Path, dir: &Path, settings: &[String], options: &[&str]) -> Cluster {
        Cluster::start(up_command(program, dir, settings).args(options), dir)
    }

    pub fn start(up: &mut Command, dir: &Path) -> Cluster {
        let mut process = up.stdout(Stdio::piped()).spawn().unwrap();
        let mut output = BufReader::new(process.stdout.take().unwrap()).lines();
        let lines = output.by_ref().map(Result::unwrap).take_while(|line| !line.starts_with("Ctrl-C"));
        let announcement: String = lines.map(|line| line + "\n").collect();
        let address = announcement.lines().find_map(|line| line.split_once(" is up at http://")).expect("it started").1;
        let listing: Value = serde_json::from_slice(&std::fs::read(dir.join("cluster.json")).unwrap()).unwrap();
        let (address, nodes) = (address.parse().unwrap(), listing["nodes"].as_array().unwrap().clone());
        Cluster { address, announcement, nodes, process, _output: output }
    }

    /// Sends `becalm up` a signal, and waits for it.
    pub fn stop(&mut self, name: &str) -> ExitStatus {
        if self.process.try_wait().unwrap().is_none() {
            signal(name, self.process.id());
        }
        self.process.wait().unwrap()
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        self.stop("TERM");
    }
}
