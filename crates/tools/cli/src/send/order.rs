//! Rejects a row whose fold could be made before that of an earlier row, however long it waited to be sent.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use super::forecast::Forecast;

#[derive(Default)]
pub struct Order {
    /// The latest row that no other may follow, by the state and the key of its fold. There may be one for each row, and
    /// a hash table would need three times its size while it grows.
    obstacles: BTreeMap<u64, Obstacle>,
}

/// The line is only for messages.
#[derive(Clone, Copy)]
enum Obstacle {
    /// It will be sent later, with the rejects.
    Rejected { line: u32 },
    /// It is answered before its fold is made.
    Late { line: u32, identity: Option<NonZeroU32> },
    /// It is bad, but was passed over and is not among the rejects, so it may have been sent already.
    Missing { line: u32 },
}

impl Order {
    /// Takes each row in turn, and says why it may not be sent. `is_valid` is false if it is rejected anyway.
    pub fn check(&mut self, line: u64, forecast: &Forecast, is_valid: bool) -> Option<String> {
        let (line, own, problem) = (line as u32, identity(forecast), self.problem(forecast));
        for fold in &forecast.folds {
            if !is_valid || problem.is_some() {
                self.obstacles.insert(fold.place, Obstacle::Rejected { line });
            } else if fold.is_late {
                self.obstacles.insert(fold.place, Obstacle::Late { line, identity: own });
            }
        }
        problem
    }

    /// In place of `check`, takes a row that this run does not send, and that is not among the rejects.
    pub fn pass_over(&mut self, line: u64, forecast: &Forecast, is_valid: bool) {
        if !is_valid {
            for fold in &forecast.folds {
                self.obstacles.entry(fold.place).or_insert(Obstacle::Missing { line: line as u32 });
            }
        } else if self.problem(forecast).is_none() {
            self.check(line, forecast, true);
        }
    }

    /// Comes before `check`. It warns only the first row that follows a bad one that was passed over.
    pub fn warning(&mut self, forecast: &Forecast) -> Option<String> {
        forecast.folds.iter().find_map(|fold| {
            let Obstacle::Missing { line } = *self.obstacles.get(&fold.place)? else { return None };
            self.obstacles.remove(&fold.place);
            Some(format!(
                "line {line} has the same key and is bad, but is not in a file of rejects. Unless it has gone in, the later \
                 rows of that key get ahead of it"
            ))
        })
    }

    fn problem(&self, forecast: &Forecast) -> Option<String> {
        forecast.folds.iter().find_map(|fold| match *self.obstacles.get(&fold.place)? {
            Obstacle::Rejected { line } => {
                Some(format!("it must come after line {line}, which has the same key and is rejected. Send both together"))
            }
            Obstacle::Late { identity: earlier, .. } if earlier.is_some() && earlier == identity(forecast) => None,
            Obstacle::Late { line, .. } => Some(format!(
                "it could overtake line {line}, which changes the same key only after its early answer. Send it once that \
                 workflow has ended, or move `early` after the fold"
            )),
            Obstacle::Missing { .. } => None,
        })
    }
}

fn identity(forecast: &Forecast) -> Option<NonZeroU32> {
    forecast.identity.as_ref().map(|it| NonZeroU32::new(it.digest as u32).unwrap_or(NonZeroU32::MAX))
}
