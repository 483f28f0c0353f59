//! One run of the real disk code, from its start to its end, with a stand-in for the node and a record of every step.

use std::collections::{HashMap, VecDeque};
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};
use std::sync::atomic::Ordering::Relaxed;
use std::sync::mpsc::{self, Receiver};
use std::sync::{Arc, Mutex, MutexGuard};
use std::time::{Duration, Instant};

use becalm_node::{Input, Recovered, Store};

use super::super::errors::is_full;
use super::super::tests::{options, scratch};
use super::super::{Disk, DiskEvent, Options};
use super::contract::Contract;
use super::kernel::{Kernel, Kind, Mount, TRAPPED};
use super::trap::{Call, Trap};
use super::volume::Volume;
use crate::mailbox::{Mailbox, Report};
use becalm_net::os::Ending;

/// The limit on any wait. It exists only so that a hang is reported.
pub const TIMEOUT: Duration = Duration::from_secs(30);

/// A point at which the process could be killed, or the power cut.
#[derive(Clone)]
pub struct CrashPoint {
    pub volume: Volume,
    pub contract: Contract,
    /// How it came to this, for the message of a failure.
    pub story: String,
}

/// Threads are counted apart, so that a number means the same call however they interleave.
#[derive(Clone, Debug)]
pub struct Site {
    pub thread: String,
    pub nth: usize,
    pub kind: Kind,
    pub path: PathBuf,
}

#[derive(Clone, Debug)]
pub enum Fault {
    /// The system call at this site fails with this error.
    Once(Site, i32),
    /// This many system calls find the disk full, from the one at this site onwards.
    Full(Site, usize),
    /// Every read of this file fails.
    Unreadable(PathBuf),
}

#[derive(Clone)]
pub struct Scenario {
    pub name: &'static str,
    pub run: u64,
    pub mount: Mount,
    pub fault: Option<Fault>,
    pub scrubs: bool,
}

pub struct Run {
    /// One crash point before each call that changes the volume, and one at the end.
    pub crash_points: Vec<CrashPoint>,
    pub sites: Vec<Site>,
    /// The index of the first crash point after the fault struck.
    pub struck: Option<usize>,
    /// How the disk ended the process. `None` if the node ran until it had done its work, or until a write failed.
    pub ending: Option<Ending>,
    pub has_failed: bool,
}

pub struct World {
    pub kernel: Kernel,
    pub contract: Contract,
    pub fault: Option<Fault>,
    /// While this is set and no fault has struck, a read in the middle of a compaction is left unanswered, in `held`.
    pub holds_compaction: bool,
    pub held: Option<Call>,
    run: Run,
    story: String,
    reports: Receiver<Report>,
    unheard: VecDeque<DiskEvent>,
    /// By thread: its name, and how many calls it has made.
    threads: HashMap<u32, (String, usize)>,
}

/// What a test does with the disk.
pub struct Node<'a> {
    pub disk: Disk,
    pub store: Box<dyn Store>,
    pub root: &'a Path,
    pub is_low: bool,
    pub is_unreadable: bool,
    has_failed: bool,
    run: u64,
    world: &'a Mutex<World>,
}

impl Scenario {
    /// Starts on what was there at a crash point, checks what is recovered, and does `work`.
    pub fn live(&self, from: &CrashPoint, work: impl FnOnce(&mut Node) + Send) -> Run {
        let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
        let (root, (mailbox, reports)) =
            (folder.path().canonicalize().unwrap(), Mailbox::new(poll.registry()).unwrap());
        let story = format!("{}\nlife {} on {:?}, with {:?}", from.story, self.run, self.mount, self.fault);
        let world = Mutex::new(World {
            kernel: Kernel::new(from.volume.clone(), &root, self.mount),
            contract: from.contract.clone(),
            fault: self.fault.clone(),
            holds_compaction: false,
            held: None,
            run: Run { crash_points: Vec::new(), sites: Vec::new(), struck: None, ending: None, has_failed: false },
            story: story.clone(),
            reports,
            unheard: VecDeque::new(),
            threads: HashMap::new(),
        });
        let (sender, trap) = mpsc::channel();
        let outcome = std::thread::scope(|scope| {
            let node = std::thread::Builder::new().name("node".into()).spawn_scoped(scope, || {
                sender.send(Trap::set(TRAPPED)).unwrap();
                // This thread owns the sender, so a panic in setting the trap ends the wait for it.
                drop(sender);
                let outcome = catch_unwind(AssertUnwindSafe(|| self.run(&root, &mailbox, &world, work)));
                // Any trapped call then lets a compaction that is still held go on.
                lock(&world).holds_compaction = false;
                _ = Path::new("/").exists();
                outcome
            });
            let trap = trap.recv().expect("the trap is set");
            while let Some(call) = trap.next() {
                let mut world = lock(&world);
                for mut call in world.due(call) {
                    let result = world.answer(&mut call);
                    trap.answer(&call, result);
                }
            }
            node.unwrap().join().and_then(|outcome| outcome)
        });
        let mut world = world.into_inner().unwrap_or_else(|poisoned| poisoned.into_inner());
        let ending = outcome.err().map(|panic| *panic.downcast().unwrap_or_else(|_| panic!("that was in:{story}")));
        world.kernel.assert_mirrored();
        world.record_crash_point("at its end");
        Run { ending, ..world.run }
    }

    fn run(&self, root: &Path, mailbox: &Mailbox, world: &Mutex<World>, work: impl FnOnce(&mut Node)) {
        let scrub_every = if self.scrubs { Duration::from_micros(100) } else { TIMEOUT };
        let mut options = Options { scrub_every, ..options(root) };
        options.identity.node = self.name.into();
        // The lock must not be held across a call that is trapped.
        let has_started = lock(world).contract.has_started;
        let (disk, mut recovered) = start(&options, mailbox, has_started).unwrap_or_else(|error| {
            assert!(self.fault.is_some(), "{error:#}");
            (options.end)(Ending::Fail)
        });
        if self.mount == Mount::Joint {
            disk.write_jointly();
        }
        let before = lock(world).contract.clone();
        let after = before.after(&mut recovered, root.join("data/damaged").exists());
        lock(world).contract = after;
        let (store, run) = (recovered.store, self.run);
        let mut node = Node { disk, store, root, is_low: false, is_unreadable: false, has_failed: false, run, world };
        node.read();
        work(&mut node);
    }
}

impl CrashPoint {
    pub fn first() -> CrashPoint {
        CrashPoint { volume: Volume::new(), contract: Contract::new(), story: String::new() }
    }

    /// Starts on it, and checks what is recovered. Nothing is trapped, which is much the quicker.
    pub fn check(&self) {
        let (folder, poll) = (scratch(), mio::Poll::new().unwrap());
        self.volume.write_out(folder.path());
        let check = || {
            let options = Options { look_every: TIMEOUT, end: |it| panic!("{it:?}"), ..options(folder.path()) };
            let mailbox = Mailbox::new(poll.registry()).unwrap().0;
            let has_leftovers = || folder.path().join("data/leftovers").exists();
            let may_have_leftovers = has_leftovers() || !self.contract.is_vouched_for();
            let (disk, mut recovered) = start(&options, &mailbox, self.contract.has_started).unwrap();
            assert!(may_have_leftovers || !has_leftovers(), "what a crash left was kept for the operator");
            let after = self.contract.after(&mut recovered, folder.path().join("data/damaged").exists());
            after.check_store(&*recovered.store);
            // A compaction may be in flight, and must not write into a folder that is being deleted.
            let shared = Arc::downgrade(&disk.shared);
            drop((disk, recovered));
            while shared.strong_count() > 0 {
                std::thread::sleep(Duration::from_micros(200));
            }
        };
        assert!(catch_unwind(AssertUnwindSafe(check)).is_ok(), "that was after:{}", self.story);
    }
}

/// Starts the disk. Until a start has succeeded, it first prepares what is missing, as an operator would.
pub fn start(options: &Options, mailbox: &Mailbox, has_started: bool) -> anyhow::Result<(Disk, Recovered)> {
    while !has_started && let Err(error) = options.storage.prepare() {
        anyhow::ensure!(is_full(&error), error);
    }
    Disk::start(options, mailbox)
}

impl Run {
    pub fn last(&self) -> &CrashPoint {
        self.crash_points.last().unwrap()
    }

    pub fn has(&self, thread: &str, kind: Kind, folder: &str) -> bool {
        self.sites.iter().any(|site| site.thread == thread && site.kind == kind && site.path.starts_with(folder))
    }
}

impl World {
    /// How many crash points and how many sites have been recorded.
    pub fn progress(&self) -> (usize, usize) {
        (self.run.crash_points.len(), self.run.sites.len())
    }

    /// The calls to answer now that `call` has come.
    fn due(&mut self, call: Call) -> Vec<Call> {
        if !self.holds_compaction || self.run.struck.is_some() {
            return self.held.take().into_iter().chain([call]).collect();
        }
        let is_compaction = self.threads.get(&call.thread).is_some_and(|(name, _)| name == "compact");
        let is_merging = self.run.has("compact", Kind::Write, "data/store/tables");
        if is_compaction && is_merging && call.number == libc::SYS_read {
            self.held = Some(call);
            return Vec::new();
        }
        vec![call]
    }

    fn answer(&mut self, call: &mut Call) -> Option<i64> {
        let step = self.kernel.step(call)?;
        if matches!(step.kind, Kind::Write | Kind::Delete | Kind::Sync) {
            self.record_crash_point(&format!("before {:?} of {}", step.kind, step.path.display()));
        }
        let name = || std::fs::read_to_string(format!("/proc/self/task/{}/comm", call.thread)).unwrap().trim().into();
        let (thread, calls) = self.threads.entry(call.thread).or_insert_with(|| (name(), 0));
        // The watcher of the free space runs by the clock.
        if step.kind == Kind::Other || thread == "space" {
            return Some(self.kernel.perform(call, &step));
        }
        *calls += 1;
        let here = Site { thread: thread.clone(), nth: *calls, kind: step.kind, path: step.path.clone() };
        let is_due = |site: &Site| site.thread == here.thread && site.nth <= here.nth && site.kind == here.kind;
        let is_first = self.run.struck.is_none();
        let error = match &mut self.fault {
            Some(Fault::Once(site, error)) if is_first && is_due(site) => Some(*error),
            Some(Fault::Full(site, left @ 1..)) if is_due(site) || !is_first && step.kind == Kind::Write => {
                *left -= 1;
                Some(libc::ENOSPC)
            }
            Some(Fault::Unreadable(path)) if step.kind == Kind::Read && step.path == *path => Some(libc::EIO),
            _ => None,
        };
        self.run.sites.push(here);
        let Some(error) = error else { return Some(self.kernel.perform(call, &step)) };
        self.run.struck.get_or_insert(self.run.crash_points.len());
        Some(self.kernel.fail(call, &step, error, is_first && matches!(self.fault, Some(Fault::Full(..)))))
    }

    fn record_crash_point(&mut self, when: &str) {
        self.listen();
        let (volume, contract) = (self.kernel.volume.clone(), self.contract.clone());
        let story = format!("{}, stopped at step {}, {when}", self.story, self.run.crash_points.len());
        self.run.crash_points.push(CrashPoint { volume, contract, story });
    }

    /// This runs before a thread's next call is made, so a promise that comes one step early is seen to.
    fn listen(&mut self) {
        while let Ok(Report::Disk(event)) = self.reports.try_recv() {
            self.contract.handle_event(&event);
            self.run.has_failed |= event == DiskEvent::Failed;
            self.unheard.push_back(event);
        }
    }
}

impl<'a> Node<'a> {
    /// Each round logs while it writes a checkpoint, lets compaction finish, and reads everything.
    pub fn work(&mut self, rounds: usize) {
        for _ in 0..rounds {
            self.commit(1);
            self.checkpoint();
            self.commit(2);
            self.quiesce();
            self.read();
        }
    }

    pub fn append(&mut self) {
        let (anchor, batch) = self.world().contract.append(self.run);
        self.disk.append(vec![(anchor, batch)]);
    }

    pub fn commit(&mut self, batches: usize) {
        (0..batches).for_each(|_| self.append());
        self.wait(|node| node.world().contract.is_synced());
    }

    pub fn checkpoint(&mut self) {
        self.wait(|node| node.world().contract.is_checkpointed());
        if !self.has_failed {
            let checkpoint = self.world().contract.checkpoint();
            self.disk.checkpoint(checkpoint);
        }
    }

    pub fn quiesce(&mut self) {
        self.wait(|node| {
            let (is_checkpointed, metrics) = (node.world().contract.is_checkpointed(), &node.disk.shared.metrics);
            is_checkpointed && metrics.compaction_rounds.load(Relaxed) > metrics.checkpoints.load(Relaxed)
        });
    }

    pub fn read(&self) {
        let contract = self.world().contract.clone();
        if contract.is_checkpointed() {
            contract.check_store(&*self.store);
        }
    }

    /// Handles the disk's events until `done`, or until a write has failed.
    pub fn wait(&mut self, done: impl Fn(&Self) -> bool) {
        let began = Instant::now();
        loop {
            let is_done = done(self);
            while let Some(event) = self.next_event() {
                let said = format!("{event:?}");
                match self.disk.handle_event(event) {
                    Input::Synced(position) => assert_eq!(said, format!("Synced({position})")),
                    Input::Checkpointed => assert!(said.starts_with("Checkpointed")),
                    Input::DiskSpace { low } => self.is_low = low,
                    Input::DiskUnreadable(is_unreadable) => self.is_unreadable = is_unreadable,
                    Input::DiskFailed => self.has_failed = true,
                    _ => panic!("no input of a disk's"),
                }
            }
            if is_done || self.has_failed {
                return;
            }
            assert!(began.elapsed() < TIMEOUT, "the disk hangs");
            std::thread::sleep(Duration::from_micros(200));
        }
    }

    pub fn world(&self) -> MutexGuard<'a, World> {
        lock(self.world)
    }

    fn next_event(&self) -> Option<DiskEvent> {
        let mut world = self.world();
        world.listen();
        world.unheard.pop_front()
    }
}

/// A failed check must not also stop the thread that answers calls.
fn lock(world: &Mutex<World>) -> MutexGuard<'_, World> {
    world.lock().unwrap_or_else(|poisoned| poisoned.into_inner())
}
