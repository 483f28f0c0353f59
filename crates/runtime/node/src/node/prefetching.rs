//! Fetches into the CPU's cache what a group of messages is about to need. [`crate::prefetch`] says why.

use super::Node;
use crate::caller::Owner;
use crate::wire::{CorrelationId, Message};

impl Node {
    /// A host may say which calls it is about to report. That only makes them quicker to handle.
    pub fn prefetch_for_calls(&self, calls: impl Iterator<Item = crate::CallId>) {
        let workflows = crate::prefetch::Group::from_iter(calls.filter_map(|id| self.env.services.workflow_of(id)));
        self.storage_node.iter().for_each(|storage_node| storage_node.prefetch_workflows(workflows.iter().copied()));
    }

    pub(super) fn prefetch_for(&self, messages: &[Message]) {
        self.prefetch_for_replies(messages.iter().filter_map(|message| match message {
            Message::FromReplica(id, _) | Message::Outcome(id, _) => Some(*id),
            _ => None,
        }));
    }

    pub(super) fn prefetch_for_replies(&self, answered: impl Iterator<Item = CorrelationId> + Clone) {
        let owners = self.caller.prefetch_for(answered);
        let workflows = owners.iter().filter_map(|owner| match *owner {
            Owner::Step(workflow) | Owner::Settlement { workflow, .. } => Some(workflow),
            _ => None,
        });
        self.storage_node.iter().for_each(|storage_node| storage_node.prefetch_workflows(workflows.clone()));
        if let Some(gateway) = &self.gateway {
            gateway.prefetch_tasks(
                owners.iter().filter_map(|it| if let Owner::Request(id) = it { Some(*id) } else { None }),
            );
        }
    }
}
