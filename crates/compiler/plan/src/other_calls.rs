//! Which calls a workflow might make in place of others, if it were run again from some earlier point.
//!
//! A forced recovery can bring that about. Each call has its own idempotency key, so no service would notice, and one
//! request could be paid for in two ways. The runtime therefore leaves such a call to an operator.

use becalm_ir::StepId;

use crate::{Action, Operation};

/// The calls that a workflow might make in place of one of its calls.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct OtherCalls {
    /// Those on the other branches of forks that timing can decide.
    pub rivals: Vec<StepId>,
    /// Those that may follow, and so depend on how it was answered.
    pub later: Vec<StepId>,
}

/// Marks the calls of a workflow's body.
pub fn mark(operations: &mut [Operation]) {
    mark_branch(operations, false, Vec::new());
}

/// Once a workflow `has_met_state`, any test may depend on timing. A service repeats its answer, so its arms do not.
fn mark_branch(mut operations: &mut [Operation], mut has_met_state: bool, mut rivals: Vec<StepId>) {
    while let Some((operation, rest)) = operations.split_first_mut() {
        has_met_state |= operation.action.place().is_some();
        let is_call = matches!(operation.action, Action::Call { .. });
        let arms = operation.arms.iter().map(|arm| calls(&arm.body.operations));
        let branches = Vec::from_iter(arms.chain([calls(rest)]));
        if is_call {
            operation.other_calls = OtherCalls { rivals: rivals.clone(), later: branches.concat() };
        }
        let rivals_of = |branch: usize| {
            let others = branches.iter().enumerate().filter(|it| it.0 != branch && has_met_state && !is_call);
            rivals.iter().chain(others.flat_map(|it| it.1)).copied().collect()
        };
        for (branch, arm) in operation.arms.iter_mut().enumerate() {
            mark_branch(&mut arm.body.operations, has_met_state, rivals_of(branch));
        }
        (rivals, operations) = (rivals_of(operation.arms.len()), rest);
    }
}

/// The steps of the calls among these operations, and in their arms at any depth.
fn calls(operations: &[Operation]) -> Vec<StepId> {
    let of = |operation: &Operation| {
        let own = matches!(operation.action, Action::Call { .. }).then_some(operation.step.id);
        Vec::from_iter(own.into_iter().chain(operation.arms.iter().flat_map(|arm| calls(&arm.body.operations))))
    };
    operations.iter().flat_map(of).collect()
}
