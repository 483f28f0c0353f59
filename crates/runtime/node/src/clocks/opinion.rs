//! What a shard's clocks say of a time that a gateway has given.
//!
//! With a replica away, two clocks may differ and neither be outvoted. The gateway has then had its time confirmed by another
//! shard, by readings that it keeps for as long as the tolerance. Those prove nothing if the two have parted since.

use super::{ClockReadings, Clocks};
use crate::{Micros, Time};

pub enum Opinion {
    Accepted,
    /// No majority has agreed or differed, and some peer's clock has only lately parted from this replica's.
    Doubted,
    /// Most clocks differ.
    Disputed,
}

impl Clocks {
    /// The `fresh` readings are those that peers have given since the time came.
    pub fn opinion(
        &self,
        now: Time,
        (time, tolerance): (Time, Micros),
        fresh: ClockReadings,
        replicas: usize,
    ) -> Opinion {
        let (fresh, reachable) = (self.with_own(now, fresh).0, self.reachable(now).0);
        let differs = |host_time: u64, other: Time| host_time.abs_diff(other.0) > tolerance;
        let known = fresh.iter().zip(reachable).filter_map(|(fresh, older)| fresh.or(older));
        let has_just_parted = |(reading, peer): (&Option<super::Reading>, &super::Peer)| {
            reading.is_some_and(|it| differs(it.host_time(), self.wall(now)))
                && peer.differs_since.is_none_or(|since| now.since(since) < tolerance)
        };
        if known.filter(|it| differs(it.host_time(), time)).count() > replicas / 2 {
            Opinion::Disputed
        } else if fresh.iter().flatten().filter(|it| !differs(it.host_time(), time)).count() <= replicas / 2
            && fresh.iter().zip(&self.peers).any(has_just_parted)
        {
            Opinion::Doubted
        } else {
            Opinion::Accepted
        }
    }

    /// Notes which of the reachable clocks are further than `tolerance` from this replica's.
    pub(super) fn note_differences(&mut self, now: Time, tolerance: Micros) {
        let (wall, readings) = (self.wall(now), self.reachable(now));
        for (peer, reading) in self.peers.iter_mut().zip(readings.0) {
            let differs = reading.is_some_and(|it| it.host_time().abs_diff(wall.0) > tolerance);
            peer.differs_since = differs.then(|| peer.differs_since.unwrap_or(now));
        }
    }
}
