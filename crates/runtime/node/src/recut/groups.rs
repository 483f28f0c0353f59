//! The snapshots from which an heir's groups start. Every replica computes the same ones, since all have voted alike.

use std::collections::BTreeMap;
use std::ops::Range;

use super::Estate;
use super::homes::Home;
use super::lists::Lists;
use super::reordering::Reordering;
use super::stores::{Source, Writer};
use crate::bytes::{decode, decode_all, encode, put};
use crate::lineage;
use crate::sim_hooks::{Bug, covered, planted};
use crate::stored::raft::SnapshotMeta;
use crate::stored::record::{GroupRecord, UndoState};
use crate::stored::{
    CalendarState, Change, DeadlineLeads, DedupRecord, DedupTable, Entries, Meta, Name, OperationId, Recoveries,
    Resident, SweepProgress, TakeRecords,
};
use crate::{Bytes, Micros, Partition, Term};

/// One group of a source, as it stood at the vote.
pub struct SourceGroup<'a> {
    pub source: Source<'a>,
    pub partitions: Range<Partition>,
    resident: Resident,
    undo: UndoState,
    reordering: Reordering,
}

/// Puts each group's first partition right, and returns each group's [`Meta::Group`].
pub fn build(estate: &Estate, writer: &mut Writer) -> Entries {
    let (layout, sources) = (estate.layout, source_groups(estate));
    // A tier with only lattices has no members.
    let Some(generation) = sources.iter().map(|it| it.undo.generation + 1).max() else { return Entries::new() };
    let term = lineage::first_term(layout.recut_that_made(estate.heir).expect("it is an heir")).0;
    let incarnations = &lineage::first_incarnations(layout, estate.heir)[..layout.replicas(estate.heir).len()];
    let mut voters = Vec::from_iter(incarnations.iter().map(|incarnation| incarnation.0));
    voters.sort_unstable();
    let entries = layout.groups(estate.heir).map(|(group, partitions)| {
        let sources = Vec::from_iter(sources.iter().filter(|it| lineage::overlap(&it.partitions, &partitions)));
        let mut home = Home::new(estate.keys, partitions, writer);
        sources.iter().for_each(|source| home.inherit(source, layout.tiers.len()));
        let resident = resident(&mut home, estate.lists, &sources).encode().into();
        let snapshot = GroupRecord::SnapshotMeta(SnapshotMeta { index: 1, term, voters: voters.clone(), resident });
        let records = [snapshot, GroupRecord::Undo(UndoState { generation, ..UndoState::default() })];
        Meta::Group(group.index).entry(&Vec::from(records.map(|record| Bytes(encode(&record)))))
    });
    entries.collect()
}

fn source_groups<'a>(estate: &Estate<'a>) -> Vec<SourceGroup<'a>> {
    let mut groups = Vec::new();
    for &(shard, source) in &estate.sources {
        for (id, partitions) in estate.layout.groups(shard) {
            let Some(records) = source.meta::<Vec<Bytes>>(Meta::Group(id.index)) else { continue };
            let (resident, undo) = Default::default();
            let mut group =
                SourceGroup { source, partitions, resident, undo, reordering: Reordering::of(estate.recut, shard) };
            for record in &records {
                match decode(record) {
                    GroupRecord::SnapshotMeta(snapshot) => {
                        group.resident = crate::migrate::resident(estate.keys, &snapshot.resident)
                    }
                    GroupRecord::Undo(undo) => group.undo = undo,
                    // A member that has voted has applied its whole log, and has no other.
                    GroupRecord::HardState(_)
                    | GroupRecord::Entry(_)
                    | GroupRecord::Fetched(_)
                    | GroupRecord::Reset
                    | GroupRecord::Restore => {}
                }
            }
            groups.push(group);
        }
    }
    groups
}

fn resident(home: &mut Home, lists: &Lists, sources: &[&SourceGroup]) -> Resident {
    let (mut heir, mut tables) = (Resident::default(), Vec::new());
    for source in sources {
        // The sizes of the suspended set follow from the directory, and so do the calendars.
        let Resident {
            journals,
            dedup_records,
            suspended: _,
            suspended_weight: _,
            calendar: _,
            waits: _,
            deadlines: _,
            deadline_leads: _,
            forced_in,
            forced_from_old_data_in,
            forced_journals,
            forced_runs: _,
            elapsed: _,
            sweep: _,
            // The heir's directory is another, so its search begins at the start.
            journal_search: _,
        } = &source.resident;
        let journals = journals.sorted().filter(|(id, _)| home.partitions.contains(&id.partition));
        journals.for_each(|(id, journal)| {
            heir.journals.append(id, source.reordering.of_journal(&journal).as_ref().map_or(&journal, |it| it))
        });
        heir.forced_journals.extend(forced_journals.iter().filter(|id| home.partitions.contains(&id.partition)));
        heir.forced_in = heir.forced_in.max(*forced_in);
        heir.forced_from_old_data_in = heir.forced_from_old_data_in.max(*forced_from_old_data_in);
        tables.push(dedup_records.as_changes());
    }
    // By the least count, nothing seems older than it is. A group that has not begun to count has no stamps.
    heir.elapsed = sources.iter().map(|it| it.resident.elapsed).filter(|&it| it > 0).min().unwrap_or(0);
    heir.deadline_leads = deadline_leads(&home.partitions, heir.elapsed, sources);
    heir.sweep = SweepProgress::of_heir(sources.iter().filter_map(|it| it.resident.sweep.as_ref()));
    heir.forced_runs = forced_runs(&home.partitions, sources);
    heir.dedup_records = dedup_table(home, &tables);
    (heir.suspended, heir.suspended_weight) = lists.suspended_at(home.partitions.start);
    let must_refill = heir.suspended > 0 && !planted(Bug::HeirHasNoReminders);
    heir.calendar = CalendarState { refill_from: must_refill.then_some(0), ..CalendarState::default() };
    heir
}

/// Each partition's deadlines keep the time that they had at its source, although the heir has only this `elapsed` time.
fn deadline_leads(own: &Range<Partition>, elapsed: Micros, sources: &[&SourceGroup]) -> DeadlineLeads {
    let mut leads = DeadlineLeads::default();
    for SourceGroup { partitions, resident, .. } in sources {
        let shared = partitions.start.max(own.start)..partitions.end.min(own.end);
        for first in [shared.start].into_iter().chain(resident.deadline_leads.0.range(shared).map(|run| *run.0)) {
            let lead = resident.deadline_leads.at(first).saturating_add(resident.elapsed.saturating_sub(elapsed));
            if lead != leads.at(first) {
                leads.0.insert(first, lead);
            }
        }
    }
    leads
}

/// Each partition keeps its own past. Another group's recovery may have had a later term than this one's newest workflows,
/// and would put them in doubt.
fn forced_runs(own: &Range<Partition>, sources: &[&SourceGroup]) -> BTreeMap<Partition, Recoveries> {
    let mut runs = BTreeMap::new();
    for source in sources {
        let within = source.resident.recoveries().into_iter().filter(|&(first, _)| first < own.end);
        let start =
            |first: Partition| Some(first.max(source.partitions.start)).filter(|&it| it > own.start).unwrap_or(0);
        runs.extend(within.map(|(first, run)| (start(first), run)));
    }
    let mut before = None;
    runs.retain(|_, run| before.replace(*run) != Some(*run));
    let is_needed = sources.iter().any(|source| source.resident.forced_in > Term::default());
    if is_needed && !planted(Bug::MergeSpreadsDoubt) { runs } else { BTreeMap::new() }
}

/// The records of the heir's own keys, and every watermark of its sources. What one source's watermark passes may still
/// have a record at another. That is moved to the store, as its leader would have done on hearing of the watermark.
fn dedup_table(home: &mut Home, tables: &[Vec<u8>]) -> DedupTable {
    let (mut watermarks, mut records) = (Vec::new(), BTreeMap::<OperationId, Vec<u8>>::new());
    for change in tables.iter().flat_map(|changes| decode_all(changes)) {
        match change {
            Change::Watermark(senders, watermark) => watermarks.push((senders, watermark)),
            Change::Dedup(_, _) if planted(Bug::HeirForgetsDedupRecords) => {}
            Change::Dedup(id, all) => {
                let own = decode_all(all).filter_map(|record| own_part(home, record));
                own.for_each(|record| put(records.entry(id).or_default(), &record));
            }
            _ => unreachable!("a table is made of watermarks and records"),
        }
    }
    // A table ignores a lower watermark, though that may pass a number which the higher has as live again.
    watermarks.sort_by_key(|(_, watermark)| watermark.below);
    let mut table = DedupTable::default();
    let kept = watermarks.iter().filter(|_| !planted(Bug::HeirForgetsWatermarks));
    kept.for_each(|(senders, watermark)| table.raise(senders, watermark));
    for (id, records) in records {
        match table.is_spent(id) {
            true => decode_all(&records).for_each(|record| store(home, id, record)),
            false => table.set(id, &TakeRecords::decode(&records).map(TakeRecords::encode).unwrap_or(records)),
        }
    }
    table
}

fn own_part(home: &Home, mut record: DedupRecord) -> Option<DedupRecord> {
    let has_a_key = match &mut record {
        DedupRecord::Held(hold) => {
            hold.amounts.retain(|(key, _)| home.has(key));
            !hold.amounts.is_empty()
        }
        DedupRecord::Settled(_, keys) | DedupRecord::Committed(_, keys) => {
            keys.retain(|key| home.has(key));
            !keys.is_empty()
        }
        DedupRecord::Folded(_, key, _) | DedupRecord::FoldedLarge(_, key) => home.has(key),
    };
    has_a_key.then_some(record)
}

/// Every fold's outcome is kept, since the watermark said only whether its own receiver had to keep any.
fn store(home: &mut Home, id: OperationId, record: DedupRecord) {
    match record {
        DedupRecord::Held(hold) => {
            covered("hold moved to the store by a merge");
            hold.amounts.iter().for_each(|(key, amount)| home.put(Name::Hold(id, key), hold.table, amount));
            home.list_hold(id, hold);
        }
        DedupRecord::Folded(table, key, outcome) => home.put(Name::Folded(id, &key), table, &outcome),
        DedupRecord::FoldedLarge(..) | DedupRecord::Settled(..) | DedupRecord::Committed(..) => {}
    }
}
