//! Replacing a machine that stays dead, and what cannot be moved off one that is being removed. Those nodes are placed anew with
//! blank disks, and catch up from their peers.
//!
//! That gives up one copy of each key, so unasked it is done only while every other copy is healthy. It never forces a
//! recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Duty, Machine, Map};
use becalm_node::NodeId;

use super::{Fitness, Survey, machines_of, may_put, nodes};

/// The wait for a dead machine that an operator has asked to remove.
const REMOVE_AFTER: Duration = Duration::from_secs(10);
/// The wait for a replica that is not well enough to be moved off such a machine. It may only be restarting.
const AILING_LIMIT: Duration = Duration::from_secs(60);
/// Nothing is replaced while more than one machine in this many is silent. One alone may always be.
const SILENT_DIVISOR: usize = 20;

/// Whether an operator has asked to remove the machine.
pub fn is_leaving(map: &Map, machine: &String) -> bool {
    map.goal.as_ref().is_some_and(|goal| !goal.machines.contains(machine)) && !map.is_on_one_host
}

/// Replaces one machine if it is time to, and says so. It fails, and places nothing, if that is due and not safe.
/// `silences` says for how long each silent agent has been so. One that is leaving and cannot save the map counts as silent.
pub fn replace_the_dead(
    map: &mut Map,
    survey: &Survey,
    silences: &BTreeMap<String, Duration>,
    fitness: Fitness,
) -> Result<Option<String>> {
    let is_leaving = |machine: &Machine| is_leaving(map, &machine.name);
    let is_due = |machine: &&Machine| {
        let limit = Duration::from_secs(map.replace_after);
        let limit = if is_leaving(machine) { limit.min(REMOVE_AFTER) } else { limit };
        let is_needed = !is_leaving(machine) || nodes::load(map, &machine.name) > 0;
        is_needed && silences.get(&machine.name).is_some_and(|&silence| silence >= limit)
    };
    let Some(dead) = map.with_duty(Duty::Serving).filter(is_due).max_by_key(|it| is_leaving(it)).cloned() else {
        return Ok(None);
    };
    let here = map.nodes.iter().zip(0..).filter(|(node, _)| node.machine == dead.name && !node.is_retired);
    let orphans = Vec::from_iter(here.map(|(_, id)| id));
    let is_removed = is_leaving(&dead);
    call_off_moves_beside(map, &orphans);
    // A replica that is on its way there may have arrived, and only its source knows.
    if map.moves.iter().any(|open| open.to.machine == dead.name) {
        map.moves.iter_mut().for_each(|open| open.is_unwanted |= open.to.machine == dead.name);
        return Ok(None);
    }
    let replace = || {
        check_peers(map, survey, &orphans, is_removed)?;
        let (mut replaced, news) = if is_removed {
            let news = format!("the replicas of `{}`, which takes no part, start blank elsewhere", dead.name);
            (disperse(map, survey, &orphans, fitness)?, news)
        } else {
            check_silence(map, silences).and_then(|()| call_up_a_spare(map, survey, &dead, &orphans, fitness))?
        };
        set_duty(&mut replaced, &dead.name, Duty::Gone);
        anyhow::Ok((replaced, news))
    };
    let (replaced, news) = replace().with_context(|| format!("`{}` is dead, and is not replaced", dead.name))?;
    *map = replaced;
    Ok(Some(news))
}

/// Replaces one replica of a machine that is leaving, if it has been ailing for too long. `ailments` says for how long each has.
pub fn replace_the_ailing(
    map: &mut Map,
    survey: &Survey,
    ailments: &BTreeMap<NodeId, Duration>,
    fitness: Fitness,
) -> Result<Option<String>> {
    let due = Vec::from_iter(ailments.iter().filter(|(_, lasted)| **lasted >= AILING_LIMIT).map(|(&id, _)| id));
    call_off_moves_beside(map, &due);
    let attempts = due.into_iter().map(|id| {
        let name = &map.nodes[id as usize].name;
        let replaced = check_peers(map, survey, &[id], true).and_then(|()| disperse(map, survey, &[id], fitness));
        let replaced = replaced.with_context(|| format!("`{name}` cannot be moved, and is not replaced"))?;
        Ok((replaced, format!("`{name}`, which cannot be moved, starts blank elsewhere")))
    });
    let Some((replaced, news)) = first_success(attempts)? else { return Ok(None) };
    *map = replaced;
    Ok(Some(news))
}

/// Fails as the first of the attempts did, if all do.
fn first_success<T>(mut attempts: impl Iterator<Item = Result<T>>) -> Result<Option<T>> {
    attempts.next().map(|first| first.or_else(|failure| attempts.find_map(Result::ok).ok_or(failure))).transpose()
}

/// Many silent machines are more likely cut off than dead, and will come back with their data.
fn check_silence(map: &Map, silences: &BTreeMap<String, Duration>) -> Result<()> {
    let is_silent = |machine: &&Machine| silences.contains_key(&machine.name);
    let (silent, all) = (map.with_duty(Duty::Serving).filter(is_silent).count(), map.with_duty(Duty::Serving).count());
    for zone in map.with_duty(Duty::Serving).filter(is_silent).map(|machine| &machine.zone) {
        let present = map.with_duty(Duty::Serving).chain(map.with_duty(Duty::Spare));
        let machines = Vec::from_iter(present.filter(|machine| machine.zone == *zone));
        // A machine that is a zone by itself cannot be told from its zone.
        ensure!(machines.len() == 1 || !machines.iter().all(is_silent), "the whole zone `{zone}` is silent");
    }
    ensure!(silent <= (all / SILENT_DIVISOR).max(1), "{silent} of {all} machines are silent");
    Ok(())
}

/// An operator who removes the machine needs only a majority, since a shard of five may have two that are dead.
/// That majority may be held, since `resume` waits for every replica.
fn check_peers(map: &Map, survey: &Survey, orphans: &[NodeId], is_removed: bool) -> Result<()> {
    let (layout, name) = (map.layout(), |id: NodeId| &map.nodes[id as usize].name);
    let healthy = |id: &NodeId| survey.standing(map, *id).filter(|it| it.is_sound() && (is_removed || !it.is_held));
    for &orphan in orphans {
        let replicas = layout.shard_and_index(orphan).map_or(&[][..], |(shard, _)| layout.replicas(shard));
        let peers = || replicas.iter().filter(|&&peer| peer != orphan);
        let are_enough = is_removed && 2 * peers().filter_map(healthy).count() > replicas.len();
        let is_excused = |id: &NodeId| *id == orphan || are_enough && healthy(id).is_none();
        for &peer in peers().filter(|peer| !is_excused(peer)) {
            let standing = healthy(&peer).with_context(|| format!("`{}` is not healthy either", name(peer)))?;
            let is_attended = survey.report(&map.nodes[orphan as usize].machine).is_some();
            ensure!(
                is_attended || standing.lagging.contains(&orphan),
                "only its agent is silent: `{}` still runs",
                name(orphan)
            );
            ensure!(standing.lagging.iter().all(is_excused), "another peer of `{}` lags", name(peer));
        }
    }
    Ok(())
}

fn call_up_a_spare(
    map: &Map,
    survey: &Survey,
    dead: &Machine,
    orphans: &[NodeId],
    fitness: Fitness,
) -> Result<(Map, String)> {
    let targets = || map.goal.iter().flat_map(|goal| goal.tiers.iter().flatten()).map(|target| &target.machines);
    let fits = |spare: &&Machine| {
        let suits = |machines: &Vec<String>| {
            let index = machines.iter().position(|it| *it == dead.name);
            index.is_none_or(|index| may_put(map, machines, index, &spare.name))
        };
        survey.is_up_to_date(map, &spare.name)
            && orphans.iter().all(|&orphan| may_take(map, orphan, &spare.name))
            && targets().all(suits)
    };
    let mut spares = Vec::from_iter(map.with_duty(Duty::Spare).filter(fits));
    spares.sort_by_key(|spare| spare.zone != dead.zone);
    let attempts = spares.into_iter().map(|spare| Ok((with_blanks(map, orphans, &spare.name, fitness)?, &spare.name)));
    let (mut map, spare) = first_success(attempts)
        .context("no spare is fit")?
        .context("no spare answers that would keep its keys in as many zones")?;
    if let Some(goal) = &mut map.goal {
        let names = goal.tiers.iter_mut().flatten().flat_map(|target| &mut target.machines).chain(&mut goal.machines);
        names.filter(|name| **name == dead.name).for_each(|name| name.clone_from(spare));
    }
    set_duty(&mut map, spare, Duty::Serving);
    Ok((map, format!("the spare `{spare}` replaces `{}`", dead.name)))
}

/// Shares replicas of a machine that is leaving out among those that are to stay.
fn disperse(map: &Map, survey: &Survey, orphans: &[NodeId], fitness: Fitness) -> Result<Map> {
    let (goal, layout) = (map.goal.as_ref().expect("the machine is leaving"), map.layout());
    let mut map = Map { recut: None, ..map.clone() };
    for &orphan in orphans {
        let Some((shard, index)) = layout.shard_and_index(orphan) else { continue };
        let target = goal.tiers[usize::from(shard.tier)].iter().rfind(|it| it.first <= layout.span(shard).start);
        let fits = |it: &&String| survey.is_up_to_date(&map, it) && may_take(&map, orphan, it);
        let mut fitting = Vec::from_iter(goal.machines.iter().filter(fits));
        fitting.sort_by_cached_key(|it| {
            (target.is_none_or(|target| target.machines[index] != **it), nodes::load(&map, it))
        });
        let placed = first_success(fitting.into_iter().map(|machine| with_blanks(&map, &[orphan], machine, fitness)))?;
        map = placed.context("no machine answers that would keep its keys in as many zones")?;
    }
    Ok(map)
}

fn with_blanks(map: &Map, orphans: &[NodeId], machine: &str, fitness: Fitness) -> Result<Map> {
    let mut edited = Map { recut: None, ..map.clone() };
    orphans.iter().try_for_each(|&orphan| place_blank(&mut edited, orphan, machine))?;
    fitness.check(map, &edited).map(|()| edited)
}

/// A peer that is being moved may have arrived, and only its source knows. So the machine must suit either outcome.
fn may_take(map: &Map, node: NodeId, machine: &str) -> bool {
    let layout = map.layout();
    let Some((shard, index)) = layout.shard_and_index(node) else { return true };
    let (replicas, now) = (layout.replicas(shard), machines_of(map, layout.replicas(shard)));
    let destination =
        |&id: &NodeId| map.moves.iter().find(|open| open.node == id && id != node).map(|it| &it.to.machine);
    let later = Vec::from_iter(replicas.iter().zip(&now).map(|(id, now)| destination(id).unwrap_or(now).clone()));
    may_put(map, &now, index, machine) && may_put(map, &later, index, machine)
}

/// A shard that lacks a replica cannot spare another for its move, and that may be bound for the only machine that would do.
fn call_off_moves_beside(map: &mut Map, orphans: &[NodeId]) {
    let layout = map.layout();
    let shard_of = |id| layout.shard_and_index(id).map(|(shard, _)| shard);
    for open in &mut map.moves {
        open.is_unwanted |= orphans.iter().any(|&orphan| shard_of(orphan) == shard_of(open.node));
    }
}

fn place_blank(map: &mut Map, node: NodeId, machine: &str) -> Result<()> {
    // The new generation is above that of the node's own move, so this outranks any verdict that is still to be heard of.
    map.moves.retain(|open| open.node != node);
    map.nodes[node as usize] = nodes::place_anew(map, &map.nodes[node as usize].clone(), machine)?;
    Ok(())
}

fn set_duty(map: &mut Map, machine: &str, duty: Duty) {
    map.members.iter_mut().filter(|member| member.machine.name == machine).for_each(|member| member.duty = duty);
}
