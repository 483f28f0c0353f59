//! The digest of an expression: how its value is computed, through `let`s and functions.

use becalm_ir::{Clause, Expr, ExprKind, Pattern};

use super::{Digester, list, node, text, variant};

impl Digester<'_> {
    pub(super) fn expr(&mut self, Expr { kind, ty, span: _ }: &Expr) -> u64 {
        let kind = match kind {
            ExprKind::Bool(value) => node("bool", [u64::from(*value)]),
            ExprKind::Int(value) => node("int", [*value as u64]),
            ExprKind::Text(value) => node("text", [text(value)]),
            ExprKind::Format(parts) => node("format", [self.exprs(parts)]),
            ExprKind::Var(id) => self.variables[*id],
            ExprKind::Setting(id) => node("setting", [text(&self.program.settings[*id].name)]),
            ExprKind::Field(record, index) => node("field", [self.expr(record), *index as u64]),
            ExprKind::Record(fields) => node("record", [self.exprs(fields)]),
            ExprKind::List(items) => node("list", [self.exprs(items)]),
            ExprKind::Variant(index, payload) => node("variant", [*index as u64, self.optional(payload.as_deref())]),
            ExprKind::Not(inner) => node("not", [self.expr(inner)]),
            ExprKind::Negate(inner) => node("negate", [self.expr(inner)]),
            ExprKind::Binary(op, left, right) => node("binary", [variant(op), self.expr(left), self.expr(right)]),
            ExprKind::If(test, then, otherwise) => node("if", [self.expr(test), self.expr(then), self.expr(otherwise)]),
            ExprKind::Match(value, arms) => node("match", [self.expr(value), self.match_arms(arms)]),
            ExprKind::Let(name, value, body) => node("let", [self.expr(value), self.bind(*name), self.expr(body)]),
            ExprKind::Call(id, args) => node("call", [self.functions[*id], self.exprs(args)]),
            ExprKind::Builtin(builtin, args) => node("builtin", [variant(builtin), self.exprs(args)]),
            ExprKind::ListOf(item, clauses) => node("list of", [self.clauses(clauses), self.expr(item)]),
            ExprKind::MapOf(key, value, clauses) => {
                node("map of", [self.clauses(clauses), self.expr(key), self.expr(value)])
            }
            ExprKind::TallyOf(key, amount, clauses) => {
                node("tally of", [self.clauses(clauses), self.expr(key), self.expr(amount)])
            }
        };
        list([kind, self.ty(ty)])
    }

    pub(super) fn exprs(&mut self, exprs: &[Expr]) -> u64 {
        list(exprs.iter().map(|expr| self.expr(expr)))
    }

    pub(super) fn optional(&mut self, expr: Option<&Expr>) -> u64 {
        list(expr.map(|expr| self.expr(expr)))
    }

    pub(super) fn clauses(&mut self, clauses: &[Clause]) -> u64 {
        list(clauses.iter().map(|clause| match clause {
            Clause::Each(item, items) => node("each", [self.expr(items), self.bind(*item)]),
            Clause::EachEntry(key, value, map) => node("entry", [self.expr(map), self.bind(*key), self.bind(*value)]),
            Clause::If(condition) => node("if", [self.expr(condition)]),
            Clause::Let(name, value) => node("let", [self.expr(value), self.bind(*name)]),
        }))
    }

    fn match_arms(&mut self, arms: &[(Pattern, Expr)]) -> u64 {
        list(arms.iter().map(|(pattern, value)| match pattern {
            Pattern::Any => node("any", [self.expr(value)]),
            Pattern::Variant(index, name) => list([*index as u64, self.bind_all(name.as_slice()), self.expr(value)]),
        }))
    }
}
