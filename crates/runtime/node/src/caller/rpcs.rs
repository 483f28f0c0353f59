//! The RPCs in flight, and when each of their sub-requests is next due.
//!
//! Nearly every RPC is over in a few milliseconds, long before it is due. So an RPC goes in the table entry that was
//! last freed, which is still in the CPU's cache, and those that are due at the same moment share one timer.

use std::collections::BTreeMap;

use super::work::SubRequest;
use super::{Rpc, RpcId};
use crate::Time;
use crate::env::Env;
use crate::flow_control::Holder;
use crate::prefetch::prefetch;
use crate::wire::CorrelationId;

/// An RPC's id is a serial number, followed by this many low bits for its index in the table.
const INDEX_BITS: u32 = 24;

pub struct Rpcs {
    /// The id of the RPC at each index, if there is one. Most lookups are for RPCs that have ended, and stop here.
    ids: Vec<Option<RpcId>>,
    entries: Vec<Option<Rpc>>,
    free: Vec<usize>,
    pub serial: u64,
    /// The sub-requests that are due at each time. An entry is stale unless it matches its sub-request's `due`.
    timers: BTreeMap<Time, Vec<CorrelationId>>,
}

impl Rpcs {
    /// `serial` is random, so that replies to an earlier process match nothing.
    pub fn new(serial: u64) -> Rpcs {
        Rpcs { ids: Vec::new(), entries: Vec::new(), free: Vec::new(), serial, timers: BTreeMap::new() }
    }

    /// The id that the next RPC will get.
    fn next_id(&self) -> RpcId {
        self.serial << INDEX_BITS | self.free.last().copied().unwrap_or(self.ids.len()) as u64
    }

    pub fn insert(&mut self, rpc: Rpc) -> RpcId {
        let id = self.spend_id();
        let index = self.free.pop().unwrap_or_else(|| {
            assert!(self.ids.len() < 1 << INDEX_BITS, "the budget of memory allows far fewer RPCs");
            self.ids.push(None);
            self.entries.push(None);
            self.ids.len() - 1
        });
        (self.ids[index], self.entries[index]) = (Some(id), Some(rpc));
        id
    }

    /// Uses up an id, for work that is finished at once and so never enters the table.
    pub fn spend_id(&mut self) -> RpcId {
        let id = self.next_id();
        self.serial = self.serial.wrapping_add(1);
        id
    }

    fn index(&self, id: RpcId) -> Option<usize> {
        let index = (id % (1 << INDEX_BITS)) as usize;
        (*self.ids.get(index)? == Some(id)).then_some(index)
    }

    pub fn get(&mut self, id: RpcId) -> Option<&mut Rpc> {
        self.index(id).and_then(|index| self.entries[index].as_mut())
    }

    pub fn peek(&self, id: RpcId) -> Option<&Rpc> {
        self.index(id).and_then(|index| self.entries[index].as_ref())
    }

    pub fn prefetch(&self, id: RpcId) {
        let index = (id % (1 << INDEX_BITS)) as usize;
        self.ids.get(index).into_iter().for_each(prefetch);
        self.entries.get(index).into_iter().for_each(prefetch);
    }

    pub fn sub_request(&mut self, id: CorrelationId) -> Option<&mut SubRequest> {
        self.get(id.rpc)?.work.sub_requests.get_mut(id.sub_request as usize)
    }

    pub fn remove(&mut self, env: &mut Env, id: RpcId) {
        let index = self.index(id).expect("it is in flight");
        self.ids[index] = None;
        self.free.push(index);
        let rpc = self.entries[index].as_ref().expect("each id has an entry");
        env.memory.update(Holder::Reads, rpc.buffered_bytes, 0);
        self.entries[index] = None;
    }

    pub fn iter(&mut self) -> impl Iterator<Item = (RpcId, &mut Rpc)> {
        self.ids.iter().zip(&mut self.entries).filter_map(|(id, rpc)| id.zip(rpc.as_mut()))
    }

    /// Finds sub-requests among all that are in flight.
    pub fn select(&mut self, is_wanted: impl Fn(&SubRequest) -> bool) -> Vec<CorrelationId> {
        let all = self.iter().flat_map(|(rpc, it)| {
            it.work
                .sub_requests
                .iter_mut()
                .zip(0..)
                .map(move |(it, sub_request)| (it, CorrelationId::new(rpc, sub_request)))
        });
        all.filter_map(|(sub_request, id)| is_wanted(sub_request).then_some(id)).collect()
    }

    /// Sets a sub-request's timer, in place of any that it had.
    pub fn schedule(&mut self, id: CorrelationId, due: Time) {
        self.sub_request(id).expect("it is in flight").sending.due = due;
        self.timers.entry(due).or_default().push(id);
    }

    /// Takes the next sub-request that is due, if any. Stale timers before the first live one are dropped, so that
    /// [`Rpcs::next_timer`] wakes nobody in vain.
    pub fn take_due(&mut self, now: Time) -> Option<CorrelationId> {
        loop {
            let (at, mut ids) = self.timers.pop_first()?;
            while let Some(&id) = ids.last() {
                if self.sub_request(id).is_some_and(|it| it.sending.due == at) {
                    let due = ids.pop_if(|_| at <= now);
                    self.timers.insert(at, ids);
                    return due;
                }
                ids.pop();
            }
        }
    }

    pub fn next_timer(&self) -> Time {
        self.timers.first_key_value().map_or(Time::MAX, |(&at, _)| at)
    }

    pub fn len(&self) -> usize {
        self.ids.len() - self.free.len()
    }
}
