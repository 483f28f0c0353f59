//! One workflow, as a state machine: durable execution by a write-ahead journal and replay.
//!
//! The script asks for an operation. If that has an effect, its intent is journalled, and it is begun only once that is
//! committed. Its outcome is journalled in turn, and the script is resumed. A new leader replays the journal, and begins
//! again the effect that has no outcome.

mod call;
mod ledger;
mod script;
mod steps;
mod waiting;

pub use call::hex;
use call::{Calling, InFlight};
use ledger::{Debt, Ledger, Locks};
pub use script::Script;
use smallvec::SmallVec;
use waiting::Wait;

use super::Context;
use super::proposer::Then;
use super::shelf::Shelf;
use crate::client::{Due, JobId, Owner, Work};
use crate::disk::key::Key;
use crate::env::{Env, HashMap};
use crate::group::journal::Note;
use crate::group::{Answer, Change};
use crate::probe::{Bug, planted};
use crate::wire::Tag;
use crate::{Bytes, CallId, Next, NodeId, Outcome, Reply, Shard, StepId, TableId, Time, Version, WorkflowId};

/// The earliest are forgotten; they ask again.
const MAX_CALLERS: usize = 64;

/// What the workflows of a shard have in common.
pub struct Shared {
    pub shard: Shard,
    term: u64,
    /// Numbers workflows, tickets and rounds of sealing. The term is in the high bits, so they grow from leader to leader.
    pub last_number: u64,
    /// Of the workflows in memory. Those of the others are on the shelf.
    locks: Locks,
    pub shelf: Shelf,
    /// The attempts that are in flight.
    calls: HashMap<CallId, InFlight>,
    /// How many of those are retries that no client asked for.
    retries_in_window: usize,
    /// The workflows whose calls are waiting to hear the clocks.
    pub timing: Vec<WorkflowId>,
}

pub struct Workflow {
    pub id: WorkflowId,
    /// The key under which its answer is stored.
    pub name: Key,
    version: Version,
    script: Script,
    ledger: Ledger,
    state: State,
    pub wake_at: Time,
    pub wait: Wait,
    pub journal: Journal,
    /// The debts that have been sent and not yet acknowledged.
    unpaid: SmallVec<[Due; 2]>,
    callers: SmallVec<[(NodeId, Tag); 1]>,
}

#[derive(Clone, Copy)]
pub struct Journal {
    pub bytes: usize,
    /// It is in the store, and not among the group's resident journals.
    pub shelved: bool,
}

/// What workflows in memory take up.
#[derive(Clone, Copy, Default)]
pub struct Footprint {
    pub journal: usize,
    pub weight: usize,
    /// How many the sweep has brought. One that a client has asked for stays longer, and must not take their places.
    pub visiting: usize,
}

enum State {
    /// Waiting for the journal to be committed.
    Logging(Plan),
    Working(StepId, JobId),
    /// For a key that another workflow has locked.
    Queued {
        step: StepId,
        table: TableId,
        key: Bytes,
        until: Time,
    },
    /// Between two reads of a value that has not reached its threshold.
    Resting(StepId),
    Calling(StepId, Box<Calling>),
    /// Waiting for the debts of a commit or a release to be acknowledged.
    Settling(StepId),
    /// Its version is missing, or it has faulted after a call. It keeps its holds until that version is back, or an
    /// operator ends it.
    Parked,
    /// Waiting for counters to hear what it has given back.
    Answering(Reply),
    Answered,
}

/// What to begin once the journal is committed.
enum Plan {
    Work { step: StepId, work: Box<Work>, may_give_up: bool },
    Rest(StepId),
    Call(StepId, Box<Calling>),
    Settle(StepId),
    Park,
}

impl Shared {
    pub fn new(env: &Env, shard: Shard, term: u64, shelf: Shelf) -> Shared {
        let (locks, calls) = (env.new_map(), env.new_map());
        Shared { shard, term, last_number: term << 36, locks, shelf, calls, retries_in_window: 0, timing: Vec::new() }
    }

    pub fn next_number(&mut self) -> u64 {
        self.last_number += 1;
        self.last_number
    }
}

/// A workflow that has been read from its journal, and has not yet been set going.
pub struct Recalled {
    pub workflow: Box<Workflow>,
    locks: Locks,
    next: Option<Next>,
}

impl Recalled {
    /// `notes` follow the admission. `None` if no program could have written them.
    pub fn new(
        env: &Env,
        (id, name, version): (WorkflowId, Key, Version),
        script: Script,
        journal: Journal,
        notes: impl Iterator<Item = Note>,
    ) -> Option<Recalled> {
        let script::Replayed { script, mut ledger, locks, next } = script.replay(env, notes)?;
        if journal.shelved {
            // It was put there owing nothing.
            ledger.owed.clear();
        }
        let (state, wait, callers) = (State::Parked, Wait::new(env.now, journal.shelved), SmallVec::new());
        let wake_at = Time::MAX;
        let workflow = Workflow {
            id,
            name,
            version,
            script,
            ledger,
            state,
            wake_at,
            wait,
            journal,
            unpaid: SmallVec::new(),
            callers,
        };
        Some(Recalled { workflow: Box::new(workflow), locks, next })
    }

    /// Every workflow's locks must be claimed before any is set going.
    pub fn claim_locks(&mut self, shared: &mut Shared) {
        shared.locks.extend(self.locks.drain());
    }

    /// The workflow, and what its script asks for.
    pub fn into_parts(self) -> (Box<Workflow>, Option<Next>) {
        (self.workflow, self.next)
    }
}

impl Workflow {
    pub fn add_caller(&mut self, node: NodeId, tag: Tag) {
        if !self.callers.contains(&(node, tag)) {
            if self.callers.len() == MAX_CALLERS {
                self.callers.remove(0);
            }
            self.callers.push((node, tag));
            self.wait.has_earned_retry = true;
        }
    }

    pub fn footprint(&self) -> Footprint {
        let weight = if let Script::Flow(flow) = &self.script { flow.weight() } else { 0 };
        let visiting = usize::from(self.journal.shelved && self.callers.is_empty());
        Footprint { journal: self.journal.bytes, weight, visiting }
    }

    /// Adds an encoded [`Note`] to the journal.
    pub fn log(&mut self, cx: &mut Context, shared: &mut Shared, note: &[u8]) {
        self.leave_shelf(cx, shared);
        assert!(!self.is_answered(), "nothing follows an answer");
        self.journal.bytes += note.len();
        self.wait = Wait::new(cx.env.now, false);
        cx.proposer.change(&Change::Notes(self.id, note));
    }

    /// An earlier leader has answered. An answer is final, whatever the program would now do, so only debts are left.
    pub fn pay_off(&mut self, cx: &mut Context, shared: &mut Shared) {
        self.state = State::Answered;
        self.send_debts(cx, shared);
    }

    fn answer(&mut self, cx: &mut Context, shared: &mut Shared, reply: Reply) {
        assert!(self.ledger.holds().next().is_none(), "a workflow settles its holds before it answers");
        self.leave_shelf(cx, shared);
        if self.is_giving_back() && !planted(Bug::AnswerBeforeRelease) {
            self.state = State::Answering(reply);
        } else {
            self.tell(cx, reply);
        }
        if !self.ledger.owed.is_empty() {
            cx.proposer.then(Then::Committed(self.id));
        }
    }

    fn tell(&mut self, cx: &mut Context, reply: Reply) {
        for (node, tag) in self.callers.drain(..) {
            cx.proposer.then(Then::Tell(node, tag, Outcome::Answer(reply.clone())));
        }
        cx.proposer.put(self.name.clone(), &Answer::Given(reply));
        self.state = State::Answered;
    }

    /// A debt is never given up: it is sent until it is acknowledged.
    fn send_debts(&mut self, cx: &mut Context, shared: &Shared) {
        for debt in self.ledger.owed.drain(..) {
            let due = debt.due();
            self.unpaid.push(due);
            cx.client.begin(cx.env, Owner::Debt { workflow: self.id, due }, debt.into_work(cx.env, shared.shard));
        }
    }

    pub fn debt_paid(&mut self, cx: &mut Context, shared: &mut Shared, due: Due) {
        self.unpaid.remove(self.unpaid.iter().position(|&unpaid| unpaid == due).expect("it was sent"));
        match &self.state {
            State::Answering(reply) if !self.is_giving_back() => self.tell(cx, reply.clone()),
            _ => self.end_settlement(cx, shared),
        }
    }

    fn is_giving_back(&self) -> bool {
        self.ledger.owed.iter().map(Debt::due).chain(self.unpaid.iter().copied()).any(|due| due == Due::BeforeAnswer)
    }

    fn owes_nothing(&self) -> bool {
        self.ledger.owed.is_empty() && self.unpaid.is_empty()
    }

    pub fn tickets(&self) -> &[u64] {
        &self.ledger.tickets
    }

    pub fn is_answered(&self) -> bool {
        matches!(self.state, State::Answered)
    }

    /// Only now may its journal go, and its markers elsewhere.
    pub fn has_ended(&self) -> bool {
        self.is_answered() && self.owes_nothing()
    }
}
