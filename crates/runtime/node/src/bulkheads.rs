//! A gateway's capacity for requests. Each role has a bulkhead of its own, so that a role which is down cannot use up
//! the capacity of the others. A request stays in the bulkhead of the role that it contacts first.

use std::cell::Cell;
use std::rc::Rc;

use crate::Op;
use crate::env::Env;
use crate::sim_hooks::covered;

/// One bulkhead for each role. Its value is the sum of its requests' memory estimates, and each request holds one
/// reference to it.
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
            _ => env.known_table(first.table().expect("a flow begins at a state or a `once`")).role,
        };
        let bulkhead = &self.0[role as usize];
        (Rc::strong_count(bulkhead) <= env.config.tuning.max_requests)
            .then(|| Permit { bulkhead: bulkhead.clone(), memory_estimate: 0 })
    }
}

impl Permit {
    /// Changes this request's memory estimate if the new one fits, and returns whether it did.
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

/// Whether `memory_estimate` bytes fit in `capacity`, of which `others` are in use. One request may have at most a
/// quarter of what is free, so the largest are refused first as memory fills. But while under a quarter is in use
/// anything fits, or the largest could never be served.
pub fn fits(memory_estimate: usize, others: usize, capacity: usize) -> bool {
    memory_estimate <= capacity.saturating_sub(others) / 4 || others < capacity / 4
}
