//! The outcome of a merge that is *overtaken*: its facts may have been sent, and then it finds its key gone.
//!
//! A tombstone has no facts, so it cannot say whether these were stored, and read, before it came. The cause of the key's
//! end can. Facts that anybody has seen keep their key from expiring for a lifetime. And if a key that was open when the
//! merge was checked is then erased, the merge may as well have come first. `journal/overtaken-merges.md` has the argument.
//!
//! This node's clock may stand still, so a merge is also timed by the clocks of the replicas that answer it.

use super::{Quorum, Stage};
use crate::caller::work::Exchange;
use crate::caller::{Caller, Merger, Peers, Work};
use crate::clocks::{ClockReadings, second_highest};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::{CorrelationId, LeaderRequest, MAX_REPLICAS};
use crate::{Facts, Micros, NodeId, Outcome, Time};

/// An old reading overstates a merge's age. One is used only if it came within this share of the shortest lifetime.
const SHARES_OF_THE_LIFETIME: u64 = 8;
/// Every merge has its readings, so they are kept in 32 bits, and count units of this many microseconds.
const UNIT: Micros = 1 << 17;

/// When a merge began. That is before any copy of its facts was sent, by any node.
#[derive(Clone, Copy, PartialEq)]
pub enum Start {
    At(Time, Readings),
    /// A workflow's journal does not say.
    Unknown,
    /// The exchange is no merge, or is another node's, or is for a key that was sealed or gone before it began.
    Irrelevant,
}

/// What the clocks of a key's replicas said when a merge began, or earlier.
#[derive(Clone, Copy, Default, PartialEq)]
pub struct Readings {
    units: [u32; MAX_REPLICAS],
    /// The replicas that have a reading, as a mask of replica indexes. It is `None` until the facts are first sent.
    known: Option<u8>,
    /// Whether the start is from a workflow's journal, and so was timed by the clocks of this node's shard.
    is_journalled: bool,
}

impl Start {
    pub(super) fn of(merger: Merger, now: Time) -> Start {
        match merger {
            Merger::Ordinary => Start::At(now, Readings::default()),
            Merger::Checked(_) | Merger::Inherited => Start::Unknown,
            Merger::Refused | Merger::Unreserved | Merger::Holder | Merger::Forwarder(_) => Start::Irrelevant,
        }
    }

    /// The start of a merge that began `earlier` than this one, and whose facts were first sent at the same moment.
    pub(super) fn moved_back_to(self, earlier: Time) -> Start {
        let Start::At(began, readings) = self else { return self };
        let shift = began.since(earlier).div_ceil(UNIT) as u32;
        Start::At(earlier, Readings { units: readings.units.map(|units| units.wrapping_sub(shift)), ..readings })
    }

    /// Drops the readings, when the key has moved to replicas with other clocks.
    pub(super) fn forget_readings(&mut self) {
        if let Start::At(_, Readings { known: Some(known), .. }) = self {
            *known = 0;
        }
    }
}

/// Too low an age could deny a merge that was seen, so the greatest by any clock of this node's shard counts.
fn greatest_age(env: &Env, start: &ClockReadings) -> Option<Micros> {
    env.clocks.latest(env.now).ages(start).max()
}

impl Work {
    /// The same work of a workflow, whose merge began when its shard's clocks gave these readings.
    pub fn begun_at(mut self, env: &Env, start: &ClockReadings) -> Work {
        let Some(age) = greatest_age(env, start) else { return self };
        let time = Time(env.now.0.saturating_sub(age));
        self.journalled_start = Some(Box::new(*start));
        for sub_request in &mut self.sub_requests {
            if let Exchange::Quorum(Quorum { start: start @ Start::Unknown, .. }) = &mut sub_request.exchange {
                *start = Start::At(time, Readings { is_journalled: true, ..Readings::default() });
            }
        }
        self
    }
}

impl Quorum {
    /// The same quorum, which has yet to be sent, as if it had been made at an `earlier` time.
    pub fn begun_at(mut self, earlier: Time) -> Quorum {
        if let Start::At(began, _) = &mut self.start {
            *began = earlier;
        }
        self
    }

    /// Notes the replicas' clocks, if a merge into a key that can go is about to be sent for the first time. A gateway that has
    /// too few readings checks the key first, which brings them.
    pub(super) fn read_clocks(&mut self, env: &Env, peers: &Peers) {
        let (Stage::Merge { .. }, Start::At(began, readings @ Readings { known: None, .. })) =
            (&self.stage, &mut self.start)
        else {
            return;
        };
        let Some(lifespan) = env.lifespans.of(self.table) else { return };
        let (replicas, span, mut known) = (env.replicas(self.shard), lifespan.shortest / SHARES_OF_THE_LIFETIME, 0u8);
        for (index, &node) in replicas.iter().enumerate() {
            if let Some(clock) = peers.clock_of(env, node, span) {
                readings.units[index] = (clock.0.saturating_sub(env.now.since(*began)) / UNIT) as u32;
                known |= 1 << index;
            }
        }
        let has_enough = known.count_ones() as usize > replicas.len() / 2
            || peers.coordinator(env, self.shard).is_some_and(|it| peers.clock_of(env, it, span).is_some());
        if has_enough || readings.is_journalled || self.merger.is_some() {
            readings.known = Some(known);
        } else {
            covered("key checked for its replicas' clocks");
            (self.merger, self.stage) = (Some(Merger::Ordinary), Stage::Check { waits_for_thaw: true });
        }
    }

    /// The age of the merge, given the replicas that have found its key gone. Of those, `last` has just answered, perhaps as a
    /// coordinator. A gateway has only one clock, so it needs one of theirs, and believes the greatest. A workflow has its shard's.
    /// It believes the replicas only if two agree, since a doubt costs it an operator.
    fn age(&self, env: &Env, peers: &Peers, last: NodeId, journalled: Option<&ClockReadings>) -> Option<Micros> {
        let Start::At(began, readings) = self.start else { return None };
        let (replicas, own) = (env.replicas(self.shard), env.config.node);
        let by_replica = |(index, &node): (usize, &NodeId)| {
            let has_answered = node == last || self.votes & 1 << index != 0;
            let counts = has_answered && readings.known? & 1 << index != 0 && (node != own || replicas.len() == 1);
            let clock = peers.clock_of(env, node, Micros::MAX).filter(|_| counts)?;
            let units = ((clock.0 / UNIT) as u32).wrapping_sub(readings.units[index]);
            // A clock that has gone back gives no age.
            (units <= i32::MAX as u32).then_some((Micros::from(units) + 1) * UNIT)
        };
        let by_replicas = replicas.iter().enumerate().filter_map(by_replica);
        let age = match journalled {
            Some(start) => greatest_age(env, start).max(Some(second_highest(by_replicas))),
            None => by_replicas.max(),
        };
        age.map(|age| age.max(env.now.since(began)))
    }

    /// The stage that the exchange was at before it turned to a read, or to the write-back of a seal, with its facts.
    fn main_stage(&self) -> (&Stage, &Facts) {
        match (&self.interrupted, &self.stage) {
            (Some(interrupted), _) => (&interrupted.stage, &interrupted.facts),
            (None, Stage::Sealed { before, .. }) => (&before.0, &before.1),
            (None, stage) => (stage, &self.facts),
        }
    }
}

impl Caller {
    /// The outcome of a sub-request that has found its key gone. If only the key's deciding group can tell, this adds a
    /// sub-request that asks it, and gives `Done`, which counts for nothing beside that one's outcome.
    pub(in crate::caller) fn judge_tombstone(&mut self, env: &mut Env, id: CorrelationId, from: NodeId) -> Outcome {
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        let quorum = match &rpc.work.sub_requests[id.sub_request as usize].exchange {
            Exchange::Quorum(quorum) if matches!(quorum.main_stage().0, Stage::Merge { .. }) => quorum,
            _ => return Outcome::Expired,
        };
        let lifespan = match (env.lifespans.of(quorum.table), quorum.start) {
            (None, _) | (_, Start::Irrelevant) => return Outcome::Expired,
            (_, Start::Unknown) => return Outcome::MaybeMerged,
            (Some(lifespan), Start::At(..)) => lifespan,
        };
        covered("merge overtaken by the end of its key");
        let age = quorum.age(env, &self.peers, from, rpc.work.journalled_start.as_deref());
        let is_young = age.is_some_and(|age| age < lifespan.shortest);
        let Some(role) = lifespan.erased_at else { return Outcome::after_expiry(is_young) };
        // A gateway reserves no place, so its key may have filled before the erasure.
        if quorum.merger == Some(Merger::Ordinary) && env.has_limit(quorum.table) {
            return Outcome::MaybeMerged;
        }
        let group = env.config.layout.group_of(role, &quorum.key);
        let (key, facts) = (quorum.key.clone(), quorum.main_stage().1.clone());
        let request = LeaderRequest::JudgeMerge { role, table: quorum.table, key, facts, is_young };
        // It has an index of its own, so that a coordinator's late outcome cannot pass for the group's.
        let question = CorrelationId::new(id.rpc, rpc.work.sub_requests.len() as u32);
        rpc.work.sub_requests.extend(Work::for_leaders(env, [(group, request)]).sub_requests);
        rpc.unfinished += 1;
        self.offer(env, question);
        Outcome::Done
    }
}

impl Outcome {
    /// The outcome of a merge whose key has expired. It `is_young` if it began less than a lifetime before it found that.
    pub(crate) fn after_expiry(is_young: bool) -> Outcome {
        if is_young { Outcome::Expired } else { Outcome::MaybeMerged }
    }
}
