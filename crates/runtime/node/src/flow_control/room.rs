//! Room for long messages, shared among the nodes that they go to or come from.
//!
//! A short request can have a long answer, so only this bounds what answers take. No node may have more of the room than
//! it leaves free (dynamic thresholds, as in Choudhury and Hahne, 1998), so one that is greedy or has stalled keeps no other
//! out. For each tier, and for the gateways, one message at a time may do without room. So none is too long to be sent, a
//! huge one keeps no shorter one out, and what clients read keeps out nothing that a workflow needs.

use std::cell::RefCell;
use std::rc::Rc;

use crate::{Layout, NodeId};

/// The most that one node may have before it is given no more, since its link could not carry that in time.
const MOST_FOR_A_NODE: usize = 16 << 20;

/// A handle. All of its clones share the same room.
#[derive(Clone)]
pub struct Room(Rc<RefCell<Shares>>);

struct Shares {
    size: usize,
    by_node: Vec<usize>,
    total: usize,
    /// The tier of each node, where the gateways' comes after the last.
    tiers: Vec<usize>,
    /// By tier, the length of the message that is doing without room, or 0.
    exempt: Vec<usize>,
}

/// The room that one message has, until this is dropped.
pub struct Charge {
    room: Room,
    node: NodeId,
    /// `None` for a message that does without.
    bytes: Option<usize>,
}

impl Room {
    pub fn new(layout: &Layout, size: usize) -> Room {
        let mut tiers = vec![layout.tiers.len(); layout.nodes];
        for (tier, shards) in layout.tiers.iter().enumerate() {
            shards.iter().flatten().for_each(|&node| tiers[node as usize] = tier);
        }
        let (by_node, exempt) = (vec![0; layout.nodes], vec![0; layout.tiers.len() + 1]);
        Room(Rc::new(RefCell::new(Shares { size, by_node, total: 0, tiers, exempt })))
    }

    /// Adds the layout's new nodes. The others keep their tiers, under which they may have charges.
    pub fn follow_layout(&self, layout: &Layout) {
        let (shares, new) = (&mut *self.0.borrow_mut(), Room::new(layout, 0));
        shares.tiers.extend_from_slice(&new.0.borrow().tiers[shares.by_node.len()..]);
        shares.by_node.resize(layout.nodes, 0);
    }

    pub fn resize(&self, size: usize) {
        self.0.borrow_mut().size = size;
    }

    pub fn held(&self) -> usize {
        let shares = self.0.borrow();
        shares.total + shares.exempt.iter().sum::<usize>()
    }

    pub fn take(&self, node: NodeId, bytes: usize) -> Option<Charge> {
        let mut shares = self.0.borrow_mut();
        let own = shares.by_node[node as usize];
        // A message adds to its node's share and takes from what is free. It must leave room for one of half its length.
        if own < MOST_FOR_A_NODE && own + shares.total + 4 * bytes <= shares.size {
            drop(shares);
            return Some(self.force(node, bytes));
        }
        let tier = shares.tiers[node as usize];
        (shares.exempt[tier] == 0).then(|| {
            shares.exempt[tier] = bytes;
            Charge { room: self.clone(), node, bytes: None }
        })
    }

    /// Takes room whether or not there is any, for a message of a kind that something else bounds.
    pub fn force(&self, node: NodeId, bytes: usize) -> Charge {
        let mut shares = self.0.borrow_mut();
        shares.by_node[node as usize] += bytes;
        shares.total += bytes;
        Charge { room: self.clone(), node, bytes: Some(bytes) }
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        let (shares, node) = (&mut *self.room.0.borrow_mut(), self.node as usize);
        match self.bytes {
            Some(bytes) => {
                shares.by_node[node] -= bytes;
                shares.total -= bytes;
            }
            None => shares.exempt[shares.tiers[node]] = 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Nodes 0 and 1 are gateways, and node 2 is a replica.
    fn room() -> Room {
        Room::new(&Layout::new(1, 0, vec![vec![vec![2]]], 3, |_| 1), 1000)
    }

    #[test]
    fn a_greedy_node_leaves_room_for_shorter_messages_and_for_other_nodes() {
        let room = room();
        let greedy = Vec::from_iter(std::iter::from_fn(|| room.take(0, 100)));
        assert_eq!(room.held(), 500);
        assert!(room.take(0, 50).is_some() && room.take(1, 100).is_some());
        drop(greedy);
        assert_eq!(room.held(), 0);
    }

    #[test]
    fn one_message_of_any_length_for_each_tier_has_room_and_takes_none_from_the_others() {
        let room = room();
        let huge = room.take(0, 5000);
        assert!(huge.is_some() && room.take(1, 5000).is_none());
        assert!(room.take(0, 250).is_some() && room.take(2, 5000).is_some());
    }
}
