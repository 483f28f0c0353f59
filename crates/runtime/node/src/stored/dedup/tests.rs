//! Watermarks by runs of senders, and what formats 18 and 19 stored in their place.

use super::*;
use crate::bytes::{decode_all, encode};
use crate::stored::Resident;
use crate::{GroupId, Partition, Shard};

const GROUP: GroupId = GroupId { shard: Shard { tier: 1, index: 300 }, index: 2 };

fn id(partition: Partition, number: u64) -> OperationId {
    OperationId { sender: Sender::Partition(1, partition), number: OperationNumber(number) }
}

fn watermark(below: u64, live: &[u64]) -> Watermark {
    let live = live.iter().copied().map(OperationNumber).collect();
    Watermark { below: OperationNumber(below), live, keeps_folds: false }
}

fn raise(table: &mut DedupTable, partitions: Range<Partition>, below: u64, live: &[u64]) {
    table.raise(&Sender::partitions(1, &partitions), &watermark(below, live));
}

#[test]
fn a_watermark_passes_only_its_own_senders() {
    let mut table = DedupTable::default();
    raise(&mut table, 10..20, 100, &[]);
    assert_eq!([9, 10, 19, 20].map(|partition| table.is_spent(id(partition, 1))), [false, true, true, false]);
    let others = [Sender::Partition(0, 15), Sender::Partition(2, 15), Sender::Group(GROUP)];
    assert!(others.into_iter().all(|sender| !table.is_spent(OperationId { sender, number: OperationNumber(1) })));
}

#[test]
fn merged_senders_keep_what_each_had_passed_and_come_to_share_one_watermark() {
    let mut table = DedupTable::default();
    raise(&mut table, 0..10, 50, &[]);
    raise(&mut table, 10..20, 50, &[7]);
    raise(&mut table, 0..20, 100, &[7]);
    assert_eq!([table.is_spent(id(5, 7)), table.is_spent(id(15, 7))], [true, false]);
    raise(&mut table, 0..20, 100, &[]);
    assert_eq!(decode_all::<Change>(&table.as_changes()).count(), 1);
}

/// The naive table has a watermark for every partition, as the set of the numbers that it has passed.
#[test]
fn runs_of_senders_behave_as_if_each_sender_were_apart() {
    let mut state = 0u64;
    let mut random = |below: u64| {
        state += 1;
        xxhash_rust::xxh3::xxh3_64(&state.to_le_bytes()) % below
    };
    for _ in 0..300 {
        let (mut table, mut naive, mut records) = (DedupTable::default(), [(0, 0u64); 8], BTreeMap::new());
        for _ in 0..20 {
            let recorded = id(random(8) as Partition, random(16));
            if !table.is_spent(recorded) {
                table.set(recorded, b"record");
                records.insert(recorded, ());
            }
            let (start, below) = (random(8), random(17));
            let run = start as Partition..(start + 1 + random(8 - start)) as Partition;
            let live = Vec::from_iter((0..below).filter(|_| random(4) == 0));
            let passed = (0..below).filter(|number| !live.contains(number)).map(|number| 1 << number).sum::<u64>();
            for known in naive[start as usize..run.end.into()].iter_mut().filter(|known| known.0 <= below) {
                *known = (below, known.1 | passed);
            }
            let is_spent = |it: OperationId| {
                (0..8).any(|at| it == id(at, it.number.0) && naive[at as usize].1 >> it.number.0 & 1 == 1)
            };
            let dropped = Vec::from_iter(records.extract_if(.., |&it, _| is_spent(it)).map(|it| it.0));
            let (senders, watermark) = (Sender::partitions(1, &run), watermark(below, &live));
            assert_eq!(Vec::from_iter(BTreeMap::from_iter(table.behind(&senders, &watermark)).into_keys()), dropped);
            table.raise(&senders, &watermark);

            let encoded = Resident { dedup_records: table.clone(), ..Resident::default() }.encode();
            let copy = Resident::decode(&encoded).dedup_records;
            assert!(
                copy.watermarks == table.watermarks
                    && sorted(copy.records.within(0..u128::MAX)).eq(sorted(table.records.within(0..u128::MAX)))
            );
            assert!(sorted(table.records.within(0..u128::MAX)).map(|it| it.0).eq(records.keys().copied()));
            assert!((0..8 * 16).map(|at| id(at / 16, u64::from(at % 16))).all(|it| table.is_spent(it) == is_spent(it)));
        }
    }
}

#[test]
fn an_operation_that_is_named_by_its_group_has_the_bytes_that_it_had_in_format_18() {
    let named = |sender| encode(&OperationId { sender, number: OperationNumber(9) });
    assert_eq!(named(Sender::Group(GROUP)), encode(&(GROUP, 9u64)));
    assert_eq!(named(Sender::Group(GROUP)), [1, 0xac, 2, 2, 9]);
    assert_eq!(named(Sender::Partition(1, 300)), [1, 0xac, 2, 255, 9]);
}
