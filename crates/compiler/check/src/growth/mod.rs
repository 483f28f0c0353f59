//! The growth analysis: an abstract interpreter that runs expressions on [`Shape`]s.
//!
//! Its promise: evaluate an expression twice, with variables related as their shapes say. If neither run faults, the
//! two results are related as the expression's shape says. `tests/soundness` tries that on random expressions.

mod amounts;
mod divisors;
mod failures;
mod monotonicity;
mod operators;
mod shape;

use std::collections::{BTreeSet, HashMap};

use becalm_ir::{
    BinaryOp, Builtin, Clause, EnumId, Expr, ExprKind, FunctionId, Pattern, Program, SettingId, Span, Type, VarId,
};

pub(crate) use divisors::{Place, Root, nonzero_if, place_of};
pub(crate) use failures::{Failure, Failures};
pub use monotonicity::{Loss, Monotonicity};
pub use shape::Shape;

pub(crate) struct Growth<'a> {
    program: &'a Program,
    /// No function is recursive and no variable is shadowed, so one slot for each variable is enough.
    shapes: Vec<Shape>,
    /// The shapes that guards have sharpened, as they were before.
    sharpened: Vec<(VarId, Shape)>,
    /// For each function, its result for the argument shapes seen so far. Where that does not help, the work is still
    /// bounded: `resolve` limits a program's size and depth with all of its calls written out.
    results: Vec<HashMap<Vec<Shape>, Shape>>,
    ignores_choices: bool,
    /// The settings that may have another value later.
    changing: BTreeSet<SettingId>,
}

impl<'a> Growth<'a> {
    pub fn new(program: &'a Program) -> Self {
        Growth {
            program,
            shapes: vec![Shape::FIXED; program.variables.len()],
            sharpened: Vec::new(),
            results: vec![HashMap::new(); program.functions.len()],
            ignores_choices: false,
            changing: BTreeSet::new(),
        }
    }

    /// An analysis in which tests, matches and lookups are fixed choices, so that a value moves only if its data does.
    pub fn ignoring_choices(program: &'a Program) -> Self {
        Growth { ignores_choices: true, ..Growth::new(program) }
    }

    fn choice(&self, monotonicity: Monotonicity) -> Monotonicity {
        if self.ignores_choices { Monotonicity::Fixed } else { monotonicity }
    }

    pub fn bind(&mut self, variable: VarId, shape: Shape) {
        self.shapes[variable] = shape;
    }

    pub fn variable(&self, variable: VarId) -> &Shape {
        &self.shapes[variable]
    }

    pub fn into_shapes(self) -> Vec<Shape> {
        self.shapes
    }

    pub fn shape(&mut self, expr: &Expr) -> Shape {
        let guards = self.sharpened.len();
        let shape = self.evaluate(expr);
        self.drop_guards_after(guards);
        shape
    }

    fn evaluate(&mut self, expr: &Expr) -> Shape {
        let at = expr.span;
        match &expr.kind {
            ExprKind::Bool(false) | ExprKind::Int(0) => Shape::Least,
            ExprKind::Int(value) => Shape::Whole { monotonicity: Monotonicity::Fixed, non_negative: *value > 0 },
            // No error names the origin, so any will do.
            ExprKind::Setting(id) if self.changing.contains(id) => {
                Shape::replaced(0, excludes_negatives(&self.program.settings[*id].ty))
            }
            ExprKind::Bool(true) | ExprKind::Text(_) | ExprKind::Setting(_) => Shape::FIXED,
            ExprKind::Format(parts) => {
                let parts: Vec<_> = parts.iter().map(|part| self.operand(part, part.ty == Type::Bool)).collect();
                Shape::opaque(&parts, at, "a text is replaced when its parts change")
            }
            ExprKind::Var(variable) => self.shapes[*variable].clone(),
            ExprKind::Field(record, index) => self.shape(record).field(*index, at),
            ExprKind::Record(fields) => Shape::Parts(self.each(fields)),
            ExprKind::List(items) if items.is_empty() => Shape::Least,
            ExprKind::List(items) => {
                let item = self.each(items).iter().fold(Shape::Least, |all, item| all.join(item, at));
                Shape::collection(Monotonicity::Fixed, item)
            }
            ExprKind::Variant(index, payload) => self.variant(*index, payload.as_deref(), &expr.ty),
            ExprKind::Not(inner) => self.flipped(inner, at, "this can turn false as more arrives"),
            ExprKind::Negate(inner) => self.flipped(inner, at, "this falls as more arrives"),
            ExprKind::Binary(..) if self.ignores_choices && expr.ty == Type::Bool => Shape::FIXED,
            ExprKind::Binary(op, left, right) => {
                let (left, right) = ((self.shape(left), &left.ty), (self.shape(right), &right.ty));
                operators::binary(*op, &left, &right, expr)
            }
            ExprKind::If(condition, then, otherwise) => {
                let otherwise = self.shape(otherwise);
                let test = self.guard(condition);
                self.shape(then).when(test, &otherwise, &expr.ty, at)
            }
            ExprKind::Match(value, arms) => self.matching(value, arms, expr),
            ExprKind::Let(name, value, body) => {
                self.shapes[*name] = self.shape(value);
                self.shape(body)
            }
            ExprKind::Call(function, args) => self.call(*function, args),
            ExprKind::Builtin(builtin, args) => {
                let selects = |index| index == 1 && matches!(builtin, Builtin::Get | Builtin::Tail);
                let args = args.iter().enumerate().map(|(index, arg)| (self.operand(arg, selects(index)), &arg.ty));
                let args: Vec<_> = args.collect();
                operators::builtin(*builtin, &args, at)
            }
            ExprKind::ListOf(item, clauses) => {
                let members = self.clauses(clauses);
                Shape::collection(members, self.shape(item))
            }
            ExprKind::MapOf(key, value, clauses) => self.grouped(key, value, clauses, operators::extreme, at),
            ExprKind::TallyOf(key, value, clauses) => self.grouped(key, value, clauses, operators::sum, at),
        }
    }

    fn operand(&mut self, expr: &Expr, only_chooses: bool) -> Shape {
        if only_chooses && self.ignores_choices { Shape::FIXED } else { self.shape(expr) }
    }

    fn each(&mut self, exprs: &[Expr]) -> Vec<Shape> {
        exprs.iter().map(|expr| self.shape(expr)).collect()
    }

    fn flipped(&mut self, inner: &Expr, at: Span, why: &'static str) -> Shape {
        Shape::whole(self.shape(inner).rank(at).flip(at, why))
    }

    fn variant(&mut self, index: usize, payload: Option<&Expr>, ty: &Type) -> Shape {
        match (payload.map(|payload| self.shape(payload)), ty) {
            (None, Type::Enum(_)) => Shape::FIXED,
            (None, _) => Shape::Least,
            (Some(payload), Type::Enum(id)) => {
                let mut payloads = vec![Shape::Least; self.payloads_before(usize::MAX, *id)];
                payloads[self.payloads_before(index, *id)] = payload;
                Shape::Parts(payloads)
            }
            (Some(payload), _) => Shape::option(Monotonicity::Fixed, payload),
        }
    }

    /// Plain variants have no part in a shape, so that no shape is larger than its type, whose size is limited.
    fn payloads_before(&self, variant: usize, id: EnumId) -> usize {
        self.program.enums[id].variants.iter().take(variant).filter(|(_, payload)| payload.is_some()).count()
    }

    /// Binds the pattern's variable, and says how the choice of variant can change. For an option, it rises when the
    /// option can turn from `none` to `some`.
    pub fn pattern(&mut self, pattern: &Pattern, shape: &Shape, value: &Expr) -> Monotonicity {
        let (choice, payload) = match (shape, pattern, &value.ty) {
            (_, _, Type::Option(_)) => shape.open(&value.ty, value.span),
            (Shape::Parts(payloads), Pattern::Variant(index, Some(_)), Type::Enum(id)) => {
                (Monotonicity::Fixed, payloads[self.payloads_before(*index, *id)].clone())
            }
            (Shape::Parts(_), ..) => (Monotonicity::Fixed, Shape::FIXED),
            _ => {
                let shape = Shape::opaque([shape], value.span, "this can become another variant");
                (shape.worst(), shape)
            }
        };
        if let Pattern::Variant(_, Some(name)) = pattern {
            self.shapes[*name] = payload;
        }
        self.choice(choice)
    }

    fn matching(&mut self, value: &Expr, arms: &[(Pattern, Expr)], expr: &Expr) -> Shape {
        let shape = self.shape(value);
        let mut choice = Monotonicity::Fixed;
        let mut results = Vec::new();
        for (pattern, arm) in arms {
            choice = self.pattern(pattern, &shape, value);
            results.push(self.shape(arm));
        }
        let taken_by = |variant: usize| {
            let fits = |pattern: &Pattern| !matches!(pattern, Pattern::Variant(index, _) if *index != variant);
            arms.iter().position(|(pattern, _)| fits(pattern)).map(|arm| &results[arm])
        };
        match (&value.ty, taken_by(1), taken_by(0)) {
            (Type::Option(_), Some(some), Some(none)) => some.when(choice, none, &expr.ty, expr.span),
            _ if choice == Monotonicity::Fixed => {
                results.iter().fold(Shape::Least, |all, arm| all.join(arm, expr.span))
            }
            _ => Shape::whole(choice),
        }
    }

    fn call(&mut self, id: FunctionId, args: &[Expr]) -> Shape {
        let args = self.each(args);
        if let Some(result) = self.results[id].get(&args) {
            return result.clone();
        }
        let function = &self.program.functions[id];
        for (&param, arg) in function.params.iter().zip(&args) {
            self.shapes[param] = arg.clone();
        }
        let result = self.shape(&function.body);
        self.results[id].insert(args, result.clone());
        result
    }

    /// A map in which `combine` makes one value of all those for a key.
    fn grouped(
        &mut self,
        key: &Expr,
        value: &Expr,
        clauses: &[Clause],
        combine: fn(Monotonicity, &Shape, Span) -> Shape,
        at: Span,
    ) -> Shape {
        let members = self.clauses(clauses);
        let (key_shape, value) = (self.shape(key), self.shape(value));
        if !key_shape.is_fixed() {
            return Shape::opaque([&key_shape], key.span, "an entry moves as this key changes");
        }
        Shape::collection(members, if is_unique(key, clauses) { value } else { combine(members, &value, at) })
    }

    /// Binds the clauses' variables, and says how the set of bindings that they let through can change.
    ///
    /// What their guards imply stays known until the enclosing expression ends, or [`Growth::drop_guards`].
    pub fn clauses(&mut self, clauses: &[Clause]) -> Monotonicity {
        clauses.iter().fold(Monotonicity::Fixed, |all, clause| all.join(self.clause(clause)))
    }

    /// The same, but what their guards imply is forgotten at once.
    pub fn rounds(&mut self, clauses: &[Clause]) -> Monotonicity {
        let guards = self.sharpened.len();
        let monotonicity = self.clauses(clauses);
        self.drop_guards_after(guards);
        monotonicity
    }

    pub fn has_guards(&self) -> bool {
        !self.sharpened.is_empty()
    }

    fn clause(&mut self, clause: &Clause) -> Monotonicity {
        match clause {
            Clause::Each(name, source) | Clause::EachEntry(_, name, source) => {
                let (members, item) = self.shape(source).open(&source.ty, source.span);
                self.shapes[*name] = item;
                if let Clause::EachEntry(key, ..) = clause {
                    self.shapes[*key] = operators::key_of(members);
                }
                members
            }
            Clause::If(condition) => self.guard(condition),
            Clause::Let(name, value) => {
                self.shapes[*name] = self.shape(value);
                Monotonicity::Fixed
            }
        }
    }

    /// Gives the monotonicity of a condition, and from here on takes it to be true.
    fn guard(&mut self, condition: &Expr) -> Monotonicity {
        let monotonicity = self.shape(condition).rank(condition.span).tested(condition.span);
        self.assume(condition);
        self.choice(monotonicity)
    }

    /// Learns from `x.y >= 0` and the like that a number is not negative.
    fn assume(&mut self, condition: &Expr) {
        let ExprKind::Binary(op, left, right) = &condition.kind else { return };
        let (place, floor) = match op {
            BinaryOp::And => return [left, right].into_iter().for_each(|part| self.assume(part)),
            BinaryOp::Greater | BinaryOp::GreaterOrEqual => (left, right),
            BinaryOp::Less | BinaryOp::LessOrEqual => (right, left),
            _ => return,
        };
        // Anything but a place has been evaluated once already, and to do so again would double with each nested guard.
        if matches!(floor.kind, ExprKind::Int(0..)) && is_place(place) {
            let monotonicity = self.shape(place).rank(place.span);
            self.sharpen(place, Shape::Whole { monotonicity, non_negative: true });
        }
    }

    fn sharpen(&mut self, place: &Expr, shape: Shape) {
        match &place.kind {
            ExprKind::Var(variable) => {
                let before = std::mem::replace(&mut self.shapes[*variable], shape);
                self.sharpened.push((*variable, before));
            }
            ExprKind::Field(record, index) => {
                let (whole, Type::Record(fields)) = (self.shape(record), &record.ty) else { return };
                // Splitting a record that moves as a whole would forget more than the guard teaches.
                if whole.is_fixed() || matches!(whole, Shape::Parts(_)) {
                    let mut parts: Vec<_> = (0..fields.len()).map(|field| whole.field(field, place.span)).collect();
                    parts[*index] = shape;
                    self.sharpen(record, Shape::Parts(parts));
                } else if *index == 0 {
                    self.sharpen(record, shape);
                }
            }
            _ => {}
        }
    }

    pub fn drop_guards(&mut self) {
        self.drop_guards_after(0);
    }

    fn drop_guards_after(&mut self, kept: usize) {
        for (variable, before) in self.sharpened.drain(kept..).rev() {
            self.shapes[variable] = before;
        }
    }
}

fn excludes_negatives(ty: &Type) -> bool {
    matches!(ty, Type::Int(Some((0.., _))))
}

/// A variable, or a field of a place.
fn is_place(expr: &Expr) -> bool {
    match &expr.kind {
        ExprKind::Field(record, _) => is_place(record),
        other => matches!(other, ExprKind::Var(_)),
    }
}

/// Whether no two rounds of the clauses can give the same key.
fn is_unique(key: &Expr, clauses: &[Clause]) -> bool {
    let is_key = |name: VarId| matches!(key.kind, ExprKind::Var(variable) if variable == name);
    clauses.iter().all(|clause| match clause {
        Clause::Each(name, source) => match source.ty {
            Type::Option(_) => true,
            Type::Set(_) => is_key(*name),
            _ => false,
        },
        Clause::EachEntry(name, ..) => is_key(*name),
        Clause::If(_) | Clause::Let(..) => true,
    })
}
