//! Deals with what earlier releases have left, and no program reaches: the keys of retired states, and old erasures.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use anyhow::{Context, Result};
use becalm_cluster::Node;
use becalm_node::{Correction, Finding, NodeId, TableId};

use crate::admin::Admin;

/// The pause while a replica's disk is behind.
const PAUSE: Duration = Duration::from_millis(50);

impl Admin<'_> {
    /// Deletes a retired state from every replica. Gives how many keys it has found, each at one replica or in one group.
    pub fn delete_retired(&self, table: TableId) -> Result<u64> {
        let of_lattices = self.with_each(|node| match node.keeps_data() && !node.is_retired {
            true => self.delete_lattice_keys(node, table).with_context(|| format!("cannot tell `{}`", node.name)),
            false => Ok(0),
        });
        let of_lattices = of_lattices.into_iter().sum::<Result<u64>>()?;
        Ok(of_lattices + self.sweep_groups(|replica, hashes| Correction::DeleteRetired { table, replica, hashes })?)
    }

    fn delete_lattice_keys(&self, replica: &Node, table: TableId) -> Result<u64> {
        let (mut total, mut next) = (0, Some(0));
        while let Some(from) = next {
            let answer = self.send(replica, "POST", "/delete-retired", &serde_json::to_vec(&(table, from))?)?;
            let (count, end): (u64, Option<u64>) = serde_json::from_slice(&answer)?;
            if end == next {
                std::thread::sleep(PAUSE);
            }
            (total, next) = (total + count, end);
        }
        Ok(total)
    }

    /// How many keys were erased before disk format 24, and have been neither erased again nor spared.
    pub fn old_erasures(&self) -> Result<u64> {
        let mut count = 0;
        self.each_page_of_keys(|page| count += page.old_erasures)?;
        Ok(count)
    }

    /// Gives how many there were.
    pub fn spare_old_erasures(&self) -> Result<u64> {
        self.sweep_groups(|replica, hashes| Correction::SpareOldErasures { replica, hashes })
    }

    /// Sweeps each role that has groups, which is named by one of its replicas. Gives how many keys were changed.
    fn sweep_groups(&self, ask: impl Fn(NodeId, Range<u64>) -> Correction) -> Result<u64> {
        let (answers, mut roles, mut total) = (self.ask_all(), BTreeMap::new(), 0);
        let replicas = self.cluster.nodes.iter().zip(answers).zip(0..);
        for ((node, answer), id) in replicas.filter(|((node, _), _)| node.keeps_data() && !node.is_retired) {
            let status = answer.map_err(|it| anyhow::anyhow!("`{}` does not answer: {it}", node.name))?;
            roles.extend((status.groups > 0).then_some((&node.role, id)));
        }
        for replica in roles.into_values() {
            let read = |finding| {
                let Finding::Swept { count, end } = finding else { return None };
                total += count;
                Some(end)
            };
            self.page_through_groups(|hashes| ask(replica, hashes), read)?;
        }
        Ok(total)
    }
}
