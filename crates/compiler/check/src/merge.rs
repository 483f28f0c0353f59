//! What may be merged: only facts that no later fact, and no retry, would take back.

use becalm_ir::{BinaryOp, Clause, Expr, ExprKind, Lattice, Merge, Program, Span, StateKind, Step, entry_keys};
use becalm_syntax::Diagnostic;

use crate::flow::Path;
use crate::growth::{Monotonicity, Shape, place_of};
use crate::misuse::Need;
use crate::values::{Inputs, RacyRead};
use crate::{Bound, Checker, StreamType};

/// The lattice at the end of a merge's path. Adding to a `Bounded` is like adding to a counter.
pub fn target<'a>(program: &'a Program, merge: &Merge) -> &'a Lattice {
    let StateKind::Lattice { lattice, .. } = &program.states[merge.state].kind else { return &Lattice::Counter };
    merge.path.iter().fold(lattice, Lattice::descend)
}

/// What says where a fact goes and which fact it is, apart from its value.
pub fn address(merge: &Merge) -> impl Iterator<Item = &Expr> {
    std::iter::once(&merge.key.value).chain(entry_keys(&merge.path)).chain(&merge.identity)
}

impl<'a> Checker<'a> {
    pub(crate) fn merge_step(&mut self, step: &Step, merge: &'a Merge, path: &Path) -> Inputs {
        let stream = &path.stream;
        self.monotone(merge, step.span, stream.duplicates());
        if stream.may_repeat() && *target(self.program, merge) == Lattice::Counter {
            self.same_increment_on_retry(merge);
            self.no_other_increment_on_retry(step, merge, path);
        }
        let operands = address(merge).chain([&merge.value]).chain(merge.clauses.iter().map(Clause::input));
        let inputs = self.values.inputs(operands);
        if stream.may_repeat() {
            self.note_settings(step, merge, inputs.setting, path);
        }

        let by_data = inputs.racy_reads.iter().map(|racy_read| (*racy_read, None));
        let by_control = path.control.iter().map(|(racy_read, test)| (*racy_read, Some(*test)));
        // Nothing can contradict what a seal gave for as long as its key is closed.
        let stale: Vec<_> = by_control.chain(by_data).filter(|(read, _)| !stream.is_closed(read.name)).collect();
        let changed = self.feeds.reached_from(merge.state);
        if let Some(&(racy_read, test)) = stale.iter().find(|(read, _)| changed.contains(&read.state)) {
            self.errors.push(routed_by(self.check_then_act(step, merge, racy_read, stream), test));
        } else if let Some(&(racy_read, test)) = stale.first().filter(|_| stream.may_repeat()) {
            let error = Diagnostic::new("what is merged can differ on a retry", step.span, "each try merges its own")
                .also(racy_read.span, "a retry reads this again, and may see another value")
                .explain("One request could leave several different facts, or one that its answer does not tell of.")
                .hint("put `once` first, so that the read is logged; or wait for a lattice with `read … until`");
            self.errors.push(routed_by(error, test));
        }
        let is_hidden = |read: &&RacyRead| !stream.is_closed(read.name) && stale.iter().all(|it| it.0 != **read);
        if let Some(&read) = path.hidden_control.iter().filter(is_hidden).find(|it| changed.contains(&it.state)) {
            self.hidden_races.push(self.check_then_act(step, merge, read, stream));
        }
        inputs
    }

    fn check_then_act(&self, step: &Step, merge: &Merge, racy_read: RacyRead, stream: &StreamType) -> Diagnostic {
        let (title, hint) = if *target(self.program, merge) == Lattice::Counter {
            ("check-then-subtract on a merged counter", "make the state `Bounded` and `take` from it, or use `fold`")
        } else {
            ("check-then-act on merged state", "make the state `Ordered`, and check and change it in one `fold`")
        };
        let read = self.state_name(racy_read.state);
        let label = if racy_read.state == merge.state {
            format!("`{read}` is changed because of what it held")
        } else {
            format!("rules carry this back into `{read}`")
        };
        let (stale_from, why) = match stream.bounds.get(&racy_read.name) {
            Some(&Bound::Reopened(release)) => (release, "from here on, more can arrive than the seal gave"),
            _ => (racy_read.span, "this value is out of date as soon as it is read"),
        };
        Diagnostic::new(title, step.span, label)
            .also(stale_from, why)
            .explain("Two events can both read before either merges, and both go ahead.")
            .hint(hint)
    }

    /// The facts derived from a smaller input must be contained in those derived from a larger one.
    ///
    /// `duplicates` says where the stream that feeds the merge gets, or loses, its duplicates.
    pub(crate) fn monotone(&mut self, merge: &'a Merge, span: Span, duplicates: (Span, &str)) {
        if let (monotonicity, Some(culprit)) = self.values.clauses(&merge.clauses) {
            self.require_rising(monotonicity, culprit, Need::Facts);
        }
        self.state_key(merge.state, &merge.key);
        entry_keys(&merge.path).for_each(|key| self.require_fixed(key, Need::Key));
        let at = merge.value.span;
        let rank = self.values.growth.shape(&merge.value).rank(at);
        let rank = self.rank_of_copy(&merge.value).unwrap_or(rank);
        match target(self.program, merge) {
            Lattice::Max(_) => self.require_rising(rank, at, Need::Maximum),
            Lattice::Flag => self.require_rising(rank, at, Need::Flag),
            Lattice::Min(_) if matches!(rank, Monotonicity::Tightens(_) | Monotonicity::Falls(_)) => {}
            Lattice::Min(_) => self.misuse(rank, at, Need::Minimum),
            Lattice::Counter => self.increment(merge, span, duplicates),
            Lattice::Set(_) | Lattice::Map(..) | Lattice::Record(_) => self.require_fixed(&merge.value, Need::Element),
        }
    }

    /// A record that has another's first fields in their order, and fixed ones otherwise, sorts as that one does.
    fn rank_of_copy(&mut self, value: &'a Expr) -> Option<Monotonicity> {
        let ExprKind::Record(fields) = &self.values.definition(value).kind else { return None };
        let moving = Vec::from_iter(fields.iter().filter(|field| !self.values.growth.shape(field).is_fixed()));
        let ExprKind::Field(original, 0) = &moving.first()?.kind else { return None };
        let (root, path) = place_of(original)?;
        let is_copied = |(index, field)| place_of(field) == Some((root, [&path[..], &[Some(index)]].concat()));
        match self.values.growth.shape(original) {
            Shape::Whole { monotonicity, .. } if moving.into_iter().enumerate().all(is_copied) => Some(monotonicity),
            _ => None,
        }
    }

    fn identity(&mut self, identity: &Expr) {
        self.require_fixed(identity, Need::Identity);
        if !self.values.depends_on_event(identity) && self.values.racy_reads(identity).is_empty() {
            let error = Diagnostic::new("a constant identity", identity.span, "no data of the event is in this")
                .explain(
                    "Different events with the same amount would be taken for copies of one, and count once in all.",
                )
                .hint("use an id from the request; for one increment under each key, let the key be the identity");
            self.errors.push(error);
        }
    }

    fn increment(&mut self, merge: &'a Merge, span: Span, duplicates: (Span, &str)) {
        self.require_fixed(&merge.value, Need::Amount);
        let state = &self.program.states[merge.state];
        if let Some(identity) = &merge.identity {
            self.identity(identity);
        } else {
            let role = &self.program.roles[state.role].name;
            let label = format!("this may be delivered to `{role}` more than once");
            let error = Diagnostic::new("summing a stream that may hold duplicates", span, label)
                .also(duplicates.0, duplicates.1)
                .explain("A message that is sent again would be added again.")
                .hint("add `by id`, with a value that is the same for copies of one event and differs between events");
            self.errors.push(error);
        }
        // Any other amount that turns out negative is a fault when the program runs.
        let subtracts = match &self.values.definition(&merge.value).kind {
            ExprKind::Negate(_) | ExprKind::Int(..0) => true,
            ExprKind::Binary(BinaryOp::Subtract, left, _) => matches!(left.kind, ExprKind::Int(..=0)),
            _ => false,
        };
        if subtracts {
            let error = Diagnostic::new("subtracting from a merged counter", merge.value.span, "this is a subtraction")
                .also(state.span, "merging can only add to this")
                .explain("Replicas that subtract without agreeing can each spend the same last unit.")
                .hint("`take` from a `Bounded` state, or `fold` an `Ordered` one");
            self.errors.push(error);
        }
    }
}

fn routed_by(error: Diagnostic, test: Option<Span>) -> Diagnostic {
    test.into_iter().fold(error, |error, test| error.also(test, "it decides whether the event goes on"))
}
