//! An example that is being served, for as long as a test holds it.

use std::any::Any;
use std::io::{BufRead, BufReader};
use std::net::SocketAddr;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, Stdio};

use crate::cluster::{Cluster, give_settings};

pub struct Service {
    pub address: SocketAddr,
    /// Stops it when dropped.
    _server: Box<dyn Any>,
}

struct Interpreter(Child);

pub fn example(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../../../examples").join(name)
}

impl Service {
    /// Under the reference interpreter.
    pub fn run(name: &str, settings: &[String]) -> Service {
        Service::run_with(name, settings, &[])
    }

    pub fn run_with(name: &str, settings: &[String], options: &[&str]) -> Service {
        let mut command = Command::new(env!("CARGO_BIN_EXE_becalm"));
        command.arg("run").arg(example(name)).args(["--listen", "127.0.0.1:0"]).args(options);
        let mut process = give_settings(&mut command, settings).stdout(Stdio::piped()).spawn().unwrap();
        let mut line = String::new();
        BufReader::new(process.stdout.as_mut().unwrap()).read_line(&mut line).unwrap();
        let address = line.trim().strip_prefix("listening on http://").expect("it started").parse().unwrap();
        Service { address, _server: Box::new(Interpreter(process)) }
    }

    /// Compiled, and on a cluster of processes.
    pub fn up(name: &str, settings: &[String]) -> Service {
        Service::up_with(name, settings, &[])
    }

    /// Clients are sent to a front, though there are gateways too.
    pub fn up_with_fronts(name: &str, settings: &[String]) -> Service {
        Service::up_with(name, settings, &["--fronts", "--groups=4"])
    }

    pub fn up_combined(name: &str, settings: &[String]) -> Service {
        Service::up_with(name, settings, &["--combine", "--groups=3"])
    }

    pub fn up_with(name: &str, settings: &[String], options: &[&str]) -> Service {
        let dir = tempfile::tempdir().unwrap();
        let cluster = Cluster::up_with(&example(name), dir.path(), settings, options);
        Service { address: cluster.address, _server: Box::new((cluster, dir)) }
    }
}

impl Drop for Interpreter {
    fn drop(&mut self) {
        let _ = self.0.kill();
        let _ = self.0.wait();
    }
}
