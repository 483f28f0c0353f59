//! The map: where a cluster's machines, nodes and shards are, once any of that has changed.
//!
//! A cluster has no map until its first change. From then on the map takes the place of the cluster file's lists of
//! machines and nodes. The agents agree on each version, and every machine keeps a copy. It holds no secret.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;
use std::sync::Arc;

use becalm_node::{Layout, NodeId, Partition, Recut};
use serde::{Deserialize, Serialize};

use crate::{Cluster, Error, Machine, Node};

/// The name of a machine's own copy of the map, in the folder of its nodes' data.
pub const MAP_FILE: &str = "machine.map";

/// Tells one placement of a node from every other. Peers talk only to the process of the one that the map has.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Generation(pub u64);

impl Generation {
    /// That of a node which is where the cluster file put it.
    pub const OF_THE_FILE: Generation = Generation(0);
    /// That of an heir which is still beside its sources.
    pub const OF_AN_HEIR: Generation = Generation(1);

    pub fn is_of_the_file(&self) -> bool {
        *self == Generation::OF_THE_FILE
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Map {
    pub cluster: String,
    /// See [`Cluster::restore`].
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub restore: Option<String>,
    pub version: u64,
    /// The layout of the cluster file, without its seed. Data folders name it for ever.
    pub first: Layout,
    /// The recuts that have been committed since.
    pub recuts: Vec<Recut>,
    /// Every machine and every node that the cluster has had. A node's place in the list is its id.
    pub members: Vec<Member>,
    pub nodes: Vec<Node>,
    /// The highest generation that has been given out.
    pub generation: Generation,
    /// The changes that are in progress.
    pub moves: Vec<Move>,
    pub recut: Option<OpenRecut>,
    /// The shape that the cluster is being brought to.
    pub goal: Option<Goal>,
    /// For how many seconds a machine must be dead before a spare takes its place.
    pub replace_after: u64,
    /// The bytes a second to which each machine holds its copying.
    #[serde(default = "usual_copy_rate")]
    pub copy_rate: u64,
    /// Whether all of the machines are one computer with one agent, as under `becalm up`.
    pub is_on_one_host: bool,
    /// The ports of each machine on which its agent has found another program listening. No node is given one of these.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub taken_ports: BTreeMap<String, BTreeSet<u16>>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub machine: Machine,
    pub duty: Duty,
    /// The random number in its agent's ledger. An agent that has lost that has forgotten its promises, and has no vote.
    pub ledger: Option<String>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Duty {
    Serving,
    Spare,
    /// It was removed or replaced.
    Gone,
}

/// A replica on its way to another machine.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Move {
    pub node: NodeId,
    /// The node as it will be there. Its generation names the move.
    pub to: Node,
    /// Asks the source to call the move off, unless it has decided already.
    pub is_unwanted: bool,
    /// The source's agent alone decides this, and it spreads with no new version. So a replica that has stopped for a move
    /// never waits for the agents to agree.
    pub verdict: Option<Verdict>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Verdict {
    CalledOff,
    Moved,
}

/// A recut that has not been committed.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct OpenRecut {
    /// The version of the map that first had it.
    pub since: u64,
    pub recut: Recut,
    /// The heirs' nodes, in the order of their ids, which follow the map's.
    pub nodes: Vec<Node>,
    /// How often the heirs have caught up with their sources since anything last kept those from voting.
    pub rounds: usize,
    /// Whether the sources are to vote in `recut.attempt`. Every other attempt up to this map's version is aborted.
    pub is_closing: bool,
    /// The recuts of other machines' shards that follow this one, in order. Their heirs are copied meanwhile, but their sources
    /// vote only in turn. Their nodes' ids follow this one's, so they are dropped with it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub queued: Vec<OpenRecut>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Goal {
    /// The machines that are to stay.
    pub machines: Vec<String>,
    /// The shards of each tier, in the order of their partitions.
    pub tiers: Vec<Vec<Target>>,
    pub gateways: usize,
    /// `None` keeps their number.
    #[serde(default)]
    pub hubs: Option<usize>,
}

/// A shard of a [`Goal`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Target {
    pub first: Partition,
    /// The machines of its replicas, in any order.
    pub machines: Vec<String>,
}

/// How far a copy of the map has got: its version, and how many of its moves have a verdict.
pub type MapStage = (u64, usize);

/// This is half of what a cloud's least volume writes.
fn usual_copy_rate() -> u64 {
    64 << 20
}

impl Map {
    /// The file, in a replica's data folder, with the last map that it took from a peer.
    pub const REPLICAS_COPY: &str = "map";

    /// The map that says what the cluster file does. Its first change founds it.
    pub fn of_the_file(cluster: &Cluster, layout: Layout) -> Map {
        let member = |machine: &Machine| Member { machine: machine.clone(), duty: Duty::Serving, ledger: None };
        Map {
            cluster: cluster.name.clone(),
            restore: cluster.restore.clone(),
            version: cluster.version,
            first: Layout { seed: 0, ..layout },
            recuts: Vec::new(),
            members: cluster.machines.iter().map(member).collect(),
            nodes: cluster.nodes.clone(),
            generation: Generation::OF_AN_HEIR,
            moves: Vec::new(),
            recut: None,
            goal: None,
            replace_after: 300,
            copy_rate: usual_copy_rate(),
            is_on_one_host: false,
            taken_ports: BTreeMap::new(),
        }
    }

    /// Reads the file, if there is one.
    pub fn load(path: &Path) -> Result<Option<Map>, Error> {
        match fs::read(path).and_then(|bytes| Ok(serde_json::from_slice(&bytes)?)) {
            Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
            read => read.map(Some).map_err(|cause| Error::Read { path: path.into(), cause }),
        }
    }

    pub fn save(&self, path: &Path) -> io::Result<()> {
        crate::write_durably(path, &serde_json::to_vec(self).expect("plain data"), 0o666)
    }

    /// See [`Cluster::living`].
    pub fn living(&self) -> impl Iterator<Item = (&Node, NodeId)> + Clone {
        living(&self.nodes)
    }

    /// The present layout, without its seed.
    pub fn layout(&self) -> Layout {
        let after = |layout: Layout, recut| layout.after(recut).expect("a committed recut fits the layout before it");
        Layout { version: self.version, nodes: self.nodes.len(), ..self.recuts.iter().fold(self.first.clone(), after) }
    }

    /// The nodes, with each that has moved at its destination.
    pub fn placed(&self) -> Vec<Node> {
        let mut nodes = self.nodes.clone();
        for done in self.moves.iter().filter(|it| it.verdict == Some(Verdict::Moved)) {
            nodes[done.node as usize] = done.to.clone();
        }
        nodes
    }

    /// The recuts that have not been committed, in the order in which they will be.
    pub fn open_recuts(&self) -> impl Iterator<Item = &OpenRecut> {
        self.recut.iter().flat_map(|first| [first].into_iter().chain(&first.queued))
    }

    pub fn member(&self, machine: &str) -> Option<&Member> {
        self.members.iter().find(|member| member.machine.name == machine)
    }

    pub fn with_duty(&self, duty: Duty) -> impl Iterator<Item = &Machine> {
        self.members.iter().filter(move |member| member.duty == duty).map(|member| &member.machine)
    }

    pub fn move_to(&self, generation: Generation) -> Option<&Move> {
        self.moves.iter().find(|it| it.to.generation == generation)
    }

    pub fn stage(&self) -> MapStage {
        (self.version, self.moves.iter().filter(|it| it.verdict.is_some()).count())
    }

    pub fn is_changing(&self) -> bool {
        self.goal.is_some() || self.recut.is_some() || !self.moves.is_empty()
    }

    /// The later of the two versions, with every verdict that either has on its moves.
    pub fn joined(&self, other: &Map) -> Map {
        let (mut later, earlier) =
            if other.version > self.version { (other.clone(), self) } else { (self.clone(), other) };
        for open in &mut later.moves {
            open.verdict = open.verdict.max(earlier.move_to(open.to.generation).and_then(|it| it.verdict));
        }
        later
    }
}

/// The nodes that exist now, with their ids. A retired node stays in the list only so that the others keep theirs.
fn living(nodes: &[Node]) -> impl Iterator<Item = (&Node, NodeId)> + Clone {
    nodes.iter().zip(0..).filter(|(node, _)| !node.is_retired)
}

impl Cluster {
    /// The nodes that are not retired, with their ids.
    pub fn living(&self) -> impl Iterator<Item = (&Node, NodeId)> + Clone {
        living(&self.nodes)
    }

    /// The cluster with the map's machines and nodes.
    pub fn following(&self, map: Arc<Map>) -> Result<Cluster, Error> {
        if map.cluster != self.name {
            return Err(Error::AnotherMap { map: map.cluster.clone(), file: self.name.clone() });
        } else if map.restore != self.restore {
            let [map, file] = [&map.restore, &self.restore].map(|it| name_restore(it.as_deref()));
            return Err(Error::MapOfAnotherRestore { map, file });
        }
        let machines = map.members.iter().map(|member| member.machine.clone()).collect();
        let cluster = Cluster { machines, nodes: map.placed(), map: Some(map), ..self.clone() };
        cluster.validate().map(|()| cluster)
    }

    /// The cluster as a replica must start with it, whose `data` folder may have a later map than its machine has.
    pub fn with_copy_in(self, data: Option<&Path>) -> Result<Cluster, Error> {
        // Whoever opens the folder reports that it is damaged, or another cluster's.
        let copy = data.and_then(|data| Map::load(&data.join(Map::REPLICAS_COPY)).ok()?);
        let Some(copy) = copy.filter(|copy| copy.cluster == self.name) else { return Ok(self) };
        self.following(self.map.as_ref().map_or_else(|| copy.clone(), |own| own.joined(&copy)).into())
    }

    /// The nodes that no replica asks what they remember of it.
    pub fn non_witnesses(&self) -> Vec<NodeId> {
        let is_excused = |node: &Node| node.is_hub() || node.is_retired && node.is_gateway();
        self.nodes.iter().zip(0..).filter(|(node, _)| is_excused(node)).map(|(_, id)| id).collect()
    }
}

/// Names a cluster by its [`Cluster::restore`], in a message.
pub fn name_restore(restore: Option<&str>) -> String {
    restore.map_or("the original cluster".into(), |id| format!("the restore `{id}`"))
}
