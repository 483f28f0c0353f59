//! Which requests win in a standing queue.
//!
//! A request draws its rank at the first queue that it meets, and keeps it for its later steps. The rank depends on the key
//! that it asks for there, and on the wall clock, as DAGOR's depends on the user and the hour. So requests about one key win or
//! lose together at every gateway, and one that needs another to have run need not win twice.
//!
//! A busy key would get all of a window or nothing in that way, so its requests are ranked by their ids. So is work that
//! meets a queue which was not there when it began. So is everything until some request has waited at a threshold: a program
//! whose requests never wait for each other would only lose by it. See `journal/bugs/92-surge-starves-some-requests.md`.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::debts::{Account, EXPENSIVE, class_of};
use super::work::{SubRequest, key_hash};
use super::{Caller, Work};
use crate::env::Env;
use crate::{Micros, RequestId, SECOND, Time};

/// One of 16. A lower rank is better.
pub type Rank = u8;

/// A key keeps a rank for this long. That is about a wait in a queue and the pause after a refusal, so a retry draws again.
const PERIOD: Micros = 2 * SECOND;

/// Ids are spread evenly over the ranks, by Fibonacci hashing.
fn rank_of_id(request: RequestId) -> Rank {
    (request.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 60) as Rank
}

/// Each key's periods begin at a time of their own, so that the winners do not all change at once.
fn rank_of_key(hash: u64, wall: Time) -> Rank {
    (xxh3_64_with_seed(&hash.to_le_bytes(), (wall.0 + hash % PERIOD) / PERIOD) >> 60) as Rank
}

/// The account that counts a key's waits for [a turn in another window](super::shedding). Those cost it no place in its own.
pub(super) fn account_for_turns(account: Account) -> Account {
    !account
}

impl Work {
    pub(super) fn rank_for(&self, request: RequestId) -> usize {
        self.rank.unwrap_or_else(|| rank_of_id(request)).into()
    }
}

impl Caller {
    /// Draws the rank of a request that is about to wait for this key.
    pub(super) fn draw_rank(&self, env: &Env, request: RequestId, account: Account) -> Rank {
        let is_busy = |account| self.debts.of(account).owed >= EXPENSIVE - 1;
        if !self.has_had_a_waiter || is_busy(account) || is_busy(account_for_turns(account)) {
            return rank_of_id(request);
        }
        rank_of_key(key_hash(account), env.clocks.wall(env.now))
    }

    /// Draws a request's rank if this work is about to meet a queue.
    #[inline]
    pub fn draw_rank_if_queued(&mut self, env: &Env, request: RequestId, work: &Work) -> Option<Rank> {
        if self.windows.backlogged.is_empty() {
            return None;
        }
        let must_wait = |it: &&SubRequest| {
            !self.windows.of(it.target).admits(class_of(1, self.debts.of(it.account).owed))
                || self.window_to_pass(env, it.target, request).is_some()
        };
        let account = work.sub_requests.iter().find(must_wait)?.account;
        Some(self.draw_rank(env, request, account))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    /// How many of 1,600 keys have the same rank after so many milliseconds.
    fn unchanged_after(milliseconds: Micros) -> usize {
        let hashes = (0..1600u64).map(|key| xxh3_64_with_seed(&key.to_le_bytes(), 0));
        hashes.filter(|&it| rank_of_key(it, Time(0)) == rank_of_key(it, Time(milliseconds * MILLISECOND))).count()
    }

    #[test]
    fn keys_change_their_ranks_one_by_one_and_all_have_drawn_again_after_two_seconds() {
        assert!(unchanged_after(100) > 1450);
        assert!((750..950).contains(&unchanged_after(1000)));
        assert!((60..140).contains(&unchanged_after(2000)));
    }
}
