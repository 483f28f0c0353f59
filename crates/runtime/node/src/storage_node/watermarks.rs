//! How watermarks travel between the leaders of two groups.
//!
//! A take goes round a cut link by way of a follower. So must the watermark that lets its deduplication record be dropped.

use super::StorageNode;
use crate::caller::Caller;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::Message;
use crate::{GroupId, NodeId};

impl StorageNode {
    pub(super) fn handle_watermark_message(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        from: NodeId,
        message: Message,
    ) {
        let Some((shard, _)) = env.shard_and_index(from) else { return };
        match message {
            Message::GetWatermark(route, true) if let Some(leader) = self.leader_elsewhere(env, route.to) => {
                covered("follower relayed a request for a watermark");
                env.outbox.send(leader, &Message::GetWatermarkFor(from, route));
            }
            Message::GetWatermark(route, _) => {
                covered("watermark asked for");
                self.lead(env, caller, route.to, |leader, parts| leader.handle_get_watermark(parts, from, None, route));
            }
            Message::GetWatermarkFor(asker, route) if shard == self.lifecycle.shard => {
                self.lead(env, caller, route.to, |leader, parts| {
                    leader.handle_get_watermark(parts, from, Some(asker), route)
                });
            }
            Message::WatermarkFor(asker, route, watermark)
                if shard == self.lifecycle.shard && (asker as usize) < env.config.layout.nodes =>
            {
                env.outbox.send(asker, &Message::Watermark(route, watermark))
            }
            Message::Watermark(route, watermark) => {
                let sender = GroupId { shard, index: route.from };
                if env.config.layout.has(sender) {
                    self.lead(env, caller, route.to, |leader, parts| leader.handle_watermark(parts, sender, watermark));
                }
            }
            _ => {}
        }
    }

    /// The node that leads this group, if that is known and is another.
    fn leader_elsewhere(&self, env: &Env, group: u8) -> Option<NodeId> {
        let (_, replica_index) = self.members.get(usize::from(group))?.group.leader()?;
        env.replicas(self.lifecycle.shard).get(usize::from(replica_index)).copied().filter(|&it| it != env.config.node)
    }
}
