//! The work of `becalm scale`. It only sets the map's goal and watches, so it can be killed or run again at any moment.

use std::collections::BTreeMap;
use std::path::PathBuf;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail};
use becalm_cluster::{Cluster, Duty, Machine, Map};
use becalm_node::RecutState;

use crate::Agents;
use crate::heirs::Estate;
use crate::inspection::Remote;
use crate::messages::{Request, Space};
use crate::plan::{self, Fitness, Forecast, Survey, Wish};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A step that takes longer than this is explained, and as often again.
const EXPLAIN_AFTER: Duration = Duration::from_secs(5);
/// How long a cancelled move is awaited while its source is silent.
const SOURCE_PATIENCE: Duration = Duration::from_secs(10);
/// How long a machine is awaited that keeps failing to finish the last step.
const FAILURE_PATIENCE: Duration = Duration::from_secs(60);
/// The planner's own edits may come between reading the map and changing it.
const MOST_PROPOSALS: usize = 50;

pub struct Scaler {
    cluster: Cluster,
    agents: Agents,
    /// Where the operator's copy of the map is kept.
    map_file: PathBuf,
    map: Map,
    /// The machines that served when the command began.
    served: Vec<Machine>,
}

impl Scaler {
    pub fn new(cluster: Cluster, map_file: PathBuf) -> Result<Scaler> {
        let agents = Agents::new(&cluster)?;
        let map = agents.latest_or_first(&cluster)?;
        Ok(Scaler { served: plan::voters(&map), map, cluster, agents, map_file })
    }

    /// Prints the plan for a wish, and unless this is `only_a_plan`, makes it the cluster's goal.
    pub fn begin(&mut self, wish: &Wish, only_a_plan: bool) -> Result<()> {
        let mut is_shown = false;
        self.edit(|scaler| {
            let mut wished = wish.apply(&scaler.map)?;
            scaler.cluster.following(wished.clone().into())?;
            let (forecast, spaces) = (Forecast::of(&wished)?, scaler.spaces(&wished));
            let densities = Forecast::densities(&wished, &spaces);
            let goes_on = plan::has_a_wanted_change(&scaler.map);
            if !goes_on {
                scaler.cluster.following(forecast.end.clone().into())?;
                scaler.check_machines(&mut wished, &forecast.end)?;
                forecast.check_space(&densities, &spaces, crate::memory_of(&scaler.cluster))?;
            }
            if !std::mem::replace(&mut is_shown, true) && !forecast.steps.is_empty() {
                println!("{}", if goes_on { "This change is in progress. What is left:" } else { "The plan:" });
                forecast.steps.iter().zip(1..).for_each(|(step, number)| println!("{number:4}. {step}"));
                let (mebibytes, seconds) = (forecast.bytes(&densities) >> 20, forecast.time(&densities).as_secs());
                println!("It copies about {mebibytes} MiB, and takes about {seconds} s.");
            }
            Ok(if only_a_plan { scaler.map.clone() } else { wished })
        })
    }

    /// Gives their votes back to the agents that have booted, on the operator's word that no disk has been reverted.
    pub fn trust_disks(&mut self) -> Result<()> {
        self.agents.trusts_disks = true;
        self.edit(|Scaler { agents, map, .. }| {
            let mut edited = map.clone();
            Survey::take(agents, &mut map.clone(), plan::hosts(map)).note_ledgers(&mut edited);
            Ok(edited)
        })
    }

    pub fn cancel(&mut self) -> Result<()> {
        println!(
            "{}",
            if self.map.is_changing() {
                "Cancelling. The steps that are done stay so."
            } else {
                "No change is in progress."
            }
        );
        // The second time, machines whose moves were called off have nothing.
        for _ in 0..if self.map.is_changing() { 2 } else { 0 } {
            self.edit(|scaler| {
                let mut map = scaler.map.clone();
                plan::cancel(&mut map);
                Ok(map)
            })?;
            self.watch()?;
        }
        Ok(())
    }

    /// Prints the progress of the change until there is none. It fails if that was cancelled.
    pub fn watch(&mut self) -> Result<()> {
        let (goal, began, all) = (self.map.goal.clone(), Instant::now(), Forecast::of(&self.map)?);
        let densities = Forecast::densities(&self.map, &self.spaces(&self.map));
        let (mut shown, mut shown_at, mut last_goal) = (all.steps.len(), began, goal);
        let (mut pace, mut stepped_at, mut heard_at, earlier_nodes) = (1.0, began, began, self.map.nodes.len());
        while self.map.is_changing() {
            std::thread::sleep(LOOK_EVERY);
            let hosts = plan::hosts(&self.map);
            let survey = Survey::take(&self.agents, &mut self.map, hosts);
            last_goal = self.map.goal.clone().or(last_goal);
            let left = Forecast::of(&Map { goal: last_goal.clone(), ..self.map.clone() })?;
            let is_slow = shown_at.elapsed() >= EXPLAIN_AFTER;
            self.check_sources(&survey, &mut heard_at)?;
            if left.steps.len() != shown || is_slow {
                // The first estimate is corrected by how long the steps so far have taken.
                let [whole, rest] = [&all, &left].map(|it| it.time(&densities).as_secs_f64());
                if rest < whole && left.steps.len() != shown {
                    (pace, stepped_at) = (began.elapsed().as_secs_f64() / (whole - rest), Instant::now());
                }
                let why = is_slow.then(|| self.explain(&survey)).flatten().map(|why| format!("; waiting: {why}"));
                let unstarted = survey.unstarted(&self.map).filter(|&id| id as usize >= earlier_nodes).count();
                let (done, steps) = (all.steps.len().saturating_sub(left.steps.len() + unstarted), all.steps.len());
                let estimate = match rest * pace - stepped_at.elapsed().as_secs_f64() {
                    seconds if seconds >= 0.5 => format!(", about {seconds:.0} s left"),
                    _ => String::new(),
                };
                println!("{done} of {steps} steps are done{estimate}{}", why.unwrap_or_default());
                (shown, shown_at) = (left.steps.len(), Instant::now());
                self.save()?;
            }
        }
        self.save()?;
        if shown > 0 {
            bail!("the change was cancelled");
        }
        self.await_the_last_step()
    }

    /// Fails if all that is left of a change is a move whose source has long been silent. `heard_at` is when none last was.
    fn check_sources(&self, survey: &Survey, heard_at: &mut Instant) -> Result<()> {
        let undecided =
            self.map.moves.iter().filter(|it| it.verdict.is_none() && !plan::has_a_wanted_change(&self.map));
        let mut leavers = undecided.map(|open| &self.map.nodes[open.node as usize]);
        match leavers.find_map(|node| Some((&node.name, survey.absence_of(&node.machine)?))) {
            None => *heard_at = Instant::now(),
            Some((node, silence)) if heard_at.elapsed() > SOURCE_PATIENCE => bail!(
                "the change is cancelled, but only its source can end the move of `{node}`: {silence}. Start that agent, or \
                 make room on its disk. If its machine is dead, give --machines a list that leaves it out"
            ),
            Some(_) => {}
        }
        Ok(())
    }

    /// A step that was decided before a change was cancelled is in the map at once, but its machines have yet to finish it.
    fn await_the_last_step(&self) -> Result<()> {
        let (mut shown_at, mut well_at) = (Instant::now(), Instant::now());
        loop {
            let survey = Survey::take(&self.agents, &mut self.map.clone(), plan::hosts(&self.map));
            let Some(why) = survey.unfinished_step(&self.map) else { return Ok(()) };
            if survey.reports().all(|report| report.is_tidy || report.trouble().is_none()) {
                well_at = Instant::now();
            } else if well_at.elapsed() > FAILURE_PATIENCE {
                bail!("no change is in progress, but {why}. Put that right, or leave that machine out of --machines");
            }
            if shown_at.elapsed() >= EXPLAIN_AFTER {
                println!("Waiting: {why}.");
                shown_at = Instant::now();
            }
            std::thread::sleep(LOOK_EVERY);
        }
    }

    /// Prints the cluster's shape, and where it serves clients.
    pub fn summarise(&self) -> Result<()> {
        let (cluster, layout) = (self.cluster.following(self.map.clone().into())?, self.map.layout());
        let tiers = self.map.first.tiers.iter().zip(0..).map(|(shards, tier)| {
            let role = self.map.nodes[shards[0][0] as usize].role.to_lowercase();
            format!("{} of {role}", layout.shards().filter(|shard| shard.tier == tier).count())
        });
        println!("Shards: {}.", Vec::from_iter(tiers).join(", "));
        if !self.map.is_on_one_host {
            for (title, duty) in [("Machines", Duty::Serving), ("Spares", Duty::Spare)] {
                let addresses = Vec::from_iter(self.map.with_duty(duty).map(|machine| machine.address.as_str()));
                println!("{title}: {}.", if addresses.is_empty() { "none".into() } else { addresses.join(", ") });
            }
            let ports =
                cluster.living().filter_map(|(node, _)| Some(cluster.machine_of(node).endpoint(node.http?.port())));
            println!("Clients are served at {}.", Vec::from_iter(ports).join(", "));
        }
        self.name_old_data();
        Ok(())
    }

    /// Names the data that agents have set aside, and each machine that has left without saying that its data is gone.
    fn name_old_data(&self) {
        let mut machines = plan::hosts(&self.map);
        let left = Vec::from_iter(self.served.iter().filter(|it| machines.iter().all(|host| host.name != it.name)));
        machines.extend(left.iter().copied().cloned());
        let survey = Survey::take(&self.agents, &mut self.map.clone(), machines.clone());
        for machine @ Machine { name, address, .. } in &machines {
            let report = survey.report(name);
            for folder in report.into_iter().flat_map(|report| &report.kept) {
                println!("{address} keeps {}, which may have data that no replica has.", folder.display());
            }
            for folder in report.into_iter().flat_map(|report| &report.retained) {
                println!("{address} keeps {} until every replica that has its keys is healthy.", folder.display());
            }
            if let Some(unsaved) = report.and_then(|report| report.unsaved.as_ref()) {
                println!("{address} {unsaved}. Its nodes stay as they were until it can.");
            }
            if left.contains(&machine)
                && !report.is_some_and(|it| it.is_tidy && it.retained.is_empty() && it.replicas == 0)
            {
                println!(
                    "{address} has left, but may still have its data. Run its agent until that has deleted it, or wipe its disks."
                );
            }
        }
    }

    fn edit(&mut self, mut change: impl FnMut(&Scaler) -> Result<Map>) -> Result<()> {
        for _ in 0..MOST_PROPOSALS {
            let edited = change(self)?;
            if edited == self.map {
                return Ok(());
            }
            let outcome = self.agents.propose(&self.map, edited)?;
            self.map = outcome.map;
            self.save()?;
            if outcome.is_as_proposed {
                return Ok(());
            }
        }
        bail!("the map keeps changing: try again")
    }

    /// Every machine that is to serve needs an agent, and so does a new spare. Each must be able to run the nodes that it has in
    /// the `end`.
    fn check_machines(&self, wished: &mut Map, end: &Map) -> Result<()> {
        if *wished == self.map {
            return Ok(());
        }
        let survey = Survey::take(&self.agents, &mut wished.clone(), plan::hosts(wished));
        let is_needed = |name: &&String| match wished.member(name).map(|member| member.duty) {
            Some(Duty::Spare) => self.map.member(name).is_none_or(|member| member.duty != Duty::Spare),
            _ => wished.goal.as_ref().map_or(self.map.member(name).is_none(), |goal| goal.machines.contains(name)),
        };
        if let Some(silence) = survey.silent().find(is_needed).and_then(|name| survey.silence_of(name)) {
            bail!("{silence}. Start `becalm agent` there, or leave that machine out of --machines");
        }
        let cluster = &self.cluster.following(self.map.clone().into())?;
        let inspector = &Remote { agents: &self.agents, cluster, survey: Some(&survey) };
        let fitness = Fitness { inspector, memory: crate::memory_of(cluster) };
        fitness.check_builds(&self.map, end).context("nothing was changed")?;
        for spare in wished.with_duty(Duty::Spare).map(|spare| &spare.name).filter(is_needed) {
            fitness.check_spare(wished, spare).context("nothing was changed")?;
        }
        survey.note_ledgers(wished);
        Ok(())
    }

    fn spaces(&self, map: &Map) -> BTreeMap<String, Space> {
        let answers = self.agents.ask_all(plan::hosts(map), &Request::Space);
        answers.filter_map(|(host, space)| Some((host, space.ok()?))).collect()
    }

    fn explain(&self, survey: &Survey) -> Option<String> {
        let mut map = self.map.clone();
        plan::record_verdicts(&mut map);
        let obstacle = match &map.recut {
            Some(open) => Estate::all(&map, &open.recut).iter().find_map(|it| survey.obstacle_at(&map, &it.sources)),
            None if map.goal.is_some() => {
                plan::next_steps(&map).ok()?.iter().find_map(|it| survey.obstacle_to(&map, it))
            }
            None => None,
        };
        let silence = || plan::voters(&map).iter().find_map(|voter| survey.absence_of(&voter.name));
        let planners = survey.reports().filter(|report| report.unsaved.is_none());
        let hindrance = planners.filter_map(|report| report.hindrance.clone()).take(1);
        let refusal =
            survey.reports().flat_map(|report| &report.nodes).find_map(|(&id, standing)| match &standing.recut {
                RecutState::Refused { attempt, why } if *attempt > map.recut.as_ref()?.since => {
                    Some(format!("{} does not vote, since {why}", map.nodes.get(id as usize)?.name))
                }
                _ => None,
            });
        let mut troubles = survey.0.iter().filter_map(|(host, report)| Some((host, report.as_ref().ok()?.trouble()?)));
        let trouble = troubles.find(|(_, trouble)| obstacle.as_ref().is_none_or(|said| !said.contains(*trouble)));
        let trouble = trouble.map(|(host, trouble)| format!("on {host}, {trouble}"));
        let all = obstacle.into_iter().chain(trouble).chain(hindrance).reduce(|first, next| format!("{first}; {next}"));
        all.or(refusal).or_else(silence).or(Some("data is being copied".into()))
    }

    /// Other commands find the cluster by this copy. Under `becalm up` it is the agent's own.
    fn save(&self) -> Result<()> {
        if self.map.is_on_one_host || self.map.version == self.map.first.version {
            return Ok(());
        }
        self.map
            .save(&self.map_file)
            .with_context(|| format!("the change goes on, but {} cannot be written", self.map_file.display()))
    }
}
