//! A workflow's lasting effects: what it has done, or may have, that ending it would not undo.
//!
//! A refusal would deny them, and to release a hold beside them could make money: a credit stays, and its debit is given
//! back. So a workflow that has any is never refused, and keeps its holds until an operator names those very effects.
//!
//! They follow from the journal alone, so every leader lists the same, with or without the program's version. Reads,
//! halts and timers are left out, so that a workflow which only waits keeps its digest.

use xxhash_rust::xxh3::xxh3_64;

use crate::bytes::encode;
use crate::consensus::Name;
use crate::consensus::journal::Intent;
use crate::env::Env;
use crate::leader::workflow::call::idempotency_key;
use crate::leader::workflow::obligations::NamedTake;
use crate::leader::workflow::{SchedulerState, Workflow, abridged};
use crate::{Abandonment, Bytes, LastingEffect, ListedKeys, Op, Outcome, StepId, TableId, Verdict, may_have_stored};

/// How many bytes of one step's keys are kept for a listing, and what each key counts beside its own.
const KEPT_BYTES: usize = 2 << 10;
const KEY_OVERHEAD: usize = 16;

/// One lasting effect, in the form in which a workflow keeps it.
pub enum Done {
    /// `number` is that of the operation, or of the hold that was committed. No other in the group has it.
    Change {
        kind: fn(ListedKeys) -> LastingEffect,
        step: StepId,
        number: u64,
        keys: Keys,
    },
    Call(StepId),
    Erasure(StepId),
    EarlyAnswer(StepId),
}

/// The first keys of a step, each with its amount if it is a counter's.
pub struct Keys {
    table: TableId,
    first: Vec<(Bytes, Option<u64>)>,
    more: usize,
}

impl Keys {
    pub fn new<'a>(table: TableId, all: impl IntoIterator<Item = (&'a Bytes, Option<u64>)>) -> Keys {
        let (mut keys, mut bytes) = (Keys { table, first: Vec::new(), more: 0 }, 0);
        for (key, amount) in all {
            if bytes < KEPT_BYTES {
                keys.first.push((key[..key.len().min(KEPT_BYTES)].into(), amount));
            } else {
                keys.more += 1;
            }
            bytes += KEY_OVERHEAD + key.len();
        }
        keys
    }

    pub fn of_take((_, table, amounts): NamedTake) -> Keys {
        Keys::new(table, amounts.iter().map(|(key, amount)| (key, Some(*amount))))
    }

    pub fn of_increment(op: &Op) -> Option<Keys> {
        let Op::Increment { table, increments } = op else { return None };
        Some(Keys::new(*table, increments.iter().map(|it| (&it.key, Some(it.amount)))))
    }

    pub fn listed(&self, env: &Env) -> ListedKeys {
        let keys = self.first.iter().map(|(key, amount)| (abridged(key), *amount)).collect();
        let state = env.table(self.table).map_or_else(|| format!("retired state {}", self.table), |it| it.name.into());
        ListedKeys { state, keys, more: self.more }
    }
}

impl Done {
    pub fn change(kind: fn(ListedKeys) -> LastingEffect, step: StepId, number: u64, keys: Keys) -> Option<Done> {
        (!keys.first.is_empty()).then_some(Done::Change { kind, step, number, keys })
    }

    /// What a merge, an increment or a fold has left, unless it has certainly stored nothing. A merge that is `Full` has
    /// sent facts only if it `has_a_grant` of room in some key.
    pub fn of(step: StepId, intent: &Intent, outcome: &Outcome, has_a_grant: bool) -> Option<Done> {
        let (op, number) = intent.numbered_op()?;
        let (kind, keys): (fn(_) -> _, _) = match op {
            Op::Merge { writes, .. } if !may_have_stored(writes.len(), outcome) => return None,
            Op::Merge { .. } if *outcome == Outcome::Full && !has_a_grant => return None,
            Op::Merge { table, writes } => {
                let kind = if *outcome == Outcome::Done { LastingEffect::Merge } else { LastingEffect::PartialMerge };
                (kind, Keys::new(*table, writes.iter().map(|(key, _)| (key, None))))
            }
            Op::Increment { increments, .. } if !may_have_stored(increments.len(), outcome) => return None,
            Op::Increment { .. } => (LastingEffect::Increment, Keys::of_increment(op)?),
            Op::Fold { table, key, .. } if !matches!(outcome, Outcome::RuntimeError | Outcome::Expired) => {
                (LastingEffect::Fold, Keys::new(*table, [(key, None)]))
            }
            Op::Erase { .. } => return Some(Done::Erasure(step)),
            Op::EarlyAnswer(_) => return Some(Done::EarlyAnswer(step)),
            _ => return None,
        };
        Done::change(kind, step, number, keys)
    }

    /// What tells this effect from any other that the workflow could have had.
    pub fn id(&self) -> (StepId, u64) {
        match *self {
            Done::Change { step, number, .. } => (step, number),
            Done::Call(step) | Done::Erasure(step) | Done::EarlyAnswer(step) => (step, 0),
        }
    }
}

impl Workflow {
    pub(in crate::leader::workflow) fn has_effects(&self, shared: &SchedulerState) -> bool {
        !self.obligations.effects.is_empty() || self.may_have_forgotten_effects(shared)
    }

    /// The lasting effects in their order, with that of a pending step, which is always finished.
    pub(in crate::leader::workflow) fn listed_effects(&self, env: &Env, shared: &SchedulerState) -> Vec<LastingEffect> {
        let pending = self.obligations.pending.as_ref();
        let pending = pending.and_then(|(step, intent)| Done::of(*step, intent, &Outcome::Done, true));
        let listed = self.obligations.effects.iter().chain(&pending).map(|done| match done {
            Done::Change { kind, keys, .. } => kind(keys.listed(env)),
            Done::Erasure(_) => LastingEffect::Erasure,
            Done::EarlyAnswer(_) => LastingEffect::EarlyAnswer,
            Done::Call(step) => {
                let (config, request) = (&env.config, Name::request_of(&self.name));
                LastingEffect::Call {
                    idempotency_key: idempotency_key(&config.cluster, config.layout.seed, request, *step),
                }
            }
        });
        listed.chain(self.may_have_forgotten_effects(shared).then_some(LastingEffect::Forgotten)).collect()
    }

    /// A digest of the lasting effects and the holds, or `None` if there are no such effects.
    pub(in crate::leader::workflow) fn effects_digest(&self, shared: &SchedulerState) -> Option<String> {
        let effects = Vec::from_iter(self.obligations.effects.iter().map(Done::id));
        let holds = Vec::from_iter(self.obligations.hold_ids());
        // Numbers are unique only within a shard, so the request is named too.
        let named = (&self.name[..], self.id.number.0, effects, holds, self.may_have_forgotten_effects(shared));
        self.has_effects(shared).then(|| format!("{:016x}", xxh3_64(&encode(&named))))
    }

    /// Whether the operator has named the effects that the workflow has now, and has judged each of its takes.
    pub(in crate::leader::workflow) fn is_named_by(&self, shared: &SchedulerState, abandonment: &Abandonment) -> bool {
        self.effects_digest(shared).is_some_and(|digest| digest == abandonment.effects_digest)
            && abandonment.commits.len() == self.obligations.takes().count()
    }

    /// The settlement that an operator has ordered. A seal is always released, since only the program has its note.
    pub(in crate::leader::workflow) fn verdicts(&self, commits: &[bool]) -> Vec<(StepId, Verdict)> {
        let mut commits = commits.iter();
        let verdict = |step| match !self.obligations.is_seal(step) && commits.next() == Some(&true) {
            true => (step, Verdict::Commit { payload: Bytes::default() }),
            false => (step, Verdict::Release),
        };
        self.obligations.holds().map(verdict).collect()
    }
}
