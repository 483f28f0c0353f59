//! Which expressions lose nothing of a variable, so that different values of it give them different values.
//!
//! The test looks only at how values are put together, and says no to whatever it does not understand.

use crate::{Expr, ExprKind, Op, Program, Step, StepId, Type, VarId};

impl Program {
    /// Whether the values of these expressions, taken together, tell the value of the variable.
    pub fn is_injective<'e>(&self, exprs: impl IntoIterator<Item = &'e Expr>, variable: VarId) -> bool {
        let kept = exprs.into_iter().flat_map(kept_parts);
        let paths: Vec<_> = kept.filter_map(|part| field_path(part, variable)).collect();
        covers(&paths, &[], &self.variables[variable].ty)
    }

    /// The id of the second read of a `close`, which makes one if two elements can share an identity.
    ///
    /// Two reads at the same time can each show an element that the other lacks. But a read shows all that was shown to
    /// anyone before it began, so of two events that have met their manifests, the later sees both elements next time.
    pub fn second_read(&self, step: &Step) -> Option<StepId> {
        let Op::Close { item, identity, .. } = &step.op else { return None };
        (!self.is_injective([identity], *item)).then(|| (step.id + 1) % StepId::MAX)
    }
}

/// The subexpressions whose values can be read back from the value of the whole.
fn kept_parts(expr: &Expr) -> Vec<&Expr> {
    let parts = match &expr.kind {
        ExprKind::Record(_) | ExprKind::List(_) | ExprKind::Variant(..) => expr.children(),
        // Two computed parts can run into each other: "{a}{b}" is "123" both for 1 and 23, and for 12 and 3.
        ExprKind::Format(parts) if parts.iter().filter(|it| !matches!(it.kind, ExprKind::Text(_))).count() == 1 => {
            expr.children()
        }
        _ => return vec![expr],
    };
    parts.into_iter().flat_map(kept_parts).collect()
}

/// The indexes of the fields `a` and `b`, if the expression is `variable.a.b`.
fn field_path(expr: &Expr, variable: VarId) -> Option<Vec<usize>> {
    match &expr.kind {
        ExprKind::Var(it) if *it == variable => Some(Vec::new()),
        ExprKind::Field(record, index) => Some([field_path(record, variable)?, vec![*index]].concat()),
        _ => None,
    }
}

/// Whether `paths` has the part of a value that is at `path` and of this type, either whole or field by field.
fn covers(paths: &[Vec<usize>], path: &[usize], ty: &Type) -> bool {
    let covers_field = |(index, (_, ty)): (usize, &(String, Type))| covers(paths, &[path, &[index]].concat(), ty);
    paths.iter().any(|it| it == path)
        || matches!(ty, Type::Record(fields) if fields.iter().enumerate().all(covers_field))
}
