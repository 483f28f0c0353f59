//! Starts each node as a process, and describes them in `cluster.json`.

use std::io::Write;
use std::net::{Ipv4Addr, Ipv6Addr, SocketAddr};
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

use anyhow::{Context, Result};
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

/// The processes are in the order of the nodes.
pub fn start(group: &Group, cluster: &Cluster, binaries: &[PathBuf], dir: &Path) -> Result<Vec<Process>> {
    files::write_durably(&dir.join(CLUSTER_FILE), cluster.to_toml().as_bytes(), files::PRIVATE)?;
    let (mut processes, mut listing) = (Vec::new(), Vec::new());
    let becalm = std::env::current_exe().context("cannot find the `becalm` command")?;
    for node in &cluster.nodes {
        let binary = binaries.iter().find(|path| path.ends_with(node.binary())).expect("each node's binary is built");
        let storage = node.keeps_data().then(|| Storage::under(dir, &node.name));
        let mut argv = vec![binary.clone(), "--cluster".into(), dir.join(CLUSTER_FILE)];
        argv.extend(["--name".into(), PathBuf::from(&node.name)]);
        argv.extend(storage.iter().flat_map(Storage::options));

        // The shell holds the node back until it is listed, and then becomes it.
        let mut gate = Command::new("/bin/sh");
        gate.args(["-c", r#"read _ && exec "$@" </dev/null"#, "sh"]).args(&argv).stdin(Stdio::piped());
        let (process, machine) = (group.supervise(&node.name, &mut gate, dir)?, cluster.machine_of(node));
        let (pid, log, admin) =
            (process.child.id(), process.log.clone(), format!("http://{}", machine.endpoint(node.admin_port)));
        let (name, role, address) = (&node.name, &node.role, &machine.address);
        let prepare = storage.as_ref().map(|it| [&[becalm.clone(), "prepare".into()][..], &it.options()].concat());
        let data = storage.map(|it| it.data);
        listing.push(Listed { name, role, pid, address, data, argv, prepare, http: base_url(node), admin, log });
        processes.push(process);
    }
    let listing = serde_json::json!({ "nodes": serde_json::to_value(listing).context("a path is not UTF-8")? });
    files::write(&dir.join(LISTING_FILE), format!("{listing:#}\n").as_bytes(), files::PRIVATE)?;
    for mut gate in processes.iter_mut().filter_map(|process| process.child.stdin.take()) {
        gate.write_all(b"\n")?;
    }
    Ok(processes)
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
