//! What a replica does in a [recut](crate::recut) of its shard: it closes, votes, and then reopens or retires.

use super::StorageNode;
use super::member::Gate;
use crate::bytes::decode_all;
use crate::caller::Caller;
use crate::env::Env;
use crate::last_seen::RollbackDetector;
use crate::lineage;
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::{Meta, Record};
use crate::stored::journal::{Intent, JournalEntry};
use crate::stored::recut::{RecutRecord, TailChunk};
use crate::stored::{Entries, MAX_REPLICAS};
use crate::wire::{Header, Message};
use crate::{Bytes, MILLISECOND, Micros, NodeId, Op, Position, RecutState, SECOND, Time, Vote};

/// A replica that has not voted in this time opens again. Steps that wait for its groups give up only after three seconds.
const CLOSING_LIMIT: Micros = SECOND;
/// How often a replica repeats what others wait for: its state while it closes, and an heir's first request for votes.
const REPEAT_EVERY: Micros = 25 * MILLISECOND;
/// The size of each chunk of the tail, as a multiple of `Tuning::chunk_bytes`.
const TAIL_CHUNKS: usize = 4;

#[derive(Default)]
pub struct Recutting {
    record: RecutRecord,
    /// The position that makes `record` durable.
    durable_at: Position,
    closing: Option<Closing>,
    /// The last attempt in which this replica will not vote, and why.
    refused: Option<(u64, &'static str)>,
    /// Whether the layout has retired the shard.
    is_superseded: bool,
    /// The checkpoint that this process's tail follows, and the position at which that tail ends.
    tail: Option<(Position, Position)>,
    repeat_at: Option<Time>,
    opening: Option<Opening>,
}

/// What an heir keeps from its start until it serves and all of its groups are led.
#[derive(Default)]
struct Opening {
    /// The nodes that have pinged it, whose requests are waiting.
    callers: Vec<NodeId>,
    /// How many groups it led when it last told them, if it has.
    led: Option<usize>,
}

struct Closing {
    attempt: u64,
    until: Time,
    /// How each replica last said that it would vote, by replica index.
    offers: [Option<Vote>; MAX_REPLICAS],
}

impl Recutting {
    pub fn new(env: &Env, record: RecutRecord) -> Recutting {
        let is_superseded = env.is_retired(env.config.node);
        let is_involved = record.vote.is_some() || !env.config.layout.recuts.is_empty();
        let made_by = env.shard_and_index(env.config.node).and_then(|it| env.config.layout.recut_that_made(it.0));
        let (repeat_at, opening) = (is_involved.then_some(env.now), made_by.map(|_| Opening::default()));
        Recutting { record, is_superseded, repeat_at, opening, ..Recutting::default() }
    }

    pub fn note_ping(&mut self, from: NodeId) {
        if let Some(opening) = self.opening.as_mut().filter(|it| !it.callers.contains(&from)) {
            opening.callers.push(from);
        }
    }

    pub fn is_retired(&self) -> bool {
        self.is_superseded || self.record.is_retired
    }

    /// Deletes the record once there is no vote, and what an heir needed only at its first start.
    pub fn checkpoint(&self) -> [(Bytes, Bytes); 2] {
        let (key, value) = Meta::Recut.entry(&self.record);
        let record = (key, if self.record.vote.is_some() { value } else { Bytes::default() });
        [record, (Meta::Unmuted.key()[..].into(), Bytes::default())]
    }

    pub fn next_timer(&self) -> Time {
        self.repeat_at.unwrap_or(Time::MAX)
    }
}

impl StorageNode {
    pub fn follow_layout(&mut self, env: &mut Env, caller: &mut Caller) {
        self.lifecycle.renew_witnesses(env);
        self.replica.evaluator.follow_layout(env);
        if env.is_retired(env.config.node) {
            (self.recut.is_superseded, self.recut.closing, self.recut.repeat_at) = (true, None, Some(env.now));
            self.set_gates();
            self.follow_leadership(env, caller);
            caller.cancel_for_replica(env);
        }
    }

    pub fn close(&mut self, env: &mut Env, caller: &mut Caller, attempt: u64) {
        // No attempt begins until the one before has been aborted.
        self.reopen(env, attempt.saturating_sub(1));
        let Recutting { record, closing, refused, .. } = &self.recut;
        let known = [closing.as_ref().map(|it| it.attempt), refused.map(|it| it.0), self.vote().map(|it| it.attempt)];
        if attempt <= known.into_iter().flatten().fold(record.aborted, u64::max) || self.recut.is_retired() {
            return;
        }
        if let Some(why) = self.objection_to_a_recut(env) {
            return self.refuse(env, attempt, why);
        }
        env.notice(format!("closes its groups for recut {attempt}"));
        self.recut.closing = Some(Closing { attempt, until: env.now + CLOSING_LIMIT, offers: Default::default() });
        self.recut.repeat_at = Some(env.now);
        self.set_gates();
        self.follow_leadership(env, caller);
    }

    pub fn reopen(&mut self, env: &mut Env, aborted: u64) {
        if aborted <= self.recut.record.aborted || self.recut.is_retired() {
            return;
        }
        self.recut.record.aborted = aborted;
        let has_voted = self.recut.record.vote.take_if(|vote| vote.attempt <= aborted).is_some();
        if self.recut.closing.take_if(|it| it.attempt <= aborted).is_some() || has_voted {
            covered("reopened after an aborted recut");
            env.notice(format!("opens its groups again, since recut {aborted} is aborted"));
            self.set_gates();
            self.tell_peers(env);
        }
        if has_voted && !self.is_waiting() {
            self.save_recut();
        }
    }

    pub fn recut_state(&self, env: &Env) -> RecutState {
        let is_durable = self.recut.durable_at <= self.disk.synced();
        match (self.recut.tail, self.vote(), self.recut.refused) {
            _ if self.recut.is_superseded && !self.has_decisive_vote(env) => RecutState::Unfit,
            (Some((checkpoint, position)), ..) if is_durable => RecutState::Retired { checkpoint, position },
            _ if self.recut.is_retired() => RecutState::Retiring,
            (_, Some(vote), _) if is_durable && self.lifecycle.is_trusted() => RecutState::Prepared(vote.clone()),
            (_, vote, _) if vote.is_some() || self.recut.closing.is_some() => RecutState::Closing,
            (.., Some((attempt, why))) => RecutState::Refused { attempt, why: why.into() },
            _ => RecutState::Open,
        }
    }

    /// The vote that binds this replica. One from an incarnation that has ended does not.
    fn vote(&self) -> Option<&Vote> {
        let binds = |vote: &&Vote| vote.incarnations == self.lifecycle.identity.incarnations && !self.is_waiting();
        self.recut.record.vote.as_ref().filter(binds)
    }

    fn has_decisive_vote(&self, env: &Env) -> bool {
        self.vote().is_some_and(|vote| env.config.layout.recuts.iter().any(|recut| recut.votes.contains(vote)))
    }

    /// Whether a peer's packet must be ignored, since it could bring in an incarnation of which no heir would know.
    pub(super) fn is_barred_by_vote(&self, header: &Header) -> bool {
        let has_later = |vote: &Vote| header.incarnations.iter().zip(vote.incarnations).any(|(&it, voted)| it > voted);
        self.vote().is_some_and(|vote| header.offer.is_some() || has_later(vote))
    }

    fn objection_to_a_recut(&self, env: &Env) -> Option<&'static str> {
        let has_old_name =
            |entry| matches!(entry, JournalEntry::Began(_, Intent::Op { op: Op::Take { .. } | Op::Fold { .. }, .. }));
        let is_first_shard = env.config.layout.recut_that_made(self.lifecycle.shard).is_none();
        let mut journals = self.members.iter().flat_map(|member| member.group.resident.journals.sorted());
        if !self.lifecycle.is_caught_up(&self.group_progress()) || self.lifecycle.identity.is_unvetted {
            Some("it has not caught up with its shard")
        } else if env.held.is_some() {
            Some("its shard is held after a forced recovery")
        } else if is_first_shard && journals.any(|(_, journal)| decode_all(&journal).any(has_old_name)) {
            Some("a workflow that an earlier release began has yet to end or to be suspended")
        } else if self.members.iter().flat_map(|it| &it.leader).any(|it| it.may_have_forgotten_an_old_take()) {
            Some("it lists or still looks for forgotten takes, which `becalm reconcile takes` ends")
        } else {
            None
        }
    }

    fn refuse(&mut self, env: &mut Env, attempt: u64, why: &'static str) {
        covered("recut refused");
        env.notice(format!("takes no part in recut {attempt}, since {why}"));
        (self.recut.refused, self.recut.closing) = (Some((attempt, why)), None);
        self.set_gates();
    }

    pub(super) fn set_gates(&mut self) {
        let gate = match () {
            () if self.recut.is_retired() => Gate::Stopped,
            () if self.vote().is_some() && planted(Bug::WritesAfterVote) => Gate::Open,
            () if self.vote().is_some() => Gate::Stopped,
            () if self.recut.closing.is_some() => Gate::Closed,
            () => Gate::Open,
        };
        self.members.iter_mut().for_each(|member| member.gate = gate);
    }

    fn save_recut(&mut self) {
        self.disk.log(&Record::Recut(Box::new(self.recut.record.clone())));
        self.recut.durable_at = self.disk.position();
    }

    fn tell_peers(&self, env: &mut Env) {
        self.lifecycle.peers.iter().for_each(|&(_, node)| self.tell(env, node));
    }

    fn tell(&self, env: &mut Env, peer: NodeId) {
        let offer = self.recut.closing.as_ref().and_then(|it| it.offers[self.lifecycle.replica_index].as_ref());
        let offer = offer.or(self.vote()).cloned().map(Box::new);
        env.outbox.send(peer, &Message::Recut { aborted: self.recut.record.aborted, offer });
    }

    pub(super) fn handle_recut(
        &mut self,
        env: &mut Env,
        peer: (usize, NodeId),
        aborted: u64,
        offer: Option<Box<Vote>>,
    ) {
        self.reopen(env, aborted);
        if offer.as_ref().is_some_and(|offer| offer.attempt <= self.recut.record.aborted) {
            self.tell(env, peer.1);
        } else if let Some(closing) = &mut self.recut.closing {
            closing.offers[peer.0] = offer.map(|offer| *offer);
        }
    }

    /// Runs in each iteration of a replica that is trusted or retired, once its members have done all that Raft asks for.
    pub(super) fn advance_recut(&mut self, env: &mut Env, observed: &RollbackDetector) {
        let Some(repeat_at) = self.recut.repeat_at else { return };
        let is_due = env.now >= repeat_at;
        // A founding or a new incarnation may have replaced the members.
        self.set_gates();
        if self.vote().is_some() {
            // After a restart, the entries up to the vote are applied again.
            self.members.iter_mut().for_each(|member| member.group.pump(env, &mut self.disk));
        }
        let goes_on = if self.recut.is_retired() {
            self.retire_when_ready(env, observed)
        } else if self.recut.closing.is_some() || self.vote().is_some() {
            if self.vote_when_agreed(env) || is_due {
                // Followers learn what is committed from their leader's heartbeats.
                let running = self.members.iter_mut().filter(|member| member.gate == Gate::Closed);
                running.for_each(|member| member.group.handle_probe());
                self.tell_peers(env);
            }
            true
        } else {
            !is_due || self.stand_as_an_heir(env)
        };
        self.recut.repeat_at = goes_on.then(|| if is_due { env.now + REPEAT_EVERY } else { repeat_at });
        let running = self.members.iter_mut().filter(|member| member.is_running(&self.lifecycle));
        running.for_each(|member| member.group.pump(env, &mut self.disk));
    }

    /// Votes once every peer would vote alike, since a replica that has voted helps no peer to get any further. Returns
    /// whether there is news for the peers.
    fn vote_when_agreed(&mut self, env: &mut Env) -> bool {
        let Some(closing) = &mut self.recut.closing else { return false };
        let (identity, attempt) = (&self.lifecycle.identity, closing.attempt);
        let offer = self.members.iter().all(|it| it.group.is_at_rest() && it.leader.is_none()).then(|| Vote {
            attempt,
            shard: self.lifecycle.shard,
            incarnations: identity.incarnations,
            founding: identity.founding.nonce,
            log_ends: self.members.iter().map(|member| member.group.log_end()).collect(),
        });
        let is_news = std::mem::replace(&mut closing.offers[self.lifecycle.replica_index], offer.clone()) != offer;
        if offer.is_none() || self.lifecycle.peers.iter().any(|peer| closing.offers[peer.0] != offer) {
            if env.now >= closing.until {
                self.refuse(env, attempt, "its shard's replicas did not all come to rest within a second");
            }
        } else if let Some(why) = self.objection_to_a_recut(env) {
            self.refuse(env, attempt, why);
        } else {
            covered("voted for a recut");
            if !planted(Bug::RestartForgetsCommit) {
                self.members.iter().for_each(|member| member.group.log_commit(&mut self.disk));
            }
            (self.recut.record.vote, self.recut.closing) = (offer, None);
            self.save_recut();
            self.set_gates();
        }
        is_news
    }

    /// Has each new group's preferred replica stand for election at once. Returns whether any has yet to succeed.
    fn stand_as_an_heir(&mut self, env: &Env) -> bool {
        let Some(recut) = env.config.layout.recut_that_made(self.lifecycle.shard) else { return false };
        let (lifecycle, mut is_any_new) = (&self.lifecycle, false);
        for member in self.members.iter_mut().filter(|member| member.is_running(lifecycle)) {
            // Heirs that have one group each would otherwise all be led from one machine.
            let turn = if env.groups == 1 { lifecycle.shard.index as u8 } else { member.group.id.index };
            let is_preferred = lifecycle.rank(turn, lifecycle.replica_index) == 0;
            is_any_new |= is_preferred && member.group.stand_if_in(lineage::first_term(recut));
        }
        is_any_new
    }

    /// Tells the nodes that wait for an heir when it begins to serve, and again when it begins to lead a group.
    pub(super) fn greet_callers(&mut self, env: &mut Env) {
        let Some(opening) = self.recut.opening.as_mut().filter(|_| self.lifecycle.is_serving()) else { return };
        let led = Some(self.members.iter().filter(|member| member.leader.is_some()).count());
        if std::mem::replace(&mut opening.led, led) < led {
            opening.callers.iter().for_each(|&node| env.outbox.send_durably(node, &Message::Pong));
        }
        if (0..self.members.len() as u8).all(|group| self.leads(group) || self.follows(group)) {
            self.recut.opening = None;
        }
    }

    /// Logs the tail, as soon as the store is still. Returns whether that is yet to come.
    fn retire_when_ready(&mut self, env: &mut Env, observed: &RollbackDetector) -> bool {
        if self.recut.tail.is_some() || !self.has_decisive_vote(env) {
            return false;
        }
        let is_heedless = planted(Bug::WritesAfterVote) || planted(Bug::RestartForgetsCommit);
        self.disk.pressure.mark_awaited();
        // A witness may yet show that the data has been rolled back.
        if self.is_on_probation()
            || self.disk.is_checkpointing()
            || !is_heedless && self.members.iter().any(|it| !it.group.is_at_rest())
        {
            return true;
        }
        covered("source retired");
        env.notice("retires, and leaves its data to its heirs");
        self.recut.record.is_retired = true;
        self.save_recut();
        let mut meta = self.meta_entries(env, observed);
        // Heirs have other buckets.
        meta.retain(|(key, _)| key[..] != Meta::Unmuted.key());
        meta.push(self.replica.frozen.bequeath(&self.disk));
        let (checkpoint, changes) =
            (self.disk.last_checkpoint(), self.disk.cache.checkpoint(self.disk.position(), meta));
        let (mut all, mut is_first) = (changes.entries().peekable(), true);
        while all.peek().is_some() {
            let (mut entries, mut bytes) = (Entries::new(), 0);
            while let Some((key, value)) = all.next_if(|_| bytes < TAIL_CHUNKS * env.config.tuning.chunk_bytes) {
                bytes += key.len() + value.len();
                entries.push((key.into(), value.into()));
            }
            let (is_first, is_last) = (std::mem::take(&mut is_first), all.peek().is_none());
            self.disk.log(&Record::Tail(Box::new(TailChunk { checkpoint, is_first, is_last, entries })));
            self.disk.end_batch(env, self.lifecycle.own());
        }
        self.recut.durable_at = self.disk.position();
        self.recut.tail = Some((checkpoint, self.disk.position()));
        false
    }
}
