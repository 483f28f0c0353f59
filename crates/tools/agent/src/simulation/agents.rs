//! A model of what the agents send to each other, and of what they do to their folders.

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Deployed, Machine, Move, Node, OpenRecut, Verdict};
use serde_json::json;

use super::*;
use crate::agreement::{self, Vote};
use crate::heirs::Estate;
use crate::leftovers::{Fate, History, Standings, fate};
use crate::messages::{Progress, Report, Space, Stamp};
use crate::plan::turn::Turn;
use crate::plan::{Fitness, Inspector, Port, Survey};

const DISK_BYTES: u64 = 1 << 30;

impl Inspector for World {
    fn would_run(&self, host: &Machine, _: &Map, _: NodeId) -> Result<Deployed> {
        Ok(Deployed { serves: self.reach(&host.name)?.has_old_binaries.into(), ..Deployed::default() })
    }

    fn runs(&self, node: NodeId) -> Option<Deployed> {
        self.runs(node).then(Deployed::default)
    }

    fn space(&self, host: &Machine) -> Result<Space> {
        let host = self.reach(&host.name)?;
        let replicas = host.folders.iter().map(|(&id, folder)| (id, folder.keys.len() as u64)).collect();
        Ok(Space { free: if host.is_full { 0 } else { DISK_BYTES }, total: DISK_BYTES, replicas })
    }

    fn taken(&self, host: &Machine, ports: Vec<Port>) -> Result<Vec<Port>> {
        let taken = &self.reach(&host.name)?.taken;
        Ok(ports.into_iter().filter(|port| taken.contains(&port.endpoint)).collect())
    }
}

impl World {
    fn reach(&self, name: &str) -> Result<&Host> {
        Some(&self.hosts[name]).filter(|host| host.answers()).with_context(|| format!("{name} is silent"))
    }

    fn host(&mut self, name: &str) -> &mut Host {
        self.hosts.get_mut(name).unwrap()
    }

    fn could_start(&self, map: &Map, node: &Node) -> bool {
        let host = &self.hosts[&node.machine];
        !host.has_old_binaries && Port::all_of(map, node).iter().all(|port| !host.taken.contains(&port.endpoint))
    }

    fn learn(&mut self, name: &str, map: &Map) -> Result<()> {
        let known = self.reach(name)?.map.as_ref();
        if Stamp::of(known).may_lack(map) {
            let joined = known.map_or_else(|| map.clone(), |known| known.joined(map));
            let host = self.host(name);
            host.is_unsaved = host.is_full;
            ensure!(!host.is_full, "{name} is full");
            host.map = Some(joined.clone());
            self.note_agreed(&joined);
        }
        Ok(())
    }

    fn note_agreed(&mut self, map: &Map) {
        let mut bare = map.clone();
        bare.moves.iter_mut().for_each(|open| open.verdict = None);
        assert!(
            *self.agreed.entry(map.version).or_insert(bare.clone()) == bare,
            "two maps have version {}",
            map.version
        );
        if map.version >= self.latest.version {
            self.latest = map.joined(&self.latest);
            self.layout = self.latest.layout();
            let cluster = self.file.following(self.latest.clone().into()).unwrap();
            for replicas in self.layout.shards().map(|shard| self.layout.replicas(shard)) {
                let zones = replicas.iter().map(|&id| &cluster.machine_of(self.node(id)).zone);
                assert_eq!(BTreeSet::from_iter(zones).len(), replicas.len(), "replicas of {replicas:?} share a zone");
            }
        }
    }

    /// A version is as if it had never been agreed once every machine that voted for it or saved it has forgotten that.
    fn drop_forgotten_versions(&mut self) {
        let knows = |host: &Host, version| {
            host.map.iter().chain(host.ledger.1.accepted.iter().map(|(_, map)| map)).any(|it| it.version >= version)
        };
        self.agreed.retain(|&version, _| self.hosts.values().any(|host| knows(host, version)));
    }

    fn vote(&mut self, name: &str, motion: &Motion) -> Result<Vote> {
        self.learn(name, &motion.base)?;
        let host = self.host(name);
        if let Some(later) = host.map.as_ref().filter(|map| map.version > motion.base.version) {
            return Ok(Vote::Decided(later.clone()));
        }
        ensure!(!host.is_full, "{name} is full");
        host.ledger.1 = host.ledger.1.after(motion);
        Ok(Vote::Cast(host.ledger.0.clone(), host.ledger.1.clone()))
    }

    pub fn deliver_a_late_motion(&mut self) {
        if !self.late.is_empty() {
            let (voter, motion) = self.late.swap_remove(self.rng.usize(..self.late.len()));
            _ = self.vote(&voter, &motion);
        }
    }

    /// The map goes back too, unless folders would have to.
    pub fn revert_ledger(&mut self, name: &str, nonce: &str) {
        let host = self.host(name);
        if let Some((map, ledger)) = host.snapshot.clone() {
            if map.as_ref().map(Map::placed) == host.map.as_ref().map(Map::placed) {
                host.map = map;
            }
            host.ledger = (agreement::unproven_successor(&ledger.0, nonce), ledger.1);
        }
    }

    /// Returns whether the edit was agreed.
    pub fn propose(&mut self, base: &Map, edited: Map, news: &str) -> bool {
        self.file.following(edited.clone().into()).unwrap();
        self.drop_forgotten_versions();
        let nonce = self.rng.u64(..).to_string();
        let poll = |motion: Motion| {
            let mut votes = Vec::new();
            for Machine { name, .. } in plan::voters(base) {
                if self.is_lost() {
                    self.late.push((name, motion.clone()));
                } else {
                    votes.extend(self.vote(&name, &motion).ok().filter(|_| !self.is_lost()).map(|vote| (name, vote)));
                }
            }
            self.rng.shuffle(&mut votes);
            votes.into_iter()
        };
        let Ok(outcome) = agreement::propose(base, edited, nonce, poll).map_err(|why| println!("not agreed: {why}"))
        else {
            return false;
        };
        println!("map {}: {}", outcome.map.version, if outcome.is_as_proposed { news } else { "an earlier edit" });
        self.note_agreed(&outcome.map);
        for host in [plan::hosts(base), plan::hosts(&outcome.map)].concat() {
            if !self.is_lost() {
                _ = self.learn(&host.name, &outcome.map);
            }
        }
        outcome.is_as_proposed
    }

    pub fn survey(&self, map: &mut Map) -> Survey {
        let names = plan::hosts(map).into_iter().map(|host| host.name);
        let survey = Survey(names.map(|name| (name.clone(), self.report(&name))).collect());
        for theirs in survey.0.keys().filter_map(|name| self.reach(name).ok()?.map.as_ref()) {
            if Stamp::of(Some(map)).may_lack(theirs) {
                *map = map.joined(theirs);
            }
        }
        survey
    }

    fn report(&self, name: &str) -> Result<Report> {
        let host @ Host { map, ledger: (ledger, acceptor), .. } = self.reach(name)?;
        let stamp = Stamp::of(map.as_ref());
        let own = host.running.iter().map(|&(id, _)| id).filter(|&id| self.node(id).machine == name);
        let estates = map.iter().flat_map(|map| map.recut.iter().flat_map(|open| Estate::all(map, &open.recut)));
        let progress = Progress { copied_at: (!host.is_full).then_some(stamp.version), ..Progress::default() };
        let is_retained = |&id: &NodeId| {
            let (map, founding) = (map.as_ref().unwrap(), host.folders[&id].founding);
            fate(&map.layout(), id, founding.map_or(History::Blank, History::Of), &self.standings(map))
                == Fate::Retained
        };
        let (retained, others): (Vec<_>, Vec<_>) = self.leftovers(name).into_iter().partition(is_retained);
        Ok(Report {
            is_in_doubt: acceptor.accepted.is_some() && acceptor.version > stamp.version,
            stamp,
            ledger: ledger.clone(),
            is_tidy: others.is_empty(),
            retained: retained.iter().map(|id| id.to_string().into()).collect(),
            unsaved: host.is_unsaved.then(|| "cannot save the map".into()),
            nodes: own.filter_map(|id| Some((id, self.standing(id)?))).collect(),
            jobs: estates.map(|estate| (estate.job(), progress.clone())).collect(),
            ..Report::default()
        })
    }

    pub fn plan(&mut self, name: &str) {
        let Some(mut map) = self.hosts[name].map.clone() else { return };
        let (voters, version) = (plan::voters(&map), map.version);
        let planner = voters.iter().find(|it| it.name == name || !self.is_lost() && self.learn(&it.name, &map).is_ok());
        let Some(planner) = planner else { return };
        if planner.name != name {
            _ = self.learn(name, &self.hosts[&planner.name].map.clone().unwrap());
            return self.host(name).timers.forget_absences();
        } else if let Some(open) = map.recut.clone().filter(|open| open.is_closing) {
            return self.count_votes(&map, open);
        }
        let survey = self.survey(&mut map);
        if self.learn(name, &map).is_err() || map.version > version {
            return;
        }
        plan::hosts(&map).iter().for_each(|host| _ = self.learn(&host.name, &map));
        let mut timers = std::mem::take(&mut self.host(name).timers);
        timers.time_absences(&map, &survey, self.now);
        for (machine, since) in &mut timers.silent_since {
            let stays = map.goal.as_ref().is_none_or(|goal| goal.machines.contains(machine));
            *since = if stays && !self.hosts[machine].running.is_empty() { self.now } else { *since };
        }
        let turn = Turn::take(&map, &survey, &mut timers, self.now, Fitness { inspector: self, memory: 1 << 20 });
        self.host(name).timers = timers;
        let Turn { edit, hindrance } = turn.unwrap_or_else(|error| Turn { edit: None, hindrance: Some(error) });
        self.last_hindrance = hindrance.map(|error| format!("{error:#}")).unwrap_or_default();
        if let Some((edited, news)) = edit {
            for node in
                plan::all_nodes(&edited).filter(|&it| !it.is_retired && plan::all_nodes(&map).all(|old| old != it))
            {
                let has_room = !node.has_disk() || !self.hosts[&node.machine].is_full;
                assert!(
                    has_room && self.could_start(&edited, node),
                    "`{}` does not fit its machine: {news}",
                    node.name
                );
            }
            self.propose(&map, edited, &news);
        }
    }

    fn count_votes(&mut self, map: &Map, mut open: OpenRecut) {
        let (mut edited, layout, attempt) = (map.clone(), map.layout(), open.recut.attempt);
        let vote = |id| {
            let host = self.reach(&self.node(id).machine).ok().filter(|host| !host.is_full && self.is_well(id))?;
            host.map.as_ref().filter(|it| it.version == map.version)?;
            let (shard, founding, incarnations) = (layout.shard_and_index(id)?.0, self.standing(id)?.founding, [0; 5]);
            let vote = json!({
                "attempt": attempt, "shard": shard, "incarnations": incarnations, "founding": founding, "log_ends": [],
            });
            Some(serde_json::from_value(vote).unwrap())
        };
        if open.recut.decide(&layout, vote) {
            plan::commit_recut(&mut edited, open.recut);
            self.propose(map, edited, "the recut is committed");
        } else {
            edited.recut = Some(OpenRecut { is_closing: false, ..open });
            self.propose(map, edited, "the attempt is aborted");
        }
    }

    pub fn tend(&mut self, name: &str) {
        let Some(map) = self.hosts[name].map.clone() else { return };
        for (node, id) in map.placed().iter().zip(0..).filter(|(node, _)| node.machine == name && !node.is_retired) {
            if (!node.has_disk() || self.furnish(&map, id, node)) && self.could_start(&map, node) {
                self.host(name).running.insert((id, node.generation));
            }
        }
        self.dispose_of_copies(name, &map);
        for open in map.moves.iter().filter(|open| open.verdict.is_none()) {
            let source = &map.nodes[open.node as usize].machine;
            if source == name && open.is_unwanted {
                _ = self.give_verdict(source, open, Verdict::CalledOff);
            } else if open.to.machine == name && !open.is_unwanted && self.rng.bool() {
                _ = self.receive(&map, source, open);
            }
        }
        self.dispose_of_leftovers(name);
    }

    /// Returns whether the replica has its folder. An operator prepares each that is lost.
    fn furnish(&mut self, map: &Map, id: NodeId, &Node { ref machine, generation, .. }: &Node) -> bool {
        let host = self.host(machine);
        if host.folders.get(&id).is_some_and(|folder| folder.generation == generation) {
            return true;
        } else if host.is_full {
            return false;
        }
        let inherit = || {
            let estate = Estate::of_heir(map, id).filter(|_| generation == Generation::OF_AN_HEIR)?;
            let (layout, mut folder) = (map.layout(), Folder::default());
            let heir = layout.shard_and_index(id)?.0;
            for source in estate.sources {
                let (shard, Folder { founding, keys, .. }) =
                    (layout.shard_and_index(source)?.0, host.folders.get(&source)?);
                folder.founding = layout.descendants(shard, (*founding)?)?.get(&heir).copied().or(folder.founding);
                folder.keys.extend(keys.iter().filter(|key| layout.span(heir).contains(&key.1)));
            }
            Some(folder)
        };
        let folder = inherit().or(host.staged.remove(&(id, generation))).unwrap_or_default();
        host.kept.extend(host.folders.insert(id, Folder { generation, ..folder }));
        true
    }

    fn receive(&mut self, map: &Map, source: &str, open @ Move { node, to, .. }: &Move) -> Result<()> {
        self.learn(source, map)?;
        if self.hosts[&to.machine].staged.contains_key(&(*node, to.generation)) || !self.could_start(map, to) {
            return self.give_verdict(source, open, Verdict::CalledOff);
        }
        let have_room = !self.hosts[source].is_full && !self.hosts[&to.machine].is_full;
        ensure!(have_room && self.node(*node).machine == source && self.is_well(*node), "it cannot be copied");
        let copy = self.hosts[source].folders[node].clone();
        self.host(&to.machine).staged.insert((*node, to.generation), copy);
        ensure!(!self.is_lost(), "the request for the verdict is lost");
        self.give_verdict(source, open, Verdict::Moved)
    }

    fn give_verdict(&mut self, source: &str, asked: &Move, verdict: Verdict) -> Result<()> {
        let mut map = self.reach(source)?.map.clone().context("it has no map")?;
        for open in map.moves.iter_mut().filter(|open| open.to == asked.to) {
            open.verdict.get_or_insert(if open.is_unwanted { Verdict::CalledOff } else { verdict });
        }
        self.learn(source, &map)
    }

    fn leftovers(&self, name: &str) -> Vec<NodeId> {
        let (host, nodes) = (&self.hosts[name], self.hosts[name].map.as_ref().map(Map::placed).unwrap_or_default());
        let has_left =
            |&id: &NodeId| nodes.get(id as usize).is_some_and(|node| node.is_retired || node.machine != name);
        host.folders.keys().copied().filter(has_left).collect()
    }

    fn standings(&self, map: &Map) -> Standings {
        let reported = (0..map.nodes.len() as NodeId).filter(|&id| self.reach(&self.node(id).machine).is_ok());
        reported.filter_map(|id| Some((id, self.standing(id)?))).collect()
    }

    fn dispose_of_copies(&mut self, name: &str, map: &Map) {
        let is_needed = |generation| plan::all_nodes(map).any(|it| !it.is_retired && it.generation == generation);
        for (key @ (id, generation), copy) in self.hosts[name].staged.clone() {
            if generation <= map.generation && !is_needed(generation) {
                let history = copy.founding.map_or(History::Blank, History::Of);
                let (fate, host) = (fate(&map.layout(), id, history, &self.standings(map)), self.host(name));
                match fate {
                    Fate::Superseded(_) => _ = host.staged.remove(&key),
                    Fate::Forsaken => host.kept.extend(host.staged.remove(&key)),
                    Fate::Undecided | Fate::Retained => {}
                }
            }
        }
    }

    fn dispose_of_leftovers(&mut self, name: &str) {
        for id in self.leftovers(name) {
            let map = self.hosts[name].map.as_ref().unwrap();
            let standings = self.standings(map);
            let mut heirs = map.recuts.iter().flat_map(|it| Estate::of_source(map, it, id)).flat_map(|it| it.heirs);
            if heirs.any(|it| {
                self.node(it).machine == name
                    && !self.node(it).is_retired
                    && !standings.get(&it).is_some_and(|it| it.is_ready)
            }) {
                continue;
            }
            let history = self.hosts[name].folders[&id].founding.map_or(History::Blank, History::Of);
            let (fate, host) = (fate(&map.layout(), id, history, &standings), self.host(name));
            if fate != Fate::Undecided {
                println!("the leftover of node {id} at {name} is {fate:?}");
            }
            match fate {
                Fate::Superseded(_) => _ = host.folders.remove(&id),
                Fate::Forsaken => host.kept.extend(host.folders.remove(&id)),
                Fate::Undecided | Fate::Retained => {}
            }
        }
    }
}
