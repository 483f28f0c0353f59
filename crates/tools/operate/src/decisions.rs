//! Takes an operator's decisions to whichever replicas lead, until each has counted or cannot.
//!
//! A leader keeps a decision only in memory until every replica has logged the halt. So each later term is told again. That is
//! harmless, since the workflow is halted, and the decision names the call or the effects that it is about.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use becalm_cluster::Node;
use becalm_node::{Abandonment, NodeId, ResolveRefusal, Status, Term, WaitsFor, WorkflowSummary};
use serde_json::{Value, json};

use crate::admin::{Admin, at_once};
use crate::workflows::{BETWEEN_LOOKS, is_stuck_at};

/// After so many leaders, a further one does not lengthen the wait.
const MOST_LEADERS: usize = 10;
const IF_INTERRUPTED: &str = "your decision may not have taken effect. When `becalm status --ready` passes, repeat it for \
                              whatever `becalm workflows` still lists, but ask the service again before a `resolve`. \
                              This command was interrupted";

pub(crate) struct Decision {
    /// Any replica of the workflow's shard.
    replica: NodeId,
    /// The workflow, as it was listed when this was decided.
    pub subject: WorkflowSummary,
    command: Value,
}

#[derive(Clone)]
pub(crate) enum Fate {
    Counted,
    Refused(ResolveRefusal),
    /// The wait has ended, but not by this decision.
    Unconfirmed,
    /// The workflow has gone on to this, or another command has withdrawn the decision.
    Overtaken(Box<WorkflowSummary>),
    /// The time has run out, and the workflow is listed so.
    Waiting(Box<WorkflowSummary>),
}

#[derive(Clone, Default)]
struct Progress {
    /// The terms of the leaders that have been told.
    told: Vec<Term>,
    fate: Option<Fate>,
}

impl Decision {
    fn idempotency_key(&self) -> Option<&str> {
        self.command["idempotency_key"].as_str()
    }

    /// An answer from before the end of the quiet time must be refused, and a later copy of it might not be.
    fn is_premature(&self) -> bool {
        self.idempotency_key().is_some() && self.subject.stuck_call.as_ref().is_some_and(|it| it.may_be_in_flight)
    }

    /// The list also has keys in doubt and forgotten takes, which only an operator ends.
    fn is_for_a_workflow(&self) -> bool {
        self.subject.waits_for != WaitsFor::Operator || !self.subject.identity.is_empty()
    }
}

impl Progress {
    fn is_open(&self) -> bool {
        matches!(self.fate, None | Some(Fate::Waiting(_)))
    }
}

impl Admin<'_> {
    /// The decision to give a listed workflow's stuck call this status and body.
    pub(crate) fn answering(
        &self,
        at: &Node,
        subject: WorkflowSummary,
        (status, body): (u16, &str),
    ) -> Result<Decision> {
        let key =
            subject.stuck_call.as_ref().map(|call| call.idempotency_key.clone()).context("it has no stuck call")?;
        self.decision(at, subject, json!({ "idempotency_key": key, "status": status, "body": body }))
    }

    /// The decision to end something that is listed. If that is a forgotten take, the operator must have called it unsold.
    pub(crate) fn ending(&self, at: &Node, subject: WorkflowSummary, how: Option<&Abandonment>) -> Result<Decision> {
        let command = json!({ "abandonment": how, "unsold": !subject.units.is_empty() });
        self.decision(at, subject, command)
    }

    fn decision(&self, at: &Node, subject: WorkflowSummary, mut command: Value) -> Result<Decision> {
        command["workflow"] = subject.workflow.into();
        command["group"] = subject.group.into();
        command["partition"] = subject.partition.into();
        Ok(Decision { replica: self.cluster.node_id(&at.name)?, subject, command })
    }

    /// Gives each decision's fate. It gives up once nothing has moved for as long as its `patience`.
    pub(crate) fn decide(&self, decisions: &[Decision], patience: Duration) -> Result<Vec<Fate>> {
        let (mut all, mut moved_at) = (vec![Progress::default(); decisions.len()], Instant::now());
        while all.iter().any(Progress::is_open) {
            let (is_last_look, answers) = (moved_at.elapsed() >= patience, self.ask_all());
            let (mut by_leader, mut failure, mut has_moved) = (BTreeMap::<_, Vec<_>>::new(), None, false);
            for (index, Decision { replica, subject, .. }) in
                decisions.iter().enumerate().filter(|it| all[it.0].is_open())
            {
                let leads = |it: &Status| it.shard.contains(replica) && it.leads.contains(&subject.group);
                let leaders = answers.iter().enumerate().filter_map(|(id, it)| Some((id, it.as_ref().ok()?)));
                match leaders.filter(|it| leads(it.1)).max_by_key(|it| term(it.1, subject.group)) {
                    Some((leader, _)) => by_leader.entry(leader).or_default().push(index),
                    None => failure = Some(anyhow!("the group of workflow {} has no leader", subject.workflow)),
                }
            }
            let by_leader = Vec::from_iter(by_leader);
            let visit = |(leader, indexes): &(usize, Vec<usize>)| {
                self.visit(&self.cluster.nodes[*leader], indexes.iter().map(|&it| (&decisions[it], all[it].clone())))
            };
            for (visited, (_, indexes)) in at_once(&by_leader, visit).into_iter().zip(&by_leader) {
                let visited = match visited {
                    Err(error) if indexes.iter().any(|&it| decisions[it].is_premature()) => {
                        return Err(error.context(IF_INTERRUPTED));
                    }
                    visited => visited.map_err(|error| failure = Some(error)).unwrap_or_default(),
                };
                for (now, &index) in visited.into_iter().zip(indexes) {
                    has_moved |= !now.is_open() || (all[index].told.len() + 1..=MOST_LEADERS).contains(&now.told.len());
                    all[index] = now;
                }
            }
            if has_moved {
                moved_at = Instant::now();
            } else if is_last_look {
                failure.map_or(Ok(()), Err).context(IF_INTERRUPTED)?;
                break;
            } else {
                std::thread::sleep(BETWEEN_LOOKS);
            }
        }
        let fates = all.into_iter().map(|it| it.fate.context("a new leader has yet to examine its workflows"));
        fates.collect::<Result<_>>().context(IF_INTERRUPTED)
    }

    /// Takes each of these decisions one step further at their leader.
    fn visit<'d>(&self, leader: &Node, open: impl Iterator<Item = (&'d Decision, Progress)>) -> Result<Vec<Progress>> {
        let before = self.ask(leader)?;
        let (listed, after) = (self.workflows_twice(leader, &before.leads)?, self.ask(leader)?);
        let step = |(decision, Progress { mut told, .. }): (&Decision, Progress)| {
            let (WorkflowSummary { workflow, partition, group, .. }, command) =
                (&decision.subject, decision.command.to_string());
            let is_same_term = before.leads.contains(group) && term(&before, *group) == term(&after, *group);
            ensure!(is_same_term, "`{}` has just lost the lead of a group", leader.name);
            let (is_told, key) = (told.last() == Some(&term(&before, *group)), decision.idempotency_key());
            let Some(now) =
                listed.get(&(*workflow, *partition)).filter(|it| key.is_none_or(|key| is_stuck_at(it, key)))
            else {
                let is_gone = is_told || !before.workflows_unexamined;
                let has_counted = if decision.is_for_a_workflow() { self.confirms(leader, &command)? } else { is_gone };
                return Ok(Progress {
                    told,
                    fate: if has_counted { Some(Fate::Counted) } else { is_gone.then_some(Fate::Unconfirmed) },
                });
            };
            let is_overtaken = match key {
                Some(_) => is_told && now.decision_waits_for.is_none(),
                None => now.may_be_abandoned && now.effects_digest != decision.subject.effects_digest,
            };
            let mut fate = if is_overtaken { Fate::Overtaken } else { Fate::Waiting }(now.clone().into());
            if !is_told && !is_overtaken {
                match key {
                    Some(_) => fate = self.propose(leader, &command)?.map_or(fate, Fate::Refused),
                    None => self.tell(leader, "/cancel", &command)?,
                }
                told.push(term(&before, *group));
            }
            Ok(Progress { told, fate: Some(fate) })
        };
        open.map(step).collect()
    }
}

/// A leader's log ends in its own term.
fn term(leader: &Status, group: u8) -> Term {
    leader.log_ends[usize::from(group)].0
}
