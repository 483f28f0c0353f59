//! Looks at a machine before a node is placed there: its binaries and settings, its ports and its disk.

use std::io::{ErrorKind, Seek, Write};
use std::time::Duration;

use anyhow::{Context, Result};
use becalm_cluster::{Cluster, Deployed, Machine, Map};
use becalm_node::NodeId;
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::messages::{Request, Space};
use crate::plan::{Inspector, Port, Survey};
use crate::{Agent, Agents, folders};

/// A binary may have to be read from a slow disk.
const CHECK_TIMEOUT: Duration = Duration::from_secs(10);

/// Asks the cluster's agents and nodes.
pub struct Remote<'a> {
    pub agents: &'a Agents,
    pub cluster: &'a Cluster,
    /// Spares the wait for nodes that it shows to be down.
    pub survey: Option<&'a Survey>,
}

impl Inspector for Remote<'_> {
    fn would_run(&self, host: &Machine, map: &Map, node: NodeId) -> Result<Deployed> {
        self.agents.within(CHECK_TIMEOUT).ask(host, &Request::Check(map.clone().into(), node))
    }

    fn runs(&self, node: NodeId) -> Option<Deployed> {
        self.survey.is_none_or(|it| it.reports().any(|report| report.nodes.contains_key(&node))).then_some(())?;
        Admin::new(self.cluster, TIMEOUT).ok()?.deployed_at(self.cluster.nodes.get(node as usize)?)
    }

    fn space(&self, host: &Machine) -> Result<Space> {
        self.agents.ask(host, &Request::Space)
    }

    fn taken(&self, host: &Machine, ports: Vec<Port>) -> Result<Vec<Port>> {
        self.agents.ask(host, &Request::Taken(ports))
    }
}

impl Agent {
    pub(crate) fn check(&self, map: &Map, node: NodeId) -> Result<Deployed> {
        let (starter, dir) = (self.setup.starter.as_ref().context("it starts no node")?, &self.setup.dir);
        let write = || {
            let mut file = tempfile::tempfile_in(dir)?;
            file.write_all(&serde_json::to_vec(map)?).and_then(|()| file.rewind()).map(|()| file)
        };
        let file = write().with_context(|| format!("cannot write in {}", dir.display()))?;
        starter.check(map.nodes.get(node as usize).context("the map has no such node")?, file)
    }

    /// Those of this machine's `ports` on which something listens.
    pub(crate) fn taken_among(&self, mut ports: Vec<Port>) -> Vec<Port> {
        // A node that started meanwhile would find its own port taken.
        let _no_node_starts = self.state();
        let listen = |port: &Port| becalm_net::net::bind(becalm_net::names::resolve(&port.endpoint)?)?.listen(1);
        ports.retain(|port| listen(port).is_err_and(|it| it.kind() == ErrorKind::AddrInUse));
        ports
    }

    pub(crate) fn space(&self) -> Result<Space> {
        let (cluster, dir) = (self.cluster(), &self.setup.dir);
        let disk = rustix::fs::statvfs(dir.join("data")).or_else(|_| rustix::fs::statvfs(dir))?;
        let size = |id| (id, folders::size(&self.storage(&cluster.nodes[id as usize])));
        let replicas = self.living_here(&cluster).into_iter().map(size).collect();
        Ok(Space { free: disk.f_bavail * disk.f_frsize, total: disk.f_blocks * disk.f_frsize, replicas })
    }
}
