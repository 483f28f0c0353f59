//! A folder whose cluster has been scaled: its map says which nodes there are, and each start gives them addresses anew.

use std::fs::OpenOptions;
use std::net::{IpAddr, SocketAddr};
use std::path::Path;
use std::sync::{Arc, Mutex};

use anyhow::Result;
use becalm_agent::plan::new_name;
use becalm_agent::{Agent, DEFAULT_PORT, Setup, staged};
use becalm_cluster::{Cluster, Duty, GATEWAY, HUB, Machine, Map, Member, Node, Storage};

use crate::files;
use crate::layout::{Addresses, Sizes};
use crate::nodes::CLUSTER_FILE;

/// Starts the one agent that looks after all of the folder's nodes.
pub fn start_agent(cluster: &Cluster, dir: &Path) -> Result<Arc<Agent>> {
    let path = dir.join(CLUSTER_FILE);
    let log = files::open(&dir.join("logs").join("becalm.agent.log"), OpenOptions::new().append(true))?;
    Agent::start(Setup {
        cluster: Cluster::load_file(&path)?,
        machine: cluster.map.as_ref().map_or(&cluster.machines[0], |map| &map.members[0].machine).clone(),
        claims_address: false,
        latest: None,
        hosts_all: true,
        starter: None,
        dir: dir.into(),
        map_file: Cluster::map_beside(&path),
        log: Mutex::new(Box::new(log)),
    })
}

/// Where clusters share the one loopback address, the agent's usual port may be taken.
pub fn choose_agent_port(cluster: &mut Cluster, addresses: &mut Addresses) -> Result<()> {
    let machine = cluster.map.as_ref().map_or(&cluster.machines[0], |map| &map.members[0].machine);
    let port = addresses.for_agent(SocketAddr::new(machine.address.parse()?, DEFAULT_PORT))?.port();
    cluster.agent_port = Some(port).filter(|&port| port != DEFAULT_PORT);
    addresses.release();
    Ok(())
}

/// Saves the next version of the map, with new addresses, and with the gateways, hubs and fronts of `sizes`. Nothing is
/// running, and the folder's agent is the only voter. The cluster file keeps the lists that it had.
pub fn place_again(
    cluster: &mut Cluster,
    map: &Map,
    sizes: &Sizes,
    listen: Option<SocketAddr>,
    addresses: &mut Addresses,
    dir: &Path,
) -> Result<()> {
    let mut map = Map { version: map.version + 1, recut: None, ..map.clone() };
    [GATEWAY, HUB].into_iter().for_each(|role| resize(&mut map, role, sizes.count_of(role)));
    let names = Vec::from_iter(map.members.iter().map(|member| member.machine.name.clone()));
    map.goal.iter_mut().for_each(|goal| (goal.gateways, goal.machines) = (sizes.count_of(GATEWAY), names.clone()));
    let mut first = Some(addresses.for_clients(listen)?);
    for Member { machine, .. } in &mut map.members {
        machine.address = addresses.host().to_string();
    }
    // A retired replica runs once more if its heirs were not finished.
    for node in map.nodes.iter_mut().filter(|node| !node.is_retired || Storage::under(dir, &node.name).anchor.exists())
    {
        let member = map.members.iter().find(|member| member.machine.name == node.machine);
        let host: IpAddr = member.expect("the map is valid").machine.address.parse()?;
        (node.peer_port, node.admin_port) = (addresses.port(host)?.port(), addresses.port(host)?.port());
        let serves_http = sizes.serves_http(&node.role) && !node.is_retired;
        node.http = serves_http.then(|| first.take().map_or_else(|| addresses.port(host), Ok)).transpose()?;
    }
    addresses.release();
    let (path, map) = (dir.join(CLUSTER_FILE), Arc::new(map));
    cluster.following(map.clone())?;
    map.save(&Cluster::map_beside(&path))?;
    let file = Cluster::load_file(&path)?;
    (cluster.machines, cluster.nodes, cluster.map) = (file.machines, file.nodes, Some(map));
    Ok(())
}

/// The data of sources and heirs whose recut is committed, and which have yet to change places.
pub fn in_mid_switch(nodes: &[Node], dir: &Path) -> impl Iterator<Item = Storage> {
    let storage = move |node: &Node| if node.is_retired { Storage::under(dir, &node.name) } else { staged(dir, node) };
    nodes.iter().map(storage).filter(|storage| storage.anchor.exists())
}

fn resize(map: &mut Map, role: &str, count: usize) {
    let mut living = Vec::from_iter(map.nodes.iter_mut().filter(|node| node.has_role(role) && !node.is_retired));
    living.iter_mut().skip(count).for_each(|node| node.is_retired = true);
    for _ in living.len()..count {
        let name = new_name(map.nodes.iter(), role);
        let machine = Machine { name: name.clone(), address: String::new(), zone: name.clone(), cores: None };
        map.members.push(Member { machine, duty: Duty::Serving, ledger: None });
        map.nodes.push(Node { machine: name.clone(), name, role: role.into(), ..Node::default() });
    }
}
