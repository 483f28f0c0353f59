//! Judges an edit of a program that has data. It asks three questions.
//!
//! 1. **Would the new version misread what is stored?** All that stored data depends on is a set of [`Clause`]s, which only
//!    grows. Data folders keep them, so nodes ask this question too, however old the data is.
//! 2. **Would it count again what is stored, or take something new for that?** A new rule and a new type of identity can do so
//!    though nobody repeats anything (`stored`). The compiler asks this of every version that has served.
//! 3. **Can the two versions run side by side?** A request may be tried under one and repeated under the other (`repeats`, `proof`),
//!    and each reads what the other writes (`mixing`). Only the compiler asks this, of the versions that one build carries.
//!
//! All are asked of a new edit, by [`refusals`]. An edit that has served was judged by the rules of its own release, so only
//! its [`obstacles`] count.

mod bytes;
mod changes;
mod clauses;
mod counted;
mod derived;
mod effects;
mod expiry;
mod forms;
mod identities;
mod inheritance;
mod inlining;
mod knowledge;
mod lending;
mod meaning;
mod mixing;
mod onces;
mod parts;
mod proof;
mod refusals;
mod repeats;
mod requests;
mod services;
mod shapes;
mod stored;
mod takeovers;
mod tokens;

use std::collections::BTreeMap;

use becalm_ir::{Flow, Op, Program, Request, Step, StepId};
use becalm_plan::Plan;
use becalm_syntax::{Diagnostic, MAX_DIAGNOSTICS};

pub use changes::changes;
pub use clauses::{Bound, Clause};
pub use lending::{WayDigester, lent_answers};
pub use refusals::lowered_budget;
pub use repeats::{hazards_since as repeats, order_matters};
pub use stored::harms as harms_to_stored_facts;
pub use takeovers::takeovers;
pub use tokens::opened_routes;

/// One version of a program.
pub struct Edition<'a> {
    pub program: &'a Program,
    /// Sorted by subject and aspect.
    pub clauses: Vec<Clause>,
    /// The version of each workflow, by its `once`.
    workflows: BTreeMap<StepId, u64>,
    /// The same, as formats 18 to 21 numbered them.
    former: BTreeMap<StepId, u64>,
    digest_ways: WayDigester,
}

impl<'a> Edition<'a> {
    /// Clauses name each workflow by its `former` version, which formats 18 to 21 gave it.
    pub fn new(
        plan: &Plan<'a>,
        workflows: BTreeMap<StepId, u64>,
        former: &BTreeMap<StepId, u64>,
        digest_ways: WayDigester,
    ) -> Edition<'a> {
        Edition {
            program: plan.program,
            clauses: clauses::of(plan, former),
            workflows,
            former: former.clone(),
            digest_ways,
        }
    }

    /// Takes two workflows for one wherever some release did, and so ran both on the newer code.
    pub fn with_former_versions(self) -> Edition<'a> {
        Edition { workflows: self.former.clone(), ..self }
    }

    /// Differs between versions whose rules differ. It is 0 for a program with none.
    pub fn digest_of_rules(&self) -> u64 {
        let rules = self.clauses.iter().filter(|it| matches!(it.topic, clauses::Topic::Rule));
        rules.fold(0, |sum, clause| sum.wrapping_add(clause.value))
    }

    /// Whether the workflow with this former version has each variant here that it has in the `other` edition.
    pub fn has_variants_of(&self, other: &Edition, former_version: u64) -> bool {
        let subject = clauses::subject_of_workflow(former_version);
        let mut theirs = other.clauses.iter().filter(|it| it.subject == subject);
        theirs.all(|it| self.clause_like(it).is_some_and(|own| own.value == it.value))
    }

    fn clause_like(&self, other: &Clause) -> Option<&Clause> {
        self.clauses.binary_search_by(|it| it.name().cmp(&other.name())).ok().map(|index| &self.clauses[index])
    }

    fn request(&self, first_name: &str) -> Option<&'a Request> {
        self.program.requests.iter().find(|it| self.program.first_name_of_request(it) == first_name)
    }
}

/// How an edit goes out, and what its operator has agreed to.
#[derive(Clone, Copy, Default)]
pub struct Terms<'a> {
    /// Every node stops before any starts, so nothing of the old version runs again but its workflows.
    pub is_at_once: bool,
    /// The old version is not the one that is served, so its routes are gone already.
    pub is_bygone: bool,
    /// A request that is repeated across the edit may take effect twice, or be refused after it has taken effect.
    pub accepts_repeats: bool,
    /// The same, for the requests with these names alone.
    pub accepts_repeats_of: &'a [String],
    /// Keys or answers may expire sooner than the old version says.
    pub accepts_expiry: bool,
    /// No workflow that an earlier release began is in flight, so [`takeovers`] do no harm.
    pub accepts_takeover: bool,
}

/// Why `new` may not follow `old`, as errors in the text of `new`. There are none if it may.
pub fn refusals(old: &Edition, new: &Edition, terms: Terms) -> Vec<Diagnostic> {
    refusals_after(old, &[], new, terms)
}

/// The [`refusals`] of `new`, without the harm to stored facts that a version `between` the two has done already, and without the
/// hazards for repeats that the first of those has, which is served now.
pub fn refusals_after(old: &Edition, between: &[Edition], new: &Edition, terms: Terms) -> Vec<Diagnostic> {
    let mut errors = refusals::uncovered(old, new, terms.is_bygone);
    // The other tests take it that types have only grown.
    if errors.is_empty() {
        errors.extend(refusals::new_roles(old, new));
        errors.extend(mixing::conflicts(old, new, terms.is_at_once));
        let later = Vec::from_iter(between.iter().map(|it| it.program));
        errors
            .extend((!terms.is_bygone).then(|| stored::harms(old.program, &later, new.program)).into_iter().flatten());
        errors.extend(onces::displaced(old, new).into_iter().filter(|_| !terms.is_bygone));
        errors.extend(repeats::taken_routes(old, new));
        errors.extend(opened_routes(old, new).into_iter().filter(|_| !terms.is_bygone));
        errors.extend(services::unsafe_answers(old, new).into_iter().filter(|_| !terms.is_bygone));
        // The `old` version may have been rolled back, and then nobody has consented to what only it understands.
        let served = between.first().filter(|it| obstacles(old, it).is_empty() && !order_matters(it, old));
        let mut hazards =
            repeats::hazards_since(old.program, served.map(|it| it.program).as_slice(), new.program, terms);
        hazards.retain(|hazard| errors.iter().all(|it| it.title != hazard.title));
        errors.extend(hazards);
        errors.extend(takeovers::of_present_versions(old, new).into_iter().filter(|_| !terms.is_bygone));
        errors.extend(lowered_budget(old.program, new.program).filter(|_| !terms.is_bygone));
        errors.extend(expiry::retired(old, new));
        errors.extend(expiry::shortened(old, new).into_iter().filter(|_| !terms.accepts_expiry));
    }
    errors.sort_by_key(|error| error.primary.span);
    errors.dedup();
    errors.truncate(MAX_DIAGNOSTICS);
    errors
}

/// Why the workflows of `old` could not run on data that `new` has written. No release has carried such a version.
pub fn obstacles(old: &Edition, new: &Edition) -> Vec<Diagnostic> {
    let errors = refusals::uncovered(old, new, true);
    if errors.is_empty() { mixing::misreadings(old, new, true) } else { errors }
}

/// The [`refusals`] of `new` after a bygone version, without those that the `served` version has brought about already.
pub fn refusals_since(old: &Edition, served: &Edition, new: &Edition, terms: Terms) -> Vec<Diagnostic> {
    let mut errors = refusals(old, new, terms);
    if !errors.is_empty() {
        let inherited = refusals(old, served, terms);
        errors.retain(|error| inherited.iter().all(|it| it.title != error.title));
    }
    errors
}

/// A step, with the steps on the way to it. Each of those comes with the index of the arm taken, if any.
type Visit<'a, 'v> = dyn FnMut(&'a Step, &[(&'a Step, Option<usize>)]) + 'v;

/// Visits each step of a flow before those that follow it.
fn walk<'a>(flow: &'a Flow, visit: &mut Visit<'a, '_>) {
    fn go<'a>(flow: &'a Flow, way: &mut Vec<(&'a Step, Option<usize>)>, visit: &mut Visit<'a, '_>) {
        let before = way.len();
        for step in &flow.steps {
            visit(step, way);
            for (index, arm) in step.arms.iter().enumerate() {
                way.push((step, Some(index)));
                go(&arm.flow, way, visit);
                way.pop();
            }
            way.push((step, None));
        }
        way.truncate(before);
    }
    go(flow, &mut Vec::new(), visit);
}

/// The `once` that has been passed on this way, if any.
fn once_on<'a>(way: &[(&'a Step, Option<usize>)]) -> Option<&'a Step> {
    way.iter().map(|(step, _)| *step).find(|step| matches!(step.op, Op::Once { .. }))
}
