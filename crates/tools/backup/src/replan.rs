//! The cluster file and the map of a restored cluster: the backup's shards and replicas, on whichever machines there are now.
//!
//! A replica keeps its name, its id and its index, which its data has. The map says where it is, so nothing else ties it to a machine.

use std::collections::BTreeSet;
use std::net::Ipv4Addr;
use std::path::Component::{CurDir, Normal};

use anyhow::{Result, ensure};
use becalm_agent::plan::new_name;
use becalm_cluster::{Cluster, Fronts, GATEWAY, Generation, HUB, Machine, Map, Node, Tier};
use becalm_operate::place::{Ports, place};

use crate::Backup;

/// Places the nodes as `becalm cluster` would. `counts` may give the numbers of gateways and hubs.
///
/// The result has a map only if it needs one, since that rules out Kubernetes, and a unit for each node.
pub fn on_machines(
    backup: &Backup,
    restore: &str,
    machines: Vec<Machine>,
    counts: &[(String, usize)],
    ports: Ports,
) -> Result<Cluster> {
    let is_stateless = |(role, _): &(String, usize)| [GATEWAY, HUB].iter().any(|it| it.eq_ignore_ascii_case(role));
    ensure!(
        counts.iter().all(is_stateless),
        "a restore keeps the backup's shards. `becalm scale` changes them afterwards"
    );
    let (mut nodes, layout) = (backup.map.placed(), backup.map.layout());
    let shards = Vec::from_iter(layout.shards().map(|shard| layout.replicas(shard)));
    let roles = roles_of(&backup.map);
    let tiers = Tier::all(&roles, nodes.iter().map(|node| node.role.as_str()))?;

    let living = || nodes.iter().filter(|node| !node.is_retired);
    let size = |tier: &Tier| (tier.name.clone(), living().filter(|node| tier.includes(&node.role)).count());
    // `becalm up` calls each node a machine, and stands for the fewest that its shards need.
    let hosts = match backup.of_up {
        Some(_) => roles.iter().map(|&(_, replicas)| replicas).fold(1, usize::max),
        None => BTreeSet::from_iter(living().map(|node| &node.machine)).len(),
    };
    let gateways = (living().filter(|node| node.is_gateway()).count() * machines.len()).div_ceil(hosts);
    let counts = Vec::from_iter(tiers.iter().map(size).chain([(GATEWAY.into(), gateways)]).chain(counts.to_vec()));
    let is_front = |tier: &&Tier| living().any(|node| node.is_front() && tier.includes(&node.role));
    let fronts = Fronts::Of(tiers.iter().filter(is_front).map(|tier| tier.name.clone()).collect());

    // A folder that is not below the cluster file's would be the old cluster's own, with its keys.
    let below = backup.file.tls.clone().filter(|it| it.components().all(|it| matches!(it, Normal(_) | CurDir)));
    let tls = (!backup.file.trust_network).then(|| below.unwrap_or("certificates".into()));
    let agent_port = backup.file.agent_port.filter(|_| backup.of_up.is_none());
    // A file that does not say goes on serving in the clear only if it has done so.
    let was_in_the_clear = backup.file.warning_of_clear_text(living().filter_map(|node| node.http)).is_some();
    let clear_text = backup.file.clear_text.or((!was_in_the_clear).then_some(false));
    let mut fresh = Cluster { machines, nodes: Vec::new(), tls, agent_port, clear_text, ..backup.file.clone() };
    place(&mut fresh, &roles, &tiers, &counts, Some(&fronts), ports)?;

    let mut vacant = fresh.layout(&roles)?.tiers.concat();
    for node in &mut nodes {
        (node.machine, node.is_retired) = (fresh.machines[0].name.clone(), true);
        // New nodes will count their ports from the lowest that any node has had.
        (node.peer_port, node.admin_port) = (node.peer_port.max(ports.first), node.admin_port.max(ports.first));
        node.http.iter_mut().for_each(|http| http.set_port(http.port().max(ports.http)));
    }
    let take_place =
        |own: &mut Node, new: &Node| *own = Node { name: own.name.clone(), role: own.role.clone(), ..new.clone() };
    for replicas in shards {
        let tier = tiers.iter().find(|tier| tier.includes(&nodes[replicas[0] as usize].role)).expect("it has a tier");
        let at = vacant.iter().position(|ids| tier.includes(&fresh.nodes[ids[0] as usize].role));
        for (&id, new) in replicas.iter().zip(vacant.remove(at.expect("as many shards were placed"))) {
            take_place(&mut nodes[id as usize], &fresh.nodes[new as usize]);
        }
    }
    for new in fresh.nodes.iter().filter(|node| !node.has_disk()) {
        match nodes.iter_mut().find(|node| node.is_retired && node.has_role(&new.role)) {
            Some(own) => take_place(own, new),
            None => nodes.push(Node { name: new_name(nodes.iter(), &new.role), ..new.clone() }),
        }
    }
    let mapped = with_map(backup, restore, Cluster { nodes, ..fresh }, false)?;
    let nodes = mapped.nodes.iter().filter(|node| !node.is_retired).cloned().collect();
    Ok(Some(Cluster { nodes, map: None, ..mapped.clone() })
        .filter(|file| has_the_shards_of(backup, file))
        .unwrap_or(mapped))
}

/// Whether a cluster file gives each replica its place in the backup, with no map. It never does once a cluster has been scaled.
pub fn has_the_shards_of(Backup { map, .. }: &Backup, file: &Cluster) -> bool {
    map.version == map.first.version && file.layout(&roles_of(map)).is_ok_and(|it| it.tiers == map.first.tiers)
}

/// The roles that the cluster was founded with, tier by tier, each with its number of replicas.
fn roles_of(map: &Map) -> Vec<(&str, usize)> {
    let firsts = map.first.tiers.iter().map(|shards| (&map.nodes[shards[0][0] as usize].role, shards[0].len()));
    firsts.flat_map(|(tier, replicas)| tier.split('+').map(move |role| (role.trim(), replicas))).collect()
}

/// Gives each node a machine of its own on this computer, as `becalm up` does. That chooses their addresses when it starts.
pub fn on_one_host(backup: &Backup, restore: &str) -> Result<Cluster> {
    let (mut nodes, mut ports) = (backup.map.placed(), (17_000..=u16::MAX).cycle());
    let mut port = || ports.next().expect("a cycle has no end");
    for node in &mut nodes {
        (node.machine, node.peer_port, node.admin_port) = (node.name.clone(), port(), port());
        node.http = node.http.map(|_| (Ipv4Addr::LOCALHOST, port()).into());
    }
    let mut machines =
        becalm_operate::place::parse_machines(&String::from_iter(nodes.iter().map(|it| it.name.clone() + "\n")))?;
    machines.iter_mut().for_each(|machine| machine.address = Ipv4Addr::LOCALHOST.to_string());
    let memory = backup.file.memory.filter(|_| backup.of_up.is_some());
    with_map(backup, restore, Cluster { machines, nodes, memory, tls: None, https: None, ..backup.file.clone() }, true)
}

fn with_map(backup: &Backup, restore: &str, mut file: Cluster, is_on_one_host: bool) -> Result<Cluster> {
    let Backup { map, program, .. } = backup;
    file.nodes.iter_mut().for_each(|node| node.generation = Generation::OF_THE_FILE);
    // The binaries that the operator has may carry a later edit, such as the one that made the restore necessary.
    file.serve = Some(format!("{:016x}", program.serves));
    (file.restore, file.secrets, file.copies) = (Some(restore.into()), None, None);
    let machine = |node: &Node| map.members.iter().map(|it| &it.machine).find(|it| it.name == node.machine);
    // Gateways count too, since a split or a merge may have replaced every replica by now.
    let living = map.placed().into_iter().filter(|node| !node.is_retired);
    file.old_nodes = living.filter_map(|node| Some(machine(&node)?.endpoint(node.admin_port))).collect();
    let (version, recuts, replace_after) = (map.version + 1, map.recuts.clone(), map.replace_after);
    let map = Map { version, recuts, replace_after, is_on_one_host, ..Map::of_the_file(&file, map.first.clone()) };
    Ok(file.following(map.into())?)
}
