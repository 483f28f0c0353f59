//! Names, ports and generations for the nodes that the map places.

use std::collections::BTreeSet;
use std::net::{IpAddr, SocketAddr};

use anyhow::{Context, Result};
use becalm_cluster::{Generation, Map, Node, OpenRecut, node_stem};
use becalm_node::NodeId;

use crate::heirs::Estate;

/// A name for one more node of a role, which none of these has.
pub fn new_name<'a>(nodes: impl Iterator<Item = &'a Node>, role: &str) -> String {
    let taken = BTreeSet::from_iter(nodes.map(|node| node.name.to_lowercase().replace('_', "-")));
    let mut names = (1..).map(|number| format!("{}-{number}", node_stem(&role.to_lowercase()).replace('_', "-")));
    names.find(|name| !taken.contains(name)).expect("there is always another number")
}

/// The map's nodes, and those that its open changes will add.
pub fn all(map: &Map) -> impl Iterator<Item = &Node> {
    let planned = map.moves.iter().map(|it| &it.to).chain(map.open_recuts().flat_map(|open| &open.nodes));
    map.nodes.iter().chain(planned)
}

/// Gives a machine a new address. Its nodes that name the old one follow, even those that open changes have yet to add.
pub fn readdress(map: &mut Map, machine: &str, address: &str) {
    let Some(member) = map.members.iter_mut().find(|member| member.machine.name == machine) else { return };
    let old = std::mem::replace(&mut member.machine.address, address.into());
    let heirs = map.recut.iter_mut().flat_map(|OpenRecut { nodes, queued, .. }| {
        nodes.iter_mut().chain(queued.iter_mut().flat_map(|open| &mut open.nodes))
    });
    let all = map.nodes.iter_mut().chain(map.moves.iter_mut().map(|open| &mut open.to)).chain(heirs);
    let ports = all.filter(|node| node.machine == machine).filter_map(|node| node.http.as_mut());
    ports
        .filter(|http| old.parse() == Ok(http.ip()))
        .for_each(|http| http.set_ip(address.parse().unwrap_or(http.ip())));
}

/// The nodes of a role that are not retired, with their ids.
pub fn living<'a>(map: &'a Map, role: &'a str) -> impl Iterator<Item = (&'a Node, NodeId)> {
    map.living().filter(move |(node, _)| node.has_role(role))
}

/// How many nodes a machine has, or is about to have.
pub fn load(map: &Map, machine: &str) -> usize {
    all(map).filter(|node| !node.is_retired && node.machine == machine).count()
}

/// The node on another machine, in a new generation.
pub fn place_anew(map: &mut Map, node: &Node, machine: &str) -> Result<Node> {
    map.generation = Generation(map.generation.0 + 1);
    Ok(Node { generation: map.generation, ..with_free_ports(map, node, machine)? })
}

/// The node on a machine, with the lowest ports that are free there, counting from the cluster file's first.
pub fn with_free_ports(map: &Map, node: &Node, machine: &str) -> Result<Node> {
    let address = |machine: &str| &map.member(machine).expect("the map has the machine").machine.address;
    // The sources of the last recut may still be draining.
    let last_sources = map.recuts.last().into_iter().flat_map(|it| Estate::all(map, it)).flat_map(|it| it.sources);
    let present = all(map).filter(|node| !node.is_retired).chain(last_sources.map(|id| &map.nodes[id as usize]));
    let sharing = BTreeSet::from_iter(
        map.members.iter().map(|it| &it.machine).filter(|it| it.address == *address(machine)).map(|it| &it.name),
    );
    let ports = |node: &Node| [node.peer_port, node.admin_port].into_iter().chain(node.http.map(|http| http.port()));
    let mut taken = BTreeSet::from_iter(present.filter(|node| sharing.contains(&node.machine)).flat_map(ports));
    taken.extend(sharing.iter().filter_map(|&machine| map.taken_ports.get(machine)).flatten());
    let mut take = |first: u16| (first..=u16::MAX).find(|&port| taken.insert(port)).context("the ports run out");

    let first = map.nodes.iter().map(|node| node.peer_port).min().expect("a cluster has nodes");
    let first_http = map.nodes.iter().filter_map(|node| Some(node.http?.port())).min().filter(|_| !map.is_on_one_host);
    let (peer_port, admin_port) = (take(first)?, take(first)?);
    // Loopback addresses stand for different machines, so each must listen only on its own.
    let ip = address(machine).parse().ok().filter(|ip: &IpAddr| {
        ip.is_loopback() || ip.is_ipv6() || node.http.is_some_and(|http| !http.ip().is_unspecified())
    });
    // A port that only its own machine could reach stays so.
    let private =
        node.http.map(|http| http.ip()).filter(|was| was.is_loopback() && !ip.is_some_and(|ip| ip.is_loopback()));
    let everywhere = node.http.map(|http| http.ip()).filter(IpAddr::is_unspecified);
    let ip = private.or(ip).or(everywhere).unwrap_or_else(|| becalm_operate::place::ip_for_clients(address(machine)));
    let http = node.http.map(|_| take(first_http.unwrap_or(first))).transpose()?.map(|port| SocketAddr::new(ip, port));
    Ok(Node { machine: machine.into(), peer_port, admin_port, http, ..node.clone() })
}
