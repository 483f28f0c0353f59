//! Measures the lag of each replica of the shards that a node talks to directly, with echoes through their loops and their logs.
//!
//! Waits are averaged over time and not over answers, since a stall yields few answers. Nothing here sets a timer, and
//! echoes are paid for by other traffic, so an idle cluster sends almost none.

use super::{ECHO_KINDS, span_of};
use crate::wire::{MAX_REPLICAS, Through};
use crate::{Distance, MILLISECOND, Micros, SECOND, Shard, Time};

const SAMPLE_EVERY: Micros = 10 * MILLISECOND;
/// A round of echoes follows this much traffic, in bytes. Each packet counts for `PACKET` more than its length.
const TRAFFIC_OF_A_ROUND: usize = 128 * PACKET;
const PACKET: usize = 512;
/// An echo that has no answer is repeated only this often, so one long stall yields few accusations.
const REPEAT_AFTER: Micros = 250 * MILLISECOND;
/// No wait counts for more, so that replicas which are all very slow are equal.
const LONGEST: Micros = 400 * MILLISECOND;
/// Differences below this are those of batch intervals and syncs.
const MARGIN: Micros = 3 * MILLISECOND;
/// A replica that seems to be behind is sent an echo in every span, however little traffic there is, until it has been silent for this long.
const FOLLOW_UP: Micros = 3 * SECOND;
/// A replica's usual lag is an average over about this time.
const USUAL_OVER: Micros = SECOND;
/// The limits of [`Witnesses::hedge_delay`].
const SOONEST_HEDGE: Micros = 4 * MILLISECOND;
const LATEST_HEDGE: Micros = 100 * MILLISECOND;

#[derive(Default)]
pub struct Witnesses {
    /// Each shard has one for each kind of echo.
    shards: Vec<(Shard, [Witness; 2])>,
    sample_at: Time,
}

/// An echo that is to be sent to a replica.
pub struct Echo {
    pub shard: Shard,
    pub replica_index: usize,
    pub through: Through,
    /// How far its last span's lag was beyond what another replica's allows, if this node can tell.
    pub excess: Option<u32>,
}

struct Witness {
    through: Through,
    replicas: Vec<Waits>,
    traffic: usize,
    samples: u64,
    span_ends: Time,
    hedge_delay: Micros,
}

#[derive(Clone, Copy, Default)]
struct Waits {
    /// `None` for the witness itself.
    distance: Option<Distance>,
    first_sent_at: Time,
    sent_at: Time,
    answered_at: Time,
    /// When the first echo was sent that no answer has followed.
    awaited_since: Option<Time>,
    last: Micros,
    /// Its lag over the last few spans.
    usual: Micros,
    /// Of this span's samples.
    sum: Micros,
    least: Option<Micros>,
    excess: Option<u32>,
}

impl Witnesses {
    /// Counts a packet that bears on this shard. `distances` are those of its replicas, with `None` for this node.
    pub fn count_packet(&mut self, shard: Shard, length: usize, distances: impl Iterator<Item = Option<Distance>>) {
        match self.of(shard) {
            Some(both) => both.iter_mut().for_each(|it| it.traffic = it.traffic.saturating_add(PACKET + length)),
            None => {
                let replicas = Vec::from_iter(distances.map(|distance| Waits { distance, ..Waits::default() }));
                self.shards.push((shard, ECHO_KINDS.map(|through| Witness::new(through, replicas.clone()))));
            }
        }
    }

    /// Makes a round of echoes due, so that this node goes on hearing from a shard although it has no work for it.
    pub fn keep_in_touch(&mut self, shard: Shard) {
        self.of(shard).into_iter().flatten().for_each(|witness| witness.traffic = TRAFFIC_OF_A_ROUND);
    }

    fn of(&mut self, shard: Shard) -> Option<&mut [Witness; 2]> {
        self.shards.iter_mut().find(|it| it.0 == shard).map(|it| &mut it.1)
    }

    pub fn shards(&self) -> impl Iterator<Item = Shard> {
        self.shards.iter().map(|it| it.0)
    }

    pub fn handle_echoed(&mut self, now: Time, (shard, index): (Shard, usize), through: Through, sent_at: Time) {
        let Some(waits) = self.of(shard).map(|both| &mut both[through as usize].replicas[index]) else { return };
        // An echo from before this process began to measure would count all the time since.
        if (waits.first_sent_at..=waits.sent_at).contains(&sent_at) {
            (waits.last, waits.answered_at, waits.awaited_since) = (now.since(sent_at), now, None);
        }
    }

    /// Takes a sample if one is due, and gives the echoes to send.
    pub fn advance(&mut self, now: Time, mut send: impl FnMut(Echo)) {
        if now < self.sample_at {
            return;
        }
        self.sample_at = now + SAMPLE_EVERY;
        for (shard, both) in &mut self.shards {
            for witness in both {
                witness.sample(now);
                witness.send_round_if_due(now, *shard, &mut send);
            }
        }
    }

    /// How long a read or a check waits for the rest of its majority, once one has answered, before it asks the other
    /// replicas. That is half as long again as a majority takes as a rule, so distance and load cause no hedges.
    pub fn hedge_delay(&self, shard: Shard) -> Micros {
        self.shards.iter().find(|it| it.0 == shard).map_or(SOONEST_HEDGE, |it| it.1[Through::Log as usize].hedge_delay)
    }
}

impl Witness {
    fn new(through: Through, replicas: Vec<Waits>) -> Witness {
        Witness { through, replicas, traffic: 0, samples: 0, span_ends: Time::MIN, hedge_delay: SOONEST_HEDGE }
    }

    fn send_round_if_due(&mut self, now: Time, shard: Shard, send: &mut impl FnMut(Echo)) {
        if self.traffic < TRAFFIC_OF_A_ROUND {
            return;
        }
        self.traffic = 0;
        for (replica_index, waits) in self.replicas.iter_mut().enumerate() {
            let is_due = waits.awaited_since.is_none() || now >= waits.sent_at + REPEAT_AFTER;
            if waits.distance.is_some() && is_due {
                if std::mem::replace(&mut waits.sent_at, now) == Time::MIN {
                    waits.first_sent_at = now;
                }
                waits.awaited_since.get_or_insert(now);
                send(Echo { shard, replica_index, through: self.through, excess: waits.excess.take() });
            }
        }
    }

    fn sample(&mut self, now: Time) {
        for waits in &mut self.replicas {
            let wait = waits.awaited_since.map_or(0, |since| now.since(since)).max(waits.last).min(LONGEST);
            (waits.sum, waits.least) = (waits.sum + wait, Some(waits.least.unwrap_or(wait).min(wait)));
        }
        self.samples += 1;
        if now >= self.span_ends {
            self.end_span(now);
        }
    }

    fn end_span(&mut self, now: Time) {
        let (count, span) = (self.replicas.len(), span_of(self.through));
        let excesses: [_; MAX_REPLICAS] = std::array::from_fn(|index| (index < count).then(|| self.excess(index))?);
        let mut lags = [Micros::MAX; MAX_REPLICAS];
        for ((waits, excess), lag) in self.replicas.iter_mut().zip(excesses).zip(&mut lags) {
            if excess > Some(0) && now < waits.answered_at + FOLLOW_UP {
                self.traffic = TRAFFIC_OF_A_ROUND;
            }
            *lag = waits.sum / self.samples;
            let usual = ((USUAL_OVER - span) * waits.usual + span * *lag) / USUAL_OVER;
            *waits = Waits { excess, usual, sum: 0, least: None, ..*waits };
        }
        lags.sort_unstable();
        self.hedge_delay = (lags[count / 2] * 3 / 2).clamp(SOONEST_HEDGE, LATEST_HEDGE);
        (self.samples, self.span_ends) = (0, now + span);
    }

    /// A node stalls with the replica on its own machine, and so says nothing of that. Of two replicas at different
    /// distances, it cannot tell whose link is slow, and so compares only what their waits add to their least.
    fn excess(&self, index: usize) -> Option<u32> {
        let (accused, lag) = (&self.replicas[index], |waits: &Waits| waits.sum / self.samples);
        accused.distance.filter(|&distance| distance != Distance::SameMachine)?;
        let others = self.replicas.iter().enumerate().filter(|&(other, _)| other != index).map(|(_, waits)| waits);
        let allowed = |other: &Waits| {
            let further = accused.least.unwrap_or(0).saturating_sub(other.least.unwrap_or(0));
            // Among replicas that all stall, one has a lucky span now and then.
            let fair = lag(other).max(other.usual) + if other.distance < accused.distance { further } else { 0 };
            // Of two equal disks, one may take twice as long, since an echo may first wait for a sync that has begun.
            fair + MARGIN.max(fair * 5 / 4)
        };
        let allowed = others.filter(|it| it.distance.is_some() && lag(it) < LONGEST).map(allowed).min()?;
        Some(lag(accused).saturating_sub(allowed) as u32)
    }
}

#[cfg(test)]
mod tests {
    use Distance::{Far, SameMachine};

    use super::*;

    const SHARD: Shard = Shard { tier: 0, index: 0 };

    /// Whether a busy witness ends by accusing each replica, and its hedge delay in milliseconds. Each replica answers its
    /// echoes after these two numbers of milliseconds in turn.
    fn testimony(replicas: [(Option<Distance>, [Micros; 2]); 3]) -> ([Option<bool>; 3], Micros) {
        let (mut witnesses, mut said) = (Witnesses::default(), [None; 3]);
        let (mut under_way, mut echoes) = (Vec::<(Time, usize, Through, Time)>::new(), [[0; 2]; 3]);
        for now in (1..4000).map(|milliseconds| Time(milliseconds * MILLISECOND)) {
            witnesses.count_packet(SHARD, TRAFFIC_OF_A_ROUND, replicas.iter().map(|it| it.0));
            for (_, index, through, sent_at) in under_way.extract_if(.., |&mut (due, ..)| due <= now) {
                witnesses.handle_echoed(now, (SHARD, index), through, sent_at);
            }
            witnesses.advance(now, |Echo { replica_index: index, through, excess, .. }| {
                let count = &mut echoes[index][through as usize];
                *count += 1;
                under_way.push((now + replicas[index].1[*count % 2] * MILLISECOND, index, through, now));
                said[index] = excess.map(|excess| excess > 0).or(said[index]).filter(|_| now.0 > 2 * SECOND);
            });
        }
        (said, witnesses.hedge_delay(SHARD) / MILLISECOND)
    }

    #[test]
    fn only_a_replica_that_is_well_behind_another_is_accused() {
        let accused = |waits: [Micros; 3]| testimony(waits.map(|it| (Some(Far), [it; 2]))).0.map(Option::unwrap);
        assert_eq!(accused([1, 2, 8]), [false, false, true]);
        assert_eq!(accused([1, 3, 4]), [false; 3]);
        assert_eq!(accused([60, 60, 120]), [false; 3]);
    }

    #[test]
    fn a_distant_replica_is_accused_for_its_stalls_and_not_for_its_distance() {
        let (said, _) = testimony([(Some(SameMachine), [1, 1]), (Some(Far), [20, 20]), (Some(Far), [20, 20])]);
        assert_eq!(said, [None, Some(false), Some(false)]);
        let (said, _) = testimony([(Some(SameMachine), [1, 1]), (Some(Far), [1, 20]), (Some(Far), [2000, 2000])]);
        assert_eq!(said[..2], [None, Some(true)]);
    }

    #[test]
    fn a_peer_says_nothing_of_a_replica_when_the_third_is_silent() {
        assert_eq!(testimony([(None, [0, 0]), (Some(Far), [20, 20]), (Some(Far), [9000, 9000])]).0[1], None);
    }

    #[test]
    fn hedges_wait_for_a_majority_and_not_for_the_slowest() {
        let delay = |waits: [Micros; 3]| testimony(waits.map(|it| (Some(Far), [it; 2]))).1;
        assert_eq!([[1, 1, 300], [1, 40, 40], [300; 3]].map(delay), [4, 60, 100]);
    }
}
