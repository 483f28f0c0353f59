//! From source text to a [`Program`]: names are resolved, values are typed, and streams are spliced into flows.
//!
//! A `Program` from here keeps every promise in `becalm_ir`'s comments, so no later stage meets an ill-typed one.
//! Whether it is safe to distribute (order, monotonicity, holds) is for `becalm_check` to say.
//!
//! Errors do not cascade. Whatever fails to resolve keeps its name, and a use of that name fails without a word.

mod address;
mod describe;
mod expiry;
mod expr;
mod flow;
mod headers;
mod history;
mod identities;
mod ids;
mod items;
mod names;
mod order;
mod routes;
mod suite;
mod tokens;
mod types;

pub use describe::describe;
pub use ids::table as table_id;

use becalm_ir::{FlowUse, Program, Span, StateId, Suite, Type, VarId};
use becalm_syntax::ast::Module;
use becalm_syntax::{Diagnostic, MAX_DIAGNOSTICS};
use names::Names;
use std::collections::HashMap;

pub fn resolve(source: &str) -> Result<Program, Vec<Diagnostic>> {
    let Analysis { program, diagnostics, .. } = analyse(source);
    if diagnostics.is_empty() { Ok(program) } else { Err(diagnostics) }
}

/// As much as could be learnt from a text, errors or not. An editor wants this; a compiler wants [`resolve`].
#[derive(Debug, Default)]
pub struct Analysis {
    /// The resolved program. Parts of it are missing if there are diagnostics.
    pub program: Program,
    pub links: Vec<Link>,
    /// The errors that were found, in the order of the source.
    pub diagnostics: Vec<Diagnostic>,
}

/// A use of a name, and the name in its definition.
#[derive(Clone, Copy, Debug)]
pub struct Link {
    pub usage: Span,
    pub definition: Span,
}

pub fn analyse(source: &str) -> Analysis {
    match becalm_syntax::parse(source) {
        Ok(module) => Resolver::of(&module).into_analysis(),
        Err(diagnostics) => Analysis { diagnostics, ..Analysis::default() },
    }
}

/// Resolves a file of tests against its program. `text` has the tests, and from `program_start` on the program, so that a span
/// tells which of the two it is in. Errors and links point only into the tests.
pub fn analyse_tests(text: &str, program_start: usize) -> (Analysis, Suite) {
    let failed = |diagnostics| (Analysis { diagnostics, ..Analysis::default() }, Suite::default());
    let tests = match becalm_syntax::parse_tests(&text[..program_start]) {
        Ok(tests) => tests,
        Err(diagnostics) => return failed(diagnostics),
    };
    let resolver = becalm_syntax::parse_from(text, program_start).map(|module| Resolver::of(&module));
    let Some(mut resolver) = resolver.ok().filter(|it| it.diagnostics.is_empty()) else {
        return failed(vec![Diagnostic::new("the program of these tests has errors", Span::default(), "")]);
    };
    let suite = resolver.suite(&tests);
    let mut analysis = resolver.into_analysis();
    analysis.links.retain(|link| link.usage.end <= program_start);
    for error in &mut analysis.diagnostics {
        error.secondary.retain(|label| label.span.start < program_start);
        if error.primary.span.end > program_start {
            error.primary.span = Span::default();
        }
    }
    (analysis, suite)
}

/// The error is already in `Resolver::diagnostics`.
#[derive(Clone, Copy, Debug)]
struct Reported;

type Resolved<T> = Result<T, Reported>;

#[derive(Default)]
struct Resolver {
    program: Program,
    links: Vec<Link>,
    diagnostics: Vec<Diagnostic>,
    /// How many errors have been found, repeats included.
    reports: usize,
    names: Names,
    /// What each declared type stands for.
    meanings: Vec<types::Meaning>,
    /// The size of each enum, indexed by `EnumId`.
    enum_sizes: Vec<types::Size>,
    /// The cost of each function, indexed by `FunctionId`.
    function_costs: Vec<Cost>,
    /// The cost of everything resolved so far. `Resolver::function` resets the fields that it measures.
    cost: Cost,
    /// What is being resolved, if that is something which may not depend on a setting.
    without_settings: Option<&'static str>,
    /// The state that each `seal` or `take` holds, by the name that it bound.
    holds: HashMap<VarId, StateId>,
    /// Indexed as `names` has them.
    shared: Vec<flow::Shared>,
    /// Those of the request that is being resolved.
    flow_uses: Vec<FlowUse>,
    arrival: flow::Arrival,
    /// See [`Suite::absences`].
    absences: Vec<VarId>,
}

/// What some code would amount to with its functions inlined and its types written out.
#[derive(Clone, Copy, Default)]
struct Cost {
    size: usize,
    height: usize,
    uses_settings: bool,
}

/// Aliases and calls can double a program with every line. This bounds the work of any stage that expands them.
const MAX_EXPANDED_SIZE: usize = 1_000_000;

impl Resolver {
    fn of(module: &Module) -> Resolver {
        let mut resolver = Resolver::default();
        resolver.first_names(module);
        // Each kind of item refers only to its own kind and those before it.
        resolver.types(&module.types);
        resolver.settings(&module.settings);
        resolver.tokens(&module.tokens);
        resolver.roles(&module.roles);
        resolver.functions(&module.functions);
        resolver.states(&module.states);
        resolver.services(&module.services);
        resolver.flows(module);
        resolver.requests(&module.requests, &module.pipelines);
        resolver.program.find_erasures();
        resolver.rules(&module.rules);
        identities::tell_apart(&mut resolver.program);
        ids::give_to_steps(&mut resolver.program);
        if resolver.diagnostics.is_empty() {
            resolver.diagnostics.extend(ids::collisions(&resolver.program).take(MAX_DIAGNOSTICS));
        }
        resolver
    }

    fn into_analysis(self) -> Analysis {
        let Resolver { program, links, mut diagnostics, .. } = self;
        diagnostics.sort_by_key(|diagnostic| diagnostic.primary.span);
        Analysis { program, links, diagnostics }
    }

    fn report(&mut self, error: Diagnostic) -> Reported {
        self.reports += 1;
        // An arm for several outcomes is resolved once for each.
        if self.diagnostics.len() < MAX_DIAGNOSTICS && !self.diagnostics.contains(&error) {
            self.diagnostics.push(error);
        }
        Reported
    }

    fn fail<T>(&mut self, error: Diagnostic) -> Resolved<T> {
        Err(self.report(error))
    }

    /// Resolves every item, so that an error in one does not hide an error in the next.
    fn all<I: IntoIterator, T>(
        &mut self,
        items: I,
        mut resolve: impl FnMut(&mut Self, I::Item) -> Resolved<T>,
    ) -> Resolved<Vec<T>> {
        let results: Vec<_> = items.into_iter().map(|item| resolve(self, item)).collect();
        results.into_iter().collect()
    }

    fn spend(&mut self, size: usize, span: Span) -> Resolved<()> {
        if self.cost.size > MAX_EXPANDED_SIZE {
            return Err(Reported);
        }
        self.cost.size += size;
        if self.cost.size <= MAX_EXPANDED_SIZE {
            return Ok(());
        }
        let error = Diagnostic::new("this program is too large", span, "the limit is reached here");
        self.fail(error.explain("Its size is counted with every function call and type name written out in full."))
    }

    /// Fails once the program is too large or has too many errors. Each costs time to find, and none would be shown.
    fn go_on(&self) -> Resolved<()> {
        if self.cost.size > MAX_EXPANDED_SIZE || self.reports >= MAX_DIAGNOSTICS { Err(Reported) } else { Ok(()) }
    }

    /// A type as a message shows it.
    fn show(&self, ty: &Type) -> String {
        format!("`{}`", describe(&self.program, ty))
    }
}

/// "`a`, `b` and `c`".
fn listed(names: impl IntoIterator<Item = impl std::fmt::Display>) -> String {
    let names: Vec<_> = names.into_iter().map(|name| format!("`{name}`")).collect();
    match &names[..] {
        [] => "nothing".to_owned(),
        [only] => only.clone(),
        [others @ .., last] => format!("{} and {last}", others.join(", ")),
    }
}
