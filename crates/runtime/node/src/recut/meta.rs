//! An heir's [`Meta`] entries: what becomes of each of its sources'.

use serde::de::DeserializeOwned;

use super::stores::Writer;
use super::{Estate, groups};
use crate::lineage;
use crate::sim_hooks::{Bug, planted};
use crate::stored::key::Space;
use crate::stored::record::{BackupCut, Identity, Rollback, SavedAudit, Stage};
use crate::stored::recut::Unmuted;
use crate::stored::{
    ClockReadings, ClockState, DIGEST_PARTS, Entries, Founding, FoundingKind, LastSeen, Meta, SavedSweep,
};
use crate::{Bytes, Incarnation, NodeId, Position};

/// Writes all that an heir has beside the keys that follow their partitions, and returns its incarnation.
pub fn build(estate: &Estate, replica_index: usize, digests: &[u64], writer: &mut Writer) -> Incarnation {
    let identity = estate.identity(replica_index);
    let has_reservations = estate.all(Meta::HasReservations).any(|it: bool| it);
    let mut next = Some(Meta::Identity);
    // Each kind of entry says what the heir has of it, and which kind follows. So a new one cannot be left out.
    while let Some(meta) = next {
        let entries: Entries;
        (entries, next) = match meta {
            Meta::Identity => (vec![meta.entry(&identity)], Some(Meta::Digests(0))),
            Meta::Digests(_) => (digest_entries(digests), Some(Meta::RuleBacklog)),
            Meta::RuleBacklog => (vec![meta.entry(&estate.rule_backlog(writer))], Some(Meta::Rules)),
            // If the sources had different rules, the heir runs its own on every key.
            Meta::Rules => {
                let all = Vec::<u64>::from_iter(estate.all(meta));
                let agree = all.len() == estate.sources.len() && all.iter().all(|it| *it == all[0]);
                (Vec::from_iter(agree.then(|| meta.entry(&all[0]))), Some(Meta::FrozenKeys))
            }
            Meta::FrozenKeys => (vec![meta.entry(&estate.frozen_keys(writer))], Some(Meta::Group(0))),
            Meta::Group(_) => (groups::build(estate, writer), Some(Meta::LastSeen)),
            Meta::LastSeen => (vec![meta.entry(&estate.last_seen())], Some(Meta::HasReservations)),
            Meta::HasReservations => (Vec::from_iter(has_reservations.then(|| meta.entry(&true))), Some(Meta::Held)),
            // A shard that is held does not vote.
            Meta::Held => (Vec::new(), Some(Meta::BackupCut)),
            Meta::BackupCut => {
                let latest = estate.all(meta).max_by_key(|it: &BackupCut| (it.number, !it.is_open));
                (Vec::from_iter(latest.map(|it| meta.entry(&it))), Some(Meta::Rollback))
            }
            Meta::Rollback => {
                let exposed = estate.all(meta).find(|it: &Rollback| *it == Rollback::Exposed);
                (vec![meta.entry(&exposed.unwrap_or_default())], Some(Meta::Unconfirmed))
            }
            // A retired source cannot wait for its peers, which may be gone. So its heirs wait for theirs.
            Meta::Unconfirmed => (vec![meta.entry(&estate.all(meta).any(|it: bool| it))], Some(Meta::PromotionSweep)),
            Meta::PromotionSweep => {
                let sweep = estate.sweep(estate.all(meta));
                (Vec::from_iter(has_reservations.then(|| meta.entry(&sweep))), Some(Meta::Recut))
            }
            Meta::Recut => (Vec::new(), Some(Meta::SureTime)),
            // By the least count, nothing seems older than it is.
            Meta::SureTime => {
                (vec![meta.entry(&estate.all::<u64>(meta).min().unwrap_or(0))], Some(Meta::HasTombstones))
            }
            Meta::HasTombstones => {
                (Vec::from_iter(estate.all::<bool>(meta).next().map(|it| meta.entry(&it))), Some(Meta::Unmuted))
            }
            Meta::Unmuted => (vec![meta.entry(&estate.unmuted())], Some(Meta::Audit)),
            Meta::Audit => (Vec::from_iter(estate.audit(identity.founding.nonce).map(|it| meta.entry(&it))), None),
        };
        entries.into_iter().for_each(|(key, value)| writer.put(&key, value.0));
    }
    identity.incarnations[replica_index]
}

fn digest_entries(digests: &[u64]) -> Entries {
    let runs = digests.chunks(digests.len().div_ceil(DIGEST_PARTS.into()));
    let bytes = |run: &[u64]| Bytes(run.iter().flat_map(|digest| digest.to_le_bytes()).collect());
    runs.zip(0..).map(|(run, part)| Meta::Digests(part).entry(&bytes(run))).collect()
}

impl Estate<'_> {
    /// This entry of each source that has it.
    pub(super) fn all<T: DeserializeOwned>(&self, meta: Meta) -> impl Iterator<Item = T> {
        self.sources.iter().filter_map(move |(_, source)| source.meta(meta))
    }

    fn identity(&self, replica_index: usize) -> Identity {
        let sources = Vec::<Identity>::from_iter(self.all(Meta::Identity));
        let incarnations = lineage::first_incarnations(self.layout, self.heir);
        let latest_reading = |index: usize| {
            let readings = sources.iter().zip(&self.sources).filter_map(|(identity, &(shard, _))| {
                lineage::readings_for_heirs(self.recut, shard, identity.peer_clocks).0[index]
            });
            readings.max_by_key(|reading| (reading.incarnation, reading.time))
        };
        let mut kinds = sources.iter().map(|it| it.founding.kind);
        let kind = kinds.find(|&it| it != FoundingKind::Restore).unwrap_or(FoundingKind::Restore);
        Identity {
            incarnations,
            stage: Stage::CaughtUp,
            highest_term: sources.iter().map(|it| it.highest_term).max().unwrap_or_default(),
            // The greater clock can only overstate the age of a call.
            clock: ClockState {
                reached: sources.iter().map(|it| it.clock.reached).max().unwrap_or_default(),
                lead: sources.iter().map(|it| it.clock.lead).max().unwrap_or_default(),
            },
            peer_clocks: ClockReadings(std::array::from_fn(latest_reading)),
            predecessor: None,
            delegated: Default::default(),
            // A machine that is rolled back builds this heir again. Any witness that has seen the first serve then exposes it.
            probation_from: Some(Position(0)),
            founding: Founding { present: Default::default(), kind, ..sources[0].founding },
            is_unvetted: false,
            stand_ins: Default::default(),
            filled_in: incarnations[replica_index],
        }
    }

    fn rule_backlog(&self, writer: &Writer) -> (Vec<Bytes>, [usize; 2], SavedSweep) {
        let backlogs = || self.all::<(Vec<Bytes>, [usize; 2], SavedSweep)>(Meta::RuleBacklog);
        let is_kept = |key: &Bytes| self.keys.owns(key) && !planted(Bug::HeirForgetsRuleBacklog);
        let listed = backlogs().flat_map(|(listed, ..)| listed).filter(is_kept).collect();
        let marked = [Space::RuleBacklog, Space::RulesOwed].map(|space| writer.count(space));
        (listed, marked, self.sweep(backlogs().map(|(.., sweep)| sweep)))
    }

    fn frozen_keys(&self, writer: &Writer) -> (Vec<Bytes>, usize) {
        let listed = self.all(Meta::FrozenKeys).flat_map(|(listed, _): (Vec<Bytes>, usize)| listed);
        (listed.filter(|key| self.keys.owns(key)).collect(), writer.count(Space::Frozen))
    }

    fn unmuted(&self) -> Unmuted {
        let (own, mut all) = (self.keys.hashes(), Unmuted::default());
        for Unmuted { listed, entries } in self.all(Meta::Unmuted) {
            all.listed.extend(listed.into_iter().filter(|key| self.keys.owns(key)));
            let entries =
                entries.into_iter().map(|(start, end, entry)| (start.max(own.start), end.min(own.end), entry));
            all.entries.extend(entries.filter(|(start, end, _)| start < end));
        }
        all
    }

    /// An heir owes each audit that any source did.
    fn audit(&self, founding: u64) -> Option<SavedAudit> {
        self.all::<SavedAudit>(Meta::Audit).next()?;
        let all = self.sources.iter().map(|(_, source)| source.meta::<SavedAudit>(Meta::Audit).unwrap_or_default());
        let joined = all.reduce(|mut first, second| {
            first.erased.retain(|table| second.erased.contains(table));
            first.owes_seals |= second.owes_seals;
            first.has_verdicts |= second.has_verdicts;
            first
        });
        Some(SavedAudit { founding, ..joined? })
    }

    /// A sweep that was under way begins again. The baseline keeps only what every source had.
    fn sweep(&self, sweeps: impl Iterator<Item = SavedSweep>) -> SavedSweep {
        let joined = sweeps.reduce(|mut first, second| {
            first.baseline.retain(|node, incarnation| second.baseline.get(node) == Some(incarnation));
            SavedSweep { next_hash: first.next_hash.or(second.next_hash), ..first }
        });
        let SavedSweep { baseline, next_hash } = joined.unwrap_or_default();
        SavedSweep { baseline, next_hash: next_hash.map(|_| self.keys.hashes().start) }
    }

    /// An heir is a witness of all that its sources had seen.
    fn last_seen(&self) -> Vec<(NodeId, LastSeen)> {
        let mut all = Vec::from_iter(self.all::<Vec<(NodeId, LastSeen)>>(Meta::LastSeen).flatten());
        all.sort_by_key(|&(node, seen)| (node, std::cmp::Reverse((seen.incarnation, seen.position))));
        all.dedup_by_key(|(node, _)| *node);
        all
    }
}
