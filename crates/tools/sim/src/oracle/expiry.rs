//! Whether keys expire as the single program lets them: never early, never under a hold, and for good.

use std::collections::BTreeMap;

use becalm_ir::StateKind;
use becalm_node::{Expiring, Micros, Op, Outcome, Trace};

use super::lattices::sealed_values;
use super::ledger::{Fate, LatticeLog, Ledger, NEVER, Sealing, Span, StateKey};
use super::overtaken::Timings;
use super::{Judge, require};
use crate::Violation;
use crate::history::{Entry, History, Moment};
use crate::under_test::Variant;
use crate::world::DRIFT;

pub const NEVER_EARLY: &str = "nothing expires early";
pub const FOR_GOOD: &str = "what has expired never returns";

/// What the oracle needs of a history to judge ages.
pub struct Timeline {
    /// The true time of each moment.
    pub times: Vec<Micros>,
    pub timings: Timings,
    /// When anyone first began to seal each key, even a leader whose log was lost.
    first_fences: BTreeMap<(becalm_node::TableId, becalm_node::Bytes), Moment>,
    /// When each version was first served, by its number.
    pub first_served: BTreeMap<usize, Moment>,
}

impl Timeline {
    pub fn of(history: &History) -> Timeline {
        let fences = history.iter().enumerate().rev().filter_map(|(moment, (_, entry))| match entry {
            Entry::Traced(_, Trace::Began { op: Op::Seal { table, key }, .. }) => Some(((*table, key.clone()), moment)),
            _ => None,
        });
        let edits = history.iter().enumerate().filter_map(|(moment, (_, entry))| match entry {
            Entry::FirstServed(version) => Some((*version, moment)),
            _ => None,
        });
        let first_served = edits.chain([(0, 0)]).collect();
        Timeline {
            timings: Timings::of(history),
            first_served,
            times: history.iter().map(|it| it.0).collect(),
            first_fences: fences.collect(),
        }
    }
}

impl Judge<'_> {
    /// Whether a lifetime can have passed between two moments, by the fastest clocks that count as right. Each version's
    /// is the promised one from when that is first served, until a later one is that has these things.
    pub fn outlasts(&self, things: Expiring, from: Moment, to: Moment) -> bool {
        let time = |moment: Moment| self.timeline.times.get(moment).copied().unwrap_or(self.end);
        let served_from = |number| self.timeline.first_served.range(number..).next().map(|(_, &moment)| moment);
        let promise = |(number, version): (usize, &Variant)| Some((served_from(number)?, version.lifetime_of(things)?));
        let promises = Vec::from_iter(self.variant.versions().enumerate().filter_map(promise).filter(|it| it.0 < to));
        let ends = promises.iter().skip(1).map(|it| it.0).chain([to]);
        promises.iter().zip(ends).any(|(&(_, length), end)| {
            let passed = time(end).saturating_sub(time(from));
            from < end && passed + passed / 1000 * DRIFT >= length
        })
    }
}

pub fn check(judge: &Judge, ledger: &Ledger) -> Result<(), Violation> {
    for (span, keys) in &ledger.expired {
        let suspects = Vec::from_iter(keys.iter().filter(|key| may_be_gone(judge, ledger, key, span.ended)));
        let names = || Vec::from_iter(keys.iter().map(|key| judge.name(key)));
        require!(!suspects.is_empty(), NEVER_EARLY, "{span:?} found one of {:?} gone", names());
        let later_uses = suspects.iter().map(|key| uses(ledger, key).find(|it| it.began > span.ended));
        let later_uses: Option<Vec<_>> = later_uses.collect();
        require!(later_uses.is_none(), FOR_GOOD, "{span:?} found one of {:?} gone, unlike {later_uses:?}", names());
    }
    Ok(())
}

/// Judges a read of a key that was made a lifetime after the `last` one, with no faults and no requests in between.
pub fn check_end(judge: &Judge, key: &StateKey, last: &Outcome, later: &Outcome) -> Result<(), Violation> {
    let expiry = &judge.context.program.states[key.0].expiry;
    let (must_go, may_go) = match last {
        Outcome::Expired => (true, true),
        Outcome::Final { .. } => (expiry.sealed.is_some(), false),
        // A key with no facts exists only if some fence has reached it.
        Outcome::Facts(facts) => (expiry.idle.is_some() && !facts[0].is_empty(), expiry.idle.is_some()),
        Outcome::Values(values) => (expiry.idle.is_some() && values[0].is_some(), false),
        _ => (false, false),
    };
    let is_gone = *later == Outcome::Expired;
    require!(is_gone || !must_go, "what is due expires", "{} is still {later:?}", judge.name(key));
    require!(later == last || is_gone && (must_go || may_go), "the rest is kept", "{} is {later:?}", judge.name(key));
    Ok(())
}

fn may_be_gone(judge: &Judge, ledger: &Ledger, key: &StateKey, by: Moment) -> bool {
    let state = &judge.context.program.states[key.0];
    let (idle, sealed) = (Expiring::IdleKeys(state.table), Expiring::SealedKeys(state.table));
    if ledger.erasures.get(key).is_some_and(|all| all.iter().any(|erasure| erasure.began < by)) {
        return ledger
            .lattices
            .get(key)
            .is_none_or(|log| sealed_values(log).all(|(seal, _)| seal.ending.span.began < by));
    }
    if let StateKind::Ordered { .. } = state.kind {
        return ledger.last_folds.get(key).is_some_and(|&began| judge.outlasts(idle, began, by));
    }
    let Some(log) = ledger.lattices.get(key) else { return false };
    if let Some((seal, _)) = sealed_values(log).find(|(seal, _)| seal.ending.committed.is_some()) {
        return judge.outlasts(sealed, seal.ending.span.began, by);
    }
    let fenced = judge.timeline.first_fences.get(&(state.table, key.1.clone())).copied();
    let born = log.writes.iter().map(|write| write.span.began).chain(fenced).min().unwrap_or(NEVER);
    sealed_values(log).all(|(seal, _)| seal.ending.span.began < by)
        && judge.outlasts(idle, born.max(last_growth(log)), by)
}

/// A moment before which the key cannot have had all the facts that it is known to have had.
fn last_growth(log: &LatticeLog) -> Moment {
    let acknowledged = log.writes.iter().filter(|write| write.fate == Fate::Acknowledged).map(|write| &write.facts);
    let known = acknowledged.chain(log.reads.iter().map(|read| &read.facts)).chain(sealed_values(log).map(|it| it.1));
    let known = std::collections::BTreeSet::from_iter(known.flat_map(|facts| &facts.0));
    let first_sent = known.into_iter().filter_map(|(path, value)| {
        log.writes.iter().filter(|write| write.facts.covers_fact(path, value)).map(|write| write.span.began).min()
    });
    first_sent.max().unwrap_or(0)
}

/// The operations that found the key alive.
fn uses<'l>(ledger: &'l Ledger, key: &'l StateKey) -> impl Iterator<Item = Span> + 'l {
    let of_lattice = ledger.lattices.get(key).into_iter().flat_map(|log| {
        let writes = log.writes.iter().filter(|write| write.fate == Fate::Acknowledged).map(|write| write.span);
        let seals = log.seals.iter().filter(|seal| seal.outcome != Sealing::Unavailable).map(|seal| seal.span);
        writes.chain(seals).chain(log.reads.iter().map(|read| read.span))
    });
    let rejected = ledger.rejections.iter().filter(move |(.., writes)| writes.iter().any(|it| it.0 == *key));
    let accesses = ledger.folds.get(key).into_iter().flatten();
    of_lattice.chain(rejected.map(|it| it.0)).chain(accesses.map(|it| it.span))
}
