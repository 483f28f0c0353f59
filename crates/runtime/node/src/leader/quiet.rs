//! A leader's part in the [quiet times](crate::calls::quiet) of its group's calls.

use super::Context;
use super::proposer::Then;
use crate::calls::quiet::QuietTimes;
use crate::consensus::{Group, Name};
use crate::{GroupId, Micros, SECOND, WorkflowId};

/// A change of leader loses at most this much of a quiet time, beside the allowance for clocks.
const STORE_EVERY: Micros = 5 * SECOND;

impl Context<'_> {
    pub(super) fn inherit_quiet_times(&mut self, group: &Group) {
        let mut quiet_times = QuietTimes::new(group.applied());
        quiet_times.name = Name::QuietTime(group.partitions.start, group.resident.forced_in).key(self.disk, 0);
        quiet_times.stored = self.proposer.read_once(self.disk, &quiet_times.name);
        quiet_times.inherit(&self.env.clocks.sure, self.env.config.tuning.quiet_time);
        self.env.services.quiet_times.insert(group.id.index, quiet_times);
    }

    fn store_quiet_time(&mut self, group: GroupId, passed: Micros) {
        let quiet_times = self.quiet_times(group);
        if quiet_times.stored.replace(passed) != Some(passed) {
            let name = quiet_times.name.clone();
            self.proposer.put(name, &passed);
        }
    }

    pub(super) fn quiet_times(&mut self, group: GroupId) -> &mut QuietTimes {
        self.env.services.quiet_times.get_mut(&group.index).expect("they are made at the election")
    }

    /// Must follow the logging of each halt at a call, in the same entry.
    pub(super) fn note_halt_at_a_call(&mut self, group: GroupId, workflow: WorkflowId) {
        self.quiet_times(group).note_halt(workflow);
        self.store_quiet_time(group, 0);
        self.proposer.then(Then::CallHalted(workflow));
    }

    pub(super) fn advance_quiet_times(&mut self, group: &Group) {
        let mut quiet_times = std::mem::replace(self.quiet_times(group.id), QuietTimes::new(u64::MAX));
        let env = &*self.env;
        let is_on_every_replica = |index| group.replicas_without(env, index).is_empty();
        quiet_times.advance(&env.clocks.sure, env.config.tuning.quiet_time, is_on_every_replica);
        let whole = env.config.tuning.quiet_time;
        let passed = quiet_times.most_left(&env.clocks.sure).map_or(0, |left| whole.saturating_sub(left));
        let is_due = quiet_times.stored.is_some_and(|stored| passed >= whole.min(stored.saturating_add(STORE_EVERY)));
        *self.quiet_times(group.id) = quiet_times;
        if is_due {
            self.store_quiet_time(group.id, passed);
        }
    }
}
