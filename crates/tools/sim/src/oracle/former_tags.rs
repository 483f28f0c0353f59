//! A merge at a gateway may first look for its facts as an earlier format stored them. The program sees nothing of that read.

use becalm_ir::{self as ir, Program, Type};
use becalm_node::Op;

use super::Judge;
use super::runs::{Attempt, Performed};
use crate::under_test::step_of;

/// Drops the quorum reads that a merge makes of its own keys, if its value can have had other tags. Any other read is left
/// for the reference to reject.
pub fn drop_looks(judge: &Judge, attempt: &mut Attempt) {
    let (program, all) = (judge.variant.context(attempt.release).program, attempt.steps.clone());
    let is_a_look = |look: &Performed| {
        let Op::Read { table, keys, .. } = look.op else { return false };
        let Some(ir::Op::Merge(merge)) = step_of(program, look.step).map(|step| &step.op) else { return false };
        // An attempt that ended during the read has not shown its keys.
        let are_its_own = all.iter().filter(|it| it.step == look.step).all(|it| match it.op {
            Op::Merge { writes, .. } => keys.iter().all(|key| writes.iter().any(|write| write.0 == *key)),
            _ => true,
        });
        *table == program.states[merge.state].table && are_its_own && has_former_tags(program, &merge.value.ty)
    };
    attempt.steps.retain(|it| !is_a_look(it));
}

/// Only the tag of a `?` field that follows an enum has changed.
fn has_former_tags(program: &Program, ty: &Type) -> bool {
    program.any_part(ty, &mut |part| {
        let has_optional_field = matches!(part, Type::Record(_)) && program.marked_members(part) > 0;
        has_optional_field && program.any_part(part, &mut |it| matches!(it, Type::Enum(_)))
    })
}
