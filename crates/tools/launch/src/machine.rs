//! How much of this machine's memory each node gets.

use becalm_cluster::Size;

const GIB: u64 = 1 << 30;

/// A larger budget than the nodes' own default, if they can all have it out of a quarter of the memory. A key that is
/// still in the cache when it is next used costs neither a read nor a second write.
pub fn memory_for(nodes: usize) -> Option<Size> {
    let number = |path, before: &str| {
        let text = std::fs::read_to_string(path).ok()?;
        text.strip_prefix(before)?.split_whitespace().next()?.parse::<u64>().ok()
    };
    let installed = number("/proc/meminfo", "MemTotal:")? << 10;
    let allowed = number("/sys/fs/cgroup/memory.max", "").unwrap_or(u64::MAX);
    let gibibytes = (installed.min(allowed) / 4 / nodes.max(1) as u64 / GIB).min(3);
    (gibibytes > 1).then_some(Size(gibibytes * GIB))
}
