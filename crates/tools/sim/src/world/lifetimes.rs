//! The end of a run with short lifetimes: they all pass, and then nothing that expires may be left in any replica.

use becalm_node::{Bytes, Micros, Outcome, SECOND, TableId};

use super::World;
use crate::Violation;

impl World<'_> {
    pub fn now(&self) -> Micros {
        self.now
    }

    /// Waits for that, and then reads each key again.
    pub fn outlive(&mut self, keys: &[(TableId, Bytes)]) -> Result<Vec<Outcome>, Violation> {
        self.wait("what is due expires", 150 * SECOND, |world| {
            let left = |node| Some((node, world.machines[node as usize].node.as_ref()?.first_expiring_key()?));
            world.nodes().find_map(left).map(|(node, key)| format!("node {node} still stores {key:?}"))
        })?;
        self.inspect(keys)
    }
}
