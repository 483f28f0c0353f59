//! The routing map: all that a balancer or a trusted client needs to send each request to its key's cell.
//!
//! `docs/operations/balancer.md` documents its JSON, so fields may be added, and none may change.

pub mod haproxy;
mod live;
mod origins;
mod resending;

use anyhow::Result;
use becalm_cluster::Cluster;
use becalm_data::{Text, Value};
use becalm_ir::{Flow, Op, Program, Request, Segment};
use becalm_node::{Layout, PARTITIONS, Partition, TierId, Version};
use becalm_plan::route_key;
use serde::Serialize;

use crate::admin::{Admin, at_once};

#[derive(Clone, PartialEq, Serialize)]
pub struct RoutingMap {
    pub cluster: String,
    /// In decimal, since many readers of JSON would round a number of 63 bits. It is a secret.
    pub hash_seed: String,
    pub partitions: usize,
    pub https: bool,
    pub allow_origins: Vec<becalm_cluster::WebOrigin>,
    /// The version of the program whose routes these are.
    #[serde(skip)]
    pub version: Version,
    pub gateways: Vec<Gateway>,
    /// No request fits two.
    pub routes: Vec<Route>,
    /// The cells of each tier, in the order of their partitions.
    pub tiers: Vec<Vec<Cell>>,
}

/// A gateway or a front.
#[derive(Clone, PartialEq, Serialize)]
pub struct Gateway {
    pub name: String,
    pub address: String,
    /// Where it serves `/ready`.
    pub admin: String,
    pub zone: String,
    /// The percentage of an equal share of the traffic that it wants. It is 100 unless the gateway has been asked.
    pub weight: u8,
    /// What the name in `admin` last stood for, if it has one that has been looked up.
    #[serde(skip)]
    pub last_resolved: Option<std::net::IpAddr>,
}

#[derive(Clone, PartialEq, Serialize)]
pub struct Route {
    pub request: String,
    pub method: &'static str,
    /// Each segment's text, or `None` for a parameter.
    pub path: Vec<Option<String>>,
    /// `None` if the route has no key, and may go anywhere.
    pub tier: Option<TierId>,
    pub key: Vec<KeyPart>,
    /// Whether no step of the request can store anything, whatever its method is.
    pub only_reads: bool,
    #[serde(skip)]
    pub is_live: bool,
}

/// Some of the bytes that are hashed. A number is an index into the route's path.
#[derive(Clone, PartialEq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum KeyPart {
    Text(usize),
    Int(usize),
    Bytes(Vec<u8>),
}

#[derive(Clone, PartialEq, Serialize)]
pub struct Cell {
    pub first: Partition,
    pub last: Partition,
    /// Indexes into [`RoutingMap::gateways`].
    pub gateways: Vec<usize>,
}

impl RoutingMap {
    pub fn of(cluster: &Cluster, program: &Program, version: Version, layout: &Layout) -> Result<RoutingMap> {
        let (ids, nodes): (Vec<_>, Vec<_>) = cluster.http_nodes().unzip();
        let mut tiers = vec![Vec::new(); layout.tiers.len()];
        for cell in cluster.cells(layout) {
            let gateways = cell.gateways.iter().map(|id| ids.binary_search(id).expect("it serves HTTP")).collect();
            let (first, last) = (cell.partitions.start, cell.partitions.end - 1);
            tiers[usize::from(cell.shard.tier)].push(Cell { first, last, gateways });
        }
        let gateways = nodes.into_iter().map(|node| Gateway {
            name: node.name.clone(),
            address: cluster.http_endpoint(node).expect("it serves HTTP"),
            admin: cluster.machine_of(node).endpoint(node.admin_port),
            zone: cluster.machine_of(node).zone.clone(),
            weight: 100,
            last_resolved: None,
        });
        Ok(RoutingMap {
            cluster: cluster.name.clone(),
            hash_seed: cluster.load_secrets()?.hash_seed.to_string(),
            partitions: PARTITIONS,
            https: cluster.https.is_some(),
            allow_origins: cluster.allow_origins.clone(),
            version,
            gateways: gateways.collect(),
            routes: program.requests.iter().map(|request| Route::of(program, request, layout)).collect(),
            tiers,
        })
    }

    /// Asks each gateway for its weight. One that is not ready, or does not answer in time, has none.
    pub fn ask_for_weights(&mut self, admin: &Admin) {
        let nodes = Vec::from_iter(admin.cluster.http_nodes().map(|(_, node)| node));
        let weights = at_once(&nodes, |node| admin.weight(node).unwrap_or(0));
        self.gateways.iter_mut().zip(weights).for_each(|(gateway, weight)| gateway.weight = weight);
    }
}

impl Route {
    fn of(program: &Program, request: &Request, layout: &Layout) -> Route {
        let key = route_key(program, request);
        let parts = key.iter().flat_map(|key| &key.parts).map(|part| match part {
            becalm_plan::KeyPart::Int(index) => KeyPart::Int(*index),
            becalm_plan::KeyPart::Text(index) => KeyPart::Text(*index),
            becalm_plan::KeyPart::EndOfText => KeyPart::Bytes(vec![0]),
            becalm_plan::KeyPart::Literal(text) => {
                let whole = Text::from(text.as_str()).to_bytes();
                KeyPart::Bytes(whole[..whole.len() - 1].into())
            }
        });
        let text = |segment: &Segment| if let Segment::Literal(text) = segment { Some(text.clone()) } else { None };
        Route {
            request: request.name.clone(),
            method: request.method.name(),
            path: request.path.iter().map(text).collect(),
            tier: key.as_ref().map(|key| layout.tier_with(key.role as becalm_node::RoleId)),
            key: parts.collect(),
            only_reads: only_reads(&request.flow),
            is_live: request.is_live,
        }
    }
}

fn only_reads(flow: &Flow) -> bool {
    flow.steps.iter().all(|step| {
        matches!(step.op, Op::Let { .. } | Op::Narrow { .. } | Op::If { .. } | Op::Read { .. })
            && step.arms.iter().all(|arm| only_reads(&arm.flow))
    })
}
