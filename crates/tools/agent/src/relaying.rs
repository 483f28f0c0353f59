//! Gives the map to other machines' gateways and hubs, if their own agents have not.
//!
//! A replica takes a map only from its machine's file, since it must never start on an older one than it has acted on.

use std::time::Duration;

use anyhow::Result;
use becalm_cluster::{Map, MapPiece, Node, Order};
use becalm_node::NodeId;
use becalm_operate::admin::Admin;

use crate::{Agent, NODE_TIMEOUT, plan, with_each};

/// A node's own agent has this long to tell it first.
const PAUSE: Duration = Duration::from_millis(250);
/// How many agents do this.
const RELAYS: usize = 3;

impl Agent {
    pub(crate) fn relay_for_ever(&self) {
        // Where the nodes are, and those that may not know it yet.
        let (mut placed, mut untold) = (Vec::<Node>::new(), Vec::<NodeId>::new());
        loop {
            let cluster = self.cluster();
            std::thread::sleep(PAUSE);
            let is_relay =
                |map: &&Map| plan::voters(map).iter().take(RELAYS).any(|voter| voter.name == self.setup.machine.name);
            let Some(map) = cluster.map.as_deref().filter(is_relay) else { continue };
            if placed != cluster.nodes {
                placed = cluster.nodes.clone();
                let is_due = |node: &Node| !node.has_disk() && !node.is_retired && !self.hosts(node);
                untold = placed.iter().zip(0..).filter(|(node, _)| is_due(node)).map(|(_, id)| id).collect();
            }
            if !untold.is_empty()
                && let Ok(admin) = Admin::new(&cluster, NODE_TIMEOUT)
            {
                let lacks_it = |id| (!relay(&admin, map, &placed[id as usize]).unwrap_or(false)).then_some(id);
                untold = with_each(&untold, lacks_it).into_iter().flatten().collect();
            }
        }
    }
}

/// Returns whether the node had the map already.
fn relay(admin: &Admin, map: &Map, node: &Node) -> Result<bool> {
    let has_it = admin.standing(node)?.map >= (map.version, map.moves.iter().filter(|it| it.verdict.is_some()).count());
    if !has_it {
        MapPiece::all_of(map).into_iter().try_for_each(|piece| admin.order(node, &Order::Take(piece)))?;
    }
    Ok(has_it)
}
