//! Converts what earlier releases stored into today's types, as it is read from the disk. No peer sends any of it.
//!
//! Formats 18 and 19 named a workflow by its number alone, and an operation by its workflow's group. The first is converted
//! for good. The second stays, as [`Sender::Group`], since other shards have stored those names.

use std::borrow::Cow;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};

use crate::bytes::{decode_all, put, undecodable};
use crate::env::Env;
use crate::stored::journal::{Intent, JournalEntry};
use crate::stored::key::Keys;
use crate::stored::{CalendarState, Change, OperationId, Resident, Sender, Unused, Watermark};
use crate::{Bytes, GroupId, Op, OperationNumber, Partition, Term, WorkflowId, WorkflowNumber};

/// The variants of [`Change`] that only formats 18 and 19 wrote, at the positions that they had.
#[derive(Serialize, Deserialize)]
enum OldChange<'a> {
    Unused0(Unused),
    Journal(WorkflowNumber, #[serde(with = "serde_bytes")] &'a [u8]),
    End(WorkflowNumber),
    Unused3(Unused),
    Watermark(GroupId, Watermark),
    Unused5(Unused),
    Unused6(Unused),
    Unused7(Unused),
    ForcedJournal(WorkflowNumber),
}

/// A [`Resident`] of formats 18 and 19. Later ones begin the same way, with every collection empty.
#[derive(Serialize, Deserialize)]
struct OldResident {
    journals: BTreeMap<WorkflowNumber, Bytes>,
    dedup_records: BTreeMap<GroupId, (Watermark, BTreeMap<OperationNumber, Bytes>)>,
    suspended: u64,
    suspended_weight: u64,
    calendar: CalendarState,
    forced_in: Term,
    forced_from_old_data_in: Term,
    forced_journals: BTreeSet<WorkflowNumber>,
}

/// Decodes a group's resident state, of any format.
pub fn resident(keys: Keys, bytes: &[u8]) -> Resident {
    if Resident::split(bytes).is_some() {
        return Resident::decode(bytes);
    }
    let old: OldResident = postcard::from_bytes(bytes).unwrap_or_else(|_| undecodable("a group's resident state"));
    let OldResident { suspended, suspended_weight, calendar, forced_in, forced_from_old_data_in, .. } = old;
    let empty = Resident::default();
    let mut resident = Resident { suspended, suspended_weight, calendar, forced_in, forced_from_old_data_in, ..empty };
    let mut changes = Vec::new();
    old.journals.iter().for_each(|(&number, entries)| put(&mut changes, &OldChange::Journal(number, entries)));
    old.forced_journals.iter().for_each(|&number| put(&mut changes, &OldChange::ForcedJournal(number)));
    for (group, (watermark, records)) in old.dedup_records {
        put(&mut changes, &OldChange::Watermark(group, watermark));
        for (number, record) in records {
            put(&mut changes, &Change::Dedup(OperationId { sender: Sender::Group(group), number }, &record));
        }
    }
    let changes = ChangeConverter::after(keys, &resident).convert(&changes);
    resident.apply(|_, _| unreachable!("a resident state has no stored keys"), &changes);
    resident
}

/// Converts a group's encoded changes, which it must be given in the order of the log.
///
/// Its result depends only on the log up to each entry, so every replica makes the same of that entry.
pub struct ChangeConverter {
    keys: Keys,
    /// The workflows that have a resident journal once the changes so far are applied.
    journals: BTreeSet<(WorkflowNumber, Partition)>,
}

impl ChangeConverter {
    pub fn after(keys: Keys, resident: &Resident) -> ChangeConverter {
        let journals = resident.journals.sorted().map(|(id, _)| (id.number, id.partition)).collect();
        ChangeConverter { keys, journals }
    }

    /// The changes are borrowed if all of them were today's already.
    pub fn convert<'a>(&mut self, changes: &'a [u8]) -> Cow<'a, [u8]> {
        let (mut rest, mut converted) = (changes, None::<Vec<u8>>);
        while !rest.is_empty() {
            let (change, after) = postcard::take_from_bytes(rest).unwrap_or_else(|_| {
                let (old, after) = postcard::take_from_bytes(rest).unwrap_or_else(|_| undecodable("a change"));
                converted.get_or_insert_with(|| changes[..changes.len() - rest.len()].into());
                (self.convert_one(old), after)
            });
            match change {
                Change::Journal(id, _) => _ = self.journals.insert((id.number, id.partition)),
                Change::End(id) => _ = self.journals.remove(&(id.number, id.partition)),
                _ => {}
            }
            converted.iter_mut().for_each(|converted| put(converted, &change));
            rest = after;
        }
        converted.map_or(Cow::Borrowed(changes), Cow::Owned)
    }

    fn convert_one<'a>(&self, old: OldChange<'a>) -> Change<'a> {
        match old {
            OldChange::Journal(number, entries) => Change::Journal(self.workflow(number, entries), entries),
            OldChange::End(number) => Change::End(self.workflow(number, &[])),
            OldChange::ForcedJournal(number) => Change::ForcedJournal(self.workflow(number, &[])),
            OldChange::Watermark(group, watermark) => Change::Watermark(Sender::only(group), watermark),
        }
    }

    /// The workflow that an old change means by this number, when no two of a group's had the same. If it has no journal
    /// yet, these `entries` begin with its admission. Otherwise nothing can be replayed, and any partition will do.
    fn workflow(&self, number: WorkflowNumber, entries: &[u8]) -> WorkflowId {
        let known = self.journals.range((number, 0)..=(number, Partition::MAX)).next().map(|it| it.1);
        let partition = known.unwrap_or_else(|| match decode_all(entries).next() {
            Some(JournalEntry::Admitted(admission)) => self.keys.partition(&admission.key),
            _ => 0,
        });
        WorkflowId { number, partition }
    }
}

/// Gives a take or a fold of format 18 or 19 the name under which it was sent then, and under which its receivers know it.
pub fn intent(env: &Env, workflow: WorkflowId, intent: Intent) -> Intent {
    let Intent::Op { op: op @ (Op::Take { .. } | Op::Fold { .. }), number, .. } = intent else { return intent };
    let sender = Sender::Group(env.first_group_at(workflow.partition));
    Intent::Named { op, id: OperationId { sender, number: OperationNumber(number) } }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Shard;
    use crate::bytes::encode;
    use crate::stored::journal::Admission;

    const GROUP: GroupId = GroupId { shard: Shard { tier: 1, index: 300 }, index: 2 };

    fn admitted(key: &[u8]) -> Vec<u8> {
        let (key, identity, event, secrets) = (key.into(), Bytes::default(), Bytes::default(), Vec::new());
        encode(&JournalEntry::Admitted(Admission { step: 0, version: 1, key, identity, event, secrets }))
    }

    fn workflow(number: u64, key: &[u8]) -> WorkflowId {
        WorkflowId { number: WorkflowNumber(number), partition: Keys::of_one_shard().partition(key) }
    }

    #[test]
    fn a_resident_state_of_format_18_and_the_entries_that_follow_it_are_given_partitions() {
        let keys = Keys::of_one_shard();
        let journals = vec![(8u64, Bytes(admitted(b"a"))), (16, Bytes(admitted(b"b")))];
        let watermark = Watermark { below: OperationNumber(50), live: vec![OperationNumber(7)], keeps_folds: false };
        let dedup_records = vec![(GROUP, watermark, vec![(7u64, Bytes(b"record".into()))])];
        let old = (journals, dedup_records, 3u64, 4u64, CalendarState::default(), Term(5), Term(6), vec![8u64]);
        let mut resident = resident(keys, &encode(&old));
        // These are the variants 1, 1, 2 and 8.
        let (halted, third) = (encode(&JournalEntry::Halted), admitted(b"c"));
        let entry = encode(&((1u8, 8u64, &halted), (1u8, 24u64, &third), (2u8, 16u64), (8u8, 24u64)));
        let entry = ChangeConverter::after(keys, &resident).convert(&entry);
        resident.apply(|_, _| panic!("it writes no key"), &entry);

        let resident = Resident::decode(&resident.encode());
        let expected =
            [(workflow(8, b"a"), Bytes([admitted(b"a"), halted].concat())), (workflow(24, b"c"), Bytes(third))];
        assert!(resident.forced_journals.iter().eq(expected.iter().map(|it| &it.0)));
        assert_eq!(
            Vec::from_iter(resident.journals.sorted()),
            expected.each_ref().map(|(id, journal)| (*id, journal[..].into()))
        );
        let old_id = |number| OperationId { sender: Sender::Group(GROUP), number: OperationNumber(number) };
        assert_eq!(resident.dedup_records.get(old_id(7)), b"record");
        assert_eq!([6, 7, 50].map(|number| resident.dedup_records.is_spent(old_id(number))), [true, false, false]);
        let Resident { suspended, suspended_weight, forced_in, forced_from_old_data_in, .. } = resident;
        assert_eq!((suspended, suspended_weight, forced_in, forced_from_old_data_in), (3, 4, Term(5), Term(6)));
    }

    #[test]
    fn old_change_finds_the_workflow_of_an_earlier_entry_and_new_changes_keep_their_bytes() {
        let mut converter = ChangeConverter::after(Keys::of_one_shard(), &Resident::default());
        let new = encode(&(Change::Put(b"key", b"value"), Change::Journal(workflow(8, b"a"), &admitted(b"a"))));
        assert!(matches!(converter.convert(&new), Cow::Borrowed(_)));
        let mixed = encode(&(Change::Elapsed(1), OldChange::End(WorkflowNumber(8)), Change::Elapsed(2)));
        let expected = encode(&(Change::Elapsed(1), Change::End(workflow(8, b"a")), Change::Elapsed(2)));
        assert_eq!(converter.convert(&mixed), expected);
        assert!(postcard::from_bytes::<Change>(&encode(&OldChange::End(WorkflowNumber(8)))).is_err());
    }
}
