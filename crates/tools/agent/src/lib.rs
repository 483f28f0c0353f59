//! The agent of a machine, and the planning that agents and `becalm scale` share.
//!
//! No request waits for an agent. The agents agree on each version of the [`Map`] (`agreement`), and each makes its own
//! machine match that (`tending`). One of them at a time turns the map's goal into the next edit (`planner`). Every step
//! follows from the map and the local disk, so any process may be killed at any moment. `journal/moving.md` has the rules.

// Unlike the standard ones, these macros do not panic when a write fails.
#[macro_use(println)]
extern crate becalm_net;

mod agents;
mod agreement;
mod channel;
mod folders;
mod heirs;
mod inspection;
mod ledger;
mod leftovers;
mod messages;
mod moves;
pub mod plan;
mod planner;
pub mod scale;
mod serving;
#[cfg(test)]
mod simulation;
mod tending;
mod throttle;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;
use std::io::Write;
use std::net::TcpListener;
use std::path::PathBuf;
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Cluster, Generation, Machine, Map, Node, Verdict};
use becalm_node::NodeId;
use becalm_operate::admin::{Admin, KeptConnections};
use becalm_operate::machine::Starter;

pub use agents::{Agents, DEFAULT_PORT};
pub use folders::{forerunners, has_sources, staged};
pub use ledger::LOCK_FILE;
use ledger::Ledger;
use messages::{Job, Progress};
use moves::Departure;
use throttle::Throttle;

/// How long an agent waits for an answer from a node of its machine.
const NODE_TIMEOUT: Duration = Duration::from_secs(1);

pub struct Setup {
    /// The cluster as its file has it.
    pub cluster: Cluster,
    /// The machine that the agent runs on, at its present address. It need not be in the cluster yet.
    pub machine: Machine,
    /// Whether the operator has given that address as a new one, which the map is to take.
    pub claims_address: bool,
    /// The latest map that any agent had as this one started.
    pub latest: Option<Arc<Map>>,
    /// Whether all of the cluster's machines are this computer, as under `becalm up`.
    pub hosts_all: bool,
    /// How the machine's nodes are started. `becalm up` gives none, since all of its nodes have one build and one cluster file.
    pub starter: Option<Starter>,
    /// The folder of the nodes' data and anchors.
    pub dir: PathBuf,
    pub map_file: PathBuf,
    pub log: Mutex<Box<dyn Write + Send>>,
}

/// A running agent. Its threads last as long as the process. It starts no node: whoever has it runs [`Agent::with_wanted`].
pub struct Agent {
    setup: Setup,
    agents: Agents,
    throttle: Arc<Throttle>,
    connections: Mutex<KeptConnections>,
    state: Mutex<State>,
    changed: Condvar,
}

struct State {
    /// The cluster as the latest map has it, which is durable.
    cluster: Arc<Cluster>,
    ledger: Ledger,
    jobs: BTreeMap<Job, Progress>,
    /// How each job failed when it was last done, so that the log does not repeat that.
    job_failures: BTreeMap<Job, String>,
    departures: BTreeMap<Generation, Departure>,
    /// When the replica of each open move failed to give its image.
    image_failures: BTreeMap<Generation, Failures>,
    /// The verdicts that could not be saved. Such a one may yet have reached the disk, so the other is never given.
    unsaved_verdicts: BTreeMap<Generation, Verdict>,
    /// See [`messages::Request::Moved`].
    new_addresses: BTreeMap<String, Machine>,
    /// The retired nodes that have been found to have stopped.
    stopped: BTreeSet<NodeId>,
    /// The leftover whose fate is being carried out.
    being_deleted: Option<NodeId>,
    /// [`messages::Report`] explains these four.
    retained: BTreeSet<PathBuf>,
    failure: Option<String>,
    unsaved: Option<String>,
    hindrance: Option<String>,
    /// Counts the changes that another thread may have to act on.
    changes: u64,
}

struct Failures {
    first: Instant,
    last: Instant,
}

impl Failures {
    /// Whether they went on for longer than the present attempt has, which may be a long copy that will succeed.
    fn persist(&self) -> bool {
        self.last.elapsed() < self.last - self.first
    }
}

impl Agent {
    pub fn start(setup: Setup) -> Result<Arc<Agent>> {
        let cluster = match Map::load(&setup.map_file)? {
            Some(map) => setup.cluster.following(map.into())?,
            None => setup.cluster.clone(),
        };
        let latest = setup.latest.clone().map(|map| setup.cluster.following(map)).transpose()?;
        let ledger = Ledger::open(&setup, &Vec::from_iter([&setup.cluster, &cluster].into_iter().chain(&latest)))?;
        let agents = Agents::new(&setup.cluster)?;
        let endpoint = setup.machine.endpoint(agents.port);
        let listener = becalm_net::names::resolve(&endpoint).and_then(TcpListener::bind);
        let listener = listener.with_context(|| format!("cannot listen on {endpoint}"))?;
        let door = channel::Door::new(&setup.cluster, &setup.machine.name)?;
        let throttle = Arc::new(Throttle::new());
        cluster.map.iter().for_each(|map| throttle.set_rate(map.copy_rate));
        let state = State {
            cluster: cluster.into(),
            ledger,
            jobs: BTreeMap::new(),
            job_failures: BTreeMap::new(),
            departures: BTreeMap::new(),
            image_failures: BTreeMap::new(),
            stopped: BTreeSet::new(),
            being_deleted: None,
            retained: BTreeSet::new(),
            unsaved_verdicts: BTreeMap::new(),
            new_addresses: BTreeMap::new(),
            failure: None,
            unsaved: None,
            hindrance: None,
            changes: 0,
        };
        let (connections, state) = (Mutex::default(), Mutex::new(state));
        let agent = Arc::new(Agent { setup, agents, throttle, connections, state, changed: Condvar::new() });
        agent.spawn("agent-port", move |agent| agent.listen(&listener, &Arc::new(door)));
        // The map may have changed while this machine was down, and its nodes be elsewhere.
        if let Some(latest) = &agent.setup.latest {
            let learnt = agent.learn(&mut agent.state(), latest);
            // An agent whose disk is full must run to say so, or its machine could not be removed.
            learnt.or_else(|error| agent.state().unsaved.as_ref().map(drop).ok_or(error))?;
        }
        agent.spawn("agent-tending", |agent| agent.tend_for_ever());
        agent.spawn("agent-planner", |agent| agent.plan_for_ever());
        Ok(agent)
    }

    /// Shows `start` the nodes that should be running here. No replica is handed over until it returns.
    pub fn with_wanted<T>(&self, start: impl FnOnce(&Cluster, &[&Node]) -> T) -> T {
        let state = self.state();
        let wanted = state.cluster.nodes.iter().zip(0..).filter(|&(_, id)| self.wants(&state, id));
        start(&state.cluster, &Vec::from_iter(wanted.map(|(node, _)| node)))
    }

    /// Returns once anything has changed since `seen` was last given here, or after `limit`.
    pub fn await_change(&self, seen: &mut u64, limit: Duration) {
        let waited = self.changed.wait_timeout_while(self.state(), limit, |state| state.changes == *seen);
        *seen = waited.expect("no holder panics").0.changes;
    }

    /// Whether the map places a node on this agent's machine.
    pub fn hosts(&self, node: &Node) -> bool {
        self.setup.hosts_all || node.machine == self.setup.machine.name
    }

    pub fn log(&self, line: impl Display) {
        let now = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_secs_f64();
        // A log that cannot be written must not stop a change.
        _ = self.setup.log.lock().expect("no holder panics").write_all(format!("{now:.3} {line}\n").as_bytes());
    }

    /// A way to ask the nodes that keeps its connections, since a change asks many times a second, and a handshake is dear.
    fn admin<'a>(&self, cluster: &'a Cluster) -> Result<Admin<'a>> {
        Admin::keeping(cluster, NODE_TIMEOUT, &mut self.connections.lock().expect("no holder panics"))
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    fn cluster(&self) -> Arc<Cluster> {
        self.state().cluster.clone()
    }

    fn map(&self) -> Option<Arc<Map>> {
        self.state().cluster.map.clone()
    }

    fn announce(&self, state: &mut State) {
        state.changes += 1;
        self.changed.notify_all();
    }

    /// Takes in a map that has been agreed. Nothing acts on it before it is durable.
    fn learn(&self, state: &mut State, map: &Map) -> Result<()> {
        let known = state.cluster.map.as_deref();
        let joined = known.map_or_else(|| map.clone(), |known| known.joined(map));
        if known != Some(&joined) {
            let goes_on = known.is_none_or(|known| joined.recuts.starts_with(&known.recuts));
            ensure!(goes_on, "version {} of the map lacks a recut that this machine has", joined.version);
            let cluster = self.setup.cluster.following(joined.clone().into())?;
            known.iter().for_each(|known| self.keep_earlier_map(known, &joined));
            let noted = state.ledger.record(|entries| _ = entries.first_seen.get_or_insert(joined.generation));
            let saved = noted.and_then(|()| Ok(joined.save(&self.setup.map_file)?)).context("cannot save the map");
            state.unsaved = saved.as_ref().err().map(|error| format!("{error:#}"));
            saved?;
            state.cluster = cluster.into();
            self.throttle.set_rate(joined.copy_rate);
            self.announce(state);
        }
        Ok(())
    }

    /// Leaves the `known` map with the data of each replica that was retired while this machine was away. The folders may
    /// come from a backup, and be of no use without it.
    fn keep_earlier_map(&self, known: &Map, next: &Map) {
        let has_missed = |(was, is): &(&Node, &Node)| is.is_retired && was.keeps_data() && self.hosts(was);
        for (node, _) in
            known.nodes.iter().zip(&next.nodes).filter(|it| next.version > known.version + 1 && has_missed(it))
        {
            // The folder may be missing, and the machine must take the map all the same.
            _ = known.save(&self.storage(node).data.join(folders::EARLIER_MAP));
        }
    }

    fn spawn(self: &Arc<Self>, name: &str, work: impl FnOnce(&Arc<Agent>) + Send + 'static) {
        let agent = self.clone();
        // Half an agent would answer its peers, and do nothing. One that is started again loses nothing.
        let run = move || {
            if std::panic::catch_unwind(std::panic::AssertUnwindSafe(|| work(&agent))).is_err() {
                std::process::exit(101);
            }
        };
        std::thread::Builder::new().name(name.into()).spawn(run).expect("the system has a thread to spare");
    }

    /// Does a job on a thread of its own, unless that is being done. One that fails is begun again by the next tending.
    fn begin(self: &Arc<Self>, job: Job, work: impl FnOnce(&Agent) -> Result<()> + Send + 'static) {
        let mut state = self.state();
        if state.jobs.contains_key(&job) {
            return;
        }
        state.jobs.insert(job, Progress::default());
        self.spawn("agent-job", move |agent| {
            if let Err(error) = work(agent) {
                let error = format!("{error:#}");
                let earlier = agent.state().job_failures.insert(job, error.clone());
                if earlier.is_none_or(|it| it != error) {
                    agent.log(&error);
                }
                agent.state().jobs.insert(job, Progress { error: Some(error), ..Progress::default() });
                std::thread::sleep(Duration::from_millis(500));
            } else {
                agent.state().job_failures.remove(&job);
            }
            let mut state = agent.state();
            state.jobs.remove(&job);
            agent.announce(&mut state);
        });
    }
}

/// Does the work for each node on a thread of its own, so that one which hangs delays no other.
fn with_each<T: Send>(nodes: &[NodeId], work: impl Fn(NodeId) -> T + Sync) -> Vec<T> {
    std::thread::scope(|scope| {
        let work = &work;
        let threads = Vec::from_iter(nodes.iter().map(|&id| scope.spawn(move || work(id))));
        threads.into_iter().map(|thread| thread.join().expect("the work does not panic")).collect()
    })
}

/// The budget of each node that an agent starts.
fn memory_of(cluster: &Cluster) -> u64 {
    cluster.memory.map_or(1 << 30, |size| size.0)
}
