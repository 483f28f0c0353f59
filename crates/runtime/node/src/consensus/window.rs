//! How much a leader sends to a follower that has yet to acknowledge it.
//!
//! raft-rs counts messages, and sends a whole window at once to a follower that is behind. That must fit in the link's queue,
//! since a lost append costs the follower two more syncs. But such a window is too little for each sync of a slow disk, so
//! every tick adds some messages to it, up to a limit in bytes.

use raft::{Progress, ProgressState};

use super::Group;
use crate::env::Env;
use crate::{Incarnation, Tuning};

pub const MESSAGES_IN_FLIGHT: usize = 64;
const MORE_MESSAGES_PER_TICK: usize = 16;
/// Less than this waits for room in the window.
const LEAST_BACKLOG: u64 = 64 << 10;
/// For all of a shard's groups. A follower ignores the network once it has 32 MiB to sync.
const MOST_BYTES_IN_FLIGHT: usize = 24 << 20;

/// A window of these is 4 MiB by default, which is half of what the host queues for a link.
pub fn message_bytes(tuning: &Tuning) -> u64 {
    tuning.chunk_bytes as u64 / 4
}

impl Group {
    /// Sends more to each follower that has lately been heard, and that only the count of messages holds back.
    pub(super) fn extend_windows(&mut self, env: &Env) {
        let (limit, entry) = (env.share(MOST_BYTES_IN_FLIGHT) as u64, self.raft.store().mean_entry_size() as u64);
        let raft = &mut self.raft.raft;
        let end = raft.raft_log.last_index() + 1;
        let is_held_back = |peer: &Progress| {
            peer.state == ProgressState::Replicate
                && peer.ins.full()
                && end.saturating_sub(peer.next_idx) * entry >= LEAST_BACKLOG
                && peer.next_idx.saturating_sub(peer.matched + 1) * entry < limit
        };
        let is_heard = |id| env.clocks.reachable(env.now).0[Incarnation(id).replica_index()].is_some();
        let followers = raft.prs().iter().filter(|&(&id, peer)| is_held_back(peer) && is_heard(id));
        let mut followers = Vec::from_iter(followers.map(|(&id, _)| id));
        followers.sort_unstable();
        for id in followers {
            for _ in 0..MORE_MESSAGES_PER_TICK {
                let Some(peer) = raft.mut_prs().get_mut(id).filter(|peer| is_held_back(peer)) else { break };
                // Raft does the same for each response to a heartbeat.
                peer.ins.free_first_one();
                raft.send_append(id);
            }
        }
    }
}
