//! Snapshots, fetched piece by piece while the group goes on.
//!
//! The follower takes the leader's base at some index, and then its stored keys as they are at that index *or later*.
//! Entries are plain writes, so replaying the log from the base makes every key right. Nobody reads the keys before
//! then: a member must hold every committed entry to be elected, and applies them all before it leads.

use raft::eraftpb::{Message, MessageType};

use super::{Base, Group, GroupRecord};
use crate::disk::key::Space;
use crate::disk::{Disk, Record};
use crate::env::Env;
use crate::leader::vet::is_stored;
use crate::life::{Life, slot_of};
use crate::probe::mark;
use crate::wire::{self, Entries, PeerMessage};
use crate::{MILLISECOND, NodeId, Time};

const RESEND: Time = 500 * MILLISECOND;
const PAUSE: Time = 2 * MILLISECOND;

pub struct Transfer {
    id: u64,
    /// The latest leader to invite this member, and its term.
    leader: u64,
    term: u64,
    base: Option<Base>,
    bucket: u32,
    /// An entry applied since could have set a fetched key back, so the transfer ends if this changes.
    applied: u64,
    pub send_at: Time,
}

impl Group {
    pub(super) fn hear_invitation(&mut self, env: &mut Env, invitation: &Message) {
        let (index, term, log) = (invitation.index, invitation.log_term, &self.raft.raft.raft_log);
        if index < log.committed || log.match_term(index, term) {
            // Raft only needs to tell the leader how far it is.
            let base = Base { index, term, voters: vec![self.raft.raft.id], resident: Default::default() };
            return self.step_snapshot(invitation.from, invitation.term, base);
        }
        let (leader, term, applied) = (invitation.from, invitation.term, self.applied());
        let new = Transfer { id: env.random(), leader, term, base: None, bucket: 0, applied, send_at: 0 };
        // A new leader may not have applied as far as the old one's base, and may need this member to get there.
        self.transfer.take_if(|old| term > old.term && old.base.as_ref().is_some_and(|base| base.index > index));
        let transfer = self.transfer.get_or_insert(new);
        if term > transfer.term {
            (transfer.leader, transfer.term) = (leader, term);
        }
    }

    fn step_snapshot(&mut self, from: u64, term: u64, base: Base) {
        let to = self.raft.raft.id;
        let mut message = Message { msg_type: MessageType::MsgSnapshot, to, from, term, ..Default::default() };
        message.mut_snapshot().data = base.resident.0.into();
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (base.index, base.term);
        metadata.mut_conf_state().voters = base.voters;
        _ = self.raft.step(message);
    }

    pub(super) fn drive_transfer(&mut self, env: &mut Env, life: &Life) {
        let applied = self.applied();
        self.transfer.take_if(|transfer| transfer.applied != applied);
        if let Some(transfer) = self.transfer.as_mut().filter(|transfer| env.now >= transfer.send_at) {
            transfer.send_at = env.now + RESEND;
            let first = transfer.base.as_ref().map(|_| transfer.bucket);
            let leader = env.replicas(life.shard)[slot_of(transfer.leader)];
            env.outbox.send_durably(leader, &wire::Message::Peer(PeerMessage::Fetch { transfer: transfer.id, first }));
        }
    }

    pub fn hear_fetch(&mut self, env: &mut Env, disk: &Disk, from: NodeId, transfer: u64, first: Option<u32>) {
        // Not `leading_term`: this follower may be needed to commit the term's first entry.
        if self.raft.raft.state != raft::StateRole::Leader {
            return;
        }
        self.fetched_at = env.now;
        let reply = match first {
            None => PeerMessage::FetchedBase { transfer, term: self.raft.raft.term, base: self.base() },
            Some(first) if first < disk.keys.buckets() => {
                let budget = env.config.tuning.chunk_bytes;
                let (entries, end) = disk.cache.scan(Space::Group, first..disk.keys.buckets(), budget);
                PeerMessage::Fetched { transfer, first, end, applied: self.applied(), entries }
            }
            Some(_) => return,
        };
        env.outbox.send(from, &wire::Message::Peer(reply));
    }

    pub fn hear_base(&mut self, leader: u64, id: u64, term: u64, base: Base) {
        let wanted = |transfer: &&mut Transfer| transfer.id == id && transfer.base.is_none();
        let Some(transfer) = self.transfer.as_mut().filter(wanted) else { return };
        if term >= transfer.term {
            (transfer.leader, transfer.term, transfer.base, transfer.send_at) = (leader, term, Some(base), 0);
        }
    }

    pub fn hear_keys(
        &mut self,
        env: &Env,
        disk: &mut Disk,
        id: u64,
        buckets: std::ops::Range<u32>,
        as_of: u64,
        keys: &Entries,
    ) {
        let applied = self.applied();
        let Some(transfer) = &mut self.transfer else { return };
        let recent = transfer.base.as_ref().is_some_and(|base| as_of >= base.index.max(applied));
        let within = buckets.start < buckets.end && buckets.end <= disk.keys.buckets();
        let readable = keys.iter().all(|(key, value)| is_stored(env, key, value));
        if !(recent && within && readable)
            || (transfer.id, transfer.bucket, transfer.applied) != (id, buckets.start, applied)
        {
            return;
        }
        // After a refounding, an earlier life may have stored keys that the group has forgotten.
        let (mut forgotten, _) = disk.cache.scan(Space::Group, buckets.clone(), usize::MAX);
        forgotten.retain(|(key, _)| keys.binary_search_by(|fetched| fetched.0.cmp(key)).is_err());
        forgotten.iter_mut().for_each(|(_, value)| value.clear());
        for (key, value) in forgotten.iter().chain(keys) {
            disk.log(&Record::Group(GroupRecord::Put(key, value)));
            disk.cache.put(key, value);
        }
        (transfer.bucket, transfer.send_at) = (buckets.end, env.now + PAUSE);
        if buckets.end < disk.keys.buckets() {
            mark("snapshot came in several pieces");
        } else if let Some(Transfer { leader, term, base: Some(base), .. }) = self.transfer.take() {
            self.step_snapshot(leader, term, base);
        }
    }
}
