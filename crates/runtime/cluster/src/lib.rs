//! The cluster file: one TOML file, the same on every machine, from which each node finds its place.
//!
//! ```toml
//! name = "production-7f3a"
//! version = 1
//! groups = 3                  # optional: the Raft groups of each shard; 1 by default
//! serve = "9f2c41d07be3a655"  # optional: the version of the program that clients are served; the newest by default
//! memory = "1GiB"             # optional: each node's budget
//! batch_ms = 3                # optional: how long a busy node gathers input before it acts; 1 by default
//! hub_batch_ms = 6            # optional: the same for what goes to and through hubs
//! through_hubs = [["gateway", "store"]]   # optional: only these pairs of roles use the hubs; all by default
//! hubs_within_cells = true    # optional: the machines of a cell use their hubs too
//! secrets = "cluster.secrets" # optional: the file with the cluster's own keys and seed
//! tls = "certificates"        # optional: a folder with ca.pem, and NODE.pem and NODE.key for each node
//!
//! [https]                     # optional: gateways and fronts serve their clients over TLS
//! certificate = "site.pem"
//! key = "site.key"
//!
//! [settings]
//! region = "north"
//! token = { file = "/run/secrets/token" }
//! key = { env = "SERVICE_KEY" }
//!
//! [[machine]]
//! name = "m1"
//! address = "10.0.0.1"        # or a host name
//! zone = "a"
//! cores = 8                   # optional: sizes the cluster when it is founded or scaled
//!
//! [[node]]
//! name = "gateway-1"
//! role = "gateway"            # or "hub", or a role of the program, or several: "store+ledger"
//! machine = "m1"
//! peer_port = 7000
//! admin_port = 7001
//! http = "0.0.0.0:8080"       # a gateway needs it; a node of a role that has it is a front
//! ```
//!
//! Each node is the binary of its role, or [`ALL_ROLES`] if it has several. It is started as
//!
//! ```text
//! BINARY --cluster FILE --name NODE [--data DIR --anchor FILE] [--memory SIZE]
//! ```
//!
//! All but gateways and hubs need `--data` and `--anchor`, which must have been prepared: see [`Storage`]. A node
//! listens on its machine's address and also connects from it, so a firewall rule on that address cuts it off. The
//! admin port serves `/ready` to anyone, `/metrics` for a token, and the rest to whoever signs an [`AdminRequest`]. Logs go
//! to standard error.

mod cells;
#[cfg(feature = "certificates")]
mod certificates;
mod clauses;
mod deployed;
mod durable;
mod error;
mod fingerprint;
#[cfg(feature = "folders")]
mod folder;
pub mod guards;
mod https;
mod hubs;
mod layout;
mod map;
mod metrics;
mod orders;
mod secrets;
mod seed_share;
mod setting;
mod shape;
mod size;
mod sizing;
mod storage;
#[cfg(test)]
mod tests;
mod text_file;
mod tiers;
mod usable;
mod validate;
mod web_origin;

use std::collections::BTreeMap;
use std::net::{IpAddr, SocketAddr};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use becalm_node::NodeId;
use serde::{Deserialize, Serialize};

pub use becalm_node::{Bound, MAX_GROUPS, Secret};
pub use cells::Cell;
pub use clauses::Clauses;
pub use deployed::Deployed;
pub use durable::{create_durably, sync_name, write_durably};
pub use error::Error;
pub use fingerprint::differences;
#[cfg(feature = "folders")]
pub use folder::{check_unswappable, own_folder};
pub use https::Https;
pub use hubs::suggested_hubs;
pub use map::{
    Duty, Generation, Goal, MAP_FILE, Map, MapStage, Member, Move, OpenRecut, Target, Verdict, name_restore,
};
pub use metrics::metric_help;
pub use orders::{Handover, Order, Standing};
pub use secrets::{AdminAnswer, AdminRequest, Key, SECRETS_FILE, Secrets, nonce};
pub use seed_share::{SEED_SHARE_FILE, SeedShare};
pub use setting::SettingValue;
pub use shape::{DEFAULT_FRONTS, Fronts, Placement, default_groups};
pub use size::Size;
pub use sizing::Sizing;
pub use storage::{ANCHOR_BYTES, LOCK_FILE, Storage};
pub use text_file::read_text;
pub use tiers::{ALL_ROLES, Tier, has_role, node_stem};
pub use usable::{Endpoint, token};
pub use web_origin::WebOrigin;

/// The longest that a node drains for after SIGTERM. Clients have a third of it to send their last requests, which then
/// take 10 s at most.
pub const DRAIN_LIMIT: Duration = Duration::from_secs(15);

/// The role of the nodes that serve HTTP and keep nothing.
pub const GATEWAY: &str = "gateway";
/// The role of the nodes that only carry others' packets. They run the gateway's binary.
pub const HUB: &str = "hub";
/// The name of the thread that helps a gateway to write its answers, by which `up` finds it.
pub const SEND_THREAD: &str = "send";

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cluster {
    /// Tells this cluster from every other: in data folders, between peers, and in the keys of external calls. So it
    /// must be unique among all clusters that call the same services, and it never changes.
    pub name: String,
    /// The id that `becalm restore` gave the cluster. No node, data folder or map that has another, or none, can join it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<String>,
    /// Whether the restore is only a drill. Its nodes call no service, so only its erasures must be reconciled.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub drill: bool,
    /// The admin port of each node of the cluster that was backed up, as `HOST:PORT`. A restore is not resumed while one answers.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub old_nodes: Vec<String>,
    /// The file in which `becalm up` lists this cluster and its restores. Only commands read it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub copies: Option<PathBuf>,
    /// The version of the layout. Nodes that differ in it do not talk to each other.
    pub version: u64,
    /// The Raft groups of each shard, if not 1. It never changes, because it decides which group owns each key.
    ///
    /// [`default_groups`] says what more gain, and when to ask for them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub groups: Option<usize>,
    /// The version of the program that the nodes serve, of those that their build carries. By default, the
    /// newest.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serve: Option<String>,
    /// Each node's memory budget, unless its command line gives one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub memory: Option<Size>,
    /// The longest that a busy node gathers input before it acts. More suits a network whose packets are expensive.
    ///
    /// It is 1 by default, because a longer batch delays every hop. On 150 small virtual machines, 4 shortened the tail
    /// of quick requests, and cost a workflow 50 ms at the median. Raise it where packets are what fills the nodes. See
    /// `journal/before-hubs.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batch_ms: Option<u8>,
    /// The time between a busy node's writes to its hub, and between a busy hub's turns.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub hub_batch_ms: Option<u8>,
    /// How long a call must have been halted before `becalm resolve` takes an answer for it, if not five minutes. It must
    /// cover the 30 s of an attempt, and the time for which a service or its proxy can hold a request.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub quiet_seconds: Option<std::num::NonZeroU32>,
    /// If there are any, only these pairs of roles talk through the hubs. The others pay more packets for less delay.
    ///
    /// On 150 machines, letting reads of counters go directly took their median from 65 ms to 25. It is empty by
    /// default, because only the operator knows which traffic is light, and taking too much off the hubs filled the
    /// workflows' leaders at 130,000 requests a second. Set it when light traffic makes several round trips within a
    /// tight limit. See `journal/real-machines.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub through_hubs: Vec<[String; 2]>,
    /// Whether the machines of one cell talk through their hubs too. The replicas of a shard never do.
    ///
    /// On loopback that cut the packets between machines by two fifths, for 1 ms more in each round trip. It is off because
    /// every request then depends on one thread of each machine, and the one trial on real machines saved no CPU. Turn it on
    /// where packets are charged for or rationed. See `journal/packets.md`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub hubs_within_cells: bool,
    /// The port of each machine's agent, if not 6999.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub agent_port: Option<u16>,
    /// The file of [`Secrets`], if it is not [`SECRETS_FILE`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub secrets: Option<PathBuf>,
    /// The folder of certificates for mutual TLS, which is required off loopback.
    ///
    /// It keeps whoever is on the path between nodes from reading or changing their packets. It is off on loopback,
    /// where nobody is on the path, because it costs 6 to 7% more CPU. Turn it on as soon as nodes are on several
    /// machines. See `journal/authentication.md`, and `journal/many-machines.md` for the cost.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tls: Option<PathBuf>,
    /// Does without TLS off loopback. Whoever is on the path between two nodes can then read and change everything.
    ///
    /// It saves keeping certificates, and some CPU: 68 µs a request against 77, in one rough pair of trials. It is off
    /// because of that risk. Turn it on only where the network itself encrypts and authenticates. See
    /// `journal/authentication.md`, and `journal/real-machines.md` for the figures.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub trust_network: bool,
    /// With this, gateways and fronts take clear text only from their own machine.
    ///
    /// It keeps clients' requests private. It is off because it needs a certificate for the site's name. In two runs, a
    /// view over HTTP/1.1 cost a gateway 20.7 and 23.1 µs with it, and 20.3 and 18.4 without. Turn it on when clients,
    /// or the load balancer, reach the gateways over a network that is not trusted. See `journal/http2.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub https: Option<Https>,
    /// Whether clients may be served in the clear off loopback. A file from before release 0.6.0 does not say, and they are.
    ///
    /// It saves keeping a certificate. It is off because whoever is on the path can read clients' tokens. Turn it on behind a
    /// load balancer that ends TLS, on a network that you trust. There is no gain to measure. See `journal/clear-text.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub clear_text: Option<bool>,
    /// The origins whose web pages may call the service. If there are any, other pages are refused.
    ///
    /// It lets a page do without a proxy. It is empty by default, because only the operator knows which sites to trust.
    /// List them when browsers are to be clients. There is no gain to measure. See `journal/origins.md`.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub allow_origins: Vec<WebOrigin>,
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub settings: BTreeMap<String, SettingValue>,
    #[serde(rename = "machine")]
    pub machines: Vec<Machine>,
    /// A node's place in this list is its id, so new gateways and hubs go at the end.
    #[serde(rename = "node")]
    pub nodes: Vec<Node>,
    /// The map that `machines` and `nodes` were taken from, if they are not the file's.
    #[serde(skip)]
    pub map: Option<Arc<Map>>,
}

/// What fails as one. Machines may share an address, as they do when one computer stands in for many.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Machine {
    pub name: String,
    /// An IP address or a host name.
    pub address: String,
    pub zone: String,
    /// The cores that its nodes may use. Only [`Sizing`], the placing of nodes and [`Cluster::crowding`] depend on it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub cores: Option<std::num::NonZeroU16>,
}

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Node {
    pub name: String,
    /// [`GATEWAY`], [`HUB`] or a role of the program, in either case of letters; or the name of a [`Tier`].
    pub role: String,
    pub machine: String,
    pub peer_port: u16,
    pub admin_port: u16,
    /// Where the node serves clients. A gateway must, a hub cannot, and a node of a role that does is a front.
    ///
    /// [`DEFAULT_FRONTS`] says what fronts gain, and when to ask for them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub http: Option<SocketAddr>,
    /// For a hub, the one role whose nodes it carries for. Otherwise hubs are shared out by the number of nodes.
    ///
    /// It puts hubs where the traffic is: on 600 machines, most had gone to roles in which two nodes of three are
    /// followers. That gain was not measured on its own. It is off because only the operator knows which roles are
    /// busy. Set it when some hubs are full while others idle. See `journal/real-machines.md`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub serves: Option<String>,
    /// Only a [`Map`] sets this and the next.
    #[serde(default, skip_serializing_if = "Generation::is_of_the_file")]
    pub generation: Generation,
    /// Whether the node has left the cluster. It stays in the list, since no id is used twice.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_retired: bool,
}

impl Cluster {
    /// Whether a port on this address would serve other machines in the clear, although nobody has said that it may.
    pub fn lacks_consent_to_clear_text(&self, address: SocketAddr) -> bool {
        !address.ip().to_canonical().is_loopback() && !self.trust_network && self.clear_text != Some(true)
    }

    /// What the operator must be told if gateways or fronts on these addresses would do so.
    pub fn warning_of_clear_text(&self, addresses: impl IntoIterator<Item = SocketAddr>) -> Option<String> {
        let address = addresses.into_iter().find(|&it| self.https.is_none() && self.lacks_consent_to_clear_text(it))?;
        Some(format!(
            "{} at {address} in the clear, where whoever is on the path can read their tokens. Add `[https]` to the cluster \
             file, or put `clear_text = true` at its top if you trust that path",
            if self.clear_text.is_none() { "clients are served" } else { "no node will start to serve clients" }
        ))
    }

    /// Reads a cluster file, and follows the map beside it if there is one.
    pub fn load(path: &Path) -> Result<Cluster, Error> {
        Cluster::load_with_map(path, &Cluster::map_beside(path))
    }

    pub fn map_beside(path: &Path) -> PathBuf {
        path.with_extension("map")
    }

    /// Reads a cluster file, and follows the map in the file `map` if that exists.
    pub fn load_with_map(path: &Path, map: &Path) -> Result<Cluster, Error> {
        let cluster = Cluster::load_file(path)?;
        Map::load(map)?.map_or(Ok(cluster.clone()), |map| cluster.following(map.into()))
    }

    /// Reads and validates a file. Relative paths in it are taken from its folder.
    pub fn load_file(path: &Path) -> Result<Cluster, Error> {
        let text = read_text(path).map_err(|cause| Error::Read { path: path.into(), cause })?;
        let mut cluster = Cluster::parse(&text)?;
        let folder = path.parent().unwrap_or(Path::new(""));
        cluster.secrets = Some(folder.join(cluster.secrets_file()));
        cluster.tls = cluster.tls.map(|tls| folder.join(tls));
        cluster.https = cluster.https.map(|https| https.within(folder));
        for value in cluster.settings.values_mut() {
            if let SettingValue::File { file } = value {
                *file = folder.join(&file);
            }
        }
        Ok(cluster)
    }

    pub fn parse(text: &str) -> Result<Cluster, Error> {
        // The parser's own message quotes the line, which may hold a secret.
        let cluster: Cluster = toml::from_str(text).map_err(|error| Error::Syntax {
            line: 1 + text.bytes().take(error.span().map_or(0, |span| span.start)).filter(|&b| b == b'\n').count(),
            message: error.message().into(),
        })?;
        cluster.validate()?;
        Ok(cluster)
    }

    /// Digests of the name and of the restore's id. A node shows them to anyone, so that a restore can tell the cluster that
    /// it replaces from itself, and from a stranger on the same ports.
    pub fn badge(&self) -> [String; 2] {
        [&self.name, self.restore.as_deref().unwrap_or_default()].map(|it| Key("badge".into()).sign(&[it.as_bytes()]))
    }

    pub fn to_toml(&self) -> String {
        toml::to_string(self).expect("a cluster is a table of plain values")
    }

    pub fn node_id(&self, name: &str) -> Result<NodeId, Error> {
        let id = self.nodes.iter().position(|node| node.name == name);
        id.map(|id| id as NodeId).ok_or_else(|| Error::UnknownNode(name.into()))
    }

    /// Panics unless the cluster has passed [`Cluster::validate`].
    pub fn machine_of(&self, node: &Node) -> &Machine {
        self.machines.iter().find(|machine| machine.name == node.machine).expect("the cluster is valid")
    }
}

impl Machine {
    pub fn cores(&self) -> Option<usize> {
        self.cores.map(|cores| cores.get().into())
    }

    pub fn is_loopback(&self) -> bool {
        self.address == "localhost" || self.address.parse().is_ok_and(|ip: IpAddr| ip.is_loopback())
    }

    /// `address:port`, as a URL or a resolver takes it.
    pub fn endpoint(&self, port: u16) -> String {
        match self.address.parse() {
            Ok(ip) => SocketAddr::new(ip, port).to_string(),
            Err(_) => format!("{}:{port}", self.address),
        }
    }
}

impl Node {
    pub fn is_gateway(&self) -> bool {
        self.has_role(GATEWAY)
    }

    pub fn is_front(&self) -> bool {
        self.has_disk() && self.http.is_some()
    }

    pub fn is_hub(&self) -> bool {
        self.has_role(HUB)
    }

    /// Whether the node is a replica of a shard that has not been retired.
    pub fn keeps_data(&self) -> bool {
        self.has_disk() && !self.is_retired
    }

    /// Whether the node needs a data folder to start.
    pub fn has_disk(&self) -> bool {
        !self.is_gateway() && !self.is_hub()
    }

    /// The name of the certificate that the node shows, and of its files. A node that the map has placed shows its machine's.
    pub fn certificate(&self) -> String {
        if self.generation.is_of_the_file() { self.name.clone() } else { machine_certificate(&self.machine) }
    }

    /// The name of the binary that it runs.
    pub fn binary(&self) -> String {
        binary_of_tier(&self.role)
    }

    pub fn has_role(&self, role: &str) -> bool {
        tiers::has_role(&self.role, role)
    }
}

/// The DNS name in a node's certificate, which must be good for both client and server authentication. Each cluster
/// has an authority of its own, so the node's name is enough.
pub fn certificate_name(node: &str) -> String {
    format!("{node}.becalm.internal")
}

/// The name of a machine's certificate, which its agent shows. No node's name has a dot.
pub fn machine_certificate(machine: &str) -> String {
    format!("{machine}.machine")
}

/// The name of the binary that the nodes of a tier run, or gateways, or hubs.
pub fn binary_of_tier(tier: &str) -> String {
    match tiers::roles_in(tier).count() {
        1 => binary_name(if tier.eq_ignore_ascii_case(HUB) { GATEWAY } else { tier.trim() }),
        _ => ALL_ROLES.into(),
    }
}

/// What the binary of a role, or of the gateway, is called by whatever builds, packs or starts it.
pub fn binary_name(role: &str) -> String {
    role.to_lowercase()
}
