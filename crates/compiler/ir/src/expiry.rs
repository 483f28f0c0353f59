//! How long a program keeps keys and answers.
//!
//! Something that has expired is *gone* for good: its key or identity is never used again, and a step that meets it has
//! the outcome `expired`. Nothing goes before its duration has passed, and anything may go later. A key that nothing has
//! merged into, folded or sealed does not exist, and so never goes.

use crate::{Mark, Merge, Op, Program, RoleId, SettingId, Span, StateId};

/// What a state says of its keys. With neither part, it keeps them all.
#[derive(Clone, Debug, Default)]
pub struct Expiry {
    pub idle: Option<IdleExpiry>,
    /// `sealed with Note for 7 years`, counted from the commit of the seal.
    pub sealed: Option<Duration>,
}

/// `expires after 30 days at Role ordered "reason"`: a key goes if it is open, and has had no new fact or fold for so long.
#[derive(Clone, Debug)]
pub struct IdleExpiry {
    pub after: Duration,
    /// The role whose group for the key decides that it goes. It has the state's key type.
    pub role: RoleId,
    pub ordered: Option<Mark>,
    pub span: Span,
}

/// `30 days` or `setting days`. It is from a second to [`Duration::MAX_SECONDS`], whatever value the setting has.
#[derive(Clone, Copy, Debug)]
pub struct Duration {
    pub count: Count,
    pub unit: Unit,
    pub span: Span,
}

#[derive(Clone, Copy, Debug)]
pub enum Count {
    Literal(i64),
    /// An `Int` with a range.
    Setting(SettingId),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    Second,
    Minute,
    Hour,
    Day,
    /// 366 days, so that no number of years ends before the calendar says so.
    Year,
}

impl Duration {
    pub const MAX_SECONDS: i64 = 100 * Unit::Year.seconds();
}

impl Unit {
    pub const ALL: [Unit; 5] = [Unit::Second, Unit::Minute, Unit::Hour, Unit::Day, Unit::Year];

    /// In the singular. A program may add an `s`.
    pub fn name(self) -> &'static str {
        match self {
            Unit::Second => "second",
            Unit::Minute => "minute",
            Unit::Hour => "hour",
            Unit::Day => "day",
            Unit::Year => "year",
        }
    }

    pub const fn seconds(self) -> i64 {
        match self {
            Unit::Second => 1,
            Unit::Minute => 60,
            Unit::Hour => 3_600,
            Unit::Day => 86_400,
            Unit::Year => 366 * 86_400,
        }
    }
}

impl Expiry {
    /// Where the state says that some of its keys expire, if it does.
    pub fn span(&self) -> Option<Span> {
        self.idle.as_ref().map(|idle| idle.span).or(self.sealed.map(|sealed| sealed.span))
    }
}

impl Program {
    /// The state in which this step can meet a key that is gone, if there is one.
    pub fn expiring_state(&self, op: &Op) -> Option<StateId> {
        let (Op::Merge(Merge { state, .. })
        | Op::Read { state, .. }
        | Op::Close { state, .. }
        | Op::Seal { state, .. }
        | Op::Fold { state, .. }) = *op
        else {
            return None;
        };
        self.states[state].expiry.span().map(|_| state)
    }

    /// The states that an `erase` at this role takes its key from: those that say `expires … at` that role.
    pub fn erased_states(&self, role: RoleId) -> impl Iterator<Item = StateId> {
        (0..self.states.len()).filter(move |&id| self.states[id].expiry.idle.as_ref().is_some_and(|it| it.role == role))
    }

    /// The role and the duration of each `erase`.
    pub fn erasures(&self) -> impl Iterator<Item = (RoleId, Duration)> {
        self.erasures.iter().copied()
    }

    /// Comes after the last request has been added.
    pub fn find_erasures(&mut self) {
        let steps = self.requests.iter().flat_map(|request| request.flow.all_steps());
        let erasure =
            |step: &crate::Step| if let Op::Erase { role, within, .. } = step.op { Some((role, within)) } else { None };
        self.erasures = steps.filter_map(erasure).collect();
    }

    /// Whether this is a `once` whose answers can expire or be erased.
    pub fn may_lose_its_answer(&self, op: &Op) -> bool {
        matches!(*op, Op::Once { role, kept_for, .. } if kept_for.is_some() || self.erasures().any(|it| it.0 == role))
    }

    /// Each duration that the program keeps something for, or erases it within.
    pub fn lifetimes(&self) -> impl Iterator<Item = Duration> {
        let of_keys =
            self.states.iter().flat_map(|it| [it.expiry.idle.as_ref().map(|idle| idle.after), it.expiry.sealed]);
        let steps = self.requests.iter().flat_map(|request| request.flow.all_steps());
        of_keys.chain(steps.map(|step| step.op.kept_for())).flatten().chain(self.erasures().map(|it| it.1))
    }
}

impl Op {
    /// How long a `once` keeps each answer, unless that is for ever or this is another step.
    pub fn kept_for(&self) -> Option<Duration> {
        if let Op::Once { kept_for, .. } = self { *kept_for } else { None }
    }
}
