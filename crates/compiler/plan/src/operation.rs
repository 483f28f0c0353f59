//! Operations: what one step computes, what it journals, and the messages that it sends and waits for.

use becalm_ir::{
    self as ir, Clause, End, Expr, Key, Merge, PathPart, Pattern, RoleId, ServiceId, StateId, Step, StepId, VarId,
};

use crate::{Input, Mechanism, OtherCalls, Pass};

/// Operations that one machine performs in order, unless one of them leaves by an arm.
pub struct Block<'a> {
    pub operations: Vec<Operation<'a>>,
    /// The answer at the end. There is none if the last operation is a `Once`, whose workflow answers.
    pub answer: Option<&'a End>,
}

pub struct Operation<'a> {
    /// The step of the source, which gives the operation its id.
    pub step: &'a Step,
    pub action: Action<'a>,
    /// Whether a majority is first asked if the keys have room under their `limit`, which commits nothing. A workflow
    /// then reserves its places.
    pub checks_for_room: bool,
    /// Whether a majority is first asked if the keys are sealed or gone. One round serves this and the check for room.
    pub checks_for_end: bool,
    pub commit: Commit,
    /// The messages, which are all in flight together. A pure operation has none.
    pub messages: Vec<Message>,
    pub arms: Vec<Arm<'a>>,
    /// The passes that have changed the operation. A workflow's code hands them to the runtime as a `Schedule`.
    pub rewrites: Vec<Pass>,
    /// For the first of two joint reads, the state of the second.
    pub then_reads: Option<StateId>,
    /// For a call, what others the workflow might make instead.
    pub other_calls: OtherCalls,
}

/// What an operation computes. [`ir::Op`] gives the meaning of each.
pub enum Action<'a> {
    Let {
        name: VarId,
        value: &'a Expr,
    },
    Narrow {
        pattern: &'a Pattern,
        value: &'a Expr,
    },
    If {
        condition: &'a Expr,
    },
    Merge(&'a Merge),
    Read {
        read: Read<'a>,
        name: VarId,
        until: Option<&'a Expr>,
    },
    Close {
        read: Read<'a>,
        path: &'a [PathPart],
        item: VarId,
        identity: &'a Expr,
        manifest: &'a Expr,
        /// The id of the read that looks again for a conflict, if there can be one.
        second_read: Option<StepId>,
        name: VarId,
    },
    /// Hands the event to the workflow with this index among those of the role.
    Once {
        role: RoleId,
        workflow: usize,
        key: &'a Key,
        identity: &'a [Expr],
    },
    Seal {
        place: Place<'a>,
        name: VarId,
    },
    Take {
        place: Place<'a>,
        amount: &'a Expr,
        name: VarId,
    },
    /// Sends `event` to the [`Update`](crate::Update) of this step.
    Fold {
        place: Place<'a>,
        event: Vec<Input>,
        before: VarId,
        after: VarId,
    },
    /// The budget first pays for `prepaid`, the variables that are used after the call. An event that is too large to
    /// finish then faults before its call, while it can still be refused.
    Call {
        service: ServiceId,
        args: &'a [Expr],
        prepaid: Vec<VarId>,
        name: VarId,
    },
    Erase {
        role: RoleId,
        key: &'a Key,
    },
    Early(&'a End),
    /// Ends each hold in the same way. The commit of a seal has a note.
    Settle {
        verdict: Verdict,
        holds: Vec<(Hold<'a>, Option<&'a Expr>)>,
    },
}

/// The keys of a state that an operation acts on: one for each round of the clauses, or just one if there are none.
#[derive(Clone, Copy)]
pub struct Place<'a> {
    pub state: StateId,
    pub key: &'a Key,
    pub clauses: &'a [Clause],
}

#[derive(Clone, Copy)]
pub struct Read<'a> {
    pub place: Place<'a>,
    /// Whether the read ends as `unavailable` after a time. If not, it waits as long as it takes.
    pub may_give_up: bool,
}

#[derive(Clone, Copy)]
pub struct Hold<'a> {
    pub name: VarId,
    pub state: StateId,
    /// The `seal` or `take`, by whose id the runtime knows the hold.
    pub taken: &'a Step,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Commit,
    Release,
}

/// What an operation asks its workflow's group to commit. Outcomes need no commit of their own, and nor does the
/// workflow's admission: they go with the next one. An answer needs one, unless an operation has stored it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Commit {
    /// The operation has no effect, or it runs at a gateway, which has no journal.
    Nothing,
    /// The intent of the effect, from which a new leader would carry it out again.
    Intent,
    IntentAndAnswer,
}

/// A request and its reply. An operation on several keys sends one to the shard of each, all at once.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Message {
    pub to: Destination,
    pub mechanism: Mechanism,
    /// Whether it is for the workflow's own role and key, so that its sender is that key's leader and one of its replicas.
    pub is_for_own_key: bool,
    /// The hold that the message ends, if any, and how.
    pub settles: Option<(Verdict, VarId)>,
    pub sent: Sent,
    pub awaited: Awaited,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Destination {
    Role(RoleId),
    Service(ServiceId),
}

/// When a message may leave.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sent {
    AtOnce,
    /// Once the journal so far is committed.
    AfterCommit,
}

/// When the flow waits for a message's reply.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Awaited {
    BeforeNextStep,
    /// At the next `Settle`, or else before the answer is stored.
    BeforeAnswer,
    /// The message is still sent until it is acknowledged, but the client does not wait for that.
    Never,
}

/// Another way out of an operation.
pub struct Arm<'a> {
    /// The arm of the source, which says for which outcome it is and what it binds.
    pub source: &'a ir::Arm,
    /// Whether the outcome is known before anything is journalled or sent.
    pub is_local: bool,
    /// The message that gives back what a failed `seal` or `take` may have got in part.
    pub undo: Option<Message>,
    pub body: Block<'a>,
}

impl<'a> Operation<'a> {
    pub fn arm(&self, outcome: &ir::Outcome) -> Option<&Arm<'a>> {
        self.arms.iter().find(|arm| arm.source.outcome == *outcome)
    }
}

impl<'a> Action<'a> {
    pub fn is_pure(&self) -> bool {
        matches!(self, Action::Let { .. } | Action::Narrow { .. } | Action::If { .. })
    }

    /// The state and keys that the action itself names. A `Settle` reaches those of its holds.
    pub fn place(&self) -> Option<Place<'a>> {
        match *self {
            Action::Merge(Merge { state, key, clauses, .. }) => Some(Place { state: *state, key, clauses }),
            Action::Read { read, .. } | Action::Close { read, .. } => Some(read.place),
            Action::Seal { place, .. } | Action::Take { place, .. } | Action::Fold { place, .. } => Some(place),
            Action::Let { .. } | Action::Narrow { .. } | Action::If { .. } => None,
            Action::Once { .. } | Action::Call { .. } | Action::Settle { .. } => None,
            Action::Erase { .. } | Action::Early(_) => None,
        }
    }
}

/// Whether any of these operations passes the test, or any in their arms at any depth.
pub fn any_operation(operations: &[Operation], test: &impl Fn(&Operation) -> bool) -> bool {
    let in_arms = |operation: &Operation| operation.arms.iter().any(|arm| any_operation(&arm.body.operations, test));
    operations.iter().any(|operation| test(operation) || in_arms(operation))
}
