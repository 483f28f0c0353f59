//! The way out for a group that has lost most of its members for good. Only an operator may take it, since the last
//! member can lack entries that the others had committed.

use super::{Group, Membership, Saved};
use crate::Time;
use crate::bytes::{decode, encode};
use crate::disk::{Disk, GroupRecord, Record};
use crate::env::Env;
use crate::life::{Life, slot_of};
use crate::wire::{Hard, RaftEntry};

/// The lost members may have had terms that this one never saw, and the numbers of workflows and fences follow from
/// the term. Each of those took an election, so this is far more than can have passed.
const TERMS_SKIPPED: u64 = 1 << 16;

impl Group {
    /// Whether no leader can ever be elected, and no other replica has a log that could disagree with this one.
    pub fn is_last_member(&self, now: Time, life: &Life) -> bool {
        let (voters, lives) = (&self.raft.store().voters, life.lives_after_loss());
        let ended = voters.iter().filter(|&&voter| voter < lives[slot_of(voter)]);
        self.is_member() && 2 * ended.count() >= voters.len() && life.peers_have_no_group(now)
    }

    /// Commits all of this member's log, and then entries that put the replicas' present lives in place of the others.
    pub fn refound(&mut self, env: &Env, disk: &mut Disk, life: &Life) {
        let index = self.raft.raft.raft_log.last_index();
        let mut saved =
            Saved { log: std::mem::take(self.raft.mut_store()), resident: std::mem::take(&mut self.resident) };
        let pending = saved.log.unapplied().map(RaftEntry::of).filter(|entry| entry.membership);
        let pending = pending.map(|entry| decode::<Membership>(entry.data).to_raft().node_id);
        let others = saved.log.voters.iter().copied().chain(pending).filter(|&id| id != life.own());
        let successors = life.peers.iter().map(|&(slot, _)| Membership::Add(life.identity.lives[slot]));
        let changes: Vec<_> = others.map(Membership::Remove).chain(successors).map(|change| encode(&change)).collect();

        let hard = Hard { term: saved.log.hard.term + TERMS_SKIPPED, vote: 0, commit: index + changes.len() as u64 };
        let entries = changes.iter().zip(index + 1..);
        let entries = entries.map(|(data, index)| RaftEntry { index, term: hard.term, membership: true, data });
        for record in entries.map(GroupRecord::Entry).chain([GroupRecord::Hard(hard)]) {
            disk.log(&Record::Group(record.clone()));
            saved.replay(disk, record);
        }
        *self = Group::start(env, life, saved);
    }
}
