//! What replicas tell the command that takes a backup.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Incarnations;
use crate::{NodeId, Position};

/// Where a replica that was caught up stood when it heard of a cut.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CutPoint {
    pub number: u64,
    pub position: Position,
    pub(crate) boot_id: u32,
    pub(crate) incarnations: Incarnations,
    /// The nonce of its shard's founding.
    pub(crate) founding: u64,
    /// How many recuts its layout had.
    pub(crate) recuts: usize,
}

/// A cut that its opener has closed in time.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ClosedCut {
    pub number: u64,
    /// The replicas that had heard of it by then, each with its boot id.
    pub(crate) heard: BTreeMap<NodeId, u32>,
}
