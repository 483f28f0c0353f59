//! Which of a request's parameters each of its values is computed from, and which values a row alone does not decide.

use std::collections::{BTreeSet, HashMap};

use becalm_ir::{Builtin, Clause, Expr, ExprKind, Merge, Op, Pattern, Program, Request, Step, VarId, entry_keys};

/// What a flow binds to a name: all of a value, or one of its parts.
pub enum Binding<'p> {
    Whole(VarId, &'p Expr),
    Element(VarId, &'p Expr),
    Entry(VarId, VarId, &'p Expr),
    /// Something that is computed from the value, such as a variant's payload, or what a fold or a read gives. A name may have several.
    Derived(VarId, &'p Expr),
}

/// The names that a request binds to what it has computed, each after those that it uses.
pub fn bindings(request: &Request) -> Vec<Binding<'_>> {
    let of_clause = |clause| match clause {
        &Clause::Let(name, ref value) => Some(Binding::Whole(name, value)),
        &Clause::Each(name, ref all) => Some(Binding::Element(name, all)),
        &Clause::EachEntry(key, value, ref map) => Some(Binding::Entry(key, value, map)),
        Clause::If(_) => None,
    };
    let steps = request.flow.all_steps().into_iter();
    Vec::from_iter(steps.flat_map(|step| match &step.op {
        Op::Let { name, value } => vec![Binding::Whole(*name, value)],
        Op::Narrow { pattern: Pattern::Variant(_, Some(name)), value } => vec![Binding::Derived(*name, value)],
        Op::Fold { after, update, .. } => vec![Binding::Derived(*after, update)],
        Op::Merge(Merge { clauses, .. }) | Op::Take { clauses, .. } => clauses.iter().filter_map(of_clause).collect(),
        Op::Read { .. } | Op::Close { .. } => {
            let inputs = step.op.expressions();
            let results = results_of(step).flat_map(|name| inputs.iter().map(move |it| Binding::Derived(name, it)));
            step.op.clauses().iter().filter_map(of_clause).chain(results).collect()
        }
        _ => Vec::new(),
    }))
}

/// The names that a step binds to what the cluster or a service tells it.
fn results_of(step: &Step) -> impl Iterator<Item = VarId> {
    let own = match step.op {
        Op::Read { name, .. }
        | Op::Close { name, .. }
        | Op::Seal { name, .. }
        | Op::Take { name, .. }
        | Op::Call { name, .. } => vec![name],
        Op::Fold { before, after, .. } => vec![before, after],
        _ => Vec::new(),
    };
    own.into_iter().chain(step.arms.iter().filter_map(|arm| arm.binds))
}

impl<'p> Binding<'p> {
    fn names_and_input(self) -> (Vec<VarId>, &'p Expr) {
        match self {
            Binding::Whole(name, it) | Binding::Element(name, it) | Binding::Derived(name, it) => (vec![name], it),
            Binding::Entry(key, value, map) => (vec![key, value], map),
        }
    }
}

/// The expressions that tell one increment from another, but for its amount.
pub fn identity_of(merge: &Merge) -> impl Iterator<Item = &Expr> {
    merge.identity.iter().chain([&merge.key.value]).chain(entry_keys(&merge.path))
}

/// These expressions with each record taken apart, and without the numbers that are written in the program.
pub fn varying_parts<'e>(expressions: impl IntoIterator<Item = &'e Expr>) -> Vec<&'e Expr> {
    let parts = |expression: &'e Expr| match &expression.kind {
        ExprKind::Record(fields) => varying_parts(Vec::from_iter(fields)),
        ExprKind::Int(_) => Vec::new(),
        _ => vec![expression],
    };
    expressions.into_iter().flat_map(parts).collect()
}

pub struct Dependence(HashMap<VarId, BTreeSet<VarId>>);

impl Dependence {
    pub fn of(request: &Request) -> Dependence {
        let mut all = Dependence(request.params.iter().map(|&id| (id, [id].into())).collect());
        for (names, value) in bindings(request).into_iter().map(Binding::names_and_input) {
            let used = all.on([value]);
            names.into_iter().for_each(|name| all.0.entry(name).or_default().extend(&used));
        }
        all
    }

    /// The parameters that these expressions use, in order.
    pub fn on<'e>(&self, expressions: impl IntoIterator<Item = &'e Expr>) -> Vec<VarId> {
        let used = expressions.into_iter().flat_map(Expr::variables).filter_map(|id| self.0.get(&id));
        BTreeSet::from_iter(used.flatten().copied()).into_iter().collect()
    }
}

/// The names whose values come in part from a claim, a setting, the clock, a state or a service.
pub struct Unknown<'p>(&'p Program, BTreeSet<VarId>);

impl<'p> Unknown<'p> {
    pub fn of(program: &'p Program, request: &Request) -> Unknown<'p> {
        Unknown::with_claims(program, request, request.claims.iter())
    }

    /// Those that may differ when one client repeats a request. Its token's `sub` does not.
    pub fn changing(program: &'p Program, request: &Request) -> Unknown<'p> {
        Unknown::with_claims(program, request, request.claims.iter().filter(|it| it.1 != "sub"))
    }

    fn with_claims<'c>(
        program: &'p Program,
        request: &Request,
        claims: impl Iterator<Item = &'c (VarId, String)>,
    ) -> Unknown<'p> {
        let results = request.flow.all_steps().into_iter().flat_map(results_of);
        let mut unknown = Unknown(program, claims.map(|it| it.0).chain(results).collect());
        for (names, value) in bindings(request).into_iter().map(Binding::names_and_input) {
            if unknown.affects(value) {
                unknown.1.extend(names);
            }
        }
        unknown
    }

    pub fn has(&self, name: VarId) -> bool {
        self.1.contains(&name)
    }

    pub fn affects(&self, expression: &Expr) -> bool {
        let is_unknown = |part: &Expr| match part.kind {
            ExprKind::Var(name) => self.has(name),
            ExprKind::Builtin(Builtin::Now | Builtin::Random, _) => true,
            _ => false,
        };
        expression.subexpressions().any(is_unknown) || !self.0.settings_read_by([expression]).is_empty()
    }
}
