//! How long each shard is taking, which tells a sub-request that is late from one that is lost.
//!
//! Connections rarely lose a message, and resending to a shard that has a queue lengthens the queue. So while a shard
//! goes on finishing sub-requests, each is given twice as long as the newest of those took. One that has stopped gets
//! no extra time.

use super::peers::Need;
use crate::env::Env;
use crate::{MAX_GROUPS, MILLISECOND, Micros, Shard, Time};

/// A shard that has finished nothing for this long has stopped.
const SILENCE: Micros = 100 * MILLISECOND;
/// This leaves time for a resend before the request's own limit.
const MAX_RESEND_DELAY: Micros = 1000 * MILLISECOND;

/// By role and shard: for a majority, and for each group's leader.
pub struct Delays(Vec<Vec<[Delay; 1 + MAX_GROUPS]>>);

#[derive(Clone, Copy, Default)]
struct Delay {
    /// Of the finished sub-requests, the one that began last. Older ones may have waited for something of their own.
    began: Time,
    finished: Time,
}

impl Delays {
    pub fn new(env: &Env) -> Delays {
        Delays(env.config.layout.roles.iter().map(|shards| vec![Default::default(); shards.len()]).collect())
    }

    pub fn finished(&mut self, (shard, need): (Shard, Need), began: Time, now: Time) {
        if let Some(kind) = kind(need) {
            self.0[shard.role as usize][shard.index as usize][kind].record(began, now);
        }
    }

    /// Until when a sub-request is only as late as the others.
    pub fn resend_not_before(&self, (shard, need): (Shard, Need), began: Time) -> Time {
        kind(need)
            .map_or(Time::MIN, |kind| self.0[shard.role as usize][shard.index as usize][kind].resend_not_before(began))
    }
}

/// A workflow takes as long as its external calls do, which says nothing of its shard.
fn kind(need: Need) -> Option<usize> {
    match need {
        Need::Majority => Some(0),
        Need::Leader(group) => Some(1 + usize::from(group)),
        Need::NewWorkflow(_) => None,
    }
}

impl Delay {
    fn record(&mut self, began: Time, finished: Time) {
        if began >= self.began {
            *self = Delay { began, finished };
        }
    }

    fn resend_not_before(&self, began: Time) -> Time {
        (began + (2 * (self.finished - self.began)).min(MAX_RESEND_DELAY)).min(self.finished + SILENCE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// In milliseconds: sub-requests that began and finished at these times, and when one begun at 1000 may be resent.
    fn resend_not_before(finished: &[(Micros, Micros)]) -> Micros {
        let mut delay = Delay::default();
        finished
            .iter()
            .for_each(|(began, finished)| delay.record(Time(began * MILLISECOND), Time(finished * MILLISECOND)));
        delay.resend_not_before(Time(1000 * MILLISECOND)).0 / MILLISECOND
    }

    #[test]
    fn a_sub_request_in_a_moving_queue_is_waited_for() {
        assert_eq!(resend_not_before(&[(800, 1100), (950, 1250)]), 1350);
    }

    #[test]
    fn a_sub_request_that_was_overtaken_is_not() {
        assert_eq!(resend_not_before(&[(1080, 1090), (200, 1095)]), 1020);
    }

    #[test]
    fn nor_is_one_whose_shard_has_stopped() {
        assert_eq!(resend_not_before(&[(600, 900)]), 1000);
    }
}
