//! Whether a new member catches up while its leader stays busy.
//!
//! Any member catches up once the load is over, and how long it may take before then depends on the seed. So what is
//! judged is wasted work: a snapshot from which the member cannot go on by the log, because the leader has dropped it.

use becalm_node::NodeId;

use super::World;
use crate::Violation;

/// One snapshot may be wasted on a change of leader or of members.
const MOST_SNAPSHOTS: usize = 2;

pub struct Replacement {
    node: NodeId,
    /// The index of its latest snapshot, and how many it has had.
    applied: u64,
    snapshots: usize,
}

impl Replacement {
    pub fn of(node: NodeId) -> Replacement {
        Replacement { node, applied: 0, snapshots: 0 }
    }
}

impl World<'_> {
    pub(super) fn watch_replacement(&mut self) -> Result<(), Violation> {
        let Some(new) = &mut self.replacement else { return Ok(()) };
        let machine = &self.machines[new.node as usize];
        let Some(status) = machine.status(self.now) else { return Ok(()) };
        if status.counters.iter().any(|(name, count)| name == "consensus_entries" && *count > 0) {
            self.counts.add("world: a new member caught up under load", 1);
            self.replacement = None;
        } else if let Some((applied, _)) = machine.node.as_ref().and_then(|node| node.group_digest(0))
            && applied > new.applied
        {
            (new.applied, new.snapshots) = (applied, new.snapshots + 1);
            if new.snapshots > MOST_SNAPSHOTS {
                let evidence = format!("node {} has had {} snapshots, and no entry", new.node, new.snapshots);
                return Err(Violation::new("a new member catches up under load", evidence));
            }
        }
        Ok(())
    }
}
