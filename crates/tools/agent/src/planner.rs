//! The planner: turns the map and the agents' reports into the next edit.
//!
//! The first voter that answers, and can save the map, is the planner. It keeps nothing but timers, and two at once only cost time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use becalm_cluster::{Cluster, Duty, Machine, Map, OpenRecut};
use becalm_node::{NodeId, RecutState};
use becalm_operate::admin::Admin;

use crate::heirs::Estate;
use crate::inspection::Remote;
use crate::messages::{Report, Request, Stamp};
use crate::plan::turn::{Timers, Turn};
use crate::plan::{self, Fitness, Survey};
use crate::{Agent, Agents, NODE_TIMEOUT, memory_of, with_each};

/// The time between two turns while votes are awaited, while anything else is changing, and otherwise.
const CLOSING_PAUSE: Duration = Duration::from_millis(3);
const BUSY_PAUSE: Duration = Duration::from_millis(50);
const IDLE_PAUSE: Duration = Duration::from_secs(1);
/// A recut is aborted if its votes take longer, so that no workflow waits long enough to give up.
const VOTING_LIMIT: Duration = Duration::from_millis(1200);
/// While votes are awaited, a planner that is silent for this long is passed over.
const HASTY_TIMEOUT: Duration = Duration::from_millis(400);

impl Agent {
    pub(crate) fn plan_for_ever(&self) {
        let (mut timers, mut seen) = (Timers::default(), 0);
        loop {
            let turn = self.claim_address().and_then(|()| self.take_turn(&mut timers));
            let hindrance = turn.as_ref().err().map(|error| format!("{error:#}"));
            let last = std::mem::replace(&mut self.state().hindrance, hindrance.clone());
            hindrance.iter().filter(|_| hindrance != last).for_each(|hindrance| self.log(hindrance));
            self.await_change(&mut seen, turn.unwrap_or(IDLE_PAUSE / 4));
        }
    }

    /// Tells the map of the address that this agent was started with, if it has another.
    fn claim_address(&self) -> Result<()> {
        let (cluster, own) = (self.cluster(), &self.setup.machine);
        if let Some(listed) = cluster.machines.iter().find(|it| it.name == own.name && it.address != own.address) {
            ensure!(
                self.setup.claims_address,
                "the map has `{}` at {}, so no node starts here. If this is that machine, start its agent with \
                 `--address {}`. If it is a new one, empty its folder and start the agent again",
                own.name,
                listed.address,
                own.address
            );
            // Two agents of one name would take it from each other for ever.
            let there = self.agents.ask::<Report>(listed, &Request::Report(Stamp::of(cluster.map.as_deref())));
            ensure!(
                !there.is_ok_and(|report| report.ledger != self.state().ledger.id),
                "another agent answers as `{}` at {}, so no node starts here",
                own.name,
                listed.address
            );
            // Too few of the others may be where the map has them. They have then told those that are, or else the operator has
            // given their addresses in the cluster file.
            let propose = |others: &[Machine]| {
                let moved = [std::slice::from_ref(own), others].concat();
                self.propose_address(&self.agents.with_addresses(&moved), &cluster)
            };
            let told = || {
                let answers =
                    self.agents.ask_all::<Vec<Machine>>(cluster.machines.clone(), &Request::Moved(own.clone()));
                Vec::from_iter(answers.flat_map(|(_, answer)| answer).flatten())
            };
            propose(&[])
                .or_else(|error| propose(&self.setup.cluster.machines).or_else(|_| propose(&told())).or(Err(error)))?;
        }
        Ok(())
    }

    fn propose_address(&self, agents: &Agents, cluster: &Cluster) -> Result<()> {
        let (base, own) = (agents.latest_or_first(cluster)?, &self.setup.machine);
        let mut edited = base.clone();
        plan::readdress(&mut edited, &own.name, &own.address);
        Survey::take(agents, &mut edited.clone(), plan::hosts(&edited)).note_ledgers(&mut edited);
        self.edit_through(agents, &base, edited, &format!("`{}` is now at {}", own.name, own.address))
    }

    /// Returns the time until the next turn.
    fn take_turn(&self, timers: &mut Timers) -> Result<Duration> {
        let Some(mut map) = self.map().map(Arc::unwrap_or_clone) else {
            return Ok(IDLE_PAUSE);
        };
        let is_closing = map.recut.as_ref().is_some_and(|open| open.is_closing);
        let agents = if is_closing { self.agents.within(HASTY_TIMEOUT) } else { self.agents.clone() };
        for voter in plan::voters(&map).iter().take_while(|voter| voter.name != self.setup.machine.name) {
            if let Ok((stamp, later)) = agents.ask::<(Stamp, Option<Map>)>(voter, &Request::Map(Stamp::of(Some(&map))))
            {
                later.iter().try_for_each(|later| self.learn(&mut self.state(), later))?;
                if stamp.may_lack(&map) && self.agents.ask::<()>(voter, &Request::Learn(map.clone().into())).is_err() {
                    continue;
                }
                timers.forget_absences();
                return Ok(if map.is_changing() { IDLE_PAUSE / 4 } else { IDLE_PAUSE });
            }
        }
        if plan::voters(&map).iter().all(|voter| voter.name != self.setup.machine.name) {
            return Ok(IDLE_PAUSE);
        } else if let Some(open) = map.recut.clone().filter(|open| open.is_closing) {
            return self.count_votes(map, &open, timers).map(|()| CLOSING_PAUSE);
        }
        let (hosts, version) = (plan::hosts(&map), map.version);
        let survey = Survey::take(&self.agents, &mut map, hosts.clone());
        self.learn(&mut self.state(), &map)?;
        if map.version > version {
            return Ok(Duration::ZERO);
        }
        let behind = hosts.iter().filter(|host| survey.report(&host.name).is_some_and(|it| it.stamp.may_lack(&map)));
        drop(self.agents.ask_all::<()>(behind.cloned().collect(), &Request::Learn(map.clone().into())));
        timers.time_absences(&map, &survey, Instant::now());
        self.listen_for_nodes(&map, &survey, timers)?;
        let cluster = &self.cluster();
        let inspector = &Remote { agents: &self.agents, cluster, survey: Some(&survey) };
        let fitness = Fitness { inspector, memory: memory_of(cluster) };
        let Turn { edit, hindrance } = Turn::take(&map, &survey, timers, Instant::now(), fitness)?;
        edit.into_iter().try_for_each(|(edited, news)| self.edit(&map, edited, &news))?;
        hindrance.map_or(Ok(()), Err)?;
        Ok(if map.recut.is_some() {
            // A survey costs every machine some milliseconds, which a long round would otherwise pay hundreds of times.
            (timers.age_of_round / 8).clamp(BUSY_PAUSE / 2, IDLE_PAUSE / 4)
        } else if map.is_changing() {
            BUSY_PAUSE
        } else {
            IDLE_PAUSE
        })
    }

    /// Begins to time a machine's silence again if any of its nodes answers, or is heard by a peer. A machine that an
    /// operator is removing need not be dead.
    fn listen_for_nodes(&self, map: &Map, survey: &Survey, timers: &mut Timers) -> Result<()> {
        let stays = |machine| map.goal.as_ref().is_none_or(|goal| goal.machines.contains(machine));
        let unattended = map.nodes.iter().zip(0..).filter(|(node, _)| {
            !node.is_retired && stays(&node.machine) && timers.silent_since.contains_key(&node.machine)
        });
        let (ids, mut running) = (Vec::from_iter(unattended.map(|(_, id)| id)), BTreeMap::new());
        if !ids.is_empty() && map.with_duty(Duty::Spare).next().is_some() {
            let (cluster, layout) = (self.cluster(), map.layout());
            let admin = Admin::new(&cluster, NODE_TIMEOUT)?;
            let is_heard = |id: NodeId| {
                let peers = layout.shard_and_index(id).map_or(&[][..], |(shard, _)| layout.replicas(shard));
                let mut standings = peers.iter().filter_map(|&peer| survey.standing(map, peer));
                standings.any(|it| it.is_ready && !it.lagging.contains(&id))
                    || admin.standing(&map.nodes[id as usize]).is_ok()
            };
            let heard = with_each(&ids, |id| is_heard(id).then(|| (map.nodes[id as usize].machine.clone(), id)));
            running.extend(heard.into_iter().flatten());
        }
        for (machine, &id) in &running {
            timers.silent_since.insert(machine.clone(), Instant::now());
            if !timers.running.contains_key(machine) {
                let node = &map.nodes[id as usize].name;
                self.log(format_args!(
                    "`{machine}` is not replaced while only its agent is silent: `{node}` was just heard"
                ));
            }
        }
        timers.running = running;
        Ok(())
    }

    /// Commits the recut if all of its sources have voted alike, and aborts it if they cannot in time.
    fn count_votes(&self, map: Map, open: &OpenRecut, timers: &mut Timers) -> Result<()> {
        let attempt = open.recut.attempt;
        let (_, began) =
            *timers.attempt.insert(timers.attempt.filter(|it| it.0 == attempt).unwrap_or((attempt, Instant::now())));
        let estates = Estate::all(&map, &open.recut);
        let mut hosts = Vec::from_iter(
            estates.iter().map(|it| plan::host_of(&map, &map.nodes[it.sources[0] as usize].machine).clone()),
        );
        hosts.dedup();
        let survey = Survey::take(&self.agents.within(VOTING_LIMIT), &mut map.clone(), hosts);
        let state = |node: NodeId| survey.standing(&map, node).map(|standing| standing.recut.clone());
        let vote = |node| if let RecutState::Prepared(vote) = state(node)? { Some(vote) } else { None };
        let refusal = estates.iter().flat_map(|estate| &estate.sources).find_map(|&node| match state(node) {
            Some(RecutState::Refused { attempt: refused, why }) if refused == attempt => Some(why),
            Some(_) => None,
            None => Some(format!("`{}` does not answer", map.nodes[node as usize].name)),
        });
        let (mut edited, mut recut) = (map.clone(), open.recut.clone());
        if recut.decide(&map.layout(), vote) {
            plan::commit_recut(&mut edited, recut);
            self.edit(&map, edited, "the recut is committed")
        } else if let Some(why) = refusal.or((began.elapsed() > VOTING_LIMIT).then(|| "the votes are late".into())) {
            edited.recut = Some(OpenRecut { is_closing: false, ..open.clone() });
            self.edit(&map, edited, &format!("this attempt at the recut is aborted: {why}"))
        } else {
            Ok(())
        }
    }

    fn edit(&self, base: &Map, edited: Map, news: &str) -> Result<()> {
        self.edit_through(&self.agents, base, edited, news)
    }

    fn edit_through(&self, agents: &Agents, base: &Map, edited: Map, news: &str) -> Result<()> {
        self.setup.cluster.following(edited.clone().into())?;
        let outcome = agents.propose(base, edited)?;
        self.learn(&mut self.state(), &outcome.map)?;
        if outcome.is_as_proposed && !news.is_empty() {
            self.log(format_args!("map {}: {news}", outcome.map.version));
        }
        Ok(())
    }
}
