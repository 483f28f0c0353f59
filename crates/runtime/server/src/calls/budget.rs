//! The budget for responses that have come only in part.
//!
//! Each service can count on an equal share of it, so one whose responses stall cannot fail those of another. A service
//! may have more while the budget is not used up. So together they hold less than twice the budget, if each share is
//! enough for the longest response.

use std::collections::BTreeMap;

use becalm_node::BYTES_PER_PLACE;

use super::response::MAX_RESPONSE;

pub struct Budget {
    bytes: usize,
    /// The bytes that are held for each service that has ever sent any.
    held: BTreeMap<&'static str, usize>,
}

impl Budget {
    pub fn new(max_calls: usize) -> Budget {
        Budget { bytes: max_calls * BYTES_PER_PLACE / 4, held: BTreeMap::new() }
    }

    /// Changes what is `counted` for one response, and returns whether there is room for that much.
    pub fn hold(&mut self, service: &'static str, counted: &mut usize, bytes: usize) -> bool {
        if *counted == bytes {
            return true;
        }
        let held = self.held.entry(service).or_default();
        *held = *held + bytes - std::mem::replace(counted, bytes);
        bytes <= BYTES_PER_PLACE
            || self.held[service] <= MAX_RESPONSE.max(self.bytes / self.held.len())
            || self.held.values().sum::<usize>() <= self.bytes
    }
}
