//! Remembers what each live request has read, and watches those keys as a wait for a threshold does.
//!
//! No answer depends on any of this. A live request's replies come from ordinary requests, and a watch only hastens the next.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::rc::Rc;

use super::Gateway;
use super::code::{Code, Scratch};
use crate::caller::{Caller, Owner, RpcId, Work};
use crate::env::Env;
use crate::{LastRead, Next, Op, Outcome, Request, RequestId};

/// What a watch of one key takes, beside the key.
const BYTES_OF_A_WATCH: usize = 384;
/// A request's reads are watched only as far as they fit in this, which is some 16 short keys.
const MOST_WATCHED_BYTES: usize = 7 << 10;

#[derive(Default)]
pub struct LiveRequests {
    all: BTreeMap<RequestId, Live>,
    pub woken: Vec<RequestId>,
}

#[derive(Default)]
struct Live {
    reads: Rc<RefCell<Reads>>,
    watches: Vec<RpcId>,
    /// The digests of all that the run before saw.
    digests: Vec<u64>,
    was_woken: bool,
    /// How many times in a row it was woken, and then saw the same. A replica that lags wakes it at once, so it must slow down.
    false_alarms: u32,
}

#[derive(Default)]
struct Reads {
    watchable: Vec<LastRead>,
    bytes: usize,
    has_others: bool,
}

/// A live request's code, whose reads are noted as it runs.
pub struct Recorded {
    pub code: Code,
    reads: Rc<RefCell<Reads>>,
    /// The read whose outcome comes next.
    reading: Option<LastRead>,
}

impl Gateway {
    pub fn is_live(&self, request: &Request) -> bool {
        (self.served.is_live)(request)
    }
}

impl LiveRequests {
    /// Comes before each run of the request.
    pub fn begin(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId) {
        let live = self.all.entry(id).or_default();
        live.watches.drain(..).for_each(|rpc| caller.cancel(env, rpc));
        live.reads.take();
    }

    #[cold]
    pub(super) fn record(&self, id: RequestId, code: Code) -> Code {
        let Some(live) = self.all.get(&id) else { return code };
        Code::Recorded(Box::new(Recorded { code, reads: live.reads.clone(), reading: None }))
    }

    /// Returns whether every read of the last run is watched.
    pub fn watch(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId) -> bool {
        let Some(live) = self.all.get_mut(&id) else { return false };
        let Reads { watchable, has_others, .. } = live.reads.take();
        let digests = Vec::from_iter(watchable.iter().flat_map(|read| &read.seen).map(|seen| seen.digest));
        let was_false_alarm = std::mem::take(&mut live.was_woken) && digests == live.digests;
        (live.false_alarms, live.digests) =
            (if was_false_alarm { live.false_alarms.saturating_add(1) } else { 0 }, digests);
        for read in watchable.into_iter().filter(|read| !read.seen.is_empty()) {
            let work = Work::watch(env, &LastRead { repeats: live.false_alarms, ..read });
            live.watches.push(caller.begin(env, Owner::Live(id), work));
        }
        !has_others
    }

    /// Takes the end of a watch.
    pub fn wake(&mut self, id: RequestId, rpc: RpcId) {
        let Some(live) = self.all.get_mut(&id) else { return };
        live.watches.retain(|&other| other != rpc);
        if !std::mem::replace(&mut live.was_woken, true) {
            self.woken.push(id);
        }
    }

    pub fn end(&mut self, env: &mut Env, caller: &mut Caller, id: RequestId) {
        self.all.remove(&id).into_iter().flat_map(|live| live.watches).for_each(|rpc| caller.cancel(env, rpc));
    }
}

impl Recorded {
    pub fn resume(&mut self, outcome: Option<Outcome>, scratch: &mut Scratch) -> Next {
        let mut reads = self.reads.borrow_mut();
        if let Some((mut read, outcome)) = self.reading.take().zip(outcome.as_ref()) {
            read.note(outcome);
            reads.watchable.push(read);
        }
        let next = self.code.resume(outcome, scratch);
        match &next {
            Next::Perform(_, op @ Op::Read { keys, .. }) => {
                reads.bytes += keys.iter().map(|key| BYTES_OF_A_WATCH + key.len()).sum::<usize>();
                match reads.bytes <= MOST_WATCHED_BYTES {
                    true => self.reading.insert(LastRead::default()).go_on_to(op),
                    false => reads.has_others = true,
                }
            }
            Next::Perform(_, Op::LeaderRead { .. }) => reads.has_others = true,
            _ => {}
        }
        next
    }
}
