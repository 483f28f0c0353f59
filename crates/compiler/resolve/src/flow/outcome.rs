//! A step has an arm for each outcome that can happen to it, and for no other.

use crate::{Reported, Resolved, Resolver, listed};
use becalm_ir::{Arm, Op, Outcome, StateId, StateKind, Type, VarId};
use becalm_syntax::Diagnostic;
use becalm_syntax::ast::{self, Name};

/// An outcome that can happen.
struct Possible {
    outcome: Outcome,
    /// Finishes the sentence "This happens when …".
    when: &'static str,
    required: bool,
    /// The type of what the arm may name.
    carries: Option<Type>,
    /// The step's own name, if the arm can use it.
    sees: Option<VarId>,
}

impl Possible {
    fn new(outcome: Outcome, when: &'static str) -> Self {
        Possible { outcome, when, required: true, carries: None, sees: None }
    }

    fn carrying(self, ty: Type) -> Self {
        Possible { carries: Some(ty), ..self }
    }

    /// What is written after `else`.
    fn word(&self) -> Option<&str> {
        Some(match &self.outcome {
            Outcome::Diverted => return None,
            Outcome::Sealed => "sealed",
            Outcome::Full => "full",
            Outcome::Busy => "busy",
            Outcome::Short => "short",
            Outcome::Unavailable => "unavailable",
            Outcome::Conflict => "conflict",
            Outcome::Expired => "expired",
            Outcome::Late => "late",
            Outcome::Answer(name) => name,
        })
    }

    fn handled_by(&self, case: &Case) -> bool {
        self.word() == case.word
    }
}

/// An arm, for one of the outcomes that it names.
struct Case<'a> {
    arm: &'a ast::Arm,
    word: Option<&'a str>,
}

fn cases(arm: &ast::Arm) -> impl Iterator<Item = Case<'_>> {
    let words = arm.outcomes.iter().map(|name| Some(name.text.as_str()));
    words.chain(arm.outcomes.is_empty().then_some(None)).map(move |word| Case { arm, word })
}

impl Resolver {
    /// Without an `op`, the step is in error, and its arms are only searched for errors of their own.
    pub(super) fn arms(&mut self, step: &ast::Step, op: Option<&Op>, after_once: bool) -> Resolved<Vec<Arm>> {
        let possible = op.map(|op| self.outcomes(op, after_once));
        let cases: Vec<_> = step.arms.iter().flat_map(cases).collect();
        let arms = self.all(cases.iter().enumerate(), |resolver, (index, case)| {
            let handled = |possible| resolver.handled(step, case, &cases[..index], possible);
            let outcome = possible.as_deref().ok_or(Reported).and_then(handled);
            resolver.scoped(|resolver| resolver.arm(step, case.arm, outcome, after_once))
        });
        let possible = possible.ok_or(Reported)?;
        // A stray arm is likely to be the missing one, misspelt.
        let stray = cases.iter().any(|case| !possible.iter().any(|outcome| outcome.handled_by(case)));
        let unhandled = |outcome: &&Possible| outcome.required && !cases.iter().any(|case| outcome.handled_by(case));
        let missing: Vec<_> = possible.iter().filter(unhandled).collect();
        if missing.is_empty() || stray { arms } else { self.fail(missing_arms(step, &missing)) }
    }

    fn handled<'a>(
        &mut self,
        step: &ast::Step,
        case: &Case,
        earlier: &[Case],
        possible: &'a [Possible],
    ) -> Resolved<&'a Possible> {
        let Some(outcome) = possible.iter().find(|outcome| outcome.handled_by(case)) else {
            return self.fail(impossible_arm(step, case, possible));
        };
        if let Some(first) = earlier.iter().find(|earlier| outcome.handled_by(earlier)) {
            let error = Diagnostic::new("this outcome already has an arm", case.arm.head, "never taken");
            return self.fail(error.also(first.arm.head, "first here"));
        }
        Ok(outcome)
    }

    fn arm(
        &mut self,
        step: &ast::Step,
        arm: &ast::Arm,
        outcome: Resolved<&Possible>,
        after_once: bool,
    ) -> Resolved<Arm> {
        if let (ast::Op::Read { name, .. }, Some(sees)) = (&step.op, outcome.map(|outcome| outcome.sees).transpose()) {
            self.bring_into_scope(name, sees);
        }
        let binds = arm.binds.as_ref().map(|name| {
            let ty =
                outcome.and_then(|outcome| outcome.carries.clone().ok_or_else(|| self.carries_nothing(step, name)));
            self.bind(name, ty)
        });
        let flow = self.path_from(&arm.steps.iter().map(|step| (step, None)).collect(), after_once)?;
        Ok(Arm { outcome: outcome?.outcome.clone(), binds: binds.transpose()?, flow, span: arm.span })
    }

    fn carries_nothing(&mut self, step: &ast::Step, name: &Name) -> Reported {
        let error = Diagnostic::new("this outcome carries no value", name.span, "there is nothing to name");
        self.report(match step.op {
            ast::Op::Seal { .. } | ast::Op::Merge(_) => {
                error.hint("a seal's note is given by the `sealed` arm of a `read`")
            }
            _ => error,
        })
    }

    /// `check` says where an `expired` arm is required, since that depends on the path.
    fn outcomes(&self, op: &Op, after_once: bool) -> Vec<Possible> {
        let expired = self.program.expiring_state(op).filter(|_| after_once);
        let expired =
            expired.map(|_| Possible { required: false, ..Possible::new(Outcome::Expired, "the key is gone") });
        if op.deadline().is_some_and(|deadline| deadline.is_wait) {
            return [Possible::new(Outcome::Diverted, "the flag is set")].into_iter().chain(expired).collect();
        }
        let late = op.deadline().map(|_| Possible::new(Outcome::Late, "the data has not come by the deadline"));
        self.outcomes_of_live_keys(op, after_once).into_iter().chain(expired).chain(late).collect()
    }

    fn outcomes_of_live_keys(&self, op: &Op, after_once: bool) -> Vec<Possible> {
        let sealed = || Possible::new(Outcome::Sealed, "the key has been sealed permanently");
        let busy = Possible::new(Outcome::Busy, "other events hold what this one needs");
        let unavailable = Possible::new(Outcome::Unavailable, "most of the key's replicas cannot be reached");
        match op {
            Op::Let { .. } | Op::Once { .. } | Op::Fold { .. } | Op::Commit { .. } | Op::Release { .. } => Vec::new(),
            Op::Erase { .. } | Op::Early(_) => Vec::new(),
            Op::If { .. } | Op::Narrow { .. } => vec![Possible::new(Outcome::Diverted, "the value is another variant")],
            Op::Merge(merge) => {
                let limited =
                    matches!(self.program.states[merge.state].kind, StateKind::Lattice { limit: Some(_), .. });
                let full = limited.then(|| Possible::new(Outcome::Full, "the key has reached the state's limit"));
                self.seal_note(merge.state).map(|_| sealed()).into_iter().chain(full).collect()
            }
            Op::Read { state, name, .. } => {
                let sealed =
                    self.seal_note(*state).map(|note| Possible { sees: Some(*name), ..sealed().carrying(note) });
                sealed.into_iter().chain(after_once.then_some(Possible { required: false, ..unavailable })).collect()
            }
            Op::Close { item, identity, .. } => {
                let required = !self.program.is_injective([identity], *item);
                vec![Possible {
                    required,
                    ..Possible::new(Outcome::Conflict, "two different elements have one identity")
                }]
            }
            Op::Seal { .. } => vec![sealed(), busy, unavailable],
            Op::Take { key, .. } => {
                let short = Possible::new(Outcome::Short, "there would be too few even if every hold were released");
                vec![short.carrying(Type::Set(Box::new(key.value.ty.clone()))), busy, unavailable]
            }
            Op::Call { service, .. } => {
                let answers = &self.program.services[*service].answers;
                let others = answers.iter().enumerate().skip(1);
                (others.filter(|(index, answer)| answers[..*index].iter().all(|earlier| earlier.name != answer.name)))
                    .map(|(_, answer)| {
                        let outcome = Outcome::Answer(answer.name.clone());
                        Possible::new(outcome, "the service gives that answer").carrying(self.type_of(answer.body))
                    })
                    .collect()
            }
        }
    }

    pub(super) fn seal_note(&self, state: StateId) -> Option<Type> {
        match &self.program.states[state].kind {
            StateKind::Lattice { seal_note, .. } => seal_note.as_ref().map(Type::erased),
            StateKind::Bounded | StateKind::Ordered { .. } => None,
        }
    }
}

fn missing_arms(step: &ast::Step, missing: &[&Possible]) -> Diagnostic {
    let words: Vec<_> = missing.iter().filter_map(|outcome| outcome.word()).collect();
    let Some(first) = words.first() else {
        if let ast::Op::Wait { .. } = step.op {
            let error = Diagnostic::new("this wait may be called off", step.span, "the flag could be set first");
            return error.hint("say what happens then: `else => done`");
        }
        let error = Diagnostic::new("this pattern may not fit", step.span, "the value could be another variant");
        return error.hint("say what happens then: `else => error 404 \"not_found\" \"…\"`");
    };
    let reasons: Vec<_> =
        words.iter().zip(missing).map(|(word, it)| format!("`{word}` is when {}.", it.when)).collect();
    Diagnostic::new(format!("this step has no arm for {}", listed(&words)), step.span, "an outcome is not handled")
        .explain(reasons.join("\n"))
        .hint(format!("add `else {first} => …`, ending in a `reply` or an `error`"))
}

fn impossible_arm(step: &ast::Step, &Case { arm, word }: &Case, possible: &[Possible]) -> Diagnostic {
    let title =
        word.map_or("this `else` has no outcome to take".to_owned(), |word| format!("`{word}` cannot happen here"));
    let label = match possible {
        [] => "this step always goes on".to_owned(),
        [only] if only.word().is_none() => "this step's one arm has no name".to_owned(),
        _ => format!("this step can have arms for {}", listed(possible.iter().filter_map(Possible::word))),
    };
    let error = Diagnostic::new(title, arm.head, label);
    match (&step.op, word) {
        (op, Some("expired")) if !matches!(op, ast::Op::Call { .. }) => error.explain(
            "Only a step after `once`, on a state that expires, can have this arm. Elsewhere, what is gone gives 410.",
        ),
        (ast::Op::Read { .. } | ast::Op::Close { .. }, Some("late")) => {
            error.hint("give the wait a deadline, such as `within 10 minutes`")
        }
        (ast::Op::Read { .. }, Some("unavailable")) => error
            .explain("Before `once` nothing is held, so a read that cannot be served fails and the client retries."),
        (ast::Op::Read { .. } | ast::Op::Merge(_), Some("sealed")) => {
            error.explain("Only a state that is declared `sealed with` a note can be sealed.")
        }
        (ast::Op::Merge(_), Some("full")) => error.explain("Only a state that is declared with a `limit` can be full."),
        (ast::Op::Seal { .. } | ast::Op::Take { .. }, Some("_")) => {
            error.hint("name each outcome; several can share an arm: `else busy, unavailable => …`")
        }
        (ast::Op::Read { until: Some(threshold), within: None, .. }, _) => threshold_with_else(arm, threshold),
        (ast::Op::Release(_) | ast::Op::Commit(_), _) => error
            .also(step.span, "it is read as an arm of this step")
            .hint("if it belongs to an earlier step, end the arm before it with a `reply` or an `error`"),
        _ => error,
    }
}

pub(super) fn threshold_with_else(arm: &ast::Arm, threshold: &ast::Expr) -> Diagnostic {
    Diagnostic::new("a threshold has no else branch", arm.head, "this would act on \"not yet\"")
        .also(threshold.span, "the threshold")
        .explain("State that is still growing can show that a threshold has been passed, but never that it won't be.")
        .hint("remove the arm and wait; or, in a request, test a racy read: `read … ordered \"why\" |> if …`")
}
