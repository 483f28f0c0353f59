//! Whether a new member catches up while its leader stays busy.
//!
//! Any member catches up once the load is over, and how long it may take before then depends on the seed. So what is
//! judged is wasted work: a snapshot from which the member cannot go on by the log, because the leader has dropped it.

use std::collections::BTreeMap;

use becalm_node::{Layout, NodeId};

use super::World;
use crate::Violation;

/// One snapshot may be wasted on a change of leader or of members.
const MOST_SNAPSHOTS: usize = 2;

pub struct Replacement {
    node: NodeId,
    /// The groups in which the node has applied no entry yet, by index.
    behind: BTreeMap<u8, Snapshots>,
}

#[derive(Default)]
struct Snapshots {
    count: usize,
    /// The index of the latest.
    applied: u64,
}

impl Replacement {
    pub fn of(layout: &Layout, node: NodeId) -> Option<Replacement> {
        let groups = layout.groups(layout.shard_and_index(node)?.0);
        Some(Replacement { node, behind: groups.map(|(group, _)| (group.index, Snapshots::default())).collect() })
    }
}

impl World<'_> {
    pub(super) fn watch_replacement(&mut self) -> Result<(), Violation> {
        let Some(new) = &mut self.replacement else { return Ok(()) };
        let Some(node) = &self.machines[new.node as usize].node else { return Ok(()) };
        new.behind.retain(|&group, _| !node.has_applied_an_entry(group));
        for (&group, snapshots) in &mut new.behind {
            if let Some((applied, _)) = node.group_digest(group).filter(|it| it.0 > snapshots.applied) {
                *snapshots = Snapshots { count: snapshots.count + 1, applied };
            }
            if snapshots.count > MOST_SNAPSHOTS {
                let (node, count) = (new.node, snapshots.count);
                let evidence = format!("node {node} has had {count} snapshots of group {group}, and no entry");
                return Err(Violation::new("a new member catches up under load", evidence));
            }
        }
        if new.behind.is_empty() {
            self.counts.add("world: a new member caught up under load", 1);
            self.replacement = None;
        }
        Ok(())
    }
}
