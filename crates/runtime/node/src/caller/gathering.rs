//! The decisions of a workflow's deferred reservations, which are gathered so that one commit serves many keys.
//!
//! The workflow must commit a grant before it sends that key's facts, and then it begins its claim again. So the claim goes
//! on while it is getting further. It does not wait for the last reservation, which may be at a frozen key.

use super::work::Exchange;
use super::{Caller, RESEND_DELAY};
use crate::env::Env;
use crate::wire::CorrelationId;
use crate::{Bytes, Micros, Outcome, Reserved, Time};

/// A claim with a decision ends once none of its sub-requests has finished for this long.
const LULL: Micros = RESEND_DELAY;

pub struct Gathering {
    undecided: usize,
    decided: Vec<(Bytes, Reserved)>,
    until: Time,
}

impl Gathering {
    pub fn of(undecided: usize) -> Gathering {
        Gathering { undecided, decided: Vec::new(), until: Time::MAX }
    }
}

impl Caller {
    /// Notes a sub-request's outcome, if it is part of a claim. Gives it back, unless it is the decision of a reservation.
    pub(super) fn gather(&mut self, env: &mut Env, id: CorrelationId, outcome: Outcome) -> Option<Outcome> {
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        let Some(gathering) = &mut rpc.work.gathering else { return Some(outcome) };
        gathering.until = env.now + LULL;
        let Outcome::Reserved(keys) = outcome else { return Some(outcome) };
        let is_first = gathering.decided.is_empty();
        let must_reserve = keys.iter().any(|it| matches!(it.1, Reserved::Void | Reserved::HasRoom));
        gathering.decided.extend(keys);
        gathering.undecided -= usize::from(!must_reserve);
        rpc.work.sub_requests[id.sub_request as usize].exchange = Exchange::Done(Outcome::Done);
        (rpc.unfinished, rpc.advanced_at) = (rpc.unfinished - 1, Some(env.now));
        if must_reserve || gathering.undecided == 0 {
            self.end_gathering(env, id);
        } else if is_first {
            // The sub-request has no more use for its timer.
            self.rpcs.schedule(id, env.now + LULL);
        }
        None
    }

    /// Handles the timer of the sub-request that was decided first.
    pub(super) fn end_gathering_after_a_lull(&mut self, env: &mut Env, id: CorrelationId) {
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        match rpc.work.gathering.as_ref().expect("only a claim times what is done").until {
            until if env.now < until => self.rpcs.schedule(id, until),
            _ => self.end_gathering(env, id),
        }
    }

    fn end_gathering(&mut self, env: &mut Env, id: CorrelationId) {
        let work = &mut self.rpcs.get(id.rpc).expect("it is in flight").work;
        let mut keys = work.gathering.take().expect("it is a claim").decided;
        keys.extend(work.deferred());
        self.end_early(env, id.rpc, Outcome::Reserved(keys));
    }
}
