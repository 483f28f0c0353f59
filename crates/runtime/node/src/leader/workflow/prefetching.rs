//! Fetches a workflow into the CPU's cache, which it has left since its last step.

use super::{Body, State, Workflow};
use crate::{prefetch, prefetch_bytes};

impl Workflow {
    /// It is longer than one prefetch.
    pub fn prefetch(&self) {
        let (start, half) = (std::ptr::from_ref(self).cast::<u8>(), size_of::<Workflow>() / 2);
        [start, start.wrapping_add(half)].into_iter().for_each(|start| prefetch_bytes(start, half));
    }

    /// Prefetches what the workflow points to.
    pub fn prefetch_parts(&self) {
        self.obligations.prefetch();
        if let State::Calling(_, calling) = &self.state {
            prefetch(&**calling);
        }
        match &self.body {
            // A commit resumes no flow.
            _ if matches!(self.state, State::Logging(_)) => {}
            Body::Flow(flow) => flow.prefetch(),
            Body::Ending(reply) => prefetch(&reply.body[..]),
            Body::Missing | Body::Errored => {}
        }
    }
}
