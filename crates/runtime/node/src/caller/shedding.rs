//! A surge is shed evenly between a shard's leaders and its replicas.
//!
//! They are the same nodes, and each window has the same grant however much is asked of it. So one window fills first, and
//! the requests of the others would all get through and take its share of the nodes' time. While one side is overloaded, a
//! request for the other therefore waits for a turn in that queue first, by its rank, which takes no credit there.
//!
//! A side whose requests have not surged is spared, so a flood of reads or merges holds up no workflow. So is a request that
//! has stored something. See `journal/bugs/92-surge-starves-some-requests.md`.

use super::debts::class_of;
use super::peers::Need;
use super::ranks::account_for_turns;
use super::{Caller, Owner, Target};
use crate::env::Env;
use crate::flow_control::Throughput;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::CorrelationId;
use crate::{RequestId, Time};

/// What is usual is an average over about this many periods of [`Throughput`].
const USUAL_OVER: f64 = 32.0;
/// So many more requests in one period may be chance.
const CHANCE: f64 = 4.0;

/// What clients ask of each side of one shard.
pub struct Demands {
    of_leaders: Demand,
    /// `None` in a tier with an uncoordinated role. Workflows give way to that, so it never waits for them.
    of_replicas: Option<Demand>,
}

impl Demands {
    pub fn new(are_all_roles_coordinated: bool) -> Demands {
        Demands { of_leaders: Demand::default(), of_replicas: are_all_roles_coordinated.then(Demand::default) }
    }
}

/// How many new requests there are for one side.
#[derive(Default)]
struct Demand {
    recent: Throughput,
    /// The count of a period in which the other side was not overloaded, and the last period that has been judged.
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
    /// Counts a client's new sub-request, or row.
    #[inline]
    pub(super) fn count_demand(&mut self, env: &Env, target: Target, request: RequestId) {
        if self.demand_for(target).is_some() {
            let is_overloaded = self.overloaded_beside(env, target, request).is_some();
            self.demand_for(target).expect("it is there").count(env.now, is_overloaded);
        }
    }

    /// The window in whose queue a client's new sub-request must wait for a turn before it goes to `target`, if there is one.
    #[inline]
    pub(super) fn window_to_pass(&mut self, env: &Env, target: Target, request: RequestId) -> Option<Target> {
        let has_surged = self.demand_for(target)?.has_surged(env.now) && !planted(Bug::WindowsShedApart);
        if has_surged { self.overloaded_beside(env, target, request) } else { None }
    }

    /// Counts a sub-request that has just begun, and queues it if it must wait for such a turn. Returns whether it did.
    pub(super) fn await_turn(&mut self, env: &mut Env, owner: Owner, id: CorrelationId) -> bool {
        let Owner::Request(request) = owner else { return false };
        let Some(target) = self.rpcs.sub_request(id).map(|it| it.target) else { return false };
        self.count_demand(env, target, request);
        let may_be_refused = self.rpcs.get(id.rpc).is_some_and(|rpc| !rpc.work.follows_a_write);
        let Some(other) = self.window_to_pass(env, target, request).filter(|_| may_be_refused) else { return false };
        covered("request waited for a turn in another window of its shard");
        let work = &mut self.rpcs.get(id.rpc).expect("it is in flight").work;
        let (rank, waiting) = (work.rank_for(request), &mut work.sub_requests[id.sub_request as usize]);
        (waiting.sending.is_queued, waiting.sending.due) = (true, Time::MAX);
        self.debts.charge(account_for_turns(waiting.account), 1);
        self.windows.enqueue(env.now, other, class_of(1, 0), Some(rank), id);
        true
    }

    /// A window of the shard's other side, if that is overloaded. One slow leader among several holds up only its own group.
    fn overloaded_beside(&mut self, env: &Env, (shard, need): Target, request: RequestId) -> Option<Target> {
        let mut is_overloaded = |need| self.windows.of((shard, need)).is_overloaded(env.now);
        if !matches!(need, Need::Majority) {
            return is_overloaded(Need::Majority).then_some((shard, Need::Majority));
        }
        let leaders = || env.config.layout.groups(shard).map(|(group, _)| Need::Leader(group.index));
        leaders().all(is_overloaded).then_some(())?;
        Some((shard, leaders().nth((request as usize).checked_rem(leaders().count())?)?))
    }

    #[inline]
    fn demand_for(&mut self, (shard, need): Target) -> Option<&mut Demand> {
        let Demands { of_leaders, of_replicas } = self.windows.demands(shard);
        if matches!(need, Need::Majority) { of_replicas.as_mut() } else { Some(of_leaders) }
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
