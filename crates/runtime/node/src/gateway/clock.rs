//! A workflow keeps its parameters `from now` for good, so a gateway gives none unless the replicas' clocks agree with it.

use super::Task;
use crate::caller::Caller;
use crate::env::Env;
use crate::{Coroutine, MILLISECOND, Micros, NodeId, Reply, RequestId, Run, Trace};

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

    /// Whether that is so because a clock differs, and not only because replicas are silent.
    pub(super) fn has_a_disputed_time(&self, env: &Env, caller: &Caller) -> bool {
        let mut replicas = env.config.layout.shards().flat_map(|shard| env.replicas(shard));
        let is_disputed = |time| replicas.any(|&node| agrees(env, caller, node, time) == Some(false));
        self.has_an_unconfirmed_time(env, caller) && self.time.is_some_and(is_disputed)
    }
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
