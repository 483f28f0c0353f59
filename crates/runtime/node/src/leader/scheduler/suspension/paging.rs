//! Which workflows are in memory. Those that wait are suspended when they have waited long or memory is short, so they
//! keep no other out. Each is brought back for a *look* when its reminder is due, when its key changes,
//! or when its client asks.

use std::collections::BTreeSet;

use crate::caller::{Owner, WAIT_LEASE};
use crate::consensus::{Answer, Resident};
use crate::env::Env;
use crate::flow_control::Holder;
use crate::leader::Context;
use crate::leader::calendar::Calendar;
use crate::leader::scheduler::{Act, Scheduler};
use crate::leader::suspended::{StoredJournal, WORK_OF_A_LOOK, WORK_OF_A_REMINDER};
use crate::leader::workflow::{Footprint, Workflow};
use crate::wire::{CorrelationId, FromReplica, Message};
use crate::{MILLISECOND, Micros, NodeId, Time, WorkflowId, metered};

/// The limit on the total size of resident journals. It does not grow with the node's memory, because they are copied
/// whole, in one iteration, into each checkpoint and each snapshot's metadata.
const MAX_JOURNAL_BYTES: usize = 20 << 20;
/// How often the workflows in memory are searched for those to suspend.
const SEARCH_EVERY: Micros = 100 * MILLISECOND;
/// The work that looks which achieve nothing may do in a microsecond, which is at most a fifth of a core.
const LOOKING_RATE: usize = 200;

#[derive(Default)]
pub struct Paging {
    pub total: Footprint,
    is_short: bool,
    search_at: Time,
    /// The workflows that the last search found waiting, with the largest last.
    waiting: Vec<(usize, WorkflowId)>,
    /// When the looks so far will have been paid for, at `LOOKING_RATE`.
    pub paid_at: Time,
    /// The work that has been refunded, which further looks spend before they are charged.
    refunded: usize,
    /// Whether the next look waits for something other than the time.
    pub is_held_up: bool,
    /// The number of the last of the [turns](crate::leader::scheduler::suspension::turns) that looks have taken.
    pub turn: usize,
}

impl Paging {
    /// Records that a workflow which took `before` now takes `after`.
    pub fn update(&mut self, env: &mut Env, before: Footprint, after: Footprint) {
        self.total.journal = self.total.journal + after.journal - before.journal;
        self.total.memory = self.total.memory + after.memory - before.memory;
        self.total.looked_at = self.total.looked_at + after.looked_at - before.looked_at;
        self.total.expected_cost = self.total.expected_cost + after.expected_cost - before.expected_cost;
        self.total.at_work = self.total.at_work + after.at_work - before.at_work;
        self.total.room_taken = self.total.room_taken + after.room_taken - before.room_taken;
        self.total.room_awaited = self.total.room_awaited + after.room_awaited - before.room_awaited;
        env.memory.update(Holder::Workflows, before.memory, after.memory);
    }

    /// Counts work that was done on a suspended workflow, which holds back the next looks.
    pub fn charge(&mut self, env: &Env, work: usize) {
        let unpaid = work.saturating_sub(self.refunded);
        self.refunded -= work - unpaid;
        self.paid_at = self.paid_at.max(env.now) + (unpaid * env.groups / LOOKING_RATE) as Micros;
    }

    /// Refunds a look that has led to progress, at a workflow that takes this much work to replay, and the reminder
    /// which that has made stale. So workflows leave the suspended set as fast as they could have entered it.
    pub fn refund(&mut self, work: usize) {
        self.refunded += WORK_OF_A_LOOK + work + WORK_OF_A_REMINDER;
    }

    /// Whether this work on a suspended workflow is to be charged. Clients may ask for a cheap one at any rate, so to
    /// charge for that would put off all other looks without limit.
    pub fn is_chargeable(work: usize, is_asked_for: bool) -> bool {
        !is_asked_for || work > WORK_OF_A_LOOK
    }
}

impl Scheduler {
    pub fn memory(&self) -> usize {
        self.paging.total.memory
    }

    /// Whether the group can take no new workflow. Suspension begins well before this, so it has not helped.
    pub fn is_full(&self, env: &Env) -> bool {
        self.is_over_its_limit(env) || self.has_long_wait_for_room(env) || self.shared.responses.lack_room()
    }

    pub(in crate::leader::scheduler) fn is_over_its_limit(&self, env: &Env) -> bool {
        self.has_more_than(env, |limit| limit)
    }

    /// Whether a key whose last workflow was expensive must wait for its next. Such workflows share one grant of credits
    /// until they end, unless there have lately been no ordinary ones to make way for.
    pub(in crate::leader::scheduler) fn must_hold_back(&self, env: &Env) -> bool {
        self.paging.total.expected_cost >= env.grant.credits && env.now < self.ordinary_ended_at + WAIT_LEASE
    }

    /// Works out whether memory is short. It is from three quarters of the limit until it is back at half, so that each
    /// search frees enough to be worth its cost.
    fn is_short(&mut self, env: &Env) -> bool {
        let was_short = self.paging.is_short;
        self.paging.is_short =
            self.has_more_than(env, if was_short { |limit| limit / 2 } else { |limit| limit / 4 * 3 });
        if self.paging.is_short && !was_short {
            self.paging.search_at = Time::MIN;
        }
        self.paging.is_short
    }

    /// Whether the workflows in memory take more than a part of what they may. A group may use what the node's other
    /// groups leave, and is never held to less than an equal share.
    fn has_more_than(&self, env: &Env, part_of: fn(usize) -> usize) -> bool {
        let (total, limit) = (self.paging.total, part_of(env.memory.allowance(Holder::Workflows)));
        env.memory.held(Holder::Workflows) > limit && total.memory * env.groups > limit
            || total.journal > part_of(env.share(MAX_JOURNAL_BYTES))
    }

    /// Suspends workflows, and looks at those that are due. `resident` has the committed journals.
    pub fn page(&mut self, cx: &mut Context, resident: &Resident) {
        let Footprint { journal, memory, looked_at, .. } = self.paging.total;
        assert!(!self.running.is_empty() || journal + memory + looked_at == 0, "each change of a footprint is counted");
        self.evict(cx, resident);
        if self.is_crowded() {
            self.end_overdue_looks(cx, self.paging.is_short, memory_for_looks(cx.env) / 2);
        }
        self.deliver_waiting_responses(cx);
        self.shared.suspended.refill_calendar(cx);
        self.shared.suspended.calendars.iter_mut().for_each(|calendar| calendar.tick(cx));
        self.survey.tick(cx.env, &self.shared.suspended);
        self.watches.tick(cx.env.now);
        self.look(cx);
        if !self.has_looks_due() {
            self.paging.refunded = 0;
        }
    }

    pub(in crate::leader::scheduler) fn next_look(&self) -> Time {
        let ticks = self.shared.suspended.calendars.iter().map(Calendar::next_tick);
        let is_wanted = self.has_looks_due() && !self.paging.is_held_up;
        let sweep_at = if self.is_crowded() { self.looks.next_sweep() } else { Time::MAX };
        ticks.fold(sweep_at, Time::min).min(if is_wanted { self.next_turn_at() } else { Time::MAX })
    }

    /// Whether the looks in memory may be keeping out other looks, or new workflows.
    fn is_crowded(&self) -> bool {
        self.paging.is_short || self.paging.is_held_up && self.has_looks_due()
    }

    fn evict(&mut self, cx: &mut Context, resident: &Resident) {
        let (now, suspend_after) = (cx.env.now, cx.env.config.tuning.suspend_after);
        let is_short = self.is_short(cx.env);
        if now >= self.paging.search_at {
            self.paging.search_at = now + SEARCH_EVERY;
            if is_short || !self.awaiting_room.is_empty() {
                self.stop_waiting_for_dead_shards(cx, is_short);
            }
            let waiting = self
                .running
                .values()
                .filter(|it| it.should_be_suspended(now, suspend_after, is_short || self.is_in_the_way(it)));
            self.paging.waiting = waiting.map(|workflow| (workflow.footprint().memory, workflow.id)).collect();
            self.paging.waiting.sort_unstable();
        }
        while cx.proposer.has_room()
            && let Some((_, id)) = self.paging.waiting.pop()
        {
            let is_short = self.is_short(cx.env);
            let workflow = self
                .running
                .get(&id)
                .filter(|it| it.should_be_suspended(now, suspend_after, is_short || self.is_in_the_way(it)));
            let Some(workflow) = workflow.filter(|it| !it.is_advancing(cx)) else { continue };
            if workflow.awaits_a_shard() && self.looks.is_patient(now, id) {
                continue;
            }
            let committed = resident.journals.get(&id).filter(|journal| journal.len() == workflow.journal.bytes);
            if workflow.journal.suspended {
                self.page_out(cx, id, None);
            } else if let Some(journal) = committed {
                self.page_out(cx, id, Some(&journal));
                cx.proposer.may_end_entry(cx.env);
            }
        }
    }

    /// Workflows that kept coming for a dead shard would otherwise fill the group, with seconds of waiting each.
    fn stop_waiting_for_dead_shards(&mut self, cx: &mut Context, is_short: bool) {
        let in_vain =
            self.running.values().filter(|it| (is_short || self.is_in_the_way(it)) && it.awaits_a_dead_shard(cx));
        for id in BTreeSet::from_iter(in_vain.map(|workflow| workflow.id)) {
            self.with(cx, id, Workflow::lose_patience);
        }
    }

    /// Looks at the suspended workflows whose locks others are waiting for.
    pub(in crate::leader::scheduler) fn look_at_wanted(&mut self, cx: &mut Context) {
        for id in std::mem::take(&mut self.shared.locks.wanted) {
            self.with_any(cx, id, |_, _, _| {});
        }
    }

    /// Looks at a suspended workflow before its reminder is due, unless memory is short.
    pub(in crate::leader::scheduler) fn look_early(&mut self, cx: &mut Context, id: WorkflowId) {
        let is_in_hand = self.running.contains_key(&id) || self.shared.responses.has_one_for(id);
        if !is_in_hand
            && !self.is_short(cx.env)
            && let Some(journal) = self.shared.suspended.journal(cx, id)
        {
            self.look_at(cx, id, &journal, None);
        }
    }

    /// Adds a caller to the waiters of a suspended workflow. An expensive one is left alone unless looks have time to
    /// spare, so that asking costs the leader no more than waiting does. So is any, while responses wait for room.
    /// Its caller asks again when its lease is over.
    pub(in crate::leader::scheduler) fn ask_suspended(
        &mut self,
        cx: &mut Context,
        id: WorkflowId,
        from: NodeId,
        correlation_id: CorrelationId,
    ) {
        let is_too_expensive = self.paging.paid_at > cx.env.now && self.shared.suspended.is_expensive(cx, id);
        if is_too_expensive {
            self.survey.pause(cx.env.now);
        }
        if is_too_expensive || self.shared.responses.lack_room() {
            cx.env.outbox.send(from, &Message::FromReplica(correlation_id, FromReplica::Waiting));
        } else if let Some(journal) = self.shared.suspended.journal(cx, id) {
            self.look_at(cx, id, &journal, Some((from, correlation_id)));
        }
    }

    /// Runs `act` on a workflow for an operator or a seal. A response that waits comes first, so that no operator overrules it.
    pub(in crate::leader::scheduler) fn with_any(&mut self, cx: &mut Context, id: WorkflowId, act: impl Act) {
        self.deliver(cx, id);
        self.with_paged_in(cx, id, act);
    }

    /// Runs `act` on a workflow, first resuming it if it is suspended. That is no look, so it is not charged.
    pub(in crate::leader::scheduler) fn with_paged_in(&mut self, cx: &mut Context, id: WorkflowId, act: impl Act) {
        if self.running.contains_key(&id) {
            self.with(cx, id, act);
        } else if let Some(journal) = self.shared.suspended.journal(cx, id) {
            self.page_in(cx, id, &journal, None, act);
        }
    }

    pub(in crate::leader::scheduler) fn look_at(
        &mut self,
        cx: &mut Context,
        id: WorkflowId,
        journal: &StoredJournal,
        waiter: Option<(NodeId, CorrelationId)>,
    ) {
        let work = self.page_in(cx, id, journal, waiter, |_, _, _| {});
        if Paging::is_chargeable(work, waiter.is_some()) {
            self.paging.charge(cx.env, WORK_OF_A_LOOK + work);
        }
    }

    /// Replays a suspended workflow, sets it going for the `waiter` that has asked, if any, and then runs `after`. Returns
    /// the work of the replay.
    pub(in crate::leader::scheduler) fn page_in(
        &mut self,
        cx: &mut Context,
        id: WorkflowId,
        journal: &StoredJournal,
        waiter: Option<(NodeId, CorrelationId)>,
        after: impl Act,
    ) -> usize {
        let (replayed, work) = metered(|| self.replay(cx, id, &journal.bytes, Some(journal.notes)));
        cx.run_queue.charge(cx.env, work);
        let Some(mut replayed) = replayed else { return work };
        self.looks.begin(cx.env.now, id);
        self.watches.remove(cx, id);
        let answer = cx.answer_in(&replayed.workflow.name, cx.proposer.read_once(cx.disk, &replayed.workflow.name));
        if let Some(Answer::Given(..)) = answer {
            self.start(cx, replayed.into_answered(), Workflow::settle_after_answer);
            return work;
        }
        replayed.claim_locks(&mut self.shared);
        let (workflow, next) = replayed.into_parts();
        self.start(cx, workflow, |workflow, cx, shared| {
            waiter.into_iter().for_each(|(node, correlation_id)| workflow.add_waiter(cx, shared, node, correlation_id));
            workflow.send_settlements(cx, shared);
            match answer {
                Some(Answer::Withheld(_, reply)) if !workflow.is_at_a_call() => workflow.go_on_to(cx, shared, reply),
                _ => workflow.go_on(cx, shared, next),
            }
            after(workflow, cx, shared);
        });
        work
    }

    /// Drops a workflow from memory. `journal` is needed unless the workflow is suspended already.
    pub(in crate::leader::scheduler) fn page_out(&mut self, cx: &mut Context, id: WorkflowId, journal: Option<&[u8]>) {
        let workflow = self.running.remove(&id).expect("it is in memory");
        self.by_name.remove(&workflow.name);
        self.timers.remove(&(workflow.wake_at(), id));
        self.looks.forget(id);
        if workflow.early_answer().is_some() {
            self.watches.wake_at_once();
        }
        workflow.watched().into_iter().for_each(|read| self.watches.add(cx, &mut self.shared.numbers, id, read));
        self.thaws.awaiting_operator.retain(|it| !matches!(it.1, Owner::Settlement { workflow, .. } if workflow == id));
        self.paging.update(cx.env, workflow.footprint(), Footprint::default());
        workflow.suspend(cx, &mut self.shared, journal);
    }
}

/// A workflow stays until its look is over, so looks must leave memory for new workflows.
pub(in crate::leader::scheduler) fn memory_for_looks(env: &Env) -> usize {
    env.share(env.memory.allowance(Holder::Workflows)) / 4
}
