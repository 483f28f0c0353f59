//! What a node knows of one version of its program for the sake of the others.

use crate::{Request, StepId};

#[derive(Clone, Copy, Debug)]
pub struct Edition {
    /// All that stored data depends on, as a subject, an aspect of it, a bound and a value.
    pub clauses: &'static [(&'static str, &'static str, Bound, u64)],
    /// A digest of the rules, or 0 if there are none.
    pub rules: u64,
    /// How many values this version finds in a request, or `None` if it refuses it for anything but its token.
    pub values_read: fn(&Request) -> Option<usize>,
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

impl Edition {
    /// For a program that no compiler wrote.
    pub const NONE: Edition = Edition { clauses: &[], rules: 0, values_read: |_| None, source: "", steps: &[] };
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
