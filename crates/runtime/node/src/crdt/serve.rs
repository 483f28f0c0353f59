//! How a replica answers a caller's request for one key.

use super::{MergeResult, NEW, Replica, Source, StoredValue, has_at_least};
use crate::env::Env;
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::Key;
use crate::storage::{Disk, Slot};
use crate::wire::{CorrelationId, Count, FromReplica, Message, Nomination, Phase, SealPayload, ToReplica};
use crate::{FactsRef, FencingToken, NodeId, Seen, TableId, TableKind};

impl Replica {
    /// Handles a caller's request for one stored key. A replica that is catching up applies new writes, but acknowledges none.
    pub fn serve(
        &mut self,
        env: &mut Env,
        disk: &mut Disk,
        is_catching_up: bool,
        (to, correlation_id): (NodeId, CorrelationId),
        (table, key): (TableId, &Key),
        request: ToReplica,
    ) {
        let Some(TableKind::Lattice { limit }) = env.table(table).map(|table| table.kind) else { return };
        if !disk.keys.owns(key) {
            return;
        }
        if disk.lacks_room_for(
            key,
            !matches!(
                request,
                ToReplica::Read | ToReplica::Peek | ToReplica::Watch { .. } | ToReplica::Subscribe { .. }
            ),
        ) {
            return covered("heavy value waited for a checkpoint");
        }
        let is_fence = matches!(request, ToReplica::Fence { .. });
        if !is_catching_up
            && request.shows_or_adds_facts()
            && (!self.is_audited(disk, key) || !is_fence && self.may_lack_a_fence(disk, key))
        {
            return self.reply(env, key, (to, correlation_id), FromReplica::Frozen(Phase::default()), false);
        }
        let (request, is_claim) = match request {
            ToReplica::Claim { founding, .. } | ToReplica::Reserve { forced: Some((_, founding)), .. }
                if founding != self.reservations.founding_at(key) =>
            {
                return env.outbox.send_durably(to, &Message::FromReplica(correlation_id, FromReplica::Outdated));
            }
            ToReplica::Claim { facts, suppliers, .. } => (ToReplica::Merge { facts, limit: 0, suppliers }, true),
            ToReplica::MergeIfHeld { .. } if env.held.is_none() => {
                return env.outbox.send_durably(to, &Message::FromReplica(correlation_id, FromReplica::Outdated));
            }
            ToReplica::MergeIfHeld { facts } => (ToReplica::Merge { facts, limit: 0, suppliers: None }, false),
            _ => (request, false),
        };
        if !matches!(
            request,
            ToReplica::Merge { .. }
                | ToReplica::Check { .. }
                | ToReplica::Reserve { .. }
                | ToReplica::HasReserved { .. }
        ) {
            self.large.write_back(&mut disk.cache, key);
        }
        let slot = &mut Slot::of(key);
        let (mut full, mut merged, mut count) = (false, MergeResult::Unchanged, Count::default());
        match request {
            ToReplica::Merge { facts, limit: of_sender, suppliers } => {
                let limit = limit.map(|own| {
                    if of_sender == 0 || of_sender == own {
                        own
                    } else {
                        of_sender.min(self.limit_at(key).unwrap_or(own))
                    }
                });
                // The last incarnation may have said that the key was full. It is full here again only once this
                // replica has the copies of all its peers.
                let limit = limit.map(|limit| if is_catching_up { 0 } else { limit });
                let incoming = StoredValue { facts, ..StoredValue::default() };
                merged = match (suppliers, limit) {
                    (Some(_), _) => self.merge_at(disk, slot, incoming, Source::Repair),
                    (None, None) => self.merge_at(disk, slot, incoming, NEW),
                    (None, Some(limit)) => (self.meet_reservations(disk, key, facts, limit, is_claim))
                        .unwrap_or_else(|| self.merge_at(disk, slot, incoming, Source::Caller { limit })),
                };
                full = merged == MergeResult::Full;
                env.counts.merges += 1;
                env.counts.duplicate_merges += u64::from(merged == MergeResult::Unchanged);
            }
            ToReplica::Check { facts, .. } => {
                let (stored, added) = self.large.count(disk.cache.get_at(slot), key, facts, self.large_bytes);
                full = added > 0 && limit.is_some_and(|limit| stored + added > limit);
                count = Count { facts: stored as u32, new: added as u32 };
            }
            ToReplica::Reserve { facts, limit: asked, .. } | ToReplica::HasReserved { facts, limit: asked }
                if !is_catching_up && limit.is_some() =>
            {
                let reply = self.reserve(disk, key, facts, asked, request);
                return self.reply(env, key, (to, correlation_id), reply, disk.is_durable(env.now, key));
            }
            ToReplica::Read | ToReplica::Peek if !is_catching_up => env.counts.reads += 1,
            ToReplica::Watch { .. } | ToReplica::Subscribe { .. } => {}
            ToReplica::Fence { .. } if planted(Bug::NoFence) => {}
            ToReplica::Fence { token: token @ FencingToken(1..=0x7fff_ffff_ffff_fffe), .. } => {
                self.merge_at(
                    disk,
                    slot,
                    StoredValue { phase: Phase::frozen(token), ..StoredValue::default() },
                    Source::Repair,
                );
            }
            ToReplica::WriteBack { phase, facts, .. } if !phase.is_open() && phase != Phase::SEALED => {
                if StoredValue::decode(disk.cache.get_at(slot)).phase > phase {
                    return covered("stale fence");
                }
                let value = StoredValue { phase, facts, ..StoredValue::default() };
                // The fence may never be committed, and its successor may read replicas that lack these facts.
                if self.merge_at(disk, slot, value, Source::CatchUp) == MergeResult::Changed
                    && !planted(Bug::WriteBackDoesNotMute)
                {
                    self.frozen.mute(disk, key);
                }
            }
            // Without the fence, this replica cannot tell that it has acknowledged nothing which the seal would erase.
            ToReplica::SealDecision { phase: Phase::SEALED, payload, .. } | ToReplica::SealByDigest { payload, .. }
                if StoredValue::decode(disk.cache.get_at(slot)).phase.freezing_token()
                    != Some(SealPayload::decode(payload).token) => {}
            ToReplica::SealDecision { phase, sealed_value, payload } if phase.is_open() || phase == Phase::SEALED => {
                self.merge_at(disk, slot, StoredValue { phase, payload, facts: sealed_value }, Source::Repair);
            }
            ToReplica::SealByDigest { digest, payload } => {
                let own = StoredValue::decode(disk.cache.get_at(slot)).facts;
                if Nomination::digest(env.config.layout.seed, own).to_le_bytes() == digest {
                    let own = own.to_facts();
                    let sealed = StoredValue { phase: Phase::SEALED, payload, facts: own.view() };
                    self.merge_at(disk, slot, sealed, Source::Repair);
                } else if !is_catching_up {
                    return self.reply(env, key, (to, correlation_id), FromReplica::Differs, true);
                }
            }
            ToReplica::WriteSealBack { sealed_value: facts, payload, .. } => {
                self.merge_at(disk, slot, StoredValue { phase: Phase::SEALED, payload, facts }, Source::Repair);
            }
            _ => return,
        }
        if is_catching_up {
            return;
        }
        let as_full = if full { self.peers_as_full(disk, key) } else { 0 };
        let is_read = matches!(request, ToReplica::Read);
        let durable = disk.is_durable(env.now, key) || is_read && planted(Bug::ReadShowsUnsynced);
        let phase = StoredValue::decode(disk.cache.get_at(slot)).phase;
        let (is_mute, is_stalled) = (self.frozen.is_mute(disk, key, phase), disk.is_stalled(env.now));
        let stored @ StoredValue { payload, facts, .. } = StoredValue::decode(disk.cache.get_at(slot));
        let is_as_seen = |digest| digest == Seen::digest(facts, phase == Phase::SEALED) && !stored.is_gone();
        let reply = match request {
            // Neither a tombstone nor more than the sender has may pass for a copy of its seal.
            ToReplica::WriteSealBack { payload: sent, .. } if stored.is_gone() || sent == SealPayload::WITHOUT_NOTE => {
                FromReplica::Final(facts, payload)
            }
            // A key that is to expire has lost its fence if it has been sealed instead.
            ToReplica::SealDecision { phase: Phase::SEALED, payload: sent, .. }
                if SealPayload::is_gone(sent) && !stored.is_gone() =>
            {
                FromReplica::Stored(Phase::default())
            }
            ToReplica::SealDecision { .. }
            | ToReplica::SealByDigest { .. }
            | ToReplica::WriteBack { .. }
            | ToReplica::WriteSealBack { .. } => FromReplica::Stored(phase),
            ToReplica::Watch { digest } if is_as_seen(digest) => FromReplica::Waiting,
            ToReplica::Watch { .. } => FromReplica::Changed,
            ToReplica::Subscribe { digest, workflow } => {
                let Some((shard, _)) = env.shard_and_index(to) else { return };
                return self.waiters.subscriptions.add(env, key, shard.tier, workflow, !is_as_seen(digest));
            }
            _ if phase == Phase::SEALED => FromReplica::Final(facts, payload),
            // The facts under a later fencing token are not the sealed value for this one.
            ToReplica::Fence { token, .. } if phase > Phase::frozen(token) => return covered("stale fence"),
            ToReplica::Fence { .. } => FromReplica::Facts(phase, facts),
            ToReplica::Merge { suppliers: Some(_), .. } if planted(Bug::ReadRepairIntoFrozen) => {
                FromReplica::Stored(phase)
            }
            ToReplica::Peek => FromReplica::Facts(phase, facts),
            ToReplica::Check { waits_for_thaw: false, .. } if full => FromReplica::Full(phase, as_full),
            ToReplica::Check { waits_for_thaw: false, .. } => FromReplica::Counted(phase, count),
            _ if is_mute => FromReplica::Frozen(phase),
            ToReplica::Merge { facts: new, .. } | ToReplica::Check { facts: new, .. }
                if !phase.is_open() && !facts.covers(new, self.orders.at(key)) =>
            {
                FromReplica::Frozen(phase)
            }
            ToReplica::Read => FromReplica::Facts(phase, facts),
            _ if full => FromReplica::Full(phase, as_full),
            _ if merged == MergeResult::MustBeForced => FromReplica::Room(phase),
            _ if merged == MergeResult::PlacesAreReserved => FromReplica::Frozen(phase),
            ToReplica::Check { .. } => FromReplica::Counted(phase, count),
            ToReplica::Merge { .. } => FromReplica::Stored(phase),
            ToReplica::Reserve { .. }
            | ToReplica::HasReserved { .. }
            | ToReplica::Claim { .. }
            | ToReplica::MergeIfHeld { .. } => {
                unreachable!("these do not get here")
            }
        };
        match reply {
            // Callers pass an open phase on to other replicas, so one that may not be durable is left out.
            FromReplica::Counted(..) if !durable && !is_stalled => {
                self.reply(env, key, (to, correlation_id), FromReplica::Counted(Phase::default(), count), true)
            }
            _ => self.reply(env, key, (to, correlation_id), reply, durable),
        }
    }

    /// The facts with which [`Replica::serve`] would answer a read now, if the key is open. They may not be durable yet.
    pub fn open_facts<'d>(&mut self, disk: &'d mut Disk, key: &Key) -> Option<FactsRef<'d>> {
        if !disk.keys.owns(key)
            || disk.lacks_room_for(key, false)
            || !self.is_audited(disk, key)
            || self.may_lack_a_fence(disk, key)
        {
            return None;
        }
        self.large.write_back(&mut disk.cache, key);
        let stored = StoredValue::decode(disk.cache.get(key));
        stored.phase.is_open().then_some(stored.facts)
    }

    /// Sends a reply at once if what it says is `durable`, and otherwise after the next sync.
    pub(super) fn reply(
        &mut self,
        env: &mut Env,
        key: &Key,
        (to, correlation_id): (NodeId, CorrelationId),
        reply: FromReplica,
        durable: bool,
    ) {
        if let FromReplica::Frozen(_) | FromReplica::Waiting = reply {
            self.waiters.add(key, (to, correlation_id));
        }
        env.outbox.answer(to, correlation_id, reply, durable);
    }

    /// The peers that are known to have no room at all in this key, as a mask of replica indexes.
    pub(super) fn peers_as_full(&mut self, disk: &mut Disk, key: &[u8]) -> u8 {
        self.large.write_back(&mut disk.cache, key);
        let is_at_limit = self.limit_at(key).is_some_and(|limit| has_at_least(disk.cache.get(key), limit));
        if is_at_limit { self.repair.as_full(disk.keys.bucket(key)) } else { 0 }
    }
}
