//! What a replica concludes from its witnesses: whether it is *behind*, and whether it is *spared* for that.
//!
//! A replica that is spared gives up its groups, and is not read from. It still gets every write. Only a minority of a shard
//! can be spared, or the rest would have too much to do. If more are behind, they are only *relieved* of their groups, and only
//! while a quick replica has time to lead them all.
//!
//! Work moves only to a peer that has time for it, or that gets far more done than this replica does. A replica that does as much as
//! its busy peers is carrying its share, however late it answers. The work comes back soon after the lag ends, if a peer is short of time.
//!
//! The echo through the loop soon shows that a replica is behind, but also shows troubles that pass or are shared. So work moves
//! on that evidence alone only if a peer has time for it, and no peer's lag has lately made this replica take its work back.

use super::{ECHO_KINDS, span_of};
use crate::wire::{Pace, Through};
use crate::{Micros, SECOND, Time};

/// A replica is behind once so many more spans have accused it than have not. So no single stall of under a second is enough.
const ENOUGH: u8 = 5;
/// Work moves to peers that have no time for it only once a replica has been accused for this long, since moving it there and back
/// overloads them for at least as long.
const LASTING: Micros = 5 * SECOND / 2;
/// Evidence that no accusation has renewed for this long is dropped.
const EVIDENCE_LASTS: Micros = 3 * SECOND;
/// A replica stays spared for this long after it was last behind, since being spared eases it. That doubles whenever it
/// falls behind again soon afterwards.
const SHORTEST_HOLD: Micros = 25 * SECOND;
const LONGEST_HOLD: Micros = 16 * SHORTEST_HOLD;
/// The hold is this many times shorter if a peer is short of time.
const HASTE: Micros = 16;
/// A replica whose [load](Pace::load) is below the first has time for another group, and any other is short of time. From the
/// second it can hardly carry those that it has.
const HAS_TIME_BELOW: u8 = 50;
const FULL_FROM: u8 = 85;

#[derive(Default)]
pub struct Verdict {
    pub pace: Pace,
    pub is_spared: bool,
    pub is_relieved: bool,
    relieved_until: Time,
    /// The length of the iterations in this span of the echo through the log.
    busy: Micros,
    /// When there was last no evidence against this replica.
    accused_since: Time,
    convicted_at: Time,
    spared_until: Time,
    hold: Micros,
    /// Until then only the echo through the log takes work from this replica, since a peer lags too.
    wary_until: Time,
    /// By the kind of echo.
    evidence: [Evidence; 2],
}

/// What the echoes of one kind have shown.
#[derive(Default)]
struct Evidence {
    /// The spans that have accused this replica, less those that have not.
    spans: u8,
    accused_at: Time,
    span_began: Time,
    /// This span's accusations, less its other testimonies.
    votes: i64,
    /// The sums of the CPU times of this span's iterations, and of their squares.
    worked: Micros,
    squares: u64,
    /// The wait that the work of the last span explains.
    explained: Micros,
}

#[derive(Clone, Copy)]
pub struct Circumstances {
    /// Whether the shard could spare this replica, beside those of its peers that are behind.
    pub has_room: bool,
    /// The least load among the peers that are not behind and could lead, and among those of them whose disks are not slow.
    pub least_load: Option<u8>,
    pub least_fit_load: Option<u8>,
    pub is_a_peer_short_of_time: bool,
}

impl Pace {
    pub fn is_short_of_time(self) -> bool {
        self.load >= HAS_TIME_BELOW
    }

    pub fn is_full(self) -> bool {
        self.load >= FULL_FROM
    }
}

impl Verdict {
    /// Notes the length and the CPU time of an iteration. A replica that is slow only for its own work is not accused, since that work
    /// would go wherever its groups went, and a hot key would chase its leader round the shard.
    pub fn report_work(&mut self, delay: Micros, worked: Micros) {
        self.busy += delay;
        for it in &mut self.evidence {
            it.worked += worked;
            it.squares = it.squares.saturating_add(worked.saturating_mul(worked));
        }
    }

    pub fn hear(&mut self, now: Time, through: Through, excess: Micros) {
        let it = &mut self.evidence[through as usize];
        it.votes += if excess > it.explained.max(it.explained_by_work(now, through)) { 1 } else { -1 };
    }

    /// Counts the votes, if their span is over.
    pub fn judge(&mut self, now: Time, circumstances: Circumstances) {
        let Circumstances { has_room, least_load, least_fit_load, is_a_peer_short_of_time } = circumstances;
        let is_due = |through: Through| now >= self.evidence[through as usize].span_began + span_of(through);
        let due = ECHO_KINDS.map(|through| is_due(through).then_some(through));
        if due == [None; 2] {
            return;
        }
        let Evidence { worked, span_began, .. } = self.evidence[Through::Log as usize];
        let percent = |time: Micros| (100 * time / now.since(span_began).max(1)).min(100) as u8;
        if is_due(Through::Log) {
            self.pace.load = percent(std::mem::take(&mut self.busy));
        }
        let most_load = if self.is_relieved { FULL_FROM } else { HAS_TIME_BELOW };
        let has_relief = least_fit_load.is_some_and(|load| load < most_load);
        let does_far_less = least_load.is_some_and(|load| percent(worked) < 2 * load / 3);
        let [by_loop, by_log] = due.map(|it| it.is_some_and(|it| self.evidence[it as usize].end_span(now, it)));
        let is_accused = self.evidence.iter().any(|it| it.spans > 0);
        self.accused_since = if is_accused { self.accused_since } else { now };
        self.pace.is_behind = by_loop || by_log || self.pace.is_behind && is_accused;
        if !has_room && (self.is_spared || now < self.wary_until) {
            self.wary_until = now + SHORTEST_HOLD;
        }
        let trusts_the_loop = has_room && self.is_spared || has_relief && now >= self.wary_until;
        let may_burden = does_far_less && (self.is_spared || now >= self.accused_since + LASTING);
        let has_time = least_load.is_some_and(|load| load < most_load);
        let is_convicted = by_log && (has_time || may_burden) || by_loop && (has_time && trusts_the_loop || may_burden);
        if !has_room {
            self.spared_until = Time::MIN;
        } else if is_convicted {
            if !self.is_spared {
                let has_relapsed = now < self.spared_until + self.hold;
                self.hold = if has_relapsed { LONGEST_HOLD.min(2 * self.hold) } else { SHORTEST_HOLD };
            }
            (self.convicted_at, self.spared_until) = (now, now + self.hold);
        } else if is_a_peer_short_of_time && now >= self.convicted_at + self.hold / HASTE {
            self.spared_until = self.spared_until.min(now);
        }
        if !has_relief {
            self.relieved_until = Time::MIN;
        } else if !has_room && is_convicted {
            self.relieved_until = now + SHORTEST_HOLD;
        }
        (self.is_spared, self.is_relieved) = (now < self.spared_until, now < self.relieved_until);
    }
}

impl Evidence {
    /// An echo waits for the iteration in which it arrives. The busier the loop is, the more it waits for up to two more, and
    /// for another two until a sync has been noticed.
    fn explained_by_work(&self, now: Time, through: Through) -> Micros {
        let (span, more) = (now.since(self.span_began).max(span_of(through)), [2, 4][through as usize]);
        (self.squares / span).saturating_mul(span + more * self.worked.min(span)) / span
    }

    /// Returns whether the span has accused the replica, and there is now enough against it.
    fn end_span(&mut self, now: Time, through: Through) -> bool {
        self.explained = self.explained_by_work(now, through);
        (self.worked, self.squares, self.span_began) = (0, 0, now);
        let votes = std::mem::take(&mut self.votes);
        match votes {
            1.. => (self.spans, self.accused_at) = (ENOUGH.min(self.spans + 1), now),
            _ if now >= self.accused_at + EVIDENCE_LASTS => self.spans = 0,
            0 => {}
            _ => self.spans = self.spans.saturating_sub(1),
        }
        votes > 0 && self.spans == ENOUGH
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    const SPAN: Micros = span_of(Through::Log);

    /// Whether a replica is spared after each run of spans. A run is their number, the milliseconds by which the replica is
    /// behind, and the milliseconds of CPU time of the iterations that fill them.
    fn verdicts<const N: usize>(runs: [(u32, Micros, Micros); N]) -> [bool; N] {
        let (mut verdict, mut now) = (Verdict::default(), Time(1000 * SECOND));
        runs.map(|(spans, excess, worked)| {
            for _ in 0..spans {
                now += SPAN;
                (0..SPAN.checked_div(worked * MILLISECOND).unwrap_or(0))
                    .for_each(|_| verdict.report_work(worked * MILLISECOND, worked * MILLISECOND));
                verdict.hear(now, Through::Log, excess * MILLISECOND);
                verdict.judge(
                    now,
                    Circumstances {
                        has_room: true,
                        least_load: Some(0),
                        least_fit_load: None,
                        is_a_peer_short_of_time: false,
                    },
                );
            }
            verdict.is_spared
        })
    }

    #[test]
    fn stalls_of_a_second_do_not_add_up_unless_they_take_most_of_the_time() {
        assert_eq!(
            verdicts([(4, 400, 0), (4, 0, 0), (4, 400, 0), (1, 0, 0), (2, 400, 0)]),
            [false, false, false, false, true]
        );
    }

    #[test]
    fn a_replica_that_relapses_is_spared_twice_as_long() {
        let runs = [(5, 5, 0), (99, 0, 0), (1, 0, 0), (5, 5, 0), (199, 0, 0), (1, 0, 0)];
        assert_eq!(verdicts(runs), [true, true, false, true, true, false]);
    }

    #[test]
    fn a_lag_that_its_own_work_explains_spares_no_replica() {
        assert_eq!(verdicts([(40, 45, 10), (5, 60, 10)]), [false, true]);
    }
}
