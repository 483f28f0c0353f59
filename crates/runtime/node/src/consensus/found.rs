//! Founding a Raft group, for a new shard or for one that has lost most of its members. Only an operator may, since the
//! founder can lack entries that the lost members had committed.

use std::collections::BTreeSet;

use super::{Change, Group, Log, Membership, Saved};
use crate::bytes::{decode, decode_all, encode};
use crate::env::Env;
use crate::incarnation::Lifecycle;
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::{Disk, GroupRecord, Record};
use crate::wire::{LogEnd, RaftEntry, RaftHardState, SnapshotMeta};
use crate::{FoundingKind, Term};

/// How many terms a founder skips. Operation ids and fencing tokens follow from the term, and a lost leader's last
/// packets may still be on their way from a term that nobody has heard of. Each term took an election, so this is far
/// more than can have passed unseen.
const TERMS_SKIPPED: u64 = 1 << 10;

impl Group {
    /// Commits all of this member's log, if it has one, and then entries that leave it as the only voter. Its peers are
    /// added as they begin their new incarnations, and get the state as a snapshot. Unless the shard is new, the group
    /// records that it may have forgotten something, even if no log is left to show that. The shard's heartbeats have shown
    /// the entry `committed` to be so.
    pub fn found(
        env: &mut Env,
        disk: &mut Disk,
        lifecycle: &Lifecycle,
        index: u8,
        mut saved: Saved,
        committed: LogEnd,
    ) -> Group {
        let former_term = saved.former.as_ref().map_or(0, |former| former.log.hard_state.term);
        let term = saved.log.hard_state.term.max(former_term).max(lifecycle.identity.highest_term.0) + TERMS_SKIPPED;
        let had_a_log = saved.has_log();
        if !had_a_log {
            saved.undo.forget_unfetched_holds(disk, &mut saved.resident);
        }
        // A restore promises every answer that was told before its backup.
        let lost_answers = match lifecycle.identity.founding.kind == FoundingKind::Restore {
            true => Vec::new(),
            false => super::lost_answers::replacements(disk, saved.former.as_deref().unwrap_or(&saved), committed),
        };
        let mut log = |saved: &mut Saved, record: GroupRecord| {
            disk.log(&Record::Group(index, record.clone()));
            saved.replay(disk, record);
        };
        if saved.former.is_some() {
            covered("group founded from a former log");
            log(&mut saved, GroupRecord::Restore);
        } else if !had_a_log {
            let resident = saved.resident.encode().into();
            log(
                &mut saved,
                GroupRecord::SnapshotMeta(SnapshotMeta {
                    index: 1,
                    term: 1,
                    voters: vec![lifecycle.own().0],
                    resident,
                }),
            );
        }
        let pending = saved.log.unapplied().map(RaftEntry::of).filter(|entry| entry.membership);
        let pending = pending.map(|entry| decode::<Membership>(entry.data).to_raft().node_id);
        let others = saved.log.voters.iter().copied().chain(pending).filter(|&id| id != lifecycle.own().0);
        let changes: Vec<_> =
            [Membership::Add(lifecycle.own().0)].into_iter().chain(others.map(Membership::Remove)).collect();
        for change in changes {
            let entry = RaftEntry { index: saved.log.end().1 + 1, term, membership: true, data: &encode(&change) };
            log(&mut saved, GroupRecord::Entry(entry));
        }
        if had_a_log || lifecycle.identity.founding.kind != FoundingKind::New {
            let data = &record_of_recovery(&saved.log, Term(term));
            let entry = RaftEntry { index: saved.log.end().1 + 1, term, membership: false, data };
            log(&mut saved, GroupRecord::Entry(entry));
        }
        if !lost_answers.is_empty() {
            let entry = RaftEntry { index: saved.log.end().1 + 1, term, membership: false, data: &lost_answers };
            log(&mut saved, GroupRecord::Entry(entry));
        }
        let hard_state = RaftHardState { term, vote: 0, commit: saved.log.end().1 };
        log(&mut saved, GroupRecord::HardState(hard_state));
        let mut group = Group::start(env, lifecycle, index, saved);
        group.pump(env, disk);
        // The only voter need not wait for a timeout.
        _ = group.raft.campaign();
        group
    }

    /// Stops Raft, and gives what it had made durable or applied.
    pub fn into_saved(mut self) -> Saved {
        Saved {
            log: std::mem::take(self.raft.mut_store()),
            resident: self.resident,
            former: self.former,
            undo: self.undo,
        }
    }
}

/// The entry that tells later leaders of a forced recovery, and of the journals to which it commits something.
///
/// Any survivor's data counts as old. One that was replaced while it ran on, cut off, has had the same inputs as one that
/// was not, and lacks the decisions that operators have made since.
fn record_of_recovery(log: &Log, term: Term) -> Vec<u8> {
    let uncommitted =
        log.unapplied().map(RaftEntry::of).filter(|it| it.index > log.hard_state.commit && !it.membership);
    let mark = |change| match change {
        Change::Journal(workflow, _) => Some(encode(&Change::ForcedJournal(workflow))),
        _ => None,
    };
    let marks = BTreeSet::from_iter(uncommitted.flat_map(|entry| decode_all(entry.data)).filter_map(mark));
    let from_old_data = (!planted(Bug::TrustSurvivor)).then_some(Change::ForcedFromOldData(term));
    let forced = [Change::Forced(term)].into_iter().chain(from_old_data);
    forced.map(|change| encode(&change)).chain(marks).flatten().collect()
}
