//! How many nodes there are, and where each listens.

use std::collections::BTreeMap;
use std::net::{IpAddr, Ipv4Addr, SocketAddr, TcpListener};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Cluster, Fronts, GATEWAY, HUB, Machine, Node, Placement, Tier, default_groups, node_stem};
use becalm_emit::Source;
use becalm_ir::Program;
use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::xxh3_64;

use crate::Options;

const DEFAULT_LISTEN: SocketAddr = SocketAddr::new(IpAddr::V4(Ipv4Addr::LOCALHOST), 8080);
/// Below the ports that systems lend to outgoing connections, so that a node can always take its own again.
pub const FIRST_PORT: u16 = 17_000;
/// A running cluster listens on this port at the first host of each block of 256 that it uses.
const CLAIM_PORT: u16 = FIRST_PORT - 1;
const BLOCKS_TRIED: usize = 64;
const MAX_NODES: usize = 1_000;

/// The nodes of each tier, in lower case. Gateways and hubs come last, so that their numbers can change.
pub struct Sizes {
    counts: Vec<(String, usize)>,
    /// The tiers whose nodes are fronts.
    fronts: Vec<String>,
    /// The Raft groups that suit each shard, if the cluster is new.
    pub groups: usize,
}

impl Sizes {
    /// What was asked for; or else what there was `before`; or else what suits the cores that we may use.
    pub fn choose(source: Source, options: &Options, before: Option<&Cluster>) -> Result<Sizes> {
        let (program, coordinated) = (source.program, coordinated_roles(source));
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut asked: BTreeMap<_, _> =
            options.nodes.iter().map(|(role, count)| (role.to_lowercase(), *count)).collect();
        let had = |role: &str| before.map(|cluster| cluster.nodes.iter().filter(|node| node.has_role(role)).count());
        // The cluster file is about to be written anew, and is the only record of how many nodes such a role has.
        let is_gone = |node: &&Node| node.keeps_data() && !program.roles.iter().any(|role| node.has_role(&role.name));
        if let Some(node) = before.iter().flat_map(|cluster| &cluster.nodes).find(is_gone) {
            let role = node.role.to_lowercase();
            bail!("this folder has the data of a program with the role `{role}`: undo the edit, or use another --dir");
        }
        let (tiers, mut sizes) = (tiers(program, &coordinated, options, before)?, Vec::new());
        let needs_none = |role: &&becalm_ir::Role| !coordinated.contains(&role.name.as_str());
        let uncoordinated = Vec::from_iter(program.roles.iter().filter(needs_none).map(|role| role.name.as_str()));
        for tier in &tiers {
            let (name, replicas) = (tier.name.clone(), tier.replicas);
            let had = before.map(|cluster| cluster.nodes.iter().filter(|node| tier.includes(&node.role)).count());
            ensure!(
                had != Some(0),
                "this folder has the data of a program without `{name}`, and only nodes that several roles share can take a new one: put its states at another role, or use another --dir"
            );
            // The command that made the folder still starts it after `becalm scale`.
            let at_first = before.and_then(|cluster| cluster.map.as_ref()).map(|map| {
                map.first
                    .tiers
                    .iter()
                    .flatten()
                    .flatten()
                    .filter(|&&id| tier.includes(&map.nodes[id as usize].role))
                    .count()
            });
            let count = tier.take_count(&mut asked)?.filter(|&count| Some(count) != at_first);
            let count = count.or(had).unwrap_or(replicas * usual_shards(tier, &tiers, &uncoordinated, cores));
            let whole_shards = count > 0 && count.is_multiple_of(replicas);
            ensure!(
                whole_shards,
                "`{name}` keeps {replicas} replicas, so give it {replicas}, {}, ... nodes",
                2 * replicas
            );
            if let Some(had) = had.filter(|&had| had != count) {
                bail!(
                    "this folder has the data of {had} `{name}` nodes, and not {count}: use another --dir, or `becalm scale`"
                );
            }
            sizes.push((name, count));
        }
        let had_fronts = before.map(fronts_of).filter(|had| *had != Fronts::None || asked.get(GATEWAY) != Some(&0));
        let chosen = options.fronts.clone().or(had_fronts).unwrap_or(Fronts::unless_given(asked.get(GATEWAY).copied()));
        let fronts = chosen.among(&tiers)?;
        let replicas = sizes.iter().map(|(_, count)| count).sum();
        let usual = if fronts.is_empty() { usual_gateways(replicas, cores) } else { 0 };
        let is_as_before = before.is_some_and(|cluster| fronts.is_empty() == (fronts_of(cluster) == Fronts::None));
        let gateways = asked.remove(GATEWAY).or(had(GATEWAY).filter(|_| is_as_before)).unwrap_or(usual);
        ensure!(gateways > 0 || !fronts.is_empty(), "there must be a gateway or a front");
        sizes.push((GATEWAY.to_owned(), gateways));
        sizes.push((HUB.to_owned(), asked.remove(HUB).or(had(HUB)).unwrap_or(0)));
        if let Some(unknown) = asked.keys().next() {
            let roles: Vec<_> = sizes.iter().map(|(role, _)| role.as_str()).collect();
            bail!("there is no role `{unknown}`; the roles are {}", roles.join(", "));
        }
        ensure!(sizes.iter().all(|(_, count)| *count <= MAX_NODES), "a role may have at most {MAX_NODES} nodes here");
        Ok(Sizes { counts: sizes, groups: default_groups(&tiers, &coordinated), fronts })
    }

    pub fn count_of(&self, tier: &str) -> usize {
        self.counts.iter().find(|(name, _)| name == tier).map_or(0, |&(_, count)| count)
    }

    /// Whether a node runs the binary with this name, or could be added that does.
    pub fn runs(&self, binary: &str, program: &Program) -> bool {
        let names = |binary: &str| self.counts.iter().any(|(tier, _)| becalm_cluster::binary_of_tier(tier) == binary);
        // A role that an edit has added may be in no tier's name. Its nodes switch to the binary for all roles.
        let has_own_nodes = |role: &becalm_ir::Role| names(&becalm_cluster::binary_name(&role.name));
        names(binary) || binary == becalm_cluster::ALL_ROLES && !program.roles.iter().all(has_own_nodes)
    }

    pub fn serves_http(&self, tier: &str) -> bool {
        tier == GATEWAY || self.fronts.iter().any(|front| front == tier)
    }
}

/// The names of the roles that need Raft groups.
pub fn coordinated_roles(source: Source<'_>) -> Vec<&str> {
    let (plan, roles) = (source.plan(), source.program.roles.iter().enumerate());
    roles.filter(|&(id, _)| plan.needs_consensus(id)).map(|(_, role)| role.name.as_str()).collect()
}

/// Where roles share nodes, most requests go to the tier with the `uncoordinated` roles, if the program has any. A shard
/// of that tier keeps three cores of every eight busy, and any other shard about half as many.
fn usual_shards(tier: &Tier, tiers: &[Tier], uncoordinated: &[&str], cores: usize) -> usize {
    let has_most_requests = uncoordinated.is_empty() || uncoordinated.iter().any(|role| tier.has_role(role));
    match has_most_requests && tiers.iter().any(Tier::is_shared) {
        true => ((cores + 4) / 8).max(1),
        false => cores.div_ceil(16),
    }
}

/// Gateways take at least half of the CPU, and have every core that no replica needs.
fn usual_gateways(replicas: usize, cores: usize) -> usize {
    cores.saturating_sub(replicas).clamp(cores / 2, cores * 5 / 8).clamp(2, MAX_NODES)
}

/// The tiers that there were before, which nothing may change; or else those that were asked for.
fn tiers(program: &Program, coordinated: &[&str], options: &Options, before: Option<&Cluster>) -> Result<Vec<Tier>> {
    let roles: Vec<_> = program.roles.iter().map(|role| (role.name.as_str(), role.replicas)).collect();
    let sized = Vec::from_iter(options.nodes.iter().map(|(name, _)| name.as_str()));
    let Some(before) = before else {
        return Ok(options.placement.unwrap_or_default().tiers(
            &roles,
            coordinated,
            &sized,
            options.fronts.as_ref(),
        )?);
    };
    let roles = before.founding_roles(&roles).to_vec();
    // Only an option can ask an old folder for a shared tier.
    let asked = options.placement.unwrap_or(Placement::Separate).tiers(&roles, coordinated, &sized, None)?;
    let had = Tier::all(&roles, before.nodes.iter().map(|node| node.role.as_str()))?;
    if let Some(tier) = asked.iter().find(|tier| !had.iter().any(|it| it.includes(&tier.name))) {
        bail!("this folder has the data of a cluster in which `{}` do not share nodes: use another --dir", tier.name);
    }
    let is_kept_apart = |tier: &&Tier| options.placement == Some(Placement::Separate) && !asked.contains(tier);
    if let Some(tier) = had.iter().find(is_kept_apart) {
        bail!("this folder has the data of a cluster in which `{}` share their nodes: use another --dir", tier.name);
    }
    Ok(had)
}

fn fronts_of(cluster: &Cluster) -> Fronts {
    let roles: Vec<_> =
        cluster.nodes.iter().filter(|node| node.is_front()).map(|node| node.role.to_lowercase()).collect();
    if roles.is_empty() { Fronts::None } else { Fronts::Of(roles) }
}

/// Where the nodes and the stub services listen, if the user has said.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Endpoints {
    /// The one loopback address that all of them share.
    pub host: Option<IpAddr>,
    pub first_port: Option<u16>,
}

impl Endpoints {
    pub(crate) fn or(self, other: Endpoints) -> Endpoints {
        Endpoints { host: self.host.or(other.host), first_port: self.first_port.or(other.first_port) }
    }
}

/// Hands out addresses that are free now, and the same ones each time if it can.
pub struct Addresses {
    asked: Endpoints,
    /// The last host address that was handed out, in a part of 127.0.0.0/8 that is this cluster's own.
    last: u32,
    /// Kept so that none is handed out twice.
    reserved: Vec<TcpListener>,
    /// One for each block of hosts that is in use. They keep other clusters out, even while a node is down.
    claims: Vec<TcpListener>,
}

impl Addresses {
    pub fn of(cluster: &str, asked: Endpoints) -> Addresses {
        let [second, third, ..] = xxh3_64(cluster.as_bytes()).to_le_bytes();
        Addresses {
            asked,
            last: Ipv4Addr::new(127, 1 + second % 250, third, 0).into(),
            reserved: Vec::new(),
            claims: Vec::new(),
        }
    }

    /// The address that was asked for; or one that nothing else has; or 127.0.0.1, where the system has only that.
    pub fn host(&mut self) -> IpAddr {
        if let Some(host) = self.asked.host {
            return host;
        }
        self.last += if self.last % 256 == 254 { 3 } else { 1 };
        if self.last % 256 == 1 {
            self.claim_block();
        }
        let own = Ipv4Addr::from(self.last);
        if TcpListener::bind((own, 0)).is_ok() { own.into() } else { Ipv4Addr::LOCALHOST.into() }
    }

    /// Moves on from the first host of a block to that of the next one which no running cluster has claimed. If the port
    /// is in use in every block that is tried, something else listens on all addresses, and none can be claimed.
    fn claim_block(&mut self) {
        let mut blocks = (self.last..).step_by(256).take(BLOCKS_TRIED);
        let claim = |first: u32| Some((first, TcpListener::bind((Ipv4Addr::from(first), CLAIM_PORT)).ok()?));
        if let Some((first, claim)) = blocks.find_map(claim) {
            self.last = first;
            self.claims.push(claim);
        }
    }

    pub fn port(&mut self, host: IpAddr) -> Result<SocketAddr> {
        self.first_free(SocketAddr::new(host, self.asked.first_port.map_or(FIRST_PORT, |agents| agents + 1)))
    }

    /// The first port that was asked for, which [`port`](Self::port) leaves out; or else the first free one from `usual`.
    pub fn for_agent(&mut self, usual: SocketAddr) -> Result<SocketAddr> {
        match self.asked.first_port {
            Some(port) => self.exactly(SocketAddr::new(usual.ip(), port)),
            None => self.first_free(usual),
        }
    }

    /// The address of the first gateway or front.
    pub fn for_clients(&mut self, listen: Option<SocketAddr>) -> Result<SocketAddr> {
        listen.map(|address| self.exactly(address)).unwrap_or_else(|| self.first_free(DEFAULT_LISTEN))
    }

    fn first_free(&mut self, from: SocketAddr) -> Result<SocketAddr> {
        let free = (from.port()..=u16::MAX).find_map(|port| self.exactly(SocketAddr::new(from.ip(), port)).ok());
        free.with_context(|| format!("{} has no free port", from.ip()))
    }

    pub fn exactly(&mut self, address: SocketAddr) -> Result<SocketAddr> {
        let listener = TcpListener::bind(address).with_context(|| format!("cannot listen on {address}"))?;
        let address = listener.local_addr()?;
        self.reserved.push(listener);
        Ok(address)
    }

    /// Lets the processes that were given these addresses listen on them.
    pub fn release(&mut self) {
        self.reserved.clear();
    }
}

/// Adds the nodes, each on a machine and in a zone of its own.
pub fn place(
    cluster: &mut Cluster,
    sizes: &Sizes,
    listen: Option<SocketAddr>,
    addresses: &mut Addresses,
) -> Result<()> {
    let mut first = Some(addresses.for_clients(listen)?);
    for (role, count) in &sizes.counts {
        let serves_http = sizes.serves_http(role);
        for name in (1..=*count).map(|number| format!("{}-{number}", node_stem(role))) {
            let host = addresses.host();
            let (peer_port, admin_port) = (addresses.port(host)?.port(), addresses.port(host)?.port());
            let http = serves_http.then(|| first.take().map_or_else(|| addresses.port(host), Ok)).transpose()?;
            cluster.machines.push(Machine {
                name: name.clone(),
                address: host.to_string(),
                zone: name.clone(),
                cores: None,
            });
            cluster.nodes.push(Node {
                machine: name.clone(),
                name,
                role: role.clone(),
                peer_port,
                admin_port,
                http,
                ..Default::default()
            });
        }
    }
    addresses.release();
    Ok(cluster.validate()?)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The nodes of each of these tiers, and then the gateways. `desk` alone needs no coordination.
    fn usual_nodes(names: &[&str], cores: usize) -> Vec<usize> {
        let tiers = Vec::from_iter(names.iter().map(|&name| Tier { name: name.into(), replicas: 3 }));
        let mut nodes = Vec::from_iter(tiers.iter().map(|tier| 3 * usual_shards(tier, &tiers, &["Desk"], cores)));
        nodes.push(usual_gateways(nodes.iter().sum(), cores));
        nodes
    }

    #[test]
    fn shared_nodes_and_gateways_together_have_one_thread_for_each_core() {
        let nodes = |cores| usual_nodes(&["desk+ledger"], cores);
        assert_eq!([1, 3, 8, 12, 24].map(nodes), [[3, 2], [3, 2], [3, 5], [6, 6], [9, 15]]);
    }

    #[test]
    fn of_two_tiers_the_uncoordinated_one_gets_more_shards_and_gateways_get_half_of_the_cores() {
        let nodes = |cores| usual_nodes(&["desk", "ledger+vault"], cores);
        assert_eq!([2, 8, 16, 32].map(nodes), [[3, 3, 2], [3, 3, 4], [6, 3, 8], [12, 6, 16]]);
    }

    #[test]
    fn clusters_that_run_at_once_have_different_hosts_although_their_names_choose_the_same() {
        let name = format!("test-{}", std::process::id());
        let mut clusters = [(); 2].map(|()| Addresses::of(&name, Endpoints::default()));
        let [first, second] = clusters.each_mut().map(|addresses| {
            let hosts: Vec<_> = (0..300).map(|_| addresses.host()).collect();
            addresses.release();
            hosts
        });
        assert!(first.iter().all(|host| !second.contains(host)));
    }
}
