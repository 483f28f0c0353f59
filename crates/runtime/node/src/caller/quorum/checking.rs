//! The check for room that comes before every merge under a limit.
//!
//! One replica cannot tell whether a key is full, since it may have missed any number of facts, and a fact that it has
//! stored can no longer be refused. But every fact that has been acknowledged or read is at one replica of any majority.
//! So facts are sent only once the union of a majority's facts is known to have room for them.
//!
//! The sum of the replicas' counts is an upper bound on that union, and for a key that is far from its limit nothing more
//! is needed. Otherwise the key is [read](super::rereading), and its [overlap](crate::caller::overlaps) tightens the bound
//! for later checks. `verify/models/limit.rs` has this rule.

use super::{Quorum, Stage};
use crate::caller::overlaps::{Overlap, Overlaps};
use crate::caller::{Merger, Peers, SubRequestStatus};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, Count, MAX_REPLICAS};
use crate::{Outcome, Reserved, TableKind, Time};

#[derive(Clone, Default)]
pub struct Tally {
    /// What each replica that has voted has, by replica index.
    pub counts: [Count; MAX_REPLICAS],
    /// What was known before any of these counts was asked for. An earlier count could lack some of the overlap.
    overlap: Option<Box<Overlap>>,
    /// The replicas of that overlap, for as long as it is worth waiting for their counts.
    pub awaited: u8,
}

/// Whether the counts of a majority, whose sum has at least so many `repeats`, show that a key has room. Of the replicas that
/// have given `votes`, those that are `flagged` have no room, and have sent no count.
pub(super) fn leave_room(
    counts: &[Count; MAX_REPLICAS],
    [votes, flagged]: [u8; 2],
    repeats: usize,
    limit: usize,
) -> bool {
    let Some(new) = counts_of(counts, votes & !flagged).map(|it| it.new as usize).min() else { return false };
    let most = match planted(Bug::CheckTrustsTheGreatestCount) {
        true => counts_of(counts, votes).map(|it| it.facts as usize).max().unwrap_or_default(),
        false => sum_of(counts, votes).saturating_sub(repeats),
    };
    // Paths that some replica has are in the key already, and a better value takes no room.
    new == 0 || flagged == 0 && most + new <= limit
}

fn counts_of(counts: &[Count; MAX_REPLICAS], replica_mask: u8) -> impl Iterator<Item = &Count> {
    counts.iter().enumerate().filter(move |it| replica_mask & 1 << it.0 != 0).map(|it| it.1)
}

fn sum_of(counts: &[Count; MAX_REPLICAS], replica_mask: u8) -> usize {
    counts_of(counts, replica_mask).map(|it| it.facts as usize).sum()
}

impl Quorum {
    pub fn is_checking(&self) -> bool {
        matches!(self.stage, Stage::Check { .. })
    }

    /// Begins a check, and returns the replicas to ask.
    pub(super) fn begin_check(&mut self, env: &mut Env, peers: &mut Peers, correlation_id: CorrelationId) -> u8 {
        let overlap = peers.overlaps.get(env, self.table, &self.key);
        self.tally.overlap = overlap.filter(|it| it.replicas & !peers.present(env, self.shard, Time::MIN) == 0);
        self.tally.awaited = self.tally.overlap.as_ref().map_or(0, |it| it.replicas);
        match self.tally.awaited {
            // A workflow's merge leaves out the replicas that have not answered its check.
            _ if self.merger.is_none() => u8::MAX,
            // To ask only a majority saves messages where they are many. Where they are few, it could only cost time.
            0 => Some(peers.readers(env, self.shard, correlation_id.rpc as usize))
                .filter(|&readers| {
                    peers.are_heard_within(env, self.shard, readers, env.witnesses.hedge_delay(self.shard))
                })
                .unwrap_or(u8::MAX),
            awaited => awaited,
        }
    }

    /// Acts on the replies of a majority. Those that are `flagged` have no room, and have sent no count.
    pub(super) fn judge_check(&mut self, env: &mut Env, correlation_id: CorrelationId) -> SubRequestStatus {
        let is_full = self.flagged.count_ones() as usize > env.replicas(self.shard).len() / 2;
        if is_full && !self.must_reread() {
            return self.end_check(true);
        }
        if self.counts_leave_room(env) || self.merger == Some(Merger::Refused) {
            return self.end_check(false);
        }
        if self.tally.awaited & !self.votes == 0 {
            covered("counts left no room");
            self.reread(env, correlation_id, self.votes);
            return SubRequestStatus::Waiting;
        }
        self.wait(env, correlation_id)
    }

    fn counts_leave_room(&self, env: &Env) -> bool {
        let holds = |it: &&Overlap| it.replicas & !self.votes == 0 && it.incarnations == self.incarnations;
        let repeats = self.tally.overlap.as_deref().filter(holds).map_or(0, |it| it.repeats);
        leave_room(&self.tally.counts, [self.votes, self.flagged], repeats, self.limit(env))
    }

    /// Records what a read has found, now that a majority has answered it.
    pub(super) fn note_overlap(&self, env: &Env, overlaps: &mut Overlaps) {
        covered("key read to find room");
        let repeats = sum_of(&self.tally.counts, self.votes).saturating_sub(self.facts.len());
        let overlap = Overlap { replicas: self.votes, incarnations: self.incarnations, repeats };
        overlaps.insert(env, self.table, &self.key, overlap);
    }

    pub(super) fn limit(&self, env: &Env) -> usize {
        match env.known_table(self.table).kind {
            TableKind::Lattice { limit: Some(limit) } => limit,
            _ => usize::MAX,
        }
    }

    /// Gives a check's outcome, or goes on to the merge that it came before.
    pub(super) fn end_check(&mut self, is_full: bool) -> SubRequestStatus {
        SubRequestStatus::Done(match self.merger {
            None | Some(Merger::Forwarder(_)) => Outcome::FullKeys(Vec::from_iter(is_full.then(|| self.key.clone()))),
            Some(merger) if is_full || merger == Merger::Refused => Outcome::Full,
            Some(Merger::Unreserved) => return self.end_reservation(Reserved::HasRoom),
            Some(_) => {
                (self.stage, self.asked, self.has_reread) = (Stage::Merge { forced: false }, 0, false);
                (self.votes, self.flagged, self.frozen, self.suppliers) = (0, 0, 0, 0);
                self.round += 1;
                return SubRequestStatus::Advanced;
            }
        })
    }

    /// Takes a coordinator's outcome. That of a check comes too late once this node has gone further by itself.
    pub fn handle_outcome(&mut self, outcome: Outcome) -> SubRequestStatus {
        match (outcome, &self.stage) {
            (Outcome::FullKeys(keys), Stage::Check { .. }) => self.end_check(!keys.is_empty()),
            (Outcome::FullKeys(_), _) => SubRequestStatus::Waiting,
            (outcome, _) => SubRequestStatus::Done(outcome),
        }
    }
}
