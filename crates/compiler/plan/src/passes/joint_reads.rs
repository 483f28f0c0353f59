//! Finds a gateway's read of a lattice after which only pure steps lead to a leader's read of the same role and key. One message
//! then asks for both, by way of a follower.
//!
//! **Why it keeps the meaning.** A read changes nothing, so the second may be made though the flow turns away before it. The
//! runtime answers only if the first read was over at a moment after which the second took place.
//!
//! **The condition.** The key is one variable, so it is the same in both steps. The role has three replicas, of which a follower
//! and the leader are a majority. The lattice's keys cannot be sealed or expire, and no `erase` reaches the other state.

use becalm_ir::{ExprKind, StateId, StateKind};

use crate::{Action, Block, Operation, Pass, Place, Plan};

pub fn run(plan: &mut Plan) {
    let mut handlers = std::mem::take(&mut plan.gateway);
    handlers.iter_mut().for_each(|handler| rewrite(plan, &mut handler.body));
    plan.gateway = handlers;
}

fn rewrite(plan: &Plan, block: &mut Block) {
    let mut rest = &mut block.operations[..];
    while let [first, later @ ..] = rest {
        if let Some(second) = later.iter_mut().find(|it| !it.action.is_pure())
            && let Some(state) = joined_state(plan, first, second)
        {
            first.then_reads = Some(state);
            [&mut *first, second].into_iter().for_each(|it| it.rewrites.push(Pass::JointReads));
        }
        first.arms.iter_mut().for_each(|arm| rewrite(plan, &mut arm.body));
        rest = later;
    }
}

/// The state that `second` reads, if the condition holds.
fn joined_state(plan: &Plan, first: &Operation, second: &Operation) -> Option<StateId> {
    let (first, second, program) = (plain_read(first)?, plain_read(second)?, plan.program);
    let (lattice, other) = (&program.states[first.state], &program.states[second.state]);
    let is_same_key = lattice.role == other.role
        && matches!((&first.key.value.kind, &second.key.value.kind), (ExprKind::Var(a), ExprKind::Var(b)) if a == b);
    let only_grows =
        matches!(lattice.kind, StateKind::Lattice { seal_note: None, .. }) && lattice.expiry.idle.is_none();
    let is_erasable = program.erasures().any(|(role, _)| program.erased_states(role).any(|it| it == second.state));
    let has_a_leader = !plan.tables[second.state].is_lattice();
    (is_same_key && only_grows && has_a_leader && !is_erasable && program.roles[other.role].replicas == 3)
        .then_some(second.state)
}

/// The place of a read of one key that waits for no threshold.
fn plain_read<'a>(operation: &Operation<'a>) -> Option<Place<'a>> {
    let Action::Read { read, until: None, .. } = operation.action else { return None };
    read.place.clauses.is_empty().then_some(read.place)
}
