//! All that an event can ask of the world, and all that the world can say back.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{RoleId, StateId, StepId};

use crate::{Answer, ExternalCall, Facts, Value};

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    /// Outcomes: `Done`, `Sealed`, `Full`, `AllFull`. There may be no key at all.
    Merge { state: StateId, facts: BTreeMap<Value, Facts> },
    /// For `read` and `close`. Outcomes: `Values`, `Final`, `Unavailable`.
    Read { state: StateId, keys: BTreeSet<Value> },
    /// Outcomes: `Done` for the first event of this step, key and identity, and `Repeat` for the others.
    Once { role: RoleId, key: Value, identity: Vec<Value> },
    /// Outcomes: `Value` (the contents, now held), `Busy`, `Sealed`, `Unavailable`.
    Seal { state: StateId, key: Value },
    /// Outcomes: `Done` (now held), `Short`, `Busy`, `Unavailable`.
    Take { state: StateId, amounts: BTreeMap<Value, i64> },
    /// Outcome: `Value`, the one before the fold. [`Event::folded`](crate::Event::folded) gives the one after it.
    Fold { state: StateId, key: Value },
    /// Outcome: `Answered`.
    Call(ExternalCall),
    /// A seal comes with its note. Outcome: `Done`.
    Commit(Vec<(Held, Option<Value>)>),
    /// Also asked for by a step that faults while its event holds something and has no lasting effect. Outcome: `Done`.
    Release(Vec<Held>),
    /// Outcome: `Done`.
    Erase { role: RoleId, key: Value },
    /// Outcome: `Done`, from when the event's client and its repeats may be told this.
    Early(Answer),
}

/// What a hold is on, and the step that made it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Held {
    Key { step: StepId, state: StateId, key: Value },
    Units { step: StepId, state: StateId, amounts: BTreeMap<Value, i64> },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Outcome {
    Done,
    Value(Value),
    /// The value of each key that was read.
    Values(BTreeMap<Value, Value>),
    /// The one key that was read is sealed.
    Final {
        contents: Value,
        note: Value,
    },
    Sealed,
    Full,
    /// Like `Full`, for a workflow's merge that found no room in any of its keys. Before a `once` that is not known.
    AllFull,
    Busy,
    Short(BTreeSet<Value>),
    Unavailable,
    /// Some key of the step is gone, or the answer of its `once`. Any step on something that expires can have this outcome.
    Expired,
    /// A read that began after the deadline of its wait has fallen short.
    Late,
    /// The first event's answer.
    Repeat(Answer),
    /// An external service gave the answer of this name.
    Answered {
        name: String,
        body: Value,
    },
}
