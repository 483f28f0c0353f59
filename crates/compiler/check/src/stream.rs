//! The type of a stream: what is known of its events, apart from their values.
//!
//! Keys and identities are given as the spans of the expressions that compute them.

use becalm_ir::{Program, Request, RoleId, Span, StateId};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StreamType {
    pub location: Location,
    pub order: Order,
    pub duplication: Duplication,
    pub bound: Bound,
    /// Whether the event has left something on a majority of disks.
    pub durable: bool,
    pub determinism: Determinism,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Location {
    /// Whichever gateway took the request.
    Gateway,
    /// The consensus group that owns this key of the role.
    Role { role: RoleId, key: Span },
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Order {
    Unordered,
    /// The events with one value of this key have just been put in an agreed order. The next hop loses it.
    ByKey(Span),
}

/// Whether a stream can repeat an event, with the fields that identify one event.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Duplication {
    AtLeastOnce(Vec<Span>),
    ExactlyOnce(Vec<Span>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Bound {
    Unbounded,
    /// The event carries all that will ever count under this key of the state.
    Closed {
        state: StateId,
        key: Span,
    },
}

/// What a repeat of the event would see.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Determinism {
    /// The same path and the same values.
    Deterministic,
    /// The same path, with values that may have grown.
    LowerBound,
    /// Whatever a marked race gives that time.
    Racy,
    /// The outcomes that were logged the first time.
    Logged,
}

impl StreamType {
    /// Clients retry, and nothing says in what order their requests arrive or that they will ever stop.
    pub fn of_request(program: &Program, request: &Request) -> Self {
        let fields = request.params.iter().map(|&param| program.variables[param].span).collect();
        StreamType {
            location: Location::Gateway,
            order: Order::Unordered,
            duplication: Duplication::AtLeastOnce(fields),
            bound: Bound::Unbounded,
            durable: false,
            determinism: Determinism::Deterministic,
        }
    }

    /// After `once` nothing weakens a stream, since every outcome is logged.
    pub(crate) fn weaken(&mut self, to: Determinism) {
        self.determinism = self.determinism.max(to);
    }
}
