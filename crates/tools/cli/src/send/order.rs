//! Rejects a row whose fold could be made before that of an earlier row, however long it waited to be sent.

use std::collections::HashMap;

use super::forecast::Forecast;

#[derive(Default)]
pub struct Order {
    /// The latest row that no other may follow, by the state and the key of its fold.
    obstacles: HashMap<u64, Obstacle>,
}

#[derive(Clone, Copy)]
enum Obstacle {
    /// It will be sent later, with the rejects.
    Rejected { line: u64 },
    /// It is answered before its fold is made.
    Late { line: u64, identity: Option<u64> },
}

impl Order {
    /// Takes each row in turn, and says why it may not be sent. `is_valid` is false if it is rejected anyway.
    pub fn check(&mut self, line: u64, forecast: &Forecast, is_valid: bool) -> Option<String> {
        let own = forecast.identity.as_ref().map(|it| it.digest);
        let problem = forecast.folds.iter().find_map(|fold| match *self.obstacles.get(&fold.place)? {
            Obstacle::Rejected { line } => {
                Some(format!("it must come after line {line}, which has the same key and is rejected. Send both together"))
            }
            Obstacle::Late { identity, .. } if identity.is_some() && identity == own => None,
            Obstacle::Late { line, .. } => Some(format!(
                "it could overtake line {line}, which changes the same key only after its early answer. Send it once that \
                 workflow has ended, or move `early` after the fold"
            )),
        });
        for fold in &forecast.folds {
            if !is_valid || problem.is_some() {
                self.obstacles.insert(fold.place, Obstacle::Rejected { line });
            } else if fold.is_late {
                self.obstacles.insert(fold.place, Obstacle::Late { line, identity: own });
            }
        }
        problem
    }
}
