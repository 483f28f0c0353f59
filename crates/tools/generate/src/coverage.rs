//! Which parts of the language a batch of programs uses. It is counted on resolved programs, not taken on trust.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::{self, Debug};

use becalm_ir::{Expr, ExprKind, Flow, Key, Lattice, Merge, Op, Outcome, Program, StateKind, Step};

/// For each kind of thing and each thing of that kind, the number of programs that have it.
#[derive(Debug, Default)]
pub struct Coverage(pub BTreeMap<&'static str, BTreeMap<String, usize>>);

/// What one program has.
#[derive(Default)]
struct Uses(BTreeSet<(&'static str, String)>);

impl Coverage {
    pub fn add(&mut self, program: &Program, has_recursive_rule: bool) {
        let mut uses = Uses::default();
        program.roles.iter().for_each(|role| uses.note("replicas", role.replicas));
        program.functions.iter().for_each(|function| uses.expr(&function.body));
        program.requests.iter().for_each(|request| uses.flow(&request.flow));
        for state in &program.states {
            match &state.kind {
                StateKind::Lattice { lattice, .. } => uses.lattice(lattice),
                other => uses.note("states", other),
            }
        }
        for rule in &program.rules {
            uses.note("operators", "Watch");
            uses.merge(&rule.merge);
        }
        if has_recursive_rule {
            uses.note("mechanisms", "recursion");
        }
        for (kind, thing) in uses.0 {
            *self.0.entry(kind).or_default().entry(thing).or_default() += 1;
        }
    }
}

impl fmt::Display for Coverage {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.iter().try_for_each(|(kind, things)| {
            let counts: Vec<_> = things.iter().map(|(thing, count)| format!("{thing} {count}")).collect();
            writeln!(f, "{kind}: {}", counts.join(", "))
        })
    }
}

impl Uses {
    /// The thing is named by the first word of its `Debug` form, which for an enum is its variant.
    fn note(&mut self, kind: &'static str, thing: impl Debug) {
        let text = format!("{thing:?}");
        let word = text.split(|c: char| !c.is_alphanumeric()).find(|word| !word.is_empty());
        self.0.insert((kind, word.unwrap_or_default().to_lowercase()));
    }

    fn lattice(&mut self, lattice: &Lattice) {
        self.note("states", lattice);
        match lattice {
            Lattice::Map(_, inner) => self.lattice(inner),
            Lattice::Record(fields) => fields.iter().for_each(|(_, inner)| self.lattice(inner)),
            _ => {}
        }
    }

    fn flow(&mut self, flow: &Flow) {
        self.note("operators", &flow.end);
        for step in &flow.steps {
            self.note("operators", &step.op);
            self.step(step);
            for arm in &step.arms {
                if arm.outcome != Outcome::Diverted {
                    self.note("arms", &arm.outcome);
                }
                self.flow(&arm.flow);
            }
        }
    }

    fn step(&mut self, step: &Step) {
        if step.op.has_several_keys() || matches!(&step.op, Op::Commit { holds } if holds.len() > 1) {
            self.note("several keys", &step.op);
        }
        match &step.op {
            Op::Let { value, .. } | Op::Narrow { value, .. } | Op::If { condition: value } => self.expr(value),
            Op::Merge(merge) => self.merge(merge),
            Op::Read { until: Some(_), .. } => self.note("mechanisms", "threshold"),
            Op::Read { .. } if step.ordered.is_some() => self.note("mechanisms", "racy read"),
            Op::Close { .. } => self.note("mechanisms", "manifest"),
            Op::Once { key, .. } => self.coordinated("once", key),
            Op::Seal { key, .. } => self.coordinated("seal", key),
            Op::Take { key, .. } => self.coordinated("take", key),
            Op::Erase { key, .. } => self.coordinated("erase", key),
            Op::Fold { key, .. } => self.coordinated("fold", key),
            Op::Call { .. } => self.note("mechanisms", "call"),
            Op::Read { .. } | Op::Commit { .. } | Op::Release { .. } | Op::Early(_) => {}
        }
    }

    fn coordinated(&mut self, mechanism: &str, key: &Key) {
        self.note("mechanisms", if key.global.is_some() { "global" } else { mechanism });
    }

    fn merge(&mut self, merge: &Merge) {
        self.note("mechanisms", "merge");
        self.expr(&merge.value);
        for clause in &merge.clauses {
            self.note("clauses", clause);
            self.expr(clause.input());
        }
    }

    fn expr(&mut self, expr: &Expr) {
        use ExprKind::*;
        match &expr.kind {
            Binary(op, ..) => self.note("binary", op),
            Builtin(builtin, _) => self.note("builtins", builtin),
            other => self.note("expressions", other),
        }
        if let ListOf(_, clauses) | MapOf(_, _, clauses) | TallyOf(_, _, clauses) = &expr.kind {
            clauses.iter().for_each(|clause| self.note("clauses", clause));
        }
        expr.children().into_iter().for_each(|child| self.expr(child));
    }
}
