//! Which roles share their nodes, how many Raft groups each tier's shards have, and which nodes serve HTTP.
//!
//! The shape is drawn from a stream of its own, so a seed that draws one group and no front runs as if there were no
//! other shape.

use becalm_ir::Role;
use becalm_node::{MAX_GROUPS, NodeId, TierId};

use crate::Options;
use crate::random::Random;

const STREAM: u64 = 3;
const STREAM_OF_TIERS: u64 = 0x7135;

/// Which storage nodes are fronts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fronts {
    None,
    /// Some, beside the gateways.
    Some,
    /// Some, and there is no gateway.
    SomeAlone,
    /// All, and there is no gateway.
    All,
}

pub struct Shape {
    /// The tier of each role.
    pub tier_of: Vec<TierId>,
    /// The number of groups in a shard, by tier.
    pub groups: Vec<usize>,
    fronts: Fronts,
    random: Random,
}

impl Shape {
    pub fn draw(seed: u64, roles: &[Role], options: &Options) -> Shape {
        let (tier_of, roles) = (tiers(seed, roles, options), roles.len());
        let mut random = Random::of(&[seed, STREAM]);
        let has_several = random.chance(0.5) && !options.calm;
        let groups = (0..roles).map(|_| {
            let several = random.pick(&[1, 2, 2, 3, 3, 4, MAX_GROUPS]);
            options.groups.unwrap_or(if has_several { several } else { 1 })
        });
        let groups = groups.collect();
        let drawn = [Fronts::None, Fronts::Some, Fronts::SomeAlone, Fronts::All][random.weighted(&[6, 2, 1, 1])];
        let fronts = options.fronts.unwrap_or(if options.calm { Fronts::None } else { drawn });
        Shape { tier_of, groups, fronts: if roles == 0 { Fronts::None } else { fronts }, random }
    }

    pub fn has_gateways(&self) -> bool {
        matches!(self.fronts, Fronts::None | Fronts::Some)
    }

    /// The fronts among the storage nodes, whose ids run from 0 to one less than `nodes`.
    pub fn fronts(&mut self, nodes: NodeId) -> Vec<NodeId> {
        match self.fronts {
            Fronts::None => Vec::new(),
            Fronts::All => (0..nodes).collect(),
            // One replica of each shard may be cut off for good, so without gateways two of the first shard's are fronts.
            Fronts::Some | Fronts::SomeAlone => {
                let least = if self.has_gateways() { 0 } else { 2 };
                (0..nodes).filter(|&node| self.random.chance(0.5) || node < least).collect()
            }
        }
    }
}

/// The tier of each role. Most often a role joins an earlier one that keeps as many replicas, if roles may share nodes.
fn tiers(seed: u64, roles: &[Role], options: &Options) -> Vec<TierId> {
    let (mut random, mut tier_of) = (Random::of(&[seed, STREAM_OF_TIERS]), Vec::<TierId>::new());
    for role in roles {
        let alike = tier_of.iter().zip(roles).filter(|(_, earlier)| earlier.replicas == role.replicas);
        let open: Vec<_> = alike.map(|(&tier, _)| tier).collect();
        let joins = options.combine && !open.is_empty() && (options.calm || random.chance(0.8));
        tier_of.push(if joins { random.pick(&open) } else { tier_of.iter().max().map_or(0, |last| last + 1) });
    }
    tier_of
}
