//! What must be the same on a retry: whatever tells a repeat of an event from a new one.
//!
//! Before its `once` nothing is logged, so a retry takes its snapshots anew. It may also meet other settings, because
//! they change by restarting one machine at a time.

use becalm_ir::{Clause, Expr, Key, Merge, Span, Step, StepId};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::flow::Path;
use crate::merge::address;

const RUNS_TWICE: &str = "A retry would be taken for a new event: it would run, and make its calls, a second time.";
const NEW_SETTING: &str = "a retry may come to a machine where this setting is different";

/// A step before `once` at which a retry could have gone another way, and the way that this path went.
#[derive(Clone, Copy)]
pub struct Fork {
    pub step: StepId,
    pub span: Span,
    pub branch: Branch,
    /// A setting that has a say in it.
    pub setting: Option<Span>,
}

/// A way out of a step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Branch {
    Main,
    Arm(usize),
}

impl Checker<'_> {
    /// A retry must come to this very `once`, with the same key and identity, or it is not known for a retry.
    pub(crate) fn same_on_retry(&mut self, step: &Step, identity: &[Expr], key: &Key, path: &Path) {
        const TITLE: &str = "the identity of an event can differ on a retry";
        for field in std::iter::once(&key.value).chain(identity) {
            let error = match (self.values.snapshots(field).first(), self.values.setting(field)) {
                (Some(snapshot), _) => Diagnostic::new(TITLE, field.span, "this can")
                    .also(snapshot.span, "a retry reads this again, and may see another value")
                    .hint("identify the event by fields of the request, and read after `once`"),
                (None, Some(setting)) => decided_by(setting, TITLE, field.span)
                    .hint("identify the event by fields of the request, and use the setting after `once`"),
                (None, None) => continue,
            };
            self.errors.push(error.explain(RUNS_TWICE));
        }
        self.on_one_branch(step.span, path.forks.iter());
    }

    /// For a merge into a counter that no `once` protects: in a rule, or in a flow that has had none yet.
    pub(crate) fn same_delivery_on_retry(&mut self, merge: &Merge) {
        let mut operands = address(merge).chain([&merge.value]).chain(merge.clauses.iter().map(Clause::input));
        let Some((operand, setting)) = operands.find_map(|it| Some((it.span, self.values.setting(it)?))) else {
            return;
        };
        let error = decided_by(setting, "a setting decides what is counted", operand)
            .explain("A counter knows a repeat by its key, identity and amount. If one changed, it would count both.")
            .hint("in a request, put `once` before this merge; or count without the setting, and apply it on reading");
        self.errors.push(error);
    }

    /// Notes that something is run or counted at `here`, which only one branch of each of these forks may do.
    pub(crate) fn on_one_branch<'f>(&mut self, here: Span, forks: impl Iterator<Item = &'f Fork>) {
        for fork in forks {
            let (first_branch, first) = *self.effects.entry(fork.step).or_insert((fork.branch, here));
            if first_branch == fork.branch {
                continue;
            }
            let error = |title| Diagnostic::new(title, here, "one try can come here").also(first, "and another here");
            let error = match fork.setting {
                Some(setting) => error("a setting decides where a request is run or counted")
                    .also(setting, NEW_SETTING)
                    .explain("A retry that went the other way would take effect a second time."),
                None => error("a retry can come to another `once`")
                    .also(fork.span, "this can go either way")
                    .explain(RUNS_TWICE),
            };
            return self.errors.push(error.hint("put one `once` before the paths part"));
        }
    }
}

fn decided_by(setting: Span, title: &str, operand: Span) -> Diagnostic {
    if setting == operand {
        return Diagnostic::new(title, operand, NEW_SETTING);
    }
    Diagnostic::new(title, operand, "this depends on a setting").also(setting, NEW_SETTING)
}
