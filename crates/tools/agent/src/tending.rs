//! Makes one machine match the map: which nodes have data there, and what they have been told.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;
use becalm_cluster::{Cluster, Generation, Map, Node, Order, Standing, Storage};
use becalm_node::{NodeId, RecutState};
use becalm_operate::admin::Admin;
use becalm_operate::machine::is_running;

use crate::heirs::Estate;
use crate::messages::{Job, Report, Request, Stamp};
use crate::{Agent, NODE_TIMEOUT, State, folders, with_each};

/// The time between two tendings while something is changing, and otherwise. A new map cuts either short.
pub const BUSY_PAUSE: Duration = Duration::from_millis(100);
pub const IDLE_PAUSE: Duration = Duration::from_secs(1);
const BUSY_AT_FIRST: Duration = Duration::from_secs(10);

impl Agent {
    pub(crate) fn tend_for_ever(self: &Arc<Self>) {
        let (mut seen, began) = (0, Instant::now());
        loop {
            let (cluster, mut pause) = (self.cluster(), IDLE_PAUSE);
            if let Some(map) = &cluster.map {
                let error = self.tend(&cluster, map).err().map(|error| format!("{error:#}"));
                let last_error = std::mem::replace(&mut self.state().failure, error.clone());
                error.iter().filter(|_| error != last_error).for_each(|error| self.log(error));
                if map.recut.as_ref().is_some_and(|open| !open.is_closing) {
                    // A copy needs no tending, and each asks all nodes of a machine that may be short of time.
                    pause = IDLE_PAUSE / 2;
                } else if map.is_changing() {
                    pause = BUSY_PAUSE;
                }
            } else if !self.setup.hosts_all
                && let Ok(admin) = Admin::new(&cluster, NODE_TIMEOUT)
            {
                // The cluster's first change may be to give this machine up, and its folders must then name their histories.
                with_each(&self.living_here(&cluster), |id| self.standing_of(&admin, &cluster.nodes[id as usize]));
                // The agents of a new cluster start within moments of each other.
                if !self.make_sure_of_no_first_vote(&cluster) && began.elapsed() < BUSY_AT_FIRST {
                    pause = BUSY_PAUSE;
                }
            }
            self.await_change(&mut seen, pause);
        }
    }

    /// Notes that the ledger has forgotten no vote for the first map, if no agent has cast one. Returns whether that is known.
    fn make_sure_of_no_first_vote(&self, cluster: &Cluster) -> bool {
        if !self.state().ledger.has_every_first_vote() {
            let reports = self.agents.ask_all::<Report>(cluster.machines.clone(), &Request::Report(Stamp::default()));
            if reports.filter(|(_, it)| it.as_ref().is_ok_and(|it| it.has_never_voted)).count()
                == cluster.machines.len()
            {
                // If the disk is full, the next tending tries again.
                _ = self.state().ledger.record(|entries| entries.complete_as = Some(entries.id.clone()));
            }
        }
        self.state().ledger.has_every_first_vote()
    }

    fn tend(self: &Arc<Self>, cluster: &Cluster, map: &Map) -> Result<()> {
        // The nodes must hear of the map even if a folder cannot be written.
        let furnished = self.furnish(cluster, map).and(self.tend_moves(map));
        self.tend_heirs(cluster, map);
        let admin = self.admin(cluster)?;
        let mut stopped = self.state().stopped.clone();
        // A volume may have been mounted or prepared since.
        stopped.retain(|&id| !folders::has_any(&self.storage(&cluster.nodes[id as usize])));
        let here = cluster.nodes.iter().zip(0..).filter(|(node, id)| self.hosts(node) && !stopped.contains(id));
        let ids = Vec::from_iter(here.map(|(_, id)| id));
        let standings =
            with_each(&ids, |id| Some((id, self.instruct(&admin, map, id, &cluster.nodes[id as usize]).ok()?)));
        let standings = BTreeMap::from_iter(standings.into_iter().flatten());
        stopped.extend(ids.into_iter().filter(|id| {
            let node = &cluster.nodes[*id as usize];
            node.is_retired
                && !standings.contains_key(id)
                && !folders::has_any(&self.storage(node))
                && !is_running(&self.setup.dir, &node.name)
        }));
        self.state().stopped = stopped;
        let version = self.map().map_or(map.version, |latest| latest.version);
        if standings.values().any(|standing| standing.map.0 + u64::from(standing.has_seen_a_later_map) > version) {
            self.agents.latest(cluster).iter().try_for_each(|map| self.learn(&mut self.state(), map))?;
        }
        let copies = self.sort_out_staging(cluster, map);
        self.tend_leftovers(cluster, map, &standings, copies.as_ref().cloned().unwrap_or_default());
        furnished.and(copies.map(drop))
    }

    pub(crate) fn storage(&self, node: &Node) -> Storage {
        Storage::under(&self.setup.dir, &node.name)
    }

    pub(crate) fn living_here(&self, cluster: &Cluster) -> Vec<NodeId> {
        cluster.living().filter(|(node, _)| self.hosts(node)).map(|it| it.1).collect()
    }

    /// Whether a node should be running on this machine.
    pub(crate) fn wants(&self, state: &State, id: NodeId) -> bool {
        let (nodes, map) = (&state.cluster.nodes, state.cluster.map.as_deref());
        let has_anchor = |id: NodeId| self.storage(&nodes[id as usize]).anchor.exists();
        match &nodes[id as usize] {
            node if !self.hosts(node) => false,
            // It would listen at the address that the machine used to have.
            node if !self.setup.hosts_all && state.cluster.machine_of(node).address != self.setup.machine.address => {
                false
            }
            // Its heirs need its last words.
            node if node.is_retired => node.has_disk() && has_anchor(id),
            node if !node.has_disk() => true,
            _ if state.departures.values().any(|departure| departure.node == id && departure.has_stopped()) => false,
            node if node.generation.is_of_the_file() => true,
            node => {
                let estate = map.and_then(|map| Estate::of_heir(map, id));
                state.ledger.has_furnished(id, node)
                    && !folders::staged(&self.setup.dir, node).anchor.exists()
                    && !estate.is_some_and(|estate| estate.sources.into_iter().any(has_anchor))
            }
        }
    }

    /// Gives each replica that the map has placed here its data, and takes the anchor from each that must not run again.
    pub(crate) fn furnish(&self, cluster: &Cluster, map: &Map) -> Result<()> {
        let (dir, mut state) = (&self.setup.dir, self.state());
        if state.cluster.map.as_deref() != Some(map) {
            return Ok(());
        }
        state.ledger.record(|entries| _ = entries.first_seen.get_or_insert(map.generation))?;
        let node = |id: NodeId| &cluster.nodes[id as usize];
        let replicas = Vec::from_iter(self.living_here(cluster).into_iter().filter(|&id| node(id).has_disk()));
        let (mut awaited, mut has_changed, mut missing) = (BTreeSet::new(), false, Ok(()));
        for &id in &replicas {
            // What a replica left here earlier may be in the middle of its deletion.
            if state.ledger.has_furnished(id, node(id)) || state.being_deleted == Some(id) {
                continue;
            }
            let estate = Estate::of_heir(map, id).filter(|_| node(id).generation == Generation::OF_AN_HEIR);
            match estate {
                Some(estate) if state.jobs.contains_key(&estate.job()) || self.can_inherit(cluster, &estate) => {
                    awaited.extend(estate.sources);
                    continue;
                }
                // A source is missing, and may be on a volume that is not mounted. Only `becalm prepare` says that it is lost.
                Some(estate) if self.storage(node(id)).check().is_err() => {
                    awaited.extend(estate.sources);
                    missing = self.storage(node(id)).check();
                    continue;
                }
                Some(_) => match folders::staged(dir, node(id)) {
                    staged if folders::is_whole(&staged) => drop(folders::set_aside(&staged)?),
                    draft => folders::delete(&draft)?,
                },
                None if folders::staged(dir, node(id)).anchor.exists() => folders::promote(dir, &[node(id)])?,
                None if state.ledger.has_seen_placed(node(id)) => folders::prepare(&self.storage(node(id)))?,
                None if self.storage(node(id)).check().is_err() => {
                    missing = self.storage(node(id)).check();
                    continue;
                }
                None => {}
            }
            state.ledger.record(|entries| _ = entries.furnished.insert(id, node(id).generation))?;
            has_changed = true;
        }
        // No heir may have an anchor under its own name while a source does.
        for id in self.leftovers(cluster).into_iter().filter(|id| !awaited.contains(id)) {
            if self.storage(node(id)).anchor.exists() {
                folders::withdraw_anchor(&self.storage(node(id)))?;
                has_changed = true;
            }
        }
        let is_staged =
            |&id: &NodeId| state.ledger.has_furnished(id, node(id)) && folders::staged(dir, node(id)).anchor.exists();
        let staged = Vec::from_iter(replicas.into_iter().filter(is_staged).map(node));
        folders::promote(dir, &staged)?;
        if has_changed || !staged.is_empty() {
            self.announce(&mut state);
        }
        Ok(missing?)
    }

    /// Gives a node whichever orders follow from the map. Returns how it stood before them.
    fn instruct(&self, admin: &Admin, map: &Map, id: NodeId, node: &Node) -> Result<Standing> {
        let standing = self.standing_of(admin, node)?;
        // The writer of heirs tells their sources, and of two orders at once, one must be repeated.
        let is_told = node.is_retired && self.state().jobs.keys().any(|job| matches!(job, Job::Heirs(_)));
        if standing.map < map.stage() && !is_told {
            admin.order(node, &Order::Follow(self.setup.map_file.clone()))?;
        }
        if node.is_retired {
            if !standing.is_draining && !self.storage(node).anchor.exists() {
                admin.order(node, &Order::Stop)?;
            }
            return Ok(standing);
        }
        let open = map.open_recuts().find_map(|open| Some((open, Estate::of_source(map, &open.recut, id)?)));
        let attempt = open.as_ref().filter(|(open, _)| open.is_closing).map(|(open, _)| open.recut.attempt);
        let is_copied =
            |estate: &Estate| self.state().jobs.get(&estate.job()).is_some_and(|job| job.copied_at.is_some());
        if matches!(standing.recut, RecutState::Closing | RecutState::Prepared(_)) {
            admin.order(node, &Order::Reopen { attempt: attempt.map_or(map.version, |attempt| attempt - 1) })?;
        }
        // A later map may just have begun a change that has pinned an image.
        let is_latest = || self.map().is_some_and(|latest| latest.version == map.version);
        match (attempt, &open) {
            (Some(attempt), Some((_, estate))) if is_copied(estate) && standing.image.is_some() => {
                admin.order(node, &Order::Close { attempt })?
            }
            (_, None) if standing.image.is_some() && map.moves.iter().all(|it| it.node != id) && is_latest() => {
                admin.order(node, &Order::Release)?
            }
            _ => {}
        }
        Ok(standing)
    }

    /// Deletes the drafts that no change needs any more. Returns the whole copies of replicas that were staged in vain.
    fn sort_out_staging(&self, cluster: &Cluster, map: &Map) -> Result<Vec<(NodeId, Storage)>> {
        // Only this thread begins jobs.
        let is_writing = |generation| {
            let is_for_it = |job: &Job| *job == Job::Arrival(generation) || matches!(job, Job::Heirs(_));
            self.state().jobs.keys().any(is_for_it)
        };
        let mut copies = Vec::new();
        for (name, generation) in folders::all_staged(&self.setup.dir) {
            let planned = map.moves.iter().map(|it| &it.to).chain(map.open_recuts().flat_map(|open| &open.nodes));
            let mut needed = cluster.nodes.iter().filter(|node| !node.is_retired).chain(planned);
            let was_given_out = (Generation::OF_AN_HEIR..=map.generation).contains(&generation);
            if was_given_out
                && !needed.any(|it| (&it.name, it.generation) == (&name, generation))
                && !is_writing(generation)
            {
                // An heir's sources are on this machine, and go only on proof.
                let moved = cluster.node_id(&name).ok().filter(|_| generation != Generation::OF_AN_HEIR);
                let staged = folders::staged(&self.setup.dir, &Node { name, generation, ..Node::default() });
                match moved.filter(|_| folders::is_whole(&staged)) {
                    Some(id) => copies.push((id, staged)),
                    None => folders::delete(&staged)?,
                }
            }
        }
        Ok(copies)
    }
}
