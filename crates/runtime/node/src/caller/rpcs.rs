//! The RPCs in flight, and when each of their sub-requests is next due.
//!
//! Nearly every RPC is over in a few milliseconds, long before it is due. So an RPC goes in the table entry that was
//! last freed, which is still in the CPU's cache, and those that are due at the same moment share one timer.

use super::rows::{QueuedRow, Row};
use super::sending::Sending;
use super::timers::Timers;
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
    entries: Vec<Entry>,
    free: Vec<usize>,
    pub serial: u64,
    /// The sub-requests that are due at each time. An entry is stale unless it matches its sub-request's `due`.
    timers: Timers,
}

enum Entry {
    Free,
    Rpc(Rpc),
    Row(Row),
    QueuedRow(QueuedRow),
}

impl Entry {
    fn rpc(&mut self) -> Option<&mut Rpc> {
        if let Entry::Rpc(rpc) = self { Some(rpc) } else { None }
    }
}

impl Rpcs {
    /// `serial` is random, so that replies to an earlier process match nothing.
    pub fn new(serial: u64) -> Rpcs {
        Rpcs { ids: Vec::new(), entries: Vec::new(), free: Vec::new(), serial, timers: Timers::default() }
    }

    /// The id that the next RPC will get.
    pub fn next_id(&self) -> RpcId {
        self.serial << INDEX_BITS | self.free.last().copied().unwrap_or(self.ids.len()) as u64
    }

    pub fn insert(&mut self, rpc: Rpc) -> RpcId {
        let (id, index) = self.allot();
        self.entries[index] = Entry::Rpc(rpc);
        id
    }

    /// The row is made where it will lie, since it is large.
    #[inline]
    pub fn insert_row(&mut self, row: impl FnOnce() -> Row) -> &mut Row {
        let (_, index) = self.allot();
        let entry = &mut self.entries[index];
        assert!(matches!(entry, Entry::Free), "only a free entry is allotted");
        *entry = Entry::Row(row());
        let Entry::Row(row) = entry else { unreachable!("it has just been put there") };
        row
    }

    pub fn insert_queued_row(&mut self, row: QueuedRow) {
        let (_, index) = self.allot();
        self.entries[index] = Entry::QueuedRow(row);
    }

    fn allot(&mut self) -> (RpcId, usize) {
        let id = self.spend_id();
        let index = self.free.pop().unwrap_or_else(|| {
            assert!(self.ids.len() < 1 << INDEX_BITS, "the budget of memory allows far fewer RPCs");
            self.ids.push(None);
            self.entries.push(Entry::Free);
            self.ids.len() - 1
        });
        self.ids[index] = Some(id);
        (id, index)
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

    /// This finds no row, and nor does any other method that does not name them.
    pub fn get(&mut self, id: RpcId) -> Option<&mut Rpc> {
        self.index(id).and_then(|index| self.entries[index].rpc())
    }

    pub fn peek(&self, id: RpcId) -> Option<&Rpc> {
        if let Entry::Rpc(rpc) = &self.entries[self.index(id)?] { Some(rpc) } else { None }
    }

    #[inline]
    pub fn row(&mut self, id: RpcId) -> Option<&mut Row> {
        let index = self.index(id)?;
        if let Entry::Row(row) = &mut self.entries[index] { Some(row) } else { None }
    }

    pub fn peek_row(&self, id: RpcId) -> Option<&Row> {
        if let Entry::Row(row) = &self.entries[self.index(id)?] { Some(row) } else { None }
    }

    pub fn is_queued_row(&self, id: RpcId) -> bool {
        self.index(id).is_some_and(|index| matches!(self.entries[index], Entry::QueuedRow(_)))
    }

    /// Both those that are queued and those that have been sent.
    pub fn rows(&self) -> Vec<RpcId> {
        self.ids.iter().flatten().copied().filter(|&id| self.peek_row(id).is_some() || self.is_queued_row(id)).collect()
    }

    /// Takes a row out, and keeps its id for the RPC that is then [put](Rpcs::put) in its place.
    #[inline]
    pub fn take_row(&mut self, id: RpcId) -> Option<Row> {
        let index = self.index(id).filter(|&index| matches!(self.entries[index], Entry::Row(_)))?;
        if let Entry::Row(row) = std::mem::replace(&mut self.entries[index], Entry::Free) { Some(row) } else { None }
    }

    /// The same for a queued row, which may also be followed by a [row that has been sent](Rpcs::put_row).
    #[inline]
    pub fn take_queued_row(&mut self, id: RpcId) -> Option<QueuedRow> {
        let index = self.index(id).filter(|&index| matches!(self.entries[index], Entry::QueuedRow(_)))?;
        let entry = std::mem::replace(&mut self.entries[index], Entry::Free);
        if let Entry::QueuedRow(row) = entry { Some(row) } else { None }
    }

    #[inline]
    pub fn put_row(&mut self, id: RpcId, row: Row) {
        let index = self.index(id).expect("its id has been kept");
        self.entries[index] = Entry::Row(row);
    }

    pub fn put(&mut self, id: RpcId, rpc: Rpc) {
        let index = self.index(id).expect("its id has been kept");
        self.entries[index] = Entry::Rpc(rpc);
    }

    /// That of a sub-request, or of a row.
    #[inline]
    fn sending(&mut self, id: CorrelationId) -> Option<&mut Sending> {
        let index = self.index(id.rpc)?;
        match &mut self.entries[index] {
            Entry::Rpc(rpc) => Some(&mut rpc.work.sub_requests.get_mut(id.sub_request as usize)?.sending),
            Entry::Row(row) => Some(&mut row.sending),
            Entry::Free | Entry::QueuedRow(_) => None,
        }
    }

    #[inline]
    pub fn prefetch(&self, id: RpcId) {
        self.index(id).into_iter().for_each(|index| prefetch(&self.entries[index]));
    }

    pub fn sub_request(&mut self, id: CorrelationId) -> Option<&mut SubRequest> {
        self.get(id.rpc)?.work.sub_requests.get_mut(id.sub_request as usize)
    }

    /// Removes an RPC, or a row.
    pub fn remove(&mut self, env: &mut Env, id: RpcId) {
        let index = self.index(id).expect("it is in flight");
        self.ids[index] = None;
        self.free.push(index);
        env.memory.update(Holder::Reads, self.entries[index].rpc().map_or(0, |rpc| rpc.buffered_bytes), 0);
        self.entries[index] = Entry::Free;
    }

    pub fn iter(&mut self) -> impl Iterator<Item = (RpcId, &mut Rpc)> {
        self.ids.iter().zip(&mut self.entries).filter_map(|(id, entry)| id.zip(entry.rpc()))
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
    #[inline]
    pub fn schedule(&mut self, id: CorrelationId, due: Time) {
        self.sending(id).expect("it is in flight").due = due;
        self.timers.add(due, id);
    }

    /// Takes the next sub-request that is due, if any. Stale timers before the first live one are dropped, so that
    /// [`Rpcs::next_timer`] wakes nobody in vain.
    pub fn take_due(&mut self, now: Time) -> Option<CorrelationId> {
        let mut timers = std::mem::take(&mut self.timers);
        let due = timers.take_due(now, |at, id| self.sending(id).is_some_and(|it| it.due == at));
        self.timers = timers;
        due
    }

    pub fn next_timer(&self) -> Time {
        self.timers.next()
    }

    pub fn len(&self) -> usize {
        self.ids.len() - self.free.len()
    }
}
