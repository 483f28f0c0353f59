//! Which workflows a node may treat as in doubt after a forced recovery. Any other must go on as if there had been none.
//!
//! This goes by the faults and the commands that the world has dealt, and by what replicas have stored. It never goes by
//! the reason that a node gives.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use becalm_node::{Bytes, MILLISECOND, Micros, NodeId, Op, Run, SECOND, Shard, StepId, TableId, Term, Trace};

use super::World;
use crate::Violation;
use crate::history::{Entry, Process};

/// Time enough for two replicas that have ended their probation to exchange heartbeats.
const TIME_TO_MEET: Micros = 500 * MILLISECOND;
/// Two replicas that hear nothing of each other for this long have lost a heartbeat.
const BREAK_IN_CONTACT: Micros = 400 * MILLISECOND;
/// Time enough for a replica that has rebooted, and is in contact with all its peers, to get what they have. On the worst
/// networks that has taken 6 s.
const TIME_TO_CONFIRM: Micros = 10 * SECOND;

#[derive(Default)]
pub struct Doubts {
    /// By sender and receiver, of which one has rebooted: the latest time during which packets came with no break.
    contact: BTreeMap<(NodeId, NodeId), Range<Micros>>,
    /// The shards that have had each workflow after recuts.
    moved: BTreeMap<Run, BTreeSet<Shard>>,
    /// The greatest number of a workflow that has begun a step, in each shard.
    latest: BTreeMap<Shard, u64>,
    /// What that was at the shard's last founding. Every later workflow has a greater number.
    at_founding: BTreeMap<Shard, u64>,
    /// What it was at the last founding with no intact replica.
    at_founding_from_old_data: BTreeMap<Shard, u64>,
    /// The highest term that there was before the shard's last founding.
    old_terms: BTreeMap<Shard, Term>,
    /// The replicas that kept their anchors when others lost theirs, and had been in a majority by then.
    survivors: BTreeMap<Shard, Vec<Process>>,
    /// The operator's last command to found each shard, until it is carried out.
    commands: BTreeMap<Shard, Command>,
    /// The seals that have begun after a founding, and whose outcomes are not logged.
    sealing: BTreeMap<(Run, StepId), (TableId, Bytes)>,
    /// The workflows that were sealing a key while some replica had it frozen from before the founding.
    met_doubt: BTreeSet<Run>,
    /// The workflows that were from before a recovery when the operator last cancelled them.
    must_be_abandoned: BTreeSet<Run>,
    /// The workflows that have begun a step which can have a lasting effect.
    acted: BTreeSet<Run>,
    /// The workflows that the operator has ended while they were listed as having forgotten effects.
    listed_in_doubt: BTreeSet<Run>,
    /// Every replica reports a cancellation, and again after a restart. The first report is the one that is judged.
    cancelled: BTreeMap<Run, bool>,
}

struct Command {
    founder: Process,
    after_term: Term,
    has_intact_replica: bool,
}

impl Doubts {
    /// Whether this holds of the workflow at any shard that has had it.
    fn is_up_to(&self, numbers: &BTreeMap<Shard, u64>, run: Run) -> bool {
        let Run::Workflow { number, .. } = run else { return false };
        self.shards_of(run).any(|shard| numbers.get(&shard).is_some_and(|&it| number <= it))
    }

    fn shards_of(&self, run: Run) -> impl Iterator<Item = Shard> {
        let first = if let Run::Workflow { shard, .. } = run { Some(shard) } else { None };
        first.into_iter().chain(self.moved.get(&run).into_iter().flatten().copied())
    }

    pub fn note_move(&mut self, run: Run, to: Shard) {
        self.moved.entry(run).or_default().insert(to);
    }

    pub fn inherit(&mut self, heir: Shard, sources: &[Shard]) {
        self.latest.extend(sources.iter().filter_map(|it| self.latest.get(it).copied()).max().map(|it| (heir, it)));
    }

    pub fn note_founding(&mut self, shard: Shard) {
        let (command, latest) = (self.commands.remove(&shard), self.latest.get(&shard).map(|&number| (shard, number)));
        self.survivors.remove(&shard);
        self.at_founding.extend(latest);
        self.old_terms.extend(command.as_ref().map(|it| (shard, it.after_term)));
        if !command.is_some_and(|it| it.has_intact_replica) {
            self.at_founding_from_old_data.extend(latest);
        }
    }

    /// Notes that the operator ends this workflow, which its leader may have listed as having forgotten effects.
    pub fn note_cancel(&mut self, run: Run, is_listed_in_doubt: bool) {
        self.listed_in_doubt.extend(is_listed_in_doubt.then_some(run));
        if self.is_from_before_a_recovery(run) {
            self.must_be_abandoned.insert(run);
        }
    }

    pub fn is_from_before_a_recovery(&self, run: Run) -> bool {
        self.is_up_to(&self.at_founding, run)
    }

    /// Whether the workflow is from before a recovery at which no replica was intact.
    pub fn may_have_been_decided(&self, run: Run) -> bool {
        self.is_up_to(&self.at_founding_from_old_data, run)
    }

    pub fn follow(&mut self, trace: &Trace) -> Result<(), Violation> {
        match *trace {
            Trace::Began { run: run @ Run::Workflow { shard, number }, step, ref op } => {
                self.latest.entry(shard).and_modify(|it| *it = number.max(*it)).or_insert(number);
                if let Op::Merge { .. }
                | Op::Increment { .. }
                | Op::Fold { .. }
                | Op::Call { .. }
                | Op::Settle { .. }
                | Op::EarlyAnswer(_)
                | Op::Erase { .. } = op
                {
                    self.acted.insert(run);
                }
                if let Op::Seal { table, key } = op
                    && (self.at_founding.contains_key(&shard) || !self.moved.is_empty())
                {
                    self.sealing.insert((run, step), (*table, key.clone()));
                }
            }
            Trace::Logged { run, step, .. } => _ = self.sealing.remove(&(run, step)),
            Trace::Cancelled { run, is_abandoned }
                if self.cancelled.insert(run, is_abandoned) != Some(is_abandoned) =>
            {
                self.sealing.retain(|(sealer, _), _| *sealer != run);
                let is_inherited = self.must_be_abandoned.contains(&run);
                let is_in_doubt = self.listed_in_doubt.contains(&run) || is_abandoned && !self.acted.contains(&run);
                if is_in_doubt && !is_inherited && !self.met_doubt.contains(&run) {
                    return Err(Violation::new("only a forced recovery brings doubt", format!("{run:?} is abandoned")));
                }
                if !is_abandoned && is_inherited {
                    let detail = format!("{run:?} is from before a recovery, and is told that it was cancelled");
                    return Err(Violation::new("a request that may have paid is abandoned", detail));
                }
            }
            _ => {}
        }
        Ok(())
    }
}

impl World<'_> {
    pub(super) fn note_contact(&mut self, from: NodeId, to: NodeId) {
        if [from, to].iter().any(|&node| self.machines[node as usize].has_rebooted) {
            let contact = self.doubts.contact.entry((from, to)).or_insert(self.now..self.now);
            let is_broken = self.now > contact.end + BREAK_IN_CONTACT;
            *contact = if is_broken { self.now } else { contact.start }..self.now;
        }
    }

    /// For how long nothing has kept the peers of a replica that has rebooted from confirming its disk.
    fn chance_to_confirm(&self, node: NodeId, replicas: &[NodeId]) -> Micros {
        let links = replicas.iter().filter(|&&peer| peer != node).flat_map(|&peer| [(node, peer), (peer, node)]);
        let in_contact_from = links.map(|link| {
            let contact = self.doubts.contact.get(&link).filter(|it| self.now <= it.end + BREAK_IN_CONTACT);
            contact.map_or(self.now, |it| it.start)
        });
        let machines = replicas.iter().map(|&replica| &self.machines[replica as usize]);
        let fit_from = machines.flat_map(|it| [it.started_at, it.paused_until, it.stalled_until, it.clock_wrong_until]);
        self.now.saturating_sub(in_contact_from.chain(fit_from).fold(0, Micros::max))
    }

    /// Notes which replicas are intact, now that these are losing their anchors.
    pub(super) fn note_survivors(&mut self, losers: &[NodeId]) {
        let Some((shard, _)) = self.layout.shard_and_index(losers[0]) else { return };
        let (replicas, machine) = (self.layout.replicas(shard), |node: NodeId| &self.machines[node as usize]);
        let has_met = |node: NodeId, peer: NodeId| {
            let both_started = machine(node).started_at.max(machine(peer).started_at);
            machine(node).heard.get(&peer).is_some_and(|&(sent, _)| sent >= both_started + TIME_TO_MEET)
        };
        let was_in_a_majority = |node: NodeId| {
            let met = replicas.iter().filter(|&&peer| peer == node || has_met(node, peer)).count();
            // A replica that has rebooted is in none until its disk is confirmed. Its word for that is taken only for a while.
            let is_unconfirmed = machine(node).has_rebooted
                && self.chance_to_confirm(node, replicas) < TIME_TO_CONFIRM
                && self.status(node).is_some_and(|it| it.disk_unconfirmed);
            met > replicas.len() / 2 && !is_unconfirmed
        };
        // A machine that is down already names the process that will follow, which will not be a survivor.
        let survives = |node: NodeId| !losers.contains(&node) && machine(node).is_up() && was_in_a_majority(node);
        let survivors = replicas.iter().filter(|&&node| survives(node));
        self.doubts.survivors.insert(shard, survivors.map(|&node| machine(node).process).collect());
    }

    /// A survivor is intact until it restarts, or until an earlier founder has stopped it.
    pub(super) fn note_command_to_found(&mut self, node: NodeId, after_term: Term) {
        let Some((shard, _)) = self.layout.shard_and_index(node) else { return };
        let (founder, doubts) = (self.machines[node as usize].process, &mut self.doubts);
        let is_running = |process: &Process| self.machines[process.node as usize].process == *process;
        let has_intact_replica = doubts.survivors.get(&shard).is_some_and(|them| them.iter().any(is_running))
            && doubts.commands.get(&shard).is_none_or(|it| it.founder == founder && it.has_intact_replica);
        doubts.commands.insert(shard, Command { founder, after_term, has_intact_replica });
        self.counts.add("operator: forced recovery with an intact replica", has_intact_replica.into());
    }

    /// Notes the pending seals that would find their keys in doubt, if this node were to answer them now.
    pub(super) fn look_for_doubt(&mut self, id: NodeId) {
        let (Some(node), doubts) = (&self.machines[id as usize].node, &mut self.doubts) else { return };
        let layout = &self.layout;
        // The last founding of any shard that has decided for the key.
        let old_term = |sealer: Shard, key: &Bytes| {
            let has_had = |it: &Shard| it.tier == sealer.tier && layout.span(*it).contains(&layout.partition(key));
            doubts.old_terms.iter().filter(|(shard, _)| has_had(shard)).map(|(_, &term)| term).max()
        };
        for (&(run, _), (table, key)) in &doubts.sealing {
            if let Run::Workflow { shard, .. } = run
                && let Some(term) = node.term_of_freeze(*table, key)
                && old_term(shard, key).is_some_and(|old| term <= old)
                && doubts.met_doubt.insert(run)
            {
                self.counts.add("world: seals that met a key in doubt", 1);
                self.history.push((self.now, Entry::MetDoubt(run)));
            }
        }
    }
}
