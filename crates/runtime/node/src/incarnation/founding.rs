//! When a shard needs an operator to found it, and how its replicas are stopped before that.
//!
//! Each Raft group goes on from the log that is furthest on, and replicas that run may commit more while the logs are
//! being compared. So the operator's command only gives the founder an *intent*. It asks its peers to end their
//! incarnations, and founds the shard once each has said that it did, and where its logs then ended. A replica that has
//! stopped is one that waits like any other, so nothing has to be undone if the founder gives up or dies.

use std::cmp::Reverse;

use super::heartbeat::has_logs;
use super::{GroupProgress, Lifecycle, checkpoint_if_refounded, note_hold};
use crate::env::Env;
use crate::sim_hooks::{Bug, planted};
use crate::storage::{Disk, Stage};
use crate::wire::LogEnd;
use crate::{FoundingKind, Incarnation, NodeId, Term, Time};

impl Lifecycle {
    /// Whether the shard can go on only if an operator founds it, and this is the replica to do it. That is one to
    /// which the latest stand-ins have handed over, so that the volumes which they replaced can be vetted. Among those, it
    /// is the one whose log of the first Raft group is furthest on, as in an election.
    pub fn needs_founding(&self, now: Time, groups: &GroupProgress) -> bool {
        let has_data = self.own() != Incarnation::NONE;
        let rank =
            (self.identity.stand_ins, groups.log_ends[0], self.is_serving(), has_data, Reverse(self.replica_index));
        let ranks_lower = |&(replica_index, _): &(usize, _)| {
            let heard = &self.heard[replica_index];
            let has_data = heard.incarnations[replica_index] != Incarnation::NONE;
            (heard.heartbeat.stand_ins, heard.heartbeat.log_ends[0], heard.serving, has_data, Reverse(replica_index))
                < rank
        };
        self.is_stalled(now, groups) && self.peers.iter().all(ranks_lower)
    }

    /// The replicas whose partial copy of some group a founding would overwrite, with a log or a longer copy. The two cannot
    /// be joined, and the partial copy may be the newer.
    pub fn overwritten_copies(&self, env: &Env, own: &GroupProgress) -> Vec<NodeId> {
        let peers = self.peers.iter().map(|&(index, node)| (index, node, &self.heard[index].heartbeat.log_ends));
        let all = Vec::from_iter([(self.replica_index, env.config.node, &own.log_ends)].into_iter().chain(peers));
        let rank = |at: usize, group: usize| (all[at].2[group], at == 0, Reverse(all[at].0));
        let is_overwritten = |at: usize, group: usize| {
            matches!(all[at].2[group], (Term(0), 1..)) && (0..all.len()).any(|it| rank(it, group) > rank(at, group))
        };
        let losers = (0..all.len()).filter(|&at| (0..env.groups).any(|group| is_overwritten(at, group)));
        losers.map(|at| all[at].1).collect()
    }

    /// Whether every replica is there, in one history, and one of them waits for a majority that is not caught up.
    fn is_stalled(&self, now: Time, groups: &GroupProgress) -> bool {
        let is_invited = |replica_index: usize| {
            self.is_serving()
                && self.identity.incarnations[replica_index].is_vacant()
                && has_logs(&self.heard[replica_index].heartbeat.log_ends, self.delegated_to(replica_index))
        };
        let is_stuck = |replica_index: usize| self.heard[replica_index].offer.is_some() && !is_invited(replica_index);
        !self.is_on_probation()
            && self.peers.iter().all(|&(replica_index, _)| self.knows_this_replica(now, replica_index))
            && (self.is_waiting() || self.peers.iter().any(|&(replica_index, _)| is_stuck(replica_index)))
            && !self.sees_a_majority_caught_up(now, groups)
            && self.all_have_one_history(groups)
    }

    fn sees_a_majority_caught_up(&self, now: Time, groups: &GroupProgress) -> bool {
        self.is_majority(self.peers_caught_up(now) + usize::from(self.is_caught_up(groups)))
    }

    /// Begins to ask the peers to stop. A repeated command keeps the nonce, so that slow peers can still echo it.
    pub fn intend_to_found(&mut self, env: &mut Env, kind: FoundingKind) {
        self.intent.get_or_insert(env.random());
        // A restore that has yet to be resumed is still reconciled as a whole.
        let is_restoring = env.held.is_some() && self.identity.founding.kind == FoundingKind::Restore;
        self.intended_kind = if is_restoring { FoundingKind::Restore } else { kind };
        self.heartbeat_at = env.now;
    }

    /// Drops the intent to found the shard, if that is no longer what the operator saw.
    pub fn review_intent(&mut self, now: Time, groups: impl FnOnce() -> GroupProgress) {
        if self.intent.is_some() && !self.is_stalled(now, &groups()) {
            self.intent = None;
        }
    }

    /// Whether this replica intends to found the shard, and every peer has stopped for that.
    pub fn may_found(&self) -> bool {
        let has_stopped = |&(replica_index, _): &(usize, _)| {
            let heard = &self.heard[replica_index];
            heard.offer.is_some() && heard.heartbeat.stopped_for == self.intent
        };
        self.intent.is_some() && self.peers.iter().all(has_stopped)
    }

    /// Obeys a peer whose last heartbeat asks this replica to stop. Returns true if that ends its incarnation.
    ///
    /// A late request is one for another incarnation, or comes to a shard that has since recovered by itself. A replica
    /// that obeys drops its own intent, so no two can found the shard from the same logs. It also draws a new offer, so
    /// that no late heartbeat can admit it into the history that is about to end.
    pub fn stop_if_asked(&mut self, env: &mut Env, disk: &mut Disk, peer: usize, groups: &GroupProgress) -> bool {
        let asked = self.heard[peer].heartbeat.asks_to_stop;
        if asked.is_none() || !self.knows_this_replica(env.now, peer) || self.sees_a_majority_caught_up(env.now, groups)
        {
            return false;
        }
        (self.heard[peer].obeyed, self.intent, self.heartbeat_at) = (asked, None, env.now);
        let (offer, is_repeated) = (self.offer(), std::mem::replace(&mut self.last_obeyed, asked) == asked);
        match offer {
            None => self.stop(env, disk),
            Some(_) if is_repeated => {}
            Some(offer) => self.offer_after(env, offer),
        }
        offer.is_none()
    }

    /// Whether a peer is about to found the shard from what this replica has now.
    pub(super) fn is_asked_to_stop(&self, now: Time) -> bool {
        let asks = |peer: usize| !self.is_silent(now, peer) && self.heard[peer].heartbeat.asks_to_stop.is_some();
        self.peers.iter().any(|peer| asks(peer.0))
    }

    /// Makes this replica the only one of its shard that counts. The others' incarnations and offers are superseded,
    /// and each group in which one of them has a later log is delegated to it.
    pub fn found(&mut self, env: &mut Env, disk: &mut Disk, own: &GroupProgress) {
        let delegated = std::array::from_fn(|group| self.furthest_log(group).filter(|it| it.1 > own.log_ends[group]));
        let founding = self.new_founding(env.now);
        note_hold(env, disk, &founding, founding.kind != FoundingKind::New);
        if self.is_waiting() {
            self.begin(env, disk, founding);
        }
        checkpoint_if_refounded(disk, &self.identity, &founding);
        self.identity.founding = founding;
        self.identity.delegated = if planted(Bug::FounderDoesNotDelegate) { Default::default() } else { delegated };
        for &(replica_index, _) in &self.peers {
            let latest =
                self.identity.incarnations[replica_index].max(self.heard[replica_index].offer.unwrap_or_default());
            self.identity.incarnations[replica_index] =
                Incarnation::vacant(self.epoch_after(env, latest), replica_index);
        }
        (self.identity.predecessor, self.identity.is_unvetted) = (None, false);
        self.identity.filled_in = self.own();
        (self.identity.stage, self.heard) = (Stage::CaughtUp, Default::default());
        self.publish(env, disk);
    }

    /// The peer whose log of a group is furthest on, and where that ends.
    fn furthest_log(&self, group: usize) -> Option<(u8, LogEnd)> {
        let logs = self.peers.iter().map(|peer| (peer.0 as u8, self.heard[peer.0].heartbeat.log_ends[group]));
        logs.max_by_key(|&(replica_index, end)| (end, Reverse(replica_index)))
    }
}
