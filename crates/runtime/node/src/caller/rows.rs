//! Rows: a request's read or merge of one key, for as long as nothing unusual happens to it.
//!
//! A row is an RPC with one [`Quorum`], in a far smaller form. The rows that go to a shard together share one [`Sent`], so
//! the choice of replicas is made once for all. A row ends in only three ways, in each of which its quorum would too:
//!
//! - a majority shows the same facts;
//! - a majority's counts leave room, and the row goes on to its merge;
//! - a majority has stored the merge.
//!
//! At any other reply, when it is late, at a cancellation and at a new layout, it is *handed over*: it becomes the RPC that it
//! stood for, under the same id and with the same credits, and that is given the replies so far. Nothing is sent for
//! that, and neither the row's owner nor the replicas can tell. `journal/batches.md` has the argument.
//!
//! One that finds no credits waits in its window's queue as a [`QueuedRow`], in the place that its RPC would have. In a backlog nearly
//! all do, and they must cost no more than when there is time to spare. So one that expires there, or is cancelled, just ends.

use std::rc::Rc;

use smallvec::SmallVec;

use super::debts::{Account, EXPENSIVE, class_of};
use super::peers::Need;
use super::quorum::{Asking, Quorum, Sent, Stage};
use super::sending::Sending;
use super::work::account;
use super::{Answer, Caller, Merger, Owner, Peers, Rank, Responder, Rpc, RpcId, Target, WhenHeld, Work};
use crate::env::{Env, HashMap};
use crate::fatal::FatalOnPanic;
use crate::flow_control::{Holder, credits_for};
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, Count, FromReplica, MAX_REPLICAS, Phase};
use crate::{Facts, FactsRef, Op, Outcome, RequestId, Shard, TableId, Time};

pub struct Row {
    request: RequestId,
    sent: Rc<Sent>,
    pub(super) sending: Sending,
    began: Time,
    when_held: WhenHeld,
    /// The replicas that have answered this stage, as a mask of replica indexes.
    votes: u8,
    /// What they have said: the latest open phase, each one's count, and the facts that all have shown.
    open: Phase,
    counts: [Count; MAX_REPLICAS],
    shown: Facts,
    operands: Operands,
}

/// A row that waits for a credit. Nothing of it has been sent.
pub struct QueuedRow {
    request: RequestId,
    began: Time,
    when_held: WhenHeld,
    kind: (Shard, TableId, Kind),
    account: Account,
    operands: Operands,
}

#[derive(Default)]
struct Operands {
    /// The key, and then the facts to merge.
    bytes: SmallVec<[u8; 128]>,
    key_length: u32,
}

/// An operation that could be a row.
pub struct OneKey<'a> {
    shard: Shard,
    table: TableId,
    key: &'a [u8],
    /// `None` for a read.
    facts: Option<FactsRef<'a>>,
    pub account: Account,
}

/// How the rows that begin or advance at this moment are sent.
pub struct Sends {
    moment: (u64, Time),
    by_kind: HashMap<(Shard, TableId, Kind), Rc<Sent>>,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
enum Kind {
    Read,
    /// The first stage of a merge, which may be a check.
    Merge,
    MergeAfterCheck,
}

impl<'a> OneKey<'a> {
    /// `None` unless the operation reads one key, or merges so little into one that it costs a single credit.
    #[inline]
    pub fn of(env: &Env, op: &'a Op) -> Option<OneKey<'a>> {
        let (table, key, facts) = match op {
            _ if env.config.tuning.batch_bytes == 0 => return None,
            Op::Read { table, keys, .. } if keys.len() == 1 => (*table, &keys[0], None),
            Op::Merge { table, writes } if writes.len() == 1 => (*table, &writes[0].0, Some(writes[0].1.view())),
            _ => return None,
        };
        let shard = env.shard_of(table, key);
        (credits_for(facts.unwrap_or_default().bytes().len()) == 0).then(|| OneKey {
            shard,
            table,
            key,
            facts,
            account: account(env, shard.tier, Need::Majority, key),
        })
    }

    pub fn target(&self) -> Target {
        (self.shard, Need::Majority)
    }

    fn kind(&self) -> (Shard, TableId, Kind) {
        (self.shard, self.table, if self.facts.is_some() { Kind::Merge } else { Kind::Read })
    }

    fn quorum(&self, env: &Env) -> Quorum {
        match self.facts {
            None => Quorum::new(env, self.table, self.key.into(), Stage::Read, Facts::default()),
            Some(facts) => Quorum::merge(env, Merger::Ordinary, self.table, self.key.into(), facts.to_facts()),
        }
    }
}

impl Sends {
    pub fn new(env: &Env) -> Sends {
        Sends { moment: (env.iteration, env.now), by_kind: env.new_map() }
    }

    /// Sends one stage of a row, as the `first` of its kind at this moment was sent. Gives `None` if the shard has a coordinator.
    #[inline]
    fn send(
        &mut self,
        env: &mut Env,
        peers: &mut Peers,
        id: CorrelationId,
        kind: (Shard, TableId, Kind),
        (key, facts): (&[u8], FactsRef),
        first: impl FnOnce(&Env) -> Quorum,
    ) -> Option<Rc<Sent>> {
        if std::mem::replace(&mut self.moment, (env.iteration, env.now)) != (env.iteration, env.now) {
            self.by_kind.clear();
        }
        if let Some(sent) = self.by_kind.get(&kind) {
            covered("row joined a batch");
            sent.send_too(env, id, key, facts);
            return Some(sent.clone());
        } else if peers.coordinator(env, kind.0).is_some() {
            return None;
        }
        let first = first(env);
        let sent = Rc::new(Sent::by(env, peers, id, first));
        self.by_kind.insert(kind, sent.clone());
        Some(sent)
    }
}

impl Operands {
    #[inline]
    fn fill(&mut self, op: &OneKey) {
        let facts = op.facts.unwrap_or_default();
        self.bytes.reserve_exact(op.key.len() + facts.bytes().len());
        [op.key, facts.bytes()].into_iter().for_each(|part| self.bytes.extend_from_slice(part));
        self.key_length = op.key.len() as u32;
    }

    fn key_and_facts(&self) -> (&[u8], FactsRef<'_>) {
        let (key, facts) = self.bytes.split_at(self.key_length as usize);
        (key, FactsRef::trusted(facts))
    }
}

impl QueuedRow {
    fn op(&self) -> OneKey<'_> {
        let ((shard, table, kind), (key, facts)) = (self.kind, self.operands.key_and_facts());
        OneKey { shard, table, key, facts: (kind == Kind::Merge).then_some(facts), account: self.account }
    }
}

impl Row {
    #[inline]
    fn new(request: RequestId, (sent, sending): (Rc<Sent>, Sending), began: Time, when_held: WhenHeld) -> Row {
        let (votes, open, counts, shown, operands) = Default::default();
        Row { request, sent, sending, began, when_held, votes, open, counts, shown, operands }
    }

    /// Prefetches what one more reply may need. Returns the owner, if that reply may end the row.
    pub(super) fn prefetch(&self) -> Option<Owner> {
        crate::prefetch(self.shown.view().bytes());
        (self.votes != 0 && self.sent.asking() != Asking::Check).then_some(Owner::Request(self.request))
    }
}

impl Caller {
    /// Begins a request's operation as a row, and sends or queues it. Gives `None`, and does nothing, if it needs a full RPC: if it
    /// would have to wait for anything but a credit, or go through a coordinator, or its key is not [ordinary](Caller::is_ordinary).
    ///
    /// If it is queued, it draws the request's `rank`, unless an earlier step has.
    pub fn begin_row(
        &mut self,
        env: &mut Env,
        request: RequestId,
        rank: &mut Option<Rank>,
        op: &OneKey,
        when_held: WhenHeld,
    ) -> Option<RpcId> {
        let _fatal = FatalOnPanic;
        if !self.is_ordinary(env, op)
            || self.must_await_heir(env, op.target())
            || self.window_to_pass(env, op.target(), request).is_some()
        {
            return None;
        }
        let (id, began) = (CorrelationId::new(self.rpcs.next_id(), 0), env.now);
        if self.windows.of(op.target()).admits(class_of(1, 0)) {
            let first_send @ (_, Sending { backoff, .. }) = self.send_row(env, id, op)?;
            self.rpcs.insert_row(|| Row::new(request, first_send, began, when_held)).operands.fill(op);
            self.rpcs.schedule(id, env.now + backoff);
        } else if self.peers.coordinator(env, op.shard).is_none() {
            let (kind, account, mut operands) = (op.kind(), op.account, Operands::default());
            operands.fill(op);
            self.rpcs.insert_queued_row(QueuedRow { request, began, when_held, kind, account, operands });
            covered("queued for credits");
            env.counts.queued += 1;
            let rank = *rank.get_or_insert_with(|| self.draw_rank(env, request, account));
            self.debts.charge(account, 1);
            self.windows.enqueue(env.now, op.target(), class_of(1, 0), Some(rank.into()), id);
        } else {
            return None;
        }
        self.count_demand(env, op.target(), request);
        env.counts.rows += 1;
        Some(id.rpc)
    }

    /// Whether the key has not been costly, owes too little to lose its place in a queue, and is not near its limit.
    #[inline]
    fn is_ordinary(&mut self, env: &Env, op: &OneKey) -> bool {
        let debt = self.debts.of(op.account);
        class_of(debt.last_cost.max(1), debt.owed) == class_of(1, 0)
            && (op.facts.is_none() || self.peers.overlaps.get(env, op.table, op.key).is_none())
    }

    /// Sends a row for the first time, and takes its credit. Gives `None`, and does neither, if the shard has a coordinator.
    #[inline]
    fn send_row(&mut self, env: &mut Env, id: CorrelationId, op: &OneKey) -> Option<(Rc<Sent>, Sending)> {
        let operands = (op.key, op.facts.unwrap_or_default());
        let sent = self.sends.send(env, &mut self.peers, id, op.kind(), operands, |env| op.quorum(env))?;
        Some((sent, Sending::first(env.now, self.windows.of(op.target()).take(1))))
    }

    /// Sends a queued row whose turn has come, or hands it over if it could no longer begin as one. Returns whether it was sent.
    pub(super) fn send_queued_row(&mut self, env: &mut Env, id: CorrelationId) -> bool {
        let Some(queued) = self.rpcs.take_queued_row(id.rpc) else { return false };
        let op = queued.op();
        let first_send = if self.is_ordinary(env, &op) { self.send_row(env, id, &op) } else { None };
        let Some(first_send @ (_, Sending { backoff, .. })) = first_send else {
            self.put_rpc_for_queued(env, id.rpc, &queued);
            return false;
        };
        covered("queued row sent");
        let QueuedRow { request, began, when_held, operands, .. } = queued;
        self.rpcs.put_row(id.rpc, Row { operands, ..Row::new(request, first_send, began, when_held) });
        self.rpcs.schedule(id, env.now + backoff);
        true
    }

    /// Forgets a row of which nothing has been sent, and gives its owner. It does nothing if this is the id of no such row.
    pub(super) fn drop_queued_row(&mut self, env: &mut Env, rpc: RpcId) -> Option<Owner> {
        let request = self.rpcs.take_queued_row(rpc)?.request;
        covered("queued row dropped");
        self.rpcs.remove(env, rpc);
        Some(Owner::Request(request))
    }

    /// Takes a usual reply to a row. Gives `None`, and changes nothing, if the reply is anything else.
    #[inline]
    pub(super) fn answer_row(
        &mut self,
        env: &mut Env,
        from: &Responder,
        id: CorrelationId,
        reply: FromReplica,
    ) -> Option<()> {
        let row = self.rpcs.row(id.rpc).filter(|row| id.sub_request == 0 && row.sent.expects(env, from))?;
        if id.round != row.sent.round() {
            return Some(());
        }
        let (id, votes) = (CorrelationId::new(id.rpc, 0), row.votes | 1 << from.replica_index);
        let (asking, is_decided) = (row.sent.asking(), row.sent.are_enough(env, votes));
        let phase = match (asking, reply) {
            _ if votes == row.votes => return None,
            (Asking::Read, FromReplica::Facts(phase, facts)) if row.votes == 0 => {
                let bytes = facts.bytes().len();
                (credits_for(bytes) < EXPENSIVE && env.memory.has_room(Holder::Reads, bytes)).then_some(())?;
                env.memory.update(Holder::Reads, 0, bytes);
                row.shown = facts.to_facts();
                phase
            }
            (Asking::Read, FromReplica::Facts(phase, facts))
                if facts == row.shown.view() || planted(Bug::RowShowsFirstFacts) =>
            {
                phase
            }
            (Asking::Check, FromReplica::Counted(phase, count)) => {
                row.counts[from.replica_index] = count;
                if is_decided {
                    return row.sent.leave_room(env, &row.counts, votes).then(|| self.advance_row(env, id))?;
                }
                phase
            }
            (Asking::Merge, FromReplica::Stored(phase)) => phase,
            _ => return None,
        };
        if is_decided {
            let (shown, owner) = (std::mem::take(&mut row.shown), Owner::Request(row.request));
            row.sending.stop(self.windows.of((row.sent.shard(), Need::Majority)), env.now);
            self.rpcs.remove(env, id.rpc);
            env.memory.update(Holder::Reads, shown.view().bytes().len(), 0);
            let outcome = if asking == Asking::Read { Outcome::Facts(vec![shown]) } else { Outcome::Done };
            self.done.push_back((id.rpc, owner, outcome));
            return Some(());
        }
        row.votes = votes;
        row.open = if phase.is_open() { row.open.max(phase) } else { row.open };
        if let Some(due) = row.sent.hedge.map(|delay| env.now + delay).filter(|&due| due < row.sending.due) {
            self.rpcs.schedule(id, due);
        }
        Some(())
    }

    /// Sends the merge of a row whose check has found room, under the credits that the check held.
    fn advance_row(&mut self, env: &mut Env, id: CorrelationId) -> Option<()> {
        let row = self.rpcs.row(id.rpc).expect("it has just been answered");
        let (check, (key, facts)) = (&row.sent, row.operands.key_and_facts());
        let kind = (check.shard(), check.table(), Kind::MergeAfterCheck);
        let merge = |env: &Env| check.merge_after_check(env, key, facts);
        (row.sent, row.votes) = (self.sends.send(env, &mut self.peers, id, kind, (key, facts), merge)?, 0);
        let window = self.windows.of((kind.0, Need::Majority));
        row.sending.stop(window, env.now);
        row.sending = Sending::first(env.now, window.take(1));
        let due = env.now + row.sending.backoff;
        self.rpcs.schedule(id, due);
        Some(())
    }

    /// Puts off the timer of a row that is only as late as the others, as its RPC's would be. Returns whether it did.
    pub(super) fn postpone_row(&mut self, now: Time, id: CorrelationId) -> bool {
        let Some(row) = self.rpcs.row(id.rpc) else { return false };
        let sent_at = row.sending.sent_at.expect("it has been sent");
        let late_until = self.windows.of((row.sent.shard(), Need::Majority)).waits_until(sent_at, now);
        if late_until > now {
            covered("row's timer put off");
            self.rpcs.schedule(id, late_until);
        }
        late_until > now
    }

    /// Makes a full RPC of a row. It does nothing if this is the id of no row.
    #[inline]
    pub(super) fn hand_over(&mut self, env: &mut Env, rpc: RpcId) {
        if let Some(row) = self.rpcs.take_row(rpc) {
            self.put_rpc_for(env, rpc, row);
        } else if let Some(queued) = self.rpcs.take_queued_row(rpc) {
            self.put_rpc_for_queued(env, rpc, &queued);
        }
    }

    pub(super) fn hand_over_all(&mut self, env: &mut Env) {
        self.rpcs.rows().into_iter().for_each(|rpc| self.hand_over(env, rpc));
    }

    /// The RPC keeps the row's entry in the window's queue.
    fn put_rpc_for_queued(&mut self, env: &mut Env, rpc: RpcId, queued: &QueuedRow) {
        covered("queued row handed over");
        env.counts.rows_handed_over += 1;
        let quorum = queued.op().quorum(env).begun_at(queued.began);
        let mut work = Work::for_quorums(env, [quorum]).when_held(queued.when_held);
        work.sub_requests[0].sending.is_queued = true;
        // If the layout has just changed, the key is still to be rerouted from the shard whose queue has that entry.
        work.sub_requests[0].target.0 = queued.kind.0;
        self.rpcs.put(rpc, Rpc::new(Owner::Request(queued.request), work));
    }

    fn put_rpc_for(&mut self, env: &mut Env, rpc: RpcId, row: Row) {
        covered(if row.sent.asking() == Asking::Merge { "merge handed over" } else { "read or check handed over" });
        env.counts.rows_handed_over += 1;
        env.memory.update(Holder::Reads, row.shown.view().bytes().len(), 0);
        let (key, facts) = row.operands.key_and_facts();
        let quorum = row.sent.quorum_for(env, &self.peers, key.into(), facts.to_facts(), row.began);
        let mut work = Work::for_quorums(env, [quorum]).when_held(row.when_held);
        work.sub_requests[0].sending = row.sending;
        self.rpcs.put(rpc, Rpc::new(Owner::Request(row.request), work));
        for replica_index in (0..MAX_REPLICAS).filter(|index| row.votes & 1 << index != 0) {
            let reply = match row.sent.asking() {
                Asking::Read => FromReplica::Facts(row.open, row.shown.view()),
                Asking::Check => FromReplica::Counted(row.open, row.counts[replica_index]),
                Asking::Merge => FromReplica::Stored(row.open),
            };
            let (node, header) = (env.replicas(row.sent.shard())[replica_index], &row.sent.header_of(replica_index));
            let id = CorrelationId { rpc, sub_request: 0, round: row.sent.round() };
            self.handle_answer(env, &Responder { node, replica_index, header }, id, Answer::Replica(reply));
        }
    }
}
