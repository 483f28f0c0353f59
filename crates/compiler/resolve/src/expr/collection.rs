//! Lists, comprehensions and their clauses.

use super::{INT, Typed};
use crate::{Resolved, Resolver};
use becalm_ir::{Builtin, Clause, Expr, ExprKind, Span, Type};
use becalm_syntax::ast;

impl Resolver {
    pub(super) fn list(&mut self, items: &[ast::Expr], expected: Option<&Type>, span: Span) -> Resolved<Typed> {
        match (items, expected) {
            ([], Some(ty @ (Type::Set(_) | Type::Map(..)))) => {
                Ok((ExprKind::Builtin(Builtin::Empty, vec![]), ty.clone()))
            }
            ([], Some(ty @ Type::List(_))) => Ok((ExprKind::List(Vec::new()), ty.clone())),
            ([], Some(other)) => {
                let title = format!("expected {}, found `[]`", self.show(other));
                self.fail(becalm_syntax::Diagnostic::new(title, span, "this is an empty list, set or map"))
            }
            ([], None) => self.no_context(span, "List<Int> = []"),
            _ => {
                let exprs: Vec<_> = items.iter().collect();
                let items = self.alike(&exprs, element(expected), |resolver, index, ty| {
                    resolver.check_or_infer(exprs[index], ty)
                })?;
                let item = items[0].ty.clone();
                self.list_or_set(ExprKind::List(items), item, expected, span)
            }
        }
    }

    pub(super) fn list_of(
        &mut self,
        item: &ast::Expr,
        clauses: &[ast::Clause],
        expected: Option<&Type>,
        span: Span,
    ) -> Resolved<Typed> {
        let clauses = self.clauses(clauses);
        let item = self.check_or_infer(item, element(expected))?;
        let ty = item.ty.clone();
        self.list_or_set(ExprKind::ListOf(Box::new(item), clauses?), ty, expected, span)
    }

    /// Brackets make a list, unless a set is expected.
    fn list_or_set(&mut self, list: ExprKind, item: Type, expected: Option<&Type>, span: Span) -> Resolved<Typed> {
        let list = (list, Type::List(Box::new(item)));
        match expected {
            Some(set @ Type::Set(_)) => {
                Ok((ExprKind::Builtin(Builtin::Set, vec![self.finish(list, span)?]), set.clone()))
            }
            _ => Ok(list),
        }
    }

    pub(super) fn map_of(
        &mut self,
        tally: bool,
        key: &ast::Expr,
        value: &ast::Expr,
        clauses: &[ast::Clause],
        expected: Option<&Type>,
    ) -> Resolved<Typed> {
        let (key_type, value_type) = match expected {
            Some(Type::Map(key, value)) => (Some(&**key), Some(&**value)),
            _ => (None, None),
        };
        let clauses = self.clauses(clauses);
        let key = self.check_or_infer(key, key_type);
        let value = Box::new(self.check_or_infer(value, if tally { Some(&INT) } else { value_type })?);
        let (key, clauses) = (Box::new(key?), clauses?);
        let ty = Type::Map(Box::new(key.ty.clone()), Box::new(value.ty.clone()));
        Ok((if tally { ExprKind::TallyOf(key, value, clauses) } else { ExprKind::MapOf(key, value, clauses) }, ty))
    }

    /// Leaves the clauses' names in scope.
    pub(crate) fn clauses(&mut self, clauses: &[ast::Clause]) -> Resolved<Vec<Clause>> {
        self.all(clauses, Self::clause)
    }

    pub(crate) fn clause(&mut self, clause: &ast::Clause) -> Resolved<Clause> {
        match clause {
            ast::Clause::Each(name, source) => {
                let source = self.infer(source);
                let item = source.as_ref().map_err(|reported| *reported).and_then(|source| self.item_type(source));
                Ok(Clause::Each(self.bind(name, item)?, source?))
            }
            ast::Clause::EachEntry(key, value, source) => {
                let source = self.infer(source);
                let entry = source.as_ref().map_err(|reported| *reported).and_then(|source| match &source.ty {
                    Type::Map(key, value) => Ok((&**key, &**value)),
                    _ => Err(self.unsuitable(source, "a map")),
                });
                let key = self.bind(key, entry.map(|(key, _)| key.clone()));
                let value = self.bind(value, entry.map(|(_, value)| value.clone()));
                Ok(Clause::EachEntry(key?, value?, source?))
            }
            ast::Clause::If(condition) => self.check(condition, &Type::Bool).map(Clause::If),
            ast::Clause::Let(binding) => self.binding(binding).map(|(name, value)| Clause::Let(name, value)),
        }
    }

    pub(crate) fn item_type(&mut self, source: &Expr) -> Resolved<Type> {
        let wanted = "a list, a set or an `Option`";
        match &source.ty {
            Type::List(item) | Type::Set(item) | Type::Option(item) => Ok((**item).clone()),
            Type::Map(..) => {
                self.fail(self.wrong_type(source, wanted).hint("a map takes two names: `key, value in …`"))
            }
            _ => Err(self.unsuitable(source, wanted)),
        }
    }
}

/// The element type of a list or a set.
pub(super) fn element(ty: Option<&Type>) -> Option<&Type> {
    match ty {
        Some(Type::List(item) | Type::Set(item)) => Some(item),
        _ => None,
    }
}
