//! The runtime's protocols, and the choice of the cheapest one that is sound for a step.

use becalm_ir::{Op, Program, StateId, StateKind, Step};
use serde::Serialize;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Mechanism {
    MajorityMerge,
    MajorityRead,
    RacyRead,
    Wait,
    Forward,
    Once,
    Seal,
    Take,
    Fold,
    Settle,
    Increment,
    LeaderRead,
    Call,
}

impl Mechanism {
    /// None for a step that needs no other machine.
    pub(crate) fn of(step: &Step, program: &Program) -> Option<Mechanism> {
        let is_lattice = |state: StateId| matches!(program.states[state].kind, StateKind::Lattice { .. });
        Some(match &step.op {
            Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } => return None,
            Op::Merge(merge) if is_lattice(merge.state) => Mechanism::MajorityMerge,
            Op::Merge(_) => Mechanism::Increment,
            Op::Read { until: Some(_), .. } | Op::Close { .. } => Mechanism::Wait,
            Op::Read { state, .. } if !is_lattice(*state) => Mechanism::LeaderRead,
            Op::Read { .. } if step.ordered.is_some() => Mechanism::RacyRead,
            Op::Read { .. } => Mechanism::MajorityRead,
            Op::Once { .. } => Mechanism::Once,
            Op::Seal { .. } => Mechanism::Seal,
            Op::Take { .. } => Mechanism::Take,
            Op::Fold { .. } => Mechanism::Fold,
            Op::Call { .. } => Mechanism::Call,
            Op::Commit { .. } | Op::Release { .. } => Mechanism::Settle,
        })
    }

    /// Whether it needs a consensus group, and so a leader.
    pub fn is_coordinated(self) -> bool {
        use Mechanism::*;
        !matches!(self, MajorityMerge | MajorityRead | RacyRead | Wait | Forward)
    }

    pub fn name(self) -> &'static str {
        self.wording().0
    }

    pub fn how(self) -> &'static str {
        self.wording().1
    }

    fn wording(self) -> (&'static str, &'static str) {
        match self {
            Mechanism::MajorityMerge => (
                "majority merge",
                "sent to every replica, done when a majority has it on disk; anti-entropy repairs the rest",
            ),
            Mechanism::MajorityRead => {
                ("majority read", "the union of a majority's copies, written back until a majority holds it")
            }
            Mechanism::RacyRead => ("racy read", "a majority read, whose value is used as it stands"),
            Mechanism::Wait => ("wait", "majority reads, repeated until the data is there"),
            Mechanism::Forward => ("forward", "each replica durably forwards what it derives, as a majority merge"),
            Mechanism::Once => {
                ("once", "the consensus group of the key's shard logs the event, each step's outcome and the answer")
            }
            Mechanism::Seal => {
                ("seal", "a fence on a majority of the key's replicas, and one agreement in the event's group")
            }
            Mechanism::Take => ("take", "the leader of the counter's shard decides, many takes to one log entry"),
            Mechanism::Fold => ("fold", "applied in the order of the log of the key's shard"),
            Mechanism::Settle => ("settle", "the logged end of a hold, sent until it is acknowledged"),
            Mechanism::Increment => ("increment", "goes through the log of the counter's shard, in any order"),
            Mechanism::LeaderRead => ("leader read", "answered by the leader of the key's shard"),
            Mechanism::Call => ("call", "a durable intent, then retries under one key derived from the event"),
        }
    }
}
