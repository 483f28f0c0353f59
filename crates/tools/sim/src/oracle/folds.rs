//! Whether the folds and reads of each ordered value fit in one chain that respects real time.
//!
//! This is the search of Wing and Gong. It is short because every fold says what it began from, and because each is
//! known to have happened: a fold is always part of a workflow, and a workflow always finishes.

use std::collections::BTreeSet;

use becalm_interpret::Value;

use super::ledger::{Access, AccessKind, Ledger};
use super::{Judge, require};
use crate::Violation;

pub fn check(judge: &Judge, ledger: &Ledger) -> Result<(), Violation> {
    for (state_key, accesses) in &ledger.folds {
        let mut search = Search { accesses, tried: BTreeSet::new(), fewest_left: (0..accesses.len()).collect() };
        let found = search.orders(&judge.initial(state_key.0), search.fewest_left.clone());
        let left: Vec<_> = search.fewest_left.iter().take(4).map(|&index| accesses[index].span).collect();
        require!(found, "folds form one chain", "{}: the longest has no place for {left:?}", judge.name(state_key));
    }
    Ok(())
}

struct Search<'l, 'p> {
    accesses: &'l [Access<'p>],
    tried: BTreeSet<(Value, Vec<usize>)>,
    fewest_left: Vec<usize>,
}

impl Search<'_, '_> {
    /// Whether the accesses that are `left` can follow `value` in some order.
    fn orders(&mut self, value: &Value, mut left: Vec<usize>) -> bool {
        // An access that changes nothing can never be in the way, so it goes as early as it fits.
        while let Some((index, _)) = self.next(value, &left).into_iter().find(|(_, after)| after == value) {
            left.retain(|&other| other != index);
        }
        if left.len() < self.fewest_left.len() {
            self.fewest_left = left.clone();
        }
        let without = |index| left.iter().copied().filter(|&other| other != index).collect();
        left.is_empty()
            || self.tried.insert((value.clone(), left.clone()))
                && self.next(value, &left).into_iter().any(|(index, after)| self.orders(&after, without(index)))
    }

    /// The accesses that can come next, each with the value after it. Of those that do the same, only the one that
    /// ends first need be tried.
    fn next(&self, value: &Value, left: &[usize]) -> Vec<(usize, Value)> {
        let first_end = left.iter().map(|&index| self.accesses[index].span.ended).min().unwrap_or(0);
        let after = |&index: &usize| match &self.accesses[index] {
            Access { span, .. } if span.began > first_end => None,
            Access { kind: AccessKind::Changed { before, after }, .. } => {
                (before == value).then(|| (index, after.clone()))
            }
            Access { kind: AccessKind::Errored(event), .. } => {
                event.folded(&super::versions::as_folded_by(event, value)).is_err().then(|| (index, value.clone()))
            }
        };
        let mut next: Vec<_> = left.iter().filter_map(after).collect();
        next.sort_by(|a, b| (&a.1, self.accesses[a.0].span.ended).cmp(&(&b.1, self.accesses[b.0].span.ended)));
        next.dedup_by(|a, b| a.1 == b.1);
        next
    }
}
