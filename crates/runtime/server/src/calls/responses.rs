//! The budget for the responses that have come only in part.
//!
//! Each service can count on an equal share of it, so one whose responses stall cannot fail those of another. A service
//! may have more while the budget is not used up. So together they hold less than twice the budget, if each share is
//! enough for the longest response.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use becalm_node::flow_control::BYTES_PER_PLACE;
use http_body_util::{BodyExt, Limited};
use hyper::body::Incoming;

use super::Failure;

pub const MAX_RESPONSE: usize = 256 << 10;

pub struct Responses {
    budget: usize,
    /// The bytes that are held for each service that has ever sent any.
    held: Mutex<HashMap<&'static str, usize>>,
}

/// The part of a response that has come. It counts as held until it is dropped.
struct Received<'a> {
    responses: &'a Responses,
    service: &'static str,
    counted: usize,
}

impl Responses {
    pub fn new(max_calls: usize) -> Responses {
        Responses { budget: max_calls * BYTES_PER_PLACE / 4, held: Mutex::default() }
    }

    /// Reads a response's body. When too many long ones are under way, this one is given up, which makes room for the
    /// others. Its call is retried like any that got no answer.
    pub async fn receive(&self, service: &'static str, body: Incoming) -> Result<Vec<u8>, Failure> {
        let (mut body, mut bytes) = (Limited::new(body, MAX_RESPONSE), Vec::new());
        let mut received = Received { responses: self, service, counted: 0 };
        while let Some(frame) = body.frame().await {
            bytes.extend(frame?.data_ref().map_or(&[][..], |data| data));
            if !received.grow_to(bytes.len()) && bytes.len() > BYTES_PER_PLACE {
                return Err("too many long responses are coming at once".into());
            }
        }
        Ok(bytes)
    }

    fn held(&self) -> MutexGuard<'_, HashMap<&'static str, usize>> {
        self.held.lock().expect("no holder panics")
    }
}

impl Received<'_> {
    /// Returns whether there is room for that much.
    fn grow_to(&mut self, bytes: usize) -> bool {
        let (mut held, budget) = (self.responses.held(), self.responses.budget);
        *held.entry(self.service).or_default() += bytes - std::mem::replace(&mut self.counted, bytes);
        held[self.service] <= MAX_RESPONSE.max(budget / held.len()) || held.values().sum::<usize>() <= budget
    }
}

impl Drop for Received<'_> {
    fn drop(&mut self) {
        self.responses.held().entry(self.service).and_modify(|held| *held -= self.counted);
    }
}
