//! Live requests, which the host makes again whenever their replies may differ. The node only says when that is.

use super::Node;
use crate::gateway::Gateway;
use crate::{Input, Micros, Request, RequestId, Time};

fn of(gateway: &mut Option<Gateway>) -> &mut Gateway {
    gateway.as_mut().expect("only a gateway or a front is given requests")
}

impl Node {
    /// Whether the request's route is `live` in the version that is served.
    pub fn is_live(&self, request: &Request) -> bool {
        self.gateway.as_ref().is_some_and(|gateway| gateway.is_live(request))
    }

    /// Like [`Input::Request`], but what the request reads is remembered until [`Node::end_live`]. Once it has its answer, it may
    /// be made again under the same id.
    pub fn read_live(&mut self, now: Time, id: RequestId, request: Request, waited: Micros) {
        self.set_time(now);
        of(&mut self.gateway).live.begin(&mut self.env, &mut self.caller, id);
        self.handle(now, Input::Request { id, request: Request { accepts_events: true, ..request }, waited });
    }

    /// Watches what a live request read, now that it has its answer. Returns whether all of that can be watched.
    pub fn watch_live(&mut self, now: Time, id: RequestId) -> bool {
        self.set_time(now);
        of(&mut self.gateway).live.watch(&mut self.env, &mut self.caller, id)
    }

    pub fn end_live(&mut self, id: RequestId) {
        of(&mut self.gateway).live.end(&mut self.env, &mut self.caller, id);
    }

    /// The live requests that have read a key which has probably changed since. This is only a hint, and may never come.
    pub fn woken_live(&mut self) -> &mut Vec<RequestId> {
        &mut of(&mut self.gateway).live.woken
    }
}
