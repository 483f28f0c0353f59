//! The node's side of its agent's orders: it queues them for the driver, and says how they stand.

use std::path::{Path, PathBuf};
use std::sync::Arc;

use becalm_cluster::{Cluster, Error, Map, MapPiece, Order, Standing};
use becalm_node::{Layout, Node, NodeId, Request, Time};

use crate::http::Response;
use crate::os;
use crate::peers::Peers;
use crate::setup::{NodeSetup, digest_of_addresses};

pub struct Orders {
    pub queue: Vec<Order>,
    /// See [`Standing::image`].
    pub image: Option<(String, Result<PathBuf, String>)>,
    /// See [`becalm_node::Status::addresses`].
    pub(super) addresses: u64,
    /// These two are as the node's latest map has them.
    cluster: Cluster,
    layout: Arc<Layout>,
    id: NodeId,
    /// The start of a map that another machine's agent is sending.
    gathered: Option<MapPiece>,
}

impl Orders {
    pub fn new(setup: &NodeSetup) -> Orders {
        let (cluster, layout) = (setup.cluster.clone(), setup.layout.clone());
        let addresses = digest_of_addresses(&cluster);
        Orders { queue: Vec::new(), image: None, addresses, cluster, layout, id: setup.id, gathered: None }
    }

    /// Answers a signed request, if it is one of an agent's.
    pub(super) fn answer(&mut self, now: Time, node: Option<&Node>, request: &Request) -> Option<Response<'static>> {
        let json = |body: serde_json::Result<Vec<u8>>| Response::json(200, body.expect("plain data"));
        Some(match (request.method, request.target) {
            ("GET", "/standing") => json(serde_json::to_vec(&self.standing(now, node))),
            ("GET", "/layout") => json(serde_json::to_vec(&Layout { seed: 0, ..Layout::clone(&self.layout) })),
            ("POST", "/order") => match serde_json::from_slice(request.body.unwrap_or_default()) {
                Ok(order) => {
                    self.queue.push(order);
                    Response::json(200, &b"{}"[..])
                }
                Err(_) => Response::problem(400, "invalid", "This node has no such order."),
            },
            _ => return None,
        })
    }

    fn standing(&self, now: Time, node: Option<&Node>) -> Standing {
        let verdicts = self.cluster.map.iter().flat_map(|map| &map.moves).filter(|it| it.verdict.is_some()).count();
        let map = (self.layout.version, verdicts);
        let Some(node) = node else { return Standing { map, is_ready: true, ..Standing::default() } };
        let status = node.status(now);
        Standing {
            map,
            has_seen_a_later_map: node.newer_layout().is_some(),
            is_ready: status.ready,
            is_draining: status.draining,
            is_held: status.held.is_some(),
            lagging: status.lagging,
            recut: node.recut_state(),
            is_checkpointing: node.is_checkpointing(),
            image: self.image.clone(),
        }
    }

    /// Takes the map in a file, and returns the layout that the node is to have. The process ends if the map has placed it
    /// anew, since its agent then starts it at the right address, or another machine's does.
    pub fn follow(&mut self, path: &Path, peers: &mut Peers) -> Arc<Layout> {
        self.adopt(Map::load(path), peers)
    }

    /// The same for a map that comes in pieces.
    pub fn take(&mut self, piece: MapPiece, peers: &mut Peers) -> Arc<Layout> {
        let map = piece.gather(&mut self.gathered).filter(|_| !self.cluster.nodes[self.id as usize].has_disk());
        self.adopt(Ok(map), peers)
    }

    /// How far the other nodes are, by the latest map.
    pub fn near(&self) -> becalm_node::Near {
        self.cluster.near(self.id)
    }

    fn adopt(&mut self, read: Result<Option<Map>, Error>, peers: &mut Peers) -> Arc<Layout> {
        let joined = |read: Map| self.cluster.map.as_ref().map_or(read.clone(), |own| own.joined(&read));
        let read = read.and_then(|map| map.map(|map| self.cluster.following(joined(map).into())).transpose());
        let cluster = match read {
            Ok(Some(cluster)) => cluster,
            Ok(None) => return self.layout.clone(),
            Err(error) => {
                tracing::error!(%error, "cannot take the new map");
                return self.layout.clone();
            }
        };
        let place = |cluster: &Cluster| {
            let node = cluster.nodes.get(self.id as usize)?;
            Some((node.name.clone(), node.generation, cluster.machine_of(node).endpoint(node.peer_port)))
        };
        if place(&cluster) != place(&self.cluster) || cluster.nodes.len() < self.cluster.nodes.len() {
            tracing::warn!("stops, because the map has placed this node elsewhere");
            os::exit();
        }
        let layout = Layout { seed: self.layout.seed, ..cluster.map.as_ref().expect("it follows one").layout() };
        if layout.recuts.len() > self.layout.recuts.len() || cluster.nodes != self.cluster.nodes {
            tracing::info!(version = layout.version, "took a new map");
        }
        peers.follow(&cluster, &layout);
        (self.addresses, self.cluster, self.layout) = (digest_of_addresses(&cluster), cluster, Arc::new(layout));
        self.layout.clone()
    }
}
