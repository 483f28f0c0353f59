//! The two ends of `retry for`. Soon after it the service forgets a key, so a late retry takes effect again. And a call
//! that is given up before it, or that could have been retried and was not, is abandoned.
//!
//! The runtime promises neither if two clocks of the call's shard were wrong while it was in flight.

use becalm_node::{Call, Micros, NodeId, Op, Run, SECOND, Shard, Trace};

use super::World;
use super::clock::DRIFT;
use super::flows::BegunCall;
use super::inject::Recovery;
use super::service::LATEST_ARRIVAL;
use crate::Violation;
use crate::trace::name;

/// Enough for a shard to replace its leader twice, and for a call to be made and answered.
const FAIR_CHANCE: Micros = 10 * SECOND;

#[derive(Clone, Copy)]
struct Replica {
    asleep: bool,
    /// Whether the replica's disk went bad and its shard has not recovered since.
    bad_disk: bool,
    leads: bool,
}

/// Whether sleepers and a bad disk leave no majority. A leader that is awake shows that the bad disk's vote is back.
fn lacks_voters(replicas: &[Replica]) -> bool {
    let awake = || replicas.iter().filter(|replica| !replica.asleep);
    let voters = awake().filter(|replica| !replica.bad_disk).count();
    voters <= replicas.len() / 2 && !awake().any(|replica| replica.leads)
}

fn shard_of(call: &BegunCall) -> Shard {
    let Run::Workflow { shard, .. } = call.run else { unreachable!("only workflows call") };
    shard
}

impl World<'_> {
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
        if self.cannot_be_timed(call) {
            return Ok(());
        }
        let error = self.clock_error(call).saturating_add(self.unopposed_jumps(call));
        let young_until = call.at.saturating_add(call.retry_for.saturating_sub(error));
        let evidence = |what: &str| format!("the call of {}, begun at {} µs, {what}", name(call.run), call.at);
        if self.now < young_until {
            return Err(Violation::new("no call is abandoned", evidence("is given up while it is young")));
        }
        let lacked_voters_at = self.lacked_voters_at.get(&shard_of(call)).copied().unwrap_or(0);
        if self.fair_from.max(lacked_voters_at).max(call.at) + FAIR_CHANCE < young_until {
            return Err(Violation::new("no call is abandoned", evidence("had time to succeed, and was not retried")));
        }
        Ok(())
    }

    /// Hibernation is a fault of a clock, so it leaves `fair_from` alone: the other replicas must go on without the
    /// sleeper. But one with a bad disk cannot vote until the sleeper has helped it to catch up.
    pub(super) fn watch_voters(&mut self) {
        for (&shard, &recovery) in &self.recovery {
            let replica = |&node: &NodeId| Replica {
                asleep: self.machines[node as usize].paused_until > self.now,
                bad_disk: recovery == Recovery::BadDisk(node),
                leads: self.status(node).is_some_and(|status| status.leader),
            };
            let replicas: Vec<_> = self.scenario.layout.replicas(shard).iter().map(replica).collect();
            if lacks_voters(&replicas) {
                self.lacked_voters_at.insert(shard, self.now);
            }
        }
    }

    /// Notes which replicas a leader had lately heard from when it began a call. Until the call is sent, its start may
    /// yet be lost with that leader, and be noted again by another.
    pub(super) fn note_timekeepers(&mut self, leader: NodeId, trace: &Trace) {
        let Trace::Began { run: run @ Run::Workflow { shard, .. }, step, op: Op::Call { .. } } = trace else { return };
        let heard = &self.machines[leader as usize].heard;
        let incarnation_heard = |node: NodeId| match heard.get(&node) {
            _ if node == leader => self.incarnation_of(node),
            heard => heard.filter(|(sent, _)| self.now < sent + SECOND)?.1,
        };
        let replicas = self.scenario.layout.replicas(*shard).iter();
        let present: Vec<_> = replicas.filter_map(|&node| Some((node, incarnation_heard(node)?))).collect();
        for call in self.flows.calls.iter_mut().filter(|it| (it.run, it.step) == (*run, *step) && !it.is_sent) {
            call.timekeepers.get_or_insert_with(|| present.clone()).retain(|it| present.contains(it));
        }
    }

    pub(super) fn incarnation_of(&self, node: NodeId) -> Option<u64> {
        self.machines[node as usize].disk.anchor.map(|anchor| anchor.incarnation.0)
    }

    /// A clock can show that a call is young only if it saw the call begin, and its replica has kept its disk since.
    /// Where that rules a replica reachable out, and leaves fewer than two sound clocks, the call may be reported at
    /// any age.
    fn cannot_be_timed(&self, call: &BegunCall) -> bool {
        let kept_time = |&node: &NodeId| {
            call.timekeepers
                .iter()
                .flatten()
                .any(|&(keeper, incarnation)| keeper == node && self.incarnation_of(node) == Some(incarnation))
        };
        let reachable = || self.replicas_of(call).filter(|node| !self.isolated.contains(node));
        let sound = reachable().filter(kept_time).filter(|&node| !self.was_wrong(node, call));
        sound.count() < 2 && !reachable().all(|node| kept_time(&node))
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
        self.scenario.layout.replicas(shard_of(call)).iter().copied()
    }

    fn was_wrong(&self, node: NodeId, during: &BegunCall) -> bool {
        self.machines[node as usize].clock_wrong_until > during.at
    }

    /// The most by which the shard may be mistaken about the call's age, given how good its sound clocks are.
    fn clock_error(&self, call: &BegunCall) -> Micros {
        if self.replicas_of(call).filter(|&node| self.was_wrong(node, call)).count() > 1 {
            return Micros::MAX;
        }
        // A restart swaps one sound clock for another, which has been drifting since the run began.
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
