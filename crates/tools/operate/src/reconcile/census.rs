//! Asks every group which versions its workflows have. This, and never a listing, shows that a version has none left.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use becalm_node::{Correction, END_OF_EXPORT, Finding, Version};

use super::listings::PAGES_AT_ONCE;
use crate::admin::Admin;
use crate::workflows::BETWEEN_LOOKS;

impl Admin<'_> {
    /// The version of every workflow that had begun before this call, and has not ended. It fails unless every group has answered
    /// within `patience`. A leader keeps what it has counted so far, so the next call goes on from there.
    pub fn workflow_versions(&self, patience: Duration) -> Result<BTreeSet<Version>> {
        let deadline = Instant::now() + patience;
        loop {
            match self.count_workflows(deadline) {
                Err(_) if Instant::now() < deadline => std::thread::sleep(BETWEEN_LOOKS),
                counted => return counted.context("the workflows cannot be counted"),
            }
        }
    }

    fn count_workflows(&self, deadline: Instant) -> Result<BTreeSet<Version>> {
        let (answers, mut roles) = (self.ask_all(), BTreeMap::new());
        let replicas = self.cluster.nodes.iter().zip(&answers).zip(0..);
        for ((node, answer), id) in replicas.filter(|((node, _), _)| node.keeps_data() && !node.is_retired) {
            let found = roles.entry(&node.role).or_insert(None);
            if let (Ok(status), None | Some((_, false))) = (answer, *found) {
                *found = Some((id, status.groups > 0));
            }
        }
        let (mut left, start) = (Vec::new(), |part| part * END_OF_EXPORT / PAGES_AT_ONCE);
        for (role, found) in roles {
            let (replica, has_groups) = found.with_context(|| format!("no `{role}` answers: see `becalm status`"))?;
            left.extend((0..PAGES_AT_ONCE).filter(|_| has_groups).map(|part| (replica, start(part)..start(part + 1))));
        }
        let mut versions = BTreeSet::new();
        while !left.is_empty() {
            ensure!(Instant::now() < deadline, "some leaders are still counting: try again");
            let asks = left.iter().cloned().map(|(replica, hashes)| Correction::CountWorkflows { replica, hashes });
            let patience = deadline.saturating_duration_since(Instant::now());
            self.correct_within(patience, &[], &Vec::from_iter(asks), |index, finding| {
                let Finding::Workflows { counts, end } = finding else { bail!("a node has not counted: {finding:?}") };
                if let Some(counts) = counts {
                    versions.extend(counts.into_iter().map(|(version, _)| version));
                    left[index].1.start = end;
                }
                Ok(())
            })?;
            left.retain(|(_, hashes)| !hashes.is_empty());
        }
        Ok(versions)
    }
}
