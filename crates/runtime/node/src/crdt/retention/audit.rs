//! The *audit*: how a replica learns of the erasures, expiries and seals that its keys' deciding groups remember, and it does not.
//!
//! It owes one after a forced recovery, and when a state has become erasable. It copies those groups' markers as
//! [verdicts](crate::crdt::retention::verdicts), and then sweeps its own keys. Until the copy is whole, it asks about each key before it
//! serves it. It also learns which keys are [locked](super::locked_keys). A restart makes an audit begin again, until the last of
//! those locks has gone. `journal/audit-of-keys.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};

use crate::bytes::try_decode;
use crate::caller::{Caller, Owner, RpcId, Work};
use crate::crdt::retention::locked_keys::LockedKeys;
use crate::crdt::retention::verdicts::{Fate, fate_of_sealed, verdict_of_seal};
use crate::crdt::{Replica, Source, StoredValue};
use crate::env::{Env, HashMap};
use crate::sim_hooks::covered;
use crate::storage::key::{Hashes, Key, Space, hash_of, hashes, is_tombstone, partition_of, split};
use crate::storage::{Disk, Meta, Record, Sweep};
use crate::stored::parts::Head;
use crate::stored::record::SavedAudit;
use crate::wire::{LeaderRequest, ListedLock, Phase};
use crate::{Bytes, MILLISECOND, Micros, Outcome, RoleId, Status, TableId, TableKind, TierId, Time, partition_of_hash};

/// The pause after each page of verdicts.
const PAUSE: Micros = 2 * MILLISECOND;
const BYTES_PER_SURVEY: usize = 128 << 10;
/// The callers of further keys ask again when their leases end.
const MOST_QUESTIONS: usize = 1024;
const ALL_HASHES: Hashes = 0..1 << u32::BITS;
const MOST_CLEARED: usize = 1 << 15;

pub struct Audit {
    saved: SavedAudit,
    /// The nonce of the founding for which `states` and `run` were worked out, unless the lifetimes have changed since.
    reviewed: Option<u64>,
    states: Vec<State>,
    run: Option<Run>,
    locked: LockedKeys,
    /// The nonce of the founding under which a peer owed an audit of seals, while this replica did not serve yet.
    owed_by_a_peer: Option<u64>,
}

/// A lattice of this shard on whose keys some role decides.
#[derive(Clone, Copy, PartialEq)]
pub struct State {
    table: TableId,
    pub decider: RoleId,
    pub is_erasable: bool,
    /// Whether one group of that role decides on every key. The replica cannot tell which, so it can ask about no single key.
    is_global: bool,
}

/// An audit that is under way.
struct Run {
    began: Time,
    tables: Vec<TableId>,
    /// The tiers whose verdicts have yet to be copied, each with the hashes that are left. The last is being copied.
    tiers: Vec<(TierId, Hashes)>,
    /// The verdicts that would only repeat a seal which the replica has, for its keys from about the next page up to `surveyed_to`.
    needless: BTreeSet<Key>,
    surveyed_to: u64,
    /// When the next page is asked for. That is never while one is awaited.
    page_at: Time,
    /// The questions in flight, by number. Each is about a key, or else asks for a page.
    asked: BTreeMap<u64, (RpcId, Option<Key>)>,
    /// The keys that callers wait for, and whether each has been asked about.
    wanted: BTreeMap<Key, bool>,
    /// The digests of the keys whose questions have been answered.
    cleared: HashMap<[u8; 32], ()>,
    sweep: Sweep,
}

impl Audit {
    pub(in crate::crdt) fn recover(disk: &Disk) -> Audit {
        let saved = disk.meta(Meta::Audit).unwrap_or_default();
        Audit {
            saved,
            reviewed: None,
            states: Vec::new(),
            run: None,
            locked: LockedKeys::default(),
            owed_by_a_peer: None,
        }
    }

    pub fn replay(&mut self, saved: SavedAudit) {
        self.saved = saved;
    }

    pub(in crate::crdt) fn checkpoint(&self) -> Option<(Bytes, Bytes)> {
        (self.saved != SavedAudit::default()).then(|| Meta::Audit.entry(&self.saved))
    }

    /// Has the replica look again at which states are erasable.
    pub fn review(&mut self) {
        self.reviewed = None;
    }

    /// Has a new replica audit seals as its peers do, even if the shard has been resumed. It could not copy their locked keys.
    pub fn join_peers(&mut self, founding: u64) {
        if self.owed_by_a_peer.replace(founding) != Some(founding) {
            self.review();
        }
    }

    pub fn is_unfinished(&self) -> bool {
        self.run.is_some()
    }

    pub fn describe(&self, now: Time, env: &Env, status: &mut Status) {
        status.audit_unfinished = self.is_unfinished();
        status.quiescent &= !self.is_unfinished();
        status.gauges.push(("audit_unfinished".into(), self.is_unfinished().into()));
        let is_late = |run: &Run| env.lifetimes.erasures().any(|(_, within)| now.since(run.began) > within / 2);
        status
            .overdue_copies
            .extend(self.run.iter().filter(|it| is_late(it)).map(|_| "keys that await their audit".into()));
    }

    pub fn next_timer(&self) -> Option<Time> {
        let of_run = self.run.as_ref().map(|run| if run.tiers.is_empty() { run.sweep.step_at } else { run.page_at });
        of_run.into_iter().chain(self.locked.next_timer()).min()
    }

    pub(in crate::crdt) fn note_verdict(&mut self) {
        self.saved.has_verdicts = true;
    }

    pub(in crate::crdt) fn state_with_verdicts(&self, table: TableId) -> Option<State> {
        self.saved.has_verdicts.then(|| self.states.iter().find(|it| it.table == table).copied())?
    }

    /// Begins the audit that the replica owes under its present founding, if any. This must come before it serves a key.
    pub fn follow(&mut self, env: &mut Env, disk: &mut Disk, caller: &mut Caller, founding: u64) {
        env.owes_seals = self.saved.owes_seals;
        if self.reviewed.replace(founding) == Some(founding) {
            return;
        }
        let (states, mut saved) = (states_of(env), self.saved.clone());
        let is_after_a_recovery = env.held.is_some() || self.owed_by_a_peer == Some(founding);
        let is_relevant = |it: &State| it.is_erasable || is_after_a_recovery || saved.owes_seals;
        if saved.founding != founding && states.iter().any(is_relevant) {
            saved.owes_seals |= is_after_a_recovery;
            (saved.founding, saved.erased) = (founding, Vec::new());
        }
        if self.run.is_some() && states == self.states && saved == self.saved {
            return;
        }
        self.run.take().into_iter().flat_map(|run| run.asked).for_each(|(_, (rpc, _))| caller.cancel(env, rpc));
        let is_owed = |it: &&State| saved.owes_seals || it.is_erasable && !saved.erased.contains(&it.table);
        let source = |it: &State| {
            (env.config.layout.tier_with(it.decider), if it.is_global { ALL_HASHES } else { disk.keys.hashes() })
        };
        let mut tiers = Vec::from_iter(states.iter().filter(is_owed).map(source));
        tiers.sort_unstable_by_key(|(tier, hashes)| (*tier, hashes.start, hashes.end));
        tiers.dedup();
        self.run = (!tiers.is_empty()).then(|| Run {
            began: env.now,
            tables: states.iter().filter(is_owed).map(|it| it.table).collect(),
            tiers,
            needless: BTreeSet::new(),
            surveyed_to: disk.keys.hashes().start,
            page_at: env.now,
            asked: BTreeMap::new(),
            wanted: BTreeMap::new(),
            cleared: env.new_map(),
            sweep: Sweep::one_round(env, Space::Lattice, disk.keys.hashes()),
        });
        self.states = states;
        self.save(disk, saved);
    }

    fn save(&mut self, disk: &mut Disk, saved: SavedAudit) {
        if saved != self.saved {
            disk.log(&Record::Audit(Box::new(saved.clone())));
            self.saved = saved;
        }
    }

    fn finish(&mut self, disk: &mut Disk) {
        covered("audit of keys ended");
        let erased = self.states.iter().filter(|it| it.is_erasable).map(|it| it.table).collect();
        self.save(disk, SavedAudit { erased, owes_seals: !self.locked.is_empty(), ..self.saved });
        self.run = None;
    }
}

impl Env {
    /// The role whose erasures take this state's keys. That holds from when any node serves a version which says so, since
    /// no edit or rollback takes it back.
    pub fn eraser_of(&self, table: TableId) -> Option<RoleId> {
        self.lifespans.of(table)?.erased_at.filter(|_| self.lifetimes.has_been_served(table))
    }
}

fn states_of(env: &Env) -> Vec<State> {
    let (shard, _) = env.shard_and_index(env.config.node).expect("a replica is in a shard");
    let lattices = env.tables.iter().filter(|it| matches!(it.kind, TableKind::Lattice { .. }));
    let own = lattices.filter(|it| env.config.layout.hosts(shard, it.role));
    own.filter_map(|it| {
        let global = env.schema.edition.global_seals.iter().find(|(table, _)| *table == it.id).map(|&(_, role)| role);
        let (decider, is_erasable) = (it.sealed_at.or(global)?, env.eraser_of(it.id).is_some());
        Some(State { table: it.id, decider, is_erasable, is_global: it.sealed_at.is_none() })
    })
    .collect()
}

impl Run {
    fn ask(&mut self, env: &mut Env, caller: &mut Caller, question: (crate::GroupId, LeaderRequest), key: Option<Key>) {
        let (number, work) = (env.random(), Work::for_leaders(env, [question]));
        self.asked.insert(number, (caller.begin(env, Owner::Verdict(number), work), key));
    }

    fn ask_about_wanted_keys(&mut self, env: &mut Env, caller: &mut Caller) {
        let unasked = self.wanted.iter_mut().filter(|(_, is_asked)| !**is_asked);
        for stored in Vec::from_iter(unasked.map(|(key, _)| key.clone())) {
            let (table, key) = split(Space::Lattice, &stored).expect("it is a lattice's key");
            let group = env.config.layout.group_of(env.known_table(table).sealed_at.expect("it is audited"), key);
            self.ask(env, caller, (group, LeaderRequest::AuditKey { table, key: key.into() }), Some(stored.clone()));
            self.wanted.insert(stored, true);
        }
    }

    fn ask_for_page(&mut self, env: &mut Env, disk: &Disk, caller: &mut Caller, with_seals: bool) {
        let (tier, left) = self.tiers.last().expect("the copy is under way").clone();
        // A marker is in its key's partition, but has a hash of its own.
        let known_to = if with_seals && self.surveyed_to < disk.keys.hashes().end {
            start_of_partition(self.surveyed_to)
        } else {
            left.end
        };
        if known_to <= left.start {
            self.page_at = env.now + PAUSE;
            return self.survey_seals(disk, left.start);
        }
        let group = env.config.layout.group_at(tier, partition_of_hash(left.start as u32));
        let end = hashes(&env.config.layout.partitions_of(group)).end.min(known_to);
        self.ask(env, caller, (group, LeaderRequest::ListVerdicts { hashes: left.start..end, with_seals }), None);
        self.page_at = Time::MAX;
    }

    fn survey_seals(&mut self, disk: &Disk, next_hash: u64) {
        let passed = start_of_partition(next_hash);
        self.needless.retain(|verdict| u64::from(hash_of(verdict)) >= passed);
        let hashes = self.surveyed_to..disk.keys.hashes().end.min(self.surveyed_to + disk.hashes_per_search());
        let (sealed, end) = disk.cache.search_hashes(Space::Lattice, hashes, BYTES_PER_SURVEY, |key, _, value| {
            !is_tombstone(key)
                && Head::decode(key, value).is_none()
                && StoredValue::decode(value).phase == Phase::SEALED
        });
        self.needless.extend(sealed.iter().map(|key| verdict_of_seal(disk, key)));
        self.surveyed_to = end;
    }
}

fn start_of_partition(hash: u64) -> u64 {
    hash - hash % hashes(&(0..1)).end
}

impl Replica {
    /// Whether this replica has done what the key's group had decided of it. If not, it finds out, and then wakes the key's waiters.
    pub(in crate::crdt) fn is_audited(&mut self, disk: &mut Disk, key: &Key) -> bool {
        let table = split(Space::Lattice, key).expect("it is a lattice's key").0;
        let run = self.audit.run.as_mut().filter(|run| run.tables.contains(&table));
        let is_unswept = run.is_some();
        if let Some(run) =
            run.filter(|it| !it.tiers.is_empty() && !it.cleared.contains_key(&disk.keys.name_digest(key)))
        {
            covered("key waited for its audit");
            if run.wanted.len() < MOST_QUESTIONS
                && self.audit.states.iter().any(|it| it.table == table && !it.is_global)
            {
                run.wanted.entry(key.clone()).or_insert(false);
            }
            return false;
        }
        if self.audit.saved.has_verdicts && (is_unswept || !has_facts(disk, key)) {
            self.obey_verdicts(disk, key);
        }
        true
    }

    /// Whether the key is open here although a workflow may hold it. If so, this finds out, and then wakes the key's waiters.
    pub(in crate::crdt) fn may_lack_a_fence(&mut self, disk: &mut Disk, key: &Key) -> bool {
        let may_lack = self.audit.locked.contains(key) && StoredValue::decode(disk.cache.get(key)).phase.is_open();
        if may_lack {
            covered("key waited for a lock whose fence was forgotten");
            self.audit.locked.ask_soon(key);
        }
        may_lack
    }

    /// Takes the audit's next step, if that is due.
    pub fn advance_audit(&mut self, env: &mut Env, disk: &mut Disk, caller: &mut Caller) {
        self.audit.locked.ask(env, caller);
        let Audit { run: Some(run), saved, .. } = &mut self.audit else { return };
        if !run.tiers.is_empty() {
            run.ask_about_wanted_keys(env, caller);
            if env.now >= run.page_at && disk.is_falling_behind() {
                run.page_at = env.now + PAUSE;
            } else if env.now >= run.page_at {
                run.ask_for_page(env, disk, caller, saved.owes_seals);
            }
            return;
        }
        std::mem::take(&mut run.asked).into_values().for_each(|(rpc, _)| caller.cancel(env, rpc));
        std::mem::take(&mut run.wanted).keys().for_each(|key| self.waiters.wake(key));
        if !saved.has_verdicts {
            return self.audit.finish(disk);
        } else if env.now < run.sweep.step_at {
            return;
        } else if disk.is_falling_behind() {
            return run.sweep.put_off(env.now);
        }
        let is_owed = |key: &[u8]| split(Space::Lattice, key).is_some_and(|it| run.tables.contains(&it.0));
        let is_wanted = |key: &[u8]| is_owed(key) || self.reservations.are_stored_at(key);
        let found = run.sweep.step(env.now, disk, |key, _, value| !value.is_empty() && is_wanted(key));
        let is_over = run.sweep.step_at == Time::MAX;
        for key in found {
            self.obey_verdicts(disk, &self.reservations.owner_of(&key).unwrap_or(key));
        }
        if is_over {
            self.audit.finish(disk);
        }
    }

    /// Handles a group's answer to the question with this number.
    pub fn audit_answered(&mut self, env: &mut Env, disk: &mut Disk, number: u64, outcome: Outcome) {
        if let Some(key) = self.audit.locked.answered(number, matches!(outcome, Outcome::Done | Outcome::Sealed)) {
            if outcome == Outcome::Sealed {
                self.impose(disk, &key, Fate::Sealed);
            }
            if self.audit.run.is_none() && self.audit.locked.is_empty() {
                self.audit.finish(disk);
            }
            return self.waiters.wake(&key);
        }
        let Some(run) = &mut self.audit.run else { return };
        match run.asked.remove(&number) {
            None => {}
            Some((_, None)) => self.take_page(env, disk, outcome),
            Some((_, Some(key))) => {
                if run.cleared.len() >= MOST_CLEARED {
                    run.cleared.clear();
                }
                run.wanted.remove(&key);
                run.cleared.insert(disk.keys.name_digest(&key), ());
                self.waiters.wake(&key);
                match outcome {
                    Outcome::Expired | Outcome::Late => self.impose(disk, &key, Fate::Erased),
                    Outcome::Sealed if self.audit.saved.owes_seals => self.impose(disk, &key, Fate::Sealed),
                    Outcome::InDoubt { token, .. } if self.audit.saved.owes_seals => {
                        let fate = fate_of_sealed(disk, &key, |fence| fence.0 == token);
                        self.impose(disk, &key, fate)
                    }
                    Outcome::Busy if self.audit.saved.owes_seals => {
                        let table = split(Space::Lattice, &key).expect("it is a lattice's key").0;
                        let tier =
                            env.config.layout.tier_with(env.known_table(table).sealed_at.expect("it is audited"));
                        self.audit.locked.add(env.now, key.clone(), (tier, partition_of(&key)))
                    }
                    _ => {}
                }
            }
        }
    }

    /// A group that has been recut meanwhile gives no page, and its heir is asked.
    fn take_page(&mut self, env: &Env, disk: &mut Disk, outcome: Outcome) {
        let run = self.audit.run.as_mut().expect("it has asked");
        run.page_at = env.now + PAUSE;
        let Outcome::Values(values) = outcome else { return };
        let page = values.iter().flatten().find_map(|it| try_decode::<(Vec<Bytes>, u64, Vec<ListedLock>)>(it));
        let Some((mut verdicts, end, locks)) = page else { return };
        let (tier, left) = run.tiers.last_mut().expect("it has asked");
        for ListedLock { home, table, key } in locks.into_iter().filter(|it| run.tables.contains(&it.table)) {
            let key = Some(disk.keys.lattice(table, &key)).filter(|key| disk.keys.owns(key));
            key.into_iter().for_each(|key| self.audit.locked.add(env.now, key, (*tier, home)));
        }
        left.start = end.max(left.start);
        if left.is_empty() {
            run.tiers.pop();
            run.surveyed_to = disk.keys.hashes().start;
        }
        verdicts.retain(|it| is_tombstone(it) && disk.keys.owns(it) && !run.needless.contains(&it[..]));
        for verdict in &verdicts {
            self.bury(disk, verdict, Source::Repair);
        }
    }
}

/// A key with no facts may have come from a thaw, which looks for no verdict.
fn has_facts(disk: &mut Disk, key: &[u8]) -> bool {
    !StoredValue::decode(disk.cache.get(key)).facts.bytes().is_empty()
}
