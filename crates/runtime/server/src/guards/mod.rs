//! Keeps a node's copy of the cluster's [guards](becalm_cluster::guards), and holds the node to them.
//!
//! Guards go ahead of the first packet on each link, and ahead of the next one after each change. The receiver saves them,
//! and restrains its node, before it takes that packet. So no node has any data without the guards that its writers knew.
//!
//! A node states its own terms only once it is *informed*, and expires nothing until then. So a blank disk or a new gateway
//! never makes a guard that the cluster has already, and a node that no peer accepts changes nothing.

use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Mutex, MutexGuard};
use std::time::Duration;

use anyhow::Result;
use becalm_cluster::guards::{Consents, Guards, Memory, Serving, Shortfall, Verdict};
use becalm_disk::migrate;
use becalm_node::{Micros, Node, NodeId, Restraints, SECOND, Status, Time, Version};
use xxhash_rust::xxh3::xxh3_64;

use crate::setup::NodeSetup;
use becalm_disk::Disk;

/// A node whose disk is full keeps to the guards all the same, and tries to save them this often.
const SAVE_AGAIN_AFTER: Micros = 5 * SECOND;

/// The default has no terms of its own, and suits a hub.
#[derive(Default)]
pub struct Keeper {
    serving: Serving,
    consents: Consents,
    /// The node's id, if it has no disk.
    gateway: Option<NodeId>,
    /// The versions that may have been rolled back, for all that a node without guards knows.
    maybe_later: Vec<Version>,
    /// Whether the node has yet to be told of a change.
    is_due: AtomicBool,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    memory: Memory,
    /// That of the guards, or 0 if there are none.
    digest: u64,
    /// Whether the peers have yet to be told of a change.
    has_news: bool,
    has_link: bool,
    is_informed: bool,
    save_at: Option<Time>,
    shortfalls: Vec<Shortfall>,
    objection: Option<String>,
    /// What the data does not show of earlier releases' rollbacks, in words for an operator.
    doubts: Vec<String>,
}

impl State {
    /// Returns whether `change` has changed anything.
    fn change(&mut self, change: impl FnOnce(&mut Memory)) -> bool {
        let before = self.memory.clone();
        change(&mut self.memory);
        if self.memory.guards != before.guards {
            (self.digest, self.has_news) = (xxh3_64(&self.encode()), true);
        }
        self.memory != before
    }

    fn encode(&self) -> Vec<u8> {
        serde_json::to_vec(&self.memory.guards).expect("plain data")
    }
}

impl Keeper {
    /// A replica has a `disk`, in a data folder.
    pub fn new(setup: &NodeSetup, disk: Option<(&Disk, &Path)>) -> Result<Keeper> {
        let (served, mut state) = (&setup.terms.versions[setup.served], State::default());
        let terms = served.with_settings(|name| setup.served_setting(name));
        if let Some((disk, folder)) = disk {
            let mut memory = disk.guards();
            if memory.guards.is_empty() {
                let within = setup.erased_within().map(|within| within.as_secs());
                memory.state(&migrate::read_lifetimes(folder, served, &terms, within)?, &Consents::default(), None);
            }
            state.change(|own| *own = memory);
        }
        state.has_link = setup.cluster.nodes.iter().filter(|node| !node.is_retired).count() == 1;
        let setting = |name: &str| setup.cluster.settings.get(name)?.read().ok();
        let has_replicas = setup.cluster.nodes.iter().any(|node| node.keeps_data());
        Ok(Keeper {
            serving: setup.terms.serving(setup.served, terms, setup.node().http.map(|_| &setting as _)),
            consents: Consents::given(setup.terms.consent.clone()),
            gateway: disk.is_none().then_some(setup.id),
            maybe_later: (setup.terms.versions.iter().map(|it| it.version))
                .filter(|_| has_replicas && setup.served > 0)
                .collect(),
            is_due: true.into(),
            state: state.into(),
        })
    }

    fn state(&self) -> MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn guards(&self) -> Guards {
        self.state().memory.guards.clone()
    }

    pub fn digest(&self) -> u64 {
        self.state().digest
    }

    /// Whether the guards keep the node's newest version out of service, and a peer with this `digest` has no others to tell.
    /// A replica that has been away may lack those that let the version in.
    pub fn refuses_the_build_beside(&self, digest: u64) -> bool {
        let state = self.state();
        [0, state.digest].contains(&digest)
            && !self.serving.is_of_an_earlier_version()
            && self.serving.verdict(&state.memory.guards, &self.consents).objection.is_some()
    }

    /// Notes a new link, and gives the guards to send on it, unless the peer's `digest` shows that it has them.
    pub fn greet(&self, digest: u64) -> Option<Vec<u8>> {
        let mut state = self.state();
        state.has_link = true;
        (digest != state.digest).then(|| state.encode())
    }

    /// Gives the guards, if they have changed since the peers were told.
    pub fn take_news(&self) -> Option<Vec<u8>> {
        let mut state = self.state();
        std::mem::take(&mut state.has_news).then(|| state.encode())
    }

    pub fn learn(&self, guards: &Guards) {
        if self.state().change(|memory| memory.guards.join(guards)) {
            self.is_due.store(true, Relaxed);
        }
    }

    /// Is called once in each iteration. A replica that is ready has heard from its shard. Only such replicas make the first
    /// guards, so a gateway that has any has had them from one.
    pub fn advance(&self, now: Time, node: &mut Node, disk: Option<&Disk>) {
        let mut state = self.state();
        let has_heard = || if disk.is_some() { node.is_ready(now) } else { !state.memory.guards.is_empty() };
        let is_newly_informed = !state.is_informed && state.has_link && has_heard();
        state.is_informed |= is_newly_informed;
        if is_newly_informed || state.save_at.is_some_and(|time| now >= time) {
            self.is_due.store(true, Relaxed);
        }
        drop(state);
        self.enforce(now, node, disk);
    }

    /// Acts on any change. It is called before each packet.
    #[inline]
    pub fn enforce(&self, now: Time, node: &mut Node, disk: Option<&Disk>) {
        if self.is_due.load(Relaxed) {
            self.is_due.store(false, Relaxed);
            self.save_and_restrain(now, node, disk);
        }
    }

    #[cold]
    fn save_and_restrain(&self, now: Time, node: &mut Node, disk: Option<&Disk>) {
        let state = &mut *self.state();
        if state.is_informed {
            state.change(|memory| self.serving.state(memory, &self.consents, self.gateway));
        }
        let error = disk.and_then(|disk| disk.save_guards(&state.memory).err());
        if let (Some(error), None) = (&error, state.save_at) {
            tracing::warn!(%error, "cannot save the cluster's guards in the data folder yet");
        }
        state.save_at = error.map(|_| now + SAVE_AGAIN_AFTER);

        let Verdict { shortfalls, objection, closed_requests, mut later, unordered, may_lack_a_rollback } =
            self.serving.verdict(&state.memory.guards, &self.consents);
        if let Some(objection) = objection.as_ref().filter(|_| objection != state.objection) {
            tracing::error!("this build cannot go out: {objection}");
        }
        for line in Shortfall::lines(shortfalls.iter().filter(|it| !state.shortfalls.contains(it))) {
            tracing::warn!("keeps to what the cluster has promised: {line}");
        }
        let doubts = unordered.iter().map(describe_unordered).chain(may_lack_a_rollback.then(|| UNTRACED.into()));
        let doubts = Vec::from_iter(doubts.filter(|_| state.is_informed));
        for line in doubts.iter().filter(|it| !state.doubts.contains(it)) {
            tracing::warn!("{line}");
        }
        later.extend(self.maybe_later.iter().filter(|_| state.memory.guards.is_empty()));
        let restraints = Restraints {
            durations: state.memory.guards.durations().collect(),
            keeps_everything: !state.is_informed,
            closed_requests,
            later_versions: later,
        };
        node.restrain(now, restraints);
        if let Some((disk, within)) = disk.zip(node.erased_within()) {
            disk.purge_within(Duration::from_micros(within));
        }
        (state.shortfalls, state.objection, state.doubts) = (shortfalls, objection, doubts);
    }

    /// A rollback may go back to a shorter lifetime, so that is no fault.
    pub fn report(&self, status: &mut Status) {
        let state = self.state();
        let is_expected = |it: &&Shortfall| self.serving.is_of_an_earlier_version() && it.term.is_a_duration();
        let (expected, others): (Vec<_>, Vec<_>) = state.shortfalls.iter().partition(is_expected);
        (status.kept_durations, status.shortfalls) = (Shortfall::lines(expected), Shortfall::lines(others));
        status.unjudged_build = state.objection.clone();
        status.unordered_versions = state.doubts.clone();
    }
}

const UNTRACED: &str = "the data is from a release that left no trace of a rollback, so a repeat of an edit that was rolled back, and \
                        that the build lacks, would take effect twice. Build again with `--carry` for each such edit, and say that \
                        none is missing with `--no-old-data`";

fn describe_unordered(version: &Version) -> String {
    format!(
        "version {version:016x} may have been rolled back, so requests that only it understands get 503. If it was, build again with \
         `--rolled-back {version:016x}`. If the served version replaced it, build again with `--replaced {version:016x}`"
    )
}
