//! The test of ends: steady traffic at most of the peak meets one brief fault, and must then be served as it was before.
//!
//! Its nodes are faster than those of other overload scenarios, and are paced as real ones are. Its links have a finite rate.

use std::ops::Range;

use becalm_node::{MILLISECOND, Micros, SECOND, Tuning};

/// The rate of requests, as a share of the peak.
pub const STEADY_LOAD: f64 = 0.8;
/// The rate during [`BriefFault::Surge`].
pub const BRIEF_SURGE_LOAD: f64 = 2.0;
/// The phases, counted from the first open-loop request.
pub const BEFORE: Range<Micros> = 2 * SECOND..5 * SECOND;
/// The traffic goes on for this long after each phase that is judged, so that its clients are answered as usual.
const TAIL: Micros = 2 * SECOND;
const RECOVERY: Micros = 5 * SECOND;
const ROUND_TRIPS: [Micros; 3] = [0, 10 * MILLISECOND, 100 * MILLISECOND];

/// A zone is a replica of each shard, and a third of the gateways. "One replica" is in the first shard of the last tier that
/// coordinates.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BriefFault {
    /// A zone can reach no other.
    CutZone,
    /// Every node is stopped.
    Stall,
    /// One replica is stopped for five sixths of the time.
    Stutter,
    /// One replica is killed, and started again.
    Election,
    /// One replica's syncs take 200 ms.
    SlowDisk,
    /// Those of all replicas do.
    SlowDisks,
    /// Round trips are 300 ms longer.
    SlowNetwork,
    /// Every replica is killed after a checkpoint, and starts with an empty cache.
    ColdStart,
    /// The shard of that one replica is split in two.
    Split,
    Surge,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Ends {
    pub fault: BriefFault,
    pub round_trip: Micros,
}

impl Ends {
    pub const FAULTS: [BriefFault; 10] = {
        use BriefFault::*;
        [CutZone, Stall, Stutter, Election, SlowDisk, SlowDisks, SlowNetwork, ColdStart, Split, Surge]
    };

    /// A seed's last digit is its fault. Any thirty seeds in a row have each fault at each round trip.
    pub fn of(seed: u64) -> Ends {
        let (tens, units) = (seed as usize / Ends::FAULTS.len(), seed as usize % Ends::FAULTS.len());
        Ends { fault: Ends::FAULTS[units], round_trip: ROUND_TRIPS[tens % ROUND_TRIPS.len()] }
    }

    pub fn during(self) -> Range<Micros> {
        use BriefFault::*;
        let lasts = if matches!(self.fault, Stall | Election | ColdStart | Split | Surge) { 1 } else { 2 };
        BEFORE.end + TAIL..BEFORE.end + TAIL + lasts * SECOND
    }

    /// This begins once the cluster has had [`RECOVERY`], and the time in which its spare capacity serves the largest backlog
    /// that the fault can leave.
    pub fn after(self) -> Range<Micros> {
        let Range { start, end } = self.during();
        let excess = if self.fault == BriefFault::Surge { BRIEF_SURGE_LOAD - 1.0 } else { STEADY_LOAD };
        let begins = end + RECOVERY + ((end - start) as f64 * excess / (1.0 - STEADY_LOAD)).round() as Micros;
        begins..begins + (BEFORE.end - BEFORE.start)
    }

    pub fn lasts(self) -> Micros {
        self.after().end + TAIL
    }
}

/// The sizes that bound a rate are smaller, as the nodes are slower.
pub fn tuning(usual: Tuning, slowdown: u64) -> Tuning {
    let real = Tuning::default();
    let credits = |real: &u32| real.div_ceil(slowdown as u32).max(2);
    Tuning {
        // A gateway here stands for several, and has the credits of all of them.
        credits: credits(real.credits.start())..=credits(&(4 * real.credits.end())),
        chunk_bytes: real.chunk_bytes / slowdown as usize,
        flow_bytes: real.flow_bytes,
        ..usual
    }
}
