//! What a node learns from the cluster file: who it is, where it listens, and how much memory it has.

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::Command;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::guards::BuildTerms;
use becalm_cluster::{ALL_ROLES, Clauses, Cluster, Endpoint, GATEWAY, Secrets, Storage};
use becalm_disk::mailbox::Mailbox;
use becalm_disk::{ClusterIdentity, Disk, Owner};
use becalm_node::{Config, Layout, NodeId, Part, Program, Reader, Recovered, Schema, Tuning, WIRE};
use xxhash_rust::xxh3::xxh3_64;

use crate::args::Args;
use crate::calls;
use becalm_disk::activation::{Carried, CarriedVersion};
use becalm_disk::image::Share;
use becalm_disk::pairings;
use becalm_net::os;

const DEFAULT_MEMORY: u64 = 1 << 30;
const LEAST_MEMORY: u64 = 16 << 20;

pub struct NodeSetup {
    pub program: &'static Program,
    pub terms: BuildTerms,
    pub cluster: Cluster,
    pub secrets: Secrets,
    pub id: NodeId,
    pub ip: IpAddr,
    pub memory: usize,
    pub cluster_identity: ClusterIdentity,
    pub layout: Arc<Layout>,
    settings: Vec<Vec<String>>,
    pub reread: crate::setting_digests::Reread,
    /// Which of [`Program::versions`] gateways and fronts serve.
    pub served: usize,
}

impl NodeSetup {
    pub fn open_disk(&self, args: &Args, open_tables: usize, mailbox: &Mailbox) -> Result<(Disk, Recovered)> {
        let (Some(data), Some(anchor)) = (args.data.clone(), args.anchor.clone()) else {
            bail!("a node of the role `{}` needs --data and --anchor", self.node().role);
        };
        let owner = Owner {
            cluster: &self.cluster,
            cluster_identity: self.cluster_identity.clone(),
            node: self.node(),
            id: self.id,
            storage: Storage { data, anchor },
            share: self.share(),
            memory: self.memory,
            log_bytes: self.log_bytes(),
            has_lifetimes: !self.program.schema.lifetimes.is_empty(),
            erased_within: self.erased_within(),
        };
        Disk::open(owner, open_tables, mailbox)
    }

    pub fn find(program: &'static Program, terms: BuildTerms, args: &Args) -> Result<NodeSetup> {
        let schema = program.schema;
        let map = args.map.clone().unwrap_or(Cluster::map_beside(&args.cluster));
        let cluster = Cluster::load_with_map(&args.cluster, &map)?.with_copy_in(args.data.as_deref())?;
        let id = cluster.node_id(&args.name)?;
        let node = &cluster.nodes[id as usize];
        let role = match program.part {
            Part::Gateway { .. } => GATEWAY,
            Part::Role { role, .. } => schema.roles[role as usize].name,
            Part::AllRoles(_) => ALL_ROLES,
        };
        let layout = cluster.layout_of(schema, 0)?;
        let tier = layout.shard_and_index(id).map(|(shard, _)| shard.tier);
        let added = schema.roles[layout.tier_of.len()..].iter().zip(&layout.tier_of_added);
        let added = added.filter(|(_, own)| Some(**own) == tier).map(|(role, _)| role.name).next();
        let fits = node.binary().eq_ignore_ascii_case(role) || added.is_some() && role == ALL_ROLES;
        ensure!(
            fits,
            "`{}` has the role `{}`, but this binary is for `{role}`: run `{}`",
            node.name,
            node.role,
            node.binary()
        );
        // The cluster file does not name the roles that edits add, so whoever has started this node cannot know of them.
        if let Some(added) = added.filter(|_| role != ALL_ROLES) {
            let binary = std::env::current_exe()?.with_file_name(ALL_ROLES);
            let error = Command::new(&binary).args(std::env::args_os().skip(1)).exec();
            anyhow::bail!(
                "no node has the role `{added}`, so this one takes it, but cannot run {}: {error}",
                binary.display()
            );
        }

        let secrets = cluster.load_secrets()?;
        let layout = Arc::new(Layout { seed: secrets.hash_seed, ..layout });
        let versions: Vec<_> = program.versions().map(|it| it.schema).collect();
        let (served, settings) = (cluster.served(&versions)?, cluster.resolve_settings(&versions)?);
        let first = cluster.map.as_ref().map_or(&*layout, |map| &map.first);
        let cluster_identity = ClusterIdentity {
            format: WIRE,
            cluster: cluster.name.clone(),
            layout_version: first.version,
            groups: first.shards().map(|shard| first.groups(shard).count()).max().unwrap_or(1),
            shards: digest_of_shards(first),
            seed: secrets.seed_fingerprint(),
            restore: cluster.restore.clone(),
            carried: Carried {
                versions: versions.iter().zip(&settings).map(|(it, values)| carry(it, values)).collect(),
                served,
            },
            ..ClusterIdentity::of_program(schema, &settings[0])
        };
        let memory = args.memory.or(cluster.memory).map_or(DEFAULT_MEMORY, |size| size.0);
        ensure!(memory >= LEAST_MEMORY, "a node needs a memory budget of at least {} MiB", LEAST_MEMORY >> 20);
        let ip = own_address(&cluster.machine_of(node).endpoint(node.peer_port))?;
        Ok(NodeSetup {
            program,
            terms,
            cluster,
            secrets,
            id,
            ip,
            memory: memory as usize,
            cluster_identity,
            layout,
            settings,
            reread: Arc::default(),
            served,
        })
    }

    pub fn node(&self) -> &becalm_cluster::Node {
        &self.cluster.nodes[self.id as usize]
    }

    /// What this node, which must be a replica, keeps.
    pub fn share(&self) -> Share {
        let (shard, replica_index) = self.layout.shard_and_index(self.id).expect("a node with a disk is in a shard");
        let partitions = self.layout.groups(shard).map(|(_, partitions)| partitions).reduce(|a, b| a.start..b.end);
        Share { partitions: partitions.expect("a shard has a group"), replica_index }
    }

    /// Whether this node was made by a recut that left fewer shards than it found.
    pub fn is_of_a_merge(&self) -> bool {
        let recut = self.layout.shard_and_index(self.id).and_then(|(shard, _)| self.layout.recut_that_made(shard));
        recut.is_some_and(|recut| recut.heirs.len() < recut.sources.len())
    }

    pub fn address(&self, port: u16) -> SocketAddr {
        SocketAddr::new(self.ip, port)
    }

    /// The part of a budget that is for serving clients. A front leaves half of it for its work as a replica.
    pub fn for_clients(&self, budget: usize) -> usize {
        if self.node().is_front() { budget / 2 } else { budget }
    }

    /// Makes a size that suits the default budget suit this node's.
    fn scale(&self, size: usize) -> usize {
        (size as u128 * self.memory as u128 / u128::from(DEFAULT_MEMORY)) as usize
    }

    /// A longer log means fewer checkpoints, each of which rewrites every key in use. But a restart must replay it.
    fn log_bytes(&self) -> usize {
        let default = Tuning::default().log_bytes;
        self.scale(default).min(2 * default)
    }

    /// `sockets` is how many files the process has for its clients and its external calls.
    /// The `data` folder must be known to be this node's.
    pub fn config(&self, sockets: usize, data: Option<&Path>) -> Config {
        let scale = |size: usize| self.scale(size);
        let default = Tuning::default();
        let shrink = |size: usize| scale(size).min(size);
        let tuning = Tuning {
            cache_bytes: scale(default.cache_bytes),
            log_bytes: self.log_bytes(),
            retained_bytes: shrink(default.retained_bytes),
            max_calls: max_calls(shrink(default.max_calls), self.for_clients(sockets)),
            // Requests and workflows each have this much, and a front runs both.
            flow_bytes: self.for_clients(scale(default.flow_bytes)),
            quiet_time: self
                .cluster
                .quiet_seconds
                .map_or(default.quiet_time, |it| u64::from(it.get()) * becalm_node::SECOND),
            hears_peers_through_hubs: self.cluster.hubs_within_cells
                && self.cluster.uses_hubs(self.node(), self.node()),
            ..default
        };
        Config {
            front: self.node().is_front(),
            node: self.id,
            layout: self.layout.clone(),
            near: self.cluster.near(self.id),
            non_witnesses: self.cluster.non_witnesses(),
            cluster: self.cluster.name.clone(),
            settings: self.settings.clone(),
            bare_addresses: data.map(|data| self.bare_addresses(data)).unwrap_or_default(),
            version: self.program.versions().nth(self.served).map(|it| it.schema.version),
            seed: os::random(),
            tuning,
            trace: false,
        }
    }

    /// How soon erased bytes must leave this node's files, if it can have any.
    pub fn erased_within(&self) -> Option<std::time::Duration> {
        let (shard, _) = self.layout.shard_and_index(self.id)?;
        let lifetimes = becalm_node::Lifetimes::new(self.program, None, &self.settings);
        lifetimes.erased_within(|role| self.layout.hosts(shard, role)).map(std::time::Duration::from_micros)
    }

    /// The value of a setting of the version that is served.
    pub fn served_setting(&self, name: &str) -> Option<String> {
        let schema = self.program.versions().nth(self.served).expect("it is carried").schema;
        let index = schema.settings.iter().position(|setting| setting.name == name)?;
        Some(self.settings[self.served][index].clone())
    }

    /// Only a role that has workflows makes calls.
    fn bare_addresses(&self, data: &Path) -> BTreeMap<String, Vec<String>> {
        let served = self.program.versions().nth(self.served).expect("it is carried");
        if !served.has_workflows_at(&self.layout, self.id) {
            return BTreeMap::new();
        }
        let endpoints = Endpoint::all_of(served.schema, &self.settings[self.served]);
        let versions = self.program.versions().zip(&self.settings);
        let others = versions.flat_map(|(it, values)| Endpoint::unknown_to(served.schema, it.schema, values));
        pairings::bare_addresses(data, self.secrets.hash_seed, &endpoints, &Vec::from_iter(others))
    }

    /// The `data` folder must be known to be this node's. A node whose disk is full must still start.
    pub fn keep_seed_share(&self, data: &Path) {
        if let Err(error) = becalm_cluster::SeedShare::new(&self.cluster.name, &self.secrets, self.id).keep_in(data) {
            tracing::warn!(%error, "cannot write this node's share of the seed in {}", data.display());
        }
    }

    /// This comes before the `data` folder is upgraded.
    pub fn check_first_pairings(&self, data: &Path) -> Result<()> {
        let served = self.program.versions().nth(self.served).expect("it is carried");
        let mut endpoints = Endpoint::all_of(served.schema, &self.settings[self.served]);
        endpoints.retain(|_| served.has_workflows_at(&self.layout, self.id));
        becalm_disk::migrate::check_bare_keys(data, self.secrets.hash_seed, &endpoints)
    }
}

/// One version of the program, with the `values` of its settings.
fn carry(schema: &Schema, values: &[String]) -> CarriedVersion {
    let mut clauses = Clauses::default();
    schema
        .edition
        .clauses
        .iter()
        .for_each(|&(subject, aspect, bound, value)| clauses.insert(subject, aspect, bound, value));
    let of_rules = schema.settings.iter().zip(values).filter(|(setting, _)| setting.reader == Reader::Rule);
    of_rules.for_each(|(setting, value)| clauses.insert_value_of(setting.name, xxh3_64(value.as_bytes())));
    CarriedVersion { clauses, fingerprint: ClusterIdentity::of_program(schema, values).fingerprint }
}

/// Gateways and hubs are left out. They may be added while the cluster runs, and no request needs one to be dialed.
pub fn digest_of_addresses(cluster: &Cluster) -> u64 {
    let replicas = cluster.nodes.iter().filter(|node| node.keeps_data());
    let endpoints: Vec<_> = replicas.map(|node| cluster.machine_of(node).endpoint(node.peer_port)).collect();
    xxh3_64(endpoints.join(" ").as_bytes())
}

/// Data folders have this digest. Roles that have a tier each add nothing to it.
fn digest_of_shards(layout: &Layout) -> u64 {
    let mut bytes = serde_json::to_vec(&(&layout.tiers, &layout.ranges)).expect("plain data");
    if layout.tiers.len() < layout.tier_of.len() {
        bytes.extend(layout.tier_of.iter().flat_map(|tier| tier.to_le_bytes()));
    }
    xxh3_64(&bytes)
}

/// Each external call in flight needs memory, a file and a port.
fn max_calls(fit_in_memory: usize, files: usize) -> usize {
    fit_in_memory.min(files).min(calls::most_calls())
}

/// Resolves this node's own address. It retries, because an orchestrator may publish a machine's name a little after
/// starting it.
fn own_address(endpoint: &str) -> Result<IpAddr> {
    for _ in 0..30 {
        match becalm_net::names::resolve(endpoint) {
            Ok(address) => return Ok(address.ip()),
            Err(error) => tracing::warn!(endpoint, %error, "cannot resolve this machine's address yet"),
        }
        std::thread::sleep(Duration::from_secs(1));
    }
    Ok(becalm_net::names::resolve(endpoint)
        .with_context(|| format!("cannot resolve this machine's address {endpoint}"))?
        .ip())
}

#[cfg(test)]
mod tests {
    use becalm_node::Setting;

    use super::*;

    #[test]
    #[cfg(target_os = "linux")]
    fn a_node_has_fewer_calls_in_flight_than_the_ports_that_linux_tries_first() {
        let range = std::fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap();
        let ends: Vec<usize> = range.split_whitespace().map(|port| port.parse().unwrap()).collect();
        assert!(max_calls(usize::MAX, usize::MAX) <= (ends[0]..=ends[1]).filter(|port| port % 2 == 0).count());
    }

    #[test]
    fn only_a_setting_that_a_rule_reads_must_keep_its_value() {
        const QUORUM: Setting = Setting { name: "quorum", check: |_| Ok(()), default: None, reader: Reader::Rule };
        const SETTINGS: &[Setting] = &[Setting { name: "banner", reader: Reader::Gateway, ..QUORUM }, QUORUM];
        let schema = Schema {
            name: "",
            fingerprint: &[],
            edition: becalm_node::Edition::NONE,
            version: 0,
            settings: SETTINGS,
            services: &[],
            roles: &[],
            tables: &[],
            lifetimes: &[],
        };
        let cluster_identity = |values: [&str; 2]| ClusterIdentity::of_program(&schema, &values.map(String::from));
        assert_eq!(cluster_identity(["hello", "10"]).objection_to(&cluster_identity(["goodbye", "10"])), None);
        let objection = cluster_identity(["hello", "3"]).objection_to(&cluster_identity(["hello", "10"])).unwrap();
        assert!(
            objection.contains("the value of the setting `quorum`, which a rule reads, was changed"),
            "{objection}"
        );
    }
}
