//! Rollback detection: every node remembers how far each replica's log had got, which exposes one that has been rolled
//! back.
//!
//! A replica that is restored from a VM image of its whole machine has an anchor that agrees with its data, and perhaps
//! even its memory. But each packet that it sent said how far it had got, and each packet to it says so back. So it
//! learns that it has lost something from the very first packet of anyone to whom it acknowledged that. An observer
//! also remembers each replica's latest incarnation, and believes no earlier one.
//!
//! An observer with a disk logs those incarnations, and has the positions in its checkpoints, so that a power cut of the
//! whole cluster does not make it forget. It also logs its own peers' positions, with whatever else it writes. A stale position is still one that was reached, and raises no false alarm.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

pub use crate::stored::LastSeen;
use crate::{Incarnation, MILLISECOND, Micros, NodeId, Position, Time};

/// How far a replica's log is durable.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct LogProgress {
    /// The boot id, which tells one process from another. A process that has been paused for a while takes a new one.
    #[serde(with = "postcard::fixint::le")]
    pub boot_id: u32,
    /// The position that the log had reached when this boot id was taken.
    pub start: Position,
    pub position: Position,
}

/// The peers' positions are logged at most this often.
const LOG_PEERS_EVERY: Micros = 100 * MILLISECOND;

pub struct RollbackDetector {
    own: NodeId,
    /// The furthest log position seen from each node, by node id.
    seen: Vec<LastSeen>,
    /// The nodes whose latest incarnations have not been logged.
    unlogged: BTreeSet<NodeId>,
    log_peers_at: Time,
}

impl LastSeen {
    /// Whether a replica that has got this far has lost some of what was seen. A later process may have written past
    /// that position, but with other things.
    pub fn is_beyond(&self, progress: &LogProgress) -> bool {
        self.position > if self.boot_id == progress.boot_id { progress.position } else { progress.start }
    }
}

impl RollbackDetector {
    pub fn new(own: NodeId, nodes: usize) -> RollbackDetector {
        RollbackDetector {
            own,
            seen: vec![LastSeen::default(); nodes],
            unlogged: BTreeSet::new(),
            log_peers_at: Time::MIN,
        }
    }

    /// Makes room for so many nodes. The disk may name some that the layout lacks, if the host has started with an old one.
    pub fn grow(&mut self, nodes: usize) {
        self.seen.resize(nodes.max(self.seen.len()), LastSeen::default());
    }

    /// Takes what the last checkpoint had. Only replicas are in it, and their ids never change.
    pub fn recover(&mut self, checkpoint: Vec<(NodeId, LastSeen)>) {
        for (node, seen) in checkpoint {
            self.grow(node as usize + 1);
            self.seen[node as usize] = seen;
        }
    }

    pub fn replay(&mut self, node: NodeId, incarnation: Incarnation) {
        self.grow(node as usize + 1);
        self.learn(node, incarnation);
        self.unlogged.remove(&node);
    }

    pub fn replay_seen(&mut self, node: NodeId, seen: LastSeen) {
        self.grow(node as usize + 1);
        if seen.incarnation >= self.seen[node as usize].incarnation {
            self.seen[node as usize] = seen;
        }
    }

    /// Whether it is time to log the peers' positions again, which the caller must then do.
    pub fn take_turn_to_log_peers(&mut self, now: Time) -> bool {
        let is_due = now >= self.log_peers_at;
        if is_due {
            self.log_peers_at = now + LOG_PEERS_EVERY;
        }
        is_due
    }

    /// Whether a majority of these replicas have had incarnations that are later than those in `baseline`, as after a forced
    /// recovery. If so, those are the new baseline.
    pub fn take_renewal(&self, replicas: &[NodeId], baseline: &mut BTreeMap<NodeId, Incarnation>) -> bool {
        let known = replicas.iter().map(|&node| (node, self.last_seen(node).incarnation));
        let is_new = |&(node, now): &(_, Incarnation)| now.is_real() && Some(&now) > baseline.get(&node);
        let renewed = Vec::from_iter(known.filter(is_new));
        let is_majority = 2 * renewed.len() > replicas.len();
        baseline.extend(renewed.into_iter().filter(|_| is_majority));
        is_majority
    }

    pub fn has_unlogged(&self) -> bool {
        !self.unlogged.is_empty()
    }

    /// Gives the incarnations that have been learnt since the last call, which must then be logged.
    pub fn take_unlogged(&mut self) -> impl Iterator<Item = (NodeId, Incarnation)> {
        let others = std::mem::take(&mut self.unlogged).into_iter().filter(|&node| node != self.own);
        others.map(|node| (node, self.seen[node as usize].incarnation))
    }

    pub fn checkpoint(&self) -> Vec<(NodeId, LastSeen)> {
        let all = (0..).zip(self.seen.iter().copied());
        all.filter(|&(node, seen)| node != self.own && seen.incarnation != Incarnation::NONE).collect()
    }

    /// The replicas that are known to have had an incarnation.
    pub fn remembered(&self) -> impl Iterator<Item = NodeId> {
        (0..).zip(&self.seen).filter(|(_, seen)| seen.incarnation.is_real()).map(|(node, _)| node)
    }

    pub fn last_seen(&self, node: NodeId) -> LastSeen {
        self.seen[node as usize]
    }

    /// Records that a replica has had this incarnation, so that no earlier one counts again.
    pub fn learn(&mut self, node: NodeId, incarnation: Incarnation) {
        if incarnation > self.seen[node as usize].incarnation {
            self.seen[node as usize] = LastSeen { incarnation, ..LastSeen::default() };
            self.unlogged.insert(node);
        }
    }

    /// Whether to believe the packet. If not, it is a late one from an earlier process, or its sender has been rolled
    /// back; and the last-seen position is kept as evidence. An incarnation that has not been learnt is believed, and
    /// not recorded.
    pub fn observe(&mut self, node: NodeId, incarnation: Incarnation, progress: &LogProgress) -> bool {
        let known = &mut self.seen[node as usize];
        if incarnation != known.incarnation {
            return incarnation > known.incarnation;
        } else if known.boot_id == progress.boot_id {
            known.position = known.position.max(progress.position);
        } else if known.is_beyond(progress) {
            return false;
        } else {
            (known.boot_id, known.position) = (progress.boot_id, progress.position);
        }
        true
    }
}
