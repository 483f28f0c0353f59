//! Asks a cluster's agents, one or many at a time.

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::io::Read;
use std::sync::{Arc, mpsc};
use std::time::Duration;

use anyhow::{Context, Result, anyhow};
use becalm_cluster::{Cluster, Machine, Map, nonce};
use becalm_operate::admin::Admin;
use serde::de::DeserializeOwned;

use crate::agreement::{self, Motion, Outcome, Vote};
use crate::channel::{Channel, Dialer};
use crate::messages::{Report, Request, Stamp};
use crate::{NODE_TIMEOUT, plan};

/// Just below the first port of a machine's nodes.
pub const DEFAULT_PORT: u16 = 6999;
/// An agent may itself have to wait for a node, or for a sync.
const TIMEOUT: Duration = Duration::from_secs(3);
/// A move's source may have to wait for its replica to drain.
const SOURCE_TIMEOUT: Duration = Duration::from_secs(60);
/// Each takes a thread and a socket.
const MOST_AT_ONCE: usize = 256;

#[derive(Clone)]
pub struct Agents {
    dialer: Dialer,
    pub(crate) port: u16,
    timeout: Duration,
    /// Machines that are called at these addresses, whatever a map says. An agent proves its name wherever it is.
    moved: Arc<[Machine]>,
    /// Whether an operator has said that no voter's disk has been reverted.
    pub(crate) trusts_disks: bool,
}

impl Agents {
    pub fn new(cluster: &Cluster) -> Result<Agents> {
        Ok(Agents {
            dialer: Dialer::new(cluster)?,
            port: cluster.agent_port.unwrap_or(DEFAULT_PORT),
            timeout: TIMEOUT,
            moved: [].into(),
            trusts_disks: false,
        })
    }

    /// The same, but giving up sooner on an agent that is silent.
    pub(crate) fn within(&self, timeout: Duration) -> Agents {
        Agents { timeout, ..self.clone() }
    }

    /// The same, but calling each machine at the first address that `moved` has for it.
    pub(crate) fn with_addresses(&self, moved: &[Machine]) -> Agents {
        Agents { moved: moved.into(), ..self.clone() }
    }

    /// The latest map that `cluster` or any agent which it leads to has, if there is one.
    pub fn latest(&self, cluster: &Cluster) -> Option<Map> {
        let mut known = cluster.map.as_deref().cloned();
        loop {
            let (hosts, stamp) =
                (known.as_ref().map_or(cluster.machines.clone(), plan::hosts), Stamp::of(known.as_ref()));
            let answers = self.ask_all::<(Stamp, Option<Map>)>(hosts, &Request::Map(stamp.clone()));
            for map in answers.filter_map(|(_, answer)| answer.ok()?.1).filter(|map| map.cluster == cluster.name) {
                known = Some(known.map_or(map.clone(), |known| known.joined(&map)));
            }
            if Stamp::of(known.as_ref()).version == stamp.version {
                return known;
            }
        }
    }

    /// The latest map; or if there is none, the one that a first change begins from.
    pub(crate) fn latest_or_first(&self, cluster: &Cluster) -> Result<Map> {
        if let Some(map) = self.latest(cluster) {
            return Ok(map);
        }
        let admin = Admin::new(cluster, NODE_TIMEOUT)?;
        let layout = cluster.nodes.iter().find_map(|node| admin.layout(node).ok());
        let layout = layout.context("no node answers: only a running cluster can be changed")?;
        anyhow::ensure!(layout.nodes == cluster.nodes.len(), "the nodes run with another cluster file than this one");
        let report = self.ask::<Report>(&cluster.machines[0], &Request::Report(Stamp::default()));
        Ok(Map { is_on_one_host: report.is_ok_and(|it| it.hosts_all), ..Map::of_the_file(cluster, layout) })
    }

    /// Tries to make `edited` the version after `base`, and tells every agent of the version that was agreed.
    pub(crate) fn propose(&self, base: &Map, edited: Map) -> Result<Outcome> {
        let failure = &OnceCell::new();
        let poll = |motion: Motion| {
            let votes = self.ask_all::<Vote>(plan::voters(base), &Request::Vote(motion.into()));
            votes.filter_map(|(machine, vote)| {
                let vote = vote.map_err(|error| failure.set(error)).ok()?;
                let vote = if self.trusts_disks { vote.trusted(base, &machine) } else { vote };
                Some((machine, vote))
            })
        };
        let outcome = agreement::propose(base, edited, nonce(), poll)
            .map_err(|error| failure.get().map(|failure| anyhow!("{error} ({failure:#})")).unwrap_or(error))?;
        let mut hosts = [plan::hosts(base), plan::hosts(&outcome.map)].concat();
        hosts.sort_by(|a, b| (&a.name, &a.address).cmp(&(&b.name, &b.address)));
        hosts.dedup();
        // One is enough, since agents tell each other.
        self.ask_all::<()>(hosts, &Request::Learn(outcome.map.clone().into())).find(|(_, told)| told.is_ok());
        Ok(outcome)
    }

    /// Asks for reports, and joins the maps in them to `map`.
    pub(crate) fn survey(&self, map: &mut Map, hosts: Vec<Machine>) -> BTreeMap<String, Result<Report>> {
        let reports = BTreeMap::from_iter(self.ask_all::<Report>(hosts, &Request::Report(Stamp::of(Some(map)))));
        for later in reports.values().flatten().filter_map(|report| report.map.as_ref()) {
            *map = map.joined(later);
        }
        reports
    }

    /// Gives each machine's name and answer as it comes. The requests go on even if the result is dropped.
    pub(crate) fn ask_all<T: DeserializeOwned + Send + 'static>(
        &self,
        machines: Vec<Machine>,
        request: &Request,
    ) -> mpsc::IntoIter<(String, Result<T>)> {
        let (sender, answers) = mpsc::channel();
        for some in machines.chunks(machines.len().div_ceil(MOST_AT_ONCE).max(1)) {
            let (agents, some, request, sender) = (self.clone(), some.to_vec(), request.clone(), sender.clone());
            std::thread::spawn(move || {
                some.iter().for_each(|it| _ = sender.send((it.name.clone(), agents.ask(it, &request))))
            });
        }
        answers.into_iter()
    }

    pub(crate) fn ask<T: DeserializeOwned>(&self, machine: &Machine, request: &Request) -> Result<T> {
        Ok(self.exchange(machine, request)?.0)
    }

    /// Asks for a file, and gives its bytes.
    pub(crate) fn fetch(&self, machine: &Machine, request: &Request, bytes: u64) -> Result<impl Read + use<>> {
        Ok(self.exchange::<()>(machine, request)?.1.stream.take(bytes))
    }

    fn exchange<T: DeserializeOwned>(&self, machine: &Machine, request: &Request) -> Result<(T, Channel)> {
        let machine = self.moved.iter().find(|it| it.name == machine.name).unwrap_or(machine);
        let is_slow = matches!(request, Request::Image { .. } | Request::LastImage { .. } | Request::File { .. });
        let exchange = || {
            let mut channel =
                self.dialer.dial(machine, self.port, if is_slow { SOURCE_TIMEOUT } else { self.timeout })?;
            channel.send(&serde_json::to_vec(request)?)?;
            let answer: Result<T, String> = serde_json::from_slice(&channel.receive()?)?;
            anyhow::Ok((answer.map_err(|refusal| anyhow!(refusal))?, channel))
        };
        exchange().with_context(|| format!("the agent at {}", machine.endpoint(self.port)))
    }
}
