//! Bounds on numbers, from literals, declared ranges and the tests that an event has passed. They only spare warnings.

use becalm_ir::{BinaryOp, Builtin, Clause, Expr, ExprKind, Library, Type, VarId};

use crate::growth::{Place, Root, nonzero_if, place_of};

/// The least and the greatest value. They are wider than an `Int`, so that a result can be seen not to fit one.
#[derive(Clone, Copy)]
pub struct Range(i128, i128);

impl Range {
    const ANY: Range = Range(i64::MIN as i128, i64::MAX as i128);
    /// No budget lets an event make a collection or a text that is longer.
    const LENGTH: Range = Range(0, u32::MAX as i128);

    pub fn fits(self) -> bool {
        Range::ANY.0 <= self.0 && self.1 <= Range::ANY.1
    }

    fn within(self, other: Range) -> Range {
        Range(self.0.max(other.0), self.1.min(other.1))
    }

    fn or(self, other: Range) -> Range {
        Range(self.0.min(other.0), self.1.max(other.1))
    }
}

/// What holds at one point of a path. No variable is bound twice, so a fact stays true to the end of its scope.
#[derive(Clone, Default)]
pub struct Known {
    ranges: Vec<(Place, Range)>,
    nonzero: Vec<Place>,
}

impl Known {
    /// For a parameter of a request, which is refused if it is out of its range.
    pub fn declare(&mut self, variable: VarId, ty: &Type) {
        if let Type::Int(Some((low, high))) = *ty {
            self.ranges.push(((Root::Variable(variable), Vec::new()), Range(low.into(), high.into())));
        }
    }

    pub fn bind(&mut self, variable: VarId, value: &Expr) {
        self.ranges.push(((Root::Variable(variable), Vec::new()), self.value(value)));
    }

    pub fn enter(&mut self, clause: &Clause) {
        match clause {
            Clause::If(condition) => self.assume(condition, true),
            Clause::Let(name, value) => self.bind(*name, value),
            Clause::Each(..) | Clause::EachEntry(..) => {}
        }
    }

    pub fn assuming(&self, condition: &Expr, outcome: bool) -> Known {
        let mut known = self.clone();
        known.assume(condition, outcome);
        known
    }

    pub fn assume(&mut self, condition: &Expr, outcome: bool) {
        use BinaryOp::*;
        let (op, left, right) = match &condition.kind {
            ExprKind::Not(inner) => return self.assume(inner, !outcome),
            ExprKind::Binary(op, left, right) => (*op, left, right),
            _ => return,
        };
        let (lesser, greater, gap) = match (op, outcome) {
            (And, true) | (Or, false) => return [left, right].into_iter().for_each(|it| self.assume(it, outcome)),
            (Less, true) | (GreaterOrEqual, false) => (left, right, 1),
            (LessOrEqual, true) | (Greater, false) => (left, right, 0),
            (Greater, true) | (LessOrEqual, false) => (right, left, 1),
            (GreaterOrEqual, true) | (Less, false) => (right, left, 0),
            _ => return self.nonzero.extend(nonzero_if(condition, outcome)),
        };
        let below = Range(Range::ANY.0, self.value(greater).1 - gap);
        let above = Range(self.value(lesser).0 + gap, Range::ANY.1);
        self.ranges.extend(place_of(lesser).zip(Some(below)).into_iter().chain(place_of(greater).zip(Some(above))));
    }

    pub fn is_nonzero(&self, expr: &Expr) -> bool {
        let Range(low, high) = self.value(expr);
        low > 0 || high < 0 || place_of(expr).is_some_and(|place| self.nonzero.contains(&place))
    }

    /// What an operation gives before it is tested for overflow.
    pub fn result(&self, expr: &Expr) -> Range {
        match &expr.kind {
            &ExprKind::Int(value) => Range(value.into(), value.into()),
            ExprKind::Builtin(Builtin::Count, _) => Range::LENGTH,
            // A node's clock has 64 bits of microseconds.
            ExprKind::Builtin(Builtin::Now, _) => Range(0, 1 << 55),
            ExprKind::Builtin(
                Builtin::Library(Library::Year | Library::Month | Library::Day | Library::Weekday),
                _,
            ) => Range(i32::MIN.into(), i32::MAX.into()),
            ExprKind::If(_, then, otherwise) => self.value(then).or(self.value(otherwise)),
            ExprKind::Negate(inner) => {
                let Range(low, high) = self.value(inner);
                Range(-high, -low)
            }
            ExprKind::Binary(op, left, right) if expr.ty == Type::Int(None) => {
                let (a, b) = (self.value(left), self.value(right));
                let corners = [a.0 * b.0, a.0 * b.1, a.1 * b.0, a.1 * b.1].map(|it| Range(it, it));
                match op {
                    BinaryOp::Add => Range(a.0 + b.0, a.1 + b.1),
                    BinaryOp::Subtract => Range(a.0 - b.1, a.1 - b.0),
                    BinaryOp::Multiply => corners.into_iter().fold(corners[0], Range::or),
                    BinaryOp::Divide if b.0 > 0 => Range(a.0.min(0) / b.0, a.1.max(0) / b.0),
                    BinaryOp::Remainder if b.0 > 0 => Range(a.0.min(0), a.1.max(0)).within(Range(1 - b.1, b.1 - 1)),
                    _ => Range::ANY,
                }
            }
            _ => Range::ANY,
        }
    }

    fn value(&self, expr: &Expr) -> Range {
        let place = place_of(expr);
        let known = self.ranges.iter().filter(|it| Some(&it.0) == place.as_ref()).map(|it| it.1);
        let Range(low, high) = known.fold(self.result(expr), Range::within);
        // Tests that contradict each other leave any bounds, and these must not overflow a product.
        Range(low.clamp(Range::ANY.0, Range::ANY.1), high.clamp(Range::ANY.0, Range::ANY.1))
    }
}
