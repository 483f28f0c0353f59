//! Starts each node as a process, and describes them in `cluster.json`.

use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::Arc;

use anyhow::{Context, Result};
use becalm_agent::Agent;
use becalm_cluster::{Cluster, Node, Storage};
use serde::Serialize;

use crate::files;
use crate::group::{Group, Process};

pub const CLUSTER_FILE: &str = "cluster.toml";
pub const LISTING_FILE: &str = "cluster.json";

#[derive(Serialize)]
struct Listed<'a> {
    name: &'a str,
    role: &'a str,
    pid: u32,
    address: &'a str,
    data: Option<PathBuf>,
    /// Starts the node again, from any folder and with no environment.
    argv: Vec<PathBuf>,
    /// Makes a blank data folder or anchor in place of one that has been lost.
    prepare: Option<Vec<PathBuf>>,
    http: Option<String>,
    admin: String,
    log: PathBuf,
}

/// Starts whichever nodes the folder's agent wants. None is started twice, so one that dies stays dead.
pub struct Launcher {
    pub agent: Arc<Agent>,
    binaries: Vec<PathBuf>,
    dir: PathBuf,
    becalm: PathBuf,
    /// The names in `cluster.json`.
    listed: Vec<String>,
}

impl Launcher {
    pub fn new(cluster: &Cluster, binaries: &[PathBuf], dir: &Path) -> Result<Launcher> {
        files::write_durably(&dir.join(CLUSTER_FILE), cluster.to_toml().as_bytes(), files::PRIVATE)?;
        let becalm = std::env::current_exe().context("cannot find the `becalm` command")?;
        let agent = crate::scaled::start_agent(cluster, dir)?;
        Ok(Launcher { agent, binaries: binaries.into(), dir: dir.into(), becalm, listed: Vec::new() })
    }

    /// Adds the nodes that it starts to `started`, and their processes to `processes`, which is in the same order.
    pub fn follow(&mut self, group: &Group, started: &mut Vec<Node>, processes: &mut Vec<Process>) -> Result<()> {
        self.agent.clone().with_wanted(|cluster, wanted| {
            if wanted.iter().map(|node| &node.name).eq(&self.listed) {
                return Ok(());
            }
            started.iter_mut().for_each(|node| node.is_retired = wanted.iter().all(|it| it.name != node.name));
            let mut listing = Vec::new();
            for &node in wanted {
                let at = started.iter().position(|it| it.name == node.name).unwrap_or(started.len());
                if at == started.len() {
                    // The shell holds the node back until it is listed, and then becomes it.
                    let mut gate = Command::new("/bin/sh");
                    gate.args(["-c", r#"read _ && exec "$@" </dev/null"#, "sh"]).args(self.argv(node));
                    processes.push(group.supervise(&node.name, gate.stdin(Stdio::piped()), &self.dir)?);
                    started.push(node.clone());
                }
                listing.push(self.describe(cluster, node, &processes[at]));
            }
            let listing = serde_json::json!({ "nodes": serde_json::to_value(listing).context("a path is not UTF-8")? });
            files::write(&self.dir.join(LISTING_FILE), format!("{listing:#}\n").as_bytes(), files::PRIVATE)?;
            self.listed = wanted.iter().map(|node| node.name.clone()).collect();
            let mut gates = processes.iter_mut().filter_map(|process| process.child.stdin.take());
            Ok(gates.try_for_each(|mut gate| gate.write_all(b"\n"))?)
        })
    }

    fn argv(&self, node: &Node) -> Vec<PathBuf> {
        let binary = self.binaries.iter().find(|path| path.ends_with(node.binary()));
        let mut argv = vec![binary.expect("each node's binary is built").clone()];
        argv.extend(["--cluster".into(), self.dir.join(CLUSTER_FILE), "--name".into(), PathBuf::from(&node.name)]);
        argv.extend(node.has_disk().then(|| Storage::under(&self.dir, &node.name)).iter().flat_map(Storage::options));
        argv
    }

    fn describe<'a>(&self, cluster: &'a Cluster, node: &'a Node, process: &Process) -> Listed<'a> {
        let (machine, storage) =
            (cluster.machine_of(node), node.has_disk().then(|| Storage::under(&self.dir, &node.name)));
        Listed {
            name: &node.name,
            role: &node.role,
            pid: process.child.id(),
            address: &machine.address,
            argv: self.argv(node),
            prepare: storage.as_ref().map(|it| [&[self.becalm.clone(), "prepare".into()][..], &it.options()].concat()),
            data: storage.map(|it| it.data),
            http: base_url(node),
            admin: format!("http://{}", machine.endpoint(node.admin_port)),
            log: process.log.clone(),
        }
    }
}

/// Where a client on this machine finds a gateway or a front.
pub fn base_url(node: &Node) -> Option<String> {
    let address = match node.http? {
        SocketAddr::V4(any) if any.ip().is_unspecified() => (Ipv4Addr::LOCALHOST, any.port()).into(),
        SocketAddr::V6(any) if any.ip().is_unspecified() => (Ipv6Addr::LOCALHOST, any.port()).into(),
        address => address,
    };
    Some(format!("http://{address}"))
}
