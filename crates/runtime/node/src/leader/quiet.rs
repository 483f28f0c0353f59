//! A leader's part in the [quiet times](crate::calls::quiet) of its group's calls.

use super::Context;
use super::proposer::Then;
use crate::calls::quiet::QuietTimes;
use crate::consensus::Group;
use crate::{GroupId, WorkflowId};

impl Context<'_> {
    pub(super) fn quiet_times(&mut self, group: GroupId) -> &mut QuietTimes {
        self.env.services.quiet_times.get_mut(&group.index).expect("they are made at the election")
    }

    /// Must follow the logging of each halt at a call.
    pub(super) fn note_halt_at_a_call(&mut self, group: GroupId, workflow: WorkflowId) {
        self.quiet_times(group).note_halt(workflow);
        self.proposer.then(Then::CallHalted(workflow));
    }

    pub(super) fn advance_quiet_times(&mut self, group: &Group) {
        let mut quiet_times = std::mem::replace(self.quiet_times(group.id), QuietTimes::new(u64::MAX));
        let env = &*self.env;
        let is_on_every_replica = |index| group.replicas_without(env, index).is_empty();
        quiet_times.advance(&env.clocks.sure, env.config.tuning.quiet_time, is_on_every_replica);
        *self.quiet_times(group.id) = quiet_times;
    }
}
