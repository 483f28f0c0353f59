//! Runs `watch` rules: when a key grows, merges whatever newly follows from it.
//!
//! Every replica does so for itself, since repeats are harmless. A key stays listed, across restarts, until all that
//! follows from it is saved.
//!
//! However much follows from a key, it is derived and saved a *pass* at a time. A *job* is all the passes for the changes
//! that a key had when the job began. Jobs are not stored: after a restart, the rules run on the whole of each listed key.
//!
//! A round of a rule that is over the budget by itself is skipped, and the rule is then *stalled* on that key. The key is
//! remembered and reported until the rule has run on all of it within the budget.
//!
//! The backlog and the jobs are charged to the node's account of memory, and each has half of what that allows the
//! rules. Jobs wait for room. A backlog that is over its half forgets *what* has changed in the keys that it has, and
//! spills other keys to the store. So rules never have a write refused, however far behind they are.
//!
//! A job does not wait for a [silent](targets) shard. Its key is marked as *owing*, and is run whole once a
//! shard that was silent has answered.

mod delta;
mod run;
mod spilled;
mod sweep;
mod targets;

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::large::LargeValues;
pub(super) use spilled::next_look;

use crate::caller::{Caller, Owner, RpcId, Work};
use crate::env::{Env, HashMap};
use crate::flow_control::Holder;
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{Space, split};
use crate::storage::{Disk, Meta};
use crate::{Bytes, Derived, Facts, FactsRef, Outcome, Rule, RuleInput, Time, ValueOrder};
use delta::{Delta, ENTRY_BYTES};
use run::{Effort, Run, write_bytes};
use spilled::SpilledKeys;
use sweep::Sweep;
use targets::{News, Number, Targets};

/// The place of a rule among those of its role.
type RuleIndex = usize;

/// Says that a key which has changed cannot be listed, and must be spilled.
pub(super) struct NoRoom;

pub struct RuleEvaluator {
    /// What checkpoints have as [`Meta::Rules`].
    pub digest: Option<u64>,
    rules: Vec<(&'static Rule, Vec<RuleInput>)>,
    /// The keys whose rules have yet to be run or saved, each with the facts that no job has taken up yet.
    listed: HashMap<Bytes, Unseen>,
    /// The listed keys that have no job.
    queue: VecDeque<Bytes>,
    max_listed: usize,
    spilled: SpilledKeys,
    owing: SpilledKeys,
    pub sweep: Sweep,
    /// How many more jobs may begin before spilled keys have a turn, though the backlog is long.
    jobs_before_unspilling: usize,
    /// The jobs that are between two passes.
    paused: VecDeque<Job>,
    /// No job goes on before this, so that one with many costly rounds cannot take most of the node's time.
    resume_at: Time,
    in_flight: HashMap<Number, Pass>,
    /// The passes whose causes are saved, and whose consequences have yet to be sent.
    ready: VecDeque<Number>,
    targets: Targets,
    stalled: BTreeSet<(Bytes, RuleIndex)>,
    /// The memory that `listed` takes, that the jobs' unfinished runs take, and that the writes in flight take.
    backlog_bytes: usize,
    run_bytes: usize,
    pass_bytes: usize,
    /// What the account of memory last allowed those three together.
    allowance: usize,
}

enum Unseen {
    /// The key is new, or how far its rules had got is forgotten, by a checkpoint or for want of memory.
    WholeValue,
    Delta(Delta),
}

struct Job {
    key: Bytes,
    /// The runs that are not finished.
    runs: VecDeque<(RuleIndex, Run)>,
    /// What the planted bug saves in place of all the facts that were used.
    only_new_facts: Option<Facts>,
}

/// The facts that a pass used are saved on a majority first: a consequence must not outlive its cause.
struct Pass {
    job: Job,
    /// Empty once they have been sent.
    consequences: Vec<Derived>,
    bytes: usize,
    /// The write of the cause, while the pass waits for that.
    rpc: Option<RpcId>,
    /// How many shards have yet to save the consequences, once those have been sent.
    unsaved: usize,
}

impl RuleEvaluator {
    pub(super) fn recover(env: &Env, disk: &mut Disk, rules: &[&'static Rule]) -> RuleEvaluator {
        let mut backlog: Option<(Vec<Bytes>, _, sweep::SavedSweep)> = disk.meta(Meta::RuleBacklog);
        // The log lists every key that has changed since the checkpoint. A new rule must run on the others too.
        if let Some((.., sweep)) =
            backlog.as_mut().filter(|_| env.rules != 0 && disk.meta(Meta::Rules) != Some(env.rules))
        {
            sweep.next_hash = Some(disk.keys.hashes().start);
        }
        let (listed, [spilled, owing], sweep) = backlog.unwrap_or_default();
        let mut evaluator = RuleEvaluator {
            digest: (env.rules != 0 || disk.meta::<u64>(Meta::Rules).is_some()).then_some(env.rules),
            rules: rules.iter().map(|&rule| (rule, (rule.inputs)())).collect(),
            listed: env.new_map(),
            queue: VecDeque::new(),
            max_listed: env.config.tuning.max_listed_keys,
            spilled: SpilledKeys::recover(disk.keys, Space::RuleBacklog, spilled),
            owing: SpilledKeys::recover(disk.keys, Space::RulesOwed, owing),
            sweep: Sweep::recover(env, rules, sweep),
            jobs_before_unspilling: 0,
            paused: VecDeque::new(),
            resume_at: env.now,
            in_flight: env.new_map(),
            ready: VecDeque::new(),
            targets: Targets::default(),
            stalled: BTreeSet::new(),
            backlog_bytes: 0,
            run_bytes: 0,
            pass_bytes: 0,
            allowance: env.memory.allowance(Holder::Rules),
        };
        for key in listed {
            if evaluator.changed(&key, None, FactsRef::default(), ValueOrder::OF_BYTES, true).is_err() {
                evaluator.spill(disk, &key);
            }
        }
        evaluator
    }

    pub(super) fn checkpoint(&self) -> (Bytes, Bytes) {
        let listed = Vec::from_iter(self.listed.keys().chain(self.only_stalled_keys()));
        Meta::RuleBacklog.entry(&(listed, [self.spilled.count(), self.owing.count()], &self.sweep.saved))
    }

    pub fn follow_layout(&mut self, env: &Env) {
        let rules = Vec::from_iter(self.rules.iter().map(|&(rule, _)| rule));
        self.sweep = Sweep::recover(env, &rules, std::mem::take(&mut self.sweep.saved));
    }

    fn only_stalled_keys(&self) -> BTreeSet<&Bytes> {
        self.stalled.iter().map(|(key, _)| key).filter(|key| !self.listed.contains_key(*key)).collect()
    }

    /// Notes that a key has taken `incoming`. `before` has at least the facts that the key had on their paths, and is
    /// `None` if it had no facts at all.
    pub(super) fn changed(
        &mut self,
        key: &[u8],
        before: Option<FactsRef>,
        incoming: FactsRef,
        order: ValueOrder,
        recovering: bool,
    ) -> Result<(), NoRoom> {
        if self.rules.is_empty() || recovering && planted(Bug::RuleBacklogNotDurable) {
            return Ok(());
        }
        if !self.is_watched(key) {
            return Ok(());
        }
        let has_room = self.backlog_bytes <= self.allowance / 2;
        if (!has_room || self.listed.len() >= self.max_listed) && !self.listed.contains_key(&Bytes::from(key)) {
            return Err(NoRoom);
        }
        self.list(key, before.filter(|_| has_room), incoming, order);
        Ok(())
    }

    fn is_watched(&self, key: &[u8]) -> bool {
        split(Space::Lattice, key).is_some_and(|(table, _)| self.rules.iter().any(|it| it.0.table == table))
    }

    /// Lists a key. Without `before`, its rules will run on its whole value.
    fn list(&mut self, key: &[u8], before: Option<FactsRef>, incoming: FactsRef, order: ValueOrder) {
        let unseen = self.listed.entry(key.into()).or_insert_with(|| {
            self.queue.push_back(key.into());
            self.backlog_bytes += listing_bytes(key);
            Unseen::Delta(Delta::default())
        });
        self.backlog_bytes -= unseen.bytes();
        match (&mut *unseen, before) {
            (Unseen::Delta(delta), Some(before)) => delta.record(before, incoming, order),
            (unseen, _) => *unseen = Unseen::WholeValue,
        }
        self.backlog_bytes += unseen.bytes();
    }

    /// Marks a key in the store. Its rules may run on later deltas meanwhile, and will run on its whole value in the end.
    pub(super) fn spill(&mut self, disk: &mut Disk, key: &[u8]) {
        if !planted(Bug::SpilledKeyForgotten) {
            self.spilled.insert(&mut disk.cache, key);
            self.spilled.begin_lap(disk.keys);
        }
    }

    /// Spilled keys fill only half of the backlog's room, so that new changes keep their deltas and do not spill in turn.
    /// While new changes keep it fuller than that, spilled keys get up to half of the jobs. Swept and owing keys count as spilled.
    fn can_unspill(&self) -> bool {
        let quarters = if self.jobs_before_unspilling == 0 { 3 } else { 1 };
        (self.spilled.has_due() || self.owing.has_due() || self.sweep.is_under_way())
            && self.backlog_bytes <= self.allowance / 4 * quarters
            && self.listed.len() <= self.max_listed / 2 * quarters
    }

    fn unspill(&mut self, env: &Env, disk: &mut Disk) {
        // A listed key takes up to some twenty times the bytes of its mark.
        let budget = env.config.tuning.chunk_bytes.min(self.allowance / 8) / 20;
        let mut keys = self.sweep.take(disk, budget);
        keys.retain(|key| self.is_watched(key));
        keys.extend(self.spilled.take(disk.keys, &mut disk.cache, budget));
        keys.extend(self.owing.take(disk.keys, &mut disk.cache, budget));
        keys.iter().for_each(|key| self.list(key, None, FactsRef::default(), ValueOrder::OF_BYTES));
        self.jobs_before_unspilling = 1 + 2 * keys.len();
    }

    /// Does about a chunk's worth of work, counted in the bytes that it reads and writes, and leaves the rest for the
    /// next iteration. A long job has one pass in each iteration, so that it and the other keys never starve each other.
    pub(super) fn flush(&mut self, env: &mut Env, disk: &mut Disk, large: &LargeValues, caller: &mut Caller) {
        self.allowance = env.memory.allowance(Holder::Rules);
        for pass in self.targets.review(env, caller) {
            self.owing.insert(&mut disk.cache, &self.in_flight[&pass].job.key);
            self.end_write(pass);
        }
        if self.can_unspill() {
            self.unspill(env, disk);
        }
        if self.can_resume() && env.now >= self.resume_at {
            let job = self.paused.pop_front().expect("a job is paused");
            self.begin_pass(env, disk, caller, job);
        }
        let mut work = 0;
        while work < env.config.tuning.chunk_bytes {
            work += match self.ready.pop_front() {
                Some(number) => self.send_consequences(env, disk, caller, number),
                None if self.can_begin() => {
                    let job = self.begin_job(disk, large);
                    self.begin_pass(env, disk, caller, job)
                }
                None => break,
            };
        }
        env.memory.set(Holder::Rules, self.bytes());
    }

    fn can_begin(&self) -> bool {
        !self.queue.is_empty() && self.run_bytes + self.pass_bytes <= self.allowance / 2
    }

    /// A job that has begun waits only for writes, and not for the runs' memory, which only its going on can free.
    fn can_resume(&self) -> bool {
        !self.paused.is_empty() && self.pass_bytes <= self.allowance / 2
    }

    /// Takes up the changes of the next key in the queue.
    fn begin_job(&mut self, disk: &mut Disk, large: &LargeValues) -> Job {
        let key = self.queue.pop_front().expect("a key is queued");
        self.jobs_before_unspilling = self.jobs_before_unspilling.saturating_sub(1);
        let unseen = self.listed.insert(key.clone(), Unseen::Delta(Delta::default())).expect("it was queued");
        self.backlog_bytes -= unseen.bytes();
        if disk.cache.get(&key).is_empty() {
            // Vetting has left nothing of the key, so nothing follows from it.
            self.stalled.retain(|it| it.0 != key);
            return Job { key, runs: VecDeque::new(), only_new_facts: None };
        }
        let (table, _) = split(Space::Lattice, &key).expect("only lattice keys are listed");
        let mut facts_under = |prefix: &[u8]| large.facts_under(&mut disk.cache, &key, prefix);
        let mut runs = VecDeque::new();
        for (index, (_, inputs)) in self.rules.iter().enumerate().filter(|(_, (rule, _))| rule.table == table) {
            let of_rule = match &unseen {
                Unseen::WholeValue => vec![Run::on_whole_value(facts_under(&[]))],
                Unseen::Delta(delta) => {
                    Run::on_delta(inputs, delta, self.stalled.contains(&(key.clone(), index)), &mut facts_under)
                }
            };
            self.run_bytes += of_rule.iter().map(Run::bytes).sum::<usize>();
            runs.extend(of_rule.into_iter().map(|run| (index, run)));
        }
        let only_new_facts = match unseen {
            Unseen::Delta(delta) if planted(Bug::JoinedFactsNotSaved) => Some(delta.new_under(&[])),
            _ => None,
        };
        Job { key, runs, only_new_facts }
    }

    /// Runs a job until it ends or one of its runs has filled a slice, and begins to save what follows. Returns the work
    /// done.
    fn begin_pass(&mut self, env: &mut Env, disk: &mut Disk, caller: &mut Caller, mut job: Job) -> usize {
        let (table, name) = split(Space::Lattice, &job.key).expect("only lattice keys are listed");
        let (mut cause, mut consequences, mut effort) = (Facts::default(), Vec::new(), Effort::default());
        while let Some((index, mut run)) = job.runs.pop_front() {
            self.run_bytes -= run.bytes();
            let derived = run.advance(env, self.rules[index].0, name, &mut effort);
            self.run_bytes += run.bytes();
            if !derived.is_empty() && !std::mem::replace(&mut run.has_saved_its_facts, true) {
                cause.merge(run.facts());
            }
            consequences.extend(derived);
            self.note_stall(env, &job.key, index, &run);
            if !run.is_finished() {
                covered("rule went on in another pass");
                self.resume_at = self.resume_at.max(env.now + effort.rest);
                job.runs.push_front((index, run));
                break;
            }
            self.run_bytes -= run.bytes();
        }
        let work = effort.bytes + listing_bytes(&job.key);
        if consequences.is_empty() {
            self.end_pass(job);
            return work;
        }
        covered("rule fired");
        let cause = Derived { table, key: name.into(), facts: job.only_new_facts.take().unwrap_or(cause), retag: None };
        let consequences = by_target(consequences);
        let bytes = consequences.iter().chain([&cause]).map(write_bytes).sum();
        let number = self.targets.next_number();
        self.pass_bytes += bytes;
        let rpc =
            (!cause.facts.is_empty()).then(|| caller.begin(env, Owner::Rule(number), Work::merge(env, [cause], true)));
        self.in_flight.insert(number, Pass { job, consequences, bytes, rpc, unsaved: 0 });
        if rpc.is_none() {
            self.send_consequences(env, disk, caller, number);
        }
        work
    }

    /// A stall can end before the run's consequences are saved, since the key stays listed until they are.
    fn note_stall(&mut self, env: &mut Env, key: &Bytes, index: RuleIndex, run: &Run) {
        if run.is_over_budget() && self.stalled.insert((key.clone(), index)) {
            env.counts.rules_over_budget += 1;
            if self.stalled.len().is_power_of_two() {
                let state = env.known_table(self.rules[index].0.table).name;
                env.notice(format!(
                    "a rule is over its budget on a key of `{state}`, so some derived facts are missing"
                ));
            }
        } else if run.is_whole && run.is_finished() && !run.is_over_budget() && self.is_stalled() {
            self.stalled.remove(&(key.clone(), index));
        }
    }

    /// Returns the work done.
    fn send_consequences(&mut self, env: &mut Env, disk: &mut Disk, caller: &mut Caller, number: Number) -> usize {
        let pass = self.in_flight.get_mut(&number).expect("it was ready");
        let (begun, left_some_out) = self.targets.send(env, caller, number, std::mem::take(&mut pass.consequences));
        if left_some_out {
            self.owing.insert(&mut disk.cache, &pass.job.key);
        }
        let work = pass.bytes;
        pass.unsaved = begun;
        self.end_if_saved(number);
        work
    }

    /// Notes that a pass's cause has been saved, or that a target has answered.
    pub fn answered(&mut self, env: &mut Env, disk: &Disk, caller: &mut Caller, number: Number, outcome: Outcome) {
        if let Some(pass) = self.in_flight.get_mut(&number) {
            pass.rpc = None;
            return self.ready.push_back(number);
        }
        match self.targets.answered(env, caller, number, outcome) {
            Some(News::Saved(pass)) => self.end_write(pass),
            Some(News::Revived) => self.owing.begin_lap(disk.keys),
            None => {}
        }
        env.memory.set(Holder::Rules, self.bytes());
    }

    /// Notes that one shard has saved its part of a pass, or is owed it.
    fn end_write(&mut self, number: Number) {
        self.in_flight.get_mut(&number).expect("its write was in flight").unsaved -= 1;
        self.end_if_saved(number);
    }

    fn end_if_saved(&mut self, number: Number) {
        if self.in_flight[&number].unsaved == 0 {
            let Pass { job, bytes, .. } = self.in_flight.remove(&number).expect("it is in flight");
            self.pass_bytes -= bytes;
            self.end_pass(job);
        }
    }

    /// Goes on with a job, all of whose consequences so far are saved or owed.
    fn end_pass(&mut self, job: Job) {
        if !job.runs.is_empty() {
            self.paused.push_back(job);
        } else if matches!(&self.listed[&job.key], Unseen::Delta(delta) if delta.is_empty()) {
            self.listed.remove(&job.key);
            self.backlog_bytes -= listing_bytes(&job.key);
        } else {
            self.queue.push_back(job.key);
        }
    }

    /// Drops every job, and queues its key again. A job has a copy of facts that the key may be about to give up, and
    /// could never save those.
    pub fn abandon_jobs(&mut self, env: &mut Env, caller: &mut Caller) {
        let mut jobs = Vec::from_iter(self.paused.drain(..));
        for (_, Pass { job, rpc, .. }) in self.in_flight.drain() {
            rpc.into_iter().for_each(|rpc| caller.cancel(env, rpc));
            jobs.push(job);
        }
        self.targets.cancel_writes(env, caller);
        self.ready.clear();
        (self.run_bytes, self.pass_bytes) = (0, 0);
        for Job { key, .. } in jobs {
            self.list(&key, None, FactsRef::default(), ValueOrder::OF_BYTES);
            self.queue.push_back(key);
        }
        env.memory.set(Holder::Rules, self.bytes());
    }

    pub fn next_timer(&self, now: Time) -> Option<Time> {
        if !self.ready.is_empty() || self.can_begin() || self.can_unspill() {
            return Some(now);
        }
        self.can_resume().then_some(self.resume_at.max(now))
    }

    pub fn backlog(&self) -> usize {
        let marked = self.spilled.count() + self.owing.count();
        self.listed.len() + marked + self.only_stalled_keys().len() + usize::from(self.sweep.is_under_way())
    }

    pub fn is_stalled(&self) -> bool {
        !self.stalled.is_empty()
    }

    pub fn bytes(&self) -> usize {
        self.backlog_bytes + self.run_bytes + self.pass_bytes
    }
}

impl Unseen {
    fn bytes(&self) -> usize {
        match self {
            Unseen::WholeValue => 0,
            Unseen::Delta(delta) => delta.bytes(),
        }
    }
}

/// The memory that a key takes in the list and in the queue.
fn listing_bytes(key: &[u8]) -> usize {
    2 * key.len() + ENTRY_BYTES
}

/// Makes one write of all that goes to the same key, but for those that must read it first.
fn by_target(mut consequences: Vec<Derived>) -> Vec<Derived> {
    let mut targets = BTreeMap::<_, Facts>::new();
    for Derived { table, key, facts, .. } in consequences.extract_if(.., |it| it.retag.is_none()) {
        targets.entry((table, key)).or_default().merge(&facts);
    }
    consequences.extend(targets.into_iter().map(|((table, key), facts)| Derived { table, key, facts, retag: None }));
    consequences
}
