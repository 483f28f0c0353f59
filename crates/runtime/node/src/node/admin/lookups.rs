//! An operator's questions about one key, which any replica asks as a gateway would. They store nothing.

use crate::bytes::encode;
use crate::caller::{Caller, Owner, RpcId, WhenHeld, Work};
use crate::env::Env;
use crate::node::Node;
use crate::wire::LeaderRequest;
use crate::{Bytes, END_OF_EXPORT, ExportPage, Lookup, Micros, Op, Outcome, SECOND, TableKind, Time};

/// A further lookup takes the place of the one that was asked for longest ago.
const MOST_LOOKUPS: usize = 8;
const FORGET_AFTER: Micros = 10 * SECOND;
/// How long a read waits for a seal to end.
const PATIENCE: Micros = SECOND;

/// The one that was asked for last is last.
#[derive(Default)]
pub struct Lookups(Vec<Pending>);

struct Pending {
    id: u64,
    rpc: RpcId,
    began_at: Time,
    wanted_at: Time,
    page: Option<Vec<u8>>,
}

impl Node {
    /// An encoded [`ExportPage`] whose one entry has the lookup's outcome, once that has come. The operator asks until
    /// then, under an `id` that no other lookup has.
    pub fn look_up(&mut self, now: Time, id: u64, lookup: Lookup) -> Result<Option<&[u8]>, &'static str> {
        self.set_time(now);
        let (env, caller, all) = (&mut self.env, &mut self.caller, &mut self.lookups.0);
        let mut pending = match all.iter().position(|it| it.id == id) {
            Some(at) => all.remove(at),
            None => {
                let work = work_of(env, lookup).filter(|_| self.storage_node.is_some());
                let work = work.ok_or("Ask a replica about a state of its program, or a role with a `once`.")?;
                all.drain(..(all.len() + 1).saturating_sub(MOST_LOOKUPS)).for_each(|it| it.cancel(env, caller));
                let rpc = caller.begin(env, Owner::Export, work);
                Pending { id, rpc, began_at: env.now, wanted_at: env.now, page: None }
            }
        };
        pending.wanted_at = env.now;
        if pending.page.is_none() && env.now >= pending.began_at + PATIENCE && caller.is_parked(pending.rpc) {
            caller.cancel(env, pending.rpc);
            pending.finish(Outcome::Busy);
        }
        Ok(all.push_mut(pending).page.as_deref())
    }
}

fn work_of(env: &Env, lookup: Lookup) -> Option<Work> {
    match lookup {
        Lookup::Value { table, key } => {
            let (keys, may_give_up) = (vec![key], false);
            let read = match env.table(table)?.kind {
                TableKind::Lattice { .. } => Op::Read { table, keys, may_give_up },
                _ => Op::LeaderRead { table, keys, may_give_up },
            };
            // A held shard may have forgotten an erasure.
            let when_held = if env.lifespans.is_erasable(table) { WhenHeld::GivesUp } else { WhenHeld::GoesOn };
            Some(Work::of(env, 0, read, None).when_held(when_held))
        }
        Lookup::Requests { role, key, from } => {
            let group =
                env.schema.roles.get(usize::from(role))?.coordinated.then(|| env.config.layout.group_of(role, &key))?;
            Some(Work::for_leaders(env, [(group, LeaderRequest::ListRequests { role, key, from })]))
        }
    }
}

impl Lookups {
    pub fn forget_unwanted(&mut self, env: &mut Env, caller: &mut Caller) {
        let now = env.now;
        self.0.extract_if(.., |it| now >= it.wanted_at + FORGET_AFTER).for_each(|it| it.cancel(env, caller));
    }

    pub fn awaits(&self, rpc: RpcId) -> bool {
        self.0.iter().any(|it| it.rpc == rpc && it.page.is_none())
    }

    pub fn finish(&mut self, rpc: RpcId, outcome: Outcome) {
        self.0.iter_mut().find(|it| it.rpc == rpc && it.page.is_none()).expect("it is awaited").finish(outcome);
    }
}

impl Pending {
    fn finish(&mut self, outcome: Outcome) {
        self.page = Some(encode(&ExportPage { keys: vec![(Bytes::default(), outcome)], end: END_OF_EXPORT }));
    }

    fn cancel(self, env: &mut Env, caller: &mut Caller) {
        if self.page.is_none() {
            caller.cancel(env, self.rpc);
        }
    }
}
