//! What each operation means to a workflow, before it is begun and after it has an outcome.

use super::holds::{Chore, Fence, Hold};
use super::{Shared, Workflow};
use crate::bytes::encode;
use crate::client::Work;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::call::{Calling, idempotency_key};
use crate::leader::journal::{Intent, Note};
use crate::probe::{Bug, mark, planted};
use crate::wire::{Ask, Ticket};
use crate::{Bytes, Call, Derived, Facts, Op, Outcome, SECOND, Shard, StepId, TableId, Time};

pub enum Doing {
    /// Nothing, and nothing will wake it.
    Parked,
    Reading {
        may_give_up: bool,
    },
    Resting,
    /// Something that has no end but success.
    Writing,
    /// A seal of a key that another workflow has locked.
    Locked {
        table: TableId,
        key: Bytes,
    },
    Sealing(Fence),
    Taking(Vec<Shard>),
    Calling(Box<Calling>),
    /// With the keys to unlock afterwards.
    Settling {
        locks: Vec<(TableId, Bytes)>,
        begun: bool,
    },
    Answered,
}

impl Workflow {
    /// `intent` is from the journal, if an earlier leader got that far.
    pub(super) fn plan(&mut self, cx: &mut Context, shared: &mut Shared, step: StepId, op: Op, intent: Option<Intent>) {
        let intent = intent.or_else(|| self.choose(cx, shared, &op));
        self.plan_with(cx.env, shared, step, op, intent);
    }

    /// For a step that the journal says is over.
    pub(super) fn plan_again(
        &mut self,
        cx: &Context,
        shared: &mut Shared,
        step: StepId,
        op: Op,
        intent: Option<Intent>,
    ) {
        self.plan_with(cx.env, shared, step, op, intent);
        self.work = None;
        self.owed.retain(|chore| !chore.is_urgent());
    }

    fn choose(&mut self, cx: &mut Context, shared: &mut Shared, op: &Op) -> Option<Intent> {
        let intent = match op {
            Op::Seal { table, key } if !shared.locks.has(*table, key) || planted(Bug::NoSealLock) => {
                Intent::Seal { round: shared.next_number() }
            }
            Op::Call { call, .. } => Intent::Call { body: call.body.clone(), since: cx.env.clocks.moment(cx.env.now) },
            _ => return None,
        };
        self.note(cx, shared, &encode(&Note::Intent(intent.clone())));
        Some(intent)
    }

    fn plan_with(&mut self, env: &Env, shared: &mut Shared, step: StepId, op: Op, intent: Option<Intent>) {
        let ticket = Ticket { sender: shared.shard, workflow: self.number, step };
        self.step = step;
        (self.doing, self.work) = match (op, intent) {
            (Op::Again, _) => (Doing::Resting, None),
            (op @ (Op::Read { may_give_up, .. } | Op::Peek { may_give_up, .. }), _) => {
                (Doing::Reading { may_give_up }, Some(Work::of(env, step, op)))
            }
            (Op::Seal { table, key }, Some(Intent::Seal { round })) => {
                shared.locks.add(table, &key);
                let work = Work::fence(env, table, key.clone(), round);
                (Doing::Sealing(Fence { table, key, round }), Some(work))
            }
            (Op::Seal { table, key }, _) => (Doing::Locked { table, key }, None),
            (Op::Take { table, amounts }, _) => {
                let work = Work::take(env, ticket, table, amounts);
                (Doing::Taking(work.shards().map(|(shard, _)| shard).collect()), Some(work))
            }
            (Op::Fold { table, key, event }, _) => (
                Doing::Writing,
                Some(Work::ask([(env.shard_of(table, &key), Ask::Fold { ticket, table, key, event })])),
            ),
            (Op::Call { call, retry_seconds, settles }, Some(Intent::Call { body, since })) => {
                let key = idempotency_key(&env.config.cluster, &self.name, step);
                let (call, retry_for) = (Call { body, ..*call }, retry_seconds.saturating_mul(SECOND));
                let inherited = self.inherited;
                let calling = Calling { call, key, settles, since, inherited, retry_for, attempts: 0, given_up: false };
                (Doing::Calling(Box::new(calling)), None)
            }
            (Op::Settle { holds }, _) => {
                (Doing::Settling { locks: self.owe_verdicts(shared, holds), begun: false }, None)
            }
            // What an earlier leader sent may yet land, so this one cannot say `full`.
            (Op::Merge { table, writes }, _) if self.inherited => {
                let writes = writes.into_iter().map(|(key, facts)| Derived { table, key, facts });
                (Doing::Writing, Some(Work::merge(env, writes, true)))
            }
            (op, _) => (Doing::Writing, Some(Work::of(env, step, op))),
        };
    }

    /// Keeps track of what the workflow holds and owes, now that the step is over.
    pub(super) fn conclude(&mut self, shared: &mut Shared, outcome: &Outcome) {
        (self.job, self.wake_at, self.queued) = (None, Time::MAX, 0);
        match (std::mem::replace(&mut self.doing, Doing::Parked), outcome) {
            (Doing::Sealing(fence), Outcome::Cut(cut)) => {
                shared.cuts.add(fence.table, &fence.key);
                self.holds.push((self.step, Hold::Seal(fence, cut.clone())));
            }
            (Doing::Sealing(fence), _) => {
                shared.locks.remove(fence.table, &fence.key);
                // Some replica may be frozen, or be frozen later by a slow message.
                if *outcome != Outcome::Sealed {
                    self.owed.push(Chore::Announce { fence, cut: Facts::default(), note: None, urgent: false });
                }
            }
            (Doing::Taking(shards), Outcome::Done) => self.holds.push((self.step, Hold::Take(shards))),
            (Doing::Taking(shards), _) => {
                mark("failed take undone");
                self.owed.push(Chore::Settle { step: self.step, shards, commit: false });
            }
            (Doing::Settling { locks, .. }, _) => {
                locks.iter().for_each(|(table, key)| shared.locks.remove(*table, key))
            }
            _ => {}
        }
    }
}
