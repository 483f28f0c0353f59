//! Reconciles a cluster after a forced recovery, and resumes its held shards.

mod awaited;
mod census;
mod checklist;
mod in_flight;
mod leftovers;
mod listings;
mod obstacles;
mod old_cluster;
mod restored;

use std::collections::BTreeSet;
use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
pub use awaited::Awaited;
use becalm_cluster::Node;
pub use becalm_node::{ChecklistChange, Correction, Finding, Increment, KeyPage, Reconciliation, ResolveRefusal};
use becalm_node::{Corrections, ListedKeys, MAX_BODY, NodeId, Status, Version, WorkflowSummary};
pub use checklist::{Needed, Omission};
pub use in_flight::Answered;
pub use obstacles::{Obstacle, Obstacles, Waivers};
pub use old_cluster::{OLD_CLUSTER, STATEMENT, STATEMENT_OPTION};

use crate::admin::{Admin, Answer};
use crate::founding;
use crate::status::refuse_disputed_secrets;

/// How long a batch of corrections, or a shard that is told to resume, may take. That is enough for an election.
const TIME_LIMIT: Duration = Duration::from_secs(20);
const BETWEEN_LOOKS: Duration = Duration::from_millis(5);
/// The most corrections in a batch, so that its findings are short too.
const MOST_IN_A_BATCH: usize = 400;

#[derive(Clone)]
pub struct HeldShard {
    pub replicas: Vec<NodeId>,
    pub founding: u64,
    pub runs_workflows: bool,
    has_groups: bool,
    /// Whether every replica says that it sends no call.
    pub is_drill: bool,
}

/// The shards of which some replica says that it is held.
pub fn held_shards(answers: &[Answer]) -> Vec<HeldShard> {
    let held = |replicas: &[NodeId]| {
        let mut statuses = replicas.iter().map(|&id| answers[id as usize].as_ref().ok());
        let is_drill = statuses.clone().all(|it| it.is_some_and(|it| it.drill));
        statuses.find_map(|it| {
            let Status { held, runs_workflows, groups, .. } = *it?;
            Some(HeldShard {
                replicas: replicas.into(),
                founding: held?,
                runs_workflows,
                has_groups: groups > 0,
                is_drill,
            })
        })
    };
    founding::shards(answers).into_iter().filter_map(held).collect()
}

impl Admin<'_> {
    /// Has each correction carried out, and gives `report` its index and what came of it, in order.
    pub fn correct(
        &self,
        held: &[HeldShard],
        corrections: &[Correction],
        report: impl FnMut(usize, Finding) -> Result<()>,
    ) -> Result<()> {
        self.correct_within(TIME_LIMIT, held, corrections, report)
    }

    /// The same, with this much `patience` for each batch.
    fn correct_within(
        &self,
        patience: Duration,
        held: &[HeldShard],
        corrections: &[Correction],
        mut report: impl FnMut(usize, Finding) -> Result<()>,
    ) -> Result<()> {
        if corrections.is_empty() {
            return Ok(());
        }
        let mut replicas = self.cluster.nodes.iter().filter(|node| node.keeps_data());
        let through = replicas.find(|node| self.ask(node).is_ok_and(|it| it.ready)).context("no replica is ready")?;
        let name = |shard: &HeldShard| (shard.replicas[0], shard.founding);
        let room = MAX_BODY - serde_json::to_vec(&Vec::from_iter(held.iter().map(name)))?.len() - 100;
        let mut done = 0;
        while done < corrections.len() {
            let (mut items, mut bytes) = (Vec::new(), 0);
            for correction in corrections[done..].iter().take(MOST_IN_A_BATCH) {
                bytes += serde_json::to_vec(correction)?.len() + 1;
                if bytes > room && !items.is_empty() {
                    break;
                }
                items.push(correction.clone());
            }
            let without_value = match &items[0] {
                Correction::Set { key, .. } => serde_json::to_vec(key)?,
                other => serde_json::to_vec(other)?,
            };
            ensure!(without_value.len() < room, "the next line has a key or an identity that is too long to send");
            let held = held.iter().map(name).collect();
            let batch = Corrections { id: RandomState::new().hash_one(done), held, items };
            let findings = self.findings(through, &batch, patience).context("it is safe to run this again")?;
            (done..).zip(findings).try_for_each(|(index, finding)| report(index, finding))?;
            done += batch.items.len();
        }
        Ok(())
    }

    fn findings(&self, through: &Node, batch: &Corrections, patience: Duration) -> Result<Vec<Finding>> {
        let text = serde_json::to_string(batch)?;
        if text.len() <= MAX_BODY {
            self.tell(through, "/corrections", &text)?;
        } else {
            for (piece, offset) in text.as_bytes().chunks(MAX_BODY).zip((0..).step_by(MAX_BODY)) {
                let target = format!("/corrections?piece={},{offset},{}", batch.id, text.len());
                self.send(through, "POST", &target, piece)
                    .with_context(|| format!("cannot tell `{}`", through.name))?;
            }
        }
        let deadline = Instant::now() + patience;
        loop {
            std::thread::sleep(BETWEEN_LOOKS);
            if let Some(findings) = self.get(through, &format!("/findings?of={}", batch.id))? {
                return Ok(findings);
            }
            ensure!(Instant::now() < deadline, "some shard's leader does not answer: see `becalm status`");
        }
    }

    /// Commits every take that is listed as forgotten, so that its units count as sold. `report` is given each take's number, and the
    /// state, the key as hex and the units of its counters. Returns how many there were.
    pub fn commit_forgotten_takes(&self, mut report: impl FnMut(u64, &[(String, String, u64)])) -> Result<usize> {
        let (mut told, mut deadline) = (BTreeSet::new(), Instant::now() + TIME_LIMIT);
        loop {
            let answers = self.ask_all();
            let mut is_over = self.leaders_in(&answers).leaderless.is_empty();
            for (leader, status) in self.cluster.nodes.iter().zip(answers).filter_map(|it| Some((it.0, it.1.ok()?))) {
                is_over &= status.forgotten_takes.is_empty() && !status.workflows_unexamined;
                if status.forgotten_takes.is_empty() {
                    continue;
                }
                // If its lead has just moved, the next look finds the takes at the new leader.
                let Ok(mut listed) = self.workflows(leader, &status.leads) else { continue };
                listed.retain(|(number, _), it| status.forgotten_takes.contains(number) && !it.units.is_empty());
                self.tell(leader, "/commit-takes", &serde_json::to_string(&Vec::from_iter(listed.keys()))?)?;
                for take in listed.values() {
                    if told.insert((status.shard.clone(), take.workflow, take.partition)) {
                        report(take.workflow, &take.units);
                        deadline = Instant::now() + TIME_LIMIT;
                    }
                }
            }
            if is_over {
                return Ok(told.len());
            }
            ensure!(
                Instant::now() < deadline,
                "some takes are still listed, or may yet be. It is safe to run this again"
            );
            std::thread::sleep(20 * BETWEEN_LOOKS);
        }
    }

    /// The workflows that hold units of these counters of a state, or may, each with its leader.
    pub fn holders(&self, state: &str, keys: &BTreeSet<&[u8]>) -> Result<Vec<(&Node, WorkflowSummary)>> {
        let keys =
            BTreeSet::from_iter(keys.iter().map(|key| String::from_iter(key.iter().map(|it| format!("{it:02x}")))));
        // A long take is listed with only its first keys.
        let may_hold = |take: &ListedKeys| {
            take.state == state && (take.more > 0 || take.keys.iter().any(|it| keys.contains(&it.0)))
        };
        let mut workflows = self.listing()?.workflows;
        workflows.retain(|(_, it)| it.takes.iter().chain(&it.pending_take).any(may_hold));
        Ok(workflows)
    }

    /// Resumes the held shards, all of which these foundings must name, if all that is `needed` is done or `waived`. Returns
    /// those shards. If any is held, `take_over` is called before the first is resumed, since a repeat may find none.
    ///
    /// Those with workflows come last. Otherwise a request that has paid, and is sent again, could be told for ever that
    /// another shard was unavailable.
    pub fn resume(
        &self,
        foundings: &[String],
        waivers: Waivers,
        needed: &[Needed],
        waived: &[String],
        old_cluster_is_stopped: bool,
    ) -> Result<Vec<HeldShard>> {
        let answers = self.ask_all();
        let mut held = held_shards(&answers);
        let is_named = |shard: &&HeldShard| foundings.contains(&founding::name(shard.founding));
        if let Some(shard) = held.iter().find(|shard| !is_named(shard)) {
            bail!(
                "nothing was resumed, since the shard of {} is held by the founding {}, which you have not named. If that \
                 recovery came after you had begun to reconcile, begin again. `becalm reconcile list` names all foundings",
                self.names(&shard.replicas),
                founding::name(shard.founding)
            );
        }
        if held.iter().any(|shard| !shard.is_drill) {
            refuse_disputed_secrets(self.cluster, &answers).context("nothing was resumed")?;
        }
        let mut obstacles = self.obstacles()?.but_for(waivers);
        // Their counters hold these units, which cannot be sold again meanwhile.
        obstacles.all.retain(|it| !matches!(it, Obstacle::ForgottenTakes { .. } | Obstacle::SaleUnderWay { .. }));
        obstacles.refuse("nothing was resumed")?;
        self.refuse_omissions(&held, needed, waived)?;
        if !held.is_empty() {
            self.replace_old_cluster(&held, waived.iter().any(|it| it == OLD_CLUSTER), old_cluster_is_stopped)?;
        }
        held.sort_by_key(|shard| shard.runs_workflows);
        for HeldShard { replicas, founding, .. } in &held {
            for replica in replicas.iter().map(|&id| &self.cluster.nodes[id as usize]) {
                self.tell(replica, "/resume", &founding.to_string()).context("it is safe to run this again")?;
            }
        }
        let still = held_shards(&self.ask_all());
        ensure!(still.is_empty(), "the shard of {} is held again: see `becalm status`", self.names(&still[0].replicas));
        Ok(held)
    }

    /// Fails unless some replica has been built from the program with this version. Corrections for any other would name
    /// other keys, and seem to succeed.
    pub fn expect_program(&self, version: Version) -> Result<()> {
        let answers = self.ask_all();
        ensure!(answers.iter().any(Result::is_ok), "no node answers: see `becalm status`");
        ensure!(
            answers.iter().flatten().any(|status| status.carries.contains(&version)),
            "the cluster does not run this program. Leave out `--program`, or give it the very file that the nodes were built from"
        );
        Ok(())
    }

    pub fn names(&self, ids: &[NodeId]) -> String {
        Vec::from_iter(ids.iter().map(|&id| &*self.cluster.nodes[id as usize].name)).join(", ")
    }
}
