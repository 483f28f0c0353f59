//! Shares this machine's cores out among the nodes. It has an effect only on Linux.
//!
//! Most of what a request costs a gateway is cache misses, and a thread that shares its core, or moves, finds nothing in
//! the cache. So while the gateways are busy, each has a core to itself and the other nodes' threads keep to the rest.
//! If there are enough, those have cores of their own too. The system otherwise moves two of them onto one core whenever
//! a compaction has another, and each then takes twice as long over an iteration. See `journal/cache-misses.md`.
//!
//! Other threads fill the gaps on any core, but send threads keep off the gateways'. One is needed when its gateway has no gap, and Linux
//! would leave it waiting on the core that woke it while others are idle. See `journal/backlogs.md`.
//!
//! While the gateways are not busy, the work is further in, and every node may use every core.

use std::time::{Duration, Instant};

const LOOK_EVERY: Duration = Duration::from_millis(250);
/// The gateways get their cores when they want the first of these shares of them, and keep them down to the second.
const BUSY: f64 = 0.55;
const CALM: f64 = 0.45;

/// A node that is running.
pub struct Tenant {
    pub pid: u32,
    /// The node's place among those that serve HTTP, if it is one of them.
    pub gateway: Option<usize>,
}

pub struct Cores {
    all: Vec<usize>,
    gateways: usize,
    is_divided: bool,
    looked_at: Instant,
    /// For how long each gateway had run or been ready to, at the last look.
    demands: Vec<Duration>,
}

impl Cores {
    /// `None` if the cores are not ours to hand out, or if a core for each gateway would leave less than a third.
    pub fn new(gateways: usize) -> Option<Cores> {
        let all = system::own_cores();
        // Under a quota the cores are shared with strangers.
        std::thread::available_parallelism().ok().filter(|usable| usable.get() == all.len())?;
        let demands = vec![Duration::ZERO; gateways];
        leaves_enough(all.len(), gateways).then(|| Cores {
            all,
            gateways,
            is_divided: false,
            looked_at: Instant::now(),
            demands,
        })
    }

    pub fn rebalance(&mut self, tenants: &[Tenant]) {
        let elapsed = self.looked_at.elapsed();
        if elapsed < LOOK_EVERY {
            return;
        }
        self.looked_at += elapsed;
        let mut wanted = Duration::ZERO;
        for (at, demand) in tenants.iter().filter_map(|it| Some((it.gateway?, system::demand(it.pid)?))) {
            wanted += demand.saturating_sub(std::mem::replace(&mut self.demands[at], demand));
        }
        let was_divided = self.is_divided;
        self.is_divided = should_divide(was_divided, wanted.div_duration_f64(elapsed) / self.gateways as f64);
        // This is repeated, because a thread that a node starts meanwhile inherits the cores of the one that starts it.
        if self.is_divided || was_divided {
            for tenant in tenants {
                let send = tenant.gateway.map(|_| self.cores_of_send_threads());
                system::confine(tenant.pid, self.cores_of(tenant, tenants), send, &self.all);
            }
        }
    }

    fn cores_of_send_threads(&self) -> &[usize] {
        &self.all[if self.is_divided { self.gateways } else { 0 }..]
    }

    fn cores_of(&self, tenant: &Tenant, tenants: &[Tenant]) -> &[usize] {
        let (rest, others) = (&self.all[self.gateways..], tenants.iter().filter(|it| it.gateway.is_none()));
        let (count, at) = (others.clone().count(), others.take_while(|it| it.pid != tenant.pid).count());
        match tenant.gateway {
            _ if !self.is_divided => &self.all,
            Some(at) => &self.all[at..=at],
            None if count > rest.len() => rest,
            None => &rest[at * rest.len() / count..(at + 1) * rest.len() / count],
        }
    }
}

fn leaves_enough(cores: usize, gateways: usize) -> bool {
    gateways > 0 && 3 * cores.saturating_sub(gateways) >= cores
}

fn should_divide(is_divided: bool, utilisation: f64) -> bool {
    utilisation > if is_divided { CALM } else { BUSY }
}

#[cfg(target_os = "linux")]
mod system {
    use std::time::Duration;

    use rustix::thread::{CpuSet, Pid, sched_getaffinity, sched_setaffinity};

    pub fn own_cores() -> Vec<usize> {
        sched_getaffinity(None)
            .map_or(Vec::new(), |set| (0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)).collect())
    }

    /// For how long a process's main thread has run, or waited for a core.
    pub fn demand(pid: u32) -> Option<Duration> {
        let text = std::fs::read_to_string(format!("/proc/{pid}/schedstat")).ok()?;
        text.split(' ').take(2).map(|nanoseconds| nanoseconds.parse().ok().map(Duration::from_nanos)).sum()
    }

    /// Confines a process's main thread to `main`, its send thread to `send` if it has one, and its other threads to `others`.
    pub fn confine(pid: u32, main: &[usize], send: Option<&[usize]>, others: &[usize]) {
        let threads = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        for thread in threads.filter_map(|entry| Pid::from_raw(entry.file_name().to_str()?.parse().ok()?)) {
            let mut set = CpuSet::new();
            let name = || std::fs::read_to_string(format!("/proc/{pid}/task/{}/comm", thread.as_raw_pid()));
            let cores = match send {
                _ if thread.as_raw_pid() as u32 == pid => main,
                Some(send) if name().is_ok_and(|name| name.trim_end() == becalm_cluster::SEND_THREAD) => send,
                _ => others,
            };
            cores.iter().for_each(|&core| set.set(core));
            // This fails only if the thread has ended.
            _ = sched_setaffinity(Some(thread), &set);
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod system {
    pub fn own_cores() -> Vec<usize> {
        Vec::new()
    }

    pub fn demand(_: u32) -> Option<std::time::Duration> {
        None
    }

    pub fn confine(_: u32, _: &[usize], _: Option<&[usize]>, _: &[usize]) {}
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gateways_get_a_core_each_only_if_enough_is_left() {
        assert_eq!([2, 3, 9].map(|gateways| leaves_enough(4, gateways)), [true, false, false]);
        let (all, looked_at) = (vec![4, 5, 6, 7], Instant::now());
        let cores = Cores { all, gateways: 2, is_divided: true, looked_at, demands: Vec::new() };
        let tenants = [Tenant { pid: 1, gateway: Some(1) }, Tenant { pid: 2, gateway: None }];
        assert_eq!(cores.cores_of(&tenants[0], &tenants), [5]);
        assert_eq!(cores.cores_of(&tenants[1], &tenants), [6, 7]);
        assert_eq!(Cores { is_divided: false, ..cores }.cores_of(&tenants[0], &tenants), [4, 5, 6, 7]);
    }

    #[test]
    fn the_other_nodes_share_cores_only_if_there_are_too_few_for_them() {
        let (all, looked_at) = (vec![0, 1, 2, 3], Instant::now());
        let cores = Cores { all, gateways: 1, is_divided: true, looked_at, demands: Vec::new() };
        let shares = |others: u32| {
            let tenants = Vec::from_iter((0..=others).map(|pid| Tenant { pid, gateway: (pid == 0).then_some(0) }));
            Vec::from_iter(tenants[1..].iter().map(|tenant| cores.cores_of(tenant, &tenants)))
        };
        assert_eq!(shares(2), [&[1][..], &[2, 3]]);
        assert_eq!(shares(3), [[1], [2], [3]]);
        assert_eq!(shares(4), [[1, 2, 3]; 4]);
    }

    #[test]
    #[cfg(target_os = "linux")]
    fn a_send_thread_keeps_off_the_cores_of_busy_gateways() {
        let all = system::own_cores();
        let cores = Cores { all, gateways: 1, is_divided: true, looked_at: Instant::now(), demands: Vec::new() };
        let (all, rest) = (&cores.all[..], cores.cores_of_send_threads());
        assert_eq!(rest, &all[1..]);
        let confined = std::thread::scope(|scope| {
            let confine = || {
                system::confine(std::process::id(), all, Some(rest), all);
                system::own_cores()
            };
            [becalm_cluster::SEND_THREAD, "log"].map(|name| {
                let thread = std::thread::Builder::new().name(name.into()).spawn_scoped(scope, confine);
                thread.unwrap().join().unwrap()
            })
        });
        // A machine of one core has no other.
        assert_eq!(confined, [if rest.is_empty() { all } else { rest }, all]);
    }

    #[test]
    fn a_load_between_the_two_limits_changes_nothing() {
        assert_eq!([0.4, 0.5, 0.6].map(|utilisation| should_divide(false, utilisation)), [false, false, true]);
        assert_eq!([0.4, 0.5, 0.6].map(|utilisation| should_divide(true, utilisation)), [false, true, true]);
    }
}
