//! Fetches into the CPU's cache what a group of messages is about to need. [`crate::prefetch`] says why.

use super::Node;
use crate::caller::Owner;
use crate::wire::Message;

impl Node {
    pub(super) fn prefetch_for(&self, messages: &[Message]) {
        self.storage_node.iter().for_each(|storage_node| storage_node.prefetch_for(messages));
        let owners = self.caller.prefetch_for(messages);
        if let Some(gateway) = &self.gateway {
            gateway.prefetch_tasks(
                owners.iter().filter_map(|it| if let Owner::Request(id) = it { Some(*id) } else { None }),
            );
        }
    }
}
