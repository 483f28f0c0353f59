//! `watch` rules: each is monotone, and every cycle of them comes to rest.
//!
//! No type is recursive, so finitely many numbers and texts make only finitely many facts, as long as no list gets
//! longer. A cycle that only moves, compares and regroups values therefore runs out of new facts.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{
    BinaryOp, Builtin, Clause, Expr, ExprKind, Lattice, Program, Rule, Span, StateId, StateKind, StepId, Type, VarId,
};
use becalm_syntax::Diagnostic;

use crate::Checker;
use crate::growth::Shape;
use crate::merge::{address, target};
use crate::misuse::{Origin, OriginKind};
use crate::values::Inputs;

/// For each state, the states that its rules merge into.
pub struct Feeds(Vec<BTreeSet<StateId>>);

impl Feeds {
    pub fn new(program: &Program) -> Self {
        let mut targets = vec![BTreeSet::new(); program.states.len()];
        for rule in &program.rules {
            targets[rule.state].insert(rule.merge.state);
        }
        Feeds(targets)
    }

    /// Whether a fact in `from` can change `to`, directly or through any number of rules.
    pub fn reaches(&self, from: StateId, to: StateId) -> bool {
        let (mut seen, mut pending) = (BTreeSet::from([from]), vec![from]);
        while let Some(state) = pending.pop() {
            pending.extend(self.0[state].iter().filter(|next| seen.insert(**next)));
        }
        seen.contains(&to)
    }
}

impl<'a> Checker<'a> {
    /// Checks every rule, and gives those that are recursive.
    pub(crate) fn rules(&mut self) -> BTreeSet<StepId> {
        let mut inventions = Inventions::new(self.program);
        let mut recursive = BTreeSet::new();
        for rule in &self.program.rules {
            let StateKind::Lattice { lattice, .. } = &self.program.states[rule.state].kind else { continue };
            self.values.bind(rule.key, Shape::FIXED, &Inputs::EVENT);
            self.values.bind(rule.name, Shape::of_lattice(lattice, rule.name), &Inputs::EVENT);
            let span = self.program.variables[rule.name].span;
            self.origins.insert(rule.name, Origin { span, state: rule.state, kind: OriginKind::Watch, blamed: false });
            self.monotone(&rule.merge, rule.merge.value.span, (span, "every replica forwards this, and may repeat it"));
            if *target(self.program, &rule.merge) == Lattice::Counter {
                self.same_delivery_on_retry(&rule.merge);
            }
            if self.feeds.reaches(rule.merge.state, rule.state) {
                recursive.insert(rule.id);
                self.comes_to_rest(rule, &mut inventions);
            }
            self.values.end_step();
        }
        recursive
    }

    fn comes_to_rest(&mut self, rule: &'a Rule, inventions: &mut Inventions) {
        let merge = &rule.merge;
        inventions.bind(&merge.clauses);
        let value = match target(self.program, merge) {
            Lattice::Min(Type::Int(_)) => self.without_lengthening(&merge.value),
            _ => &merge.value,
        };
        let Some(invention) = address(merge).chain([value]).find_map(|expr| inventions.first_in(expr)) else { return };
        let (from, to) = (self.state_name(rule.state), self.state_name(merge.state));
        let cycle = if rule.state == merge.state {
            format!("what this derives from `{from}` goes back into it")
        } else {
            format!("what this merges into `{to}` comes back to `{from}`")
        };
        let error = Diagnostic::new("a recursive rule may never come to rest", invention, "this makes a new value")
            .also(self.program.variables[rule.name].span, cycle)
            .explain("Each new value could give rise to another, for ever.")
            .hint("in a cycle, pass on only values that exist; compute others in a rule whose target is outside it");
        self.errors.push(error);
    }

    /// Strips `+ n` where `n` is not negative. Such sums may go round a cycle of minima, as in shortest paths: none is
    /// below the least number that was there already, and a minimum changes only by falling.
    fn without_lengthening(&mut self, mut value: &'a Expr) -> &'a Expr {
        while let ExprKind::Binary(BinaryOp::Add, left, right) = &self.values.definition(value).kind {
            value = match [left, right].map(|side| self.values.growth.shape(side).non_negative()) {
                [_, true] => left,
                [true, _] => right,
                _ => break,
            };
        }
        value
    }
}

/// Finds the operations that can make a number, a text or a longer collection that their input did not hold.
struct Inventions {
    functions: Vec<Option<Span>>,
    variables: BTreeMap<VarId, Span>,
}

impl Inventions {
    fn new(program: &Program) -> Self {
        let mut inventions = Inventions { functions: Vec::new(), variables: BTreeMap::new() };
        for function in &program.functions {
            inventions.functions.push(inventions.first_in(&function.body));
        }
        inventions
    }

    fn bind(&mut self, clauses: &[Clause]) {
        for clause in clauses {
            if let Some(invention) = self.first_in(clause.input()) {
                self.variables.extend(clause.bound().into_iter().map(|name| (name, invention)));
            }
        }
    }

    fn first_in(&self, expr: &Expr) -> Option<Span> {
        if expr.ty == Type::Bool {
            return None;
        }
        let is_loop = |clause: &&Clause| match clause {
            Clause::Each(_, source) => !matches!(source.ty, Type::Option(_)),
            other => matches!(other, Clause::EachEntry(..)),
        };
        let here = match &expr.kind {
            ExprKind::Var(variable) => return self.variables.get(variable).copied(),
            ExprKind::Call(function, _) => self.functions[*function],
            ExprKind::Binary(BinaryOp::OrElse, ..) => None,
            ExprKind::Format(_)
            | ExprKind::Negate(_)
            | ExprKind::Binary(..)
            | ExprKind::TallyOf(..)
            | ExprKind::Builtin(Builtin::Count | Builtin::Sum | Builtin::Put | Builtin::Concat, _) => Some(expr.span),
            ExprKind::ListOf(_, clauses) if clauses.iter().filter(is_loop).count() > 1 => Some(expr.span),
            _ => None,
        };
        // What is computed from constants alone is one more constant.
        here.filter(|_| expr.variables().next().is_some())
            .or_else(|| expr.children().into_iter().find_map(|child| self.first_in(child)))
    }
}
