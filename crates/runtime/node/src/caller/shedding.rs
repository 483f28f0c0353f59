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
use crate::{RequestId, SECOND, Time};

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

    /// Notes that the shard is asked for something. A gateway may start, or a shard be made, in the middle of an overload.
    #[inline]
    fn begin(&mut self, now: Time) {
        if self.of_leaders.learns_until == Time::default() {
            self.of_replicas.iter_mut().chain([&mut self.of_leaders]).for_each(|it| it.learns_until = now + SECOND);
        }
    }
}

/// How many new requests there are for one side.
#[derive(Default)]
struct Demand {
    recent: Throughput,
    /// The count of a period in which the other side was not overloaded, and the last period that has been judged.
    usual: (f64, u64),
    /// Until when this side has too short a past to know what is usual, and takes the present for it.
    learns_until: Time,
}

impl Demand {
    fn count(&mut self, now: Time, is_overloaded: bool) {
        let (usual, judged) = &mut self.usual;
        let period = now.0 / Throughput::PERIOD;
        let passed = period.saturating_sub(std::mem::replace(judged, period));
        if passed > 0 && !is_overloaded {
            let kept = (0..passed.min(256)).fold(*usual, |kept, _| kept - kept / USUAL_OVER);
            *usual = kept + self.recent.in_last_period(now) as f64 / USUAL_OVER;
        } else if passed > 0 && now < self.learns_until {
            *usual = usual.max(self.recent.in_last_period(now) as f64);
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
            self.windows.demands(target.0).begin(env.now);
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
        let groups = || env.config.layout.groups(shard).map(|(group, _)| group.index);
        let mut overloaded =
            |group| [Need::NewWorkflow(group), Need::Leader(group)].into_iter().find(|&it| is_overloaded(it));
        groups().all(|group| overloaded(group).is_some()).then_some(())?;
        Some((shard, overloaded(groups().nth((request as usize).checked_rem(groups().count())?)?)?))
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
    fn steady_demand_has_not_surged_at_a_gateway_that_starts_during_an_overload() {
        let mut demands = Demands::new(false);
        for now in (100..200).flat_map(|period| [Time(period * Throughput::PERIOD); 10]) {
            demands.begin(now);
            demands.of_leaders.count(now, true);
        }
        assert!(!demands.of_leaders.has_surged(Time(200 * Throughput::PERIOD)));
    }

    #[test]
    fn demand_has_surged_once_it_is_twice_what_it_was_before_the_overload() {
        assert_eq!([100, 180, 220, 1000].map(|count| has_surged(100, count)), [false, false, true, true]);
        assert_eq!([3, 10].map(|count| has_surged(0, count)), [false, true]);
    }
}
