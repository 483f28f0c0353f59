//! Binary operators.

use super::{INT, Typed};
use crate::{Resolved, Resolver};
use becalm_ir::{BinaryOp, Expr, ExprKind, Type};
use becalm_syntax::ast;

impl Resolver {
    pub(super) fn binary(
        &mut self,
        op: BinaryOp,
        left: &ast::Expr,
        right: &ast::Expr,
        expected: Option<&Type>,
    ) -> Resolved<Typed> {
        use BinaryOp::*;
        let (left, right) = match op {
            Add => (self.addend(left)?, self.addend(right)?),
            Subtract | Multiply | Divide | Remainder => self.pair(left, right, Some(&INT))?,
            Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual => self.pair(left, right, None)?,
            And | Or => self.pair(left, right, Some(&Type::Bool))?,
            In => self.membership(left, right)?,
            OrElse => self.or_else(left, right, expected)?,
        };
        let ty = match op {
            Equal | NotEqual => return Ok(self.equality(op, left, right)),
            Add | Subtract | Multiply | Divide | Remainder | OrElse => right.ty.clone(),
            Less | LessOrEqual | Greater | GreaterOrEqual | And | Or | In => Type::Bool,
        };
        Ok((ExprKind::Binary(op, Box::new(left), Box::new(right)), ty))
    }

    /// Other languages add more than numbers, so this is the place to say how it is done here.
    fn addend(&mut self, expr: &ast::Expr) -> Resolved<Expr> {
        let expr = self.guided(expr, Some(&INT))?;
        let hint = match expr.ty {
            Type::Int(_) => return Ok(expr),
            Type::Text(_) => "join texts by writing them in one: \"{a}{b}\"",
            Type::List(_) | Type::Set(_) => "join lists or sets with `concat(a, b)`",
            _ => return Err(self.mismatch(&expr, &INT)),
        };
        self.fail(self.wrong_type(&expr, "`Int`").hint(hint))
    }

    fn membership(&mut self, item: &ast::Expr, collection: &ast::Expr) -> Resolved<(Expr, Expr)> {
        if self.needs_context(collection) {
            let item = self.infer(item)?;
            let collection = self.check(collection, &Type::List(Box::new(item.ty.clone())))?;
            return Ok((item, collection));
        }
        let collection = self.infer(collection)?;
        match &collection.ty {
            Type::List(ty) | Type::Set(ty) | Type::Map(ty, _) => Ok((self.check(item, ty)?, collection)),
            _ => Err(self.unsuitable(&collection, "a list, a set or a map")),
        }
    }

    fn or_else(&mut self, option: &ast::Expr, default: &ast::Expr, expected: Option<&Type>) -> Resolved<(Expr, Expr)> {
        let expected = expected.map(|ty| Type::Option(Box::new(ty.clone())));
        let option = self.guided(option, expected.as_ref().filter(|_| self.needs_context(option)))?;
        let part = self.optional_part(&option).filter(|_| !matches!(option.ty, Type::Option(_))).cloned();
        let option = part.unwrap_or(option);
        let Type::Option(item) = &option.ty else { return Err(self.unsuitable(&option, "an `Option`")) };
        let default = self.check(default, item)?;
        Ok((option, default))
    }
}
