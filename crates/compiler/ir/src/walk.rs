//! The parts of expressions and flows, for the stages that treat most kinds of them alike.

use crate::{Clause, Deadline, End, Expr, ExprKind, Flow, Lattice, Merge, Op, PathPart, Step, VarId};

impl Expr {
    pub fn children(&self) -> Vec<&Expr> {
        use ExprKind::*;
        match &self.kind {
            Bool(_) | Int(_) | Text(_) | Var(_) | Setting(_) | Variant(_, None) => Vec::new(),
            Field(inner, _) | Not(inner) | Negate(inner) | Variant(_, Some(inner)) => vec![inner],
            Format(parts) | Record(parts) | List(parts) | Call(_, parts) | Builtin(_, parts) => parts.iter().collect(),
            Binary(_, left, right) | Let(_, left, right) => vec![left, right],
            If(condition, then, otherwise) => vec![condition, then, otherwise],
            Match(value, arms) => std::iter::once(&**value).chain(arms.iter().map(|(_, arm)| arm)).collect(),
            ListOf(item, clauses) => clauses.iter().map(Clause::input).chain([&**item]).collect(),
            MapOf(key, value, clauses) | TallyOf(key, value, clauses) => {
                clauses.iter().map(Clause::input).chain([&**key, &**value]).collect()
            }
        }
    }

    /// This expression, and all that are inside it.
    pub fn subexpressions(&self) -> impl Iterator<Item = &Expr> {
        let mut pending = vec![self];
        std::iter::from_fn(move || pending.pop().inspect(|expr| pending.extend(expr.children())))
    }

    /// The number of names, literals and operations in some expressions.
    pub fn size_of<'e>(exprs: impl IntoIterator<Item = &'e Expr>) -> usize {
        exprs.into_iter().flat_map(Expr::subexpressions).count()
    }

    /// Every use of a variable, whether or not it is bound inside this expression.
    pub fn variables(&self) -> impl Iterator<Item = VarId> {
        self.subexpressions().filter_map(|expr| if let ExprKind::Var(id) = expr.kind { Some(id) } else { None })
    }
}

impl Clause {
    /// The size of a whole loop: its clauses, and the expressions that it evaluates for each combination of their values.
    pub fn size_of_loop(clauses: &[Clause], body: &[&Expr]) -> usize {
        Expr::size_of(clauses.iter().map(Clause::input).chain(body.iter().copied()))
    }

    /// The expression that it evaluates.
    pub fn input(&self) -> &Expr {
        let (Clause::Each(_, expr) | Clause::EachEntry(_, _, expr) | Clause::If(expr) | Clause::Let(_, expr)) = self;
        expr
    }

    /// The variables that it binds.
    pub fn bound(&self) -> Vec<VarId> {
        match *self {
            Clause::Each(name, _) | Clause::Let(name, _) => vec![name],
            Clause::EachEntry(key, value, _) => vec![key, value],
            Clause::If(_) => Vec::new(),
        }
    }
}

impl Op {
    /// Whether an event stays here until facts have arrived that may never come, or until its deadline.
    pub fn waits_for_data(&self) -> bool {
        matches!(self, Op::Read { until: Some(_), .. } | Op::Close { .. })
    }

    /// Whether this is a `read`, a `let` or an `if`.
    pub fn only_reads(&self) -> bool {
        matches!(self, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } | Op::Read { .. })
    }

    /// Whether this is the `let` of a parameter `from now`.
    pub fn reads_the_clock(&self) -> bool {
        matches!(self, Op::Let { value: Expr { kind: ExprKind::Builtin(crate::Builtin::Now, _), .. }, .. })
    }

    pub fn deadline(&self) -> Option<&Deadline> {
        if let Op::Read { within, .. } | Op::Close { within, .. } = self { within.as_ref() } else { None }
    }

    /// The clauses of a merge, a read or a take. Their inputs are the first of its [expressions](Op::expressions).
    pub fn clauses(&self) -> &[Clause] {
        match self {
            Op::Merge(Merge { clauses, .. }) | Op::Read { clauses, .. } | Op::Take { clauses, .. } => clauses,
            _ => &[],
        }
    }

    /// Whether this is a merge, read or take whose key can differ from one round of its clauses to the next.
    pub fn has_several_keys(&self) -> bool {
        let (Op::Merge(Merge { key, clauses, .. }) | Op::Read { key, clauses, .. } | Op::Take { key, clauses, .. }) =
            self
        else {
            return false;
        };
        let in_loops = clauses.iter().skip_while(|clause| matches!(clause, Clause::If(_) | Clause::Let(..)));
        in_loops.flat_map(Clause::bound).any(|bound| key.value.variables().any(|used| used == bound))
    }

    /// Returns the outermost expressions that this contains, without those nested in them.
    pub fn expressions(&self) -> Vec<&Expr> {
        let count = self.deadline().map(|deadline| &deadline.count);
        match self {
            Op::Let { value, .. } | Op::Narrow { value, .. } | Op::If { condition: value } => vec![value],
            Op::Merge(merge) => merge.expressions(),
            Op::Read { key, clauses, until, .. } => {
                clauses.iter().map(Clause::input).chain(until).chain([&key.value]).chain(count).collect()
            }
            Op::Close { key, path, identity, manifest, .. } => {
                entry_keys(path).chain(manifest).chain([identity, &key.value]).chain(count).collect()
            }
            Op::Once { identity, key, .. } => identity.iter().chain([&key.value]).collect(),
            Op::Seal { key, .. } | Op::Erase { key, .. } => vec![&key.value],
            Op::Take { amount, key, clauses, .. } => {
                clauses.iter().map(Clause::input).chain([amount, &key.value]).collect()
            }
            Op::Fold { key, update, .. } => vec![&key.value, update],
            Op::Call { args, .. } => args.iter().collect(),
            Op::Commit { holds } => holds.iter().filter_map(|(_, note)| note.as_ref()).collect(),
            Op::Release { .. } => vec![],
            Op::Early(answer) => Vec::from_iter(answer.expression()),
        }
    }
}

impl Merge {
    /// Returns the outermost expressions that this contains, without those nested in them.
    pub fn expressions(&self) -> Vec<&Expr> {
        let inputs = self.clauses.iter().map(Clause::input);
        inputs.chain(entry_keys(&self.path)).chain(&self.identity).chain([&self.value, &self.key.value]).collect()
    }
}

impl Flow {
    /// Returns every step, each followed by the steps of its arms.
    pub fn all_steps(&self) -> Vec<&Step> {
        let mut all = Vec::new();
        self.add_steps_to(&mut all);
        all
    }

    fn add_steps_to<'a>(&'a self, all: &mut Vec<&'a Step>) {
        for step in &self.steps {
            all.push(step);
            step.arms.iter().for_each(|arm| arm.flow.add_steps_to(all));
        }
    }
}

/// The outermost expressions of the rest of a flow, those of its arms included.
pub fn expressions<'a>(steps: &'a [Step], end: &'a End) -> Vec<&'a Expr> {
    let in_arms = steps.iter().flat_map(|step| &step.arms).flat_map(|arm| expressions(&arm.flow.steps, &arm.flow.end));
    steps.iter().flat_map(|step| step.op.expressions()).chain(in_arms).chain(end.expression()).collect()
}

/// The outermost expressions of all that may follow the first of these steps: its own arms, and the rest of the flow.
pub fn expressions_after<'a>(steps: &'a [Step], end: &'a End) -> Vec<&'a Expr> {
    let in_arms = steps[0].arms.iter().flat_map(|arm| expressions(&arm.flow.steps, &arm.flow.end));
    in_arms.chain(expressions(&steps[1..], end)).collect()
}

/// The keys of the maps that a path goes through.
pub fn entry_keys(path: &[PathPart]) -> impl Iterator<Item = &Expr> {
    path.iter().filter_map(|part| if let PathPart::Entry(key) = part { Some(key) } else { None })
}

impl Lattice {
    /// The lattice that one part of a path leads to.
    pub fn descend(&self, part: &PathPart) -> &Lattice {
        match (self, part) {
            (Lattice::Record(fields), PathPart::Field(index)) => &fields[*index].1,
            (Lattice::Map(_, value), PathPart::Entry(_)) => value,
            _ => unreachable!("a path fits its lattice"),
        }
    }
}
