//! Fetches into the CPU's cache the RPCs that a group of messages answers.

use super::work::Exchange;
use super::{Caller, Owner};
use crate::prefetch::{Group, prefetch};
use crate::wire::{CorrelationId, Message};

impl Caller {
    /// Returns the owners of the RPCs that these messages are likely to end.
    pub fn prefetch_for(&self, messages: &[Message]) -> Group<&Owner> {
        let answered = || messages.iter().filter_map(answered_by);
        answered().for_each(|id| self.rpcs.prefetch(id.rpc));
        let sub_requests = answered().filter_map(|id| {
            let rpc = self.rpcs.peek(id.rpc)?;
            Some((rpc.owner.as_ref()?, rpc.work.sub_requests.get(id.sub_request as usize)?))
        });
        let sub_requests: Group<_> = sub_requests.inspect(|(_, sub_request)| prefetch(*sub_request)).collect();
        let ending = sub_requests.into_iter().filter(|(_, sub_request)| match &sub_request.exchange {
            Exchange::Quorum(quorum) => quorum.prefetch(),
            _ => true,
        });
        ending.map(|(owner, _)| owner).collect()
    }
}

fn answered_by<'a>(message: &'a Message) -> Option<&'a CorrelationId> {
    if let Message::FromReplica(id, _) | Message::Outcome(id, _) = message { Some(id) } else { None }
}
