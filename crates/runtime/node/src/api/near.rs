//! How far the other nodes are from this one. It decides only whom a node asks first, so a wrong distance costs only time.

use crate::NodeId;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Distance {
    SameMachine,
    SameZone,
    Far,
}

/// The distance of each node, by its id. Any that is left out is far.
#[derive(Clone, Debug, Default)]
pub struct Near(pub Vec<Distance>);

impl Near {
    pub fn distance(&self, node: NodeId) -> Distance {
        self.0.get(node as usize).copied().unwrap_or(Distance::Far)
    }
}
