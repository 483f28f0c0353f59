//! The two ends of `retry for`. Soon after it the service forgets a key, so a late retry takes effect again. And a call
//! that is given up before it, or that could have been retried and was not, is stranded.
//!
//! The runtime promises neither if two clocks of the call's shard were wrong while it was under way.

use becalm_node::{Call, NodeId, Run, SECOND, Time};

use super::World;
use super::clock::DRIFT;
use super::flows::BegunCall;
use super::service::LATEST_ARRIVAL;
use crate::Violation;
use crate::trace::name;

/// Enough for a shard to replace its leader twice, and for a call to be made and answered.
const FAIR_CHANCE: Time = 10 * SECOND;

impl World<'_> {
    /// Whether the service no longer knows the key under which this call first `arrived`.
    pub(super) fn is_forgotten(&self, call: &Call, arrived: Time) -> bool {
        // Two workflows may make equal calls, and then the key could be that of either.
        self.flows.calls.iter().filter(|begun| begun.call == *call).all(|begun| {
            let margin = self.clock_error(begun).saturating_add(LATEST_ARRIVAL);
            self.now - arrived > begun.retry_for.saturating_add(margin)
        })
    }

    /// Judges a call that its leader shows as past its retries.
    pub(super) fn check_expiry(&self, call: &BegunCall) -> Result<(), Violation> {
        let error = self.clock_error(call).saturating_add(self.unopposed_jumps(call));
        let young_until = call.at.saturating_add(call.retry_for.saturating_sub(error));
        let evidence = |what: &str| format!("the call of {}, begun at {} µs, {what}", name(call.run), call.at);
        if self.now < young_until {
            return Err(Violation::new("no call is stranded", evidence("is given up while it is young")));
        }
        if self.fair_from.max(call.at) + FAIR_CHANCE < young_until {
            return Err(Violation::new("no call is stranded", evidence("had time to succeed, and was not retried")));
        }
        Ok(())
    }

    /// Of two clocks that disagree, nobody can tell which is the wrong one. So unless two sound ones are in reach, a
    /// call may look older by as much as a clock has jumped. That does not go for a call that began after the storm,
    /// when every jump was known.
    fn unopposed_jumps(&self, call: &BegunCall) -> Time {
        let in_reach = || self.replicas_of(call).filter(|node| !self.stranded.contains(node));
        let is_outvoted = in_reach().filter(|&node| !self.was_wrong(node, call)).count() >= 2;
        if is_outvoted || call.at > self.storm_ends + SECOND {
            return 0;
        }
        in_reach().map(|node| self.machines[node as usize].clock_jumped).sum()
    }

    fn replicas_of(&self, call: &BegunCall) -> impl Iterator<Item = NodeId> {
        let Run::Workflow { shard, .. } = call.run else { unreachable!("only workflows call") };
        self.scenario.layout.replicas(shard).iter().copied()
    }

    fn was_wrong(&self, node: NodeId, during: &BegunCall) -> bool {
        self.machines[node as usize].clock_wrong_until > during.at
    }

    /// The most by which the shard may be mistaken about the call's age, given how good its sound clocks are.
    fn clock_error(&self, call: &BegunCall) -> Time {
        if self.replicas_of(call).filter(|&node| self.was_wrong(node, call)).count() > 1 {
            return Time::MAX;
        }
        // A restart swaps one sound clock for another, which has been drifting since the run began.
        let skew = self.storm.climate.skew;
        let drift = if skew == 0 { 0 } else { 2 * self.now * DRIFT / (1000 - DRIFT) };
        // Replicas tell each other the time only now and then.
        2 * skew + drift + SECOND
    }
}
