//! Which of a request's parameters each of its values is computed from.

use std::collections::{BTreeSet, HashMap};

use becalm_ir::{Clause, Expr, Merge, Op, Pattern, Request, VarId, entry_keys};

/// What a flow binds to a name: all of a value, or one of its parts.
pub enum Binding<'p> {
    Whole(VarId, &'p Expr),
    Element(VarId, &'p Expr),
    Entry(VarId, VarId, &'p Expr),
    /// Something that is computed from the value, such as a variant's payload or the result of a fold.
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
        _ => Vec::new(),
    }))
}

/// The expressions that tell one increment from another, but for its amount.
pub fn identity_of(merge: &Merge) -> impl Iterator<Item = &Expr> {
    merge.identity.iter().chain([&merge.key.value]).chain(entry_keys(&merge.path))
}

pub struct Dependence(HashMap<VarId, BTreeSet<VarId>>);

impl Dependence {
    pub fn of(request: &Request) -> Dependence {
        let mut all = Dependence(request.params.iter().map(|&id| (id, [id].into())).collect());
        for binding in bindings(request) {
            let (names, value) = match binding {
                Binding::Whole(name, it) | Binding::Element(name, it) | Binding::Derived(name, it) => (vec![name], it),
                Binding::Entry(key, value, map) => (vec![key, value], map),
            };
            let used = BTreeSet::from_iter(all.on([value]));
            all.0.extend(names.into_iter().map(|name| (name, used.clone())));
        }
        all
    }

    /// The parameters that these expressions use, in order.
    pub fn on<'e>(&self, expressions: impl IntoIterator<Item = &'e Expr>) -> Vec<VarId> {
        let used = expressions.into_iter().flat_map(Expr::variables).filter_map(|id| self.0.get(&id));
        BTreeSet::from_iter(used.flatten().copied()).into_iter().collect()
    }

    /// The parameters that the key of every `once` uses, unless the request has none.
    pub fn of_once_keys(&self, request: &Request) -> Option<Vec<VarId>> {
        let steps = request.flow.all_steps().into_iter();
        let keys = steps
            .filter_map(|step| if let Op::Once { key, .. } = &step.op { Some(self.on([&key.value])) } else { None });
        keys.reduce(|common, used| common.into_iter().filter(|id| used.contains(id)).collect())
    }
}
