//! Activation: how the clauses of a new version come to bind a node, and its data folder.
//!
//! A node *accepts* those versions in its build that cover the clauses of its folder and of the version that it serves. Two
//! nodes link only if they accept a version in common, and each then binds itself to the least of those. It saves that
//! before it takes a packet, and tells its other peers before it sends them one. So whatever a version has written is
//! only ever in folders that have its clauses, and no build that lacks them can open those or link to their nodes.
//!
//! A node saves nothing until it has a link. So one that was told too early to serve a new version can be taken back.
//! Nor does it open a link that would bind its folder to a version which the cluster's guards keep out of service.

use std::io;
use std::sync::{Arc, Mutex};

use becalm_cluster::Clauses;
use xxhash_rust::xxh3::xxh3_64;

/// The versions that a build carries, the newest first.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Carried {
    pub versions: Arc<[CarriedVersion]>,
    pub served: usize,
}

#[derive(Debug, PartialEq, Eq)]
pub struct CarriedVersion {
    pub clauses: Clauses,
    /// What a folder of format 18 or 19 knows this version by.
    pub fingerprint: u64,
}

impl Carried {
    /// The clauses of the version that a folder without any was written by.
    pub fn with_fingerprint(&self, fingerprint: u64) -> Option<&Clauses> {
        // Versions that differ only in `retired` lines have one fingerprint, and the oldest has the fewest.
        self.versions.iter().rfind(|it| it.fingerprint == fingerprint).map(|it| &it.clauses)
    }

    pub fn served(&self) -> Option<&Clauses> {
        self.versions.get(self.served).map(|it| &it.clauses)
    }
}

pub fn digest(clauses: &Clauses) -> u64 {
    xxh3_64(&serde_json::to_vec(clauses).expect("plain data"))
}

/// Saves clauses in a node's data folder.
pub type Save = Box<dyn Fn(&Clauses) -> io::Result<()> + Send + Sync>;

#[derive(Default)]
pub struct Activation {
    state: Mutex<State>,
    save: Option<Save>,
}

#[derive(Default)]
struct State {
    /// Each has its digest. None covers one that comes after it, unless that covers it too.
    accepted: Vec<(u64, Clauses)>,
    /// The digest of what the folder has.
    saved: u64,
    /// Whether fewer are accepted than the peers have been told.
    has_news: bool,
}

impl Activation {
    /// `folder` gives the clauses that the node's data folder has, and the way to save others.
    pub fn new(carried: &Carried, folder: Option<(Clauses, Save)>) -> Activation {
        let (stored, save) = folder.unzip();
        let covered = |clauses: &Clauses| carried.versions.iter().filter(|it| clauses.covers(&it.clauses)).count();
        let is_accepted = |clauses: &&Clauses| stored.iter().chain(carried.served()).all(|it| clauses.covers(it));
        let oldest_first = carried.versions.iter().rev().map(|it| &it.clauses);
        let mut accepted = Vec::from_iter(oldest_first.filter(is_accepted).map(|it| (digest(it), it.clone())));
        accepted.sort_by_cached_key(|(_, clauses)| covered(clauses));
        let saved = stored.as_ref().map_or(0, digest);
        Activation { state: Mutex::new(State { accepted, saved, has_news: false }), save }
    }

    fn state(&self) -> std::sync::MutexGuard<'_, State> {
        self.state.lock().expect("no holder panics")
    }

    pub fn accepted(&self) -> Vec<u64> {
        self.state().accepted.iter().map(|(digest, _)| *digest).collect()
    }

    /// Whether to [agree](Self::agree) with this peer would change the data folder.
    pub fn would_save(&self, theirs: &[u64]) -> bool {
        let state = self.state();
        let least = state.accepted.iter().find(|(digest, _)| theirs.contains(digest));
        self.save.is_some() && least.is_some_and(|(digest, _)| *digest != state.saved)
    }

    /// Binds this node to the least version that a peer accepts too. It gives `false` if there is none.
    pub fn agree(&self, theirs: &[u64]) -> io::Result<bool> {
        let state = &mut *self.state();
        let Some((digest, clauses)) = state.accepted.iter().find(|(digest, _)| theirs.contains(digest)) else {
            return Ok(state.accepted.is_empty() && theirs.is_empty());
        };
        if state.saved != *digest {
            self.save.iter().try_for_each(|save| save(clauses))?;
            let (before, clauses) = (state.accepted.len(), clauses.clone());
            state.saved = *digest;
            state.accepted.retain(|(_, it)| it.covers(&clauses));
            state.has_news |= state.accepted.len() < before;
        }
        Ok(true)
    }

    /// What this node accepts, if its peers have yet to be told.
    pub fn take_news(&mut self) -> Option<Vec<u64>> {
        std::mem::take(&mut self.state.get_mut().expect("no holder panics").has_news).then(|| self.accepted())
    }
}

#[cfg(test)]
mod tests {
    use becalm_node::Bound;

    use super::*;

    /// Version `n` has `n + 1` states.
    fn clauses(version: usize) -> Clauses {
        let mut clauses = Clauses::default();
        (0..=version).for_each(|state| clauses.insert(&format!("state {state}"), "kind", Bound::Same, 1));
        clauses
    }

    /// A replica with a build of these versions, and the clauses that its folder has.
    fn replica(versions: &[usize], serves: usize, stored: usize) -> (Activation, Arc<Mutex<Clauses>>) {
        let served = versions.iter().position(|&it| it == serves).unwrap();
        let versions = versions.iter().map(|&it| CarriedVersion { clauses: clauses(it), fingerprint: 0 }).collect();
        let folder = Arc::new(Mutex::new(clauses(stored)));
        let written = folder.clone();
        let save: Save = Box::new(move |clauses| {
            written.lock().unwrap().clone_from(clauses);
            Ok(())
        });
        (Activation::new(&Carried { versions, served }, Some((clauses(stored), save))), folder)
    }

    fn link(one: &Activation, other: &Activation) -> bool {
        let hellos = [one.accepted(), other.accepted()];
        let verdicts = [one.agree(&hellos[1]).unwrap(), other.agree(&hellos[0]).unwrap()];
        assert_eq!(verdicts[0], verdicts[1]);
        verdicts[0]
    }

    #[test]
    fn a_new_build_that_serves_the_old_version_links_to_the_old_build_and_leaves_its_folder_alone() {
        let ((old, _), (new, folder)) = (replica(&[0], 0, 0), replica(&[1, 0], 0, 0));
        assert!(link(&old, &new));
        assert_eq!(*folder.lock().unwrap(), clauses(0));
    }

    #[test]
    fn a_node_that_serves_a_new_version_too_early_is_refused_and_saves_nothing() {
        let ((old, _), (hasty, folder)) = (replica(&[0], 0, 0), replica(&[1, 0], 1, 0));
        assert!(!link(&old, &hasty));
        assert_eq!(*folder.lock().unwrap(), clauses(0));
    }

    #[test]
    fn the_clauses_of_a_served_version_spread_from_link_to_link_and_then_keep_the_old_build_out() {
        let (first, _) = replica(&[1, 0], 1, 0);
        let ((mut second, _), (third, folder)) = (replica(&[1, 0], 0, 0), replica(&[2, 1, 0], 0, 0));
        assert!(link(&second, &third) && second.take_news().is_none() && link(&first, &second));
        assert!(third.agree(&second.take_news().unwrap()).unwrap());
        assert_eq!(*folder.lock().unwrap(), clauses(1));
        assert!(!link(&third, &replica(&[0], 0, 0).0));
    }

    #[test]
    fn a_folder_that_was_away_for_several_edits_joins_a_cluster_that_has_rolled_back() {
        let ((rolled_back, _), (returned, folder)) = (replica(&[5, 4], 4, 5), replica(&[5, 4], 4, 0));
        assert!(link(&rolled_back, &returned));
        assert_eq!(*folder.lock().unwrap(), clauses(5));
    }
}
