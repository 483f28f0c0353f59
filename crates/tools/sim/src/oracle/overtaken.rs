//! Whether each merge that was left in doubt by the end of its key had a reason to be. `journal/overtaken-merges.md` has those.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use becalm_ir::StateKind;
use becalm_node::{Expiring, Micros, NodeId, Op, Run, SECOND, Shard, Trace};

use super::ledger::{Ledger, Seal, Span, StateKey};
use super::{Judge, require};
use crate::history::{Entry, History, Moment};
use crate::world::DRIFT;
use crate::{Counts, Violation};

/// A group keeps the sealed value of an erasable key for this long at most.
const SEALED_VALUE_KEPT: Micros = 3600 * SECOND;
/// Once the key is erased, the group may drop that value at this share of `within`.
const SHARES_OF_WITHIN: Micros = 8;

/// What the world has done to the clocks by which merges are timed.
#[derive(Default)]
pub struct Timings {
    /// For each run: when some node took up a merge, the nodes whose clocks it goes by, and the time of its oldest reading.
    starts: BTreeMap<Run, Vec<(Moment, Vec<NodeId>, Micros)>>,
    upsets: Vec<(NodeId, Range<Micros>)>,
    /// When each clock leapt ahead at a restart, and by how much.
    leaps: Vec<(NodeId, Micros, Micros)>,
    /// When an old reading of each clock arrived, and when it was sent.
    late_readings: Vec<(NodeId, Micros, Micros)>,
    foundings: Vec<(Shard, Moment)>,
}

impl Timings {
    pub fn of(history: &History) -> Timings {
        let mut all = Timings::default();
        for (moment, &(time, ref entry)) in history.iter().enumerate() {
            match *entry {
                Entry::Traced(by, Trace::Began { run: run @ Run::Request(_), op: Op::Merge { .. }, .. }) => {
                    all.starts.entry(run).or_default().push((moment, vec![by.node], time))
                }
                // The step's own entry comes next.
                Entry::MergeTimed { run, ref replicas, read_at } => {
                    all.starts.entry(run).or_default().push((moment + 1, replicas.clone(), read_at))
                }
                Entry::ClockUpset(node, until) => all.upsets.push((node, time..until)),
                Entry::ClockLeapt(node, by) => all.leaps.push((node, time, by)),
                Entry::HeardLate(node, sent) => all.late_readings.push((node, time, sent)),
                Entry::Founded(shard) => all.foundings.push((shard, moment)),
                _ => {}
            }
        }
        all
    }

    fn has_recovery_before(&self, moment: Moment) -> bool {
        let mut founded = BTreeSet::new();
        self.foundings.iter().any(|&(shard, at)| at < moment && !founded.insert(shard))
    }

    /// Why a merge that is younger than a `lifetime` may not seem so. The greatest age by any of its own clocks counts.
    fn why_it_may_look_old(&self, merge: Span, times: &[Micros], lifetime: Micros) -> Option<&'static str> {
        let (run, moments, ended) = (merge.run?, merge.began..merge.ended, times[merge.ended]);
        let starts = Vec::from_iter(self.starts.get(&run)?.iter().filter(|it| moments.contains(&it.0)));
        let (clocks, read_at) = (&starts.first()?.1, starts.iter().map(|it| it.2).min()?);
        let late = self.late_readings.iter().filter(|it| clocks.contains(&it.0) && (read_at..=ended).contains(&it.1));
        let read_at = late.map(|it| it.2).fold(read_at, Micros::min);
        let passed = ended - read_at + (ended - read_at) / 1000 * DRIFT;
        let leaps_of = |node| self.leaps.iter().filter(move |it| it.0 == node && (read_at..=ended).contains(&it.1));
        let leap = clocks.iter().map(|&node| leaps_of(node).map(|it| it.2).sum::<Micros>()).max()?;
        let is_upset = |(node, upset): &(NodeId, Range<Micros>)| {
            clocks.contains(node) && upset.start <= ended && read_at <= upset.end
        };
        let is_recovered = |&(founded, moment): &(Shard, Moment)| {
            matches!(run, Run::Workflow { shard, .. } if shard == founded) && moments.contains(&moment)
        };
        let reasons = [
            (passed >= lifetime, "was timed from the last word of a silent peer"),
            (passed.saturating_add(leap) >= lifetime, "was timed by a clock that leapt at a restart"),
            (self.upsets.iter().any(is_upset), "was timed by a wrong clock"),
            (starts.iter().any(|it| it.1 != *clocks), "was timed by the clocks of two shards"),
            (self.foundings.iter().any(is_recovered), "had lost its age in a forced recovery"),
        ];
        reasons.into_iter().find_map(|(holds, reason)| holds.then_some(reason))
    }
}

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
    if let Some(reason) = judge.timeline.timings.why_it_may_look_old(merge, &judge.timeline.times, lifetime) {
        return Some(reason);
    }
    // An expired seal leaves no mark, and a group that was ever recovered cannot tell that from an erasure that it forgot.
    let may_be_erased = judge.variant.versions().any(|it| it.program.erasures().next().is_some());
    let mut seals = ledger.lattices.get(key).into_iter().flat_map(|log| &log.seals);
    let has_expired = |seal: &Seal| seal.ending.committed.is_some() && has_lasted(seal.ending.span.began, lifetime);
    if may_be_erased && seals.any(has_expired) && judge.timeline.timings.has_recovery_before(merge.ended) {
        return Some("had met an expired seal after a forced recovery");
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
