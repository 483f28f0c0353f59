//! What a host holds its node to, where the cluster has promised more than the node's own program and settings do.

use crate::{Expiring, Micros};

#[derive(Clone, Debug, Default)]
pub struct Restraints {
    /// The lifetimes that have been promised, with [`Micros::MAX`] for what is kept for ever; and the times to erase in.
    pub durations: Vec<(Expiring, Micros)>,
    /// Whether longer ones may have been promised, so that nothing may expire yet.
    pub keeps_everything: bool,
    /// The names of the requests that get 503.
    pub closed_requests: Vec<String>,
    /// The versions that have served later than the one that this node serves.
    pub later_versions: Vec<crate::Version>,
}
