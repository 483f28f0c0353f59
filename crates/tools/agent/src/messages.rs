//! What agents ask of each other, and what `becalm scale` asks of them.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use becalm_cluster::{Generation, Machine, Map, Standing, Verdict};
use becalm_disk::image::ImageFile;
use becalm_node::{Incarnation, NodeId, Position};
use serde::{Deserialize, Serialize};

use crate::agreement::Motion;
use crate::plan::Port;

#[derive(Clone, Serialize, Deserialize)]
pub enum Request {
    /// Is answered with the stamp of the agent's map, and with that map if it may add to the one with this stamp.
    Map(Stamp),
    /// Gives a map that has been agreed.
    Learn(Box<Map>),
    /// Is answered with a [`crate::agreement::Vote`].
    Vote(Box<Motion>),
    /// Is answered with a [`Report`].
    Report(Stamp),
    /// Gives a machine's new address, which no map has yet. It is answered with all such that the agent has been given.
    Moved(Machine),
    /// Is answered with a [`Space`].
    Space,
    /// Is answered with those of these ports on which something listens.
    Taken(Vec<Port>),
    /// Is answered with the [`becalm_cluster::Deployed`] that this node of this map would run, which nobody has agreed.
    Check(Box<Map>, NodeId),
    /// The destination of a move asks these of its source. The first two are answered with an [`Offer`].
    Image {
        of: Generation,
        extends_the_last: bool,
    },
    LastImage {
        of: Generation,
    },
    File {
        of: Generation,
        file: ImageFile,
    },
    /// Asks for the verdict, and is answered with a map that has it. The destination is `ready` up to a position, or never will be.
    Verdict {
        of: Generation,
        ready: Option<Position>,
    },
}

/// A map's version and its verdicts. A cluster with no map has the default.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Stamp {
    pub version: u64,
    verdicts: Vec<Option<Verdict>>,
}

impl Stamp {
    pub fn of(map: Option<&Map>) -> Stamp {
        let stamp =
            |map: &Map| Stamp { version: map.version, verdicts: map.moves.iter().map(|it| it.verdict).collect() };
        map.map(stamp).unwrap_or_default()
    }

    /// Whether `map` may have something that the one with this stamp lacks.
    pub fn may_lack(&self, map: &Map) -> bool {
        map.version >= self.version && Stamp::of(Some(map)) != *self
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Report {
    pub stamp: Stamp,
    /// The agent's map, if the asker may lack some of it.
    pub map: Option<Map>,
    pub ledger: String,
    pub hosts_all: bool,
    /// Whether the agent has accepted a next version, and has not heard what became of it.
    pub is_in_doubt: bool,
    /// Whether the agent has no map, and its ledger has no vote.
    #[serde(default)]
    pub has_never_voted: bool,
    /// Whether nothing is left here of earlier changes, so that their ports and their space are free, but for what is `retained`.
    pub is_tidy: bool,
    /// The old data folders that stay until every replica that has their keys is sound.
    #[serde(default)]
    pub retained: Vec<PathBuf>,
    /// How many replicas the agent's map places on its machine.
    #[serde(default)]
    pub replicas: usize,
    /// The folders that have been set aside, since they may have what no replica has. Only an operator deletes them.
    #[serde(default)]
    pub kept: Vec<PathBuf>,
    /// Why the agent's last attempt to make its machine match the map has failed.
    pub failure: Option<String>,
    /// Why the agent could not save the last map that it was given, as on a full disk. It then takes no part in any change.
    pub unsaved: Option<String>,
    /// What kept the agent from its last edit, while it is the planner.
    pub hindrance: Option<String>,
    /// Those of its nodes that answer.
    pub nodes: BTreeMap<NodeId, Standing>,
    pub jobs: Vec<(Job, Progress)>,
    /// The moves from this machine that keep failing because the replica cannot give a sound image.
    #[serde(default)]
    pub failing: Vec<Job>,
}

impl Report {
    /// The last failure of one of the agent's jobs, or else of its tending.
    pub fn trouble(&self) -> Option<&String> {
        self.jobs.iter().find_map(|(_, job)| job.error.as_ref()).or(self.failure.as_ref())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Job {
    /// Writing the heirs of which this node is the first.
    Heirs(NodeId),
    /// Receiving the replica of this move.
    Arrival(Generation),
    /// Judging leftovers, and freeing the space of those that are no longer needed.
    Deletion,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// The version of the map at which the heirs last began to catch up with their sources, unless they are still at it.
    pub copied_at: Option<u64>,
    /// How long ago they began, as of the report.
    pub age: Duration,
    #[serde(skip)]
    pub began: Option<Instant>,
    pub error: Option<String>,
}

/// A machine's disk, in bytes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Space {
    pub free: u64,
    pub total: u64,
    pub replicas: BTreeMap<NodeId, u64>,
}

#[derive(Serialize, Deserialize)]
pub struct Offer {
    pub manifest: String,
    /// Only the last image has this.
    pub incarnation: Option<Incarnation>,
    /// The nonce of the founding under which the replica ran. Only the last image has this too.
    pub founding: Option<u64>,
}
