//! What must be finished before a counter is lowered, and before a held shard is resumed.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use becalm_node::{Correction, Finding, NodeId, OpenTake, Partition, WaitsFor, WorkflowSummary};

use super::{HeldShard, held_shards};
use crate::admin::{Admin, Answer, TIMEOUT};
use crate::status::{Report, await_roll_call};

/// How long to wait for what passes by itself.
const PATIENCE: Duration = Duration::from_secs(15);
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);

pub struct Obstacles {
    pub held: Vec<HeldShard>,
    pub all: Vec<Obstacle>,
}

pub enum Obstacle {
    NotReady,
    /// A problem that passes by itself, by its title.
    Passing(&'static str),
    /// Reserved places have yet to become facts. That needs their keys to be open, which may need a shard to be resumed.
    UnpromotedReservations(&'static str),
    /// So many takes of this leader's hold units, and have no workflow.
    ForgottenTakes {
        leader: String,
        count: usize,
    },
    /// So many of this leader's counters may still have units that are sold, since they were not lowered as was asked.
    RefusedCounts {
        leader: String,
        count: u64,
    },
    /// The workflow holds a take that its counter has forgotten. Its commit would take nothing from the counter.
    UncountedTake {
        leader: String,
        workflow: u64,
        waits_for: WaitsFor,
    },
    /// The workflow may commit a take of a held counter at any moment. A count from before that would put its units on sale.
    SaleUnderWay {
        leader: String,
        workflow: u64,
        waits_for: WaitsFor,
    },
    /// The workflow is from before the recovery, and a count may have the change that it is making.
    ChangeUnderWay {
        leader: String,
        workflow: u64,
    },
}

/// What an operator accepts, because it cannot end until a held shard is resumed.
#[derive(Clone, Copy)]
pub struct Waivers {
    /// The units of all open takes have been counted as sold.
    pub open_takes: bool,
    pub unpromoted_reservations: bool,
}

impl Display for Obstacle {
    fn fmt(&self, out: &mut Formatter) -> std::fmt::Result {
        match self {
            Obstacle::NotReady => {
                write!(out, "Every replica must be ready, and every group have a leader: see `becalm status --ready`.")
            }
            Obstacle::Passing(title) => write!(out, "{title}: wait, and see `becalm status`."),
            Obstacle::UnpromotedReservations(title) => write!(
                out,
                "{title}: wait, or end the workflows that keep their keys frozen, or else see `--keys-stay-frozen`."
            ),
            Obstacle::ForgottenTakes { leader, count } => {
                write!(out, "{leader} lists takes that have no workflow ({count}): run `becalm reconcile takes`.")
            }
            Obstacle::RefusedCounts { leader, count } => write!(
                out,
                "{leader} has counters for which `becalm reconcile lower` last said `changed` or `too_many_held` ({count}): \
                 do what it said, until it succeeds."
            ),
            Obstacle::UncountedTake { leader, workflow, waits_for } => {
                let advice = advice(*waits_for);
                write!(out, "Workflow {workflow} at {leader} holds a take that its counter has forgotten: {advice}.")
            }
            Obstacle::ChangeUnderWay { leader, workflow } => {
                write!(out, "Workflow {workflow} at {leader} is changing a counter: wait, and see `becalm status`.")
            }
            Obstacle::SaleUnderWay { leader, workflow, waits_for } => {
                let advice = advice(*waits_for);
                write!(out, "Workflow {workflow} at {leader} may yet sell units of a held counter: {advice}.")
            }
        }
    }
}

fn advice(waits_for: WaitsFor) -> &'static str {
    match waits_for {
        WaitsFor::Call => "let its call finish, or `becalm resolve` it",
        _ => "let it finish, or `becalm cancel` it, or else see `--open-takes-are-sold`",
    }
}

impl Obstacles {
    pub fn but_for(mut self, waivers: Waivers) -> Obstacles {
        self.all.retain(|it| match it {
            Obstacle::UncountedTake { .. } | Obstacle::SaleUnderWay { .. } | Obstacle::ChangeUnderWay { .. } => {
                !waivers.open_takes
            }
            Obstacle::UnpromotedReservations(_) => !waivers.unpromoted_reservations,
            Obstacle::NotReady
            | Obstacle::Passing(_)
            | Obstacle::ForgottenTakes { .. }
            | Obstacle::RefusedCounts { .. } => true,
        });
        self
    }

    /// Fails if there are any, and says this `consequence`.
    pub fn refuse(&self, consequence: &str) -> Result<()> {
        ensure!(
            self.all.is_empty(),
            "{consequence}. {} `becalm reconcile list` shows all that must be finished first ({})",
            self.all[0],
            self.all.len()
        );
        Ok(())
    }
}

impl Admin<'_> {
    pub fn obstacles(&self) -> Result<Obstacles> {
        let deadline = Instant::now() + PATIENCE;
        let (answers, mut all) = loop {
            let answers = await_roll_call(self, TIMEOUT);
            let passing = self.passing_obstacles(&answers);
            if passing.is_empty() || Instant::now() >= deadline {
                break (answers, passing);
            }
            std::thread::sleep(BETWEEN_LOOKS);
        };
        let held = held_shards(&answers);
        if held.is_empty() {
            return Ok(Obstacles { held, all });
        }
        let can_list = all.iter().all(|it| matches!(it, Obstacle::UnpromotedReservations(_)));
        for (leader, status) in
            self.cluster.nodes.iter().zip(&answers).filter_map(|it| Some((it.0, it.1.as_ref().ok()?)))
        {
            let (leader, count) = (&leader.name, status.forgotten_takes.len());
            // These come first, since a leader with more than it can list has not examined all until they are settled.
            all.splice(..0, (count > 0).then(|| Obstacle::ForgottenTakes { leader: leader.clone(), count }));
            let count = status.refused_counts;
            all.extend((count > 0).then(|| Obstacle::RefusedCounts { leader: leader.clone(), count }));
        }
        if can_list {
            let is_final = |found: &Vec<_>| !found.iter().any(|it| matches!(it, Obstacle::ChangeUnderWay { .. }));
            // A recovered shard's founder hands its groups back just now, which spoils a listing.
            all.extend(loop {
                match self.workflows_in_the_way(&held) {
                    found if found.as_ref().is_ok_and(is_final) || Instant::now() >= deadline => break found?,
                    _ => std::thread::sleep(BETWEEN_LOOKS),
                }
            });
        }
        Ok(Obstacles { held, all })
    }

    fn passing_obstacles(&self, answers: &[Answer]) -> Vec<Obstacle> {
        let report = Report::new(self.cluster, answers, None, None);
        // Gateways do not count, since an operator may well have stopped them.
        let is_replica = |id: usize| self.cluster.nodes.get(id).is_some_and(|node| node.keeps_data());
        let is_ready = |id: usize| {
            answers[id].as_ref().is_ok_and(|it| it.ready && !it.unheard.iter().any(|&other| is_replica(other as usize)))
        };
        let is_ready = (0..answers.len()).filter(|&id| is_replica(id)).all(is_ready)
            && report.shards.iter().all(|shard| !shard.leaders.contains(&None));
        let passing = report.problems.iter().filter_map(|it| match it.name {
            "workflows_unexamined" => Some(Obstacle::Passing(it.title)),
            "unpromoted_reservations" => Some(Obstacle::UnpromotedReservations(it.title)),
            _ => None,
        });
        let is_auditing = answers.iter().flatten().any(|it| it.held.is_some() && it.audit_unfinished);
        let audit =
            is_auditing.then_some(Obstacle::Passing("Some replica has yet to learn which keys are sealed or erased"));
        (!is_ready).then_some(Obstacle::NotReady).into_iter().chain(passing).chain(audit).collect()
    }

    /// A held shard gives no new take, so these only grow fewer.
    fn workflows_in_the_way(&self, held: &[HeldShard]) -> Result<Vec<Obstacle>> {
        let mut search = Search::default();
        // A list misses a workflow that is suspended between two of its pages.
        for _ in 0..2 {
            let listing = self.listing()?;
            ensure!(listing.leaderless.is_empty(), "{}", Obstacle::NotReady);
            for (leader, workflow) in listing.workflows {
                let is_leader = |&id: &NodeId| self.cluster.nodes[id as usize].name == leader.name;
                search.note(&leader.name, held.iter().any(|shard| shard.replicas.iter().any(is_leader)), workflow);
            }
        }
        let (owners, questions): (Vec<_>, Vec<_>) = search.questions().unzip();
        self.correct(held, &questions, |index, finding| {
            search.judge(owners[index], finding);
            Ok(())
        })?;
        Ok(search.found.into_values().collect())
    }
}

/// A workflow's leader, number and partition. After a merge of shards, one leader can have several with one number.
type Owner<'a> = (&'a str, u64, Partition);

/// The search for the workflows that are obstacles.
#[derive(Default)]
struct Search<'a> {
    /// What each that has open takes waits for, whether it may commit them, and those takes.
    takers: BTreeMap<Owner<'a>, (WaitsFor, bool, Vec<OpenTake>)>,
    found: BTreeMap<Owner<'a>, Obstacle>,
}

impl<'a> Search<'a> {
    fn note(&mut self, leader: &'a str, is_held: bool, it: WorkflowSummary) {
        let owner = (leader, it.workflow, it.partition);
        if it.is_changing_a_counter {
            self.found.insert(owner, Obstacle::ChangeUnderWay { leader: leader.into(), workflow: it.workflow });
        } else if !it.open_takes.is_empty() {
            // A held shard commits only what a call has paid for.
            let may_commit = it.waits_for != WaitsFor::Operator && !(is_held && it.calls.is_empty());
            self.takers.insert(owner, (it.waits_for, may_commit, it.open_takes));
        }
    }

    /// Asks of each open take whether its counter remembers it.
    fn questions(&self) -> impl Iterator<Item = (Owner<'a>, Correction)> {
        let takes = self.takers.iter().flat_map(|(&owner, (.., takes))| takes.iter().map(move |take| (owner, take)));
        takes.map(|(owner, take)| (owner, Correction::LookFor(take.clone())))
    }

    fn judge(&mut self, owner: Owner<'a>, finding: Finding) {
        let (leader, workflow, &(waits_for, may_commit, _)) = (owner.0.into(), owner.1, &self.takers[&owner]);
        match finding {
            Finding::Forgotten => _ = self.found.insert(owner, Obstacle::UncountedTake { leader, workflow, waits_for }),
            Finding::Remembered if may_commit => {
                self.found.entry(owner).or_insert(Obstacle::SaleUnderWay { leader, workflow, waits_for });
            }
            _ => {}
        }
    }
}

#[test]
fn a_forgotten_take_is_not_hidden_by_another_workflow_with_the_same_number() {
    let mut search = Search::default();
    for (partition, key) in [(3, [1]), (9, [2])] {
        let summary = serde_json::json!({
            "workflow": 7, "partition": partition, "group": 0, "version": 0, "key": "", "identity": "00", "waits_for": "data",
            "open_takes": [{ "id": { "sender": [0, 0, 0], "number": 1 }, "table": 0, "key": key }],
            "holds": 1, "units": [], "suspended": false, "calls": [], "effects": [], "takes": [], "seals": [],
            "may_be_cancelled": true, "may_be_abandoned": false,
        });
        search.note("heir", true, serde_json::from_value(summary).unwrap());
    }
    for (owner, question) in Vec::from_iter(search.questions()) {
        let is_forgotten = serde_json::json!(question)["LookFor"]["key"][0] == 1;
        search.judge(owner, if is_forgotten { Finding::Forgotten } else { Finding::Remembered });
    }
    let found = Vec::from_iter(search.found.into_values());
    assert!(matches!(found[..], [Obstacle::UncountedTake { workflow: 7, .. }]), "the forgotten take is not listed");
}
