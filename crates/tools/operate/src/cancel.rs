//! Ending workflows: cancelling those that have done nothing lasting, and abandoning one whose effects an operator names.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::Node;
use becalm_ir::Program;
use becalm_node::{Abandonment, MAX_GROUPS, Partition, WaitsFor, WorkflowSummary};

use crate::admin::Admin;
use crate::decisions::Fate;
use crate::effects::describe;
use crate::workflows::{ENDING_LIMIT, Listing, look_until};

const ADD_THE_PARTITION: &str = "nothing was cancelled. `becalm workflows --json` gives each one's `partition`: add \
                                 `--partition` with that of the one that you mean";

/// Workflows by their numbers, each with its group's leader.
type Listed<'a> = BTreeMap<u64, (&'a Node, WorkflowSummary)>;

/// Where an operator's numbers are from: the shard that a replica is in, or one partition of that.
#[derive(Clone, Copy)]
pub struct Scope<'a> {
    pub replica: &'a Node,
    pub partition: Option<Partition>,
}

/// What an operator says in order to abandon a workflow. Takes are numbered from 1, as they are listed.
pub struct Verdicts<'a> {
    pub effects_digest: &'a str,
    pub commit: &'a [usize],
    pub release: &'a [usize],
    /// Whether its sealed keys may never be sealed again, if the operator has said.
    pub marks_sealed: Option<bool>,
}

impl<'a> Admin<'a> {
    /// Cancels these workflows of the `scope`, and waits for them to end. None is cancelled unless
    /// all may be. A forgotten take may be only if the operator says that its units `are_unsold`.
    pub fn cancel(&self, scope: Scope, numbers: &[u64], are_unsold: bool, program: Option<&Program>) -> Result<()> {
        let listed = self.find_all(scope, numbers)?;
        listed.values().try_for_each(|(_, summary)| check_cancellable(summary, are_unsold, program))?;
        if scope.partition.is_none() {
            self.check_unique(&listed)?;
            // The one that was meant may have ended since it was listed, and have left its namesake unique.
            let has_merged = self
                .layout(listed.values().next().map_or(scope.replica, |it| it.0))?
                .recuts
                .iter()
                .any(|it| it.sources.len() > 1);
            ensure!(!has_merged, "since a merge, one shard can have a number twice, so {ADD_THE_PARTITION}");
        }
        self.end(listed, None, program)
    }

    /// Abandons this workflow if its effects are the ones named, and waits for it to end.
    pub fn abandon(&self, scope: Scope, number: u64, verdicts: &Verdicts, program: Option<&Program>) -> Result<()> {
        let listed = self.find_all(scope, &[number])?;
        let summary = &listed[&number].1;
        ensure!(!summary.may_be_cancelled, "workflow {number} has changed nothing: cancel it without `--abandon`");
        ensure!(summary.may_be_abandoned, "{}", must_go_on(number));
        ensure!(
            summary.effects_digest.as_deref() == Some(verdicts.effects_digest),
            "those are not the effects that workflow {number} has now, so it is left as it was.{}",
            advice(summary, program)
        );
        let mut judged = [verdicts.commit, verdicts.release].concat();
        judged.sort_unstable();
        let takes = 1..=summary.takes.len();
        ensure!(
            judged.into_iter().eq(takes.clone()),
            "name each take of workflow {number} exactly once, with `--commit` or `--release`, and no other.{}",
            advice(summary, program)
        );
        let commits = takes.map(|take| verdicts.commit.contains(&take)).collect();
        let marks_sealed = marks_sealed(summary, verdicts.marks_sealed, program)?;
        let abandonment = Abandonment { effects_digest: verdicts.effects_digest.to_owned(), commits, marks_sealed };
        self.end(listed, Some(&abandonment), program)
    }

    fn end(&self, listed: Listed, abandonment: Option<&Abandonment>, program: Option<&Program>) -> Result<()> {
        let decisions = listed.into_values().map(|(leader, it)| self.ending(leader, it, abandonment));
        let decisions = decisions.collect::<Result<Vec<_>>>()?;
        let (mut unconfirmed, mut failures) = (Vec::new(), Vec::new());
        for (fate, decision) in self.decide(&decisions, ENDING_LIMIT)?.into_iter().zip(&decisions) {
            match fate {
                Fate::Counted => {}
                Fate::Unconfirmed | Fate::Refused(_) => unconfirmed.push(decision.subject.workflow),
                Fate::Waiting(now) => failures.push(self.why_it_has_not_ended(&now)),
                Fate::Overtaken(now) => failures.push(format!(
                    "workflow {} went on just before your command, and has not been ended.{}",
                    now.workflow,
                    advice(&now, program)
                )),
            }
        }
        if !unconfirmed.is_empty() {
            failures.push(format!(
                "these have ended, but no leader confirms that they were cancelled: {unconfirmed:?}. Each may have gone on \
                 by itself just before, and have made its calls"
            ));
        }
        ensure!(failures.is_empty(), "{}", failures.join("\n"));
        Ok(())
    }

    /// Each shard numbers its own workflows, so with a node of the wrong shard, a number could name another.
    fn check_unique(&self, listed: &Listed) -> Result<()> {
        let Listing { workflows, leaderless } = self.listing().context(ADD_THE_PARTITION)?;
        let mut seen = BTreeMap::new();
        for (leader, WorkflowSummary { workflow: number, .. }) in workflows {
            if listed.contains_key(&number)
                && let Some(first) = seen.insert(number, &leader.name)
            {
                bail!("`{first}` and `{}` both have a workflow {number}, so {ADD_THE_PARTITION}", leader.name);
            }
        }
        match leaderless.first() {
            Some(Node { name, .. }) => {
                bail!("no leader says whether the shard of `{name}` has the same numbers, so {ADD_THE_PARTITION}")
            }
            None => Ok(()),
        }
    }

    fn find_all(&self, scope: Scope, numbers: &[u64]) -> Result<Listed<'a>> {
        let look = || (self.are_all_examined(), self.workflows_among(scope, numbers));
        let has_all = |found: &Listed| numbers.iter().all(|number| found.contains_key(number));
        let listed =
            look_until(look, |(are_examined, it)| it.as_ref().is_ok_and(|it| *are_examined || has_all(it))).1?;
        match numbers.iter().find(|number| !listed.contains_key(number)) {
            Some(number) => bail!("the shard of `{}` has no workflow {number}", scope.replica.name),
            None => Ok(listed),
        }
    }

    /// Those of these workflows that are in flight in the `scope`, each with its group's leader.
    /// Unless all are found, the leader of each group must answer.
    fn workflows_among(&self, scope: Scope, numbers: &[u64]) -> Result<Listed<'a>> {
        let id = self.cluster.node_id(&scope.replica.name)?;
        let (mut found, mut unseen) = (BTreeMap::new(), BTreeSet::from_iter(0..MAX_GROUPS as u8));
        for (node, answer) in self.cluster.nodes.iter().zip(self.ask_all()) {
            let Some(status) = answer.ok().filter(|it| it.leader && it.shard.contains(&id)) else { continue };
            let listed = self.workflows(node, &status.leads)?.into_values();
            add_named(&mut found, node, listed, numbers, scope.partition)?;
            unseen.retain(|group| *group < status.groups && !status.leads.contains(group));
        }
        ensure!(
            unseen.is_empty() || numbers.iter().all(|number| found.contains_key(number)),
            "`{}` is in no shard whose leader answers for each of these workflows",
            scope.replica.name
        );
        Ok(found)
    }
}

/// Adds those of a leader's workflows that are named. A number that two of a shard's have names neither.
fn add_named<L: Copy>(
    found: &mut BTreeMap<u64, (L, WorkflowSummary)>,
    leader: L,
    listed: impl Iterator<Item = WorkflowSummary>,
    numbers: &[u64],
    partition: Option<Partition>,
) -> Result<()> {
    let numbers = BTreeSet::from_iter(numbers);
    for summary in
        listed.filter(|it| numbers.contains(&it.workflow) && partition.is_none_or(|named| named == it.partition))
    {
        let (number, second) = (summary.workflow, summary.partition);
        if let Some((_, first)) = found.insert(number, (leader, summary)).filter(|(_, first)| first.partition != second)
        {
            bail!(
                "since a merge, partitions {} and {second} both have a workflow {number}, so {ADD_THE_PARTITION}",
                first.partition
            );
        }
    }
    Ok(())
}

fn check_cancellable(summary: &WorkflowSummary, are_unsold: bool, program: Option<&Program>) -> Result<()> {
    let number = summary.workflow;
    if summary.may_be_abandoned {
        bail!("workflow {number} has changed something, so nothing was cancelled.{}", advice(summary, program));
    }
    ensure!(summary.may_be_cancelled, "{}", must_go_on(number));
    ensure!(
        summary.units.is_empty() || are_unsold,
        "{number} is a take that a forced recovery has forgotten. Its units may have been sold, and would be sold \
         again, so nothing was cancelled. Count them as sold with `becalm reconcile takes`, or if your own records \
         show that they were not, add `--unsold`"
    );
    Ok(())
}

/// What the operator has `said` of the workflow's sealed keys. Silence reopens them only if no call can have paid for them.
fn marks_sealed(summary: &WorkflowSummary, said: Option<bool>, program: Option<&Program>) -> Result<bool> {
    ensure!(
        said.is_some() || !may_have_paid_for_a_key(summary),
        "say what becomes of the keys that workflow {} has sealed.{}",
        summary.workflow,
        advice(summary, program)
    );
    Ok(said == Some(true))
}

fn may_have_paid_for_a_key(summary: &WorkflowSummary) -> bool {
    !summary.seals.is_empty() && !summary.calls.is_empty()
}

fn must_go_on(number: u64) -> String {
    format!(
        "workflow {number} has made an external call and may yet finish, or is not waiting. If it is at a call and its \
 version is missing, halt that call with `becalm resolve --halt`, and wait for its quiet time"
    )
}

/// Lists the effects and holds of a workflow that may be abandoned, and says how to do that.
fn advice(summary: &WorkflowSummary, program: Option<&Program>) -> String {
    let lines = String::from_iter(describe(summary, program).iter().map(|line| format!("\n  - {line}")));
    let digest = summary.effects_digest.as_deref().unwrap_or_default();
    let verdicts = match summary.takes.len() {
        0 => "",
        _ => {
            ", and `--commit N` or `--release N` for each take N. Commit a take whose units have been passed on or paid \
             for, since released units can be taken again"
        }
    };
    let reopening = match may_have_paid_for_a_key(summary) {
        false => "",
        true => {
            ". Add `--mark-sealed` if its calls stand, so that its keys are never sealed again, or `--reopen` if you have \
             undone them, since another request can then make the same calls for those keys"
        }
    };
    let remedy = match summary.waits_for {
        WaitsFor::Operator => "It will never go on",
        WaitsFor::Program => "It finishes by itself if its version is brought back",
        _ => "It may yet finish by itself",
    };
    format!(
        " It:{lines}\n{remedy}. To end it, undo or accept what it has done, and then run this command for it alone with \
         `--abandon {digest}`{verdicts}{reopening}"
    )
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn a_forgotten_take_is_released_only_if_the_operator_says_that_its_units_are_unsold() {
        let key_in_doubt = json!({
            "workflow": 7, "version": 0, "key": "", "identity": "", "waits_for": "operator", "holds": 1, "units": [],
            "partition": 0, "group": 0,
            "open_takes": [], "suspended": false, "calls": [], "effects": [], "takes": [], "seals": [],
            "may_be_cancelled": true, "may_be_abandoned": false,
        });
        let key_in_doubt: WorkflowSummary = serde_json::from_value(key_in_doubt).unwrap();
        let take = WorkflowSummary { units: vec![("units".into(), "70656e00".into(), 3)], ..key_in_doubt.clone() };

        let refusal = check_cancellable(&take, false, None).unwrap_err().to_string();
        assert!(refusal.contains("becalm reconcile takes") && refusal.contains("--unsold"), "{refusal}");
        check_cancellable(&take, true, None).unwrap();
        check_cancellable(&key_in_doubt, false, None).unwrap();
    }

    #[test]
    fn a_number_that_two_workflows_have_names_one_only_with_its_partition() {
        let summary = |partition: u16| {
            serde_json::from_value::<WorkflowSummary>(json!({
                "workflow": 7, "version": 0, "key": "", "identity": "00", "waits_for": "data", "holds": 0, "units": [],
                "partition": partition, "group": 0, "open_takes": [], "suspended": false, "calls": [], "effects": [],
                "takes": [], "seals": [], "may_be_cancelled": true, "may_be_abandoned": false,
            }))
            .unwrap()
        };
        let named = |partition| {
            let mut found = BTreeMap::new();
            add_named(&mut found, (), [3, 9].map(summary).into_iter(), &[7], partition).map(|()| found[&7].1.partition)
        };
        assert!(named(None).unwrap_err().to_string().contains("`--partition`"));
        assert_eq!([3, 9].map(|partition| named(Some(partition)).unwrap()), [3, 9]);
    }

    #[test]
    fn a_key_for_which_a_call_was_made_is_reopened_only_if_the_operator_says_so() {
        let paid = json!({
            "workflow": 7, "version": 0, "key": "", "identity": "00", "waits_for": "operator", "holds": 1, "units": [],
            "partition": 0, "group": 0,
            "open_takes": [], "suspended": false, "calls": ["k"], "effects": [], "takes": [],
            "seals": [{"state": "lines", "keys": [], "more": 1}], "may_be_cancelled": false, "may_be_abandoned": true,
        });
        let paid: WorkflowSummary = serde_json::from_value(paid).unwrap();
        assert!(marks_sealed(&paid, None, None).unwrap_err().to_string().contains("`--mark-sealed`"));
        assert_eq!([true, false].map(|said| marks_sealed(&paid, Some(said), None).unwrap()), [true, false]);
        assert!(!marks_sealed(&WorkflowSummary { calls: Vec::new(), ..paid }, None, None).unwrap());
    }
}
