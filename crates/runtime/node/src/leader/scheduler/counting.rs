//! Counts a group's workflows by version, as of one moment. Unlike a listing, the count misses none that is being moved.

use super::Scheduler;
use crate::Version;
use crate::leader::Context;
use crate::leader::census::version_of;

/// One request reads about this much of the suspended set's directory, and the journals that it lists.
const PAGE_BYTES: usize = 16 << 10;

impl Scheduler {
    /// Gives `None` until it has been called often enough to read the suspended set.
    pub fn count_by_version(&mut self, cx: &Context) -> Option<Vec<(Version, u64)>> {
        let suspended = &mut self.shared.suspended;
        if let Some(from) = suspended.census.unread() {
            let (found, mut next) = suspended.list(cx, from, PAGE_BYTES);
            let (mut versions, mut bytes, mut last) = (Vec::new(), 0, None);
            for (position, id) in found {
                // Journals can be long. A page can end only between positions.
                if bytes > cx.env.config.tuning.work_per_iteration && last != Some(position) {
                    next = Some(position);
                    break;
                }
                let journal = suspended.journal(cx, id).map(|it| it.bytes).unwrap_or_default();
                versions.extend(version_of(&journal));
                (bytes, last) = (bytes + journal.len(), Some(position));
            }
            suspended.census.add_page(versions, next);
        }
        let mut counts = suspended.census.counts()?.clone();
        for workflow in self.running.values().filter(|it| !it.journal.suspended) {
            *counts.entry(workflow.version).or_default() += 1;
        }
        Some(counts.into_iter().collect())
    }
}
