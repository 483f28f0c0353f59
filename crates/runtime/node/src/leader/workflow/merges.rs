//! A workflow's merge into a state that has a size limit, or whose keys can go.
//!
//! Once a merge has been sent, only all of the replicas that it may have gone to can say `full`, and a workflow has no
//! other way to end the step. So it first *checks* for room, at a majority and before it journals any intent. Until that
//! is over it has sent nothing that could land, and so it can be told `full`, be suspended, or be cancelled.
//!
//! The key may fill after the check. So once the intent is committed, the workflow *reserves* its places in each key. It
//! sends facts only to a key whose grant is committed. So no fact is ever sent and then refused, even by a leader's
//! successor, and none that was told `full` can be on a volume that comes back. A forced recovery voids the grants of
//! its shard, whose replicas then take no facts under them, and the workflow reserves again.
//!
//! The holder of one key's seal may be waiting for the facts of another. So a reservation that has to wait is *deferred*:
//! it goes on beside the merges into the other keys. When some are decided, that is committed, and all of this begins again.
//! Nor does the check of several keys wait for a frozen one. If that has no room, it is sent nothing, and the step learns
//! beside the other merges whether it ends as sealed or as full.
//!
//! A key that can go is checked even if it has no limit, and the journal has the time of that. So every later leader can tell
//! a key that was gone before any fact was sent from one that went afterwards. In that case `expired` is true only of a merge
//! that is younger than a lifetime. The leader's own clock may have stood still, so it first waits for a commit, which brings a peer's.

use std::collections::{BTreeMap, BTreeSet};

use super::{SchedulerState, State, Workflow};
use crate::bytes::encode;
use crate::caller::{Merger, Owner, Work};
use crate::consensus::journal::{Intent, JournalEntry};
use crate::env::Env;
use crate::leader::Context;
use crate::sim_hooks::{Bug, covered, planted};
use crate::{Bytes, Facts, Op, Outcome, Reserved, StepId, TableId, TableKind};

impl Workflow {
    pub(super) fn must_check_merge(env: &Env, table: TableId) -> bool {
        env.has_limit(table) || env.lifespans.of(table).is_some()
    }

    pub(super) fn check_for_room(&mut self, cx: &mut Context, step: StepId, merge: Op) {
        let Op::Merge { table, writes } = &merge else { unreachable!("only a merge needs room") };
        let rpc = cx.caller.begin(cx.env, Owner::Step(self.id), Work::check(cx.env, *table, writes));
        self.state = State::Checking { step, rpc, merge: Box::new(merge) };
    }

    /// Ends the step if its one key has no room, and otherwise journals the merge.
    pub(super) fn checked(&mut self, cx: &mut Context, shared: &mut SchedulerState, outcome: Outcome) {
        let State::Checking { step, ref merge, .. } = self.state else {
            unreachable!("only a workflow that has asked is answered")
        };
        let Op::Merge { table, ref writes } = **merge else { unreachable!("only a merge is checked") };
        let full_keys = match outcome {
            Outcome::FullKeys(keys) if writes.len() == 1 && keys.len() == 1 => {
                covered("merge found full with nothing sent");
                return self.end_step(cx, shared, Outcome::Full);
            }
            Outcome::FullKeys(keys) => keys,
            // The merge has one key, which is sealed or gone.
            _ => writes.iter().map(|(key, _)| key.clone()).collect(),
        };
        let intent = Intent::Op { op: Op::clone(merge), number: shared.numbers.next(), full_keys };
        self.intend(cx, shared, step, intent);
        if let Some(limit) = limit_of(cx.env, table) {
            self.log(cx, shared, &encode(&JournalEntry::Limit(limit)));
            self.obligations.limit = Some(limit);
        }
        if cx.env.lifespans.of(table).is_some() {
            let readings = cx.env.clocks.latest(cx.env.now);
            self.log(cx, shared, &encode(&JournalEntry::Checked(readings)));
            self.obligations.checked = Some(Box::new(readings));
        }
        self.act_after_commit(cx, None);
    }

    /// What the pending merge does next, in those of its keys that are not among the `full_keys`.
    pub(super) fn merge_work(
        &self,
        env: &Env,
        table: TableId,
        writes: Vec<(Bytes, Facts)>,
        full_keys: &[Bytes],
        is_inherited: bool,
    ) -> Work {
        let work = self.undated_merge_work(env, table, writes, full_keys, is_inherited);
        match &self.obligations.checked {
            Some(start) => work.begun_at(env, start),
            None => work,
        }
    }

    fn undated_merge_work(
        &self,
        env: &Env,
        table: TableId,
        writes: Vec<(Bytes, Facts)>,
        full_keys: &[Bytes],
        is_inherited: bool,
    ) -> Work {
        let merger = if is_inherited { Merger::Inherited } else { Merger::Checked(self.wait.since) };
        let by_reservation = BTreeSet::from_iter(full_keys.iter().rev().take(self.obligations.refusals as usize));
        let (has_one_key, full_keys) = (writes.len() == 1, BTreeSet::from_iter(full_keys));
        let (refused, writes): (Vec<_>, Vec<_>) = writes.into_iter().partition(|(key, _)| full_keys.contains(key));
        let skips_reserving = planted(Bug::NoReservation) || is_inherited && planted(Bug::InheritedMergeIsForced);
        let Some(served) = limit_of(env, table).filter(|_| !skips_reserving) else {
            return Work::merge_for(env, merger, table, writes).beside_refused(env, Merger::Refused, table, refused);
        };
        let limit = self.obligations.limit.unwrap_or(served) as usize;
        let reserved = self.obligations.reserved.as_ref();
        if reserved.is_none() && !writes.is_empty() {
            return Work::reserve(env, merger, table, writes, limit, has_one_key);
        }
        let (refused, unreserved) = refused.into_iter().partition(|(key, _)| by_reservation.contains(key));
        let knows_whom = !is_inherited && !env.config.layout.has_reordered();
        let asked = |key: &Bytes| self.deferred.get(key).copied().filter(|_| knows_whom).unwrap_or(u8::MAX);
        let place = |key: &Bytes| match reserved.and_then(|it| it.get(key)) {
            Some(&founding) => Reserved::Granted { founding },
            None => Reserved::Deferred { asked: asked(key) },
        };
        Work::claim(env, merger, table, writes.into_iter().map(|(key, facts)| (place(&key), key, facts)), limit)
            .beside_refused(env, Merger::Refused, table, refused)
            .beside_refused(env, Merger::Unreserved, table, unreserved)
    }

    /// Whether the outcome `Expired` may rest on an age that only this node's clock has given.
    pub(super) fn must_time_merge_again(&self) -> bool {
        let Some((_, Intent::Op { op: Op::Merge { writes, .. }, full_keys, .. })) = &self.obligations.pending else {
            return false;
        };
        !self.has_met_tombstone && self.obligations.checked.is_some() && full_keys.len() < writes.len()
    }

    /// Ends the merge as expired if it is still young. Otherwise it is sent again, since only its keys' tombstones show which
    /// of them that age matters for.
    pub(super) fn time_merge_again(&mut self, cx: &mut Context, shared: &mut SchedulerState) {
        if let Some((step, Intent::Op { op: Op::Merge { table, .. }, .. })) = self.obligations.pending
            && let Some((start, lifespan)) = self.obligations.checked.as_ref().zip(cx.env.lifespans.of(table))
            && cx.env.clocks.latest(cx.env.now).ages(start).all(|age| age < lifespan.shortest)
        {
            return self.finish(cx, shared, step, Outcome::Expired);
        }
        self.act(cx, shared, None, true);
    }

    /// Ends the step if no key has room, and otherwise journals which reservations have been decided.
    pub(super) fn reserved(&mut self, cx: &mut Context, shared: &mut SchedulerState, keys: Vec<(Bytes, Reserved)>) {
        let Some((_, Intent::Op { op: Op::Merge { writes, .. }, .. })) = &self.obligations.pending else {
            unreachable!("only a merge reserves")
        };
        let (mut granted, mut refused, mut deferred) = (Vec::new(), Vec::new(), BTreeMap::new());
        let mut with_room = Vec::new();
        for (key, reserved) in keys {
            match reserved {
                Reserved::Granted { founding } => granted.push((key, founding)),
                Reserved::HasRoom => with_room.push(key),
                Reserved::Refused => refused.push(key),
                Reserved::Deferred { asked } => _ = deferred.insert(key, asked),
                // This need not be journalled, since a successor would be told the same.
                Reserved::Void => {
                    covered("reserved again after a forced recovery");
                    self.obligations.reserved = None;
                    return self.act(cx, shared, None, true);
                }
            }
        }
        self.deferred = deferred;
        if refused.len() == writes.len() {
            return self.end_step(cx, shared, Outcome::Full);
        }
        self.log(cx, shared, &encode(&JournalEntry::Reserved { granted: granted.clone(), refused: refused.clone() }));
        self.obligations.note_reserved(granted, refused).expect("a merge is pending");
        if !with_room.is_empty() {
            covered("a key that seemed full had room");
            self.obligations.note_room(&with_room).expect("a merge is pending");
            self.log(cx, shared, &encode(&JournalEntry::FoundRoom(with_room)));
        }
        self.act_after_commit(cx, None);
    }
}

fn limit_of(env: &Env, table: TableId) -> Option<u32> {
    let TableKind::Lattice { limit } = env.table(table)?.kind else { return None };
    Some(limit?.try_into().unwrap_or(u32::MAX))
}
