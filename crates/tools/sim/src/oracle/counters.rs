//! Whether the increments, takes and counts of each bounded counter add up.
//!
//! A step reaches each of its keys at one instant between its beginning and its outcome, and not at the same instant
//! for all. So each key must have an instant at which what the step says of it can have been true.
//!
//! A take holds its units for certain from its outcome until its release begins. It may hold them from when it is
//! begun, whatever its outcome, until its workflow is over.

use std::collections::BTreeSet;

use super::ledger::{CounterLog, Fate, Increment, Ledger, Span, StateKey, Take, Taking};
use super::{Judge, require};
use crate::Violation;
use crate::history::Moment;

/// Beyond this many possible counts, any between the least and the most is believed.
const MOST_SUMS: usize = 4096;

pub fn check(judge: &Judge, ledger: &Ledger) -> Result<(), Violation> {
    for (state_key, log) in &ledger.counters {
        log.check().map_err(|violation| violation.at(judge.name(state_key)))?;
    }
    for (span, amounts) in &ledger.contended {
        let justified = may_be_busy(ledger, *span, amounts, |_| true);
        require!(justified, "a take is busy only because of holds", "{span:?} for {amounts:?}");
    }
    Ok(())
}

/// Whether one of the keys may have had enough units but for what these `rivals` held.
pub fn may_be_busy(ledger: &Ledger, span: Span, amounts: &[(StateKey, u64)], rivals: impl Fn(&Take) -> bool) -> bool {
    amounts.iter().any(|(state_key, amount)| {
        let amount = i128::from(*amount);
        ledger.counters[state_key].instants(span).any(|now| {
            let held = now.units(|take| rivals(take) && now.may_be_held(take));
            let out = now.units(|take| rivals(take) && now.may_be_out(take));
            held > 0 && now.most_untaken() >= amount && now.acknowledged() - out < amount
        })
    })
}

impl CounterLog {
    fn check(&self) -> Result<(), Violation> {
        for take in &self.takes {
            let (span, amount) = (take.span, i128::from(take.amount));
            let mut instants = self.instants(span);
            let (possible, promise) = match take.outcome {
                Taking::Held => {
                    let fits = |now: Instant| now.most_free() >= amount;
                    let when_told = Instant { log: self, of: span, at: span.ended };
                    (instants.any(fits) && fits(when_told), "takes never exceed increments")
                }
                Taking::Short => {
                    (instants.any(|now| now.fewest_untaken() < amount), "short means too few without holds")
                }
                Taking::Declined => {
                    (instants.any(|now| now.most_untaken() >= amount), "every key that is short is named")
                }
                Taking::GaveUp => continue,
            };
            require!(possible, promise, "{span:?} wanted {amount}, of {:?}", self.instants(span).collect::<Vec<_>>());
        }
        for &(span, count) in &self.counts {
            let possible = self.instants(span).any(|now| now.may_count(count));
            let all = || self.instants(span).collect::<Vec<_>>();
            require!(possible, "a count is possible", "{span:?} got {count}, of {:?}", all());
        }
        Ok(())
    }

    /// The beginning of the span, and each moment within it at which what is known of the counter changes.
    fn instants(&self, span: Span) -> impl Iterator<Item = Instant<'_>> {
        let increments = self.increments.iter().flat_map(|it| [it.span.began, it.span.ended]);
        let takes = self.takes.iter().flat_map(|it| {
            [it.span.began, it.span.ended, it.ending.span.began, it.ending.withdrawn_commit, it.ending.gone]
        });
        let within = increments.chain(takes).filter(move |at| span.began < *at && *at < span.ended);
        [span.began].into_iter().chain(within).map(move |at| Instant { log: self, of: span, at })
    }
}

/// What is known of a counter just after one moment, leaving out the step that is being judged.
#[derive(Clone, Copy)]
struct Instant<'l> {
    log: &'l CounterLog,
    of: Span,
    at: Moment,
}

impl Instant<'_> {
    fn most_free(&self) -> i128 {
        self.sent() - self.units(|take| self.is_out(take))
    }

    fn fewest_free(&self) -> i128 {
        self.acknowledged() - self.units(|take| self.may_be_out(take))
    }

    fn most_untaken(&self) -> i128 {
        self.sent() - self.units(|take| take.is_committed() && take.ending.gone <= self.at)
    }

    fn fewest_untaken(&self) -> i128 {
        let has_begun = |take: &Take| take.is_committed() && take.ending.span.began <= self.at;
        self.acknowledged() - self.units(|take| has_begun(take) || take.ending.withdrawn_commit <= self.at)
    }

    /// Each increment and each take that is in doubt counts in full or not at all.
    fn may_count(&self, count: i64) -> bool {
        let (acknowledged, sent) = (self.distinct(Self::is_acknowledged), self.distinct(Self::is_sent));
        let takes = self.others().filter(|take| self.may_be_out(take) && !self.is_out(take));
        let mut sums = BTreeSet::from([self.fewest_free()]);
        for amount in sent.difference(&acknowledged).map(|(_, amount)| *amount).chain(takes.map(|take| take.amount)) {
            sums = sums.iter().flat_map(|sum| [*sum, sum + i128::from(amount)]).collect();
            if sums.len() > MOST_SUMS {
                return (self.fewest_free().clamp(0, i64::MAX.into())..=self.most_free()).contains(&count.into());
            }
        }
        count >= 0 && sums.iter().any(|&sum| sum.min(i64::MAX.into()) == count.into())
    }

    /// Whether its units are certainly held or taken.
    fn is_out(&self, take: &Take) -> bool {
        take.outcome == Taking::Held
            && take.span.ended <= self.at
            && (take.is_committed() || self.at < take.ending.span.began)
    }

    fn may_be_out(&self, take: &Take) -> bool {
        self.may_be_held(take)
            || take.is_committed() && take.span.began <= self.at
            || take.ending.withdrawn_commit <= self.at
    }

    fn may_be_held(&self, take: &Take) -> bool {
        (take.span.began..take.ending.gone).contains(&self.at) && i128::from(take.amount) <= self.sent()
    }

    fn units(&self, counts: impl Fn(&Take) -> bool) -> i128 {
        self.others().filter(|take| counts(take)).map(|take| i128::from(take.amount)).sum()
    }

    fn others(&self) -> impl Iterator<Item = &Take> {
        self.log.takes.iter().filter(|take| take.span != self.of)
    }

    fn sent(&self) -> i128 {
        self.distinct(Self::is_sent).iter().map(|(_, amount)| i128::from(*amount)).sum()
    }

    fn acknowledged(&self) -> i128 {
        self.distinct(Self::is_acknowledged).iter().map(|(_, amount)| i128::from(*amount)).sum()
    }

    fn is_sent(&self, increment: &Increment) -> bool {
        increment.span.began <= self.at && increment.fate != Fate::Refused
    }

    fn is_acknowledged(&self, increment: &Increment) -> bool {
        increment.span.ended <= self.at && increment.fate == Fate::Acknowledged
    }

    /// The identity and amount of each such increment.
    fn distinct(&self, counts: impl Fn(&Self, &Increment) -> bool) -> BTreeSet<(&[u8], u64)> {
        self.log.increments.iter().filter(|it| counts(self, it)).map(|it| (&it.identity[..], it.amount)).collect()
    }
}

impl std::fmt::Debug for Instant<'_> {
    fn fmt(&self, f: &mut std::fmt::Formatter) -> std::fmt::Result {
        let (free, untaken) = (self.fewest_free()..=self.most_free(), self.fewest_untaken()..=self.most_untaken());
        write!(f, "@{} {free:?} free and {untaken:?} untaken", self.at)
    }
}

impl Take {
    fn is_committed(&self) -> bool {
        self.ending.committed.is_some()
    }
}
