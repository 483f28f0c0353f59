//! Snapshots, fetched chunk by chunk while the group goes on.
//!
//! Each chunk has the next run of the leader's stored keys, and also what has since been written to those that were
//! fetched before. So the follower's copy keeps up, and the leader need keep only the log of one round trip, however
//! long the whole takes. The last chunk brings the rest of the state. A copy that falls too far behind the writes
//! begins again, since the leader's memory is worth more.
//!
//! Until then the follower's keys are ahead of its own log. If the transfer is abandoned, they are [put back](super::undo)
//! before anybody reads them.

use std::collections::BTreeMap;
use std::ops::Range;

use raft::SnapshotStatus;
use raft::eraftpb::{Message, MessageType};

use super::undo::{Sweep, overtakes};
use super::validate::{are_all, is_stored};
use super::{Change, Group};
use crate::bytes::{decode_all, put};
use crate::env::Env;

use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::{hash_of, hashes};
use crate::storage::{Disk, FetchedChunk, GroupRecord, Record};
use crate::wire::{self, Chunk, Copied, Entries, GroupMessage, PeerMessage, RaftEntry, SnapshotMeta};
use crate::{Bytes, Incarnation, MILLISECOND, Micros, NodeId, Partition, SECOND, Time};

const RESEND: Micros = 500 * MILLISECOND;
const PAUSE: Micros = 2 * MILLISECOND;
/// How long the leader keeps its log for a follower that has got no further.
const PIN_TIMEOUT: Micros = 5 * SECOND;
/// Writes may take this many times the space of new keys in a chunk, so that the copy gains on a busy leader.
const WRITES_PER_CHUNK: usize = 16;

/// How large a log with this budget may grow for the sake of a snapshot. The least is the writes of two round trips, with
/// chunks of the usual size.
pub fn most_pinned(budget: usize) -> usize {
    (3 * budget).max(8 << 20)
}

pub struct Transfer {
    /// The id of the current fetch, which changes with each chunk.
    request: u64,
    /// The latest leader to offer this member a snapshot, and its term.
    leader: u64,
    term: u64,
    copied: Copied,
    /// The applied index when the transfer began. An entry applied since could have set a fetched key back, so the
    /// transfer ends if this changes.
    applied: u64,
    pub send_at: Time,
    /// Whether the copy has been so far behind the leader's writes that a chunk had no room for new keys.
    has_lagged: bool,
    /// How often the leader has answered with the first keys again, because it no longer had the log for the copy.
    pub restarts: u64,
}

/// Keeps the log that a copy needs from being trimmed. Each transfer has its own, so that a late fetch of one does not
/// let go of the log that another needs.
pub struct Pin {
    /// The id of the transfer's latest fetch.
    request: u64,
    copied: Copied,
    until: Time,
}

impl Pin {
    /// How many fetches later than the pinned one this is, or `None` if it is of another transfer. A transfer's ids
    /// count up from a random number.
    fn fetches_before(&self, request: u64) -> Option<i32> {
        i32::try_from(request.wrapping_sub(self.request) as i64).ok()
    }
}

impl Group {
    pub(super) fn handle_snapshot_offer(&mut self, env: &mut Env, snapshot_offer: &Message) {
        let (index, term, log) = (snapshot_offer.index, snapshot_offer.log_term, &self.raft.raft.raft_log);
        if index < log.committed || log.match_term(index, term) {
            return self.acknowledge(snapshot_offer, index, term);
        }
        // The leader may still have the log from where this member stands, and have missed its word of that.
        if let (index @ 1.., Ok(term)) = (log.committed, log.term(log.committed)) {
            self.acknowledge(snapshot_offer, index, term);
        }
        let (leader, term, applied) = (snapshot_offer.from, snapshot_offer.term, self.applied());
        let (request, copied) = (env.random(), Copied::default());
        let new =
            Transfer { request, leader, term, copied, applied, send_at: Time::MIN, has_lagged: false, restarts: 0 };
        let transfer = self.transfer.get_or_insert(new);
        if term > transfer.term {
            (transfer.leader, transfer.term) = (leader, term);
        }
    }

    /// Has Raft tell the leader how far this member is, by giving it a snapshot whose entries it has already.
    fn acknowledge(&mut self, snapshot_offer: &Message, index: u64, term: u64) {
        let snapshot_meta = SnapshotMeta { index, term, voters: vec![self.raft.raft.id], resident: Default::default() };
        self.step_snapshot(snapshot_offer.from, snapshot_offer.term, snapshot_meta);
    }

    fn step_snapshot(&mut self, from: u64, term: u64, snapshot_meta: SnapshotMeta) {
        let to = self.raft.raft.id;
        let mut message = Message { msg_type: MessageType::MsgSnapshot, to, from, term, ..Default::default() };
        message.mut_snapshot().data = snapshot_meta.resident.0.into();
        let metadata = message.mut_snapshot().mut_metadata();
        (metadata.index, metadata.term) = (snapshot_meta.index, snapshot_meta.term);
        metadata.mut_conf_state().voters = snapshot_meta.voters;
        _ = self.raft.step(message);
    }

    pub(super) fn drive_transfer(&mut self, env: &mut Env, disk: &Disk) {
        let (applied, whole_below) = (self.applied(), (!self.has_log()).then_some(self.undo.whole_below));
        // A leader needs no snapshot, and may have to give one before it can apply anything.
        let is_leader = self.raft.raft.state == raft::StateRole::Leader;
        self.transfer.take_if(|transfer| transfer.applied != applied || is_leader);
        if let Some(transfer) = self.transfer.as_mut().filter(|transfer| env.now >= transfer.send_at) {
            transfer.send_at = env.now + RESEND;
            let fetch = PeerMessage::Group(
                self.id.index,
                GroupMessage::Fetch { request: transfer.request, copied: transfer.copied, whole_below },
            );
            let leader = env.replicas(self.id.shard)[Incarnation(transfer.leader).replica_index()];
            // A fetch promises nothing, and waits for a sync only to spare the disk. At one chunk for each slow sync, a
            // copy that lags would never gain on the writes.
            match transfer.has_lagged && !disk.is_overloaded() {
                true => env.outbox.send(leader, &wire::Message::from(fetch)),
                false => env.outbox.send_durably(leader, &wire::Message::from(fetch)),
            }
        }
    }

    pub fn handle_fetch(
        &mut self,
        env: &mut Env,
        disk: &Disk,
        (member, node): (Incarnation, NodeId),
        request: u64,
        had: Copied,
        whole_below: Option<u64>,
    ) {
        let all = hashes(&self.partitions);
        // Not `leading_term`: this follower may be needed to commit the term's first entry.
        if self.raft.raft.state != raft::StateRole::Leader || self.undo.is_pending || had.end >= all.end - all.start {
            return;
        }
        // An offer may have crossed the member's word that it has installed an earlier snapshot.
        if let Some(index) = self.continues_from(member) {
            covered("needless snapshot declined");
            self.pin(env.now, request, Copied { end: 0, index });
            return self.raft.report_snapshot(member.0, SnapshotStatus::Failure);
        }
        let (budget, anew) = (env.config.tuning.chunk_bytes, Copied { end: 0, index: self.applied() });
        let is_kept = whole_below.is_some_and(|below| below <= all.start + had.end);
        let (writes, mut dedup_changes, mut copied) =
            self.writes_since(had, is_kept, WRITES_PER_CHUNK * budget).unwrap_or((Vec::new(), Vec::new(), anew));
        let (first, mut keys) = (copied.end, Entries::new());
        if copied.index == self.applied() {
            let (found, end) = disk.cache.scan_groups(all.start + first..all.end, budget);
            (keys, copied.end) = (found, end - all.start);
        }
        if whole_below.is_some_and(|below| overtakes(&(all.start + first..all.start + copied.end), first == 0, below)) {
            dedup_changes = self.resident.dedup_records.as_changes();
        }
        self.pin(env.now, request, if first == 0 { anew } else { had });
        let snapshot_meta = (all.start + copied.end == all.end).then(|| self.snapshot_meta());
        let (term, dedup_changes) = (self.raft.raft.term, dedup_changes.into());
        let chunk = Chunk { term, first, writes, keys, dedup_changes, copied, snapshot_meta };
        env.outbox.send(
            node,
            &wire::Message::from(PeerMessage::Group(self.id.index, GroupMessage::Fetched { request, chunk })),
        );
    }

    /// The last entry that the member has acknowledged, if this leader still has every entry after it.
    fn continues_from(&self, member: Incarnation) -> Option<u64> {
        let matched = self.raft.raft.prs().get(member.0)?.matched;
        (matched > 0 && matched + 1 >= self.raft.raft.raft_log.first_index()).then_some(matched)
    }

    /// Keeps the log that is `needed` by the transfer of this fetch. While a pin lasts, only a later fetch moves it: one
    /// that is repeated or late is answered from a later index, but the follower may have taken the first answer.
    fn pin(&mut self, now: Time, request: u64, needed: Copied) {
        let new = Pin { request, copied: needed, until: now + PIN_TIMEOUT };
        match self.pins.iter_mut().find_map(|pin| Some((pin.fetches_before(request)?, pin))) {
            Some((later, pin)) if pin.copied != needed && (later > 0 || now >= pin.until) => *pin = new,
            Some(_) => {}
            None => {
                self.pins.retain(|pin| now < pin.until);
                self.pins.push(new);
            }
        }
    }

    /// The writes that bring a follower's copy up to date, or about `budget` bytes nearer, and the changes to the
    /// deduplication records if that copy `is_kept`. `None` if nothing has been copied yet, or the log cannot tell.
    fn writes_since(&self, mut copied: Copied, is_kept: bool, budget: usize) -> Option<(Entries, Vec<u8>, Copied)> {
        let (mut writes, mut dedup_changes, mut size) = (BTreeMap::<&[u8], &[u8]>::new(), Vec::new(), 0);
        for entry in self.raft.store().applied_after(copied.index).filter(|_| copied.end > 0)? {
            if size + dedup_changes.len() > budget {
                break;
            }
            // The data of a change of members is raft's own.
            let changes = if RaftEntry::of(entry).membership { &[][..] } else { &entry.data };
            for change in decode_all(changes) {
                if let Change::Put(key, value) = change
                    && u64::from(hash_of(key)) < hashes(&self.partitions).start + copied.end
                    && !planted(Bug::SnapshotMissesWrites)
                {
                    covered("snapshot caught up with a write");
                    size += writes.insert(key, value).map_or(key.len() + value.len(), |_| 0);
                } else if is_kept && is_of_dedup_table(&change) {
                    put(&mut dedup_changes, &change);
                }
            }
            copied.index = entry.index;
        }
        let writes = writes.into_iter().map(|(key, value)| (Bytes::from(key), Bytes::from(value)));
        Some((writes.collect(), dedup_changes, copied))
    }

    /// The highest index up to which the log may be trimmed without harming a transfer.
    pub(super) fn unpinned(&self, now: Time) -> u64 {
        self.pins.iter().filter(|pin| now < pin.until).map(|pin| pin.copied.index).min().unwrap_or(u64::MAX)
    }

    pub fn handle_chunk(&mut self, env: &Env, disk: &mut Disk, leader: Incarnation, request: u64, chunk: Chunk) {
        let leader = leader.0;
        let (applied, has_log) = (self.applied(), self.has_log());
        let Some(transfer) = &mut self.transfer else { return };
        let is_awaited = (transfer.request, transfer.applied) == (request, applied) && chunk.term >= transfer.term;
        let is_awaited = is_awaited || planted(Bug::StaleSnapshotChunk);
        let follows = [0, transfer.copied.end].contains(&chunk.first) && chunk.copied.index >= applied;
        let must_wait = chunk.first == 0 && self.undo.is_clearing();
        if must_wait || !(is_awaited && follows && chunk.is_well_formed(env, &self.partitions)) {
            return;
        }
        // The group may have deleted some of this member's keys, or forgotten them in a forced recovery.
        let start = hashes(&self.partitions).start;
        let first = if planted(Bug::SnapshotErasesOtherGroups) && chunk.first == 0 { 0 } else { start + chunk.first };
        let Chunk { keys, writes, dedup_changes, .. } = chunk;
        let hashes = first..start + chunk.copied.end;
        let fetched =
            FetchedChunk { is_first: chunk.first == 0, group_start: start, hashes, keys, writes, dedup_changes };
        self.undo.store(disk, &mut self.resident, has_log, &fetched);
        self.sweep = Some(Sweep::NEW);
        disk.log(&Record::Group(self.id.index, GroupRecord::Fetched(fetched)));
        let (request, term, send_at) = (request.wrapping_add(1), chunk.term, env.now + PAUSE);
        let restarts = transfer.restarts + u64::from(chunk.first < transfer.copied.end);
        let has_lagged = transfer.has_lagged || chunk.copied.end == chunk.first;
        *transfer = Transfer { request, leader, term, copied: chunk.copied, applied, send_at, has_lagged, restarts };
        match chunk.snapshot_meta {
            None => covered("snapshot came in several chunks"),
            Some(snapshot_meta) => {
                self.transfer = None;
                self.step_snapshot(leader, term, snapshot_meta);
            }
        }
    }
}

fn is_of_dedup_table(change: &Change) -> bool {
    matches!(change, Change::Dedup(..) | Change::Watermark(..))
}

impl Chunk {
    fn is_well_formed(&self, env: &Env, own: &Range<Partition>) -> bool {
        let length = hashes(own).end - hashes(own).start;
        let is_last = self.copied.end == length;
        (self.first..=length).contains(&self.copied.end)
            && (1..1 << 62).contains(&self.term)
            && self.writes.iter().chain(&self.keys).all(|(key, value)| is_stored(env, own, key, value))
            && are_all(&self.dedup_changes, |change| is_of_dedup_table(change) && change.is_well_formed(env, own))
            && self.snapshot_meta.as_ref().map_or(!is_last, |it| {
                is_last && it.index == self.copied.index && it.term <= self.term && it.is_well_formed(env, own)
            })
    }
}
