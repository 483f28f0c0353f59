//! The workflows of one shard: which events are admitted, and what wakes each.

mod listing;
mod paging;

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use paging::Paging;

use super::Context;
use super::shelf::Shelf;
use super::workflow::{Journal, Recalled, Script, Shared, Workflow};
use crate::bytes::{decode, decode_each, encode};
use crate::client::Owner;
use crate::disk::key::Key;
use crate::env::{Env, HashMap};
use crate::group::journal::Note;
use crate::group::{Answer, Change, Name, Resident};
use crate::probe::{Bug, mark, planted};
use crate::wire::{Admission, Floor, Tag};
use crate::{CallId, Coroutine, Cx, NodeId, Outcome, Program, Run, Shard, Time, Trace, Version, WorkflowId};

pub struct Workflows {
    program: &'static Program,
    /// Those in memory.
    running: HashMap<WorkflowId, Box<Workflow>>,
    /// Those not yet answered, by the key under which their answer will be stored.
    by_name: HashMap<Key, WorkflowId>,
    /// Holds stale entries too: a workflow's `wake_at` is the truth.
    timers: BinaryHeap<Reverse<(Time, WorkflowId)>>,
    paging: Paging,
    shared: Shared,
    /// Only a faulty peer can have logged these. They are left as they are, and keep their names from being used again.
    unreadable: Vec<WorkflowId>,
    /// The last version that was asked for and is not here, and when.
    lacked: Option<(Version, Time)>,
}

impl Workflows {
    pub fn recover(cx: &mut Context, shard: Shard, term: u64, program: &'static Program, from: &Resident) -> Workflows {
        let mut workflows = Workflows {
            program,
            running: cx.env.new_map(),
            by_name: cx.env.new_map(),
            timers: BinaryHeap::new(),
            paging: Paging::default(),
            shared: Shared::new(cx.env, shard, term, Shelf::new(from.shelf)),
            unreadable: Vec::new(),
            lacked: None,
        };
        let mut recalled = Vec::new();
        for (&id, journal) in &from.journals {
            mark("workflow picked up by a new leader");
            match workflows.recall(cx, id, journal, false) {
                Some(workflow) => recalled.push(workflow),
                None => {
                    workflows.unreadable.push(id);
                    if let Some(Note::Admitted(admission)) = decode_each(journal).next() {
                        workflows.by_name.insert(name_of(cx, &admission), id);
                    }
                }
            }
        }
        recalled.iter_mut().for_each(|workflow| workflow.claim_locks(&mut workflows.shared));
        for (workflow, next) in recalled.into_iter().map(Recalled::into_parts) {
            match stored_answer(cx, &workflow.name) {
                Some(Answer::Given(_)) => workflows.start(cx, workflow, Workflow::pay_off),
                _ => workflows.start(cx, workflow, |workflow, cx, shared| workflow.go_on(cx, shared, next)),
            }
        }
        workflows
    }

    fn recall(&self, cx: &Context, id: WorkflowId, journal: &[u8], shelved: bool) -> Option<Recalled> {
        let mut notes = decode_each(journal);
        let Note::Admitted(admission) = notes.next()? else { return None };
        let (name, script) = (name_of(cx, &admission), self.script(cx, &admission).unwrap_or(Script::Lost));
        Recalled::new(cx.env, (id, name, admission.version), script, Journal { bytes: journal.len(), shelved }, notes)
    }

    fn script(&self, cx: &Context, admission: &Admission) -> Option<Script> {
        let (program, start) = self.program.workflow(admission.step, admission.version)?;
        let flow_cx = Cx::new(cx.env.settings[program].clone());
        Some(Script::Flow(Coroutine::new(flow_cx.clone(), start(flow_cx, &admission.event))))
    }

    /// Notes that this leader has been asked to run a version that it lacks. It gives no answer, not even a refusal,
    /// because a leader that had the version may have acted on an earlier copy of the question.
    pub fn lack(&mut self, env: &Env, version: Version) {
        mark("asked for a version that it lacks");
        self.lacked = Some((version, env.now));
    }

    /// Gives the answer if it is known already.
    pub fn admit(&mut self, cx: &mut Context, from: NodeId, tag: Tag, admission: Admission) -> Option<Outcome> {
        let name = name_of(cx, &admission);
        if let Some(&id) = self.by_name.get(&name) {
            self.with(cx, id, |workflow, _, _| workflow.add_caller(from, tag));
            return None;
        }
        match stored_answer(cx, &name).filter(|_| !planted(Bug::AnswerForgotten)) {
            Some(Answer::Given(reply)) => {
                mark("answer given again");
                return Some(Outcome::Answer(reply));
            }
            Some(Answer::Shelved(id)) => self.with_any(cx, id, |workflow, _, _| workflow.add_caller(from, tag)),
            None if self.is_full(cx.env, 200) => {}
            None => _ = self.create(cx, from, tag, name, admission),
        }
        None
    }

    fn create(&mut self, cx: &mut Context, from: NodeId, tag: Tag, name: Key, admission: Admission) -> Option<()> {
        let version = admission.version;
        let Some(script) = self.script(cx, &admission) else {
            self.lack(cx.env, version);
            return None;
        };
        let (id, journal) = (WorkflowId(self.shared.next_number()), Journal { bytes: 0, shelved: false });
        let (workflow, next) =
            Recalled::new(cx.env, (id, name, version), script, journal, [].into_iter())?.into_parts();
        cx.env.counts.workflows += 1;
        self.start(cx, workflow, |workflow, cx, shared| {
            workflow.add_caller(from, tag);
            workflow.log(cx, shared, &encode(&Note::Admitted(admission)));
            workflow.go_on(cx, shared, next);
        });
        Some(())
    }

    fn start(&mut self, cx: &mut Context, workflow: Box<Workflow>, act: impl Act) {
        let id = workflow.id;
        self.by_name.insert(workflow.name.clone(), id);
        self.paging.enter(cx.env.now, id, workflow.footprint());
        assert!(self.running.insert(id, workflow).is_none(), "a workflow is in memory once");
        self.with(cx, id, act);
    }

    /// Lets a workflow in memory act, then keeps the indexes true.
    fn with(&mut self, cx: &mut Context, id: WorkflowId, act: impl Act) {
        let Some(workflow) = self.running.get_mut(&id) else { return };
        let (wake_at, answered, footprint) = (workflow.wake_at, workflow.is_answered(), workflow.footprint());
        act(workflow, cx, &mut self.shared);
        self.paging.update(footprint, workflow.footprint());
        if workflow.is_answered() && !answered {
            self.by_name.remove(&workflow.name);
        }
        if workflow.has_ended() {
            cx.env.trace(|| Trace::Finished { run: Run::Workflow { shard: self.shared.shard, number: id.0 } });
            cx.proposer.change(&Change::End(id));
            self.paging.leave(workflow.footprint());
            self.running.remove(&id);
        } else if workflow.journal.shelved && workflow.is_idle() {
            self.page_out(cx, id, None);
        } else if workflow.wake_at != wake_at && workflow.wake_at != Time::MAX {
            self.timers.push(Reverse((workflow.wake_at, id)));
        }
        cx.proposer.may_end_entry(cx.env);
    }

    pub fn committed(&mut self, cx: &mut Context, id: WorkflowId) {
        self.with(cx, id, Workflow::committed);
    }

    pub fn job_done(&mut self, cx: &mut Context, owner: Owner, outcome: Outcome) {
        match owner {
            Owner::Step(id) => {
                self.pace_reads(cx.env.now, id, outcome.bytes_read());
                self.with(cx, id, |workflow, cx, shared| workflow.end_step(cx, shared, outcome));
            }
            Owner::Debt { workflow, due } => {
                self.with(cx, workflow, |workflow, cx, shared| workflow.debt_paid(cx, shared, due));
            }
            Owner::Request(_) | Owner::Forward(_) | Owner::Relay(..) => {}
        }
    }

    pub fn called(&mut self, cx: &mut Context, call: CallId, response: Option<(u16, Vec<u8>)>) {
        let Some((id, step)) = self.shared.end_attempt(call) else { return };
        self.with_any(cx, id, |workflow, cx, shared| workflow.called(cx, shared, step, response));
    }

    pub fn settle_call(&mut self, cx: &mut Context, id: WorkflowId, key: &str, status: u16, body: Vec<u8>) {
        self.with_any(cx, id, |workflow, cx, shared| {
            if workflow.is_calling_under(key) {
                workflow.hear_response(cx, shared, status, body);
            }
        });
    }

    pub fn cancel(&mut self, cx: &mut Context, id: WorkflowId) {
        self.with_any(cx, id, Workflow::cancel);
    }

    /// Some peer has told the time.
    pub fn hear_clocks(&mut self, cx: &mut Context) {
        for id in std::mem::take(&mut self.shared.timing) {
            self.with(cx, id, |workflow, cx, shared| {
                if workflow.hear_clocks(cx, shared) {
                    shared.timing.push(id);
                }
            });
        }
    }

    pub fn fire_timers(&mut self, cx: &mut Context) {
        while let Some(&Reverse((at, id))) = self.timers.peek() {
            let stale = self.running.get(&id).is_none_or(|workflow| workflow.wake_at != at);
            if !stale && at > cx.env.now {
                break;
            }
            self.timers.pop();
            if !stale {
                self.with(cx, id, Workflow::wake);
            }
        }
    }

    pub fn next_timer(&self) -> Time {
        self.timers.peek().map_or(Time::MAX, |timer| timer.0.0).min(self.next_sweep())
    }

    /// One slow workflow is one exception, and holds nothing else back.
    pub fn floor(&self) -> Floor {
        let mut live: Vec<_> = self.running.values().flat_map(|workflow| workflow.tickets()).copied().collect();
        live.sort_unstable();
        Floor { below: self.shared.last_number + 1, live }
    }
}

/// Something that a workflow does.
trait Act: FnOnce(&mut Workflow, &mut Context, &mut Shared) {}

impl<F: FnOnce(&mut Workflow, &mut Context, &mut Shared)> Act for F {}

fn name_of(cx: &Context, admission: &Admission) -> Key {
    Name::Answer { step: admission.step, key: &admission.key, identity: &admission.identity }.key(cx.disk, 0)
}

fn stored_answer(cx: &mut Context, name: &Key) -> Option<Answer> {
    Some(cx.proposer.get(cx.disk, name)).filter(|stored| !stored.is_empty()).map(decode)
}
