//! Which connection is closed when buffers or connections run short.
//!
//! Behind a balancer, or on loopback, all clients share one address, so a connection is judged only by what it does.
//!
//! - Memory is taken from whoever has the largest product of bytes and time held. Size alone would cut one honest
//!   upload among many small stalled ones, and age alone would cut a slow client that costs next to nothing. Each
//!   transfer has an age of its own, and a client that only waits for an answer has none, so it is never chosen.
//! - A connection is evicted from the most numerous [`Activity`], oldest first, as fair queueing drops from the longest
//!   queue. A flood must be most of the connections to be a flood, so it displaces only its own kind. Room for a
//!   session of TLS or HTTP/2 is made in the same way, among the connections that have one.

use becalm_node::{MILLISECOND, Micros, Time};
use slab::Slab;

use super::connection::{Activity, Connection};

/// A search takes a look at every connection, so its result is used for this long.
pub const SEARCH_EVERY: Micros = 10 * MILLISECOND;

#[derive(Default)]
pub struct Eviction {
    for_memory: Vec<Candidate>,
    /// When `for_memory` is out of date.
    next_memory_search: Time,
    pub for_connections: IdleSearch,
    pub for_sessions: IdleSearch,
}

#[derive(Default)]
pub struct IdleSearch {
    found: Vec<Candidate>,
    /// Before this, the search is not repeated.
    pub next_search: Time,
}

/// A connection that was among the worst at the last search. It is spared if it has moved on.
#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Candidate {
    blame: u64,
    connection_id: usize,
    /// Since when it has been idle, if that is what it was chosen for.
    since: Time,
}

impl Eviction {
    /// The id of the connection to close for its memory; `None` only if none holds any.
    pub fn candidate_for_memory(&mut self, now: Time, connections: &Slab<Connection>) -> Option<usize> {
        // Blame only grows while the memory is kept, so a connection with less has let some go, and is judged anew.
        let is_unchanged = |it: &Candidate, connection: &Connection| connection.blame(now) >= it.blame;
        let remembered = take_worst(&mut self.for_memory, connections, is_unchanged);
        remembered.filter(|_| now < self.next_memory_search).or_else(|| {
            let judge = |(connection_id, connection): (usize, &Connection)| Candidate {
                blame: connection.blame(now),
                connection_id,
                since: now,
            };
            self.for_memory = shortlist(connections.iter().map(judge).collect());
            self.next_memory_search = now + SEARCH_EVERY;
            take_worst(&mut self.for_memory, connections, is_unchanged)
        })
    }

    /// Who was the worst in one shortage says nothing of the next.
    pub fn forget(&mut self) {
        (self.for_memory, self.for_connections.found, self.for_sessions.found) = Default::default();
    }
}

impl IdleSearch {
    /// The id of the connection to close for a newcomer, if any of those that `may_go` is idle.
    pub fn candidate(
        &mut self,
        now: Time,
        connections: &Slab<Connection>,
        may_go: impl Fn(&Connection) -> bool,
    ) -> Option<usize> {
        let is_unchanged = |it: &Candidate, connection: &Connection| {
            connection.idle_since(now) == Some(it.since) && may_go(connection)
        };
        take_worst(&mut self.found, connections, is_unchanged).or_else(|| {
            if now < self.next_search {
                return None;
            }
            self.found = shortlist(rank_idle(now, connections.iter().filter(|(_, connection)| may_go(connection))));
            self.next_search = now + SEARCH_EVERY;
            take_worst(&mut self.found, connections, is_unchanged)
        })
    }
}

/// The blame for having held so many bytes `since`.
pub fn blame(now: Time, since: Time, bytes: usize) -> u64 {
    (now.since(since) + MILLISECOND).saturating_mul(bytes as u64)
}

/// Each is blamed for how many of its activity would be left when its turn came.
fn rank_idle<'a>(now: Time, connections: impl Iterator<Item = (usize, &'a Connection)>) -> Vec<Candidate> {
    let (mut crowds, mut idle) = ([0; Activity::COUNT], Vec::new());
    for (connection_id, connection) in connections {
        let activity = connection.activity() as usize;
        crowds[activity] += 1;
        idle.extend(connection.idle_since(now).map(|since| (since, connection_id, activity)));
    }
    idle.sort_unstable();
    let blame = |(since, connection_id, activity): (Time, usize, usize)| {
        crowds[activity] -= 1;
        Candidate { blame: crowds[activity] + 1, connection_id, since }
    };
    idle.into_iter().map(blame).collect()
}

/// The worst last. Those with under half its blame wait for a later search, by when there may be worse ones.
fn shortlist(mut candidates: Vec<Candidate>) -> Vec<Candidate> {
    let worst = candidates.iter().map(|candidate| candidate.blame).max().unwrap_or(0);
    candidates.retain(|candidate| candidate.blame > worst / 2);
    candidates.sort_unstable();
    candidates
}

fn take_worst(
    candidates: &mut Vec<Candidate>,
    connections: &Slab<Connection>,
    is_unchanged: impl Fn(&Candidate, &Connection) -> bool,
) -> Option<usize> {
    let unchanged =
        |it: &Candidate| connections.get(it.connection_id).is_some_and(|connection| is_unchanged(it, connection));
    std::iter::from_fn(|| candidates.pop()).find(unchanged).map(|candidate| candidate.connection_id)
}
