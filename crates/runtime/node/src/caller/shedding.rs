//! A surge is shed evenly over the windows of a shard.
//!
//! A shard's leaders run on its replicas, and each window has the same grant however much is asked of it. So the one window
//! of the replicas fills long before those of the groups, whose requests would all get through and take the replicas' time.
//! While that window has a standing queue, a request for a leader therefore waits for a turn there first, by its rank. That
//! takes no credit. Requests for leaders are spared if they have not surged themselves, so a flood of reads or merges
//! holds up no workflow. See `journal/bugs/92-surge-starves-some-requests.md`.

use super::debts::class_of;
use super::peers::Need;
use super::{Caller, Owner};
use crate::env::Env;
use crate::flow_control::{STANDING, Throughput};
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::CorrelationId;
use crate::Time;

/// What is usual is an average over about this many periods of [`Throughput`].
const USUAL_OVER: f64 = 32.0;
/// So many more requests in one period may be chance.
const CHANCE: f64 = 4.0;

/// How many new requests there are for the leaders of one shard.
#[derive(Default)]
pub struct Demand {
    recent: Throughput,
    /// The count of a period in which the shard's replicas had no standing queue, and the last period that has been judged.
    usual: (f64, u64),
}

impl Demand {
    fn count(&mut self, now: Time, is_overloaded: bool) {
        let (usual, judged) = &mut self.usual;
        let period = now.0 / Throughput::PERIOD;
        let passed = period.saturating_sub(std::mem::replace(judged, period));
        if passed > 0 && !is_overloaded {
            let kept = (0..passed.min(256)).fold(*usual, |kept, _| kept - kept / USUAL_OVER);
            *usual = kept + self.recent.in_last_period(now) as f64 / USUAL_OVER;
        }
        self.recent.count(now);
    }

    fn has_surged(&self, now: Time) -> bool {
        self.recent.in_last_period(now) as f64 > 2.0 * self.usual.0 + CHANCE
    }
}

impl Caller {
    /// Puts a client's new request for a leader in the queue of the shard's replicas, if it must wait for a turn there.
    /// Returns whether it did.
    pub(super) fn await_turn_at_replicas(&mut self, env: &mut Env, id: CorrelationId) -> bool {
        let Some(rpc) = self.rpcs.get(id.rpc) else { return false };
        let sub_request = &mut rpc.work.sub_requests[id.sub_request as usize];
        let (Some(Owner::Request(request)), (shard, Need::Leader(_) | Need::NewWorkflow(_))) =
            (rpc.owner, sub_request.target)
        else {
            return false;
        };
        let (replicas, ordinary) = (self.windows.of((shard, Need::Majority)), class_of(1, 0));
        let is_overloaded = replicas.has_shrunk()
            && replicas.queue.oldest_of(ordinary).is_some_and(|since| env.now >= since + STANDING);
        replicas.for_leaders.count(env.now, is_overloaded);
        if !is_overloaded || !replicas.for_leaders.has_surged(env.now) || planted(Bug::WindowsShedApart) {
            return false;
        }
        covered("request for a leader waited for a turn at its replicas");
        (sub_request.sending.is_queued, sub_request.sending.due) = (true, Time::MAX);
        self.windows.enqueue(env.now, (shard, Need::Majority), ordinary, Some(super::sending::rank_of(request)), id);
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Whether demand has surged after ten calm seconds, and then ten of an overload, with so many requests in each period.
    fn has_surged(calm: u64, overloaded: u64) -> bool {
        let mut demand = Demand::default();
        for period in 0..200 {
            let (count, is_overloaded) = if period < 100 { (calm, false) } else { (overloaded, true) };
            (0..count).for_each(|_| demand.count(Time(period * Throughput::PERIOD), is_overloaded));
        }
        demand.has_surged(Time(200 * Throughput::PERIOD))
    }

    #[test]
    fn demand_has_surged_once_it_is_twice_what_it_was_before_the_overload() {
        assert_eq!([100, 180, 220, 1000].map(|count| has_surged(100, count)), [false, false, true, true]);
        assert_eq!([3, 10].map(|count| has_surged(0, count)), [false, true]);
    }
}
