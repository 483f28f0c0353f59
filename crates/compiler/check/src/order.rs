//! The rules of coordination: what must be marked, what must come after `once`, and what its keys may be.

use becalm_ir::{Expr, Key, Mark, Op, RoleId, Span, StateId, StateKind, Step};
use becalm_syntax::Diagnostic;

use crate::flow::Path;
use crate::misuse::Need;
use crate::values::Number;
use crate::{Checker, Determinism, Duplication, Location};

/// The `once` that a path has been through.
#[derive(Clone)]
pub struct Workflow {
    pub span: Span,
    pub role: RoleId,
    pub key: Span,
    pub key_number: Number,
    pub key_is_constant: bool,
}

const ADD_MARK: &str = "add `ordered \"why any order will do\"`";

impl Checker<'_> {
    pub(crate) fn limits(&mut self) {
        for state in &self.program.states {
            let StateKind::Lattice { limit: Some(limit), .. } = &state.kind else { continue };
            match &limit.ordered {
                Some(mark) => self.reason(mark),
                None => self.errors.push(
                    Diagnostic::new("a `limit` depends on arrival order", limit.span, "needs an `ordered` mark")
                        .explain("When a key is nearly full, the facts that come first get in and the others do not.")
                        .hint(ADD_MARK),
                ),
            }
        }
    }

    /// Requires a mark exactly where order can matter. Only a read of a lattice may have one or not.
    pub(crate) fn mark(&mut self, step: &Step) {
        match (self.race(&step.op), &step.ordered) {
            (Some((what, race)), None) => {
                let title = format!("{what} depends on arrival order");
                let error = Diagnostic::new(title, step.span, "needs an `ordered` mark");
                self.errors.push(error.explain(race).hint(ADD_MARK));
            }
            (None, Some(mark)) if !matches!(step.op, Op::Read { .. }) => self.errors.push(
                Diagnostic::new("nothing here depends on order", mark.span, "this mark has no effect")
                    .explain("Marks are the list of a program's races, so there may be no others.")
                    .hint("remove it; to use a growing value as it stands, mark the `read` that it came from"),
            ),
            (_, Some(mark)) => self.reason(mark),
            (None, None) => {}
        }
    }

    /// If the step always depends on order, returns its name and the reason, for use in a diagnostic.
    fn race(&self, op: &Op) -> Option<(&'static str, &'static str)> {
        match op {
            Op::Once { .. } => Some(("`once`", "Of different events with one identity, only the first goes on.")),
            Op::Seal { .. } => Some(("`seal`", "A merge that races with the seal lands either inside it or outside.")),
            Op::Close { .. } => Some((
                "`close`",
                "If two elements have one identity, it goes on before the second arrives, and gives `conflict` after.",
            )),
            Op::Take { .. } => Some(("`take`", "When units run short, those who come first get them.")),
            Op::Fold { .. } => Some((
                "`fold`, `first` or `last`",
                "Requests arrive in no particular order, and another order can give another result.",
            )),
            Op::Read { state, .. } => match self.program.states[*state].kind {
                StateKind::Lattice { .. } => None,
                StateKind::Bounded => Some(("reading a `Bounded`", "It goes both up and down, so is no lower bound.")),
                StateKind::Ordered { .. } => Some(("reading an `Ordered`", "The next fold can replace its value.")),
            },
            _ => None,
        }
    }

    fn reason(&mut self, mark: &Mark) {
        if mark.reason.trim().is_empty() {
            let error = Diagnostic::new("a mark needs a reason", mark.span, "this one is empty");
            self.errors.push(error.hint("say why the service is right whichever way this goes"));
        }
    }

    pub(crate) fn once(&mut self, step: &Step, identity: &[Expr], role: RoleId, key: &Key, path: &mut Path) {
        self.coordination_key(key);
        identity.iter().for_each(|field| self.require_fixed(field, Need::Identity));
        if let Some(earlier) = &path.workflow {
            let error = Diagnostic::new("a path has more than one `once`", step.span, "the second is here")
                .also(earlier.span, "the event already runs exactly once from here")
                .hint("remove one; to let only one of many events win, use `first` or `fold`");
            return self.errors.push(error);
        }
        self.same_on_retry(step, identity, key, path);
        let key_is_constant = self.values.definition(&key.value).variables().next().is_none();
        let key_number = self.values.number(&key.value);
        path.workflow = Some(Workflow { span: step.span, role, key: key.value.span, key_number, key_is_constant });
        path.stream.location = Location::Role { role, key: key.value.span };
        let fields = std::iter::once(&key.value).chain(identity).map(|field| field.span);
        path.stream.duplication = Duplication::ExactlyOnce(fields.collect());
        path.stream.durable = true;
        path.stream.determinism = Determinism::Logged;
    }

    /// The rules that `seal`, `take` and `fold` share.
    pub(crate) fn coordinated(&mut self, step: &Step, key: &Key, path: &Path) {
        self.after_once(step, path);
        self.coordination_key(key);
    }

    pub(crate) fn after_once(&mut self, step: &Step, path: &Path) {
        if matches!(path.stream.duplication, Duplication::ExactlyOnce(_)) {
            return;
        }
        let (title, explanation) = match step.op {
            Op::Call { .. } => (
                "an external call's key or fields can differ on a retry",
                "Nothing ties a retry to the first try, so the service would act on both.",
            ),
            Op::Fold { .. } => ("folding a stream that may hold duplicates", "A retry would be applied a second time."),
            _ => (
                "a hold is taken by a stream that may hold duplicates",
                "A retry would ask for a second hold, and a gateway that crashed would never settle the first.",
            ),
        };
        let error = Diagnostic::new(title, step.span, "needs each event exactly once")
            .also(path.request, "a client may send this any number of times")
            .explain(explanation)
            .hint("first say what identifies one event: `once id at Role[key] ordered \"…\"`");
        self.errors.push(error);
    }

    fn coordination_key(&mut self, key: &Key) {
        self.require_fixed(&key.value, Need::Key);
        match (&key.global, self.values.depends_on_event(&key.value)) {
            (Some(mark), false) => self.reason(mark),
            (Some(mark), true) => self.needless_global(mark, "its key depends on the event"),
            (None, false) => self.errors.push(
                Diagnostic::new("coordination on a constant key", key.value.span, "no data of the event is in this")
                    .explain("All events would queue at the same few machines, however many machines there are.")
                    .hint("use a key that comes from the request, or add `global \"why one queue will do\"`"),
            ),
            (None, true) => {}
        }
    }

    /// The key of a merge, read or close. For a lattice it may be a constant, since nothing queues behind it. Any other
    /// state is reached through the leader of its key.
    pub(crate) fn state_key(&mut self, state: StateId, key: &Key) {
        if !matches!(self.program.states[state].kind, StateKind::Lattice { .. }) {
            return self.coordination_key(key);
        }
        self.require_fixed(&key.value, Need::Key);
        if let Some(mark) = &key.global {
            self.needless_global(mark, "a lattice has no leader for events to queue at");
        }
    }

    fn needless_global(&mut self, mark: &Mark, why: &str) {
        let error = Diagnostic::new(format!("this step is not global: {why}"), mark.span, "this mark has no effect");
        self.errors.push(error.hint("remove it"));
    }
}
