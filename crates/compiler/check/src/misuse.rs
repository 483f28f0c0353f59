//! Where a value must be fixed, or at least growing, and what to say when it is not.
//!
//! The error points first at the read and only then at the use, because the read is where the fix goes.

use becalm_ir::{Clause, Expr, Span, StateId, StateKind, VarId};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::growth::{Loss, Monotonicity};

/// An unmarked read of a lattice, or a watch.
pub struct Origin {
    pub span: Span,
    pub state: StateId,
    pub kind: OriginKind,
    /// One error for each is enough, since one fix cures them all.
    pub blamed: bool,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum OriginKind {
    Read,
    ReadUntil,
    Watch,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Need {
    Branch,
    Answer,
    Threshold,
    ThresholdOperand,
    Key,
    Identity,
    Manifest,
    Amount,
    Argument,
    Duration,
    Update,
    Note,
    Element,
    Maximum,
    Minimum,
    Flag,
    Facts,
}

impl Need {
    /// The title, the label on the use, and what would go wrong.
    fn wording(self) -> (&'static str, &'static str, &'static str) {
        const FIXED: &str = "this must not change, but it can";
        const RETRACTED: &str = "What is merged stays for ever, even if a later read would not have derived it.";
        const TIMING: &str = "The result would depend on which facts happened to have arrived.";
        match self {
            Need::Branch => (
                "a test of a growing value has an else branch",
                "the event is routed by how much has arrived so far",
                "\"Not yet\" cannot be told from \"never\": a fact that is on its way would send the event the other way.",
            ),
            Need::Answer => (
                "an unbounded stream is folded or negated as a final answer",
                "a fact that is on its way could contradict this answer",
                "A reply may show a lower bound of a growing value, which later facts can only add to.",
            ),
            Need::Threshold => (
                "`until` needs a condition that stays true once it is true",
                "this can turn false again",
                "Whether the wait ended would depend on the moments at which the value was looked at.",
            ),
            Need::ThresholdOperand => (
                "`until` depends on an earlier read that is still growing",
                "only the value that this step reads is read again",
                "The wait could go on for ever although the threshold has been passed.",
            ),
            Need::Key => ("a key is computed from a growing value", FIXED, TIMING),
            Need::Identity => (
                "an identity is computed from a growing value",
                FIXED,
                "A retry could come under another identity, and be counted twice.",
            ),
            Need::Manifest => (
                "a manifest is still growing",
                FIXED,
                "The wait could end on a part of the manifest, and call a part of the data complete.",
            ),
            Need::Amount => ("an amount is computed from a growing value", FIXED, TIMING),
            Need::Argument => ("an external call is given a growing value", FIXED, TIMING),
            Need::Duration => ("a wait is as long as a growing value", FIXED, TIMING),
            Need::Update => ("a fold is given a growing value", FIXED, TIMING),
            Need::Note => ("a seal's note is computed from a growing value", FIXED, TIMING),
            Need::Element => ("a value that can change is merged into a set", FIXED, RETRACTED),
            Need::Maximum => ("a value that can fall is merged into a `Max`", "this may only rise", RETRACTED),
            Need::Minimum => ("a value that can rise is merged into a `Min`", "this may only fall", RETRACTED),
            Need::Flag => ("a test that can turn false is merged into a `Flag`", "this may only turn true", RETRACTED),
            Need::Facts => {
                ("a merge depends on what has not arrived", "this may let through more, never less", RETRACTED)
            }
        }
    }
}

impl<'a> Checker<'a> {
    pub(crate) fn require_fixed(&mut self, expr: &Expr, need: Need) {
        let monotonicity = self.values.growth.shape(expr).worst();
        self.misuse(monotonicity, expr.span, need);
    }

    /// Binds the clauses' variables, and requires that they run over the same items whenever they run.
    pub(crate) fn require_fixed_clauses(&mut self, clauses: &'a [Clause], need: Need) {
        if let (monotonicity, Some(span)) = self.values.clauses(clauses) {
            self.misuse(monotonicity, span, need);
        }
    }

    pub(crate) fn require_rising(&mut self, monotonicity: Monotonicity, at: Span, need: Need) {
        if !matches!(monotonicity, Monotonicity::Rises(_)) {
            self.misuse(monotonicity, at, need);
        }
    }

    /// Reports that what is at `at` moves as `monotonicity` says. A fixed monotonicity meets every need.
    pub(crate) fn misuse(&mut self, monotonicity: Monotonicity, at: Span, need: Need) {
        let Some(name) = monotonicity.origin() else { return };
        let Some(origin) = self.origins.get_mut(&name).filter(|origin| !origin.blamed) else { return };
        origin.blamed = true;
        let (span, kind) = (origin.span, origin.kind);
        let (title, label, explanation) = need.wording();
        let growing = format!("`{}` is still growing", self.variable_name(name));
        let cause = monotonicity.loss().and_then(|Loss { cause, .. }| cause);
        // One place gets one label, and the cause is the more telling.
        let (label, cause) = match cause {
            Some((place, why)) if place == at => (why, None),
            _ => (label, cause),
        };
        let error = match kind {
            OriginKind::Watch => Diagnostic::new(title, at, label).also(span, growing).explain(explanation),
            OriginKind::ReadUntil if need != Need::Threshold => {
                Diagnostic::new("an end marker can overtake its data", span, format!("{growing} after this wait"))
                    .also(at, label)
                    .explain("Passing a threshold says that some facts have arrived, not that no others will.")
            }
            _ => Diagnostic::new(title, span, growing).also(at, label).explain(explanation),
        };
        let error = cause.into_iter().fold(error, |error, (place, why)| error.also(place, why));
        self.errors.push(error.hint(self.remedy(name, need)));
    }

    fn remedy(&self, name: VarId, need: Need) -> String {
        const MARK: &str = "add `ordered \"why any moment's value will do\"` to the read";
        let origin = &self.origins[&name];
        let state = &self.program.states[origin.state];
        match (origin.kind, need) {
            (OriginKind::Watch, _) => {
                "derive only what more facts cannot undo, or do this in a request, from a read marked `ordered`".into()
            }
            (_, Need::Threshold) => {
                "wait for a threshold, such as `count(xs) >= n`, `x in xs`, `best >= some(n)` or a flag".into()
            }
            (OriginKind::ReadUntil, _) => format!(
                "have the producers say what they sent, and wait for all of it with `close {}[…] by … expecting …`",
                state.name
            ),
            (_, Need::Branch) => format!("wait for the threshold with `until`, or {MARK}"),
            _ if matches!(state.kind, StateKind::Lattice { seal_note: Some(_), .. }) => {
                format!("make it final with `seal`, or {MARK}")
            }
            _ => format!("make it final with `close` or `seal`, or {MARK}"),
        }
    }
}
