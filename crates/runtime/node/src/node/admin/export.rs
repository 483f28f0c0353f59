//! An operator's export of one state, which any replica gathers from all the shards, a page at a time.
//!
//! Each key is given as an ordinary read would give it at some moment of the export. A group's leader lists its counters
//! and ordered values after a ReadIndex round. A lattice is listed by a majority of its shard, which between them have every
//! key that was acknowledged. Where their bytes are the same, those are what a read would find. Any other key is read.
//! One whose read waits for a seal to end is given as `Busy`, so that it does not keep the keys after it from being exported.
//! A held shard may have forgotten an erasure, so a page that has its word on an erasable state is marked.
//!
//! An export yields to requests: it takes one short step at a time, and rests before each while a node cannot keep up.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::bytes::encode;
use crate::caller::{Caller, Owner, Responder, RpcId, Work};
use crate::env::Env;
use crate::node::Node;
use crate::sim_hooks::covered;
use crate::storage::key::hashes;
use crate::stored::StoredValue;
use crate::stored::frozen::hash_key;
use crate::wire::{Incarnations, Listing, MAX_REPLICAS, Message, Phase};
use crate::{
    Bytes, END_OF_EXPORT, ExportPage, GroupId, MILLISECOND, Micros, Op, Outcome, SECOND, Shard, TableId, TableKind,
    Time,
};

/// A further export waits until one of these has been forgotten.
const MOST_EXPORTS: usize = 8;
/// An export is forgotten when nobody has asked for it for this long.
const FORGET_AFTER: Micros = 10 * SECOND;
const ASK_AGAIN: Micros = SECOND / 2;
/// The rest before a step, if the shard or this node has cut its grant of credits by more than half.
const REST: Micros = 100 * MILLISECOND;
/// A page ends after this many steps, or after this long, or once it has this many bytes.
const MOST_STEPS: usize = 16;
const PAGE_TIME: Micros = SECOND;
const PAGE_BYTES: usize = 256 << 10;
/// The most reads that one export has under way.
const MOST_READS: usize = 32;

#[derive(Default)]
pub struct Exports(Vec<Export>);

/// The gathering of one page.
struct Export {
    id: u64,
    table: TableId,
    from: u64,
    began_at: Time,
    wanted_at: Time,
    /// The keys so far. Its end is where the next step begins.
    page: ExportPage,
    steps: usize,
    bytes: usize,
    stage: Stage,
}

enum Stage {
    /// The next step begins when the operator asks after this time.
    Resting(Time),
    Listing(Box<Votes>),
    /// The keys that are yet to be read, and those whose reads are under way.
    Reading(Vec<Bytes>, BTreeMap<RpcId, Bytes>),
    AskingTheLeader(RpcId),
    /// The encoded page.
    Done(Vec<u8>),
}

struct Votes {
    /// A random number, so that no listing counts which was made before this step began.
    nonce: u64,
    shard: Shard,
    asked_at: Time,
    /// The latest incarnations that any reply has named. A listing counts only while its own is the latest.
    incarnations: Incarnations,
    listings: [Option<Listing>; MAX_REPLICAS],
}

impl Node {
    /// The encoded [`ExportPage`] of a state that begins at the hash `from`, once it has been gathered. The operator asks
    /// until then, and for each later page under the same `id`. Returns an error if there is no such page.
    pub fn export(&mut self, now: Time, id: u64, table: TableId, from: u64) -> Result<Option<&[u8]>, &'static str> {
        self.set_time(now);
        let (env, caller, exports) = (&mut self.env, &mut self.caller, &mut self.exports.0);
        if env.table(table).is_none() || from >= END_OF_EXPORT || self.storage_node.is_none() {
            return Err("Ask a replica for a state of its program, from a hash below 2^32.");
        }
        let earlier = exports.extract_if(.., |it| it.id == id && (it.table, it.from) != (table, from));
        earlier.for_each(|it| it.cancel(env, caller));
        if exports.iter().all(|it| it.id != id) && exports.len() < MOST_EXPORTS {
            let (page, stage) = (ExportPage { keys: Vec::new(), end: from }, Stage::Resting(now));
            let mut export = Export { id, table, from, began_at: now, wanted_at: now, page, steps: 0, bytes: 0, stage };
            export.go_on(env, caller);
            exports.push(export);
        }
        let Some(export) = exports.iter_mut().find(|it| it.id == id) else { return Ok(None) };
        export.wanted_at = now;
        match &mut export.stage {
            Stage::Resting(until) if now >= *until => export.begin_step(env, caller),
            Stage::Listing(votes) if env.config.layout.is_retired(votes.shard) => export.begin_step(env, caller),
            Stage::Listing(votes) if now >= votes.asked_at + ASK_AGAIN => votes.ask(env, table, export.page.end),
            Stage::Reading(..) if now >= export.began_at + PAGE_TIME => export.pass_frozen_keys(env, caller),
            _ => {}
        }
        Ok(if let Stage::Done(page) = &export.stage { Some(page) } else { None })
    }
}

impl Exports {
    pub fn forget_unwanted(&mut self, env: &mut Env, caller: &mut Caller) {
        let now = env.now;
        self.0.extract_if(.., |it| now >= it.wanted_at + FORGET_AFTER).for_each(|it| it.cancel(env, caller));
    }

    pub fn handle_listing(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        from: &Responder,
        nonce: u64,
        listing: Listing,
    ) {
        for export in &mut self.0 {
            if let Stage::Listing(votes) = &mut export.stage
                && votes.nonce == nonce
                && env.replicas(votes.shard).contains(&from.node)
                && (export.page.end + 1..=END_OF_EXPORT).contains(&listing.end)
            {
                let listings = votes.count(env, from, listing);
                export.note_hold(env, from.header.is_held);
                return listings.into_iter().for_each(|all| export.compare(env, caller, all));
            }
        }
    }

    pub fn finish(&mut self, env: &mut Env, caller: &mut Caller, rpc: RpcId, outcome: Outcome) {
        for export in &mut self.0 {
            match &mut export.stage {
                Stage::Reading(_, reads) if reads.contains_key(&rpc) => {
                    let key = reads.remove(&rpc).expect("it is there");
                    export.note_hold(env, caller.peers.is_held(env, env.group_of(export.table, &key).shard));
                    export.add(key, outcome);
                    return export.read_on(env, caller);
                }
                Stage::AskingTheLeader(asked) if *asked == rpc => {
                    let shard = group_at(env, export.table, export.page.end).shard;
                    export.note_hold(env, caller.peers.is_held(env, shard));
                    let page = match outcome {
                        Outcome::Values(mut values) => values.pop().flatten().and_then(|it| ExportPage::decode(&it)),
                        _ => None,
                    };
                    if let Some(page) = page.filter(|it| (export.page.end + 1..=END_OF_EXPORT).contains(&it.end)) {
                        page.keys.into_iter().for_each(|(key, outcome)| export.add(key, outcome));
                        export.page.end = page.end;
                    }
                    return export.go_on(env, caller);
                }
                _ => {}
            }
        }
    }
}

impl Export {
    /// Ends the page if it is long enough, and otherwise takes the next step, now or after a rest.
    fn go_on(&mut self, env: &mut Env, caller: &mut Caller) {
        let is_long = self.steps >= MOST_STEPS || env.now >= self.began_at + PAGE_TIME || self.bytes >= PAGE_BYTES;
        if self.page.end == END_OF_EXPORT || is_long && self.page.end > self.from {
            self.stage = Stage::Done(encode(&std::mem::take(&mut self.page)));
            return;
        }
        let grant = caller.peers.majority_grant(env, group_at(env, self.table, self.page.end).shard);
        match grant.min(env.grant.credits) < env.config.tuning.credits.end() / 2 {
            true => self.stage = Stage::Resting(env.now + REST),
            false => self.begin_step(env, caller),
        }
    }

    /// Asks for the keys that come next.
    fn begin_step(&mut self, env: &mut Env, caller: &mut Caller) {
        let (table, from) = (self.table, self.page.end);
        self.steps += 1;
        self.stage = if let TableKind::Lattice { .. } = env.known_table(table).kind {
            let (nonce, shard) = (env.random(), group_at(env, table, from).shard);
            let (incarnations, listings) = Default::default();
            let mut votes = Box::new(Votes { nonce, shard, asked_at: env.now, incarnations, listings });
            votes.ask(env, table, from);
            Stage::Listing(votes)
        } else {
            let work = Work::list_values(env, group_at(env, table, from), table, from);
            Stage::AskingTheLeader(caller.begin(env, Owner::Export, work))
        };
    }

    /// Takes the keys on which a majority's listings agree, as far as all of those go, and reads the others.
    fn compare(&mut self, env: &mut Env, caller: &mut Caller, listings: Vec<Listing>) {
        let (majority, end) = (listings.len(), listings.iter().map(|it| it.end).min().expect("a majority has one"));
        let mut copies = BTreeMap::<Bytes, Vec<Option<Bytes>>>::new();
        let keys = listings.into_iter().flat_map(|listing| listing.keys);
        for (key, value) in keys.filter(|(key, _)| u64::from(hash_key(env.config.layout.seed, key)) < end) {
            copies.entry(key).or_default().push(value);
        }
        let mut unread = Vec::new();
        for (key, copies) in copies {
            let are_alike = copies.len() == majority && copies.iter().all(|copy| *copy == copies[0]);
            match copies[0].as_ref().filter(|_| are_alike).and_then(|bytes| StoredValue::received(bytes)) {
                Some(StoredValue { phase: Phase::SEALED, payload, facts }) => {
                    self.add(key, Outcome::of_sealed(facts.to_facts(), payload))
                }
                Some(StoredValue { facts, .. }) => self.add(key, Outcome::Facts(vec![facts.to_facts()])),
                None => unread.push(key),
            }
        }
        (self.page.end, self.stage) = (end, Stage::Reading(unread, BTreeMap::new()));
        self.read_on(env, caller);
    }

    fn pass_frozen_keys(&mut self, env: &mut Env, caller: &mut Caller) {
        let Stage::Reading(_, reads) = &mut self.stage else { unreachable!("it has keys to read") };
        for (rpc, key) in Vec::from_iter(reads.extract_if(.., |&rpc, _| caller.is_parked(rpc))) {
            caller.cancel(env, rpc);
            self.add(key, Outcome::Busy);
        }
        self.read_on(env, caller);
    }

    fn read_on(&mut self, env: &mut Env, caller: &mut Caller) {
        let Stage::Reading(unread, reads) = &mut self.stage else { unreachable!("it has keys to read") };
        while reads.len() < MOST_READS
            && let Some(key) = unread.pop()
        {
            covered("key read for an export");
            // A read of several keys would not say which of them are sealed.
            let read = Op::Read { table: self.table, keys: vec![key.clone()], may_give_up: false };
            let work = Work::of(env, 0, read, None);
            reads.insert(caller.begin(env, Owner::Export, work), key);
        }
        if reads.is_empty() {
            self.go_on(env, caller);
        }
    }

    fn note_hold(&mut self, env: &Env, is_held: bool) {
        if is_held && env.lifespans.is_erasable(self.table) {
            self.page.mark_as_held();
        }
    }

    /// An open key with no facts is left out. It is what a released seal leaves of a key that was never written. So is
    /// one that is gone.
    fn add(&mut self, key: Bytes, outcome: Outcome) {
        if outcome != Outcome::Expired
            && !matches!(&outcome, Outcome::Facts(facts) if facts.iter().all(|it| it.is_empty()))
        {
            self.bytes += key.len() + outcome.bytes_read();
            self.page.keys.push((key, outcome));
        }
    }

    fn cancel(self, env: &mut Env, caller: &mut Caller) {
        match self.stage {
            Stage::Reading(_, reads) => reads.into_keys().for_each(|rpc| caller.cancel(env, rpc)),
            Stage::AskingTheLeader(rpc) => caller.cancel(env, rpc),
            Stage::Resting(_) | Stage::Listing(_) | Stage::Done(_) => {}
        }
    }
}

impl Votes {
    fn ask(&mut self, env: &mut Env, table: TableId, from: u64) {
        self.asked_at = env.now;
        for (node, _) in env.replicas(self.shard).to_vec().into_iter().zip(&self.listings).filter(|it| it.1.is_none()) {
            env.outbox.send(node, &Message::List { nonce: self.nonce, table, from });
        }
    }

    /// Returns the listings once a majority has given them.
    fn count(&mut self, env: &Env, from: &Responder, listing: Listing) -> Option<Vec<Listing>> {
        for (index, &named) in from.header.incarnations.iter().enumerate() {
            if named > self.incarnations[index] {
                (self.incarnations[index], self.listings[index]) = (named, None);
            }
        }
        if from.header.incarnations[from.replica_index] == self.incarnations[from.replica_index] {
            self.listings[from.replica_index] = Some(listing);
        }
        let is_majority = self.listings.iter().flatten().count() > env.replicas(self.shard).len() / 2;
        is_majority.then(|| self.listings.iter_mut().filter_map(Option::take).collect())
    }
}

/// The group whose partitions have this hash, among those of the shards that keep a state.
fn group_at(env: &Env, table: TableId, hash: u64) -> GroupId {
    let (layout, role) = (&env.config.layout, env.known_table(table).role);
    let mut groups = layout.shards().filter(|&shard| layout.hosts(shard, role)).flat_map(|shard| layout.groups(shard));
    let has_hash = |partitions: &Range<_>| hashes(partitions).contains(&hash);
    groups.find(|(_, partitions)| has_hash(partitions)).expect("a tier's groups have every partition").0
}
