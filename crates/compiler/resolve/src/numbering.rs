//! Numbers the steps. Stored answers and journals name steps by number, and an edit may add or remove a `let`, so the
//! `let`s come last, where they move no other step.

use becalm_ir::{Flow, Op, Program, StepId};

pub(crate) fn number_steps(program: &mut Program) {
    let mut next = 0;
    program.requests.iter_mut().for_each(|request| number(&mut request.flow, false, &mut next));
    for rule in &mut program.rules {
        (rule.id, next) = (next, next + 1);
    }
    program.requests.iter_mut().for_each(|request| number(&mut request.flow, true, &mut next));
}

/// Numbers either the `let`s of a flow, or all its other steps.
fn number(flow: &mut Flow, lets: bool, next: &mut StepId) {
    for step in &mut flow.steps {
        if matches!(step.op, Op::Let { .. }) == lets {
            (step.id, *next) = (*next, *next + 1);
        }
        step.arms.iter_mut().for_each(|arm| number(&mut arm.flow, lets, next));
    }
}
