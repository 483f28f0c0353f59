//! How each operation is split into parts, and how their outcomes are put together.

use std::collections::BTreeMap;

use smallvec::SmallVec;

use super::ask::Question;
use super::peers::Need;
use super::quorum::{Quorum, Stage};
use crate::env::Env;
use crate::probe::{Bug, planted};
use crate::wire::{Admission, Ask, Phase, Ticket};
use crate::{Bytes, Derived, Facts, MILLISECOND, Op, Outcome, Shard, StepId, TableId, TableKind, Time};

/// Connections rarely lose a packet, so a quick resend would mostly add to the load that caused the delay.
const PATIENCE: Time = 100 * MILLISECOND;
/// A workflow takes as long as its outside calls do.
const WORKFLOW_PATIENCE: Time = 700 * MILLISECOND;

pub struct Work {
    pub(super) parts: SmallVec<[Part; 1]>,
    /// The wait before the first resend.
    pub(super) patience: Time,
    /// The outcome if there are no parts.
    empty: Outcome,
}

pub(super) enum Part {
    Quorum(Quorum),
    Question(Question),
    Done(Outcome),
}

impl Work {
    /// For the operations that need no workflow.
    pub fn of(env: &Env, step: StepId, op: Op) -> Work {
        match op {
            Op::Merge { table, mut writes } => {
                plant_in_merge(&mut writes);
                let merge = |(key, facts)| {
                    let mut quorum = Quorum::new(env, table, key, Stage::Merge { repair: false }, facts);
                    quorum.may_stay_unknown = true;
                    Part::Quorum(quorum)
                };
                Work::new(writes.into_iter().map(merge))
            }
            Op::Read { table, keys, .. } => {
                let read = |key| Part::Quorum(Quorum::new(env, table, key, Stage::Read, Facts::default()));
                Work { empty: Outcome::Facts(Vec::new()), ..Work::new(keys.into_iter().map(read)) }
            }
            Op::Deliver { table, deliveries } => Work::ask(
                deliveries
                    .into_iter()
                    .map(|delivery| (env.shard_of(table, &delivery.key), Ask::Deliver { table, delivery })),
            ),
            Op::Peek { table, keys, .. } => {
                let empty = match env.schema.tables[table as usize].kind {
                    TableKind::Bounded => Outcome::Units(Vec::new()),
                    _ => Outcome::Values(Vec::new()),
                };
                let peeks = keys.into_iter().map(|key| (env.shard_of(table, &key), Ask::Peek { table, key }));
                Work { empty, ..Work::ask(peeks) }
            }
            Op::Once { role, version, key, identity, event } => {
                let shard = env.config.layout.shard_of(role, &key);
                let once = Ask::Once(Admission { step, version, key, identity, event });
                Work { patience: WORKFLOW_PATIENCE, ..Work::ask([(shard, once)]) }
            }
            op => unreachable!("the checker allows {op:?} only in a workflow"),
        }
    }

    pub fn merge(env: &Env, writes: impl IntoIterator<Item = Derived>, repair: bool) -> Work {
        let merge = |write: Derived| Quorum::new(env, write.table, write.key, Stage::Merge { repair }, write.facts);
        Work::new(writes.into_iter().map(merge).map(Part::Quorum))
    }

    pub fn fence(env: &Env, table: TableId, key: Bytes, round: u64) -> Work {
        Work::new([Part::Quorum(Quorum::new(env, table, key, Stage::Fence { round }, Facts::default()))])
    }

    pub fn announce(env: &Env, table: TableId, key: Bytes, phase: Phase, cut: Facts, note: Bytes) -> Work {
        Work::new([Part::Quorum(Quorum::new(env, table, key, Stage::Announce { phase, note }, cut))])
    }

    pub fn take(env: &Env, ticket: Ticket, table: TableId, amounts: Vec<(Bytes, u64)>) -> Work {
        let mut by_shard = BTreeMap::<Shard, Vec<_>>::new();
        for (key, amount) in amounts {
            by_shard.entry(env.shard_of(table, &key)).or_default().push((key, amount));
        }
        Work::ask(by_shard.into_iter().map(|(shard, amounts)| (shard, Ask::Take { ticket, table, amounts })))
    }

    pub fn ask(asks: impl IntoIterator<Item = (Shard, Ask)>) -> Work {
        let is_skipped = |(shard, ask): &(Shard, Ask)| {
            planted(Bug::ReleaseSkipsAShard) && shard.index > 0 && matches!(ask, Ask::Settle { commit: false, .. })
        };
        Work::new(
            asks.into_iter()
                .filter(|ask| !is_skipped(ask))
                .map(|(shard, ask)| Part::Question(Question::new(shard, &ask))),
        )
    }

    pub(super) fn new(parts: impl IntoIterator<Item = Part>) -> Work {
        Work { parts: parts.into_iter().collect(), patience: PATIENCE, empty: Outcome::Done }
    }

    /// The shards that it calls on, and what it needs there.
    pub fn shards(&self) -> impl Iterator<Item = (Shard, Need)> {
        self.parts.iter().filter_map(Part::target)
    }

    pub(super) fn outcome(self) -> Outcome {
        let outcomes = self.parts.into_iter().filter_map(|part| match part {
            Part::Done(outcome) => Some(outcome),
            _ => None,
        });
        outcomes.reduce(combine).unwrap_or(self.empty)
    }
}

impl Part {
    pub(super) fn target(&self) -> Option<(Shard, Need)> {
        match self {
            Part::Quorum(quorum) => Some((quorum.shard(), Need::Majority)),
            Part::Question(question) => Some((question.shard(), question.need)),
            Part::Done(_) => None,
        }
    }

    /// Of stored data.
    pub(super) fn bytes(&self) -> usize {
        match self {
            Part::Quorum(quorum) => quorum.bytes(),
            Part::Question(_) => 0,
            Part::Done(outcome) => outcome.bytes_read(),
        }
    }
}

fn plant_in_merge(writes: &mut Vec<(Bytes, Facts)>) {
    if planted(Bug::MergeSkipsAKey) && writes.len() > 1 {
        writes.pop();
    }
    if planted(Bug::MergeSplitsAKey) {
        let singly = |(key, facts): &(Bytes, Facts)| -> Vec<_> {
            facts.iter().map(|fact| (key.clone(), Facts::of([fact]))).collect()
        };
        *writes = writes.iter().flat_map(singly).collect();
    }
}

/// Lists are joined. Otherwise the more lasting refusal wins.
fn combine(first: Outcome, second: Outcome) -> Outcome {
    fn join<T>(mut first: Vec<T>, second: Vec<T>) -> Vec<T> {
        first.extend(second);
        first
    }
    let rank = |outcome: &Outcome| match outcome {
        Outcome::Full if planted(Bug::FullBeatsSealed) => 3,
        Outcome::Busy if planted(Bug::BusyBeatsShort) => 3,
        Outcome::Sealed | Outcome::Short(_) | Outcome::Final { .. } => 2,
        Outcome::Full | Outcome::Busy => 1,
        _ => 0,
    };
    match (first, second) {
        (Outcome::Facts(a), Outcome::Facts(b)) => Outcome::Facts(join(a, b)),
        (Outcome::Units(a), Outcome::Units(b)) => Outcome::Units(join(a, b)),
        (Outcome::Values(a), Outcome::Values(b)) => Outcome::Values(join(a, b)),
        (Outcome::Short(a), Outcome::Short(b)) if !planted(Bug::ShortForgetsAShard) => Outcome::Short(join(a, b)),
        (a, b) => std::cmp::max_by_key(a, b, rank),
    }
}
