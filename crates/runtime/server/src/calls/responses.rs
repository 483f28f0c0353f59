//! Reads the responses of services, within a budget for those that have come only in part.
//!
//! Each service can count on an equal share of it, so one whose responses stall cannot fail those of another. A service
//! may have more while the budget is not used up. So together they hold less than twice the budget, if each share is
//! enough for the longest response.

use std::collections::HashMap;
use std::sync::{Mutex, MutexGuard};

use becalm_node::BYTES_PER_PLACE;
use becalm_node::UNKNOWN_BODY;
use http_body_util::{BodyExt, Limited};
use hyper::Response;
use hyper::body::{Body, Incoming};
use hyper::header::TRANSFER_ENCODING;

use super::Failure;
use super::pace::Pace;

pub const MAX_RESPONSE: usize = 256 << 10;

pub struct Responses {
    pub pace: Pace,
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
        Responses { pace: Pace::new(), budget: max_calls * BYTES_PER_PLACE / 4, held: Mutex::default() }
    }

    /// Reads a response's body. When too many long ones are under way, this one is given up, which makes room for the
    /// others. Its call is retried like any that got no answer.
    pub async fn receive(&self, service: &'static str, response: Response<Incoming>) -> Result<Vec<u8>, Failure> {
        let may_be_cut = ends_with_its_connection(&response);
        let mut is_long = response.body().size_hint().lower() >= BYTES_PER_PLACE as u64;
        if is_long {
            self.pace.wait_for_turn().await;
        }
        let (mut body, mut bytes) = (Limited::new(response.into_body(), MAX_RESPONSE), Vec::new());
        let mut received = Received { responses: self, service, counted: 0 };
        while let Some(frame) = body.frame().await {
            bytes.extend(frame?.data_ref().map_or(&[][..], |data| data));
            if !is_long && bytes.len() >= BYTES_PER_PLACE {
                // It gave no length. Its start does not count while it waits, or those in line would use up the budget.
                (is_long, received) = (true, Received { responses: self, service, counted: 0 });
                self.pace.wait_for_turn().await;
            }
            if !received.grow_to(bytes.len()) && bytes.len() > BYTES_PER_PLACE {
                return Err("too many long responses are coming at once".into());
            }
        }
        if is_long {
            self.pace.spend(bytes.len());
        }
        // JSON that was cut short is no longer JSON, unless it is a bare number, or nothing at all is left of it.
        match bytes.last() {
            None if may_be_cut => Ok(UNKNOWN_BODY.into()),
            Some(b'0'..=b'9') if may_be_cut => Err("a response with no length may have been cut short".into()),
            _ if bytes == UNKNOWN_BODY => Err("the response is not JSON".into()),
            _ => Ok(bytes),
        }
    }

    fn held(&self) -> MutexGuard<'_, HashMap<&'static str, usize>> {
        self.held.lock().expect("no holder panics")
    }
}

/// Whether the body has neither a length nor chunks, so that a service which dies seems to have finished it.
fn ends_with_its_connection(response: &Response<Incoming>) -> bool {
    let codings = response.headers().get_all(TRANSFER_ENCODING).iter().next_back().and_then(|it| it.to_str().ok());
    let last = codings.and_then(|codings| codings.rsplit(',').next());
    response.body().size_hint().exact().is_none() && !last.is_some_and(|it| it.trim().eq_ignore_ascii_case("chunked"))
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
