//! What must be finished before a counter is lowered, and before a held shard is resumed.

use std::collections::BTreeMap;
use std::fmt::{Display, Formatter};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use becalm_node::{Correction, Finding, WaitsFor};

use super::{HeldShard, held_shards};
use crate::admin::{Admin, Answer, TIMEOUT};
use crate::status::{Report, await_roll_call};

/// How long to wait for what passes by itself.
const PATIENCE: Duration = Duration::from_secs(15);
const BETWEEN_LOOKS: Duration = Duration::from_millis(250);
/// While a node has one of these problems, the cluster has yet to show all that it will.
const PASSING_PROBLEMS: [&str; 2] = ["workflows_unexamined", "unpromoted_reservations"];

pub struct Obstacles {
    pub held: Vec<HeldShard>,
    pub all: Vec<Obstacle>,
}

pub enum Obstacle {
    NotReady,
    /// A problem that passes by itself, by its title.
    Passing(&'static str),
    /// So many takes of this leader's hold units, and have no workflow.
    ForgottenTakes {
        leader: String,
        count: usize,
    },
    /// The workflow holds a take that its counter has forgotten. Its commit would take nothing from the counter.
    UncountedTake {
        leader: String,
        workflow: u64,
        waits_for: WaitsFor,
    },
}

impl Display for Obstacle {
    fn fmt(&self, out: &mut Formatter) -> std::fmt::Result {
        match self {
            Obstacle::NotReady => {
                write!(out, "Every replica must be ready, and every group have a leader: see `becalm status --ready`.")
            }
            Obstacle::Passing(title) => write!(out, "{title}: wait, and see `becalm status`."),
            Obstacle::ForgottenTakes { leader, count } => {
                write!(out, "{leader} lists takes that have no workflow ({count}): run `becalm reconcile takes`.")
            }
            Obstacle::UncountedTake { leader, workflow, waits_for } => {
                let advice = match waits_for {
                    WaitsFor::Call => "let its call finish, or `becalm resolve` it",
                    _ => "let it finish, or `becalm cancel` it, or else see `--open-takes-are-sold`",
                };
                write!(out, "Workflow {workflow} at {leader} holds a take that its counter has forgotten: {advice}.")
            }
        }
    }
}

impl Obstacles {
    /// Passes over the takes that counters have forgotten, if the operator has counted their units as sold. A workflow may
    /// be unable to finish until a held shard is resumed.
    pub fn but_for_takes(mut self, are_counted_as_sold: bool) -> Obstacles {
        self.all.retain(|it| !(are_counted_as_sold && matches!(it, Obstacle::UncountedTake { .. })));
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
        if all.is_empty() && !held.is_empty() {
            for (leader, status) in
                self.cluster.nodes.iter().zip(&answers).filter_map(|it| Some((it.0, it.1.as_ref().ok()?)))
            {
                let (leader, count) = (leader.name.clone(), status.forgotten_takes.len());
                all.extend((count > 0).then_some(Obstacle::ForgottenTakes { leader, count }));
            }
            // A recovered shard's founder hands its groups back just now, which spoils a listing.
            all.extend(loop {
                match self.uncounted_takes(&held) {
                    Err(_) if Instant::now() < deadline => std::thread::sleep(BETWEEN_LOOKS),
                    found => break found?,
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
        let passing = report.problems.iter().filter(|it| PASSING_PROBLEMS.contains(&it.name));
        (!is_ready)
            .then_some(Obstacle::NotReady)
            .into_iter()
            .chain(passing.map(|it| Obstacle::Passing(it.title)))
            .collect()
    }

    /// A held shard gives no new take, so these only grow fewer.
    fn uncounted_takes(&self, held: &[HeldShard]) -> Result<Vec<Obstacle>> {
        let (leaders, mut takers) = (self.leaders(), BTreeMap::new());
        ensure!(leaders.leaderless.is_empty(), "{}", Obstacle::NotReady);
        // A list misses a workflow that is suspended between two of its pages.
        for (leader, groups) in leaders.nodes.iter().chain(&leaders.nodes) {
            let listed = self.workflows(leader, groups)?.into_values().filter(|it| !it.open_takes.is_empty());
            takers.extend(listed.map(|it| ((&leader.name, it.workflow), (it.waits_for, it.open_takes))));
        }
        let takes = takers.iter().flat_map(|(&taker, (waits_for, takes))| {
            takes.iter().map(move |take| ((taker, *waits_for), Correction::LookFor(take.clone())))
        });
        let (owners, questions): (Vec<_>, Vec<_>) = takes.unzip();
        let mut found = BTreeMap::new();
        self.correct(held, &questions, |index, finding| {
            found.extend((finding == Finding::Forgotten).then_some(owners[index]));
            Ok(())
        })?;
        let obstacle = |((leader, workflow), waits_for): ((&String, u64), _)| Obstacle::UncountedTake {
            leader: leader.clone(),
            workflow,
            waits_for,
        };
        Ok(found.into_iter().map(obstacle).collect())
    }
}
