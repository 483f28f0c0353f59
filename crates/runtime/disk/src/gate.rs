//! One gate around every change of the store's manifest.
//!
//! A change can fail after its manifest has come into force on the disk. The library then does not know of that manifest,
//! and its next change writes over it. So the gate is held until a failure has been judged, and is then shut for good
//! unless another change is safe.

use std::io;
use std::panic::{AssertUnwindSafe, catch_unwind, resume_unwind};
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Condvar, Mutex, MutexGuard};
use std::thread::{self, ThreadId};

use lsm_tree::compaction::filter::{CompactionFilter, Context, Factory, ItemAccessor, Verdict};

use super::throttle::Throttle;

#[derive(Default)]
pub struct Gate {
    state: Mutex<State>,
    left: Condvar,
}

#[derive(Default)]
struct State {
    holder: Option<ThreadId>,
    is_shut: bool,
}

impl Gate {
    /// Waits for the gate, and holds it until [`Gate::leave`]. Fails if it is shut.
    pub fn enter(&self) -> io::Result<()> {
        let mut state = self.left.wait_while(self.state(), |state| state.holder.is_some()).expect("no holder panics");
        state.check_open()?;
        state.holder = Some(thread::current().id());
        Ok(())
    }

    /// Does nothing unless this thread holds the gate.
    pub fn leave(&self) {
        self.state().holder.take_if(|holder| *holder == thread::current().id());
        self.left.notify_all();
    }

    pub fn is_held(&self) -> bool {
        self.state().holder == Some(thread::current().id())
    }

    pub fn shut(&self) {
        self.state().is_shut = true;
    }

    pub fn check_open(&self) -> io::Result<()> {
        self.state().check_open()
    }

    /// Runs a compaction whose filter is a [`Merge`]. One that only moves tables has no filter, and holds the gate
    /// throughout.
    pub fn compact(&self, compact: impl FnOnce() -> lsm_tree::Result<()>) -> lsm_tree::Result<()> {
        self.enter()?;
        catch_unwind(AssertUnwindSafe(compact)).unwrap_or_else(|panic| match panic.downcast::<io::Error>() {
            Ok(refusal) => Err((*refusal).into()),
            Err(panic) => resume_unwind(panic),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }
}

impl State {
    fn check_open(&self) -> io::Result<()> {
        if self.is_shut { Err(io::Error::other("an earlier change to the store failed")) } else { Ok(()) }
    }
}

/// A compaction filter that keeps every entry. It throttles the merge, and lets checkpoints through the gate meanwhile.
#[derive(Clone)]
pub struct Merge {
    pub gate: Arc<Gate>,
    pub throttle: Throttle,
    /// In bytes a second.
    pub rate: Arc<AtomicU64>,
    pub conditions: Arc<Conditions>,
}

/// A merge of all tables can be done without, so it fails as on a full disk once space is low, before the log finds none.
#[derive(Default)]
pub struct Conditions {
    pub is_compacting_all: AtomicBool,
    pub is_low_on_space: AtomicBool,
}

impl Factory for Merge {
    fn name(&self) -> &str {
        "merge"
    }

    fn make_filter(&self, _: &Context) -> Box<dyn CompactionFilter> {
        self.gate.leave();
        Box::new(self.clone())
    }
}

impl CompactionFilter for Merge {
    fn filter_item(&mut self, item: ItemAccessor, _: &Context) -> lsm_tree::Result<Verdict> {
        if self.conditions.is_compacting_all.load(Relaxed) && self.conditions.is_low_on_space.load(Relaxed) {
            return Err(io::Error::from(io::ErrorKind::StorageFull).into());
        }
        self.throttle.spend(item.key().len() + item.value()?.len(), || self.rate.load(Relaxed));
        Ok(Verdict::Keep)
    }

    /// The library offers no way to stop a compaction from here, so this unwinds to [`Gate::compact`]. The library holds
    /// no lock at this point, and behind a shut gate it is never asked to change anything again.
    fn finish(self: Box<Self>) {
        if let Err(refusal) = self.gate.enter() {
            resume_unwind(Box::new(refusal));
        }
    }
}
