//! Spreads a program's nodes over a list of machines.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Fronts, GATEWAY, HUB, Machine, Node, Tier, node_stem, suggested_hubs};

/// A machine's first node takes `first` and `first + 1`, and its first gateway or front takes `http`. Later ones
/// count up.
#[derive(Clone, Copy)]
pub struct Ports {
    pub first: u16,
    pub http: u16,
}

/// One machine a line: `ADDRESS [ZONE]`. A machine without a zone is a zone of its own. `#` starts a comment.
pub fn parse_machines(text: &str) -> Result<Vec<Machine>> {
    let mut machines = Vec::new();
    for (line, number) in text.lines().zip(1..) {
        let (address, zone) = match line.split('#').next().unwrap_or_default().split_whitespace().collect::<Vec<_>>()[..]
        {
            [] => continue,
            [address] => (address, address),
            [address, zone] => (address, zone),
            _ => bail!("line {number} of the list of machines is not like `ADDRESS [ZONE]`"),
        };
        let host =
            if address.parse::<IpAddr>().is_ok() { address } else { address.split('.').next().unwrap_or(address) };
        machines.push(Machine { name: host.replace(['.', ':'], "-"), address: address.into(), zone: zone.into() });
    }
    Ok(machines)
}

/// Adds nodes to a cluster that has only machines. `roles` are the program's, each with its number of replicas, and
/// `counts` says how many nodes each of the `tiers` has, and how many gateways and hubs there are.
///
/// Each replica goes to a zone that its shard lacks, if there is one, and there to the machine with the fewest nodes.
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
    for tier in tiers {
        let (role, replicas) = (tier.name.clone(), tier.replicas);
        let count = tier.take_count(&mut counts)?.unwrap_or(replicas);
        ensure!(cluster.machines.len() >= replicas, "`{role}` keeps {replicas} replicas, so it needs as many machines");
        let mut shard: Vec<usize> = Vec::new();
        for number in 0..count {
            if number % replicas == 0 {
                shard.clear();
            }
            let zone = |index: usize| &cluster.machines[index].zone;
            let neighbours = |index: usize| shard.iter().filter(|&&other| zone(other) == zone(index)).count();
            let free = (0..load.len()).filter(|index| !shard.contains(index));
            let index = free.min_by_key(|&index| (neighbours(index), load[index].nodes)).expect("there are enough");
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

    let gateways = counts.remove(GATEWAY).unwrap_or(if fronts.is_empty() { 2 } else { 0 });
    ensure!(gateways > 0 || !fronts.is_empty(), "there must be a gateway or a front");
    let hubs = counts.remove(HUB).unwrap_or(suggested_hubs((cluster.nodes.len() + gateways).min(load.len())));
    for (role, count) in [(GATEWAY, gateways), (HUB, hubs)] {
        let mut by_zone: BTreeMap<&str, usize> = cluster.machines.iter().map(|machine| (&*machine.zone, 0)).collect();
        for number in 0..count {
            let crowding = |&index: &usize| (load[index].nodes, by_zone[&*cluster.machines[index].zone]);
            let index = (0..load.len()).min_by_key(crowding).context("there are no machines")?;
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

/// What one machine has been given.
#[derive(Clone, Default)]
struct Load {
    nodes: usize,
    http_ports: usize,
}

impl Load {
    fn take(&mut self, machine: &Machine, role: &str, number: usize, serves_http: bool, ports: Ports) -> Result<Node> {
        let port = |first: u16, offset: usize| u16::try_from(usize::from(first) + offset).context("the ports run out");
        // Loopback addresses stand for different machines, so each must listen only on its own.
        let ip = machine.address.parse().ok().filter(|ip: &IpAddr| ip.is_loopback() || ip.is_ipv6());
        let http = SocketAddr::new(ip.unwrap_or(Ipv4Addr::UNSPECIFIED.into()), port(ports.http, self.http_ports)?);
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

    #[test]
    fn what_cannot_be_placed_is_refused() {
        assert!(placed(2, 2, [3, 3, 1]).unwrap_err().to_string().contains("needs as many machines"));
        assert!(placed(6, 3, [4, 3, 1]).unwrap_err().to_string().contains("multiple of 3"));
    }
}
