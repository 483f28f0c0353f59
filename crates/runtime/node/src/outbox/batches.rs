//! The batches that are being filled: at most one of a kind for each destination.

use crate::NodeId;
use crate::wire::Message;

/// How many buffers are kept from one iteration for the next.
const MOST_SPARE: usize = 16;

pub struct Batches {
    /// Makes the message that carries a batch of this kind.
    wrap: fn(&[u8]) -> Message<'_>,
    open: Vec<(NodeId, Vec<u8>)>,
    /// The index in `open` of each node's batch, if it has one.
    places: Vec<usize>,
    spare: Vec<Vec<u8>>,
}

impl Batches {
    pub fn new(wrap: fn(&[u8]) -> Message<'_>, nodes: usize) -> Batches {
        Batches { wrap, open: Vec::new(), places: vec![0; nodes], spare: Vec::new() }
    }

    pub fn grow(&mut self, nodes: usize) {
        self.places.resize(nodes, 0);
    }

    /// Has `put` add to a node's batch. If that is then `full_bytes` long, it is given to `send`.
    #[inline]
    pub fn add(&mut self, to: NodeId, full_bytes: usize, put: impl FnOnce(&mut Vec<u8>), send: impl FnOnce(&Message)) {
        let place = &mut self.places[to as usize];
        if self.open.get(*place).is_none_or(|(node, _)| *node != to) {
            *place = self.open.len();
            self.open.push((to, self.spare.pop().unwrap_or_default()));
        }
        let batch = &mut self.open[*place].1;
        put(batch);
        if batch.len() >= full_bytes {
            send(&(self.wrap)(batch));
            batch.clear();
        }
    }

    /// Gives `send` the batch for one node.
    pub fn close(&mut self, to: NodeId, send: impl FnOnce(&Message)) {
        if let Some((_, batch)) =
            self.open.get_mut(self.places[to as usize]).filter(|it| it.0 == to && !it.1.is_empty())
        {
            send(&(self.wrap)(batch));
            batch.clear();
        }
    }

    /// Gives `send` every batch.
    pub fn close_all(&mut self, mut send: impl FnMut(NodeId, &Message)) {
        for (to, mut batch) in self.open.drain(..) {
            if !batch.is_empty() {
                send(to, &(self.wrap)(&batch));
            }
            if self.spare.len() < MOST_SPARE {
                batch.clear();
                self.spare.push(batch);
            }
        }
    }
}
