//! How much of this machine's memory each node gets.

use becalm_cluster::{Node, Size};

const MIB: u64 = 1 << 20;
/// This is the nodes' own default.
const GIB: u64 = 1 << 30;
const LEAST: u64 = 128 * MIB;

/// The budget of each of these nodes, which is the one that was `chosen`, if any. Warns if they cannot all have it.
pub fn memory_for(nodes: &[Node], chosen: Option<Size>) -> Option<Size> {
    let Some(limit) = becalm_net::os::memory::limit() else { return chosen };
    let keepers = nodes.iter().filter(|node| node.keeps_data()).count() as u64;
    let all = nodes.iter().filter(|node| !node.is_retired).count() as u64;
    let budget = chosen.or_else(|| share(limit, keepers, all));
    let each = budget.unwrap_or(Size(GIB));
    if each.0.saturating_mul(all) > limit {
        let limit = limit / MIB;
        eprintln!(
            "warning: {all} nodes may take {each} each, but there are {limit}MiB of memory for all: lower --memory"
        );
    }
    budget
}

/// More than the default, if those that keep data can have it out of a quarter of the memory: a key that is still in the
/// cache when it is next used costs neither a read nor a second write. Less, if they cannot all have the default.
fn share(limit: u64, keepers: u64, all: u64) -> Option<Size> {
    let generous = (limit / 4 / keepers.max(1) / GIB).min(3) * GIB;
    let fitting = (limit / 4 * 3 / all.max(1) / MIB * MIB).max(LEAST);
    Some(Size(generous.max(GIB).min(fitting))).filter(|it| it.0 != GIB)
}

#[test]
fn budgets_fit_in_the_memory() {
    let budgets = [1024, 32, 16, 2, 0].map(|gibibytes| share(gibibytes * GIB, 3, 5).map(|it| it.0 / MIB));
    assert_eq!(budgets, [Some(3072), Some(2048), None, Some(307), Some(128)]);
}
