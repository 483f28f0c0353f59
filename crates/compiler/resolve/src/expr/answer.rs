//! How a test looks into the answer to a request, whose replies can have different types.
//!
//! `answer.body.total` has the type that the replies give `total`. If this answer lacks it, then `==` is false, `!=` is true,
//! `??` gives its default, and any other use fails the test.

use becalm_ir::{BinaryOp, End, Expr, ExprKind, Flow, Op, Pattern, Span, Type, WHOLE_BODY};
use becalm_syntax::ast::Name;

use super::{INT, TEXT, Typed};
use crate::{Resolved, Resolver};

impl Resolver {
    /// See [`WHOLE_BODY`].
    pub(crate) fn answer_type(&self, request: usize) -> Type {
        let replies = replies(&self.program.requests[request].flow);
        let mut parts = vec![(WHOLE_BODY, replies.clone())];
        let fields = replies.iter().filter_map(|ty| if let Type::Record(fields) = ty { Some(fields) } else { None });
        for (name, ty) in fields.flatten() {
            match parts.iter_mut().find(|(known, _)| known == name) {
                Some((_, types)) => types.push(ty),
                None => parts.push((name, vec![ty])),
            }
        }
        // What has no one type is shown as its JSON.
        let joined = |types: &[&Type]| types.iter().try_fold((*types.first()?).clone(), |all, ty| join(&all, ty));
        let parts = parts.iter().map(|(name, types)| ((*name).to_owned(), option(joined(types).unwrap_or(TEXT))));
        let fields = [("status", INT), ("code", TEXT), ("detail", TEXT), ("body", Type::Record(parts.collect()))];
        Type::Record(fields.map(|(name, ty)| (name.to_owned(), ty)).into())
    }

    /// The field of a record, if that record is the body of an answer or has one there.
    pub(super) fn part_of_an_answer(&mut self, record: &Expr, name: &Name) -> Resolved<Option<Typed>> {
        let span = Span { start: record.span.start, end: name.span.end };
        let (body, index) = match (self.optional_part(record).map(|part| &part.kind), &record.ty) {
            (Some(ExprKind::Field(body, 0)), _) => {
                let Type::Record(parts) = &body.ty else { unreachable!("a body is a record") };
                ((**body).clone(), 1 + self.field_index(&parts[1..], name)?)
            }
            (_, Type::Record(fields)) => match fields.iter().position(|(it, ty)| *it == name.text && is_a_body(ty)) {
                Some(index) => (field(record.clone(), index, span), 0),
                None => return Ok(None),
            },
            _ => return Ok(None),
        };
        let part = field(body, index, span);
        let Type::Option(ty) = part.ty.clone() else { unreachable!("each part of a body is an option") };
        let absence = self.variable(&Name { text: name.text.clone(), span }, (*ty).clone())?;
        self.absences.push(absence);
        let node = |kind| Box::new(Expr { kind, ty: (*ty).clone(), span });
        let fault = ExprKind::Binary(BinaryOp::Divide, node(ExprKind::Int(0)), node(ExprKind::Int(0)));
        let otherwise = node(ExprKind::Let(absence, node(ExprKind::Int(0)), node(fault)));
        Ok(Some((ExprKind::Binary(BinaryOp::OrElse, Box::new(part), otherwise), *ty)))
    }

    /// If this is a part of an answer: the `Option` that is `none` when the answer lacks it.
    pub(super) fn optional_part<'e>(&self, expr: &'e Expr) -> Option<&'e Expr> {
        let ExprKind::Binary(BinaryOp::OrElse, part, otherwise) = &expr.kind else { return None };
        matches!(otherwise.kind, ExprKind::Let(name, ..) if self.absences.contains(&name)).then_some(part)
    }

    /// `==` or `!=`, behind a test for each side that an answer may lack.
    pub(super) fn equality(&self, op: BinaryOp, left: Expr, right: Expr) -> Typed {
        let parts = [&left, &right].map(|side| self.optional_part(side).cloned());
        let (is_equal, mut kind) = (op == BinaryOp::Equal, ExprKind::Binary(op, Box::new(left), Box::new(right)));
        for part in parts.into_iter().flatten() {
            let span = part.span;
            let test = |kind| Expr { kind, ty: Type::Bool, span };
            let arms = vec![(Pattern::Variant(0, None), test(ExprKind::Bool(!is_equal))), (Pattern::Any, test(kind))];
            kind = ExprKind::Match(Box::new(part), arms);
        }
        (kind, Type::Bool)
    }
}

fn field(record: Expr, index: usize, span: Span) -> Expr {
    let Type::Record(fields) = &record.ty else { unreachable!("only a record has fields") };
    Expr { ty: fields[index].1.clone(), kind: ExprKind::Field(Box::new(record), index), span }
}

fn is_a_body(ty: &Type) -> bool {
    matches!(ty, Type::Record(parts) if parts.first().is_some_and(|(name, _)| name == WHOLE_BODY))
}

fn option(ty: Type) -> Type {
    Type::Option(Box::new(ty))
}

fn replies(flow: &Flow) -> Vec<&Type> {
    let steps = flow.all_steps();
    let early = steps.iter().filter_map(|step| if let Op::Early(end) = &step.op { Some(end) } else { None });
    let in_arms = steps.iter().flat_map(|step| &step.arms).map(|arm| &arm.flow.end);
    let ends = [&flow.end].into_iter().chain(early).chain(in_arms);
    ends.filter_map(|end| if let End::Reply { body, .. } = end { Some(&body.ty) } else { None }).collect()
}

/// A type that can be read from the JSON of both. A field that only one record has becomes an `Option`.
fn join(left: &Type, right: &Type) -> Option<Type> {
    use Type::{List, Map, Record, Set};
    Some(match (left, right) {
        _ if left == right => left.clone(),
        (Type::Option(left), Type::Option(right)) => option(join(left, right)?),
        (Type::Option(item), other) | (other, Type::Option(item)) => option(join(item, other)?),
        (List(left) | Set(left), List(right) | Set(right)) => List(Box::new(join(left, right)?)),
        (Map(key, left), Map(other_key, right)) if key == other_key => Map(key.clone(), Box::new(join(left, right)?)),
        (Record(left), Record(right)) => {
            let of =
                |fields: &[(String, Type)], name: &str| fields.iter().find(|it| it.0 == name).map(|it| it.1.clone());
            let fields = left.iter().chain(right.iter().filter(|(name, _)| of(left, name).is_none()));
            let joined = fields.filter_map(|(name, ty)| match (of(left, name), of(right, name)) {
                (Some(left), Some(right)) => Some((name.clone(), join(&left, &right)?)),
                _ if matches!(ty, Type::Option(_)) => Some((name.clone(), ty.clone())),
                _ => Some((name.clone(), option(ty.clone()))),
            });
            Record(joined.collect())
        }
        _ => return None,
    })
}
