//! Who the other nodes are: where to find them, and how to tell them from strangers.

use std::io;
use std::net::SocketAddr;
use std::sync::Arc;

use becalm_cluster::{Cluster, Generation, Key, Map, MapStage};
use becalm_node::{Layout, NodeId};
use serde::{Deserialize, Serialize};

use super::refusal;
use super::tls::Tls;
use crate::guards::Keeper;
use crate::setup::NodeSetup;
use becalm_disk::ClusterIdentity;
use becalm_disk::Disk;
use becalm_disk::activation::Activation;
use becalm_net::{names, os};

pub struct PeerDirectory {
    pub(super) hello: Hello,
    pub(super) activation: Activation,
    pub(super) keeper: Arc<Keeper>,
    pub(super) address: SocketAddr,
    pub(super) members: Vec<Arc<Member>>,
    pub(super) map: Option<Arc<Map>>,
    pub(super) key: Key,
    pub(super) tls: Option<Tls>,
}

#[derive(Default)]
pub(super) struct Member {
    pub name: String,
    pub certificate: String,
    generation: Generation,
    /// A retired node may still be draining, or another may have its port by now.
    is_retired: bool,
    endpoint: String,
}

/// The first frame in each direction.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Hello {
    #[serde(rename = "charter")]
    pub cluster_identity: ClusterIdentity,
    pub id: NodeId,
    pub name: String,
    /// Differs at every start, which shows that older connections to this node are dead.
    pub process: u64,
    /// Differs on every connection. Older formats have none, and are read far enough to say so.
    #[serde(default)]
    pub nonce: String,
    /// The digests of the clauses of the versions that the sender accepts.
    #[serde(default)]
    pub accepts: Vec<u64>,
    /// The digest of the sender's guards.
    #[serde(default)]
    pub guards: u64,
    /// The version of the sender's map.
    #[serde(default)]
    pub map: u64,
    /// How many of its moves have a verdict.
    #[serde(default)]
    pub verdicts: usize,
    /// The generations that this map has for the sender and for the other replicas of its shard.
    #[serde(default)]
    pub generations: Vec<(NodeId, Generation)>,
}

impl Hello {
    pub fn map_stage(&self) -> MapStage {
        (self.map, self.verdicts)
    }
}

impl PeerDirectory {
    pub fn new(setup: &NodeSetup, disk: Option<&Disk>, keeper: Arc<Keeper>) -> anyhow::Result<PeerDirectory> {
        let cluster = &setup.cluster;
        let nodes =
            cluster.nodes.iter().map(|node| (node.name.clone(), cluster.machine_of(node).endpoint(node.peer_port)));
        let tls = cluster.tls.as_ref().map(|folder| Tls::load(folder, &setup.node().certificate())).transpose()?;
        let (address, key) = (setup.address(setup.node().peer_port), setup.secrets.peer_key.clone());
        let mut directory = PeerDirectory::of(nodes, setup.id, address, setup.cluster_identity.clone(), key, tls);
        directory.activation = Activation::new(&setup.cluster_identity.carried, disk.map(Disk::clauses));
        directory.keeper = keeper;
        directory.follow(cluster, &setup.layout);
        Ok(directory)
    }

    /// Takes the nodes of a later map. Returns those that it has placed anew, whose links lead to processes of the past.
    pub(super) fn follow(&mut self, cluster: &Cluster, layout: &Layout) -> Vec<NodeId> {
        let mut placed_anew = Vec::new();
        let members = cluster.nodes.iter().zip(0..).map(|(node, id)| {
            let (endpoint, known) = (cluster.machine_of(node).endpoint(node.peer_port), self.members.get(id as usize));
            let same = known.filter(|it| it.endpoint == endpoint && it.generation == node.generation);
            placed_anew.extend(known.filter(|_| same.is_none()).map(|_| id));
            let (generation, is_retired) = (node.generation, node.is_retired);
            let (name, certificate) = (node.name.clone(), node.certificate());
            Arc::new(Member { name, certificate, generation, is_retired, endpoint })
        });
        self.members = members.collect();
        let own = [self.hello.id];
        let shard = layout.shard_and_index(self.hello.id).map_or(&own[..], |(shard, _)| layout.replicas(shard));
        self.hello.generations = shard.iter().map(|&id| (id, self.members[id as usize].generation)).collect();
        (self.hello.map, self.hello.verdicts) = cluster.map.as_ref().map_or((layout.version, 0), |map| map.stage());
        self.map = cluster.map.clone();
        placed_anew
    }

    /// Compares the generation that a hello has for a node with the one that our map has.
    pub(super) fn compare_generations(&self, hello: &Hello, node: NodeId) -> std::cmp::Ordering {
        let theirs = hello.generations.iter().find(|(id, _)| *id == node).map(|&(_, generation)| generation);
        theirs.unwrap_or_default().cmp(&self.members[node as usize].generation)
    }

    /// `nodes` are names and endpoints, in the order of their ids.
    pub(super) fn of(
        nodes: impl Iterator<Item = (String, String)>,
        id: NodeId,
        address: SocketAddr,
        cluster_identity: ClusterIdentity,
        key: Key,
        tls: Option<Tls>,
    ) -> PeerDirectory {
        let member = |(name, endpoint): (String, _)| {
            Arc::new(Member { certificate: name.clone(), name, endpoint, ..Member::default() })
        };
        let members: Vec<_> = nodes.map(member).collect();
        let activation = Activation::new(&cluster_identity.carried, None);
        let hello = Hello {
            cluster_identity: cluster_identity.without_program(),
            accepts: Vec::new(),
            guards: 0,
            id,
            name: members[id as usize].name.clone(),
            process: os::random(),
            nonce: String::new(),
            map: 0,
            verdicts: 0,
            generations: Vec::new(),
        };
        PeerDirectory { hello, activation, keeper: Arc::default(), address, members, map: None, key, tls }
    }

    /// Where a node was last known to be. A host name is looked up again for next time, as its machine may have moved.
    pub(super) fn locate(&self, id: NodeId) -> io::Result<SocketAddr> {
        names::SYSTEM.last_known(&self.members[id as usize].endpoint)
    }

    /// Reads the other side's hello, and refuses it unless it is a peer: the one that we `dialed`, if we did.
    pub(super) fn admit(&self, frame: &[u8], dialed: Option<NodeId>) -> io::Result<Hello> {
        let hello: Hello = serde_json::from_slice(frame).map_err(|_| refusal(self.why_illegible(frame)))?;
        self.check(&hello, dialed).map(|()| hello)
    }

    /// Whether a hello is from a node that a later map has added, or placed anew.
    pub(super) fn lacks(&self, hello: &Hello) -> bool {
        hello.map_stage() > self.hello.map_stage()
            && (hello.id as usize >= self.members.len() || self.compare_generations(hello, hello.id).is_gt())
    }

    pub(super) fn check(&self, hello: &Hello, dialed: Option<NodeId>) -> io::Result<()> {
        let listed = self.members.get(hello.id as usize).is_some_and(|member| member.name == hello.name);
        let objection = if let Some(objection) = self.hello.cluster_identity.objection_to(&hello.cluster_identity) {
            objection
        } else if dialed.is_some_and(|id| id != hello.id && self.members[id as usize].is_retired) {
            return Err(io::ErrorKind::NotFound.into());
        } else if self.lacks(hello) {
            // It is checked again once we have its map.
            return Ok(());
        } else if !listed {
            "is not in this node's cluster file, or not at the same place in it".into()
        } else if hello.id == self.hello.id {
            "has this node's own name".into()
        } else if dialed.is_some_and(|id| id != hello.id) {
            "answered at another node's address".into()
        } else {
            return Ok(());
        };
        Err(refusal(format!("calls itself `{}`, and {}", hello.name.escape_debug(), objection.escape_debug())))
    }

    /// Refuses a peer, which has proved who it is, unless it accepts a version of the program that this node does.
    pub(super) fn agree_on_program(&self, name: &str, accepts: &[u64]) -> io::Result<()> {
        let reason = "has an incompatible program: its build or this one lacks a version that has been served, or a setting that a rule reads differs";
        self.activation
            .agree(accepts)?
            .then_some(())
            .ok_or_else(|| refusal(format!("calls itself `{name}`, and {reason}")))
    }

    /// Refuses a link that would bind the data folder to a build which cannot go out, and so lock the served one out of it.
    pub(super) fn protect_folder(&self, hello: &Hello) -> io::Result<()> {
        if self.activation.would_save(&hello.accepts) && self.keeper.refuses_the_build_beside(hello.guards) {
            return Err(refusal(format!("calls itself `{}`, and has this build, which cannot go out", hello.name)));
        }
        Ok(())
    }

    /// Every release keeps `charter.format` in its hello, whatever else it changes.
    fn why_illegible(&self, frame: &[u8]) -> String {
        let hello: serde_json::Value = serde_json::from_slice(frame).unwrap_or_default();
        let (ours, theirs) = (&self.hello.cluster_identity, serde_json::from_value(hello["charter"]["format"].clone()));
        let objection = theirs.ok().and_then(|format| ours.objection_to(&ClusterIdentity { format, ..ours.clone() }));
        objection.unwrap_or("is not a node of this runtime".into())
    }
}
