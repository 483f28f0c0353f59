//! A workflow keeps its parameters `from now` for good, so a gateway gives none unless the replicas' clocks agree with it.
//! It ages their readings by its own clock, and so cannot tell that this has stood still. So the workflow's leader judges too.
//!
//! A gateway whose clock is behind would also take an expired token or an old webhook, so it judges those by the replicas' time.

use super::{Gateway, TICK, Task};
use crate::caller::Caller;
use crate::env::Env;
use crate::{Coroutine, Cx, MILLISECOND, Micros, NodeId, Reply, Request, RequestId, Run, Shard, Time, Trace};

/// The latest time that most replicas of some shard have given, if that is far ahead of this gateway's clock.
#[derive(Default)]
pub(super) struct ClusterTime {
    ahead: Option<Time>,
    review_at: Time,
}

impl Gateway {
    /// Refuses a request whose token or signature is too old by the replicas' clocks, while this gateway's is behind.
    #[inline]
    pub(super) fn check_age(&mut self, env: &mut Env, caller: &mut Caller, request: &Request) -> Result<(), Reply> {
        if request.authorization.is_none() && request.signature.is_none() {
            return Ok(());
        } else if env.now >= self.cluster_time.review_at {
            let layout = env.config.layout.clone();
            let ahead = layout.shards().filter_map(|shard| time_if_ahead(env, caller, shard)).max();
            self.cluster_time = ClusterTime { ahead, review_at: env.now + TICK };
        }
        let Some(time) = self.cluster_time.ahead else { return Ok(()) };
        match (self.route)(Cx::of_request(self.settings.clone(), time), request) {
            Err(reply) if reply.status == 401 => Err(reply),
            _ => Ok(()),
        }
    }
}

/// No reading is aged, so the result is a time that has passed, whatever this gateway's clock has done.
fn time_if_ahead(env: &mut Env, caller: &mut Caller, shard: Shard) -> Option<Time> {
    let latest = env.clocks.wall(env.now).0.saturating_add(env.config.tuning.clock_tolerance);
    let readings = env.replicas(shard).iter().filter_map(|&node| caller.peers.wall_clock(node));
    let mut ahead = Vec::from_iter(readings.map(|(_, wall)| wall).filter(|wall| wall.0 > latest));
    if !ahead.is_empty() {
        caller.peers.ping_the_silent(env, shard);
    }
    ahead.sort_unstable();
    ahead.into_iter().nth_back(env.replicas(shard).len() / 2)
}

impl Task {
    pub(super) fn note_what_was_supplied(&mut self, env: &mut Env, id: RequestId) {
        if let Some(supplied) = self.code.flow().and_then(Coroutine::supplied) {
            self.time = supplied.now.map(|now| now.unsigned_abs() * MILLISECOND);
            env.trace(|| Trace::Supplied { run: Run::Request(id), supplied });
        }
    }

    /// Whether it has a time with which no shard's majority has lately agreed. Fewer replicas prove nothing, since each
    /// shard may have one on this machine, with this clock.
    pub(super) fn has_an_unconfirmed_time(&self, env: &Env, caller: &Caller) -> bool {
        let Some(time) = self.time else { return false };
        !env.config.layout.shards().any(|shard| {
            let replicas = env.replicas(shard);
            replicas.iter().filter(|&&node| agrees(env, caller, node, time) == Some(true)).count() > replicas.len() / 2
        })
    }

    /// Makes later requests wait for new readings, since a leader may have found this one's time wrong.
    pub(super) fn doubt_its_time(&self, caller: &mut Caller) {
        if self.time.is_some() {
            caller.peers.forget_wall_clocks();
        }
    }

    /// Whether its time is unconfirmed because a clock differs, and not only because replicas are silent.
    pub(super) fn has_a_disputed_time(&self, env: &Env, caller: &Caller) -> bool {
        let mut replicas = env.config.layout.shards().flat_map(|shard| env.replicas(shard));
        let is_disputed = |time| replicas.any(|&node| agrees(env, caller, node, time) == Some(false));
        self.has_an_unconfirmed_time(env, caller) && self.time.is_some_and(is_disputed)
    }
}

/// Two shards, which change at every tick, so that the gateway comes to hear any that agrees with it.
pub(super) fn shards_to_ask(env: &Env) -> Vec<Shard> {
    let all = Vec::from_iter(env.config.layout.shards());
    let first = (env.now.0 / TICK * 2 % all.len() as u64) as usize;
    all.into_iter().cycle().skip(first).take(2).collect()
}

/// `None` unless the replica has spoken lately.
fn agrees(env: &Env, caller: &Caller, replica: NodeId, time: Micros) -> Option<bool> {
    let tolerance = env.config.tuning.clock_tolerance;
    let (at, wall) = caller.peers.wall_clock(replica).filter(|&(at, _)| env.now.since(at) < tolerance)?;
    Some((wall + env.now.since(at)).0.abs_diff(time) <= tolerance)
}

pub(super) fn wrong_clock() -> Reply {
    Reply::refused("This gateway's clock is over a minute from the cluster's. Nothing was stored; try another.")
}
