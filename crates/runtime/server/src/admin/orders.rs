//! The node's side of its agent's orders: it queues them for the driver, and says how they stand.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::thread::JoinHandle;

use becalm_cluster::{Cluster, Map, Order, Standing};
use becalm_node::{Layout, Node, NodeId, Request, Time};

use crate::peers::Peers;
use crate::setup::{NodeSetup, digest_of_addresses};
use becalm_net::http::Response;
use becalm_net::os;

pub struct Orders {
    pub queue: Vec<Order>,
    /// See [`Standing::image`].
    pub image: Option<(String, Result<PathBuf, String>)>,
    pub image_is_stale: bool,
    /// See [`becalm_node::Status::addresses`].
    pub(super) addresses: u64,
    /// These two are as the node's latest map has them.
    cluster: Cluster,
    layout: Arc<Layout>,
    id: NodeId,
    /// A peer's map, on its way to the disk.
    saving: Option<JoinHandle<std::io::Result<Arc<Map>>>>,
}

impl Orders {
    pub fn new(setup: &NodeSetup) -> Orders {
        let (cluster, layout) = (setup.cluster.clone(), setup.layout.clone());
        let addresses = digest_of_addresses(&cluster);
        Orders {
            queue: Vec::new(),
            image: None,
            image_is_stale: false,
            addresses,
            cluster,
            layout,
            id: setup.id,
            saving: None,
        }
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
        let map = self.cluster.map.as_ref().map_or((self.layout.version, 0), |map| map.stage());
        let Some(node) = node else { return Standing { map, is_ready: true, ..Standing::default() } };
        let status = node.status(now);
        Standing {
            map,
            has_seen_a_later_map: node.newer_layout().is_some(),
            is_ready: status.ready,
            is_draining: status.draining,
            is_held: status.held.is_some(),
            is_low_on_space: status.disk_low,
            is_unreadable: status.disk_unreadable,
            founding: status.founding,
            lagging: status.lagging,
            recut: node.recut_state(),
            is_checkpointing: node.is_checkpointing(),
            image: self.image.clone(),
            image_is_stale: self.image_is_stale,
        }
    }

    /// This node, if the map shows that its keys have been served, whatever its disk has. Only a shard that serves is backed
    /// up or recut, or has a replica placed anew.
    pub(super) fn known_to_have_served(&self) -> Option<NodeId> {
        let is_placed_anew = !self.cluster.nodes[self.id as usize].generation.is_of_the_file();
        (is_placed_anew || self.cluster.restore.is_some()).then_some(self.id)
    }

    /// Takes the map in a file, and returns the layout that the node is to have.
    pub fn follow(&mut self, path: &Path, peers: &mut Peers) -> Arc<Layout> {
        let read = Map::load(path).inspect_err(|error| tracing::error!(%error, "cannot take the new map"));
        read.iter().flatten().for_each(|map| self.adopt(map, peers));
        self.layout.clone()
    }

    /// Takes any map that a peer has handed over. A replica first saves that in its `data` folder, on another thread, since it
    /// must never start on an older map than it has acted on.
    pub fn follow_peers(&mut self, peers: &mut Peers, data: Option<&Path>) -> Option<Arc<Layout>> {
        let map = match (&self.saving, data) {
            (Some(_), _) => {
                let saved = self.saving.take_if(|it| it.is_finished())?.join().expect("saving does not panic");
                saved.inspect_err(|error| tracing::error!(%error, "cannot save a peer's map")).ok()?
            }
            (None, Some(data)) => {
                let (map, path) = (self.after(&*peers.take_map()?)?.map?, data.join(Map::REPLICAS_COPY));
                self.saving = Some(std::thread::spawn(move || map.save(&path).map(|()| map)));
                return None;
            }
            (None, None) => peers.take_map()?.into(),
        };
        self.adopt(&map, peers);
        Some(self.layout.clone())
    }

    /// The cluster with this map, if that has any news. The process ends if the map has placed it anew, since its agent
    /// then starts it at the right address, or another machine's does.
    fn after(&self, map: &Map) -> Option<Cluster> {
        let joined = self.cluster.map.as_ref().map_or_else(|| map.clone(), |own| own.joined(map));
        if self.cluster.map.as_deref() == Some(&joined) {
            return None;
        } else if !joined.recuts.starts_with(&self.layout.recuts) {
            tracing::error!(version = joined.version, "cannot take a map that lacks a recut which this node has");
            return None;
        }
        let cluster = self.cluster.following(joined.into());
        let cluster = cluster.inspect_err(|error| tracing::error!(%error, "cannot take the new map")).ok()?;
        let place = |cluster: &Cluster| {
            let node = cluster.nodes.get(self.id as usize)?;
            Some((node.name.clone(), node.generation, cluster.machine_of(node).endpoint(node.peer_port)))
        };
        if place(&cluster) != place(&self.cluster) || cluster.nodes.len() < self.cluster.nodes.len() {
            tracing::warn!("stops, because the map has placed this node elsewhere");
            os::exit();
        }
        Some(cluster)
    }

    fn adopt(&mut self, map: &Map, peers: &mut Peers) {
        let Some(cluster) = self.after(map) else { return };
        let (seed, tier_of_added) = (self.layout.seed, self.layout.tier_of_added.clone());
        let layout = Layout { seed, tier_of_added, ..cluster.map.as_ref().expect("it follows one").layout() };
        if layout.recuts.len() > self.layout.recuts.len() || cluster.nodes != self.cluster.nodes {
            tracing::info!(version = layout.version, "took a new map");
        }
        peers.follow(&cluster, &layout);
        (self.addresses, self.cluster, self.layout) = (digest_of_addresses(&cluster), cluster, Arc::new(layout));
    }

    /// See [`Cluster::crowding`]. A gateway is spared half of it, since each request waits out its interval several times.
    pub fn crowding(&self) -> usize {
        let node = &self.cluster.nodes[self.id as usize];
        self.cluster.crowding(node).div_ceil(if node.has_disk() { 1 } else { 2 })
    }

    /// Tells the node what the latest map says of the others, beside its layout.
    pub fn describe_peers(&self, node: &mut Node) {
        node.set_near(self.cluster.near(self.id));
        node.set_non_witnesses(self.cluster.non_witnesses());
    }
}
