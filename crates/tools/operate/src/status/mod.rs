//! What the nodes' answers come to. As JSON it is `becalm status --json`.

mod clocks;
mod mixtures;
mod problems;
mod readiness;
mod secrets;
#[cfg(test)]
pub(crate) mod tests;
mod text;
mod versions;

use std::collections::{BTreeMap, BTreeSet};

use becalm_cluster::Cluster;
use becalm_ir::Program;
use becalm_node::{NodeId, Release, Status, StuckCall};
use serde::Serialize;

use crate::admin::{Answer, NoStatus};
use crate::founding::{self, Stall};
use crate::key;
pub use clocks::WrongClock;
pub(crate) use mixtures::odd_ones_out;
pub use problems::Problem;
pub use readiness::await_roll_call;
pub use secrets::refuse_disputed_secrets;
pub use text::describe_lacked_key;

const HOT_KEYS_SHOWN: usize = 5;

type Numbers = BTreeMap<String, u64>;

#[derive(Serialize)]
pub struct Report {
    pub cluster: String,
    /// Every node is ready, every Raft group has a leader, no replica lags, each shard has room to write
    /// without any one replica, and all nodes have the same layout and addresses. Every replica that may lead has every version that
    /// is served, and no bare secret is half changed. After a roll call, every node must also have answered every replica. It is then safe to stop one replica
    /// of each shard.
    pub ready: bool,
    #[serde(skip)]
    obstacles: Obstacles,
    /// The cluster is `ready`, and there are no `problems`.
    pub healthy: bool,
    pub problems: Vec<Problem>,
    /// What earlier releases may have done, where the data cannot show it. They do not make the cluster unhealthy, and are looked
    /// for only once it is otherwise well.
    pub warnings: Vec<String>,
    /// The machines whose clocks are far from the others'. They do not make the cluster unhealthy, because a shard
    /// tolerates one wrong clock.
    pub wrong_clocks: Vec<WrongClock>,
    /// Where nodes keep to the cluster's guards, and not to their own program or settings: the words, and those nodes.
    pub kept_promises: BTreeMap<String, Vec<String>>,
    /// Each node that may have erased bytes past their time, with where.
    pub overdue_copies: Vec<(String, String)>,
    /// The time that counters cover. Without it, they are since each node's start.
    pub seconds: Option<f64>,
    pub roles: Vec<Role>,
    pub totals: Totals,
    /// The shards of which some replica answered.
    pub shards: Vec<Shard>,
    pub hot_keys: Vec<HotKey>,
    pub stuck_calls: Vec<Stuck>,
    pub nodes: Vec<Node>,
    /// The name of each node that is not retired, by id.
    #[serde(skip)]
    names: Vec<Option<String>>,
}

/// Why a cluster is not ready.
#[derive(Clone, Copy, Default, PartialEq)]
struct Obstacles {
    missing_version: bool,
    half_changed_secret: bool,
    other: bool,
}

#[derive(Clone, Copy, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum State {
    Ready,
    /// A replica that counts towards no majority yet, or a gateway or front that has not heard from every shard.
    CatchingUp,
    Draining,
    DiskFailed,
    /// It answers, but as a release does that this command cannot work with.
    OtherRelease,
    Down,
    /// It has left the cluster, and is in no report.
    Retired,
}

#[derive(Serialize)]
pub struct Node {
    pub name: String,
    pub role: String,
    pub machine: String,
    pub zone: String,
    pub state: State,
    /// Why it gave no status.
    pub error: Option<String>,
    /// The release of Becalm that it runs, if it has said.
    pub release: Option<Release>,
    /// Whether it leads any Raft group, and the indexes of those that it leads.
    pub leader: bool,
    pub leads: Vec<u8>,
    pub counters: Numbers,
    pub gauges: Numbers,
}

#[derive(Serialize)]
pub struct Role {
    pub name: String,
    pub nodes: usize,
    pub ready: usize,
    /// How many Raft groups its nodes lead.
    pub leaders: usize,
    pub totals: Totals,
}

/// Sums over the nodes that answered.
#[derive(Default, Serialize)]
pub struct Totals {
    pub counters: Numbers,
    pub gauges: Numbers,
}

#[derive(Serialize)]
pub struct Shard {
    pub replicas: Vec<String>,
    pub has_majority: bool,
    /// Whether most of its replicas would have room for new writes, on their disks and in their backlogs, whichever one was stopped.
    pub has_room_to_spare: bool,
    /// The leader of each of its Raft groups, if that has one. A role with only lattices has no groups.
    pub leaders: Vec<Option<String>>,
    /// All its replicas run and are blank, and no node remembers it, so it waits for `becalm init`.
    pub needs_init: bool,
    /// If all its replicas run, and no majority has its data: the replica from which forced recovery would lose least.
    pub recover_from: Option<String>,
    /// If all its replicas run and are blank, although a split or a merge made it: the replicas whose data it was to inherit.
    pub uninherited: Vec<String>,
    /// If it is held after a forced recovery: the name of that founding, which `becalm resume` asks for.
    pub held: Option<String>,
    /// The replicas that answer us, but that a peer finds silent or far behind.
    pub lagging: Vec<String>,
    /// The states whose open keys cannot expire until a majority of its disks is a lifetime old, with the seconds until then.
    pub late_expiry: BTreeMap<String, u64>,
}

#[derive(Serialize)]
pub struct HotKey {
    pub state: String,
    /// The value if the program is at hand, and otherwise its bytes in hex.
    pub key: serde_json::Value,
    pub takes_per_s: u64,
    pub node: String,
}

#[derive(Serialize)]
pub struct Stuck {
    pub node: String,
    #[serde(flatten)]
    pub call: StuckCall,
}

/// Earlier answers, whose counters are taken off the present ones.
pub struct Baseline {
    pub answers: Vec<Answer>,
    pub seconds_ago: f64,
}

impl Report {
    pub fn new(
        cluster: &Cluster,
        answers: &[Answer],
        baseline: Option<&Baseline>,
        program: Option<&Program>,
    ) -> Report {
        let before = |id: usize| baseline.and_then(|baseline| baseline.answers[id].as_ref().ok());
        let nodes: Vec<_> = answers.iter().enumerate().map(|(id, it)| Node::new(cluster, id, it, before(id))).collect();
        let answered = || nodes.iter().zip(answers).filter_map(|(node, answer)| Some((node, answer.as_ref().ok()?)));

        let (mut hot_keys, mut stuck_calls) = (Vec::new(), Vec::new());
        let mut kept_promises = BTreeMap::<_, Vec<_>>::new();
        let mut overdue_copies = Vec::new();
        for (node, status) in answered() {
            overdue_copies.extend(status.overdue_copies.iter().map(|copy| (node.name.clone(), copy.clone())));
            let of_versions = status.unjudged_build.iter().chain(&status.unordered_versions);
            for words in status.shortfalls.iter().chain(&status.kept_durations).chain(of_versions) {
                kept_promises.entry(words.clone()).or_default().push(node.name.clone());
            }
            for (state, hex, takes_per_s) in status.hot_keys.iter().cloned() {
                let key = key::show(program, key::Of::State(&state), &hex);
                hot_keys.push(HotKey { state, key, takes_per_s, node: node.name.clone() });
            }
            stuck_calls.extend(status.stuck_calls.iter().cloned().map(|call| Stuck { node: node.name.clone(), call }));
        }
        hot_keys.sort_by_key(|hot| std::cmp::Reverse(hot.takes_per_s));
        hot_keys.truncate(HOT_KEYS_SHOWN);
        stuck_calls.sort_by_key(|stuck| std::cmp::Reverse(stuck.call.seconds));

        let layout = cluster.map.as_ref().map(|map| map.layout());
        let shards: Vec<_> = founding::shards(answers)
            .into_iter()
            .map(|ids| Shard::new(ids, layout.as_ref(), &nodes, answers))
            .collect();
        let mixture = mixtures::find(&nodes, answers);
        let ready = nodes.iter().all(|node| matches!(node.state, State::Ready | State::Retired))
            && shards.iter().all(Shard::is_healthy)
            && mixture.is_none();
        // If another replica were stopped, and lost its disk, it could not catch up from one that cannot be read.
        let other = !ready || answered().any(|(_, status)| status.disk_unreadable || status.disk_reads_hang);
        let (missing_version, mixed_secrets) = (versions::find(&nodes, answers), secrets::find(&nodes, answers));
        let half_changed_secret = mixed_secrets.is_some() || answered().any(|(_, it)| !it.unpaired_secrets.is_empty());
        let has_wrong_build = missing_version.is_some() || answered().any(|(_, it)| it.unjudged_build.is_some());
        let obstacles = Obstacles { missing_version: has_wrong_build, half_changed_secret, other };
        let ready = obstacles == Obstacles::default();
        let mut problems = problems::find(answered().map(|(node, status)| (node.name.as_str(), status)));
        problems.extend(mixtures::other_releases(&nodes));
        problems.extend(mixture.into_iter().chain(missing_version).chain(mixed_secrets));
        let names = nodes.iter().map(|node| (node.state != State::Retired).then(|| node.name.clone())).collect();
        let nodes = Vec::from_iter(nodes.into_iter().filter(|node| node.state != State::Retired));
        Report {
            names,
            cluster: cluster.name.clone(),
            ready,
            obstacles,
            healthy: ready && problems.is_empty(),
            problems,
            warnings: Vec::new(),
            kept_promises,
            overdue_copies,
            wrong_clocks: clocks::find(&nodes),
            seconds: baseline.map(|baseline| baseline.seconds_ago),
            roles: Role::all(&nodes),
            totals: Totals::of(nodes.iter()),
            shards,
            hot_keys,
            stuck_calls,
            nodes,
        }
    }

    /// Lets a missing version pass, since only further restarts can cure that.
    pub fn despite_versions(self) -> Report {
        let obstacles = Obstacles { missing_version: false, ..self.obstacles };
        Report { ready: obstacles == Obstacles::default(), obstacles, ..self }
    }

    /// Lets a half-changed secret pass, for the restarts that cure it.
    pub fn despite_secrets(self) -> Report {
        let obstacles = Obstacles { half_changed_secret: false, ..self.obstacles };
        Report { ready: obstacles == Obstacles::default(), obstacles, ..self }
    }

    /// Whether a half-changed secret keeps the cluster from being ready. Calls are withheld until an operator acts.
    pub fn is_stopped_by_a_secret(&self) -> bool {
        self.obstacles.half_changed_secret
    }
}

impl Node {
    fn new(cluster: &Cluster, id: usize, answer: &Answer, before: Option<&Status>) -> Node {
        let (node, silent) = (&cluster.nodes[id], Status::default());
        let state = match answer {
            _ if node.is_retired => State::Retired,
            Ok(status) if status.disk_failed => State::DiskFailed,
            Ok(status) if status.draining => State::Draining,
            Ok(status) if status.ready => State::Ready,
            Ok(_) => State::CatchingUp,
            Err(NoStatus::OtherRelease(_) | NoStatus::WithoutTls) => State::OtherRelease,
            Err(NoStatus::Down(_)) => State::Down,
        };
        let status = answer.as_ref().unwrap_or(&silent);
        let mut counters: Numbers = status.counters.iter().cloned().collect();
        for (name, earlier) in before.iter().flat_map(|before| &before.counters) {
            // A counter that went down began again at a restart.
            counters.entry(name.clone()).and_modify(|count| *count = count.checked_sub(*earlier).unwrap_or(*count));
        }
        Node {
            name: node.name.clone(),
            role: node.role.to_lowercase(),
            machine: node.machine.clone(),
            zone: cluster.machine_of(node).zone.clone(),
            state,
            error: answer.as_ref().err().map(NoStatus::to_string),
            release: match answer {
                Ok(Status { release, .. }) | Err(NoStatus::OtherRelease(release)) => Some(release.clone()),
                Err(NoStatus::Down(_) | NoStatus::WithoutTls) => None,
            },
            leader: status.leader,
            leads: status.leads.clone(),
            counters,
            gauges: status.gauges.iter().cloned().collect(),
        }
    }
}

impl Role {
    fn all(nodes: &[Node]) -> Vec<Role> {
        let mut seen = BTreeSet::new();
        let role = |name: &String| {
            let members = || nodes.iter().filter(|node| node.role == *name);
            Role {
                name: name.clone(),
                nodes: members().count(),
                ready: members().filter(|node| node.state == State::Ready).count(),
                leaders: members().map(|node| node.leads.len()).sum(),
                totals: Totals::of(members()),
            }
        };
        nodes.iter().map(|node| &node.role).filter(|name| seen.insert(*name)).map(role).collect()
    }
}

impl Totals {
    fn of<'a>(nodes: impl Iterator<Item = &'a Node>) -> Totals {
        let mut totals = Totals::default();
        for node in nodes {
            for (sums, numbers) in [(&mut totals.counters, &node.counters), (&mut totals.gauges, &node.gauges)] {
                numbers.iter().for_each(|(name, number)| *sums.entry(name.clone()).or_default() += number);
            }
        }
        totals
    }
}

/// The states that too few of a shard's `replicas` can find idle, each with the seconds until a majority can.
fn late_expiry<'a>(replicas: usize, statuses: impl Iterator<Item = &'a Status>) -> BTreeMap<String, u64> {
    let mut waits = BTreeMap::<_, Vec<_>>::new();
    statuses.flat_map(|it| &it.expiry_waits).for_each(|(state, wait)| waits.entry(state).or_default().push(*wait));
    let of_a_majority = |(state, mut waits): (&String, Vec<u64>)| {
        waits.sort_unstable_by(|a, b| b.cmp(a));
        Some((state.clone(), *waits.get((replicas - 1) / 2)?))
    };
    waits.into_iter().filter_map(of_a_majority).collect()
}

impl Shard {
    fn new(ids: &[NodeId], layout: Option<&becalm_node::Layout>, nodes: &[Node], answers: &[Answer]) -> Shard {
        let replicas = || ids.iter().map(|&id| (id, &nodes[id as usize]));
        let statuses = || ids.iter().filter_map(|&id| answers[id as usize].as_ref().ok());
        let lags =
            |&(id, node): &(NodeId, &Node)| node.state == State::Ready && statuses().any(|it| it.lagging.contains(&id));
        let name = |(_, node): (NodeId, &Node)| node.name.clone();
        let leader = |group| replicas().find(|(_, node)| node.leads.contains(&group)).map(name);
        let stall = Stall::of(ids, answers);
        let sources = layout.filter(|_| stall.is_some_and(|it| it.is_blank)).and_then(|layout| {
            let recut = layout.recut_that_made(layout.shard_and_index(ids[0])?.0)?;
            Some(recut.sources.iter().flat_map(|&source| layout.replicas(source)))
        });
        Shard {
            replicas: replicas().map(name).collect(),
            has_majority: 2 * replicas().filter(|(_, node)| node.state == State::Ready).count() > ids.len(),
            has_room_to_spare: statuses().filter(|it| it.disk_low || it.refuses_writes).count()
                < (ids.len() / 2).max(1),
            leaders: (0..statuses().map(|status| status.groups).max().unwrap_or(0)).map(leader).collect(),
            needs_init: stall.is_some_and(|it| it.is_new()),
            recover_from: stall.filter(|it| !it.is_new()).map(|it| nodes[it.founder as usize].name.clone()),
            uninherited: sources.into_iter().flatten().map(|&id| nodes[id as usize].name.clone()).collect(),
            held: statuses().find_map(|it| it.held).map(founding::name),
            lagging: replicas().filter(lags).map(name).collect(),
            late_expiry: late_expiry(ids.len(), statuses()),
        }
    }

    fn lacks_leader(&self) -> bool {
        self.leaders.contains(&None)
    }

    fn is_healthy(&self) -> bool {
        self.has_majority && self.has_room_to_spare && !self.lacks_leader() && self.lagging.is_empty()
    }
}
