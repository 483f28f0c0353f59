//! Spreads a program's nodes over a list of machines.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, Ipv6Addr, SocketAddr};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Fronts, GATEWAY, HUB, Machine, Node, Sizing, Tier, node_stem, suggested_hubs};

pub use crate::machine_list::{machine_at, named_apart, parse_machines, parse_with_spares};

/// A machine's first node takes `first` and `first + 1`, and its first gateway or front takes `http`. Later ones
/// count up.
#[derive(Clone, Copy)]
pub struct Ports {
    pub first: u16,
    pub http: u16,
}

/// Adds nodes to a cluster that has only machines. `roles` are the program's, each with its number of replicas, and
/// `counts` says how many nodes each of the `tiers` has, and how many gateways and hubs there are.
/// What it leaves out follows from the machines' cores, if they have any.
///
/// Each replica goes to a zone that its shard lacks, if there is one, and there to the machine with the fewest nodes for
/// its cores.
pub fn place(
    cluster: &mut Cluster,
    roles: &[(&str, usize)],
    tiers: &[Tier],
    counts: &[(String, usize)],
    fronts: Option<&Fronts>,
    ports: Ports,
) -> Result<()> {
    let mut counts: BTreeMap<_, _> = counts.iter().map(|(role, count)| (role.to_lowercase(), *count)).collect();
    let usual = Fronts::unless_given(counts.get(GATEWAY).copied());
    let fronts = fronts.unwrap_or(&usual).among(tiers)?;
    let mut load = vec![Load::default(); cluster.machines.len()];
    let sizing = Sizing::of(&Vec::from_iter(tiers.iter().map(|tier| tier.replicas)), &cluster.machines);
    if let Some(machine) = cluster.machines.iter().find(|machine| machine.cores.is_none()) {
        let are_all_so = cluster.machines.iter().all(|machine| machine.cores.is_none());
        ensure!(are_all_so, "give `cores=N` for every machine or for none: {} has none", machine.address);
    }
    for (at, tier) in tiers.iter().enumerate() {
        let (role, replicas) = (tier.name.clone(), tier.replicas);
        let count = tier.take_count(&mut counts)?.unwrap_or(replicas * sizing.as_ref().map_or(1, |it| it.shards[at]));
        ensure!(cluster.machines.len() >= replicas, "`{role}` keeps {replicas} replicas, so it needs as many machines");
        let mut shard: Vec<usize> = Vec::new();
        for number in 0..count {
            if number % replicas == 0 {
                shard.clear();
            }
            let zone = |index: usize| &cluster.machines[index].zone;
            let neighbours = |index: usize| shard.iter().filter(|&&other| zone(other) == zone(index)).count();
            let free = (0..load.len()).filter(|index| !shard.contains(index));
            let share = |index: usize| crowding(load[index].nodes, &cluster.machines[index]);
            let index = free.min_by_key(|&index| (neighbours(index), share(index))).expect("there are enough");
            shard.push(index);
            cluster.nodes.push(load[index].take(
                &cluster.machines[index],
                &role,
                number,
                fronts.contains(&role),
                ports,
            )?);
        }
    }

    let usual_gateways = sizing.as_ref().map_or(2, |it| it.gateways);
    let gateways = counts.remove(GATEWAY).unwrap_or(if fronts.is_empty() { usual_gateways } else { 0 });
    ensure!(gateways > 0 || !fronts.is_empty(), "there must be a gateway or a front");
    let hubs = counts.remove(HUB).or(sizing.as_ref().map(|it| it.hubs).filter(|&hubs| hubs > 0));
    let hubs = hubs.unwrap_or(suggested_hubs((cluster.nodes.len() + gateways).min(load.len())));
    for (role, count) in [(GATEWAY, gateways), (HUB, hubs)] {
        let mut by_zone: BTreeMap<&str, usize> = cluster.machines.iter().map(|machine| (&*machine.zone, 0)).collect();
        // Where cores are known, every machine has its share of each kind of node.
        let mut rivals = Vec::from_iter(load.iter().map(|load| if sizing.is_some() { 0 } else { load.nodes }));
        for number in 0..count {
            let cost = |&index: &usize| {
                let machine = &cluster.machines[index];
                (if role == HUB { rivals[index] } else { crowding(rivals[index], machine) }, by_zone[&*machine.zone])
            };
            let index = (0..load.len()).min_by_key(cost).context("there are no machines")?;
            rivals[index] += 1;
            *by_zone.entry(&cluster.machines[index].zone).or_default() += 1;
            cluster.nodes.push(load[index].take(&cluster.machines[index], role, number, role == GATEWAY, ports)?);
        }
    }
    if let Some(unknown) = counts.keys().next() {
        let known: Vec<_> = roles.iter().map(|(role, _)| role.to_lowercase()).collect();
        bail!("there is no role `{unknown}`; the roles are {}, {GATEWAY}, {HUB}", known.join(", "));
    }
    cluster.validate()?;
    Ok(cluster.layout(roles).map(drop)?)
}

/// Where the nodes of the machine with this address listen for clients, unless an operator says otherwise.
pub fn ip_for_clients(address: &str) -> IpAddr {
    match address.parse::<IpAddr>() {
        // Loopback addresses stand for different machines, so each must listen only on its own.
        Ok(ip) if ip.is_loopback() || ip.is_ipv6() => ip,
        Ok(_) => Ipv4Addr::UNSPECIFIED.into(),
        // A name may have addresses of either family, and this takes both.
        Err(_) => Ipv6Addr::UNSPECIFIED.into(),
    }
}

/// Orders machines by how many nodes they have for each core. Half of the next node is counted, which rounds each share
/// to the nearest.
fn crowding(nodes: usize, machine: &Machine) -> usize {
    ((2 * nodes + 1) << 20) / machine.cores().unwrap_or(1)
}

/// What one machine has been given.
#[derive(Clone, Default)]
struct Load {
    nodes: usize,
    http_ports: usize,
}

impl Load {
    fn take(&mut self, machine: &Machine, role: &str, number: usize, serves_http: bool, ports: Ports) -> Result<Node> {
        let port = |first: u16, offset: usize| u16::try_from(usize::from(first) + offset).context("the ports run out");
        let http = SocketAddr::new(ip_for_clients(&machine.address), port(ports.http, self.http_ports)?);
        let node = Node {
            name: format!("{}-{}", node_stem(role).replace('_', "-"), number + 1),
            role: role.into(),
            machine: machine.name.clone(),
            peer_port: port(ports.first, 2 * self.nodes)?,
            admin_port: port(ports.first, 2 * self.nodes + 1)?,
            http: serves_http.then_some(http),
            ..Default::default()
        };
        self.nodes += 1;
        self.http_ports += usize::from(serves_http);
        Ok(node)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    const ROLES: [(&str, usize); 2] = [("Store", 3), ("Ledger", 3)];

    fn placed(machines: usize, zones: usize, counts: [usize; 3]) -> Result<Cluster> {
        let list: String = (0..machines).map(|n| format!("m{n}.example z{}\n", n * zones / machines)).collect();
        let machines = parse_machines(&list)?;
        let mut cluster = Cluster { name: "test".into(), machines, trust_network: true, ..Cluster::default() };
        let counts: Vec<_> = ["store", "ledger", GATEWAY].map(String::from).into_iter().zip(counts).collect();
        place(&mut cluster, &ROLES, &Tier::all(&ROLES, [])?, &counts, None, Ports { first: 7000, http: 8080 })?;
        Ok(cluster)
    }

    #[test]
    fn replicas_are_in_different_zones_and_machines_are_evenly_used() {
        for (machines, zones, counts) in
            [(600, 3, [300, 120, 150]), (3, 3, [6, 3, 3]), (12, 4, [6, 3, 3]), (5, 5, [6, 6, 3])]
        {
            let cluster = placed(machines, zones, counts).unwrap();
            for shard in cluster.layout(&ROLES).unwrap().tiers.concat() {
                let zone = |&id: &u32| &cluster.machine_of(&cluster.nodes[id as usize]).zone;
                assert_eq!(shard.iter().map(zone).collect::<HashSet<_>>().len(), 3);
            }
            for machine in &cluster.machines {
                let nodes = cluster.nodes.iter().filter(|node| node.machine == machine.name).count();
                assert_eq!(nodes, cluster.nodes.len() / machines);
            }
        }
    }

    /// The replicas, gateways and hubs of each machine, when nothing but this list is given.
    fn sized(list: &str) -> Result<(Cluster, Vec<[usize; 3]>)> {
        let machines = parse_machines(list)?;
        let mut cluster = Cluster { name: "test".into(), machines, trust_network: true, ..Cluster::default() };
        let tiers = Tier::all(&ROLES, ["store+ledger"])?;
        place(&mut cluster, &ROLES, &tiers, &[], None, Ports { first: 7000, http: 8080 })?;
        let count = |machine: &Machine, role| {
            cluster.nodes.iter().filter(|node| node.machine == machine.name && node.has_role(role)).count()
        };
        let counts = cluster.machines.iter().map(|it| ["store", GATEWAY, HUB].map(|role| count(it, role))).collect();
        Ok((cluster, counts))
    }

    #[test]
    fn machines_that_are_alike_get_the_same_nodes_and_share_their_shards_with_two_others() {
        let (cluster, counts) =
            sized(&String::from_iter((0..30).map(|n| format!("m{n} z{} cores=8\n", n % 3)))).unwrap();
        assert_eq!(counts, [[4, 4, 1]; 30]);
        let machine = |&id: &u32| cluster.machine_of(&cluster.nodes[id as usize]);
        let shards = cluster.layout(&ROLES).unwrap().tiers.concat();
        let cell = |shard: &Vec<u32>| BTreeMap::from_iter(shard.iter().map(machine).map(|it| (&it.zone, &it.name)));
        let cells: HashSet<_> = shards.iter().map(cell).collect();
        assert!(cells.len() == 10 && cells.iter().all(|cell| cell.len() == 3), "{cells:?}");
    }

    #[test]
    fn a_larger_machine_gets_more_nodes_but_only_one_hub() {
        let list = "\u{feff}a1 a cores=16\r\nb1 b cores=16\r\nc1 c CORES=16\r\na2 a cores=8\nb2 b cores=8\nc2 c cores=8 # new\n\n";
        assert_eq!(sized(list).unwrap().1, [[[8, 8, 1]; 3], [[4, 4, 1]; 3]].concat());
    }

    #[test]
    fn cores_that_are_missing_or_senseless_are_refused_by_line() {
        let error = |list| sized(list).unwrap_err().to_string();
        assert!(error("a cores=8\nb\nc cores=8").contains("b has none"));
        for line in ["b cores=0", "b z cores=many", "b cores=9999", "cores=8", "b z 8"] {
            assert!(sized(&format!("a cores=8\n{line}")).unwrap_err().to_string().contains("line 2"), "{line}");
        }
    }

    #[test]
    fn gateways_on_named_machines_take_clients_of_both_families() {
        let cluster = placed(3, 3, [3, 3, 1]).unwrap();
        assert_eq!(cluster.nodes.iter().find_map(|node| node.http).unwrap().to_string(), "[::]:8080");
    }

    #[test]
    fn what_cannot_be_placed_is_refused() {
        assert!(placed(2, 2, [3, 3, 1]).unwrap_err().to_string().contains("needs as many machines"));
        assert!(placed(6, 3, [4, 3, 1]).unwrap_err().to_string().contains("multiple of 3"));
    }
}
