//! Every node is a witness of how far each replica's log had got, which exposes one that has been rolled back.
//!
//! A replica that is restored from a snapshot of its whole machine has an anchor that agrees with its data, and perhaps
//! even its memory. But each packet that it sent said how far it had got, and each packet to it says so back. So it
//! learns that it has lost something from the very first packet of anyone to whom it acknowledged that. A witness also remembers
//! each replica's latest life, and believes no earlier one.

use serde::{Deserialize, Serialize};

use crate::{NodeId, Position};

/// How far a replica's log is durable.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Progress {
    /// Tells one process from another. One that has been paused for a while counts as new.
    #[serde(with = "postcard::fixint::le")]
    pub boot: u32,
    /// Where that process found the log.
    pub start: Position,
    pub position: Position,
}

/// The furthest that a life has been seen to get.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sighting {
    pub life: u64,
    #[serde(with = "postcard::fixint::le")]
    boot: u32,
    position: Position,
}

/// By node.
pub struct Witness(Vec<Sighting>);

impl Sighting {
    /// Whether a replica that has got this far has lost some of what was seen. A later process may have written past
    /// that position, but with other things.
    pub fn is_beyond(&self, progress: &Progress) -> bool {
        self.position > if self.boot == progress.boot { progress.position } else { progress.start }
    }
}

impl Witness {
    pub fn new(nodes: usize) -> Witness {
        Witness(vec![Sighting::default(); nodes])
    }

    pub fn sighting(&self, node: NodeId) -> Sighting {
        self.0[node as usize]
    }

    /// Records that a replica has had this life, so that no earlier one counts again.
    pub fn learn(&mut self, node: NodeId, life: u64) {
        if life > self.0[node as usize].life {
            self.0[node as usize] = Sighting { life, ..Sighting::default() };
        }
    }

    /// Whether to believe the packet. If not, it is a late one from an earlier process, or its sender has been rolled
    /// back; and the sighting is kept as evidence. A life that has not been learnt is believed, and not recorded.
    pub fn observe(&mut self, node: NodeId, life: u64, progress: &Progress) -> bool {
        let known = &mut self.0[node as usize];
        if life != known.life {
            return life > known.life;
        } else if known.boot == progress.boot {
            known.position = known.position.max(progress.position);
        } else if known.is_beyond(progress) {
            return false;
        } else {
            (known.boot, known.position) = (progress.boot, progress.position);
        }
        true
    }
}
