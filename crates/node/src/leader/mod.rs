//! What a shard's leader does, for one term: runs its workflows, and decides for its counters and ordered values.
//!
//! All of this is dropped when the term ends, and the next leader builds it again from the group's state.

mod call;
mod decider;
mod journal;
mod peeks;
mod proposer;
mod step;
pub mod vet;
mod workflows;

use decider::Decider;
pub use decider::keys_read_by;
pub use journal::trace_notes;
use peeks::{Peek, Peeks};
use proposer::{Proposer, Then};
use workflows::Workflows;

use crate::client::{Client, Owner};
use crate::disk::Disk;
use crate::env::Env;
use crate::group::Group;
use crate::life::Life;
use crate::probe::mark;
use crate::wire::{Ask, Floor, Message, Tag};
use crate::{CallId, FoldFn, NodeId, Outcome, Shard, Status, StepId, TableId, TableKind, Time, WorkflowFn};

pub struct Leader {
    pub term: u64,
    proposer: Proposer,
    decider: Decider,
    peeks: Peeks,
    workflows: Workflows,
}

/// The role's compiled code.
#[derive(Clone, Copy)]
pub struct Code {
    pub workflows: &'static [(StepId, WorkflowFn)],
    pub folds: &'static [(StepId, FoldFn)],
}

/// The rest of the node.
pub struct Parts<'a> {
    pub env: &'a mut Env,
    pub disk: &'a mut Disk,
    pub client: &'a mut Client,
}

struct Context<'a> {
    env: &'a mut Env,
    disk: &'a mut Disk,
    client: &'a mut Client,
    proposer: &'a mut Proposer,
}

impl<'a> Parts<'a> {
    fn with(self, proposer: &'a mut Proposer) -> Context<'a> {
        Context { env: self.env, disk: self.disk, client: self.client, proposer }
    }
}

impl Leader {
    pub fn begin(parts: Parts, shard: Shard, term: u64, code: Code, group: &Group) -> Leader {
        mark("leader elected");
        let mut proposer = Proposer::new(parts.env);
        let decider = Decider::new(parts.env, code.folds, group.resident.markers.clone());
        let workflows =
            Workflows::recover(&mut parts.with(&mut proposer), shard, term, code.workflows, &group.resident);
        Leader { term, proposer, decider, peeks: Peeks::default(), workflows }
    }

    /// A question that goes unanswered is asked again.
    pub fn hear_ask(&mut self, parts: Parts, from: NodeId, tag: Tag, ask: Ask) {
        if self.proposer.is_full() {
            return;
        }
        let (cx, decider) = (&mut parts.with(&mut self.proposer), &mut self.decider);
        let is = |env: &Env, table: TableId, kind| env.table(table).is_some_and(|table| table.kind == kind);
        let (bounded, ordered) = (TableKind::Bounded, TableKind::Ordered);
        let outcome = match ask {
            Ask::Take { ticket, .. } | Ask::Settle { ticket, .. } | Ask::Fold { ticket, .. }
                if decider.is_spent(ticket) || !cx.env.config.layout.has(ticket.sender) =>
            {
                return mark("turned away by a floor");
            }
            Ask::Once(admission) => self.workflows.admit(cx, from, tag, admission),
            Ask::Deliver { table, delivery } if is(cx.env, table, bounded) => {
                Some(decider.deliver(cx, table, &delivery))
            }
            Ask::Peek { table, key } if is(cx.env, table, bounded) || is(cx.env, table, ordered) => {
                return self.peeks.push(Peek { from, tag, table, key });
            }
            Ask::Take { ticket, table, amounts } if is(cx.env, table, bounded) => {
                decider.take(cx, ticket, table, amounts)
            }
            Ask::Settle { ticket, commit } => Some(decider.settle(cx, ticket, commit)),
            Ask::Fold { ticket, table, key, event } if is(cx.env, table, ordered) => {
                decider.fold(cx, ticket, table, &key, &event)
            }
            _ => None,
        };
        if let Some(outcome) = outcome {
            cx.proposer.then(Then::Tell(from, tag, outcome));
        }
    }

    pub fn hear_ask_floor(&mut self, from: NodeId) {
        if !self.proposer.is_full() {
            self.proposer.then(Then::Floor(from, self.workflows.floor()));
        }
    }

    pub fn hear_floor(&mut self, parts: Parts, sender: Shard, floor: Floor) {
        self.decider.hear_floor(&mut parts.with(&mut self.proposer), sender, floor);
    }

    pub fn job_done(&mut self, parts: Parts, owner: Owner, outcome: Outcome) {
        self.workflows.job_done(&mut parts.with(&mut self.proposer), owner, outcome);
    }

    pub fn called(&mut self, parts: Parts, id: CallId, response: Option<(u16, Vec<u8>)>) {
        self.workflows.called(&mut parts.with(&mut self.proposer), id, response);
    }

    pub fn settle_call(&mut self, parts: Parts, workflow: u64, status: u16, body: Vec<u8>) {
        self.workflows.hear_response(&mut parts.with(&mut self.proposer), workflow, status, body);
    }

    /// Acts on what has been committed, and on timers.
    pub fn advance(&mut self, parts: Parts, applied: u64) {
        let cx = &mut parts.with(&mut self.proposer);
        while let Some(actions) = cx.proposer.take_committed(applied) {
            for action in actions {
                match action {
                    Then::Tell(to, tag, outcome) => cx.env.outbox.send(to, &Message::Outcome(tag, outcome)),
                    Then::Floor(to, floor) => cx.env.outbox.send(to, &Message::Floor(floor)),
                    Then::Proceed(workflow) => self.workflows.proceed(cx, workflow),
                }
            }
        }
        while let Some(Peek { from, tag, table, key }) = self.peeks.take_confirmed() {
            let outcome = decider::peek(cx.env, cx.disk, table, &key);
            cx.env.outbox.send(from, &Message::Outcome(tag, outcome));
        }
        self.workflows.fire_timers(cx);
        self.decider.fire_timers(cx.env);
    }

    /// `member` is a life.
    pub fn hear_confirmed(&mut self, life: &Life, group: &Group, member: u64, round: u64) {
        self.peeks.hear(member, round, life.own(), group.voters());
    }

    pub fn end_batch(&mut self, env: &mut Env, life: &Life, group: &mut Group) {
        self.peeks.ask(env, self.term, &life.peers);
        self.proposer.propose(env, group);
    }

    /// The group's ticks are frequent enough for the decider and the peeks.
    pub fn next_timer(&self) -> Time {
        self.workflows.next_timer()
    }

    pub fn is_overloaded(&self) -> bool {
        self.proposer.is_full()
    }

    pub fn is_crowded(&self, env: &Env) -> bool {
        self.workflows.is_crowded(env, 1)
    }

    pub fn is_idle(&self) -> bool {
        self.proposer.is_idle() && self.peeks.is_empty()
    }

    pub fn describe(&self, now: Time, env: &Env, status: &mut Status) {
        status.stuck_calls = self.workflows.stuck_calls(env, now);
        let hot_keys =
            self.decider.hot_keys.iter().map(|((table, key), takes)| {
                (env.schema.tables[*table as usize].name.to_string(), call::hex(key), *takes)
            });
        status.hot_keys = hot_keys.collect();
    }
}
