//! Finds the requests whose main line is pure steps, one read of one key or one merge of one fact, pure steps and a reply.
//! Each gets two plain functions beside its flow: one up to that step, and one from its outcome on. A gateway that runs
//! those needs no task, and can send the step in a batch with others.
//!
//! **Why it keeps the meaning.** Pure steps depend only on the parameters, the settings and the outcome, so they can be run
//! again. Whenever a request leaves the main line, its flow is made from the same parameters and is given the same outcome.
//!
//! **The condition.** The state is a lattice, and the step is one exchange. So the state cannot be erased, which takes a check
//! first, and the merge need not first read how an earlier format stored its value. No arm has a `once`, which earns more time.
//! No step takes a `page`, whose cursors need the key that only a flow is given.

use becalm_ir::End;

use crate::{Action, Block, Pass, Plan, any_operation};

pub fn run(plan: &mut Plan) {
    for index in 0..plan.gateway.len() {
        let handler = &plan.gateway[index];
        if let Some(step) = only_step(plan, &handler.body).filter(|_| !handler.request.flow.has_page()) {
            plan.gateway[index].body.operations[step].rewrites.push(Pass::CompiledEnds);
        }
    }
}

/// The index of the block's one step that is not pure, if the condition holds.
fn only_step(plan: &Plan, Block { operations, answer }: &Block) -> Option<usize> {
    let mut others = operations.iter().enumerate().filter(|(_, it)| !it.action.is_pure());
    let (Some((index, operation)), None, Some(End::Reply { .. })) = (others.next(), others.next(), answer) else {
        return None;
    };
    let (program, place) = (plan.program, operation.action.place()?);
    let is_one_exchange = match operation.action {
        Action::Merge(merge) => !program.may_meet_former_tags(merge),
        Action::Read { read, .. } => !read.may_give_up,
        _ => false,
    };
    let is_erasable = program.erasures().any(|(role, _)| program.erased_states(role).any(|it| it == place.state));
    let has_once = any_operation(operations, &|it| matches!(it.action, Action::Once { .. }));
    (is_one_exchange && place.clauses.is_empty() && plan.tables[place.state].is_lattice() && !is_erasable && !has_once)
        .then_some(index)
}
