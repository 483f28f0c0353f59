//! Decides whether a program still means the same when its messages are delayed, reordered and repeated.
//!
//! Two things are inferred. Each stream gets a [`StreamType`], by a walk down every path of every flow. Each value
//! gets a [`Shape`], which says how it would differ had the lattices behind it been read later. The rules compare
//! these with what each step needs; `docs/language.md` has them as a table.

mod answer;
mod coordination;
mod cursors;
mod erasure;
mod expiry;
mod finiteness;
mod flow;
mod growth;
mod holds;
mod identities;
mod marks;
mod merge;
mod misuse;
mod queries;
mod random_ids;
mod ranges;
mod repeated_calls;
mod retry;
mod rules;
mod runtime_errors;
mod services;
mod size;
mod stops;
mod stream;
mod values;
mod warnings;
mod webhooks;

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Program, RoleId, StateId, StepId, VarId};
use becalm_syntax::{Diagnostic, MAX_DIAGNOSTICS};

pub use growth::{Loss, Monotonicity, Shape};
pub use retry::unmarked_settings;
pub use stream::{Bound, Duplication, Location, Order, StreamKey, StreamType};
pub use warnings::warnings;

/// The further errors of a program that has passed [`check`]. A version that a build only carries is spared them, since
/// its workflows are in flight already.
pub fn errors_unless_deployed(program: &Program) -> Vec<Diagnostic> {
    let mut checker = Checker::new(program);
    program.requests.iter().for_each(|request| checker.request(request));
    checker.hidden_races.dedup();
    let mut claims = retry::unmarked_claims(program);
    claims.retain(|error| checker.errors.iter().all(|other| other.primary != error.primary));
    let errors = [retry::settings_errors(program), claims, services::errors(program).collect(), checker.hidden_races];
    let errors = errors.into_iter().flatten().chain(identities::errors(program));
    let of_requests = program.requests.iter().flat_map(|it| cursors::errors(it).chain(random_ids::errors(it)));
    errors.chain(expiry::hidden_answers(program)).chain(of_requests).take(MAX_DIAGNOSTICS).collect()
}

/// Whether release 0.4.0 overlooked all the errors that [`check`] finds, so that a cluster or a backup may have this program.
pub fn was_accepted(program: &Program) -> bool {
    Checker { keeps_guards: true, ..Checker::new(program) }.infer().1.is_empty()
}

/// What was inferred about a program that passed.
#[derive(Clone, Debug)]
pub struct Checked {
    /// The main line after each step.
    pub streams: BTreeMap<StepId, StreamType>,
    /// How each variable of a flow or rule can change, by [`VarId`].
    pub shapes: Vec<Shape>,
    /// The rules whose output comes back to their input.
    pub recursive_rules: BTreeSet<StepId>,
    /// The role that decides a state's seals, if each is decided by the group of the very key that is sealed.
    pub sealed_at: BTreeMap<StateId, RoleId>,
    /// That role, if one group decides them all.
    pub global_seals: BTreeMap<StateId, RoleId>,
}

/// Checks the whole program, and gives its errors, up to [`MAX_DIAGNOSTICS`], in the order of the text.
pub fn check(program: &Program) -> Result<Checked, Vec<Diagnostic>> {
    let (checked, errors) = infer(program);
    if errors.is_empty() { Ok(checked) } else { Err(errors) }
}

/// What is inferred about a program, beside its errors. A version that has served must build whatever a later checker finds in it.
pub fn infer(program: &Program) -> (Checked, Vec<Diagnostic>) {
    Checker::new(program).infer()
}

/// What is known of the program as a whole. What is known of one path through a flow is in [`flow::Path`].
struct Checker<'a> {
    program: &'a Program,
    values: values::Values<'a>,
    feeds: rules::Feeds,
    /// The reads and watches of growing values, by the name that they bind.
    origins: BTreeMap<VarId, misuse::Origin>,
    /// Where the seals seen so far of each state keep their locks.
    locks: BTreeMap<StateId, holds::Lock>,
    /// For each step that can turn a retry another way: what its branches have been seen to run or count.
    effects: BTreeMap<StepId, Vec<retry::Effect>>,
    streams: BTreeMap<StepId, StreamType>,
    errors: Vec<Diagnostic>,
    /// The uses of settings in which a retry that saw another value would do harm.
    racy_settings: Vec<Diagnostic>,
    /// What a retry may find changed, in this walk.
    changeable: retry::Changeable,
    /// The races behind `late` arms and runtime errors.
    hidden_races: Vec<Diagnostic>,
    failures: growth::Failures<'a>,
    /// The same search, in which whatever is `changeable` moves. Only the walks for unmarked settings and claims have it.
    failures_on_retry: Option<growth::Failures<'a>>,
    /// The same search, in which whatever a racy read gave moves.
    failures_by_reads: growth::Failures<'a>,
    /// The runtime errors and waits that a retry can meet after its first try has taken effect.
    stopped_retries: Vec<Diagnostic>,
    /// Whether to make the mistake of release 0.4.0, for [`was_accepted`].
    keeps_guards: bool,
}

impl<'a> Checker<'a> {
    fn new(program: &'a Program) -> Self {
        Checker {
            program,
            values: values::Values::new(program, BTreeSet::new()),
            feeds: rules::Feeds::new(program),
            origins: BTreeMap::new(),
            locks: BTreeMap::new(),
            effects: BTreeMap::new(),
            streams: BTreeMap::new(),
            errors: Vec::new(),
            racy_settings: Vec::new(),
            changeable: retry::Changeable::Setting,
            hidden_races: Vec::new(),
            failures: growth::Failures::of_requests(program),
            failures_on_retry: None,
            failures_by_reads: growth::Failures::of_races(program),
            stopped_retries: Vec::new(),
            keeps_guards: false,
        }
    }

    fn infer(mut self) -> (Checked, Vec<Diagnostic>) {
        let program = self.program;
        self.sizes();
        self.limits();
        program.settings.iter().flat_map(|setting| &setting.ordered).for_each(|mark| self.reason(mark));
        let answers = program.services.iter().flat_map(|service| &service.answers);
        answers.flat_map(|answer| &answer.counts).for_each(|mark| self.reason(mark));
        for request in &program.requests {
            if self.errors.len() < MAX_DIAGNOSTICS {
                let known = self.errors.len();
                self.request(request);
                let errors = self.errors.split_off(known);
                self.errors.extend(errors.into_iter().map(|error| error.in_flows(&request.uses)));
            }
        }
        self.expiries();
        self.errors.extend(webhooks::errors(program).chain(queries::errors(program)));
        let recursive_rules = self.rules();
        let Checker { mut errors, streams, values, locks, .. } = self;
        let global = locks.iter().filter(|(_, lock)| lock.sealed_at().is_none());
        let global_seals = global.map(|(&state, lock)| (state, lock.role)).collect();
        let sealed_at = locks.into_iter().filter_map(|(state, lock)| Some((state, lock.sealed_at()?))).collect();
        errors.sort_by_key(|error| error.primary.span);
        // An arm for several outcomes is checked once for each.
        errors.dedup();
        errors.truncate(MAX_DIAGNOSTICS);
        (Checked { streams, shapes: values.growth.into_shapes(), recursive_rules, sealed_at, global_seals }, errors)
    }

    fn variable_name(&self, variable: VarId) -> &'a str {
        &self.program.variables[variable].name
    }

    fn state_name(&self, state: StateId) -> &'a str {
        &self.program.states[state].name
    }
}
