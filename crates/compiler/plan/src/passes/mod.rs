//! The optimiser. Each pass removes one kind of wait from workflows, or waits or work from rules or requests, and its file says
//! why that keeps the meaning. The passes do not depend on each other.
//!
//! A pass on workflows changes only when things are written and awaited. It never changes what the journal says or in
//! which order, so a build with any set of passes can finish a workflow that a build with another set began. Each
//! looks at every operation: those on the way to a rejection, as well as those of the main line.

mod answer_with_decision;
mod compiled_ends;
mod fence_at_once;
mod joint_reads;
mod rules_on_deltas;
mod skip_commit_wait;

use crate::{Block, Operation, Plan, Table};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Pass {
    FenceAtOnce,
    AnswerWithDecision,
    SkipCommitWait,
    RulesOnDeltas,
    CompiledEnds,
    JointReads,
}

impl Pass {
    pub const ALL: [Pass; 6] = [
        Pass::FenceAtOnce,
        Pass::AnswerWithDecision,
        Pass::SkipCommitWait,
        Pass::RulesOnDeltas,
        Pass::CompiledEnds,
        Pass::JointReads,
    ];

    /// The name that `--no-optimise` takes.
    pub fn name(self) -> &'static str {
        match self {
            Pass::FenceAtOnce => "fence-at-once",
            Pass::AnswerWithDecision => "answer-with-decision",
            Pass::SkipCommitWait => "skip-commit-wait",
            Pass::RulesOnDeltas => "rules-on-deltas",
            Pass::CompiledEnds => "compiled-ends",
            Pass::JointReads => "joint-reads",
        }
    }

    /// What the pass does to an operation or a rule, for `explain`.
    pub fn effect(self) -> &'static str {
        match self {
            Pass::FenceAtOnce => "the fence is sent while its intent is being committed",
            Pass::AnswerWithDecision => "the answer is stored with the decision, and needs no commit of its own",
            Pass::SkipCommitWait => "the flow goes on without waiting for counters to hear of the commit",
            Pass::RulesOnDeltas => "the rule runs on the new facts of a field, and not on all of them",
            Pass::CompiledEnds => "the request is parsed and answered with no flow, unless it leaves its main line",
            Pass::JointReads => "both reads go in one message, through a follower to the leader",
        }
    }

    fn run(self, plan: &mut Plan) {
        match self {
            Pass::FenceAtOnce => self.rewrite_workflows(plan, fence_at_once::rewrite),
            Pass::AnswerWithDecision => self.rewrite_workflows(plan, answer_with_decision::rewrite),
            Pass::SkipCommitWait => self.rewrite_workflows(plan, skip_commit_wait::rewrite),
            Pass::RulesOnDeltas => rules_on_deltas::run(plan),
            Pass::CompiledEnds => compiled_ends::run(plan),
            Pass::JointReads => joint_reads::run(plan),
        }
    }

    fn rewrite_workflows(self, plan: &mut Plan, rewrite: Rewrite) {
        let workflows = plan.roles.iter_mut().flat_map(|role| &mut role.workflows);
        workflows.for_each(|workflow| self.rewrite_block(&mut workflow.body, &plan.tables, rewrite));
    }

    fn rewrite_block(self, block: &mut Block, tables: &[Table], rewrite: Rewrite) {
        let mut rest = &mut block.operations[..];
        while let [operation, later @ ..] = rest {
            if rewrite(operation, later, tables) {
                operation.rewrites.push(self);
            }
            operation.arms.iter_mut().for_each(|arm| self.rewrite_block(&mut arm.body, tables, rewrite));
            rest = later;
        }
    }
}

/// Rewrites an operation if a pass's condition holds, and says whether it did. `later` is the rest of its block.
type Rewrite = fn(operation: &mut Operation, later: &[Operation], tables: &[Table]) -> bool;

/// A set of passes.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Passes(u8);

impl Passes {
    pub const ALL: Passes = Passes((1 << Pass::ALL.len()) - 1);
    pub const NONE: Passes = Passes(0);

    pub fn without(self, pass: Pass) -> Passes {
        Passes(self.0 & !(1 << pass as u8))
    }

    pub fn contains(self, pass: Pass) -> bool {
        self.0 & (1 << pass as u8) != 0
    }

    pub(crate) fn run(self, plan: &mut Plan) {
        Pass::ALL.into_iter().filter(|&pass| self.contains(pass)).for_each(|pass| pass.run(plan));
    }
}
