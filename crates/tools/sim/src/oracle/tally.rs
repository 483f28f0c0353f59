//! Enters one operation in the ledger.

use becalm_node::{Bytes, Op, Outcome, TableId};

use super::Judge;
use super::ledger::{
    Access, AccessKind, Ending, Fate, Increment, Ledger, Read, Rejection, Seal, Sealing, Span, StateKey, Take, Taking,
    Write,
};
use super::wire::FactMap;

/// An operation, with all that is known of it once its run is over.
pub struct Tally<'h> {
    pub span: Span,
    pub op: &'h Op,
    pub outcome: Option<&'h Outcome>,
    /// Whether its attempt was refused.
    pub refused: bool,
    pub ending: Ending,
}

impl Ledger<'_> {
    pub fn enter(&mut self, judge: &Judge, Tally { span, op, outcome, refused, ending }: Tally) {
        if let Some(table) = op.table().filter(|&table| judge.is_retired(table)) {
            let tally = Tally { span, op, outcome, refused, ending };
            return self.retired.entry(table).or_default().enter(&judge.newest_with(table).0, tally);
        }
        let is_retired = |table| judge.is_retired(table);
        let state_key = |table: &TableId, key: &Bytes| (judge.state(*table), key.clone());
        let fate = match outcome {
            Some(Outcome::Done) => Fate::Acknowledged,
            _ if refused => Fate::Refused,
            _ => Fate::Unknown,
        };
        match (op, outcome) {
            (Op::Merge { table, writes }, Some(Outcome::Expired | Outcome::MaybeMerged)) => {
                self.find_gone(judge, span, writes.iter().map(|(key, _)| state_key(table, key)).collect())
            }
            (Op::Seal { table, key } | Op::Fold { table, key, .. }, Some(Outcome::Expired)) => {
                self.find_gone(judge, span, vec![state_key(table, key)])
            }
            _ => {}
        }
        match (op, outcome) {
            (Op::Merge { table, writes }, _) => {
                let writes = writes.iter().map(|(key, facts)| (state_key(table, key), FactMap::from(facts)));
                self.merge(span, writes.collect(), fate, outcome);
            }
            (Op::Increment { table, increments }, _) => {
                for it in increments {
                    let increment = Increment { span, identity: it.identity.clone(), amount: it.amount, fate };
                    self.counters.entry(state_key(table, &it.key)).or_default().increments.push(increment);
                }
            }
            (Op::Read { table, keys, .. } | Op::LeaderRead { table, keys, .. }, Some(outcome)) => {
                self.read(judge, span, keys.iter().map(|key| state_key(table, key)), outcome);
            }
            (Op::Seal { table, key }, Some(outcome)) => {
                let outcome = match outcome {
                    Outcome::SealedValue(facts) => Sealing::SealedValue(facts.into()),
                    Outcome::Busy => Sealing::Busy,
                    Outcome::Sealed => Sealing::Sealed,
                    _ => Sealing::Unavailable,
                };
                self.lattices.entry(state_key(table, key)).or_default().seals.push(Seal { span, outcome, ending });
            }
            (Op::Take { table, amounts }, Some(outcome)) => {
                let amounts = amounts.iter().map(|(key, amount)| (state_key(table, key), *amount));
                self.take(span, amounts.collect(), outcome, &ending);
            }
            (Op::Fold { table, key, .. }, Some(Outcome::Folded { before, after })) => {
                let value = |stored| judge.ordered(judge.state(*table), stored).expect("the replay decoded it");
                let kind = AccessKind::Changed { before: value(before.as_ref()), after: value(Some(after)) };
                self.folds.entry(state_key(table, key)).or_default().push(Access { span, kind });
                let last = self.last_folds.entry(state_key(table, key)).or_default();
                *last = span.began.max(*last);
            }
            (Op::Erase { key, tables, .. }, _) => {
                for &table in tables {
                    let (judge, state) = judge.newest_with(table);
                    let ledger = if is_retired(table) { self.retired.entry(table).or_default() } else { &mut *self };
                    ledger.erasures.entry((state, key.clone())).or_default().push(span);
                    if outcome.is_some() {
                        ledger.find_gone(&judge, span, vec![(state, key.clone())]);
                    }
                }
            }
            (Op::Call { call, .. }, Some(Outcome::Response { status, body })) => {
                self.calls.push((span, (**call).clone(), *status, body.clone()));
            }
            _ => {}
        }
    }

    fn merge(&mut self, span: Span, writes: Vec<(StateKey, FactMap)>, fate: Fate, outcome: Option<&Outcome>) {
        // With several keys, neither `full` nor `expired` says which of them were left as they were.
        let is_denied = matches!(outcome, Some(Outcome::Full | Outcome::Expired));
        let fate = if is_denied && writes.len() == 1 { Fate::Refused } else { fate };
        for (state_key, facts) in writes.iter().cloned() {
            self.lattices.entry(state_key).or_default().writes.push(Write { span, facts, fate });
        }
        match outcome {
            Some(Outcome::Sealed) => self.rejections.push((span, Rejection::Sealed, writes)),
            Some(Outcome::MaybeMerged) => {
                self.merges_in_doubt.push((span, writes.into_iter().map(|it| it.0).collect()))
            }
            Some(Outcome::Full) => self.rejections.push((span, Rejection::Full, writes)),
            _ => {}
        }
    }

    pub fn read(&mut self, judge: &Judge, span: Span, state_keys: impl Iterator<Item = StateKey>, outcome: &Outcome) {
        if *outcome == Outcome::Expired {
            return self.find_gone(judge, span, state_keys.collect());
        }
        for (index, state_key) in state_keys.enumerate() {
            match outcome {
                Outcome::Facts(all) => {
                    let read = Read { span, facts: (&all[index]).into(), payload: None };
                    self.lattices.entry(state_key).or_default().reads.push(read);
                }
                Outcome::Final { facts, payload } => {
                    let read = Read { span, facts: facts.into(), payload: Some(payload.clone()) };
                    self.lattices.entry(state_key).or_default().reads.push(read);
                }
                Outcome::Units(all) => self.counters.entry(state_key).or_default().counts.push((span, all[index])),
                Outcome::Values(all) => {
                    let value = judge.ordered(state_key.0, all[index].as_ref()).expect("a stored value is well formed");
                    let kind = AccessKind::Changed { before: value.clone(), after: value };
                    self.folds.entry(state_key).or_default().push(Access { span, kind });
                }
                _ => {}
            }
        }
    }

    fn find_gone(&mut self, judge: &Judge, span: Span, state_keys: Vec<StateKey>) {
        for state_key in state_keys.iter().cloned() {
            match judge.context.program.states[state_key.0].kind {
                becalm_ir::StateKind::Lattice { .. } => _ = self.lattices.entry(state_key).or_default(),
                _ => _ = self.folds.entry(state_key).or_default(),
            }
        }
        self.expired.push((span, state_keys));
    }

    fn take(&mut self, span: Span, amounts: Vec<(StateKey, u64)>, outcome: &Outcome, ending: &Ending) {
        for (state_key, amount) in amounts.iter().cloned() {
            let outcome = match outcome {
                Outcome::Done => Taking::Held,
                Outcome::Short(keys) if keys.contains(&state_key.1) => Taking::Short,
                Outcome::Unavailable => Taking::GaveUp,
                _ => Taking::Declined,
            };
            self.counters.entry(state_key).or_default().takes.push(Take {
                span,
                amount,
                outcome,
                ending: ending.clone(),
            });
        }
        if *outcome == Outcome::Busy {
            self.contended.push((span, amounts));
        }
    }
}
