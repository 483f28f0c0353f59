//! What must be the same on a retry: whatever tells a repeat of an event from a new one.
//!
//! Before its `once` nothing is logged, so a retry takes its racy reads anew. It may also meet other settings, because
//! they change by restarting one machine at a time; and it may bring a newer token, with other claims.

use becalm_ir::{Clause, Expr, Key, Lattice, Merge, Op, Outcome, PathPart, Program, Span, StateId, Step, StepId};
use becalm_syntax::{Diagnostic, MAX_DIAGNOSTICS};

use crate::Checker;
use crate::flow::Path;
use crate::growth::{Failures, Growth, Monotonicity};
use crate::merge::{address, target};
use crate::values::{Number, Values};

const RUNS_TWICE: &str = "A retry would be taken for a new event: it would run, and make its calls, a second time.";

/// What a retry may find changed. One walk follows one kind, as the `setting` of its [`Inputs`](crate::values::Inputs).
#[derive(Clone, Copy, PartialEq)]
pub enum Changeable {
    Setting,
    /// Any unmarked claim but `sub`.
    Claim,
}

impl Changeable {
    pub fn noun(self) -> &'static str {
        match self {
            Changeable::Setting => "setting",
            Changeable::Claim => "claim",
        }
    }

    pub fn label(self) -> &'static str {
        match self {
            Changeable::Setting => "a retry may come to a machine where this setting is different",
            Changeable::Claim => "a retry may have a newer token, in which this claim is different",
        }
    }

    pub fn or_mark_it(self) -> String {
        format!("or accept this with `ordered \"reason\"` after the {}'s declaration", self.noun())
    }
}

/// Gives an error for each use of an unmarked setting that a retry may find changed, in a program that has passed
/// [`check`](crate::check). It is no part of that, since a version with workflows in flight must build as it is.
pub fn unmarked_settings(program: &Program) -> Vec<Diagnostic> {
    in_order(follow_settings(program).racy_settings)
}

/// Those errors, and the ones that earlier releases overlooked.
pub fn settings_errors(program: &Program) -> Vec<Diagnostic> {
    let checker = follow_settings(program);
    in_order([checker.racy_settings, checker.stopped_retries].concat())
}

fn follow_settings(program: &Program) -> Checker<'_> {
    let (marked, unmarked) = (0..program.settings.len()).partition(|&id| program.settings[id].ordered.is_some());
    let failures_on_retry = Some(Failures::of_retries(program, unmarked));
    let mut checker = Checker { values: Values::new(program, marked), failures_on_retry, ..Checker::new(program) };
    program.requests.iter().for_each(|request| checker.request(request));
    checker
}

/// The same for claims. Any use of one that is marked is allowed, since it may be one that never changes.
pub fn unmarked_claims(program: &Program) -> Vec<Diagnostic> {
    let values = Values::new(program, (0..program.settings.len()).collect());
    let failures_on_retry = Some(Failures::of_retries(program, Default::default()));
    let mut checker = Checker { values, changeable: Changeable::Claim, failures_on_retry, ..Checker::new(program) };
    program.requests.iter().filter(|it| it.token.is_some()).for_each(|request| checker.request(request));
    for hint in checker.errors.iter_mut().flat_map(|error| &mut error.hint) {
        *hint = format!("{hint}; {}", Changeable::Claim.or_mark_it());
    }
    in_order([checker.errors, checker.racy_settings, checker.stopped_retries].concat())
}

fn in_order(mut errors: Vec<Diagnostic>) -> Vec<Diagnostic> {
    errors.sort_by_key(|error| error.primary.span);
    // A named stream is walked once for each use.
    errors.dedup_by_key(|error| error.primary.span);
    errors.truncate(MAX_DIAGNOSTICS);
    errors
}

/// A step before `once` at which a retry could have gone another way, and the way that this path went.
#[derive(Clone)]
pub struct Fork {
    pub step: StepId,
    pub span: Span,
    pub branch: Branch,
    /// A setting that has a say in it.
    pub setting: Option<Span>,
    /// Whether this is the main line, and no arm has a merge or a `once`.
    pub is_only_way_to_effects: bool,
    /// What the step itself may have counted, although it was refused and took this arm.
    pub counted: Option<CountedAnyway>,
}

/// The increment of a merge that was refused, and why it may be in its counter all the same.
#[derive(Clone)]
pub struct CountedAnyway {
    increment: Increment,
    reason: &'static str,
}

/// A way out of a step.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Branch {
    Main,
    Arm(usize),
}

/// A `once`, or a merge into a counter before it, on one branch of a fork.
pub struct Effect {
    branch: Branch,
    span: Span,
    /// `None` for a `once`.
    increment: Option<Increment>,
}

/// Merges with equal increments count once between them. Their clauses can only say whether the increment is made,
/// since an operand that uses a variable of a `for` is equal to none of another step.
#[derive(Clone, PartialEq)]
pub struct Increment {
    state: StateId,
    fields: Vec<usize>,
    operands: Vec<Number>,
}

impl<'a> Checker<'a> {
    /// A retry must come to this very `once`, with the same key and identity, or it is not known for a retry.
    pub(crate) fn same_on_retry(&mut self, step: &Step, identity: &[Expr], key: &Key, path: &Path) {
        const TITLE: &str = "the identity of an event can differ on a retry";
        let noun = self.changeable.noun();
        for field in std::iter::once(&key.value).chain(identity) {
            let error = match (self.values.racy_reads(field).first(), self.values.setting(field)) {
                (Some(racy_read), _) => Diagnostic::new(TITLE, field.span, "this can")
                    .also(racy_read.span, "a retry reads this again, and may see another value")
                    .hint("identify the event by fields of the request, and read after `once`"),
                (None, Some(setting)) => decided_by(self.changeable, setting, TITLE, field.span)
                    .hint(format!("identify the event by fields of the request, and use the {noun} after `once`")),
                (None, None) => continue,
            };
            self.errors.push(error.explain(RUNS_TWICE));
        }
        self.on_one_branch(step.span, None, path);
        self.note_switches(step.span, true, path);
        self.note_stops(step.span, true, path);
    }

    /// Notes each setting that could make a retry of this merge store other facts, or none.
    pub(crate) fn note_settings(&mut self, step: &Step, merge: &Merge, setting: Option<Span>, path: &Path) {
        let is_counted = *target(self.program, merge) == Lattice::Counter;
        self.note_switches(step.span, is_counted, path);
        self.note_stops(step.span, is_counted, path);
        if let Some(setting) = setting.filter(|_| !is_counted) {
            let (noun, or_mark_it) = (self.changeable.noun(), self.changeable.or_mark_it());
            let error = Diagnostic::new(
                format!("a changed {noun} would make a retry store a second fact"),
                step.span,
                "each try merges its own",
            )
            .also(setting, self.changeable.label())
            .explain("Nothing that was merged is taken back, so whatever counts these facts would count both.")
            .hint(format!("put `once` before this merge; or apply the {noun} on reading; {or_mark_it}"));
            self.racy_settings.push(error);
        }
    }

    /// Notes each setting that could turn a retry away from `here`, where its first try has taken effect.
    ///
    /// A claim may refuse a request for which nothing `is_counted` or run, as an expired token does. To send that anew is harmless.
    pub(crate) fn note_switches(&mut self, here: Span, is_counted: bool, path: &Path) {
        let (noun, or_mark_it) = (self.changeable.noun(), self.changeable.or_mark_it());
        let may_refuse = self.changeable == Changeable::Claim && !is_counted;
        let forks = path.forks.iter().filter(|fork| !(may_refuse && fork.is_only_way_to_effects));
        for (fork, setting) in forks.filter_map(|fork| Some((fork, fork.setting?))) {
            let error = Diagnostic::new(
                format!("a changed {noun} could refuse a request that has taken effect"),
                fork.span,
                "a retry can go another way here",
            )
            .also(setting, self.changeable.label())
            .also(here, "although its first try has come here")
            .explain("Its client would be told that nothing was done, and might send the request again as a new one.")
            .hint(format!("put `once` before this test, so that a retry is given the first answer; {or_mark_it}"));
            self.racy_settings.push(error);
        }
    }

    /// Checks that a retry would make the same increment. This applies to a merge into a counter that no `once`
    /// protects: one in a rule, or in a flow before its `once`.
    pub(crate) fn same_increment_on_retry(&mut self, merge: &Merge) {
        let mut operands = address(merge).chain([&merge.value]).chain(merge.clauses.iter().map(Clause::input));
        let Some((operand, setting)) = operands.find_map(|it| Some((it.span, self.values.setting(it)?))) else {
            return;
        };
        let noun = self.changeable.noun();
        let error = decided_by(self.changeable, setting, &format!("a {noun} decides what is counted"), operand)
            .explain("A counter knows a repeat by its key, identity and amount. If one changed, it would count both.")
            .hint(format!(
                "in a request, put `once` before this merge; or count without the {noun}, and apply it on reading"
            ));
        self.errors.push(error);
    }

    /// A try that went another way must count nothing, or make this very increment.
    pub(crate) fn no_other_increment_on_retry(&mut self, step: &Step, merge: &Merge, path: &Path) {
        let increment = self.increment_of(merge);
        self.on_one_branch(step.span, Some(increment), path);
    }

    /// A refusal speaks for one try at one key. It shows that no try has counted anything only if it is `sealed`, which
    /// is final, and every try brings the same facts to a single key, where they arrive together.
    pub(crate) fn counted_anyway(&mut self, step: &'a Step, outcome: &Outcome) -> Option<CountedAnyway> {
        let Op::Merge(merge) = &step.op else { return None };
        if *target(self.program, merge) != Lattice::Counter {
            return None;
        }
        let has_loop = merge.clauses.iter().any(|clause| matches!(clause, Clause::Each(..) | Clause::EachEntry(..)));
        let rounds = if self.keeps_guards { Growth::clauses } else { Growth::rounds };
        let reason = if step.op.has_several_keys() {
            "One key that refuses is enough for this arm. The others keep what this try, or an earlier one, has added."
        } else if *outcome == Outcome::Full {
            "`full` speaks only for this try. An earlier one that got no answer may still arrive, and both would count."
        } else if has_loop && rounds(&mut self.values.growth, &merge.clauses) != Monotonicity::Fixed {
            "An earlier try may have found fewer increments to make, and made them before the key was sealed."
        } else {
            return None;
        };
        Some(CountedAnyway { increment: self.increment_of(merge), reason })
    }

    fn increment_of(&mut self, merge: &Merge) -> Increment {
        let field = |part: &PathPart| if let PathPart::Field(index) = part { Some(*index) } else { None };
        let fields = merge.path.iter().filter_map(field).collect();
        let operands = address(merge).chain([&merge.value]).map(|operand| self.values.number(operand)).collect();
        Increment { state: merge.state, fields, operands }
    }

    /// Notes that something is run or counted at `here`. Only one branch of each fork on the way may do such things,
    /// unless they are all one and the same increment. What a merge counts itself belongs to its main line.
    fn on_one_branch(&mut self, here: Span, increment: Option<Increment>, path: &Path) {
        for fork in &path.forks {
            if let Some(counted) = fork.counted.as_ref().filter(|it| Some(&it.increment) != increment.as_ref()) {
                return self.errors.push(after_a_refusal(fork, here, counted.reason));
            }
            let seen = self.effects.entry(fork.step).or_default();
            let differs = |effect: &&Effect| increment.is_none() || effect.increment != increment;
            if let Some(other) = seen.iter().filter(differs).find(|effect| effect.branch != fork.branch) {
                let both_run = increment.is_none() && other.increment.is_none();
                return self.errors.push(on_two_branches(self.changeable, fork, here, other.span, both_run));
            }
            // Two that differ are enough, since whatever comes later differs from one of them.
            if seen.len() < 2 && seen.iter().all(|effect| differs(&effect)) {
                seen.push(Effect { branch: fork.branch, span: here, increment: increment.clone() });
            }
        }
    }
}

fn on_two_branches(changeable: Changeable, fork: &Fork, here: Span, other: Span, both_run: bool) -> Diagnostic {
    let error = |title: &str| Diagnostic::new(title, here, "one try can come here").also(other, "and another here");
    let race = |title| error(title).also(fork.span, "this can go either way");
    let error = match fork.setting {
        Some(setting) => error(&format!("a {} decides where a request is run or counted", changeable.noun()))
            .also(setting, changeable.label())
            .explain("A retry that went the other way would take effect a second time."),
        None if both_run => race("a retry can come to another `once`").explain(RUNS_TWICE),
        None => race("a retry can count a request twice")
            .explain("A counter knows a repeat only by its key, identity and amount, so both tries would take effect."),
    };
    error.hint("put one `once` before the paths part")
}

fn after_a_refusal(fork: &Fork, here: Span, reason: &str) -> Diagnostic {
    Diagnostic::new("a retry can count a request twice", here, "this takes effect when the merge is refused")
        .also(fork.span, "but this may have counted the request all the same")
        .explain(reason)
        .hint("put `once` first and merge into one key, so that a refusal is final; or give an `error` here")
}

fn decided_by(changeable: Changeable, setting: Span, title: &str, operand: Span) -> Diagnostic {
    if setting == operand {
        return Diagnostic::new(title, operand, changeable.label());
    }
    Diagnostic::new(title, operand, format!("this depends on a {}", changeable.noun()))
        .also(setting, changeable.label())
}
