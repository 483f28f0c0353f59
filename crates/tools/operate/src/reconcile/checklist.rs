//! Which reconciliations a held shard still lacks. Each leaves a receipt in the shard, under the founding that holds it.

use std::collections::BTreeSet;
use std::time::Instant;

use anyhow::{Result, bail, ensure};
use becalm_node::{Checklist, ChecklistChange, Correction, Finding, Reconciliation};

use super::old_cluster::{OLD_CLUSTER, still_answers};
use super::{HeldShard, TIME_LIMIT};
use crate::admin::Admin;
use crate::workflows::BETWEEN_LOOKS;

/// The nodes count a quiet time some seconds longer than an operator's watch does, to allow for their clocks.
const MOST_SECONDS_AWAITED: u64 = 5;

/// A reconciliation that the program needs wherever a shard of this role is held.
pub struct Needed {
    /// Without one, no receipt shows that it is done, so it must be waived.
    pub reconciliation: Option<Reconciliation>,
    /// If this is empty, it is needed wherever any shard is held.
    pub role: String,
    /// The name by which it is waived.
    pub name: String,
    /// What it is, and how it is done.
    pub advice: String,
    /// It is needed only of a shard that has this receipt.
    pub only_after: Option<Reconciliation>,
    /// What its waiver allows, if no node could ever notice that.
    pub risk: Option<String>,
}

/// Something that `resume` refuses without, unless it is waived by this name.
pub struct Omission {
    pub name: String,
    pub words: String,
    risk: Option<String>,
}

impl Admin<'_> {
    /// Makes the change in each of these shards that has a checklist, and gives those.
    pub fn checklists<'h>(
        &self,
        held: &'h [HeldShard],
        change: Option<ChecklistChange>,
    ) -> Result<Vec<(&'h HeldShard, Checklist)>> {
        let (shards, mut lists) = (Vec::from_iter(held.iter().filter(|shard| shard.has_groups)), Vec::new());
        let changes = Vec::from_iter(shards.iter().map(|it| Correction::Checklist { replica: it.replicas[0], change }));
        self.correct(held, &changes, |index, finding| {
            let Finding::Checklist(Some(list)) = finding else {
                let names = self.names(&shards[index].replicas);
                bail!("the shard of {names} has just been resumed, or recovered again: see `becalm reconcile list`")
            };
            lists.push((shards[index], list));
            Ok(())
        })?;
        Ok(lists)
    }

    /// Gives the seconds that are left of the quiet time since the recovery, unless they are so few that it waits for them.
    pub fn await_end_of_quiet_time(&self) -> Option<u64> {
        let deadline = Instant::now() + TIME_LIMIT;
        loop {
            match self.quiet_seconds_left() {
                0 => return None,
                left if left > MOST_SECONDS_AWAITED || Instant::now() >= deadline => return Some(left),
                _ => std::thread::sleep(BETWEEN_LOOKS),
            }
        }
    }

    pub fn omissions(&self, held: &[HeldShard], needed: &[Needed]) -> Result<Vec<Omission>> {
        // A drill can sell and charge nothing, but it would serve what has been erased since its backup.
        let is_drill = held.iter().all(|shard| shard.is_drill);
        let is_an_erasure = |it: &Needed| matches!(it.reconciliation, Some(Reconciliation::Erasures(_)));
        let needed = Vec::from_iter(needed.iter().filter(|it| !is_drill || is_an_erasure(it)));
        if held.is_empty() || is_drill && needed.is_empty() {
            return Ok(Vec::new());
        }
        let (old_nodes, lists) = (self.look_for_old_cluster(held)?, self.checklists(held, None)?);
        let has_answered = || {
            format!(
                "The cluster that was backed up has answered since the restore. Begin again at `becalm reconcile calls`, \
                 which waits for its last calls, or give `--waive {OLD_CLUSTER}`."
            )
        };
        let old = old_nodes.first().map(|address| still_answers(address));
        let old = old.or_else(|| lists.iter().any(|(_, list)| list.has_met_old_cluster).then(has_answered));
        let is_undone = |it: &&Needed| {
            let has_role = |shard: &HeldShard| self.cluster.nodes[shard.replicas[0] as usize].has_role(&it.role);
            let lacks = |receipt, done: &BTreeSet<_>| {
                !done.contains(&receipt) && it.only_after.is_none_or(|it| done.contains(&it))
            };
            // A shard with no group keeps no receipt, so those of the other held shards count for it.
            let is_undone_at = |shard: &HeldShard| {
                let mut lists =
                    lists.iter().filter(|it| !shard.has_groups || it.0.replicas == shard.replicas).peekable();
                it.reconciliation
                    .is_none_or(|it| lists.peek().is_none() || lists.any(|(_, list)| lacks(it, &list.done)))
            };
            held.iter().any(|shard| (it.role.is_empty() || has_role(shard)) && is_undone_at(shard))
        };
        let mut undone =
            Vec::from_iter(needed.into_iter().filter(is_undone).map(|Needed { name, advice, risk, .. }| Omission {
                name: name.clone(),
                words: format!(
                    "{advice}{}.{}",
                    if advice.contains("--waive") { String::new() } else { format!(", or give `--waive {name}`") },
                    risk.as_ref().map_or(String::new(), |it| format!(" {it}"))
                ),
                risk: risk.clone(),
            }));
        undone.dedup_by(|one, other| one.name == other.name);
        Ok(old
            .map(|words| Omission { name: OLD_CLUSTER.into(), words, risk: None })
            .into_iter()
            .chain(undone)
            .collect())
    }

    pub(super) fn refuse_omissions(&self, held: &[HeldShard], needed: &[Needed], waived: &[String]) -> Result<()> {
        let mut names = Vec::from_iter(needed.iter().map(|it| &*it.name).chain([OLD_CLUSTER]));
        names.dedup();
        if let Some(unknown) = waived.iter().find(|it| !names.contains(&it.as_str())) {
            bail!("nothing was resumed, since there is no {unknown:?} to waive. There are {}", names.join(", "));
        }
        let (accepted, left): (Vec<_>, Vec<_>) =
            self.omissions(held, needed)?.into_iter().partition(|it| waived.contains(&it.name));
        ensure!(
            left.is_empty(),
            "nothing was resumed, since what the cluster has forgotten could happen a second time:{}",
            String::from_iter(left.iter().map(|it| format!("\n  {}", it.words)))
        );
        for (name, risk) in accepted.iter().filter_map(|it| Some((&it.name, it.risk.as_ref()?))) {
            eprintln!("warning: you have waived `{name}`. {risk}");
        }
        Ok(())
    }
}
