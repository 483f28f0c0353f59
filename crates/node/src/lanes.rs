//! A gateway's room for requests. Each role has a lane of its own, so that one which is down cannot take the room of
//! the others. A request keeps to the lane of the role that it calls on first.

use std::cell::Cell;
use std::rc::Rc;

use crate::Op;
use crate::env::Env;
use crate::probe::mark;

/// Each lane is the weight of its requests, and the count of references to it is their number.
pub struct Lanes(Vec<Rc<Cell<usize>>>);

pub struct Place {
    lane: Rc<Cell<usize>>,
    weight: usize,
}

impl Lanes {
    pub fn new(env: &Env) -> Lanes {
        Lanes(env.schema.roles.iter().map(|_| Rc::default()).collect())
    }

    pub fn admit(&self, env: &Env, first: &Op) -> Option<Place> {
        let role = match *first {
            Op::Once { role, .. } => role,
            Op::Merge { table, .. } | Op::Read { table, .. } | Op::Deliver { table, .. } | Op::Peek { table, .. } => {
                env.schema.tables[table as usize].role
            }
            _ => unreachable!("no flow begins with {first:?}"),
        };
        let lane = &self.0[role as usize];
        (Rc::strong_count(lane) <= env.config.tuning.max_requests).then(|| Place { lane: lane.clone(), weight: 0 })
    }
}

impl Place {
    /// Whether there is room.
    pub fn grow_to(&mut self, env: &Env, weight: usize) -> bool {
        let (room, others) = (env.config.tuning.flow_bytes / env.schema.roles.len(), self.lane.get() - self.weight);
        let fits = weight == self.weight || fits(weight, others, room);
        if fits {
            self.lane.set(others + weight);
            self.weight = weight;
        } else {
            mark("request refused for its weight");
        }
        fits
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.lane.update(|lane| lane - self.weight);
    }
}

/// A newcomer gets at most a quarter of what is free, so as the room fills the heavy are refused first. But while it is
/// nearly empty anything fits, or the heaviest could never be served.
pub fn fits(weight: usize, others: usize, room: usize) -> bool {
    weight <= room.saturating_sub(others) / 4 || others < room / 4
}
