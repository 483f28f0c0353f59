//! Which nodes hold which keys.

use serde::{Deserialize, Serialize};

use crate::RoleId;

pub type NodeId = u32;

/// Keys hash to this many partitions, whatever the size of the cluster.
pub const PARTITIONS: usize = 1 << 14;

/// The map from partitions to nodes.
///
/// A role's nodes form *shards*: 3 (or 5) nodes that hold the same run of partitions, and share none with any other
/// node. So a node has two peers however large the cluster is, and everything that it replicates goes in one batch.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Layout {
    /// The layout's version. Nodes whose versions differ do not talk to each other.
    pub version: u64,
    /// The seed of the hashes that place keys. It is a secret, so that no client can aim its keys at one shard or
    /// bucket.
    pub seed: u64,
    /// The replicas of each shard, by role and then by shard. Every role has a shard, and a node is in at most one. The
    /// rest are gateways.
    pub roles: Vec<Vec<Vec<NodeId>>>,
    /// The number of nodes. Their ids run from 0 to one less than this.
    pub nodes: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Shard {
    pub role: RoleId,
    pub index: u16,
}

impl Layout {
    pub fn shard_of(&self, role: RoleId, key: &[u8]) -> Shard {
        let partition = xxhash_rust::xxh3::xxh3_64_with_seed(key, self.seed) as usize % PARTITIONS;
        Shard { role, index: (partition * self.roles[role as usize].len() / PARTITIONS) as u16 }
    }

    pub fn replicas(&self, shard: Shard) -> &[NodeId] {
        &self.roles[shard.role as usize][shard.index as usize]
    }

    pub fn has(&self, shard: Shard) -> bool {
        self.roles.get(shard.role as usize).is_some_and(|shards| (shard.index as usize) < shards.len())
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard> {
        let roles = self.roles.iter().zip(0..);
        roles.flat_map(|(shards, role)| (0..shards.len() as u16).map(move |index| Shard { role, index }))
    }

    /// A node's shard, and its replica index there; `None` for a gateway.
    pub fn shard_and_index(&self, node: NodeId) -> Option<(Shard, usize)> {
        self.shards().find_map(|shard| Some((shard, self.replicas(shard).iter().position(|&id| id == node)?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn keys_aimed_at_one_shard_under_one_seed_are_spread_under_another() {
        let layout = |seed| Layout { version: 1, seed, roles: vec![vec![Vec::new(); 4]], nodes: 0 };
        let (guessed, secret, mut counts) = (layout(0), layout(0x5eed), [0; 4]);
        let aimed = (0u32..).map(u32::to_le_bytes).filter(|key| guessed.shard_of(0, key).index == 0);
        aimed.take(1000).for_each(|key| counts[usize::from(secret.shard_of(0, &key).index)] += 1);
        assert!(counts.iter().all(|count| (200..300).contains(count)), "{counts:?}");
    }
}
