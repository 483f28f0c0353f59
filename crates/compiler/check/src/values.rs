//! What is known of each variable of a flow: how it grows, whether it depends on the event, which racy reads and
//! settings it was computed from, and which other values it is equal to.

use std::collections::{BTreeSet, HashMap};

use becalm_ir::{Clause, Expr, ExprKind, Pattern, Program, SettingId, Span, StateId, Type, VarId};

use crate::growth::{Growth, Loss, Monotonicity, Shape};

/// A marked read or a seal: one moment's view of a state, which the next moment may contradict.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct RacyRead {
    pub span: Span,
    pub state: StateId,
    pub name: VarId,
}

/// What a value was computed from.
#[derive(Clone, Debug, Default)]
pub struct Inputs {
    /// Whether data of the event is in it. A choice among constants has none, even if the event makes the choice.
    pub event: bool,
    pub racy_reads: BTreeSet<RacyRead>,
    /// A place where a setting comes in.
    pub setting: Option<Span>,
}

impl Inputs {
    pub const EVENT: Inputs = Inputs { event: true, racy_reads: BTreeSet::new(), setting: None };
}

/// Expressions with the same number have the same type and, for any one event, the same value. So they have the same
/// bytes, which is how a cluster compares keys and identities.
pub type Number = usize;

/// A binding that has been set aside.
pub struct Replaced(VarId, Shape, Inputs);

pub struct Values<'a> {
    pub growth: Growth<'a>,
    /// The same analysis, comparing two events instead of two moments: what it calls fixed is one of a few constants.
    variation: Growth<'a>,
    /// What each variable depends on, indexed by `VarId`.
    inputs: Vec<Inputs>,
    /// For each function, a place where it uses a setting.
    settings: Vec<Option<Span>>,
    /// The settings that are treated as constants.
    ignored: BTreeSet<SettingId>,
    /// For a variable bound by `let`: its expression, past any other such variables, and that expression's number.
    definitions: HashMap<VarId, (&'a Expr, Number)>,
    numbers: HashMap<(String, Type, Vec<Number>), Number>,
}

impl<'a> Values<'a> {
    pub fn new(program: &'a Program, ignored: BTreeSet<SettingId>) -> Self {
        let mut values = Values {
            growth: Growth::new(program),
            variation: Growth::ignoring_choices(program),
            inputs: vec![Inputs::default(); program.variables.len()],
            settings: Vec::new(),
            ignored,
            definitions: HashMap::new(),
            numbers: HashMap::new(),
        };
        for function in &program.functions {
            values.settings.push(values.setting(&function.body));
        }
        values
    }

    /// Binds a value that comes from outside the flow.
    pub fn bind(&mut self, name: VarId, shape: Shape, inputs: &Inputs) {
        let monotonicity =
            if inputs.event { Monotonicity::Unstable(Loss { origin: name, cause: None }) } else { Monotonicity::Fixed };
        self.growth.bind(name, shape);
        self.variation.bind(name, Shape::whole(monotonicity));
        self.inputs[name] = inputs.clone();
    }

    /// Binds a name anew for the length of an arm, after which [`Values::restore`] undoes that.
    pub fn replace(&mut self, name: VarId, shape: Shape, inputs: &Inputs) -> Replaced {
        let replaced = Replaced(name, self.growth.variable(name).clone(), self.inputs[name].clone());
        self.bind(name, shape, inputs);
        replaced
    }

    pub fn restore(&mut self, Replaced(name, shape, inputs): Replaced) {
        self.bind(name, shape, &inputs);
    }

    pub fn define(&mut self, name: VarId, value: &'a Expr) {
        for analysis in [&mut self.growth, &mut self.variation] {
            let shape = analysis.shape(value);
            analysis.bind(name, shape);
        }
        self.inputs[name] = self.inputs([value]);
        self.remember(name, value);
    }

    fn remember(&mut self, name: VarId, value: &'a Expr) {
        let definition = (self.definition(value), self.number(value));
        self.definitions.insert(name, definition);
    }

    /// Binds the pattern's variable, and says how whether it fits can change.
    pub fn narrow(&mut self, pattern: &Pattern, value: &Expr) -> Monotonicity {
        if let Pattern::Variant(_, Some(name)) = pattern {
            self.inputs[*name] = self.inputs([value]);
        }
        let [choice, _] = [&mut self.growth, &mut self.variation].map(|analysis| {
            let shape = analysis.shape(value);
            analysis.pattern(pattern, &shape, value)
        });
        choice
    }

    /// Binds the variables of a step's clauses. Says how the set of bindings can change, and which clause is to blame.
    pub fn clauses(&mut self, clauses: &'a [Clause]) -> (Monotonicity, Option<Span>) {
        self.variation.clauses(clauses);
        let (mut all, mut culprit) = (Monotonicity::Fixed, None);
        for clause in clauses {
            let monotonicity = all.join(self.growth.clauses(std::slice::from_ref(clause)));
            if monotonicity != all {
                (all, culprit) = (monotonicity, Some(clause.input().span));
            }
            for name in clause.bound() {
                self.inputs[name] = self.inputs([clause.input()]);
            }
            if let Clause::Let(name, value) = clause {
                self.remember(*name, value);
            }
        }
        (all, culprit)
    }

    /// Forgets what the guards among a step's clauses implied.
    pub fn end_step(&mut self) {
        self.growth.drop_guards();
        self.variation.drop_guards();
    }

    pub fn depends_on_event(&mut self, expr: &Expr) -> bool {
        !self.variation.shape(expr).is_fixed()
    }

    pub fn is_racy(&self, variable: VarId) -> bool {
        !self.inputs[variable].racy_reads.is_empty()
    }

    pub fn racy_reads(&self, expr: &Expr) -> BTreeSet<RacyRead> {
        let mut racy_reads = BTreeSet::new();
        for variable in BTreeSet::from_iter(expr.variables()) {
            racy_reads.extend(&self.inputs[variable].racy_reads);
        }
        racy_reads
    }

    pub fn setting(&self, expr: &Expr) -> Option<Span> {
        expr.subexpressions().find_map(|part| match part.kind {
            ExprKind::Setting(id) if !self.ignored.contains(&id) => Some(part.span),
            ExprKind::Var(variable) => self.inputs[variable].setting,
            ExprKind::Call(function, _) => self.settings[function],
            _ => None,
        })
    }

    /// Whether a setting or a claim that this walk follows has a say in a variable.
    pub fn may_change(&self, variable: VarId) -> bool {
        self.inputs[variable].setting.is_some()
    }

    pub fn inputs<'e>(&mut self, exprs: impl IntoIterator<Item = &'e Expr>) -> Inputs {
        let mut inputs = Inputs::default();
        for expr in exprs {
            inputs.event |= self.depends_on_event(expr);
            inputs.racy_reads.extend(self.racy_reads(expr));
            inputs.setting = inputs.setting.or_else(|| self.setting(expr));
        }
        inputs
    }

    /// The expression itself, or what it stands for if it is a variable bound by `let`.
    pub fn definition(&self, expr: &'a Expr) -> &'a Expr {
        match expr.kind {
            ExprKind::Var(variable) => self.definitions.get(&variable).map_or(expr, |(definition, _)| definition),
            _ => expr,
        }
    }

    pub fn number(&mut self, expr: &Expr) -> Number {
        let head = match &expr.kind {
            ExprKind::Var(variable) if self.definitions.contains_key(variable) => return self.definitions[variable].1,
            ExprKind::Bool(_) | ExprKind::Int(_) | ExprKind::Text(_) | ExprKind::Var(_) | ExprKind::Setting(_) => {
                format!("{:?}", expr.kind)
            }
            ExprKind::Field(_, index) => format!("field {index}"),
            ExprKind::Variant(index, _) => format!("variant {index}"),
            ExprKind::Call(function, _) => format!("call {function}"),
            ExprKind::Builtin(builtin, _) => format!("{builtin:?}"),
            ExprKind::Binary(op, ..) => format!("{op:?}"),
            // These bind variables, and are taken to be equal only to themselves.
            ExprKind::Match(..)
            | ExprKind::Let(..)
            | ExprKind::ListOf(..)
            | ExprKind::MapOf(..)
            | ExprKind::TallyOf(..) => format!("{:p}", expr),
            other => format!("{:?}", std::mem::discriminant(other)),
        };
        let parts = expr.children().into_iter().map(|child| self.number(child)).collect();
        let next = self.numbers.len();
        *self.numbers.entry((head, expr.ty.erased(), parts)).or_insert(next)
    }
}
