//! Which calls have never left, and whether each attempt is in doubt exactly when it should be.
//!
//! An attempt that is in doubt is known by the headers that it looks for.

use std::collections::{BTreeMap, BTreeSet};

use becalm_node::{Call, NodeId, Op, Run, StepId, Trace};

use super::World;
use super::flows::digest_of;
use crate::Violation;
use crate::history::Process;

#[derive(Default)]
pub struct UnsentCalls {
    /// How often each node has begun to lead some group.
    elections: BTreeMap<NodeId, u64>,
    /// The process that first began each call, and how often its node had been elected by then.
    begun_by: BTreeMap<(Run, StepId), (Process, u64)>,
    /// The calls of which an attempt may have reached the service.
    have_left: BTreeSet<(Run, StepId)>,
}

impl UnsentCalls {
    pub fn follow_notice(&mut self, node: NodeId, notice: &str) {
        *self.elections.entry(node).or_default() += u64::from(notice.starts_with("leads group"));
    }

    pub fn follow_trace(&mut self, process: Process, trace: &Trace) {
        if let Trace::Began { run, step, op: Op::Call { .. } } = trace {
            let leadership = self.leadership(process);
            self.begun_by.entry((*run, *step)).or_insert(leadership);
        }
    }

    fn leadership(&self, process: Process) -> (Process, u64) {
        (process, self.elections.get(&process.node).copied().unwrap_or(0))
    }
}

impl World<'_> {
    /// Judges an attempt, unless two workflows have calls that look alike. Doubt is excused by a change of leader or a recovery.
    pub(super) fn check_doubt(&mut self, sender: Process, call: &Call, is_in_doubt: bool, leaves: bool) {
        let digest = digest_of(call);
        let alike = self.flows.calls.iter().filter(|it| it.digest == digest && it.call == *call);
        let alike = Vec::from_iter(alike.map(|it| (it.run, it.step)));
        if let [id] = alike[..] {
            let has_left = self.unsent_calls.have_left.contains(&id);
            let has_one_leader = self.unsent_calls.begun_by.get(&id) == Some(&self.unsent_calls.leadership(sender));
            let detail = || format!("node {} sends the call of {id:?}", sender.node);
            if has_left && !is_in_doubt && self.shows_its_doubt(call) {
                self.violation = Some(Violation::new("a call that may have left is in doubt", detail()));
            } else if !has_left && is_in_doubt && has_one_leader && !self.doubts.has_seen_a_recovery() {
                self.violation = Some(Violation::new("a call that has never left is in no doubt", detail()));
            }
        }
        self.unsent_calls.have_left.extend(alike.into_iter().filter(|_| leaves));
    }
}
