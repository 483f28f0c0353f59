//! Works out a cluster's routing map, and again whenever its machines, its shards or its program change.
//!
//! While nothing changes, it asks one node at a time, so its cost does not grow with the cluster.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow};
use becalm_agent::Agents;
use becalm_cluster::{Cluster, Map, Node};
use becalm_operate::admin::Admin;
use becalm_operate::routing::RoutingMap;

use super::names::Names;
use crate::cluster::Existing;
use crate::load::{self, Loaded, load_leniently};
use crate::terminal::printable;

const LOOK_EVERY: Duration = Duration::from_millis(500);
const TIMEOUT: Duration = Duration::from_secs(2);
/// HAProxy can lose a signal that comes while it is reloading. So a map that is published within this long of the one
/// before is published again after as long.
const LONGEST_RELOAD: Duration = Duration::from_secs(10);
/// The silence of every node for this long is reported.
const LONG_SILENCE: Duration = Duration::from_secs(30);

#[derive(clap::Args)]
pub struct Source {
    #[command(flatten)]
    pub cluster: Existing,
    /// The program, for a cluster that is not running yet [default: the one that its nodes serve]
    #[arg(long, value_name = "PATH")]
    program: Option<PathBuf>,
}

pub struct Follower<'a> {
    source: &'a Source,
    /// The latest map that the agents have given.
    map: Option<Arc<Map>>,
    /// The program that most nodes serve, after its version.
    served: Option<(u64, Loaded)>,
    names: Names,
    looks: usize,
    last_heard: Instant,
}

impl<'a> Follower<'a> {
    pub fn new(source: &'a Source) -> Follower<'a> {
        Follower { source, map: None, served: None, names: Names::default(), looks: 0, last_heard: Instant::now() }
    }

    /// Gives the routing map to `publish`, which says what it has done. If this `follows`, it goes on for ever, and a failure
    /// after the first map is only reported and tried again, since a stale map costs only time. A look that finds the map
    /// unchanged gives the cluster to `refresh`, since the map does not show all of that.
    pub fn run(
        mut self,
        follows: bool,
        mut publish: impl FnMut(&Cluster, &RoutingMap) -> Result<String>,
        refresh: impl Fn(Cluster),
    ) -> Result<()> {
        let say = |line: &str| eprintln!("{}", printable(line));
        let (mut published, mut complaint) = (None, None);
        let (mut published_at, mut may_be_lost) = (None::<Instant>, false);
        loop {
            let outcome = self.look().and_then(|(cluster, map)| {
                let is_soon = published_at.is_some_and(|at| at.elapsed() < LONGEST_RELOAD);
                if published.as_ref() != Some(&map) || may_be_lost && !is_soon {
                    let (gateways, shards) = (map.gateways.len(), map.tiers.iter().flatten().count());
                    say(&format!("{}. Gateways: {gateways}. Shards: {shards}.", publish(&cluster, &map)?));
                    (published, published_at, may_be_lost) = (Some(map), Some(Instant::now()), is_soon);
                } else {
                    refresh(cluster);
                }
                Ok(())
            });
            if !follows || published.is_none() {
                return outcome;
            }
            let silence = (self.last_heard.elapsed() > LONG_SILENCE).then(|| anyhow!("no node answers"));
            let problem =
                outcome.err().or(silence).map(|error| format!("warning: the routing may be stale: {error:#}"));
            problem.iter().filter(|_| problem != complaint).for_each(|problem| say(problem));
            complaint = problem;
            std::thread::sleep(LOOK_EVERY);
        }
    }

    fn look(&mut self) -> Result<(Cluster, RoutingMap)> {
        self.looks += 1;
        let cluster = self.cluster()?;
        let given = self.source.program.as_deref().map(load_leniently).transpose()?;
        let loaded = given.as_ref().map_or_else(|| self.program(&cluster), Ok)?;
        let (version, layout) = (becalm_emit::version(loaded.to_emit()), loaded.layout_in(&cluster)?);
        let mut map = RoutingMap::of(&cluster, &loaded.program, version, &layout)?;
        self.names.resolve(&mut map.gateways);
        Ok((cluster, map))
    }

    /// The node whose turn it is to be asked.
    fn informant<'c>(&self, cluster: &'c Cluster) -> Result<&'c Node> {
        let living = Vec::from_iter(cluster.nodes.iter().filter(|node| !node.is_retired));
        Ok(living[self.looks.checked_rem(living.len()).context("the cluster has no nodes")?])
    }

    fn cluster(&mut self) -> Result<Cluster> {
        let version = |cluster: &Cluster| cluster.map.as_ref().map_or(cluster.version, |map| map.version);
        let mut cluster = Cluster::load(&self.source.cluster.file()?)?;
        // Under `becalm up`, the map beside the file is the agent's own.
        if cluster.map.as_ref().is_some_and(|map| map.is_on_one_host) {
            self.last_heard = Instant::now();
            return Ok(cluster);
        }
        if let Some(map) =
            self.map.clone().filter(|map| map.cluster == cluster.name && map.version >= version(&cluster))
        {
            cluster = cluster.following(map)?;
        }
        // A node that does not answer may have been moved or retired.
        let theirs = Admin::new(&cluster, TIMEOUT)?.layout(self.informant(&cluster)?);
        if theirs.is_ok() {
            self.last_heard = Instant::now();
        }
        if !theirs.is_ok_and(|layout| layout.version <= version(&cluster))
            && let Some(latest) = Agents::new(&cluster)?.latest(&cluster)
        {
            cluster = cluster.following(self.map.insert(latest.into()).clone())?;
        }
        Ok(cluster)
    }

    fn program(&mut self, cluster: &Cluster) -> Result<&Loaded> {
        let (admin, known) = (Admin::new(cluster, TIMEOUT)?, self.served.as_ref().map(|served| served.0));
        if known.is_none() || admin.deployed_at(self.informant(cluster)?).is_some_and(|it| Some(it.serves) != known) {
            let mut servers = BTreeMap::<_, Vec<_>>::new();
            for (node, deployed) in admin.deployed() {
                deployed.into_iter().for_each(|it| servers.entry(it.serves).or_default().push(node));
            }
            let most = servers.into_iter().max_by_key(|(_, nodes)| nodes.len());
            if let Some((version, nodes)) = most.filter(|most| Some(most.0) != known) {
                let program =
                    load::Source { path: PathBuf::new(), text: admin.source(nodes[0], version)? }.load_quietly();
                self.served = Some((version, program.context("this release cannot read the nodes' program")?));
            }
        }
        let served = self.served.as_ref().map(|served| &served.1);
        served.context("no node answers: start the cluster, or name its program with --program")
    }
}
