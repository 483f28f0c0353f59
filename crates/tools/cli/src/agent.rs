//! `becalm agent`: runs one machine's agent, and keeps the nodes running that the map places there.

use std::collections::BTreeMap;
use std::path::{PathBuf, absolute};
use std::sync::{Arc, Mutex};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use becalm_agent::{Agent, Agents, Setup};
use becalm_cluster::{Cluster, DRAIN_LIMIT, MAP_FILE, Machine, Node};
use becalm_net::os::session::Child;
use becalm_operate::machine::{Starter, is_running, signal, stop};
use becalm_operate::place::{machine_at, named_apart};

use crate::cluster::Existing;

/// The least time between two starts of one node.
const RESTART_PAUSE: Duration = Duration::from_secs(1);
/// A node that should no longer run here has this long to hear of that, and to drain.
const TIME_TO_END: Duration = DRAIN_LIMIT.saturating_add(Duration::from_secs(5));
const LOOK_EVERY: Duration = Duration::from_millis(250);

#[derive(clap::Args)]
#[command(after_help = "It runs until it is stopped, and its nodes then go on without it. `becalm stop` stops them.")]
pub struct Args {
    #[command(flatten)]
    cluster: Existing,
    /// Which machine this is, by name or by address. One that is not in the cluster yet goes by its address
    #[arg(long)]
    machine: String,
    /// The machine's new address, if that has changed
    #[arg(long)]
    address: Option<String>,
    /// The binaries that `becalm build` made
    #[arg(long, value_name = "DIR")]
    bin: PathBuf,
    /// Where the nodes keep their data and their anchors
    #[arg(long)]
    dir: PathBuf,
    /// [default: logs, under --dir]
    #[arg(long, value_name = "DIR")]
    logs: Option<PathBuf>,
}

pub fn run(args: Args) -> Result<()> {
    let (cluster_file, dir, bin) = (absolute(args.cluster.file()?)?, absolute(&args.dir)?, absolute(&args.bin)?);
    let (cluster, map_file) = (Cluster::load_file(&cluster_file)?, dir.join(MAP_FILE));
    for binary in cluster.nodes.iter().map(Node::binary) {
        ensure!(bin.join(&binary).is_file(), "{} has no binary `{binary}`, and any machine may need it", bin.display());
    }
    let known = Cluster::load_with_map(&cluster_file, &map_file)?;
    let latest = Agents::new(&cluster)?.latest(&known).map(Arc::new);
    let machine = args.machine(&latest.clone().map_or(Ok(known.clone()), |map| cluster.following(map))?)?;
    // Nodes that still listen at an earlier address could not be told of the new one.
    if known.machines.iter().any(|it| it.name == machine.name && it.address != machine.address)
        && dir.join("pids").exists()
    {
        stop(&dir, &[], false)?;
    }
    let (name, log) = (machine.name.clone(), Mutex::new(Box::new(becalm_net::output::Output::Stderr) as _));
    let starter = Starter { cluster_file, bin, logs: args.logs.unwrap_or(dir.join("logs")), dir: dir.clone() };
    let agent = Agent::start(Setup {
        cluster,
        machine,
        claims_address: args.address.is_some(),
        latest,
        hosts_all: false,
        starter: Some(starter.clone()),
        dir: dir.clone(),
        map_file,
        log,
    })?;
    agent.log(format_args!("the agent of `{name}` has started"));
    let (children, tried, unwanted) = Default::default();
    let (mut keeper, mut seen) = (Keeper { agent: &agent, starter, children, tried, unwanted }, 0);
    loop {
        keeper.keep();
        agent.await_change(&mut seen, LOOK_EVERY);
    }
}

impl Args {
    fn machine(&self, cluster: &Cluster) -> Result<Machine> {
        let listed = cluster.machines.iter().find(|it| it.name == self.machine || it.address == self.machine).cloned();
        let machine = match listed {
            Some(machine) => machine,
            // A machine that has changed its address may still go by its first.
            None if self.address.is_some() => machine_at(&self.machine)?,
            None => named_apart(machine_at(&self.machine)?, &cluster.machines),
        };
        Ok(Machine { address: self.address.clone().unwrap_or(machine.address), ..machine })
    }
}

struct Keeper<'a> {
    agent: &'a Agent,
    starter: Starter,
    children: Vec<(String, Child)>,
    /// When each node was last started, or failed to be.
    tried: BTreeMap<String, Instant>,
    /// Since when each node has been running that the map has retired or placed elsewhere.
    unwanted: BTreeMap<String, Instant>,
}

impl Keeper<'_> {
    fn keep(&mut self) {
        let agent = self.agent;
        self.children.retain_mut(|(name, child)| {
            child
                .try_wait()
                .ok()
                .flatten()
                .inspect(|status| agent.log(format_args!("`{name}` has ended ({status})")))
                .is_none()
        });
        let mut gone = agent.with_wanted(|cluster, wanted| {
            wanted.iter().for_each(|node| self.start(node));
            let has_moved = |node: &Node| !agent.hosts(node) && !node.generation.is_of_the_file();
            let is_done = |node: &Node| agent.hosts(node) && node.is_retired && !wanted.contains(&node);
            let gone = cluster.nodes.iter().filter(|node| has_moved(node) || is_done(node));
            Vec::from_iter(gone.map(|node| (node.name.clone(), has_moved(node) && !node.has_disk())))
        });
        gone.retain(|(name, _)| is_running(&self.starter.dir, name));
        self.unwanted.retain(|name, _| gone.iter().any(|it| it.0 == *name));
        for (name, is_untold) in gone {
            self.end(name, is_untold);
        }
    }

    /// A replica that has been placed elsewhere stops by itself, and the tending tells a retired node to. One that is stuck, as
    /// on a failed disk, hears nothing, and so is killed. Nobody else tells a gateway or a hub that has been placed elsewhere.
    fn end(&mut self, name: String, is_untold: bool) {
        let is_new = !self.unwanted.contains_key(&name);
        let since = self.unwanted.entry(name.clone()).or_insert_with(Instant::now);
        let is_overdue = since.elapsed() > TIME_TO_END;
        if is_overdue {
            self.agent.log(format_args!("kills `{name}`, which has no place here any more, and does not stop"));
            *since = Instant::now();
        }
        if is_overdue || is_new && is_untold {
            // This fails only if the node has just gone.
            _ = signal(&self.starter.dir, &name, is_overdue);
        }
    }

    fn start(&mut self, node: &Node) {
        if self.tried.get(&node.name).is_some_and(|tried| tried.elapsed() < RESTART_PAUSE) {
            return;
        }
        match self.starter.spawn(node) {
            Ok(None) => return,
            Ok(Some(child)) => {
                self.agent.log(format_args!("started `{}`", node.name));
                self.children.push((node.name.clone(), child));
            }
            Err(error) => self.agent.log(format_args!("cannot start `{}`: {error:#}", node.name)),
        }
        self.tried.insert(node.name.clone(), Instant::now());
    }
}
