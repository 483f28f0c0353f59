//! The optimiser. Each pass finds operations at which a workflow may wait for less, and says so in their [`Schedule`].

use std::collections::BTreeMap;

use becalm_check::Checked;
use becalm_ir::{Flow, Op, Program, StateKind, Step, StepId};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    FenceAtOnce,
    AnswerWithDecision,
    SkipCommitWait,
}

/// A set of passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passes(u8);

impl Passes {
    pub const ALL: Passes = Passes(u8::MAX);
    pub const NONE: Passes = Passes(0);

    pub fn without(self, pass: Pass) -> Passes {
        Passes(self.0 & !(1 << pass as u8))
    }

    pub fn contains(self, pass: Pass) -> bool {
        self.0 & 1 << pass as u8 != 0
    }
}

/// The passes that have rewritten one operation.
pub type Schedule = Vec<Pass>;

pub fn schedules(program: &Program, checked: &Checked, passes: Passes) -> BTreeMap<StepId, Schedule> {
    let steps = program.requests.iter().flat_map(|request| request.flow.all_steps());
    let lines = steps.flat_map(|step| &step.arms).map(|arm| &arm.flow);
    let mut schedules = BTreeMap::new();
    for Flow { steps, .. } in lines.chain(program.requests.iter().map(|request| &request.flow)) {
        for (index, step) in steps.iter().enumerate() {
            let in_arms = steps[index + 1..].iter().flat_map(|step| &step.arms).flat_map(|arm| arm.flow.all_steps());
            let later: Vec<_> = in_arms.chain(&steps[index + 1..]).collect();
            let applies = |pass: &Pass| passes.contains(*pass) && applies(*pass, step, &later, program, checked);
            let all = [Pass::FenceAtOnce, Pass::AnswerWithDecision, Pass::SkipCommitWait];
            schedules.insert(step.id, all.into_iter().filter(applies).collect());
        }
    }
    schedules
}

fn applies(pass: Pass, step: &Step, later: &[&Step], program: &Program, checked: &Checked) -> bool {
    let is_pure = |step: &&Step| matches!(step.op, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. });
    let sees_counter = |step: &&Step| match step.op {
        Op::Take { state, .. } | Op::Read { state, .. } => matches!(program.states[state].kind, StateKind::Bounded),
        _ => false,
    };
    match (pass, &step.op) {
        (Pass::FenceAtOnce, Op::Seal { state, .. }) => checked.sealed_at.contains_key(state),
        (Pass::AnswerWithDecision, Op::Commit { .. } | Op::Release { .. }) => later.iter().all(is_pure),
        (Pass::SkipCommitWait, Op::Commit { holds }) => {
            holds.iter().any(|(_, note)| note.is_none()) && !later.iter().any(sees_counter)
        }
        _ => false,
    }
}
