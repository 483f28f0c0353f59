//! The type of a stream: what is known of its events, apart from their values.
//!
//! Each property is here because a rule reads it, and keeps the place where it became so, for that rule's error.

use std::collections::BTreeMap;

use becalm_ir::{Request, RoleId, Span, StateId, VarId};

use crate::values::Number;

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamType {
    /// The request that the events come from. Disorder and duplicates begin there.
    pub source: Span,
    pub location: Location,
    pub order: Order,
    pub duplication: Duplication,
    /// The boundedness of each key whose final contents the events have been given, by the name of those contents.
    /// Every other key is unbounded.
    pub bounds: BTreeMap<VarId, Bound>,
}

/// Where the events are. It decides which keys they may seal.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Location {
    /// Whichever gateway took the request.
    Gateway,
    /// The consensus group that owns this key of the role.
    Role { role: RoleId, key: StreamKey },
}

/// Whether arrival can change the order of the events. It decides whether a fold needs a mark.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Order {
    Unordered,
    /// There is at most one event for each value of this key, and so only one order, which no hop can lose.
    ByKey(StreamKey),
}

/// Whether an event can come again. It decides what needs a `once`, whether that needs a mark, and what must be the
/// same on a retry.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Duplication {
    /// Events that agree in all these parameters are copies of one.
    AtLeastOnce(Vec<VarId>),
    /// Since this `once`, no two events agree in all these expressions.
    ExactlyOnce { once: Span, fields: Vec<Span> },
}

/// Whether contents that the events carry are still all that their key has. It decides what may be merged because of
/// them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    /// They are all that will ever count under this key of the state.
    Closed { state: StateId, key: Span },
    /// The seal was released here, so more can arrive.
    Reopened(Span),
}

/// An expression by whose value a stream is partitioned.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct StreamKey {
    pub span: Span,
    pub(crate) number: Number,
    pub(crate) is_constant: bool,
}

impl StreamType {
    /// Clients retry, and nothing says in what order their requests arrive or that they will ever stop.
    pub fn of_request(request: &Request) -> Self {
        StreamType {
            source: request.span,
            location: Location::Gateway,
            order: Order::Unordered,
            duplication: Duplication::AtLeastOnce(request.params.clone()),
            bounds: BTreeMap::new(),
        }
    }

    /// The state and the key of all that is closed.
    pub fn closed(&self) -> impl Iterator<Item = (StateId, Span)> {
        self.bounds.values().filter_map(|bound| match *bound {
            Bound::Closed { state, key } => Some((state, key)),
            Bound::Reopened(_) => None,
        })
    }

    pub(crate) fn close(&mut self, contents: VarId, state: StateId, key: Span) {
        self.bounds.insert(contents, Bound::Closed { state, key });
    }

    pub(crate) fn is_closed(&self, contents: VarId) -> bool {
        matches!(self.bounds.get(&contents), Some(Bound::Closed { .. }))
    }

    pub(crate) fn may_repeat(&self) -> bool {
        matches!(self.duplication, Duplication::AtLeastOnce(_))
    }

    /// Where the duplicates come from that the next role will see, with a label for that place.
    pub(crate) fn duplicates(&self) -> (Span, &'static str) {
        match self.duplication {
            Duplication::AtLeastOnce(_) => (self.source, "a client may send this any number of times"),
            Duplication::ExactlyOnce { once, .. } => {
                (once, "duplicates are removed here, but that holds only until the next hop")
            }
        }
    }
}
