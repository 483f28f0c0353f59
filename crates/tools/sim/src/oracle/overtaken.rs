//! Whether each merge that was left in doubt by the end of its key had a reason to be. `journal/overtaken-merges.md` has those.

use becalm_ir::StateKind;
use becalm_node::{Expiring, Micros, Run, SECOND};

use super::ledger::{Ledger, Span, StateKey};
use super::{Judge, require};
use crate::history::Moment;
use crate::world::DRIFT;
use crate::{Counts, Violation};

/// A group keeps the sealed value of an erasable key for this long at most.
const SEALED_VALUE_KEPT: Micros = 3600 * SECOND;
/// Once the key is erased, the group may drop that value at this share of `within`.
const SHARES_OF_WITHIN: Micros = 8;

pub fn check(judge: &Judge, ledger: &Ledger, counts: &mut Counts) -> Result<(), Violation> {
    for (span, keys) in &ledger.merges_in_doubt {
        let reason = keys.iter().find_map(|key| reason_for_doubt(judge, ledger, *span, key));
        let names = Vec::from_iter(keys.iter().map(|key| judge.name(key)));
        require!(reason.is_some(), "a merge whose outcome can be known is told it", "{span:?}, into {names:?}");
        reason.into_iter().for_each(|reason| counts.add(format!("oracle: a merge in doubt {reason}"), 1));
    }
    Ok(())
}

fn reason_for_doubt(judge: &Judge, ledger: &Ledger, merge: Span, key: &StateKey) -> Option<&'static str> {
    let state = &judge.context.program.states[key.0];
    let things = [Expiring::IdleKeys(state.table), Expiring::SealedKeys(state.table)];
    let lifetime =
        judge.variant.versions().flat_map(|it| things.map(|things| it.lifetime_of(things))).flatten().min()?;
    let has_lasted = |since: Moment, length: Micros| {
        let passed = judge.timeline.times[merge.ended].saturating_sub(judge.timeline.times[since]);
        passed + passed / 1000 * DRIFT >= length
    };
    if has_lasted(merge.began, lifetime) {
        return Some("had lasted a lifetime");
    }
    // The greatest age by any of a shard's clocks counts, and a peer's reading takes a while to arrive.
    let [began, ended] = [merge.began, merge.ended].map(|moment| judge.timeline.times[moment]);
    if judge.timeline.upset_clocks.iter().any(|upset| upset.start <= ended && began <= upset.end + SECOND) {
        return Some("was timed by a wrong clock");
    }
    // A leader counts from its last reading of each peer's clock, and the history does not say how old that is.
    if matches!(merge.run, Some(Run::Workflow { .. })) && judge.variant.is_short_lived {
        return Some("may have been timed from the last word of a silent peer");
    }
    let was_founded = judge.timeline.foundings.iter().any(|moment| (merge.began..merge.ended).contains(moment));
    if was_founded && matches!(merge.run, Some(Run::Workflow { .. })) {
        return Some("had lost its age in a forced recovery");
    }
    ledger.erasures.get(key)?.iter().find(|erasure| erasure.began < merge.ended)?;
    if let (Some(Run::Request(_)), StateKind::Lattice { limit: Some(_), .. }) = (merge.run, &state.kind) {
        return Some("had reserved no place in a key that was erased");
    }
    let commit = ledger.lattices.get(key)?.seals.iter().find(|seal| seal.ending.committed.is_some())?.ending.span;
    let withins = judge.variant.versions().flat_map(|it| it.program.erasures().map(|(_, within)| it.length_of(within)));
    let shares = withins.map(|within| within / SHARES_OF_WITHIN);
    let kept_for = shares.fold(lifetime.min(SEALED_VALUE_KEPT), Micros::min);
    has_lasted(commit.began, kept_for).then_some("had outlasted the sealed value of a key that was erased")
}
