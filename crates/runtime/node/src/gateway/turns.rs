//! Pings shards in turn, so that a gateway which hears nothing sends no more in a large cluster than in a small one.

use crate::caller::Caller;
use crate::env::Env;
use crate::{MILLISECOND, Micros, Shard, Time};

/// So many shards are pinged in each turn.
const FEW: usize = 4;
/// Where there are more, each turn is twice as long as the last, between these limits.
const SHORTEST_TURN: Micros = 100 * MILLISECOND;
const LONGEST_TURN: Micros = 400 * MILLISECOND;

#[derive(Default)]
pub struct Turns {
    taken: usize,
    next_at: Time,
}

impl Turns {
    pub fn ping(&mut self, env: &mut Env, caller: &mut Caller, shards: &[Shard]) {
        if shards.len() <= FEW {
            shards.iter().for_each(|&shard| caller.peers.ping(env, shard));
        } else if env.now >= self.next_at {
            let first = (env.config.node as usize + FEW * self.taken) % shards.len();
            shards.iter().cycle().skip(first).take(FEW).for_each(|&shard| caller.peers.ping(env, shard));
            self.next_at = env.now + LONGEST_TURN.min(SHORTEST_TURN << self.taken.min(8));
            self.taken += 1;
        }
    }
}
