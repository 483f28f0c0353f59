//! Keeps a leader's findings for its successor.
//!
//! Keys in doubt and forgotten takes lie in other shards, and a leader learns of them when those speak. A new leader would
//! seem well until they do, or for as long as they are cut off. So the group stores enough of both to go on reporting them.
//! A key that was reopened just before its leader died is listed again, and reopening it again changes nothing.

use crate::Partition;
use crate::leader::Context;
use crate::leader::scheduler::Scheduler;
use crate::storage::key::Key;
use crate::stored::{Findings, Name};

/// The keys in doubt that are stored end with the one that passes this size. Their replicas report the others again.
const MOST_KEY_BYTES: usize = 4 << 10;

pub struct StoredFindings {
    key: Key,
    last: Findings,
}

impl StoredFindings {
    pub fn read(cx: &Context, first_partition: Partition) -> StoredFindings {
        let key = Name::Findings(first_partition).key(cx.disk, 0);
        StoredFindings { last: cx.proposer.read_once(cx.disk, &key).unwrap_or_default(), key }
    }
}

impl Scheduler {
    pub(in crate::leader::scheduler) fn inherit_findings(&mut self) {
        let Findings { keys_in_doubt, audited } = &self.findings.last;
        self.thaws.in_doubt.extend(keys_in_doubt.iter().map(|(token, table, key)| (*token, (*table, key.clone()))));
        audited.clone().into_iter().for_each(|group| self.audit(group));
    }

    pub(in crate::leader::scheduler) fn store_findings(&mut self, cx: &mut Context) {
        let mut bytes = 0;
        let first_keys = self.thaws.in_doubt.iter().take_while(|(_, (_, key))| {
            let has_room = bytes < MOST_KEY_BYTES;
            bytes += size_of::<u64>() + key.len();
            has_room
        });
        let keys_in_doubt = first_keys.map(|(token, (table, key))| (*token, *table, key.clone())).collect();
        let findings = Findings { keys_in_doubt, audited: self.forgotten_takes.audited() };
        if findings == self.findings.last {
            return;
        }
        match findings == Findings::default() {
            true => cx.proposer.remove(self.findings.key.clone()),
            false => cx.proposer.put(self.findings.key.clone(), &findings),
        }
        self.findings.last = findings;
    }
}
