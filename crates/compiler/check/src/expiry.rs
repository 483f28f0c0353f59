//! Expiry: it is marked, it shares a key's lock with the seals, and it never leaves a workflow to an operator.

use becalm_ir::{Flow, Op, Outcome, Past, Program, Span, StateId, Step};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::marks::ADD_MARK;

/// Gives an error for each step that can end a retry with 410 before that has come to its `once`.
pub fn hidden_answers(program: &Program) -> Vec<Diagnostic> {
    let mut errors = Vec::new();
    program.requests.iter().for_each(|request| _ = first_once(program, &request.flow, &mut errors));
    errors.sort_by_key(|error| error.primary.span);
    // A named stream is walked once for each use.
    errors.dedup_by_key(|error| error.primary.span);
    errors
}

/// Where some path of a flow has a `once`. Each step on the way there whose state expires is an error.
fn first_once(program: &Program, flow: &Flow, errors: &mut Vec<Diagnostic>) -> Option<Span> {
    let mut once = None;
    for step in flow.steps.iter().rev() {
        once = step.arms.iter().fold(once, |once, arm| once.or(first_once(program, &arm.flow, errors)));
        errors
            .extend(program.expiring_state(&step.op).zip(once).map(|(state, once)| hides(program, step, state, once)));
        if let Op::Once { .. } = step.op {
            once = Some(step.span);
        }
    }
    once
}

fn hides(program: &Program, step: &Step, state: StateId, once: Span) -> Diagnostic {
    let label = format!("a retry gets 410 here once its key of `{}` has expired", program.states[state].name);
    Diagnostic::new("a key that expires could hide the answer of a `once`", step.span, label)
        .also(once, "although its first try has come here, and its answer is still kept")
        .explain("A client that had lost the first reply would never learn what was done.")
        .hint("put `once` before this step, so that a retry is given the first answer")
}

impl Checker<'_> {
    /// Comes after every request has been checked, so that the locks are known.
    pub(crate) fn expiries(&mut self) {
        for (id, state) in self.program.states.iter().enumerate() {
            let Some(span) = state.expiry.span() else { continue };
            let idle = state.expiry.idle.as_ref();
            match idle.map(|idle| &idle.ordered) {
                Some(Some(mark)) => self.reason(mark),
                Some(None) => self.errors.push(
                    Diagnostic::new("`expires` depends on arrival order", span, "needs an `ordered` mark")
                        .explain("A change that comes at the last moment either saves the key, or finds it gone.")
                        .hint(ADD_MARK),
                ),
                None => {}
            }
            let Some(lock) = self.locks.get(&id) else { continue };
            let name = &self.program.roles[lock.role].name;
            let (label, hint) = match lock.sealed_at() {
                None => ("under one constant key".to_owned(), "give each seal's `once` the key that is sealed".into()),
                Some(role) if idle.is_some_and(|idle| idle.role != role) => {
                    (format!("at `{name}`"), format!("write `at {name}`"))
                }
                Some(_) => continue,
            };
            let title = format!("the seals and the expiry of `{}` are decided in different places", state.name);
            let error = Diagnostic::new(title, span, "this is decided by one role's group for each key")
                .also(lock.first, format!("this seal is decided {label}"))
                .explain("One group could let a key go while another had sealed it.")
                .hint(hint);
            self.errors.push(error);
        }
        for request in &self.program.requests {
            request.flow.visit_with_past(Past::default(), &mut |step, past| match step.arm(&Outcome::Expired) {
                Some(arm) => self.only_settles(&arm.flow, arm.span),
                None => self.may_be_ended(step, past),
            });
        }
    }

    fn may_be_ended(&mut self, step: &Step, past: &Past) {
        let Some(state) = self.program.expiring_state(&step.op) else { return };
        let Some((effect, label)) = past.lasting_effect(self.program) else { return };
        let missing = format!("a key of `{}` may have expired", self.state_name(state));
        let error = Diagnostic::new("this step has no arm for `expired`", step.span, missing)
            .also(effect, label)
            .explain("410 would say that nothing was done, so the event would have to wait for an operator.")
            .hint("add `else expired => …`, which settles what is held and tells the client what was done");
        self.errors.push(error);
    }

    /// The fingerprint leaves out an `expired` arm, so nothing in one may concern any other version of the program.
    fn only_settles(&mut self, flow: &Flow, arm: Span) {
        let is_allowed = |op: &Op| {
            matches!(op, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } | Op::Commit { .. } | Op::Release { .. })
        };
        let Some(step) = flow.all_steps().into_iter().find(|step| !is_allowed(&step.op)) else { return };
        let error = Diagnostic::new("an `expired` arm can only settle holds and answer", step.span, "this does more")
            .also(Span { end: arm.start + "else".len(), ..arm }, "in this arm")
            .explain("Such an arm can be added to a program that has data, so it may bring no new use of a state or a service.")
            .hint("use only `let`, `if`, `commit` and `release` before its answer");
        self.errors.push(error);
    }
}
