//! One turn of the planner: the edit that follows from the map, the agents' reports and the time.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use anyhow::Result;
use becalm_cluster::{Generation, Map, Node, OpenRecut};
use becalm_node::NodeId;

use super::replacement::{is_leaving, replace_the_ailing, replace_the_dead};
use super::{Fitness, Step, Survey, next_steps, ports, record_verdicts};
use crate::heirs::Estate;

/// The least time between two attempts, in which the groups work off what has waited, or the last recut's heirs start.
const BETWEEN_ATTEMPTS: Duration = Duration::from_secs(3);
/// What the sources have written since the last round began is copied while requests wait. So they vote after a round this quick,
/// or else once rounds have ceased to get much quicker.
const QUICK_ROUND: Duration = Duration::from_millis(250);
/// A longer round than this has probably met a compaction. Each that fails to shorten allows a fifth more, so
/// a slow disk puts the vote off but not for ever.
const SLOW_ROUND: Duration = Duration::from_millis(700);
/// The machines' builds are checked between rounds, but no more often than this, since each check lengthens the next round.
const BETWEEN_CHECKS: Duration = Duration::from_secs(3);
/// The time that balancers and other followers of the map have to learn of a new port for clients, before it is counted on.
const FOLLOWERS_TIME: Duration = Duration::from_secs(5);

#[derive(Default)]
pub struct Timers {
    /// Since when nothing has been heard of each machine whose agent does not answer, not even of one of its nodes.
    pub silent_since: BTreeMap<String, Instant>,
    /// Those of these machines of which some node was heard at the last turn.
    pub running: BTreeMap<String, NodeId>,
    /// The last attempt at a recut, and when it was first seen.
    pub attempt: Option<(u64, Instant)>,
    /// Since when each replica that is to leave its machine has been in no state to.
    ailing_since: BTreeMap<NodeId, Instant>,
    /// Since when each gateway and front has been ready where it is.
    serving_since: BTreeMap<(NodeId, Generation), Instant>,
    /// The version beyond which some agent had accepted a map, at the last turn.
    doubted: Option<u64>,
    /// How long the last round of copying took, and how long ago the present one began.
    last_round: Duration,
    pub age_of_round: Duration,
    /// The open recut, and how many of its rounds have been too slow since its last attempt. A replica that lags for a moment does
    /// not undo them, or a disk that stalls now and then would put the vote off for ever.
    slow_rounds: (u64, i32),
    /// Whether some machine could not have run its heirs, when that was last checked.
    has_unfit_heirs: bool,
    /// The recut for which that was, and the time.
    checked: Option<(u64, Instant)>,
}

impl Timers {
    pub fn time_absences(&mut self, map: &Map, survey: &Survey, now: Instant) {
        let silent = survey.absent().filter(|host| survey.report(host).is_none() || is_leaving(map, host));
        time(&mut self.silent_since, silent.cloned(), now);
        let layout = map.layout();
        let replicas =
            layout.shards().map(|it| layout.replicas(it)).flat_map(|all| all.iter().map(move |&id| (all, id)));
        let leavers = replicas.filter(|&(_, id)| is_leaving(map, &map.nodes[id as usize].machine));
        time(&mut self.ailing_since, leavers.filter(|&(all, id)| survey.is_ailing(map, all, id)).map(|it| it.1), now);
        let is_ready = |id| survey.standing(map, id).is_some_and(|it| it.is_ready);
        let serving = map.living().filter(|&(node, id)| node.http.is_some() && is_ready(id));
        time(&mut self.serving_since, serving.map(|(node, id)| (id, node.generation)), now);
    }

    /// Whether a step would close a port for clients before those who follow the map can know of the ports that replace it.
    /// A gateway waits for all that are new. A front, whose shard moves one replica at a time, needs just one that is known.
    fn is_too_soon_for(&self, map: &Map, step: &Step, now: Instant) -> bool {
        let is_known = |(node, id): (&Node, NodeId)| {
            let since = self.serving_since.get(&(id, node.generation));
            node.generation <= Generation::OF_AN_HEIR || since.is_some_and(|&since| now - since >= FOLLOWERS_TIME)
        };
        let others = |own: NodeId| map.living().filter(move |&(node, id)| node.http.is_some() && id != own);
        match *step {
            Step::Stop(id) if map.nodes[id as usize].http.is_some() => {
                !others(id).filter(|(node, _)| !is_leaving(map, &node.machine)).all(is_known)
            }
            Step::Move { node, .. } if map.nodes[node as usize].http.is_some() => {
                let mut still = others(node).filter(|&(_, id)| map.moves.iter().all(|open| open.node != id)).peekable();
                still.peek().is_some() && !still.any(is_known)
            }
            _ => false,
        }
    }

    /// An agent that leaves the planning to another does not hear who comes back meanwhile.
    pub fn forget_absences(&mut self) {
        self.silent_since.clear();
        self.ailing_since.clear();
    }
}

/// Keeps since when each of these has been listed, and forgets all others.
fn time<T: Ord>(since: &mut BTreeMap<T, Instant>, listed: impl Iterator<Item = T>, now: Instant) {
    *since = listed.map(|it| since.remove_entry(&it).unwrap_or((it, now))).collect();
}

pub struct Turn {
    /// The map to propose, with the news for the log.
    pub edit: Option<(Map, String)>,
    /// Why something that is due has not been done.
    pub hindrance: Option<anyhow::Error>,
}

impl Turn {
    pub fn take(map: &Map, survey: &Survey, timers: &mut Timers, now: Instant, fitness: Fitness) -> Result<Turn> {
        let (mut edited, mut hindrances) = (map.clone(), Vec::new());
        survey.note_ledgers(&mut edited);
        record_verdicts(&mut edited);
        let silences = timers.silent_since.iter().map(|(name, &since)| (name.clone(), now - since)).collect();
        let unmoved =
            timers.ailing_since.iter().filter(|&(&id, _)| is_leaving(map, &edited.nodes[id as usize].machine));
        let ailments = unmoved.map(|(&id, &since)| (id, now - since)).collect();
        let mut noted = |replaced: Result<_>| replaced.map_err(|error| hindrances.push(error)).ok().flatten();
        let replaced = noted(replace_the_dead(&mut edited, survey, &silences, fitness))
            .or_else(|| noted(replace_the_ailing(&mut edited, survey, &ailments, fitness)));
        let mut news = Vec::new();
        if let Some(what) = replaced {
            news.push(what);
        } else if let Some(mut open) = edited.recut.clone() {
            let rounds = open.rounds;
            pace_recut(map, &mut open, survey, timers, now);
            // A check just before the vote would leave more to be copied while requests wait, and the last round was brief.
            let is_stale = timers.checked.is_none_or(|(since, at)| since != open.since || now - at > BETWEEN_CHECKS);
            if open.rounds > rounds && is_stale || timers.has_unfit_heirs {
                timers.checked = Some((open.since, now));
                let first = Map { recut: Some(OpenRecut { queued: Vec::new(), ..open.clone() }), ..map.clone() };
                let unfitness = fitness.check_builds(&Map { recut: None, ..map.clone() }, &first).err();
                timers.has_unfit_heirs = unfitness.is_some();
                hindrances.extend(unfitness);
            }
            if !timers.has_unfit_heirs {
                news.extend(open.is_closing.then(|| format!("the sources are to vote, after {} rounds", open.rounds)));
                edited.recut = Some(open);
            }
        } else if edited.goal.is_some() {
            for step in next_steps(&edited)? {
                if step.has_room_in(&edited)
                    && !timers.is_too_soon_for(&edited, &step, now)
                    && survey.obstacle_to(&edited, &step).is_none()
                {
                    let mut begun = edited.clone();
                    match step.begin(&mut begun).and_then(|()| fitness.check(&edited, &begun)) {
                        Ok(()) => news.push(step.describe(&std::mem::replace(&mut edited, begun))),
                        Err(unfitness) => hindrances.push(unfitness),
                    }
                }
            }
        }
        // A proposer that died may have left a version agreed and untold. Any edit brings that to light.
        let doubted = survey.reports().any(|it| it.is_in_doubt && it.unsaved.is_none()).then_some(map.version);
        let was_left = std::mem::replace(&mut timers.doubted, doubted) == doubted && doubted.is_some();
        let edit = match edited != *map || was_left {
            true => Some(ports::note_taken(map, &edited, fitness.inspector)?.unwrap_or((edited, news.join("; ")))),
            false => None,
        };
        Ok(Turn { edit, hindrance: hindrances.into_iter().next() })
    }
}

/// Once every machine has ended a round of copying, begins the next, or else the vote.
fn pace_recut(map: &Map, open: &mut OpenRecut, survey: &Survey, timers: &mut Timers, now: Instant) {
    let estates = Estate::all(map, &open.recut);
    let sources = Vec::from_iter(estates.iter().flat_map(|estate| estate.sources.clone()));
    let jobs = estates.iter().map(|estate| survey.job(map, estate.sources[0], estate.job()));
    let age = jobs.clone().flatten().map(|job| job.age).max().unwrap_or_default();
    timers.age_of_round = age;
    let has_rested = timers.attempt.is_none_or(|(attempt, at)| attempt < open.since || now - at > BETWEEN_ATTEMPTS);
    if !has_rested || timers.slow_rounds.0 != open.since {
        timers.slow_rounds = (open.since, 0);
    }
    if !has_rested || survey.obstacle_at(map, &sources).is_some() {
        open.rounds = 0;
    } else if jobs.clone().all(|job| job.is_some_and(|job| job.copied_at == Some(map.version))) {
        let has_levelled_off = 4 * age >= 3 * std::mem::replace(&mut timers.last_round, age);
        match age <= QUICK_ROUND
            || has_levelled_off && age <= SLOW_ROUND.mul_f64(1.2f64.powi(timers.slow_rounds.1.min(99)))
        {
            true => (open.is_closing, open.recut.attempt) = (true, map.version + 1),
            false => {
                (open.rounds, timers.slow_rounds.1) =
                    (open.rounds + 1, timers.slow_rounds.1 + i32::from(has_levelled_off))
            }
        }
    }
}

#[test]
fn a_slow_disk_that_also_stalls_now_and_then_does_not_put_the_vote_off_for_ever() {
    use crate::messages::{Progress, Report};
    use becalm_cluster::Standing;

    let wish = super::Wish { shards: vec![(None, 2)], ..Default::default() };
    let mut map = wish.apply(&super::tests::founded(3, 3, 1)).unwrap();
    next_steps(&map).unwrap()[0].begin(&mut map).unwrap();
    let (mut open, mut timers) = (map.recut.clone().unwrap(), Timers::default());
    let estates = Estate::all(&map, &open.recut);
    let first_vote = (1..100).find(|turn| {
        let lagging = Vec::from_iter((turn % 3 == 0).then_some(estates[0].sources[0]));
        let standing = Standing { is_ready: true, lagging, ..Standing::default() };
        let round = Progress { copied_at: Some(map.version), age: 2 * SLOW_ROUND, ..Progress::default() };
        let report = || Report {
            nodes: (0..map.nodes.len() as NodeId).map(|id| (id, standing.clone())).collect(),
            jobs: estates.iter().map(|estate| (estate.job(), round.clone())).collect(),
            ..Report::default()
        };
        let survey = Survey(super::hosts(&map).into_iter().map(|host| (host.name, Ok(report()))).collect());
        pace_recut(&map, &mut open, &survey, &mut timers, Instant::now());
        open.is_closing
    });
    assert_eq!(first_vote, Some(7), "four rounds allow twice as long, and two turns meet a stall");
}
