//! The states whose elements a program counts or adds up. There an element does what an increment does in a counter.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{Builtin, Clause, Expr, ExprKind, Flow, Op, Pattern, Program, StateId, Type, VarId};

use crate::meaning::text;

type States = BTreeSet<StateId>;

/// The digests of their first names. What a rule merges for each element is left to [`crate::derived`].
pub fn counted_states(program: &Program) -> BTreeSet<u64> {
    let mut search = Search { program, sources: BTreeMap::new(), counted: States::new() };
    program.requests.iter().for_each(|request| search.flow(&request.flow));
    for rule in &program.rules {
        search.sources.insert(rule.name, [rule.state].into());
        search.within(&rule.merge.clauses, rule.merge.expressions());
    }
    search.counted.into_iter().map(|state| text(program.first_name_of_state(state))).collect()
}

struct Search<'a> {
    program: &'a Program,
    /// The states from which each variable is computed.
    sources: BTreeMap<VarId, States>,
    counted: States,
}

impl Search<'_> {
    fn flow(&mut self, flow: &Flow) {
        for step in &flow.steps {
            if let Op::Read { state, name, .. } | Op::Close { state, name, .. } | Op::Seal { state, name, .. } = step.op
            {
                self.sources.insert(name, [state].into());
            }
            let sources = self.within(step.op.clauses(), step.op.expressions());
            match &step.op {
                Op::Let { name, .. } | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), .. } => {
                    self.sources.insert(*name, sources);
                }
                Op::Take { .. } => self.counted.extend(sources),
                Op::Merge(merge) if merge.identity.is_some() => self.counted.extend(sources),
                _ => {}
            }
            step.arms.iter().for_each(|arm| self.flow(&arm.flow));
        }
        self.within(&[], Vec::from_iter(flow.end.expression()));
    }

    /// The sources of some expressions, of which the first are the inputs of these clauses.
    fn within(&mut self, clauses: &[Clause], exprs: Vec<&Expr>) -> States {
        let mut all = States::new();
        for (index, expr) in exprs.into_iter().enumerate() {
            let own = self.expr(expr);
            self.sources.extend(clauses.get(index).into_iter().flat_map(Clause::bound).map(|id| (id, own.clone())));
            all.extend(own);
        }
        all
    }

    fn expr(&mut self, expr: &Expr) -> States {
        let (sources, is_counted) = match &expr.kind {
            ExprKind::Var(id) => return self.sources.get(id).cloned().unwrap_or_default(),
            ExprKind::Call(id, args) => {
                let (function, args) =
                    (&self.program.functions[*id], Vec::from_iter(args.iter().map(|it| self.expr(it))));
                self.sources.extend(function.params.iter().copied().zip(args));
                return self.expr(&function.body);
            }
            ExprKind::Let(name, value, body) => {
                let own = self.expr(value);
                self.sources.insert(*name, own);
                return self.expr(body);
            }
            ExprKind::Match(value, arms) => {
                let own = self.expr(value);
                let names = arms.iter().filter_map(|it| if let Pattern::Variant(_, name) = it.0 { name } else { None });
                self.sources.extend(names.map(|id| (id, own.clone())));
                return self.within(&[], arms.iter().map(|it| &it.1).collect());
            }
            ExprKind::ListOf(_, clauses) | ExprKind::MapOf(.., clauses) => {
                (self.within(clauses, expr.children()), false)
            }
            ExprKind::TallyOf(.., clauses) => (self.within(clauses, expr.children()), true),
            ExprKind::Builtin(Builtin::Count | Builtin::Sum, args) => {
                (self.expr(&args[0]), !matches!(args[0].ty, Type::Text(_)))
            }
            _ => (self.within(&[], expr.children()), false),
        };
        self.counted.extend(sources.iter().filter(|_| is_counted));
        sources
    }
}
