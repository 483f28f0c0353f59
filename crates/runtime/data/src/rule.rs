//! The loops of a `watch` rule, which can stop between any two turns and go on from there later.
//!
//! A *round* is one way through a rule's steps, with one item for each `each`. The budget is for one round: every turn
//! begins with what was left when its loop began. So whether a round fits never depends on which others run with it.

use becalm_node::{RuleProgress, RuleSlice};

use crate::{Fault, budget};

/// Where one call of a rule's function has got to in the rule's loops.
pub struct Rounds<'a> {
    /// What to run. Each loop takes its own index off the front of `from`.
    slice: RuleSlice<'a>,
    /// The index of the present turn of each loop that has been entered.
    position: Vec<usize>,
    /// Its cost so far is that of the finished turns. The way back to `from` counts last, so every call gets further.
    progress: RuleProgress,
}

impl Rounds<'_> {
    /// Runs a slice of the rule whose steps are `steps`.
    pub fn run(slice: RuleSlice, steps: impl FnOnce(&mut Rounds) -> Result<(), Fault>) -> RuleProgress {
        let mut rounds = Rounds { slice, position: Vec::new(), progress: RuleProgress::default() };
        rounds.turn(slice.budget, steps);
        rounds.progress
    }

    /// Runs an `each` step. `rest` is all the steps after it.
    #[inline]
    pub fn each<T>(&mut self, items: impl Iterator<Item = T>, mut rest: impl FnMut(&mut Self, T) -> Result<(), Fault>) {
        let first = self.slice.from.split_off_first().map_or(0, |index| *index);
        let left = budget::left().unwrap_or(0);
        for (index, item) in items.enumerate().skip(first) {
            self.position.push(index);
            if index > first && self.progress.cost >= self.slice.work {
                self.progress.rest = Some(self.position.clone());
            } else {
                self.turn(left, |rounds| rest(rounds, item));
            }
            self.position.pop();
            if self.progress.rest.is_some() {
                break;
            }
        }
        budget::renew(left);
    }

    /// A number that is out of range drops only what this turn was deriving.
    #[inline]
    fn turn(&mut self, left: usize, steps: impl FnOnce(&mut Self) -> Result<(), Fault>) {
        budget::renew(left);
        match steps(self) {
            Ok(()) => {}
            Err(Fault::OverBudget) => self.progress.is_over_budget = true,
            Err(_) => self.progress.errors += 1,
        }
        self.progress.cost += left - budget::left().unwrap_or(0);
    }
}
