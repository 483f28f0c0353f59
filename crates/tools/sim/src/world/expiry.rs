//! The two ends of `retry for`. Soon after it the service forgets a key, so a late retry takes effect again. And a call
//! that is given up before it, or that could have been retried and was not, is abandoned.
//!
//! The runtime promises neither if two clocks of the call's shard were wrong while it was in flight.

use becalm_node::{Call, GroupId, Micros, NodeId, Op, Run, SECOND, Trace};

use super::World;
use super::clock::DRIFT;
use super::flows::BegunCall;
use super::inject::Recovery;
use super::service::LATEST_ARRIVAL;
use crate::Violation;
use crate::trace::name;

/// Enough for a group to replace its leader twice, and for a call to be made and answered.
const FAIR_CHANCE: Micros = 10 * SECOND;

/// A replica whose clock a call's leader had read, at some time before the call began.
#[derive(Clone, Copy)]
pub struct Timekeeper {
    pub node: NodeId,
    incarnation: u64,
    read_at: Micros,
    /// Whether that was in the last second before.
    is_fresh: bool,
}

#[derive(Clone, Copy)]
struct Replica {
    asleep: bool,
    /// Whether the replica's disk went bad and its shard has not recovered since.
    bad_disk: bool,
    /// Whether the replica leads the group in question.
    leads: bool,
}

/// Whether sleepers and a bad disk leave no majority. A leader that is awake shows that the bad disk's vote is back.
fn lacks_voters(replicas: &[Replica]) -> bool {
    let awake = || replicas.iter().filter(|replica| !replica.asleep);
    let voters = awake().filter(|replica| !replica.bad_disk).count();
    voters <= replicas.len() / 2 && !awake().any(|replica| replica.leads)
}

impl World<'_> {
    fn caller_of(&self, call: &BegunCall) -> GroupId {
        self.present_group(call.run).expect("only workflows call")
    }

    /// Whether the service no longer knows the key under which this call first `arrived`.
    pub(super) fn is_forgotten(&self, call: &Call, arrived: Micros) -> bool {
        // Two workflows may make equal calls, and then the key could be that of either.
        self.flows.calls.iter().filter(|begun| begun.call == *call).all(|begun| {
            let margin = self.clock_error(begun).saturating_add(LATEST_ARRIVAL);
            self.now - arrived > begun.retry_for.saturating_add(margin)
        })
    }

    /// Judges a call that its leader shows as past its retries.
    pub(super) fn check_expiry(&self, call: &BegunCall) -> Result<(), Violation> {
        let excess = self.unopposed_jumps(call).max(self.excess_without_timekeepers(call));
        let error = self.clock_error(call).saturating_add(excess);
        let young_until = call.at.saturating_add(call.retry_for.saturating_sub(error));
        let evidence = |what: &str| format!("the call of {}, begun at {} µs, {what}", name(call.run), call.at);
        if self.now < young_until {
            return Err(Violation::new("no call is abandoned", evidence("is given up while it is young")));
        }
        let lacked_voters_at = self.lacked_voters_at.get(&self.caller_of(call)).copied().unwrap_or(0);
        if self.fair_from.max(lacked_voters_at).max(call.at) + FAIR_CHANCE < young_until {
            return Err(Violation::new("no call is abandoned", evidence("had time to succeed, and was not retried")));
        }
        Ok(())
    }

    /// Hibernation is a fault of a clock, so it leaves `fair_from` alone: the other replicas must go on without the
    /// sleeper. But one with a bad disk cannot vote until the sleeper has helped it to catch up.
    pub(super) fn watch_voters(&mut self) {
        let layout = &self.layout;
        for (group, _) in self.recovery.keys().flat_map(|&shard| layout.groups(shard)) {
            let replica = |&node: &NodeId| Replica {
                asleep: self.machines[node as usize].paused_until > self.now,
                bad_disk: self.recovery[&group.shard] == Recovery::BadDisk(node),
                leads: self.status(node).is_some_and(|status| status.leads.contains(&group.index)),
            };
            let replicas: Vec<_> = layout.replicas(group.shard).iter().map(replica).collect();
            if lacks_voters(&replicas) {
                self.lacked_voters_at.insert(group, self.now);
            }
        }
    }

    /// Notes when a leader had last heard from each replica, as it began a call. Until the call is sent, its start may yet
    /// be lost with that leader, and be noted again by another, so the earlier of their two readings counts.
    pub(super) fn note_timekeepers(&mut self, leader: NodeId, trace: &Trace) {
        let Trace::Began { run: run @ Run::Workflow { .. }, step, op: Op::Call { .. } } = trace else { return };
        let (shard, _) = self.layout.shard_and_index(leader).expect("a leader is a replica");
        let timekeeper = |&node: &NodeId| {
            let heard = self.machines[leader as usize].heard.get(&node).copied();
            let (read_at, incarnation) = if node == leader { (self.now, self.incarnation_of(node)) } else { heard? };
            Some(Timekeeper { node, incarnation: incarnation?, read_at, is_fresh: self.now < read_at + SECOND })
        };
        let present: Vec<_> = self.layout.replicas(shard).iter().filter_map(timekeeper).collect();
        for call in self.flows.calls.iter_mut().filter(|it| (it.run, it.step) == (*run, *step) && !it.is_sent) {
            call.timekeepers.get_or_insert_with(|| present.clone()).retain_mut(|old| {
                let Some(new) = present.iter().find(|it| (it.node, it.incarnation) == (old.node, old.incarnation))
                else {
                    return false;
                };
                (old.read_at, old.is_fresh) = (old.read_at.min(new.read_at), old.is_fresh && new.is_fresh);
                true
            });
        }
    }

    pub(super) fn incarnation_of(&self, node: NodeId) -> Option<u64> {
        self.machines[node as usize].disk.anchor.map(|anchor| anchor.incarnation.0)
    }

    /// By how much a call may look too old, if a reachable replica did not see it begin or has lost its disk since, and
    /// that leaves fewer than two healthy clocks. A healthy clock is too high by the age of its reading, and the second best
    /// decides. So a call may be reported at any age only if no two healthy clocks have a reading.
    fn excess_without_timekeepers(&self, call: &BegunCall) -> Micros {
        let keeper = |node| {
            call.timekeepers
                .iter()
                .flatten()
                .find(|it| (it.node, Some(it.incarnation)) == (node, self.incarnation_of(node)))
        };
        let saw_it_begin = |&node: &NodeId| keeper(node).is_some_and(|it| it.is_fresh);
        let reachable = || self.replicas_of(call).filter(|node| !self.isolated.contains(node));
        let sound = reachable().filter(saw_it_begin).filter(|&node| !self.was_wrong(node, call));
        if sound.count() >= 2 || reachable().all(|node| saw_it_begin(&node)) {
            return 0;
        }
        let is_sound = |keeper: &&Timekeeper| self.machines[keeper.node as usize].clock_wrong_until <= keeper.read_at;
        let keepers = reachable().filter_map(keeper).filter(is_sound);
        let mut excesses: Vec<_> = keepers.map(|keeper| call.at.saturating_sub(keeper.read_at)).collect();
        excesses.sort_unstable();
        excesses.get(1).copied().unwrap_or(Micros::MAX)
    }

    /// Of two clocks that disagree, nobody can tell which is the wrong one. So unless two healthy ones are reachable, a
    /// call may look older by as much as a clock has jumped. That does not go for a call that began after the fault
    /// phase, when every jump was known.
    fn unopposed_jumps(&self, call: &BegunCall) -> Micros {
        let reachable = || self.replicas_of(call).filter(|node| !self.isolated.contains(node));
        let is_outvoted = reachable().filter(|&node| !self.was_wrong(node, call)).count() >= 2;
        if is_outvoted || call.at > self.fault_phase_ends + SECOND {
            return 0;
        }
        reachable().map(|node| self.machines[node as usize].clock_jumped).sum()
    }

    fn replicas_of(&self, call: &BegunCall) -> impl Iterator<Item = NodeId> {
        self.layout.replicas(self.caller_of(call).shard).iter().copied()
    }

    fn was_wrong(&self, node: NodeId, during: &BegunCall) -> bool {
        self.machines[node as usize].clock_wrong_until > during.at
    }

    /// The most by which the shard may be mistaken about the call's age, given how good its healthy clocks are.
    fn clock_error(&self, call: &BegunCall) -> Micros {
        if self.replicas_of(call).filter(|&node| self.was_wrong(node, call)).count() > 1 {
            return Micros::MAX;
        }
        // A restart swaps one healthy clock for another, which has been drifting since the run began.
        let skew = self.fault_phase.profile.skew;
        let drift = if skew == 0 { 0 } else { 2 * self.now * DRIFT / (1000 - DRIFT) };
        // Replicas tell each other the time only now and then.
        2 * skew + drift + SECOND
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const SOUND: Replica = Replica { asleep: false, bad_disk: false, leads: false };
    const ASLEEP: Replica = Replica { asleep: true, ..SOUND };
    const BAD_DISK: Replica = Replica { bad_disk: true, ..SOUND };

    #[test]
    fn a_sleeper_and_a_bad_disk_leave_three_replicas_without_a_leader() {
        assert!(lacks_voters(&[SOUND, ASLEEP, BAD_DISK]));
        assert!(lacks_voters(&[SOUND, Replica { leads: true, ..ASLEEP }, BAD_DISK]));
    }

    #[test]
    fn a_shard_that_can_have_a_leader_is_not_exempt() {
        assert!(!lacks_voters(&[SOUND, SOUND, ASLEEP]));
        assert!(!lacks_voters(&[SOUND, SOUND, BAD_DISK]));
        assert!(!lacks_voters(&[SOUND, SOUND, Replica { asleep: true, ..BAD_DISK }]));
        assert!(!lacks_voters(&[SOUND, SOUND, SOUND, ASLEEP, BAD_DISK]));
        assert!(!lacks_voters(&[Replica { leads: true, ..SOUND }, ASLEEP, BAD_DISK]));
    }
}
