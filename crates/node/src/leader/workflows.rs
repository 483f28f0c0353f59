//! The workflows of one shard: which events are admitted, and what wakes each.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use super::Context;
use super::journal::Note;
use super::proposer::Name;
use super::step::{Shared, Workflow};
use crate::bytes::{decode, decode_each, encode};
use crate::client::Owner;
use crate::disk::key::Key;
use crate::env::{Env, HashMap};
use crate::group::Resident;
use crate::probe::{Bug, mark, planted};
use crate::wire::{Admission, Floor, Tag};
use crate::{CallId, Coroutine, Cx, NodeId, Outcome, Shard, StepId, StuckCall, Time, WorkflowFn};

/// Journals are in memory, and are copied whole into each checkpoint and each snapshot's base.
const MAX_JOURNAL_BYTES: usize = 20 << 20;

pub struct Workflows {
    code: &'static [(StepId, WorkflowFn)],
    running: HashMap<u64, Box<Workflow>>,
    /// Those not yet answered, by the key under which their answer will be stored.
    by_name: HashMap<Key, u64>,
    /// Holds stale entries too: a workflow's `wake_at` is the truth.
    timers: BinaryHeap<Reverse<(Time, u64)>>,
    shared: Shared,
    /// Only a faulty peer can have logged these. Other shards must go on keeping their markers.
    unreadable: Vec<u64>,
}

impl Workflows {
    pub fn recover(
        cx: &mut Context,
        shard: Shard,
        term: u64,
        code: &'static [(StepId, WorkflowFn)],
        resident: &Resident,
    ) -> Workflows {
        let (running, by_name, shared) = (cx.env.new_map(), cx.env.new_map(), Shared::new(cx.env, shard, term));
        let mut workflows =
            Workflows { code, running, by_name, timers: BinaryHeap::new(), shared, unreadable: Vec::new() };
        for (&number, journal) in &resident.journals {
            mark("workflow picked up by a new leader");
            let mut notes = decode_each(journal);
            let created = match notes.next() {
                Some(Note::Admitted(admission)) => workflows.create(cx, number, &admission),
                _ => None,
            };
            let Some(mut workflow) = created else {
                cx.env.notice(format!("workflow {number} has no event that this program knows, and is left as it is"));
                workflows.unreadable.push(number);
                continue;
            };
            workflow.recall(&mut workflows.shared, notes.collect(), journal.len());
            workflows.running.insert(number, workflow);
        }
        // Only once every lock is known may any of them go on to take a new one.
        for &number in resident.journals.keys() {
            workflows.with(cx, number, |workflow, cx, shared| workflow.replay(cx, shared));
        }
        for &number in resident.journals.keys() {
            workflows.with(cx, number, |workflow, cx, shared| workflow.go_on(cx, shared));
        }
        workflows
    }

    fn create(&mut self, cx: &Context, number: u64, admission: &Admission) -> Option<Box<Workflow>> {
        let (_, start) = self.code.iter().find(|workflow| workflow.0 == admission.step)?;
        let (name, flow_cx) = (name_of(cx, admission), Cx::new(cx.env.settings.clone()));
        self.by_name.insert(name.clone(), number);
        Some(Box::new(Workflow::new(number, name, Coroutine::new(flow_cx.clone(), start(flow_cx, &admission.event)))))
    }

    /// Gives the answer if it is known already.
    pub fn admit(&mut self, cx: &mut Context, from: NodeId, tag: Tag, admission: Admission) -> Option<Outcome> {
        let name = name_of(cx, &admission);
        if let Some(workflow) = self.by_name.get(&name).and_then(|number| self.running.get_mut(number)) {
            workflow.add_waiter(from, tag);
            return None;
        }
        let answer = cx.proposer.get(cx.disk, &name);
        if !answer.is_empty() && !planted(Bug::AnswerForgotten) {
            mark("answer given again");
            return Some(Outcome::Answer(decode(answer)));
        }
        if self.is_crowded(cx.env, 2) {
            return None;
        }
        let number = self.shared.next_number();
        let mut workflow = self.create(cx, number, &admission)?;
        cx.env.counts.workflows += 1;
        workflow.add_waiter(from, tag);
        workflow.note(cx, &mut self.shared, &encode(&Note::Admitted(admission)));
        self.running.insert(number, workflow);
        self.with(cx, number, |workflow, cx, shared| {
            workflow.replay(cx, shared);
            workflow.go_on(cx, shared);
        });
        None
    }

    /// Lets a workflow act, then keeps the indexes true.
    fn with(&mut self, cx: &mut Context, number: u64, act: impl FnOnce(&mut Workflow, &mut Context, &mut Shared)) {
        let Some(workflow) = self.running.get_mut(&number) else { return };
        let (wake_at, answered) = (workflow.wake_at, workflow.is_answered());
        act(workflow, cx, &mut self.shared);
        if workflow.wake_at != wake_at && workflow.wake_at != Time::MAX {
            self.timers.push(Reverse((workflow.wake_at, number)));
        }
        if workflow.is_answered() && !answered {
            self.by_name.remove(&workflow.name);
        }
        if workflow.end_if_done(cx, &mut self.shared) {
            self.running.remove(&number);
        }
        cx.proposer.may_end_entry(cx.env);
    }

    pub fn proceed(&mut self, cx: &mut Context, number: u64) {
        self.with(cx, number, Workflow::proceed);
    }

    pub fn job_done(&mut self, cx: &mut Context, owner: Owner, outcome: Outcome) {
        match owner {
            Owner::Step(number) => {
                self.with(cx, number, |workflow, cx, shared| workflow.finish_step(cx, shared, outcome))
            }
            Owner::Chore { workflow, urgent } => {
                self.with(cx, workflow, |workflow, cx, shared| workflow.finish_chore(cx, shared, urgent));
            }
            Owner::Request(_) | Owner::Forward(_) | Owner::Relay(..) => {}
        }
    }

    pub fn called(&mut self, cx: &mut Context, id: CallId, response: Option<(u16, Vec<u8>)>) {
        let Some((number, step)) = self.shared.calls.remove(&id) else { return };
        self.with(cx, number, |workflow, cx, shared| workflow.called(cx, shared, step, response));
    }

    pub fn hear_response(&mut self, cx: &mut Context, number: u64, status: u16, body: Vec<u8>) {
        self.with(cx, number, |workflow, cx, shared| _ = workflow.hear_response(cx, shared, status, body));
    }

    pub fn fire_timers(&mut self, cx: &mut Context) {
        while let Some(&Reverse((at, number))) = self.timers.peek() {
            let stale = self.running.get(&number).is_none_or(|workflow| workflow.wake_at != at);
            if !stale && at > cx.env.now {
                break;
            }
            self.timers.pop();
            if !stale {
                self.with(cx, number, Workflow::wake);
            }
        }
    }

    pub fn next_timer(&self) -> Time {
        self.timers.peek().map_or(Time::MAX, |timer| timer.0.0)
    }

    /// One stuck workflow is one exception, and holds nothing else back.
    pub fn floor(&self) -> Floor {
        let mut live: Vec<_> = self.running.keys().chain(&self.unreadable).copied().collect();
        live.sort_unstable();
        Floor { below: self.shared.last_number + 1, live }
    }

    pub fn is_crowded(&self, env: &Env, factor: usize) -> bool {
        self.running.len() >= factor * env.config.tuning.max_workflows
            || self.shared.journal_bytes >= factor * MAX_JOURNAL_BYTES
    }

    pub fn stuck_calls(&self, env: &Env, now: Time) -> Vec<StuckCall> {
        let mut stuck: Vec<_> = self.running.values().filter_map(|workflow| workflow.stuck_call(env, now)).collect();
        stuck.sort_unstable_by_key(|call| call.workflow);
        stuck
    }
}

fn name_of(cx: &Context, admission: &Admission) -> Key {
    Name::Answer { step: admission.step, key: &admission.key, identity: &admission.identity }.key(cx.disk, 0)
}
