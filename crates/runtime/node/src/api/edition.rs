//! What a node knows of one version of its program, mostly for the sake of the others.

use crate::{Request, RoleId, StepId, TableId};

#[derive(Clone, Copy, Debug)]
pub struct Edition {
    /// All that stored data depends on, as a subject, an aspect of it, a bound and a value.
    pub clauses: &'static [(&'static str, &'static str, Bound, u64)],
    /// A digest of the rules, or 0 if there are none.
    pub rules: u64,
    /// How many times the ordinary budget each event has.
    pub budget_factor: usize,
    /// The states whose seals are all decided at one constant key, each with the role of that.
    pub global_seals: &'static [(TableId, RoleId)],
    /// Where this version finds values in a request's body or query, or `None` if it refuses it for anything but its token.
    pub values_read: fn(&Request) -> Option<Places>,
    /// Judges the requests that have compiled ends.
    pub admit: crate::AdmitFn,
    /// Whether a request comes to a route that is `live`.
    pub is_live: fn(&Request) -> bool,
    /// The program's text.
    pub source: &'static str,
    /// Each step that the runtime carries out.
    pub steps: &'static [(StepId, NamedStep)],
}

/// A step as its author knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct NamedStep {
    pub request: &'static str,
    pub line: usize,
    /// The operator and what it works on, such as `take seats`.
    pub words: &'static str,
}

/// Each place is the names of the fields and variants that lead to a value.
type Places = std::collections::BTreeSet<Vec<&'static str>>;

impl Edition {
    /// For a program that no compiler wrote.
    pub const NONE: Edition = Edition {
        clauses: &[],
        rules: 0,
        budget_factor: 1,
        global_seals: &[],
        values_read: |_| None,
        admit: |_, _, _, _| None,
        is_live: |_| false,
        source: "",
        steps: &[],
    };

    /// Whether this version accepts a request which the `other` would refuse, or of which it would ignore some value.
    pub fn reads_more_than(&self, other: &Edition, request: &Request) -> bool {
        (self.values_read)(request).is_some_and(|own| (other.values_read)(request).is_none_or(|it| !own.is_subset(&it)))
    }
}

/// What a later version must do about a clause.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Bound {
    /// Have it with the same value.
    Same,
    /// Have it with this value or a greater one.
    AtLeast,
    /// The same value, if it has any clause with this subject.
    WhileUsed,
    /// Keep it. It stands for every other clause with its subject.
    Retired,
}
