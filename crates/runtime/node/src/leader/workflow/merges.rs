//! A workflow's merge into a state that has a size limit.
//!
//! Once a merge has been sent, only all of the replicas that it may have gone to can say `full`, and a workflow has no
//! other way to end the step. So it first *checks* for room, at a majority and before it journals any intent. Until that
//! is over it has sent nothing that could land, and so it can be told `full`, be suspended, or be cancelled.
//!
//! The key may fill after the check. So once the intent is committed, the workflow *reserves* a place in each key to which
//! it brings one fact, which a majority can grant or refuse. The result is committed before any fact is sent, so that a
//! deposed leader cannot send one for which its successor says `full`.

use std::collections::BTreeSet;

use super::{SchedulerState, State, Workflow};
use crate::bytes::encode;
use crate::caller::{Merger, Owner, Work};
use crate::consensus::journal::{Intent, JournalEntry};
use crate::env::Env;
use crate::leader::Context;
use crate::sim_hooks::covered;
use crate::{Bytes, Facts, Op, Outcome, StepId, TableId};

impl Workflow {
    pub(super) fn check_for_room(&mut self, cx: &mut Context, step: StepId, merge: Op) {
        let Op::Merge { table, writes } = &merge else { unreachable!("only a merge needs room") };
        let rpc = cx.caller.begin(cx.env, Owner::Step(self.id), Work::check(cx.env, *table, writes));
        self.state = State::Checking { step, rpc, merge: Box::new(merge) };
    }

    /// The outcome of the pending step, given that of its RPC, which left out any keys that were found full.
    pub(super) fn with_full_keys(&self, outcome: Outcome) -> Outcome {
        match &self.obligations.pending {
            Some((_, Intent::Op { full_keys, .. })) if !full_keys.is_empty() && outcome == Outcome::Done => {
                Outcome::Full
            }
            _ => outcome,
        }
    }

    /// Ends the step if no key has room, and otherwise journals the merge.
    pub(super) fn checked(&mut self, cx: &mut Context, shared: &mut SchedulerState, outcome: Outcome) {
        let State::Checking { step, ref merge, .. } = self.state else {
            unreachable!("only a workflow that has asked is answered")
        };
        let full_keys = if let Outcome::FullKeys(keys) = outcome { keys } else { Vec::new() };
        if matches!(&**merge, Op::Merge { writes, .. } if !writes.is_empty() && writes.len() == full_keys.len()) {
            covered("merge found full with nothing sent");
            return self.end_step(cx, shared, Outcome::Full);
        }
        let intent = Intent::Op { op: Op::clone(merge), number: shared.numbers.next(), full_keys };
        self.intend(cx, shared, step, intent);
        self.act_after_commit(cx, None);
    }

    /// The reservations that the pending merge needs before it is sent, if any.
    pub(super) fn reservations_to_make(&self, env: &Env) -> Option<Work> {
        let Some((_, Intent::Op { op: Op::Merge { table, writes }, full_keys, .. })) = &self.obligations.pending else {
            return None;
        };
        if self.obligations.has_reserved || !env.has_limit(*table) {
            return None;
        }
        let full_keys = BTreeSet::from_iter(full_keys);
        let single = writes.iter().filter(|(key, facts)| facts.len() == 1 && !full_keys.contains(key));
        let single = Vec::from_iter(single.cloned());
        // As in the check, a frozen key must not hold up the others.
        (!single.is_empty()).then(|| Work::reserve(env, *table, single, writes.len() == 1))
    }

    /// Ends the step if no key has room, and otherwise journals which have been `refused`.
    pub(super) fn reserved(&mut self, cx: &mut Context, shared: &mut SchedulerState, refused: Vec<Bytes>) {
        let Some((_, Intent::Op { op: Op::Merge { writes, .. }, full_keys, .. })) = &self.obligations.pending else {
            unreachable!("only a merge reserves")
        };
        if full_keys.len() + refused.len() == writes.len() {
            return self.end_step(cx, shared, Outcome::Full);
        }
        self.log(cx, shared, &encode(&JournalEntry::Reserved(refused.clone())));
        self.obligations.note_reserved(refused).expect("a merge is pending");
        self.act_after_commit(cx, None);
    }
}

pub(super) fn merge_where_there_is_room(
    env: &Env,
    merger: Merger,
    table: TableId,
    writes: Vec<(Bytes, Facts)>,
    full_keys: &[Bytes],
) -> Work {
    let full_keys = BTreeSet::from_iter(full_keys);
    Work::merge_for(env, merger, table, writes.into_iter().filter(|(key, _)| !full_keys.contains(key)))
}
