//! A wait for a key to differ from what a read saw.
//!
//! The request carries a digest of what was seen, so a change between the read and the watch is not missed. An
//! acknowledged write reaches a majority, so it is enough that a majority has promised to tell of it.

use super::{Responder, SubRequestStatus};
use crate::env::Env;
use crate::wire::{CorrelationId, FromReplica, KeyRef, Message, ToReplica};
use crate::{Outcome, Seen, TableId};

pub struct Watch {
    table: TableId,
    seen: Seen,
    /// The replicas that will say when the key changes, as a mask of replica indexes.
    promised: u8,
}

impl Watch {
    pub fn new(table: TableId, seen: Seen) -> Watch {
        Watch { table, seen, promised: 0 }
    }

    pub fn shard(&self, env: &Env) -> crate::Shard {
        env.shard_of(self.table, &self.seen.key)
    }

    pub fn send(&mut self, env: &mut Env, correlation_id: CorrelationId) {
        self.promised = 0;
        let key = KeyRef { table: self.table, key: &self.seen.key };
        let message = Message::ToReplica(correlation_id, key, ToReplica::Watch { digest: self.seen.digest });
        let replicas = env.config.layout.replicas(env.shard_of(self.table, &self.seen.key));
        replicas.iter().for_each(|&node| env.outbox.send(node, &message));
    }

    pub fn handle_reply(&mut self, env: &Env, from: &Responder, reply: FromReplica) -> SubRequestStatus {
        match reply {
            FromReplica::Changed => return SubRequestStatus::Done(Outcome::Done),
            FromReplica::Waiting => self.promised |= 1 << from.replica_index,
            _ => {}
        }
        let replicas = env.replicas(env.shard_of(self.table, &self.seen.key)).len();
        match self.promised.count_ones() as usize > replicas / 2 {
            true => SubRequestStatus::Parked,
            false => SubRequestStatus::Waiting,
        }
    }
}
