//! Which requests a gateway drops when they take too much memory.

use std::collections::BinaryHeap;

use super::refusals::overloaded;
use super::{Gateway, TASK_BYTES, Task};
use crate::caller::Caller;
use crate::env::{Env, HashMap};
use crate::flow_control::Holder;
use crate::sim_hooks::covered;
use crate::{RequestId, SECOND, Time};

impl Gateway {
    /// Makes room in memory, by dropping the requests of the key that holds the most, weighted by the seconds for which
    /// each has waited. So neither repeats of one request nor the requests for a shard that is down keep others out.
    /// Among equals the newest goes, since the others are nearer their end. An eighth is freed at once, because this
    /// looks at every request. The last is always kept, or one that is large could never be served.
    pub(super) fn evict(&mut self, env: &mut Env, caller: &mut Caller) {
        let mut oldest_first = Vec::from_iter(self.tasks.iter().map(|(&id, (_, task))| (task.arrived, id, &**task)));
        oldest_first.sort_unstable_by_key(|&(arrived, id, _)| (arrived, id));
        // The stage with more requests goes first, or those that wait would push out the few that a shard is working on.
        let mut stages = [0; 3];
        oldest_first.iter().for_each(|(.., task)| stages[task.stage(caller) as usize] += 1);
        // A request is blamed for what its key will still hold when its turn comes, and so not for later requests. That
        // is counted in whole tasks, or the few bytes that a flow gains on its way would make it the first to go.
        let mut shares: HashMap<_, u64> = env.new_map();
        let blame = |(arrived, id, task): (Time, RequestId, &Task)| {
            let share = shares.entry(task.account).or_default();
            *share += (task.memory / TASK_BYTES) as u64;
            let weight = (1 + env.now.since(arrived) / SECOND) * stages[task.stage(caller) as usize];
            ((*share * weight, arrived), id)
        };
        let mut worst: BinaryHeap<_> = oldest_first.into_iter().map(blame).collect();
        let room = env.memory.allowance(Holder::Requests) / 8 * 7;
        while env.memory.held(Holder::Requests) > room
            && let Some((_, id)) = worst.pop().filter(|_| self.tasks.len() > 1)
        {
            covered("request dropped for memory");
            self.tasks.remove(&id).into_iter().for_each(|(_, task)| task.give_up(env, caller, id, overloaded));
        }
    }
}
