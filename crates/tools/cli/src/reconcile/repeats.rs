//! Whether a request that runs again, since a forced recovery has forgotten its answer, could add to what other shards remember of
//! its first run. Merges that follow from the client's parameters are the same both times, and so are harmless.

use std::collections::BTreeSet;

use becalm_ir::{Clause, Expr, ExprKind, Op, Outcome, Pattern, Program, Request, Step, VarId};

use super::corrections::Once;

pub fn may_store_more(program: &Program, request: &Request, once: &Once) -> bool {
    let stable = Stable::of(program, request);
    let varies = |step: &Step| !step.op.expressions().into_iter().all(|it| stable.has(it));
    let may_branch_otherwise = |step: &&Step| match step.op {
        Op::If { .. } | Op::Narrow { .. } => varies(step),
        // A key that is sealed or full stays so, and accepts only what it has. But one that has accepted may be gone since.
        Op::Merge(_) => step.arms.iter().any(|arm| arm.outcome == Outcome::Expired),
        _ => !step.arms.is_empty() || step.op.deadline().is_some(),
    };
    let merges = Vec::from_iter(once.later.iter().filter(|step| matches!(step.op, Op::Merge(_))));
    // A fold at the key of the `once` is in the same log, after the workflow's beginning, so it is forgotten too.
    let is_folded_elsewhere = |step: &&Step| match &step.op {
        Op::Fold { state, key, .. } => {
            let is_same_key =
                matches!((&key.value.kind, &once.key.kind), (ExprKind::Var(a), ExprKind::Var(b)) if a == b);
            !is_same_key || program.states[*state].role != once.role
        }
        _ => false,
    };
    merges.iter().any(|step| varies(step))
        || merges.len() > 1 && once.later.iter().any(may_branch_otherwise)
        || once.later.iter().any(is_folded_elsewhere)
}

/// The variables that have the same value in every run of one request.
struct Stable<'p> {
    program: &'p Program,
    /// The others, which are the time, what is read, and what is computed from those or from settings.
    varying: BTreeSet<VarId>,
}

impl<'p> Stable<'p> {
    fn of(program: &'p Program, request: &Request) -> Stable<'p> {
        let mut stable = Stable { program, varying: request.claim_marks.iter().map(|it| it.0).collect() };
        for step in request.flow.all_steps() {
            for clause in step.op.clauses().iter().filter(|it| !matches!(it, Clause::If(_))) {
                stable.varying.extend(if stable.has(clause.input()) { Vec::new() } else { clause.bound() });
            }
            let varying = match step.op {
                Op::Let { name, ref value } | Op::Narrow { pattern: Pattern::Variant(_, Some(name)), ref value } => {
                    Vec::from_iter((step.op.reads_the_clock() || !stable.has(value)).then_some(name))
                }
                Op::Read { name, .. } | Op::Close { name, .. } | Op::Seal { name, .. } => vec![name],
                Op::Take { name, .. } | Op::Call { name, .. } => vec![name],
                Op::Fold { before, after, .. } => vec![before, after],
                _ => Vec::new(),
            };
            stable.varying.extend(varying.into_iter().chain(step.arms.iter().filter_map(|arm| arm.binds)));
        }
        stable
    }

    fn has(&self, expression: &Expr) -> bool {
        expression.variables().all(|it| !self.varying.contains(&it))
            && self.program.settings_read_by([expression]).is_empty()
    }
}
