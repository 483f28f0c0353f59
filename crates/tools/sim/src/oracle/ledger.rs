//! What the runs did to each key, once their code has been found right. The state checks read nothing else.

use std::collections::BTreeMap;
use std::fmt;

use becalm_interpret::{Event, Value};
use becalm_ir::StateId;
use becalm_node::{Bytes, Call, Run};

use super::wire::FactMap;
use crate::history::Moment;

pub const NEVER: Moment = Moment::MAX;

/// One key of one state.
pub type StateKey = (StateId, Bytes);

pub type Writes = Vec<(StateKey, FactMap)>;

/// An operation took effect, if at all, between these moments.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Span {
    /// `None` for the last reads, which are made when all else is over.
    pub run: Option<Run>,
    pub began: Moment,
    pub ended: Moment,
}

#[derive(Default)]
pub struct Ledger<'p> {
    pub lattices: BTreeMap<StateKey, LatticeLog>,
    pub counters: BTreeMap<StateKey, CounterLog>,
    pub folds: BTreeMap<StateKey, Vec<Access<'p>>>,
    /// Merges that were turned away, with their keys. Which key did that is not said.
    pub rejections: Vec<(Span, Rejection, Writes)>,
    /// Takes that were told `busy`, with their amounts. Which key was busy is not said.
    pub contended: Vec<(Span, Vec<(StateKey, u64)>)>,
    /// Each call with the status and body that settled it.
    pub calls: Vec<(Span, Call, u16, Bytes)>,
    /// The calls that an operator gave up, with when each began. Each may have taken effect once.
    pub abandoned_calls: Vec<(Moment, Call)>,
    /// For each run and translated response, the service's own responses that mean the same.
    pub originals: BTreeMap<(Run, Bytes), Vec<Vec<u8>>>,
    /// Operations that found one of their keys gone. Which key is not said.
    pub expired: Vec<(Span, Vec<StateKey>)>,
    /// The merges among those which could not tell whether they had stored their facts.
    pub merges_in_doubt: Vec<(Span, Vec<StateKey>)>,
    /// The steps that have erased each key.
    pub erasures: BTreeMap<StateKey, Vec<Span>>,
    /// When the last fold began that each ordered value has had.
    pub last_folds: BTreeMap<StateKey, Moment>,
    /// A ledger for each state that an edit has retired, with the ids of the last version that has it.
    pub retired: BTreeMap<becalm_node::TableId, Ledger<'p>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Rejection {
    Sealed,
    Full,
}

#[derive(Default)]
pub struct LatticeLog {
    pub writes: Vec<Write>,
    pub reads: Vec<Read>,
    pub seals: Vec<Seal>,
    /// When merges were told `sealed`, which of all their keys only this one can have said.
    pub said_sealed: Vec<Moment>,
}

#[derive(Debug)]
pub struct Write {
    pub span: Span,
    pub facts: FactMap,
    pub fate: Fate,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Fate {
    Acknowledged,
    Unknown,
    /// The write's client was told that nothing was stored.
    Refused,
}

#[derive(Debug)]
pub struct Read {
    pub span: Span,
    pub facts: FactMap,
    /// The seal's payload, if the read found the key sealed.
    pub payload: Option<Bytes>,
}

#[derive(Debug)]
pub struct Seal {
    pub span: Span,
    pub outcome: Sealing,
    pub ending: Ending,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Sealing {
    SealedValue(FactMap),
    Busy,
    Sealed,
    Unavailable,
}

/// What became of a seal or a take.
#[derive(Clone, Debug)]
pub struct Ending {
    /// The commit or release. Both moments are `NEVER` if there was none.
    pub span: Span,
    /// The note, if it was committed.
    pub committed: Option<Bytes>,
    /// When a commit began that a forced recovery then left to an operator, or `NEVER`. It may have reached the counter.
    pub withdrawn_commit: Moment,
    /// The moment by which every counter knows how the hold ended: the workflow is over, or the whole cluster has been
    /// quiescent.
    pub gone: Moment,
}

#[derive(Default)]
pub struct CounterLog {
    pub increments: Vec<Increment>,
    pub takes: Vec<Take>,
    pub counts: Vec<(Span, i64)>,
}

#[derive(Debug)]
pub struct Increment {
    pub span: Span,
    pub identity: Bytes,
    pub amount: u64,
    pub fate: Fate,
}

#[derive(Debug)]
pub struct Take {
    pub span: Span,
    pub amount: u64,
    pub outcome: Taking,
    pub ending: Ending,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Taking {
    Held,
    /// This key was named as short.
    Short,
    /// The take was turned down, and this key was not named as short.
    Declined,
    GaveUp,
}

/// One use of an ordered value.
pub struct Access<'p> {
    pub span: Span,
    pub kind: AccessKind<'p>,
}

pub enum AccessKind<'p> {
    /// A read is one of these that changes nothing.
    Changed { before: Value, after: Value },
    /// The update of this event errored, on some value that is not known.
    Errored(Box<Event<'p>>),
}

impl fmt::Debug for Span {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let moment = |moment| if moment == NEVER { "never".to_owned() } else { format!("@{moment}") };
        match self.run {
            Some(run) => write!(f, "{} ({} to {})", crate::trace::name(run), moment(self.began), moment(self.ended)),
            None => write!(f, "the last read"),
        }
    }
}
