//! What can be wrong with a cluster file. No message quotes the value of a setting.

use std::path::PathBuf;

use becalm_node::{MAX_GROUPS, PARTITIONS};

use crate::Https;

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error("cannot read {}: {cause}", path.display())]
    Read { path: PathBuf, cause: std::io::Error },
    #[error("line {line} of the cluster file: {message}")]
    Syntax { line: usize, message: String },
    #[error("{} must give `hash_seed`, and a `peer_key` and an `admin_key` of 32 characters or more", .0.display())]
    Secrets(PathBuf),
    #[error("`{0}` is not a valid name: use 1 to 63 letters, digits, `-` and `_`")]
    BadName(String),
    #[error("two {kind}s are named `{name}`")]
    Repeated { kind: &'static str, name: String },
    #[error("the map is of the cluster `{map}`, and the cluster file of `{file}`")]
    AnotherMap { map: String, file: String },
    #[error("the map is of {map}, and the cluster file of {file}")]
    MapOfAnotherRestore { map: String, file: String },
    #[error("the map is of a program with other roles")]
    MapOfOtherRoles,
    #[error("no node has the role `{0}`, which needs Raft groups, and no role with as many replicas has any to share")]
    NoGroupsForRole(String),
    #[error("the cluster file has no node `{0}`")]
    UnknownNode(String),
    #[error("node `{node}` is on the machine `{machine}`, which the file does not list")]
    UnknownMachine { node: String, machine: String },
    #[error("the `address` of machine `{0}` has a port: give only the host, since each node has ports of its own")]
    AddressWithPort(String),
    #[error("node `{0}` has port 0, where nobody would find it")]
    PortZero(String),
    #[error("`{first}` and `{second}` both listen on {endpoint}")]
    PortTaken { first: String, second: String, endpoint: String },
    #[error("gateway `{0}` needs an `http` address, such as \"0.0.0.0:8080\"")]
    NoHttp(String),
    #[error("hub `{0}` has an `http` address, but only gateways and the nodes of roles can serve clients")]
    StrayHttp(String),
    #[error("`groups` is {0}, but a shard has from 1 to {MAX_GROUPS} Raft groups")]
    GroupCount(usize),
    #[error(
        "role `{role}` has {shards} shards of {groups} groups, but only {PARTITIONS} partitions to share among them"
    )]
    TooManyGroups { role: String, shards: usize, groups: usize },
    #[error("there is no role `{role}` whose nodes could be fronts; the roles are {known}")]
    NoSuchRoleForFronts { role: String, known: String },
    #[error(
        "machine `{0}` is off loopback, so nodes need mutual TLS: set `tls` to a folder of certificates, or \
         `trust_network = true` if nobody else can see or change what these machines send"
    )]
    NeedsTls(String),
    #[error("{} does not hold an X.509 certificate (version 3) in PEM form", .0.display())]
    NoCertificate(PathBuf),
    #[error(
        "{} does not hold a private key in PEM form: it must have no passphrase, and be ECDSA (P-256 or P-384), \
         Ed25519, or RSA of 2048 to 4096 bits", .0.display()
    )]
    NoPrivateKey(PathBuf),
    #[error(
        "{} is not the key of the first certificate in {}, which must be the server's own",
        .0.key.display(), .0.certificate.display()
    )]
    WrongPrivateKey(Https),
    #[error("node `{node}` has the role `{role}`, but the program's roles are: {known}")]
    UnknownRole { node: String, role: String, known: String },
    #[error(
        "role `{role}` keeps {replicas} replicas, so it needs a positive multiple of {replicas} nodes, not {nodes}"
    )]
    NodeCount { role: String, replicas: usize, nodes: usize },
    #[error(
        "machine `{machine}` has more nodes of the role `{role}` than the role has shards ({shards}), so one failure \
         would take two replicas of a shard"
    )]
    SharedMachine { machine: String, role: String, shards: usize },
    #[error("`{tier}` cannot be a tier, since the program has no role `{role}`; its roles are {known}")]
    NoSuchRoleInTier { tier: String, role: String, known: String },
    #[error("the role `{role}` is in two tiers, `{first}` and `{second}`: all of its nodes must have the same roles")]
    TwoTiers { role: String, first: String, second: String },
    #[error("`{0}` cannot be a tier, since roles that share nodes must keep the same number of replicas")]
    UnequalReplicas(String),
    #[error(
        "node `{0}` shares a gateway's or a hub's role with another: to let a replica serve clients, give it `http`"
    )]
    MixedTier(String),
    #[error("the roles of `{0}` share their nodes, so they cannot have different numbers of them")]
    TwoCounts(String),
    #[error("`through_hubs` or `serves` names the role `{0}`, which no node has")]
    NoSuchRoleForHubs(String),
    #[error("the program has no setting `{0}`")]
    UnknownSetting(String),
    #[error("`serve` names version `{wanted}` of the program, and this build has only {carried}")]
    UnknownVersion { wanted: String, carried: String },
    #[error("setting `{name}` {problem}")]
    Setting { name: String, problem: String },
    #[error("the address of the service `{service}`, from {source_of_it}, cannot be used: it {problem}")]
    Address { service: String, source_of_it: String, problem: String },
    #[error("`{0}` is not a size: write it like \"512MiB\" or \"2GiB\"")]
    Size(String),
}
