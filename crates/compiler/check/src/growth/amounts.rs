//! Whether the amount of an increment can be negative. It is followed back through variables and states, to literals, tests
//! and the ranges of inputs. The range of a stored number proves nothing, since only inputs keep to theirs.

use std::collections::{BTreeMap, BTreeSet};

use becalm_ir::{
    BinaryOp, Builtin, Clause, Expr, ExprKind, Flow, Merge, Op, PathPart, Pattern, Program, StateId, StateKind, Type,
    VarId,
};

use super::divisors::place_of;

/// Variables that each use the one before twice would otherwise take exponential time.
const MOST_VISITS: usize = 10_000;

/// The conditions that hold at some point, each with its outcome.
type Tests<'a> = Vec<(&'a Expr, bool)>;

/// Where the numbers in a variable come from.
#[derive(Clone, Copy)]
enum Source<'a> {
    Input(&'a Type),
    /// This value, or an item of it.
    Value(&'a Expr),
    State(StateId),
}

/// A number is named by a value and the `fields` that lead to it there. Collections and options on the way are left out.
pub struct Amounts<'a> {
    program: &'a Program,
    sources: BTreeMap<VarId, Source<'a>>,
    merges: Vec<(&'a Merge, Tests<'a>)>,
    /// The stored numbers that are being followed. One that is computed from itself is negative only if another is.
    assumed: BTreeSet<(StateId, Vec<usize>)>,
    visits_left: usize,
}

impl<'a> Amounts<'a> {
    pub fn of(program: &'a Program) -> Amounts<'a> {
        let (sources, merges, assumed) = Default::default();
        let mut this = Amounts { program, sources, merges, assumed, visits_left: 0 };
        for request in &program.requests {
            this.sources.extend(request.params.iter().map(|&id| (id, Source::Input(&program.variables[id].ty))));
            this.add_flow(&request.flow, Tests::new());
        }
        for rule in &program.rules {
            this.sources.insert(rule.name, Source::State(rule.state));
            this.add_merge(&rule.merge, &Tests::new());
        }
        this
    }

    pub fn may_be_negative(&mut self, merge: &Merge) -> bool {
        let (merge, tests) = self.merges.iter().find(|it| std::ptr::eq(it.0, merge)).expect("it is listed").clone();
        self.assumed.clear();
        self.visits_left = MOST_VISITS;
        !self.is_natural(&merge.value, &[], &tests)
    }

    fn add_flow(&mut self, flow: &'a Flow, mut tests: Tests<'a>) {
        for step in &flow.steps {
            match &step.op {
                Op::Let { name, value } => _ = self.sources.insert(*name, Source::Value(value)),
                Op::Narrow { pattern, value } => self.bind_payload(pattern, value),
                Op::Read { state, name, .. } | Op::Seal { state, name, .. } => {
                    self.sources.insert(*name, Source::State(*state));
                }
                Op::Merge(merge) => self.add_merge(merge, &tests),
                _ => {}
            }
            let condition = if let Op::If { condition } = &step.op { Some(condition) } else { None };
            for arm in &step.arms {
                self.add_flow(&arm.flow, tests.iter().copied().chain(condition.map(|it| (it, true))).collect());
            }
            tests.extend(condition.map(|it| (it, false)));
        }
    }

    fn add_merge(&mut self, merge: &'a Merge, tests: &Tests<'a>) {
        let tests = self.under(&merge.clauses, tests);
        self.merges.push((merge, tests));
    }

    /// Binds the variables of some clauses, and gives the tests that hold under them.
    fn under(&mut self, clauses: &'a [Clause], tests: &Tests<'a>) -> Tests<'a> {
        let mut tests = tests.clone();
        for clause in clauses {
            match clause {
                Clause::If(condition) => tests.push((condition, true)),
                Clause::Each(name, value) | Clause::EachEntry(_, name, value) | Clause::Let(name, value) => {
                    self.sources.insert(*name, Source::Value(value));
                }
            }
        }
        tests
    }

    fn bind_payload(&mut self, pattern: &Pattern, value: &'a Expr) {
        if let (Pattern::Variant(_, Some(name)), Type::Option(_)) = (pattern, &value.ty) {
            self.sources.insert(*name, Source::Value(value));
        }
    }

    /// Whether the number is known to be zero or more.
    fn is_natural(&mut self, expr: &'a Expr, fields: &[usize], tests: &Tests<'a>) -> bool {
        use BinaryOp::*;
        let Some(visits_left) = self.visits_left.checked_sub(1) else { return false };
        self.visits_left = visits_left;
        let tested = |&(condition, outcome): &(&Expr, bool)| shows_natural(condition, outcome, expr, fields);
        let given = |condition, outcome| [&tests[..], &[(condition, outcome)]].concat();
        if tests.iter().any(tested) {
            return true;
        }
        match &expr.kind {
            ExprKind::Int(value) => *value >= 0,
            ExprKind::Setting(id) => is_declared_natural(&self.program.settings[*id].ty, fields),
            ExprKind::Var(id) => match self.sources.get(id).copied() {
                Some(Source::Input(ty)) => is_declared_natural(ty, fields),
                Some(Source::Value(value)) => self.is_natural(value, fields, tests),
                Some(Source::State(state)) => self.is_stored_natural(state, fields),
                None => false,
            },
            ExprKind::Field(record, index) => self.is_natural(record, &[&[*index], fields].concat(), tests),
            ExprKind::Record(values) => {
                fields.split_first().is_some_and(|(&index, rest)| self.is_natural(&values[index], rest, tests))
            }
            ExprKind::Binary(Remainder, left, _) => self.is_natural(left, fields, tests),
            ExprKind::Builtin(Builtin::Count, _) => true,
            ExprKind::Builtin(Builtin::Get, args) => self.is_natural(&args[0], fields, tests),
            ExprKind::Builtin(Builtin::Keys | Builtin::Put | Builtin::Library(_) | Builtin::Now, _) => false,
            ExprKind::Builtin(Builtin::Page | Builtin::PageAscending, _) => false,
            ExprKind::Binary(Add | Multiply | Divide | OrElse, ..)
            | ExprKind::Builtin(..)
            | ExprKind::List(_)
            | ExprKind::Variant(..) => expr.children().into_iter().all(|part| self.is_natural(part, fields, tests)),
            ExprKind::If(condition, then, otherwise) => {
                self.is_natural(then, fields, &given(condition, true))
                    && self.is_natural(otherwise, fields, &given(condition, false))
            }
            ExprKind::Match(value, arms) => arms.iter().all(|(pattern, arm)| {
                self.bind_payload(pattern, value);
                self.is_natural(arm, fields, tests)
            }),
            ExprKind::Let(name, value, body) => {
                self.sources.insert(*name, Source::Value(value));
                self.is_natural(body, fields, tests)
            }
            ExprKind::Call(id, args) => self.is_result_natural(*id, args, fields, tests),
            ExprKind::ListOf(item, clauses)
            | ExprKind::MapOf(_, item, clauses)
            | ExprKind::TallyOf(_, item, clauses) => {
                let tests = self.under(clauses, tests);
                self.is_natural(item, fields, &tests)
            }
            _ => false,
        }
    }

    fn is_result_natural(&mut self, function: usize, args: &'a [Expr], fields: &[usize], tests: &Tests<'a>) -> bool {
        let function = &self.program.functions[function];
        // In a call that is nested in its own argument, a parameter would have two values.
        if function.params.iter().any(|id| self.sources.contains_key(id)) {
            return false;
        }
        self.sources.extend(function.params.iter().copied().zip(args.iter().map(Source::Value)));
        let is_natural = self.is_natural(&function.body, fields, tests);
        function.params.iter().for_each(|id| _ = self.sources.remove(id));
        is_natural
    }

    fn is_stored_natural(&mut self, state: StateId, fields: &[usize]) -> bool {
        if matches!(self.program.states[state].kind, StateKind::Ordered { .. }) {
            return false;
        }
        let number = (state, fields.to_vec());
        if !self.assumed.insert(number) {
            return true;
        }
        let merges = Vec::from_iter(self.merges.iter().filter(|it| it.0.state == state).cloned());
        merges.into_iter().all(|(merge, tests)| {
            let field = |part: &PathPart| if let PathPart::Field(index) = part { Some(*index) } else { None };
            let rest = fields.strip_prefix(&Vec::from_iter(merge.path.iter().filter_map(field))[..]);
            merge.identity.is_some() || rest.is_none_or(|rest| self.is_natural(&merge.value, rest, &tests))
        })
    }
}

fn is_declared_natural(ty: &Type, fields: &[usize]) -> bool {
    match (ty, fields.split_first()) {
        (Type::Int(range), _) => matches!(range, Some((0.., _))),
        (Type::Option(item) | Type::List(item) | Type::Set(item) | Type::Map(_, item), _) => {
            is_declared_natural(item, fields)
        }
        (Type::Record(parts), Some((&index, rest))) => is_declared_natural(&parts[index].1, rest),
        _ => false,
    }
}

/// Whether a condition with this outcome shows that the number at these fields of a value is zero or more.
fn shows_natural(condition: &Expr, outcome: bool, value: &Expr, fields: &[usize]) -> bool {
    use BinaryOp::*;
    let (op, left, right) = match &condition.kind {
        ExprKind::Not(inner) => return shows_natural(inner, !outcome, value, fields),
        ExprKind::Binary(op, left, right) => (*op, left, right),
        _ => return false,
    };
    let (number, floor) = match (op, outcome) {
        (And, true) | (Or, false) => return [left, right].iter().any(|it| shows_natural(it, outcome, value, fields)),
        (Greater | GreaterOrEqual | Equal, true) | (Less | LessOrEqual | NotEqual, false) => (left, right),
        (Less | LessOrEqual, true) | (Greater | GreaterOrEqual, false) => (right, left),
        _ => return false,
    };
    let place =
        place_of(value).map(|(root, way)| (root, way.into_iter().chain(fields.iter().copied().map(Some)).collect()));
    matches!(floor.kind, ExprKind::Int(0..)) && place.is_some() && place_of(number) == place
}
