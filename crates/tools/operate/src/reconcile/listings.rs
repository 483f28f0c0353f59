//! Reads what a cluster stores, a page at a time, so that a command can compare an operator's file with it.

use std::ops::Range;
use std::sync::Mutex;

use anyhow::{Context, Result, bail, ensure};
use becalm_node::{Correction, END_OF_EXPORT, Finding, Increment, KeyPage, NodeId, TableId};

use crate::admin::{Admin, at_once};
use crate::founding;

/// So many pages of increments are asked for at once, since each waits for a commit.
const PAGES_AT_ONCE: u64 = 16;

impl Admin<'_> {
    /// Gives `visit` each committed increment of a state, or only those of its held counters.
    pub fn each_increment(&self, table: TableId, only_held: bool, mut visit: impl FnMut(Increment)) -> Result<()> {
        let start = |part| part * END_OF_EXPORT / PAGES_AT_ONCE;
        let mut left = Vec::from_iter((0..PAGES_AT_ONCE).map(|part| start(part)..start(part + 1)));
        while !left.is_empty() {
            let ask = |hashes: &Range<u64>| Correction::ListIncrements { table, hashes: hashes.clone(), only_held };
            self.correct(&[], &Vec::from_iter(left.iter().map(ask)), |index, finding| {
                let Finding::Increments { stored, end } = finding else {
                    bail!("a node has not listed its increments: {finding:?}")
                };
                ensure!(end > left[index].start, "a node has listed the wrong increments");
                stored.into_iter().for_each(&mut visit);
                left[index].start = end;
                Ok(())
            })?;
            left.retain(|hashes| !hashes.is_empty());
        }
        Ok(())
    }

    /// Gives `visit` the keys of one replica of each shard, in any order. If a replica fails, the next goes on from its page.
    pub fn each_page_of_keys(&self, visit: impl FnMut(KeyPage) + Send) -> Result<()> {
        let (answers, visit) = (self.ask_all(), Mutex::new(visit));
        let read = |shard: &&[NodeId]| {
            let (mut next, mut replicas) =
                (Some(0), shard.iter().map(|&id| &self.cluster.nodes[id as usize]).peekable());
            while let Some(from) = next {
                let replica = replicas.peek().with_context(|| {
                    format!("no replica of the shard of {} lists its keys: see `becalm status`", self.names(shard))
                })?;
                match self.get::<KeyPage>(replica, &format!("/keys?from={from}")) {
                    Ok(page) if page.next.is_none_or(|end| end > from) => {
                        next = page.next;
                        visit.lock().expect("no visit panics")(page);
                    }
                    _ => _ = replicas.next(),
                }
            }
            Ok(())
        };
        at_once(&Vec::from_iter(founding::shards(&answers)), read).into_iter().collect()
    }
}
