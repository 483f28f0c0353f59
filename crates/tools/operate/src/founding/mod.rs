//! Founds shards: new ones for `becalm init`, and those that have lost a majority for `becalm force-recover`.
//!
//! Both send one command to one replica, which stops the others and is then joined by them. A kill or a cut link can undo
//! that command, so both look at the cluster over and over, and send it again for as long as it is needed.

#[cfg(test)]
mod tests;
mod trust;

use std::collections::BTreeSet;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use becalm_cluster::Cluster;
use becalm_node::{FoundingKind, NodeId, Status};
use serde_json::json;

use crate::admin::{Admin, Answer};
use crate::status::odd_ones_out;

const BETWEEN_LOOKS: Duration = Duration::from_millis(100);

/// A shard that cannot go on without an operator: all of its replicas run, and no majority of them has its data.
#[derive(Clone, Copy)]
pub struct Stall {
    /// The replica that has the most. The replicas work this out themselves, and only that one obeys the command.
    pub founder: NodeId,
    /// No replica shows that the shard has ever had data.
    pub is_blank: bool,
    /// Some node, of any shard or none, has known the shard to serve, or has a map that shows that it has.
    is_remembered: bool,
}

impl Stall {
    pub fn of(shard: &[NodeId], answers: &[Answer]) -> Option<Stall> {
        let replicas = shard.iter().map(|&id| Some((id, answers[id as usize].as_ref().ok()?)));
        let replicas: Vec<_> = replicas.collect::<Option<_>>()?;
        if trust::may_be_enough(&Vec::from_iter(replicas.iter().map(|it| it.1))) {
            return None;
        }
        let &(founder, _) = replicas.iter().find(|(_, status)| status.needs_founding)?;
        let is_remembered = answers.iter().flatten().any(|status| shard.iter().any(|id| status.remembers.contains(id)));
        Some(Stall { founder, is_blank: replicas.iter().all(|(_, status)| status.blank), is_remembered })
    }

    /// Whether nothing anywhere shows that the shard has had data, so that founding it loses nothing.
    pub fn is_new(&self) -> bool {
        self.is_blank && !self.is_remembered
    }
}

/// The replicas of each shard of which some replica answered.
pub fn shards(answers: &[Answer]) -> BTreeSet<&[NodeId]> {
    let is_shard = |ids: &&[NodeId]| !ids.is_empty() && ids.iter().all(|&id| (id as usize) < answers.len());
    answers.iter().flatten().map(|status| &status.shard[..]).filter(is_shard).collect()
}

/// What operators call the founding with this nonce.
pub fn name(nonce: u64) -> String {
    format!("{nonce:016x}")
}

/// The founding of every blank shard.
pub struct Init<'a> {
    admin: &'a Admin<'a>,
    /// The replicas that have been sent the command.
    told: BTreeSet<NodeId>,
}

impl<'a> Init<'a> {
    pub fn new(admin: &'a Admin<'a>) -> Init<'a> {
        Init { admin, told: BTreeSet::new() }
    }

    /// Takes steps until every shard serves, or `timeout` has passed.
    pub fn run(&mut self, timeout: Duration) -> Result<()> {
        repeat(timeout, || self.step())
    }

    /// Looks once, and founds the shards that are blank. Returns what it waits for, or `None` if every shard serves.
    pub fn step(&mut self) -> Result<Option<String>> {
        let survey = Survey::take(self.admin);
        survey.refuse_a_mixture()?;
        if let Some(absence) = survey.absence() {
            return Ok(Some(absence));
        }
        let (mut awaited, mut refused) = (None, Vec::new());
        for shard in shards(&survey.answers) {
            let (names, is_ours) = (survey.names(shard), shard.iter().any(|id| self.told.contains(id)));
            let ready = shard.iter().filter(|&&id| survey.says(id, |it| it.ready)).count();
            match Stall::of(shard, &survey.answers) {
                // Nodes do not answer at the same moment, so one may already remember what this command has founded.
                Some(stall @ Stall { founder, is_blank, .. }) if stall.is_new() || is_blank && is_ours => {
                    if let Some(absence) = survey.silent_replica() {
                        return Ok(Some(absence));
                    }
                    self.told.insert(founder);
                    awaited = Some(survey.found(self.admin, founder, FoundingKind::New));
                }
                Some(_) => refused.push(names),
                _ if ready == shard.len() || !is_ours && 2 * ready > shard.len() => {}
                _ => awaited = awaited.or(Some(format!("{names} to run and be ready"))),
            }
        }
        // The blank shards are seen through first, so that what is reported of them is true.
        ensure!(
            awaited.is_some() || refused.is_empty(),
            "the shard of {} is not new: it has had data, which a majority now lacks. If volumes are not mounted, mount \
             them and start those nodes again. `becalm status` says more",
            refused.join(", and that of ")
        );
        Ok(awaited)
    }

    /// The names of the replicas that have been told to found their shards.
    pub fn founders(&self) -> impl Iterator<Item = &str> {
        self.told.iter().map(|&id| &*self.admin.cluster.nodes[id as usize].name)
    }
}

/// Why a shard is forced to recover.
#[derive(Clone, Copy)]
pub enum Cause<'a> {
    /// It has lost a majority. The operator gives up the partial copies of these replicas too.
    Loss { overwrite: &'a [NodeId] },
    /// Its cluster is being restored. A majority has the backup's data, so no partial copy has more.
    Restore,
}

/// Makes a stalled shard go on from what its replicas have. `id` must be the one that `status` names.
pub fn force_recovery(admin: &Admin, id: NodeId, cause: Cause, timeout: Duration) -> Result<()> {
    let mut recovery = Recovery { named: id, cause, had_data: None };
    let kind = if matches!(cause, Cause::Restore) { FoundingKind::Restore } else { FoundingKind::Forced };
    repeat(timeout, || {
        let survey = Survey::take(admin);
        Ok(match recovery.next_step(&survey)? {
            Step::Done => None,
            Step::Await(awaited) => Some(awaited),
            Step::Tell(founder) => Some(survey.found(admin, founder, kind)),
        })
    })
}

struct Recovery<'a> {
    /// The replica that the operator named.
    named: NodeId,
    cause: Cause<'a>,
    /// The replicas that had data when the command was first sent. The operator has not accepted the loss of these.
    had_data: Option<Vec<NodeId>>,
}

#[derive(Debug, PartialEq)]
enum Step {
    Tell(NodeId),
    Await(String),
    Done,
}

impl Recovery<'_> {
    fn next_step(&mut self, survey: &Survey) -> Result<Step> {
        survey.refuse_a_mixture()?;
        let (name, has_told) = (survey.names(&[self.named]), self.had_data.is_some());
        let shard = survey.answers[self.named as usize].as_ref().map_or(&[][..], |status| &status.shard);
        // Its peers stop waiting only once the founder has synced the command, so a kill can no longer undo that.
        if has_told && !shard.is_empty() && shard.iter().all(|&id| survey.says(id, |it| !it.data_missing)) {
            return Ok(Step::Done);
        }
        let Some(stall @ Stall { founder, .. }) = Stall::of(shard, &survey.answers) else {
            ensure!(
                has_told || !shard.iter().any(|&id| survey.says(id, |it| it.disk_unconfirmed)),
                "the shard of `{name}` may have lost nothing, and need only `becalm trust-disk`. `becalm status` says more"
            );
            // Replicas name a founder only while they hear each other, and their heartbeats wait for their disks.
            let lack_data = shard.iter().filter(|&&id| survey.says(id, |it| it.data_missing)).count();
            let is_about_to =
                2 * lack_data > shard.len() && shard.iter().all(|&id| survey.says(id, |it| !it.another_history));
            ensure!(
                has_told || is_about_to,
                "`{name}` is not in a shard that has stalled. Every replica of that shard must be running, and no \
                 majority of them may have its data"
            );
            return Ok(Step::Await(format!("every replica of the shard of `{name}` to run and join it")));
        };
        ensure!(!stall.is_new(), "the shard of `{name}` has nothing to recover. `becalm init` starts it empty");
        // Once the replicas have stopped, another of them may turn out to have the most.
        ensure!(
            has_told || founder == self.named,
            "recover from `{}`, which has at least as much as `{name}`",
            survey.names(&[founder])
        );
        if let (Cause::Loss { overwrite }, Ok(status)) = (self.cause, &survey.answers[founder as usize]) {
            let unnamed = status.overwritten_copies.iter().find(|id| !overwrite.contains(id));
            if let Some(copy) = unnamed.map(|&id| survey.names(&[id])) {
                bail!(
                    "`{copy}` has a part of a snapshot, which this would overwrite, and which may be newer than what would be \
                     kept. To give it up, add `--overwrite {copy}`. To keep it instead, stop the replicas whose data is older, \
                     move their data folders away, and prepare and start them. See `A partial copy` in docs/operations/recovery.md"
                );
            }
        }
        if let Some(absence) = survey.absence() {
            return Ok(Step::Await(absence));
        }
        let has_data = |id: &NodeId| survey.says(*id, |it| it.digest != 0 || it.log_ends.iter().any(|end| end.1 > 0));
        let had_data = self.had_data.get_or_insert_with(|| shard.iter().copied().filter(has_data).collect());
        if let Some(&lost) = had_data.iter().find(|id| !has_data(id)) {
            let lost = survey.names(&[lost]);
            bail!("`{lost}` has lost its data meanwhile. Mount its volume, or run this again to accept that loss too");
        }
        Ok(Step::Tell(founder))
    }
}

/// Calls `step` until it no longer names something that it waits for.
fn repeat(timeout: Duration, mut step: impl FnMut() -> Result<Option<String>>) -> Result<()> {
    let deadline = Instant::now() + timeout;
    while let Some(awaited) = step()? {
        ensure!(Instant::now() < deadline, "gave up waiting for {awaited}. It is safe to run this again");
        std::thread::sleep(BETWEEN_LOOKS);
    }
    Ok(())
}

/// What every node said at one look.
struct Survey<'a> {
    cluster: &'a Cluster,
    answers: Vec<Answer>,
}

impl<'a> Survey<'a> {
    fn take(admin: &Admin<'a>) -> Survey<'a> {
        Survey { cluster: admin.cluster, answers: admin.ask_all() }
    }

    fn says(&self, id: NodeId, test: impl Fn(&Status) -> bool) -> bool {
        self.answers[id as usize].as_ref().is_ok_and(test)
    }

    fn names(&self, ids: &[NodeId]) -> String {
        ids.iter().map(|&id| &*self.cluster.nodes[id as usize].name).collect::<Vec<_>>().join(", ")
    }

    /// A blank node has no data to disagree with an edited cluster file, and would be founded in a shard that takes keys
    /// from the others.
    fn refuse_a_mixture(&self) -> Result<()> {
        let odd = odd_ones_out(&self.answers, |status| status.identity);
        ensure!(
            odd.is_empty(),
            "{} and the other nodes differ in their program, layout or seed, so nothing was founded. Nodes that keep data \
             cannot be added to a cluster: undo that edit of the cluster file. Each node's log says what differs",
            self.names(&odd)
        );
        Ok(())
    }

    /// Names any replica that did not answer. It may remember a shard that seems new, or have refused its data because
    /// that shard was added to the cluster file.
    fn silent_replica(&self) -> Option<String> {
        let mut replicas = self.cluster.nodes.iter().zip(&self.answers).filter(|(node, _)| node.keeps_data());
        replicas.find_map(|(node, answer)| {
            Some(format!("every replica to answer (`{}`: {})", node.name, answer.as_ref().err()?))
        })
    }

    /// Names a silent replica of a shard of which no majority answered. Such a shard may remember a higher term than any
    /// that was reported, and would then ignore a shard that was founded below it.
    fn absence(&self) -> Option<String> {
        let is_heard =
            |shard: &&[NodeId]| 2 * shard.iter().filter(|&&id| self.says(id, |_| true)).count() > shard.len();
        let heard: BTreeSet<_> = shards(&self.answers).into_iter().filter(is_heard).flatten().collect();
        let mut unheard =
            self.cluster.nodes.iter().zip(0..).filter(|(node, id)| node.keeps_data() && !heard.contains(id));
        let (node, error) = unheard.find_map(|(node, id)| Some((node, self.answers[id as usize].as_ref().err()?)))?;
        Some(format!("a majority of every shard to answer (`{}`: {error})", node.name))
    }

    /// Sends the command, and returns what to wait for. A failure is not final: the next look shows what came of it.
    fn found(&self, admin: &Admin, id: NodeId, kind: FoundingKind) -> String {
        let after_term = self.answers.iter().flatten().map(|status| status.highest_term).max().unwrap_or_default();
        let (only_if_blank, is_restore) = (kind == FoundingKind::New, kind == FoundingKind::Restore);
        let body = json!({ "after_term": after_term, "only_if_blank": only_if_blank, "is_restore": is_restore });
        let node = &self.cluster.nodes[id as usize];
        let failure = admin.tell(node, "/found", &body.to_string()).err().map(|error| format!(" ({error:#})"));
        format!("`{}` to found its shard{}", node.name, failure.unwrap_or_default())
    }
}
