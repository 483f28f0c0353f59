//! The RPCs in flight, and when each is next due.
//!
//! Nearly every RPC is over in a few milliseconds, long before it is due. So an RPC goes in the table entry that was
//! last freed, which is still in the CPU's cache, and those that are due at the same moment share one timer.

use std::collections::BTreeMap;

use super::{Rpc, RpcId};
use crate::Time;

/// An RPC's id is a serial number, followed by this many low bits for its index in the table.
const INDEX_BITS: u32 = 24;

pub struct Rpcs {
    /// The id of the RPC at each index, if there is one. Most lookups are for RPCs that have ended, and stop here.
    ids: Vec<Option<RpcId>>,
    entries: Vec<Option<Rpc>>,
    free: Vec<usize>,
    pub serial: u64,
    /// The sum of the `buffered_bytes` of all RPCs in flight.
    pub buffered_bytes: isize,
    /// The RPCs that are due at each time. An entry is stale unless it matches its RPC's `retry_at`.
    timers: BTreeMap<Time, Vec<RpcId>>,
}

impl Rpcs {
    /// `serial` is random, so that replies to an earlier process match nothing.
    pub fn new(serial: u64) -> Rpcs {
        Rpcs {
            ids: Vec::new(),
            entries: Vec::new(),
            free: Vec::new(),
            serial,
            buffered_bytes: 0,
            timers: BTreeMap::new(),
        }
    }

    /// The id that the next RPC will get.
    pub fn next_id(&self) -> RpcId {
        self.serial << INDEX_BITS | self.free.last().copied().unwrap_or(self.ids.len()) as u64
    }

    pub fn insert(&mut self, rpc: Rpc) {
        let id = self.next_id();
        self.serial = self.serial.wrapping_add(1);
        self.remind(rpc.retry_at, id);
        if let Some(index) = self.free.pop() {
            (self.ids[index], self.entries[index]) = (Some(id), Some(rpc));
        } else {
            assert!(self.ids.len() < 1 << INDEX_BITS, "the limits on requests and workflows allow far fewer RPCs");
            self.ids.push(Some(id));
            self.entries.push(Some(rpc));
        }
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

    pub fn remove(&mut self, id: RpcId) -> Option<Rpc> {
        let index = self.index(id)?;
        self.ids[index] = None;
        self.free.push(index);
        self.entries[index].take().inspect(|rpc| self.buffered_bytes -= rpc.buffered_bytes)
    }

    pub fn retain(&mut self, keep: impl Fn(&Rpc) -> bool) {
        for index in 0..self.ids.len() {
            if let Some(id) = self.ids[index].filter(|_| self.entries[index].as_ref().is_some_and(|rpc| !keep(rpc))) {
                self.remove(id);
            }
        }
    }

    /// Sets the timer of an RPC whose `retry_at` has just been set to `at`.
    pub fn remind(&mut self, at: Time, id: RpcId) {
        self.timers.entry(at).or_default().push(id);
    }

    /// Takes the next RPC that is due, if any. Stale timers before the first live one are dropped, so that
    /// [`Rpcs::next_timer`] wakes nobody in vain.
    pub fn take_due(&mut self, now: Time) -> Option<RpcId> {
        loop {
            let (at, mut ids) = self.timers.pop_first()?;
            while let Some(&id) = ids.last() {
                if self.get(id).is_some_and(|rpc| rpc.retry_at == at) {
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
