//! Keeps a replica's timers going while its host's clock has stopped.
//!
//! A clock that runs never gives the same microsecond for long. If the host's does while those of two peers advance by seconds,
//! the node's time goes on at a fraction of their rate. The stopped clock is then only a slow one: it is still reported,
//! and still counts as the shard's one wrong clock. One wrong peer cannot move a right clock.

use super::{MAX_REPLICAS, second_highest};
use crate::{MILLISECOND, Micros, SECOND, Time};

/// How far two peers' clocks must advance before the host's counts as stopped.
const STOPPED_AFTER: Micros = 2 * SECOND;
/// The most that counts in one iteration, all of whose inputs are given the same time by any host.
const LONGEST_STEP: Micros = 250 * MILLISECOND;
/// The node's time is this many times slower than the peers', which keeps [`super::Clocks::is_slow`] true.
const SLOWDOWN: Micros = 8;
/// What the host's clock advances at once beyond this is taken off the offset. So one that is put right is not left ahead.
const LEAP: Micros = SECOND;

#[derive(Default)]
pub struct Standstill {
    host_time: Time,
    peers: [Peer; MAX_REPLICAS],
    /// How far the node's time is ahead of its host's.
    offset: Micros,
    /// The part of the offset that is from earlier standstills.
    earlier_offset: Micros,
}

#[derive(Clone, Copy, Default)]
struct Peer {
    /// The host's time at the peer's last reading.
    heard_at: Time,
    /// How far the host's clock had advanced while the peer was unheard. A backlog of readings may make that up at once.
    silence: Micros,
    /// How much further the peer's clock has advanced: in this iteration, and since the host's last did.
    step: Micros,
    total: Micros,
}

impl Standstill {
    pub fn offset(&self) -> Micros {
        self.offset
    }

    pub fn handle_host_time(&mut self, host_time: Time) {
        let advance = host_time.since(std::mem::replace(&mut self.host_time, host_time));
        if advance > 0 {
            self.offset = self.offset.saturating_sub(advance.saturating_sub(LEAP));
            self.earlier_offset = self.offset;
            self.peers.iter_mut().for_each(|peer| (peer.step, peer.total) = (0, 0));
        }
    }

    /// Notes that a peer's reading is so much later than its last.
    pub(super) fn handle_advance(&mut self, replica_index: usize, advance: Micros) {
        let peer = &mut self.peers[replica_index];
        let heard_at = std::mem::replace(&mut peer.heard_at, self.host_time);
        if ![Time::MIN, self.host_time].contains(&heard_at) {
            peer.silence = self.host_time.since(heard_at);
        }
        peer.step = peer.step.saturating_add(advance.saturating_sub(peer.silence)).min(LONGEST_STEP);
        peer.silence = peer.silence.saturating_sub(advance);
    }

    pub(super) fn end_iteration(&mut self) {
        self.peers.iter_mut().for_each(|peer| peer.total += std::mem::take(&mut peer.step));
        let stopped_for = second_highest(self.peers.iter().map(|peer| peer.total));
        self.offset = self.earlier_offset + stopped_for.saturating_sub(STOPPED_AFTER) / SLOWDOWN;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The offset after some iterations, in each of which the host's clock and those of so many peers advance by so much.
    fn offset_after(peers: usize, iterations: impl IntoIterator<Item = (Micros, Micros)>) -> Micros {
        let (mut standstill, mut host_time) = (Standstill::default(), Time(SECOND));
        for (own, theirs) in iterations {
            host_time += own;
            standstill.handle_host_time(host_time);
            (1..=peers).for_each(|peer| standstill.handle_advance(peer, theirs));
            standstill.end_iteration();
        }
        standstill.offset()
    }

    #[test]
    fn a_stopped_clock_goes_on_slowly_and_keeps_its_gain_until_it_is_put_right() {
        let stopped = [(0, SECOND / 10); 100];
        assert_eq!(offset_after(2, stopped), SECOND);
        assert_eq!(offset_after(2, stopped.into_iter().chain([(SECOND, SECOND)]).chain(stopped)), 2 * SECOND);
        assert_eq!(offset_after(2, stopped.into_iter().chain([(10 * SECOND, 0)])), 0);
    }

    #[test]
    fn neither_a_fast_peer_nor_a_backlog_moves_a_clock_that_runs() {
        assert_eq!(offset_after(2, [(1, 3600 * SECOND); 100]), 0);
        assert_eq!(offset_after(1, [(0, 3600 * SECOND); 100]), 0);
        assert_eq!(offset_after(2, [(0, 0), (10 * SECOND, 0)].into_iter().chain([(0, SECOND / 10); 100])), 0);
    }
}
