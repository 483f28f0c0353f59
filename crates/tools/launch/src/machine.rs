//! How the nodes of one cluster share this machine.

use becalm_cluster::{Cluster, Node, Size};

const GIB: u64 = 1 << 30;

/// The cores that this process may use, or none if the system does not say.
fn cores() -> Vec<usize> {
    #[cfg(target_os = "linux")]
    if let Ok(set) = rustix::thread::sched_getaffinity(None) {
        return (0..rustix::thread::CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect();
    }
    Vec::new()
}

/// The cores that a node should keep to when it is busy, as a list for its command line.
pub fn cores_of(cluster: &Cluster, node: &Node) -> Option<String> {
    let cores = cores();
    // Under a quota the cores are shared with strangers, and are not ours to hand out.
    std::thread::available_parallelism().ok().filter(|usable| usable.get() == cores.len())?;
    let gateways: Vec<_> = cluster.nodes.iter().filter(|it| it.http.is_some()).collect();
    let own = share(&cores, gateways.len(), gateways.iter().position(|it| it.name == node.name))?;
    Some(own.iter().map(usize::to_string).collect::<Vec<_>>().join(","))
}

/// Each gateway or front has a core, and the other nodes share the rest, if that leaves them a third.
fn share(cores: &[usize], gateways: usize, gateway: Option<usize>) -> Option<&[usize]> {
    let (front, back) = cores.split_at_checked(gateways).filter(|(_, back)| 3 * back.len() >= cores.len())?;
    Some(gateway.map_or(back, |at| &front[at..=at]))
}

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

#[cfg(test)]
mod tests {
    use super::share;

    #[test]
    fn gateways_get_a_core_each_only_if_enough_is_left() {
        let cores = [4, 5, 6, 7];
        assert_eq!(share(&cores, 2, Some(1)), Some(&cores[1..2]));
        assert_eq!(share(&cores, 2, None), Some(&cores[2..]));
        assert_eq!(share(&cores, 3, Some(1)), None);
        assert_eq!(share(&cores, 9, None), None);
    }
}
