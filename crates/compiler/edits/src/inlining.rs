//! An identity with its `let`s and calls written out, so that its constants and the places of its parts can be seen.

use std::collections::BTreeMap;

use becalm_ir::{Clause, Expr, ExprKind, Program, VarId};

use crate::bytes::Scope;

/// `let`s and functions that each use the one before twice would otherwise take exponential room.
const MOST_NODES: usize = 2000;

/// Gives the expression as it is written if the other form would be too large.
pub fn inlined(program: &Program, scope: &Scope, expr: &Expr) -> Expr {
    let mut inliner = Inliner { program, scope, nodes_left: MOST_NODES };
    inliner.copy(expr, &Values::new()).unwrap_or_else(|| expr.clone())
}

type Values = BTreeMap<VarId, Expr>;

struct Inliner<'i, 'a> {
    program: &'i Program,
    scope: &'i Scope<'a>,
    nodes_left: usize,
}

impl Inliner<'_, '_> {
    fn copy(&mut self, expr: &Expr, values: &Values) -> Option<Expr> {
        let mut copy = expr.clone();
        self.expand(&mut copy, values).map(|()| copy)
    }

    fn expand(&mut self, expr: &mut Expr, values: &Values) -> Option<()> {
        self.nodes_left = self.nodes_left.checked_sub(1)?;
        *expr = match &expr.kind {
            ExprKind::Var(id) if let Some(value) = values.get(id) => {
                self.nodes_left = self.nodes_left.checked_sub(value.subexpressions().count())?;
                value.clone()
            }
            ExprKind::Var(id) if let Some(value) = self.scope.let_of(*id) => self.copy(value, &Values::new())?,
            ExprKind::Let(name, value, body) => {
                let mut inner = values.clone();
                inner.insert(*name, self.copy(value, values)?);
                self.copy(body, &inner)?
            }
            ExprKind::Call(id, args) => {
                let function = &self.program.functions[*id];
                let args = function.params.iter().zip(args).map(|(&id, arg)| Some((id, self.copy(arg, values)?)));
                let args = args.collect::<Option<_>>()?;
                self.copy(&function.body, &args)?
            }
            ExprKind::Field(record, index) => match self.copy(record, values)? {
                Expr { kind: ExprKind::Record(mut fields), .. } => fields.swap_remove(*index),
                record => Expr { kind: ExprKind::Field(record.into(), *index), ty: expr.ty.clone(), span: expr.span },
            },
            _ => return children(expr).into_iter().try_for_each(|child| self.expand(child, values)),
        };
        Some(())
    }
}

fn children(expr: &mut Expr) -> Vec<&mut Expr> {
    fn input(clause: &mut Clause) -> &mut Expr {
        let (Clause::Each(_, input) | Clause::EachEntry(_, _, input) | Clause::If(input) | Clause::Let(_, input)) =
            clause;
        input
    }
    use ExprKind::*;
    match &mut expr.kind {
        Bool(_) | Int(_) | Text(_) | Var(_) | Setting(_) | Variant(_, None) => Vec::new(),
        Format(all) | Record(all) | List(all) | Call(_, all) | Builtin(_, all) => all.iter_mut().collect(),
        Field(one, _) | Variant(_, Some(one)) | Not(one) | Negate(one) => vec![one],
        Binary(_, one, other) | Let(_, one, other) => vec![one, other],
        If(test, then, otherwise) => vec![test, then, otherwise],
        Match(value, arms) => [&mut **value].into_iter().chain(arms.iter_mut().map(|it| &mut it.1)).collect(),
        ListOf(item, clauses) => clauses.iter_mut().map(input).chain([&mut **item]).collect(),
        MapOf(key, value, clauses) | TallyOf(key, value, clauses) => {
            clauses.iter_mut().map(input).chain([&mut **key, &mut **value]).collect()
        }
    }
}
