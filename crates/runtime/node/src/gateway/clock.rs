//! A workflow keeps its parameters `from now` for good, so a gateway gives none unless the replicas' clocks agree with it.

use super::Task;
use crate::caller::Caller;
use crate::env::Env;
use crate::{Coroutine, MILLISECOND, Reply, RequestId, Run, Trace};

impl Task {
    pub(super) fn note_what_was_supplied(&mut self, env: &mut Env, id: RequestId) {
        if let Some(supplied) = self.code.flow().and_then(Coroutine::supplied) {
            self.time = supplied.now.map(|now| now.unsigned_abs() * MILLISECOND);
            env.trace(|| Trace::Supplied { run: Run::Request(id), supplied });
        }
    }

    /// Whether most of the replicas that have spoken lately are far from its time. If so, more of them are asked, since the
    /// only one may have been the one that is wrong.
    pub(super) fn has_a_doubtful_time(&self, env: &mut Env, caller: &mut Caller) -> bool {
        let Some(time) = self.time else { return false };
        let tolerance = env.config.tuning.clock_tolerance;
        let recent = caller.peers.wall_clocks().filter(|&(at, _)| env.now.since(at) < tolerance);
        let is_far = recent.map(|(at, wall)| (wall + env.now.since(at)).0.abs_diff(time) > tolerance);
        let is_doubtful = is_far.map(|is_far| if is_far { 1 } else { -1 }).sum::<i32>() > 0;
        if is_doubtful {
            Vec::from_iter(env.config.layout.shards().take(2)).into_iter().for_each(|it| caller.peers.ping(env, it));
        }
        is_doubtful
    }
}

pub(super) fn wrong_clock() -> Reply {
    Reply::refused("This gateway's clock is over a minute from the cluster's. Nothing was stored; try another.")
}
