//! Where the service is, and which share of the work falls to this machine.

use std::net::{SocketAddr, ToSocketAddrs};
use std::num::NonZero;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

use crate::routes::Gateways;

#[derive(clap::Args, Clone)]
#[group(skip)]
pub struct Target {
    /// The base URL of a gateway or a front. Repeat it, or separate several with commas.
    #[arg(long = "url", value_name = "URL", value_delimiter = ',', required_unless_present_any = ["cluster", "routes"])]
    pub urls: Vec<String>,
    /// The cluster.json that `becalm up` wrote: use all of its gateways and fronts.
    #[arg(long, value_name = "FILE", conflicts_with = "urls")]
    pub cluster: Option<PathBuf>,
    /// The map that `becalm routes` wrote: send each request to its key's cell. The file is read again when it changes.
    // Routing keeps the cost of a request from growing with the cluster. It is off because the workload sends any request
    // to any gateway. Turn it on for more than three machines. See `journal/routing.md`.
    #[arg(long, value_name = "FILE", conflicts_with = "urls")]
    pub routes: Option<PathBuf>,
    /// Send this share of the requests outside their cells. With 1, nothing is routed, and the map only lists the gateways.
    #[arg(long, value_name = "SHARE", default_value_t = 0.0, requires = "routes", value_parser = share)]
    pub misroute: f64,
    /// Speak HTTP/2, in clear text, over this many connections of all generators and gateways. The number is rounded up to
    /// share out evenly, and the report gives it. With --routes, each thread has at least one to each gateway that it uses.
    // Over 16 connections, 200,000 requests a second passed two runs of three, where HTTP/1.1 passed 160,000 in one. It
    // is off so that results compare with earlier ones. Turn it on to stand in for a load balancer that speaks HTTP/2.
    // See `journal/http2.md`.
    #[arg(long, value_name = "CONNECTIONS")]
    pub http2: Option<NonZero<usize>>,
    #[arg(long, env = "QUILLMART_ADMIN_TOKEN", hide_env_values = true)]
    pub admin_token: String,
    /// With several generators, which one this is, from 0/N to (N-1)/N. Give all of them the same other options.
    #[arg(long, value_name = "I/N", default_value = "0/1")]
    pub generator: Share,
    /// [default: the cores that this process may use, at most 8]
    #[arg(long, value_parser = clap::value_parser!(u32).range(1..=128))]
    pub threads: Option<u32>,
}

impl Target {
    pub(crate) fn gateways(&self) -> Result<Gateways> {
        let urls = match &self.cluster {
            Some(path) => Cluster::read(path)?.nodes.into_iter().filter_map(|node| node.http).collect(),
            None => self.urls.clone(),
        };
        let addresses = urls.iter().map(|url| address_of(url)).collect::<Result<Vec<_>>>()?;
        if let Some(path) = &self.routes {
            return Gateways::following(path, &addresses, (self.misroute < 1.0).then_some(self.misroute));
        }
        ensure!(!addresses.is_empty(), "the cluster has no gateway");
        Ok(Gateways::fixed(addresses))
    }

    pub fn threads(&self) -> u32 {
        self.threads.unwrap_or(cores().min(8) as u32)
    }
}

fn share(text: &str) -> Result<f64> {
    text.parse().ok().filter(|share| (0.0..=1.0).contains(share)).context("expected a number from 0 to 1")
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

/// Keeps the calling thread on the `index`th of the cores that it may use. Only Linux can.
pub fn pin(index: usize) -> Result<()> {
    #[cfg(target_os = "linux")]
    {
        use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
        let (allowed, mut own) = (sched_getaffinity(None)?, CpuSet::new());
        let core = (0..CpuSet::MAX_CPU).filter(|&core| allowed.is_set(core)).nth(index);
        own.set(core.context("--pin needs a core for each thread")?);
        Ok(sched_setaffinity(None, &own)?)
    }
    #[cfg(not(target_os = "linux"))]
    anyhow::bail!("thread {index} cannot be pinned on this system")
}

pub fn address_of(url: &str) -> Result<SocketAddr> {
    let host = url.trim_start_matches("http://").trim_end_matches('/');
    let addresses = host.to_socket_addrs().with_context(|| format!("`{url}` is not like http://HOST:PORT"))?;
    addresses.min_by_key(SocketAddr::is_ipv6).with_context(|| format!("`{url}` has no address"))
}

/// One of several equal shares of some numbered things.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Share {
    pub index: u32,
    pub count: u32,
}

impl Share {
    pub const ALL: Share = Share { index: 0, count: 1 };

    /// The `index`th of `count` shares of this share.
    pub fn split(self, index: u32, count: u32) -> Share {
        Share { index: self.index + self.count * index, count: self.count * count }
    }

    pub fn of(self, numbers: std::ops::Range<u64>) -> impl Iterator<Item = u64> + Send + use<> {
        numbers.skip(self.index as usize).step_by(self.count as usize)
    }
}

impl FromStr for Share {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Share> {
        let (index, count) = text.split_once('/').context("expected I/N, such as 0/4")?;
        let share = Share { index: index.parse()?, count: count.parse()? };
        ensure!(share.index < share.count && share.count <= 200, "I must be less than N, and N at most 200");
        Ok(share)
    }
}

#[derive(Serialize, Deserialize)]
pub struct Cluster {
    pub nodes: Vec<Node>,
    #[serde(flatten)]
    other: serde_json::Map<String, serde_json::Value>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub pid: i32,
    pub address: Option<String>,
    pub data: Option<PathBuf>,
    pub argv: Vec<String>,
    /// The command that readies an empty disk, if the node needs one.
    pub prepare: Option<Vec<String>>,
    pub http: Option<String>,
    #[serde(flatten)]
    other: serde_json::Map<String, serde_json::Value>,
}

impl Cluster {
    pub fn read(path: &Path) -> Result<Cluster> {
        let text = std::fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?;
        serde_json::from_str(&text).with_context(|| format!("{} is not a cluster.json", path.display()))
    }
}
