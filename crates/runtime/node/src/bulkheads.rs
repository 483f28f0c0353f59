//! A gateway's room for requests. Each role has a bulkhead of its own, so that one which is down cannot take the room
//! of the others. A request keeps to the bulkhead of the role that it calls on first.

use std::cell::Cell;
use std::rc::Rc;

use crate::Op;
use crate::env::Env;
use crate::sim_hooks::covered;

/// Each bulkhead is the weight of its requests, and the count of references to it is their number.
pub struct Bulkheads(Vec<Rc<Cell<usize>>>);

pub struct Permit {
    bulkhead: Rc<Cell<usize>>,
    memory_estimate: usize,
}

impl Bulkheads {
    pub fn new(env: &Env) -> Bulkheads {
        Bulkheads(env.schema.roles.iter().map(|_| Rc::default()).collect())
    }

    pub fn admit(&self, env: &Env, first: &Op) -> Option<Permit> {
        let role = match *first {
            Op::Once { role, .. } => role,
            Op::Merge { table, .. }
            | Op::Read { table, .. }
            | Op::Increment { table, .. }
            | Op::LeaderRead { table, .. } => env.schema.tables[table as usize].role,
            _ => unreachable!("no flow begins with {first:?}"),
        };
        let bulkhead = &self.0[role as usize];
        (Rc::strong_count(bulkhead) <= env.config.tuning.max_requests)
            .then(|| Permit { bulkhead: bulkhead.clone(), memory_estimate: 0 })
    }
}

impl Permit {
    /// Whether there is room.
    pub fn grow_to(&mut self, env: &Env, memory_estimate: usize) -> bool {
        let (capacity, others) =
            (env.config.tuning.flow_bytes / env.schema.roles.len(), self.bulkhead.get() - self.memory_estimate);
        let fits = memory_estimate == self.memory_estimate || fits(memory_estimate, others, capacity);
        if fits {
            self.bulkhead.set(others + memory_estimate);
            self.memory_estimate = memory_estimate;
        } else {
            covered("request refused for its weight");
        }
        fits
    }
}

impl Drop for Permit {
    fn drop(&mut self) {
        self.bulkhead.update(|bulkhead| bulkhead - self.memory_estimate);
    }
}

/// A newcomer gets at most a quarter of what is free, so as the room fills the heavy are refused first. But while it is
/// nearly empty anything fits, or the heaviest could never be served.
pub fn fits(memory_estimate: usize, others: usize, capacity: usize) -> bool {
    memory_estimate <= capacity.saturating_sub(others) / 4 || others < capacity / 4
}
