//! The keys that a gateway is to reopen, because it has told a client that their seals gave up.
//!
//! Such a key may be frozen, and the workflow's own shard may be unable to reach it for long. So the gateway sends the same
//! probe and the same reopening, until a majority has that. It learns of the fence with the answer, and so only once the
//! giving up is committed. Nothing here is stored: the leader reopens the key too, as does each gateway that is asked again.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use crate::caller::{Caller, Owner, RpcId, Work};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::Decider;
use crate::{AnswerAndReopen, Fence, FencingToken, GroupId, Reply, Shard, TableKind};

/// How many reopenings are under way at one shard. The rest wait, so that they leave its window to clients.
const AT_ONCE: usize = 8;
/// What a reopening takes up beside its key.
const OVERHEAD: usize = 200;

#[derive(Default)]
pub struct Reopenings {
    shards: BTreeMap<Shard, Backlog>,
    under_way: BTreeMap<RpcId, (Shard, Id)>,
    /// All that are waiting or under way, so that repeats of one request add nothing.
    known: BTreeSet<Id>,
    waiting_bytes: usize,
}

/// The shard that chose a token, and that token.
type Id = (Shard, FencingToken);

#[derive(Default)]
struct Backlog {
    under_way: usize,
    waiting: VecDeque<Reopening>,
}

struct Reopening {
    fence: Fence,
    decider: Decider,
    doubted_below: FencingToken,
}

impl Reopenings {
    /// Takes on the fences that have just come with an answer, and returns that.
    pub fn take_on(&mut self, env: &mut Env, caller: &mut Caller, answer: AnswerAndReopen) -> Reply {
        let AnswerAndReopen { reply, fences, decider, doubted_below } = answer;
        for fence in fences {
            if is_well_formed(env, decider, &fence) && self.known.insert((decider, fence.token)) {
                covered("gateway reopens a key");
                let shard = env.shard_of(fence.table, &fence.key);
                let decider = Decider { shard: decider, incarnations: caller.peers.incarnations(env, decider) };
                let reopening = Reopening { fence, decider, doubted_below };
                self.waiting_bytes += reopening.bytes();
                self.shards.entry(shard).or_default().waiting.push_back(reopening);
                self.begin_next(env, caller, shard);
            }
        }
        while self.waiting_bytes > env.config.tuning.flow_bytes / 16 {
            self.forget_oldest();
        }
        reply
    }

    pub fn finish(&mut self, env: &mut Env, caller: &mut Caller, rpc: RpcId) {
        let Some((shard, id)) = self.under_way.remove(&rpc) else { return };
        self.known.remove(&id);
        self.shards.entry(shard).or_default().under_way -= 1;
        self.begin_next(env, caller, shard);
    }

    fn begin_next(&mut self, env: &mut Env, caller: &mut Caller, shard: Shard) {
        let backlog = self.shards.entry(shard).or_default();
        let Some(reopening) = backlog.waiting.pop_front_if(|_| backlog.under_way < AT_ONCE) else { return };
        backlog.under_way += 1;
        self.waiting_bytes -= reopening.bytes();
        let (id, Reopening { fence, decider, doubted_below }) = (reopening.id(), reopening);
        let work = Work::reopen_for(env, decider, fence, doubted_below);
        self.under_way.insert(caller.begin(env, Owner::Reopening, work), (shard, id));
    }

    fn forget_oldest(&mut self) {
        let longest = self.shards.values_mut().max_by_key(|backlog| backlog.waiting.len());
        let oldest = longest.and_then(|backlog| backlog.waiting.pop_front()).expect("only those that wait are counted");
        self.waiting_bytes -= oldest.bytes();
        self.known.remove(&oldest.id());
    }
}

impl Reopening {
    fn id(&self) -> Id {
        (self.decider.shard, self.fence.token)
    }

    fn bytes(&self) -> usize {
        OVERHEAD + self.fence.key.len()
    }
}

fn is_well_formed(env: &Env, shard: Shard, fence: &Fence) -> bool {
    env.config.layout.has(GroupId { shard, index: 0 })
        && env.table(fence.table).is_some_and(|table| matches!(table.kind, TableKind::Lattice { .. }))
        && (1..u64::MAX / 2).contains(&fence.token.0)
}
