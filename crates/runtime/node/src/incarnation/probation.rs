//! Probation: a replica that has just started asks every other node what that remembers of it, before it serves.
//!
//! Any node may have been given a vote that the replica has since lost with a rollback, and may have no reason to speak
//! to it before someone else is given a wrong answer. What such a *witness* remembers is in the header of its answer, as
//! it is in every packet's: see [`crate::last_seen`].
//!
//! A replica that waits asks too, so that it offers an incarnation above any that is remembered. And each asks once more
//! when it begins to serve, because only then does a witness learn its incarnation from the question.
//!
//! What is remembered is compared with the position at which the replica found its log. Every start logs something, so probations
//! that crashes or pauses cut short would move that position past the evidence. It is therefore logged, and stands
//! until some probation has been seen through.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::{Lifecycle, StartupState};
use crate::env::Env;
use crate::storage::Disk;
use crate::stored::record::Rollback;
use crate::wire::Message;
use crate::{MILLISECOND, Micros, NodeId, SECOND, Time};

/// A silent witness is asked this many times, this far apart, before the replica serves without its answer. That is
/// longer than the host needs to find a way around dead hubs, and less than the second in which writes must go on.
const ROUNDS: u32 = 14;
const ROUND: Micros = 50 * MILLISECOND;
/// Probation lasts at least this many rounds after each answer, since a host dials hundreds of nodes only one by one.
const ROUNDS_AFTER_AN_ANSWER: u32 = 3;
/// A witness is taken for dead, and so to have forgotten, at this many hints. A single one may be a connection's reset.
const HINTS_OF_DEATH: u8 = 2;
/// After the probation, a silent witness is asked this often, in case it was only cut off.
const ASK_AGAIN_EVERY: Micros = SECOND;
/// After the first [`ROUNDS`] of a probation, and outside one, a round repeats at most this many questions, in turn. More are
/// silent when a zone is down or the hubs are slow, and repeats would slow those further.
const MOST_REPEATS: usize = 32;
/// All are asked in the last round, and once in so many. That is still as often as the host probes a way through the hubs,
/// so it goes around dead ones no later.
const ALL_EVERY: u32 = 4;
/// An operator's roll call pads its questions, since a path may lose only long packets. They share this many bytes, and each
/// is longer than a packet of Ethernet. Up to a few dozen are longer than a jumbo frame too.
const PADDING_OF_ALL: usize = 512 << 10;
const LEAST_PADDING: usize = 1600;
static PADDING: [u8; 10_000] = [0; _];
/// It does so only for as many rounds as a command waits, since on such a path each long packet stalls its link.
const PADDED_ROUNDS: u32 = 35;

pub(super) struct Witnesses {
    /// Tells an answer to this process from a late one to an earlier process.
    nonce: u32,
    /// The witnesses that have not answered, each with the number of hints that it is dead.
    silent: Vec<(NodeId, u8)>,
    /// Rounds are counted and not time, so that neither a long replay of the log nor a pause can use them up.
    round: u32,
    last_round: u32,
    ask_at: Time,
    /// The questions that have been sent in turn, or `None` until every witness has been asked once.
    repeats: Option<usize>,
    padding: usize,
    /// Whether the last round has been the next, as it is once answers stop coming.
    has_neared_its_end: bool,
    /// Whether the questions have been sent anew since the replica began to serve.
    pub have_seen_it_serve: bool,
}

impl Witnesses {
    pub fn new(env: &Env, nonce: u32) -> Witnesses {
        let shard_of = |node| env.shard_and_index(node).map(|(shard, _)| shard);
        let is_gone = |node| env.is_retired(node) && shard_of(node) != shard_of(env.config.node);
        let is_witness =
            |node: &NodeId| *node != env.config.node && !env.config.non_witnesses.contains(node) && !is_gone(*node);
        let mut silent: Vec<_> = (0..env.config.layout.nodes as NodeId).filter(is_witness).map(|it| (it, 0)).collect();
        // The host dials in this order. Gateways go first, and no run of dead neighbours may look like the list's end.
        let shuffled = |node: NodeId| xxh3_64_with_seed(&node.to_le_bytes(), nonce.into());
        silent.sort_by_key(|&(node, _)| (env.shard_and_index(node).is_some(), shuffled(node)));
        Witnesses {
            nonce,
            silent,
            round: 0,
            last_round: ROUNDS,
            ask_at: env.now,
            repeats: None,
            padding: 0,
            has_neared_its_end: false,
            have_seen_it_serve: false,
        }
    }

    fn are_awaited(&self) -> bool {
        self.round <= self.last_round && self.silent.iter().any(|&(_, hints)| hints < HINTS_OF_DEATH)
    }

    fn question(&self) -> Message<'static> {
        match self.padding > 0 && self.round <= PADDED_ROUNDS {
            true => Message::LongRecall(self.nonce, &PADDING[..self.padding]),
            false => Message::Recall(self.nonce),
        }
    }

    /// The witnesses to ask in this round. The replica's `peers` are the likeliest to remember, and are always among them.
    fn take_turn(&mut self, peers: &[(usize, NodeId)], is_on_probation: bool) -> impl Iterator<Item = NodeId> {
        self.has_neared_its_end |= self.round.saturating_add(1) >= self.last_round;
        let asks_all = self.repeats.is_none()
            || is_on_probation && self.round <= ROUNDS
            || self.round > ALL_EVERY && self.round % ALL_EVERY == 1
            || self.round == self.last_round;
        let (count, repeats) = (self.silent.len(), self.repeats.get_or_insert(0));
        let first = std::mem::replace(repeats, (*repeats + MOST_REPEATS) % count.max(1));
        let has_turn = move |at: usize| (at + count - first % count) % count < MOST_REPEATS;
        let silent = self.silent.iter().map(|it| it.0).enumerate();
        silent.filter(move |&(at, node)| asks_all || has_turn(at) || peers.iter().any(|it| it.1 == node)).map(|it| it.1)
    }

    pub fn next_timer(&self) -> Time {
        if self.silent.is_empty() { Time::MAX } else { self.ask_at }
    }
}

impl Lifecycle {
    pub fn ask_witnesses(&mut self, env: &mut Env, disk: &mut Disk) {
        if !self.witnesses.have_seen_it_serve {
            self.call_the_roll(env);
        }
        if env.now >= self.witnesses.next_timer() {
            let is_on_probation = self.is_on_probation();
            let pause = if is_on_probation { ROUND } else { ASK_AGAIN_EVERY };
            let Witnesses { round, ask_at, .. } = &mut self.witnesses;
            // The questions wait for the disk, so until its first sync none has gone out.
            *round = round.saturating_add(u32::from(disk.synced() > self.start));
            *ask_at = env.now + pause;
            let question = self.witnesses.question();
            let asked = self.witnesses.take_turn(&self.peers, is_on_probation);
            asked.for_each(|node| env.outbox.send_durably(node, &question));
        }
        self.end_probation_if_due(env, disk);
    }

    /// Begins to ask every witness anew, if this replica serves.
    pub fn call_the_roll(&mut self, env: &Env) {
        if self.is_serving() {
            let nonce = self.witnesses.nonce.wrapping_add(1);
            self.witnesses = Witnesses { have_seen_it_serve: true, ..Witnesses::new(env, nonce) };
        }
    }

    /// The same with long questions, for an operator.
    pub fn test_the_links(&mut self, env: &Env) {
        if self.is_serving() {
            self.call_the_roll(env);
            let share = PADDING_OF_ALL / self.witnesses.silent.len().max(1);
            self.witnesses.padding = share.clamp(LEAST_PADDING, PADDING.len());
        }
    }

    /// Follows a new layout. A probation begins again, since heirs remember what their sources did.
    pub fn renew_witnesses(&mut self, env: &Env) {
        self.witnesses.silent.retain(|(node, _)| !env.config.non_witnesses.contains(node));
        match self.is_on_probation() {
            true => self.witnesses = Witnesses::new(env, self.witnesses.nonce.wrapping_add(1)),
            false if self.silent_witnesses().any(|node| env.is_retired(node)) => {
                self.witnesses.silent = Witnesses::new(env, self.witnesses.nonce).silent;
                self.witnesses.repeats = None;
            }
            false => {}
        }
    }

    pub fn silent_witnesses(&self) -> impl Iterator<Item = NodeId> {
        self.witnesses.silent.iter().map(|it| it.0)
    }

    pub fn handle_recalled(&mut self, env: &Env, disk: &mut Disk, witness: NodeId, nonce: u32) {
        let Witnesses { nonce: asked, silent, round, last_round, .. } = &mut self.witnesses;
        if let Some(at) = silent.iter().position(|it| it.0 == witness).filter(|_| nonce == *asked) {
            silent.remove(at);
            *last_round = ROUNDS.max(round.saturating_add(ROUNDS_AFTER_AN_ANSWER));
            if self.rollback == Rollback::Unchecked {
                self.note_unheard_peers(disk);
            }
            self.end_probation_if_due(env, disk);
        }
    }

    /// Handles a hint that some node's process has died.
    pub fn handle_disconnected(&mut self, node: NodeId) {
        if let Some((_, hints)) = self.witnesses.silent.iter_mut().find(|it| it.0 == node) {
            *hints = hints.saturating_add(1);
        }
    }

    pub fn is_on_probation(&self) -> bool {
        matches!(self.startup_state, StartupState::Probation)
    }

    /// See [`crate::Node::needs_every_link`].
    pub fn needs_every_link(&self) -> bool {
        self.is_on_probation() && self.witnesses.has_neared_its_end
    }

    fn end_probation_if_due(&mut self, env: &Env, disk: &mut Disk) {
        // A later layout may have retired this replica, or have further witnesses.
        if self.is_on_probation() && !self.witnesses.are_awaited() && env.newer_layout.is_none() {
            self.become_trusted(env, disk);
            self.note_unheard_peers(disk);
        }
    }

    /// Ends a probation or a wait, if there is one, and saves the identity.
    pub(super) fn become_trusted(&mut self, env: &Env, disk: &mut Disk) {
        let was_on_probation = self.identity.probation_from.take().is_some();
        self.save(disk);
        if was_on_probation {
            self.trusted_at = disk.position();
        }
        (self.startup_state, self.heartbeat_at) = (StartupState::Trusted, env.now);
    }

    /// Whether the next process could still go back to the position at which the probation began. Nobody may be shown a
    /// later one until then, or that would look like a rollback. No acknowledgement leaves so soon.
    pub(super) fn may_resume_probation(&self, disk: &Disk) -> bool {
        self.identity.probation_from.is_some() || disk.synced() < self.trusted_at
    }
}
