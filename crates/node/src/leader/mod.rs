//! What a shard's leader does, for one term: runs its workflows, and decides for its counters and ordered values.
//!
//! All of this is dropped when the term ends, and the next leader builds it again from the group's state.

mod decider;
mod proposer;
mod rounds;
mod shelf;
mod workflow;
mod workflows;

use decider::Decider;
pub use decider::keys_read_by;
use proposer::{Proposer, Then};
use rounds::{Peek, Rounds};
use workflows::Workflows;

use crate::client::{Client, Owner};
use crate::disk::Disk;
use crate::env::Env;
use crate::group::Group;
use crate::life::Life;
use crate::probe::mark;
use crate::wire::{Ask, Floor, Message, Tag};
use crate::{CallId, NodeId, Outcome, Program, Shard, Status, TableId, TableKind, Time, WorkflowId, WorkflowPage};

pub struct Leader {
    pub term: u64,
    program: &'static Program,
    links: Links,
    decider: Decider,
    workflows: Workflows,
}

/// The leader's two ways to its group: through the log, and past it.
struct Links {
    proposer: Proposer,
    rounds: Rounds,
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
    rounds: &'a mut Rounds,
}

impl<'a> Parts<'a> {
    fn with(self, Links { proposer, rounds }: &'a mut Links) -> Context<'a> {
        Context { env: self.env, disk: self.disk, client: self.client, proposer, rounds }
    }
}

impl Leader {
    pub fn begin(parts: Parts, shard: Shard, term: u64, program: &'static Program, group: &Group) -> Leader {
        mark("leader elected");
        let mut links = Links { proposer: Proposer::new(parts.env), rounds: Rounds::default() };
        let decider = Decider::new(parts.env, group.resident.markers.clone());
        let workflows = Workflows::recover(&mut parts.with(&mut links), shard, term, program, &group.resident);
        Leader { term, program, links, decider, workflows }
    }

    /// A question that goes unanswered is asked again.
    pub fn hear_ask(&mut self, parts: Parts, from: NodeId, tag: Tag, ask: Ask) {
        if self.links.proposer.is_full() {
            return;
        }
        let (cx, decider) = (&mut parts.with(&mut self.links), &mut self.decider);
        let is = |env: &Env, table: TableId, kind| env.table(table).is_some_and(|table| table.kind == kind);
        let (bounded, ordered) = (TableKind::Bounded, TableKind::Ordered);
        let outcome = match ask {
            Ask::Take { ticket, .. } | Ask::Settle { ticket, .. } | Ask::Fold { ticket, .. }
                if !cx.env.config.layout.has(ticket.sender) =>
            {
                None
            }
            Ask::Take { ticket, .. } | Ask::Fold { ticket, .. } if decider.is_spent(ticket) => {
                return mark("turned away by a floor");
            }
            Ask::Once(admission) => self.workflows.admit(cx, from, tag, admission),
            Ask::Deliver { table, delivery } if is(cx.env, table, bounded) => {
                Some(decider.deliver(cx, table, &delivery))
            }
            Ask::Peek { table, key } if is(cx.env, table, bounded) || is(cx.env, table, ordered) => {
                return cx.rounds.push(Peek { from, tag, table, key });
            }
            Ask::Take { ticket, table, amounts } if is(cx.env, table, bounded) => {
                decider.take(cx, ticket, table, amounts)
            }
            Ask::Settle { ticket, commit } => Some(decider.settle(cx, ticket, commit)),
            Ask::Fold { ticket, update: (version, step), table, key, event } if is(cx.env, table, ordered) => {
                match self.program.fold(step, version) {
                    Some(update) => Some(decider.fold(cx, ticket, update, table, &key, &event)),
                    None => return self.workflows.lack(cx.env, version),
                }
            }
            _ => None,
        };
        if let Some(outcome) = outcome {
            cx.proposer.then(Then::Tell(from, tag, outcome));
        }
    }

    pub fn hear_ask_floor(&mut self, from: NodeId) {
        if !self.links.proposer.is_full() {
            self.links.proposer.then(Then::Floor(from, self.workflows.floor()));
        }
    }

    pub fn hear_floor(&mut self, parts: Parts, sender: Shard, floor: Floor) {
        self.decider.hear_floor(&mut parts.with(&mut self.links), sender, floor);
    }

    pub fn job_done(&mut self, parts: Parts, owner: Owner, outcome: Outcome) {
        self.workflows.job_done(&mut parts.with(&mut self.links), owner, outcome);
    }

    pub fn called(&mut self, parts: Parts, id: CallId, response: Option<(u16, Vec<u8>)>) {
        self.workflows.called(&mut parts.with(&mut self.links), id, response);
    }

    pub fn settle_call(&mut self, parts: Parts, workflow: u64, key: &str, status: u16, body: Vec<u8>) {
        self.workflows.settle_call(&mut parts.with(&mut self.links), WorkflowId(workflow), key, status, body);
    }

    pub fn cancel(&mut self, parts: Parts, workflow: u64) {
        self.workflows.cancel(&mut parts.with(&mut self.links), WorkflowId(workflow));
    }

    pub fn list(&mut self, parts: Parts, from: u64, limit: usize) -> WorkflowPage {
        self.workflows.list(&parts.with(&mut self.links), from, limit)
    }

    /// Acts on what has been committed or confirmed, and on timers.
    pub fn advance(&mut self, parts: Parts, group: &Group) {
        let cx = &mut parts.with(&mut self.links);
        while let Some(actions) = cx.proposer.take_committed(group.applied()) {
            for action in actions {
                match action {
                    Then::Tell(to, tag, outcome) => cx.env.outbox.send(to, &Message::Outcome(tag, outcome)),
                    Then::Floor(to, floor) => cx.env.outbox.send(to, &Message::Floor(floor)),
                    Then::Committed(workflow) => self.workflows.committed(cx, workflow),
                }
            }
        }
        while let Some(Peek { from, tag, table, key }) = cx.rounds.take_confirmed() {
            let outcome = decider::peek(cx.env, cx.disk, table, &key);
            cx.env.outbox.send(from, &Message::Outcome(tag, outcome));
        }
        if std::mem::take(&mut cx.rounds.news) {
            self.workflows.hear_clocks(cx);
        }
        self.workflows.fire_timers(cx);
        self.workflows.page(cx, &group.resident);
        self.decider.fire_timers(cx.env);
    }

    /// `member` is a life.
    pub fn hear_confirmed(&mut self, life: &Life, group: &Group, member: u64, round: u64, clock: Time) {
        self.links.rounds.hear(member, round, clock, life.own(), group.voters());
    }

    pub fn end_batch(&mut self, env: &mut Env, life: &Life, group: &mut Group) {
        self.links.rounds.ask(env, self.term, &life.peers);
        self.links.proposer.propose(env, group);
    }

    /// The group's ticks are frequent enough for the decider and the rounds.
    pub fn next_timer(&self) -> Time {
        self.workflows.next_timer()
    }

    pub fn is_overloaded(&self) -> bool {
        self.links.proposer.is_full()
    }

    pub fn is_crowded(&self, env: &Env) -> bool {
        self.workflows.is_full(env, 100)
    }

    pub fn is_idle(&self) -> bool {
        self.links.proposer.is_idle() && self.links.rounds.is_empty()
    }

    pub fn describe(&self, now: Time, env: &Env, status: &mut Status) {
        self.workflows.describe(env, now, status);
        let hot_keys = self.decider.hot_keys.iter().map(|((table, key), takes)| {
            (env.schema.tables[*table as usize].name.to_string(), workflow::hex(key), *takes)
        });
        status.hot_keys = hot_keys.collect();
    }
}
