//! Fetches into the CPU's cache the RPCs and rows that a group of replies answers.

use super::work::Exchange;
use super::{Caller, Owner};
use crate::prefetch::{Group, prefetch};
use crate::wire::CorrelationId;

impl Caller {
    /// Returns the owners of those that the replies with these ids are likely to end.
    pub fn prefetch_for(&self, answered: impl Iterator<Item = CorrelationId> + Clone) -> Group<Owner> {
        answered.clone().for_each(|id| self.rpcs.prefetch(id.rpc));
        let (mut owners, mut sub_requests) = (Group::new(), Group::new());
        for id in answered {
            if let Some(row) = self.rpcs.peek_row(id.rpc) {
                owners.extend(row.prefetch());
            } else if let Some(rpc) = self.rpcs.peek(id.rpc)
                && let Some((owner, sub_request)) =
                    rpc.owner.as_ref().zip(rpc.work.sub_requests.get(id.sub_request as usize))
            {
                prefetch(sub_request);
                sub_requests.push((owner, sub_request));
            }
        }
        let ending = sub_requests.into_iter().filter(|(_, sub_request)| match &sub_request.exchange {
            Exchange::Quorum(quorum) => quorum.prefetch(),
            _ => true,
        });
        owners.extend(ending.map(|(owner, _)| *owner));
        owners
    }
}
