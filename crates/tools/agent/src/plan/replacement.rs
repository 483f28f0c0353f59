//! Replacing a machine that stays dead. Its nodes are placed anew with blank disks, and catch up from their peers.
//!
//! That gives up one copy of each key, so unasked it is done only while every other copy is healthy. It never forces a
//! recovery.

use std::collections::BTreeMap;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Duty, Machine, Map};
use becalm_node::NodeId;

use super::{Survey, machines_of, may_put, nodes};

/// The wait for a dead machine that an operator has asked to remove.
const REMOVE_AFTER: Duration = Duration::from_secs(10);
/// Nothing is replaced while more than one machine in this many is silent. One alone may always be.
const SILENT_DIVISOR: usize = 20;

/// Replaces one machine if it is time to, and says so. It fails, with no change, if that is due and not safe.
/// `silences` says for how long each silent agent has been so.
pub fn replace_the_dead(
    map: &mut Map,
    survey: &Survey,
    silences: &BTreeMap<String, Duration>,
) -> Result<Option<String>> {
    let is_leaving = |machine: &Machine| map.goal.as_ref().is_some_and(|goal| !goal.machines.contains(&machine.name));
    let is_due = |machine: &&Machine| {
        let limit = Duration::from_secs(map.replace_after);
        let limit = if is_leaving(machine) { limit.min(REMOVE_AFTER) } else { limit };
        let is_needed = !is_leaving(machine) || nodes::load(map, &machine.name) > 0;
        is_needed && silences.get(&machine.name).is_some_and(|&silence| silence >= limit)
    };
    let Some(dead) = map.with_duty(Duty::Serving).filter(is_due).max_by_key(|it| is_leaving(it)).cloned() else {
        return Ok(None);
    };
    // A replica that is on its way there may have arrived, and only its source knows.
    if map.moves.iter().any(|open| open.to.machine == dead.name) {
        map.moves.iter_mut().for_each(|open| open.is_unwanted |= open.to.machine == dead.name);
        return Ok(None);
    }
    let replace = || {
        let here = map.nodes.iter().zip(0..).filter(|(node, _)| node.machine == dead.name && !node.is_retired);
        let orphans = Vec::from_iter(here.map(|(_, id)| id));
        check_peers(map, survey, &orphans, is_leaving(&dead))?;
        match is_leaving(&dead) {
            true => disperse(map.clone(), survey, &dead, &orphans),
            false => check_silence(map, silences).and_then(|()| call_up_a_spare(map.clone(), survey, &dead, &orphans)),
        }
    };
    let (replaced, news) = replace().with_context(|| format!("`{}` is dead, and is not replaced", dead.name))?;
    *map = replaced;
    Ok(Some(news))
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
fn check_peers(map: &Map, survey: &Survey, orphans: &[NodeId], is_removed: bool) -> Result<()> {
    let (layout, name) = (map.layout(), |id: NodeId| &map.nodes[id as usize].name);
    let healthy = |id: &NodeId| survey.standing(map, *id).filter(|it| it.is_ready && !it.is_held);
    for &orphan in orphans {
        let replicas = layout.shard_and_index(orphan).map_or(&[][..], |(shard, _)| layout.replicas(shard));
        let peers = || replicas.iter().filter(|&&peer| peer != orphan);
        let are_enough = is_removed && 2 * peers().filter_map(healthy).count() > replicas.len();
        let is_excused = |id: &NodeId| *id == orphan || are_enough && healthy(id).is_none();
        for &peer in peers().filter(|peer| !is_excused(peer)) {
            let standing = healthy(&peer).with_context(|| format!("`{}` is not healthy either", name(peer)))?;
            ensure!(standing.lagging.contains(&orphan), "only its agent is silent: `{}` still runs", name(orphan));
            ensure!(standing.lagging.iter().all(is_excused), "another peer of `{}` lags", name(peer));
        }
    }
    Ok(())
}

fn call_up_a_spare(mut map: Map, survey: &Survey, dead: &Machine, orphans: &[NodeId]) -> Result<(Map, String)> {
    let targets = || map.goal.iter().flat_map(|goal| goal.tiers.iter().flatten()).map(|target| &target.machines);
    let fits = |spare: &&Machine| {
        let suits = |machines: &Vec<String>| {
            machines
                .iter()
                .position(|it| *it == dead.name)
                .is_none_or(|index| may_put(&map, machines, index, &spare.name))
        };
        survey.is_up_to_date(&map, &spare.name)
            && orphans.iter().all(|&orphan| may_take(&map, orphan, &spare.name))
            && targets().all(suits)
    };
    let spare = map.with_duty(Duty::Spare).filter(fits).min_by_key(|spare| spare.zone != dead.zone);
    let spare = spare.context("no spare answers that would keep its keys in as many zones")?.name.clone();
    orphans.iter().try_for_each(|&orphan| place_blank(&mut map, orphan, &spare))?;
    if let Some(goal) = &mut map.goal {
        let names = goal.tiers.iter_mut().flatten().flat_map(|target| &mut target.machines).chain(&mut goal.machines);
        names.filter(|name| **name == dead.name).for_each(|name| name.clone_from(&spare));
    }
    set_duty(&mut map, &spare, Duty::Serving);
    give_up(&mut map, dead);
    Ok((map, format!("the spare `{spare}` replaces `{}`", dead.name)))
}

/// Shares the nodes of a dead machine out among those that are to stay.
fn disperse(mut map: Map, survey: &Survey, dead: &Machine, orphans: &[NodeId]) -> Result<(Map, String)> {
    let (goal, layout) = (map.goal.clone().expect("the machine is leaving"), map.layout());
    for &orphan in orphans {
        let Some((shard, index)) = layout.shard_and_index(orphan) else { continue };
        let target = goal.tiers[usize::from(shard.tier)].iter().rfind(|it| it.first <= layout.span(shard).start);
        let fitting = goal.machines.iter().filter(|it| survey.is_up_to_date(&map, it) && may_take(&map, orphan, it));
        let best = fitting
            .min_by_key(|it| (target.is_none_or(|target| target.machines[index] != **it), nodes::load(&map, it)));
        let best = best.context("no machine answers that would keep its keys in as many zones")?;
        place_blank(&mut map, orphan, best)?;
    }
    give_up(&mut map, dead);
    Ok((map, format!("the replicas of `{}`, which is dead, start blank elsewhere", dead.name)))
}

fn may_take(map: &Map, node: NodeId, machine: &str) -> bool {
    let layout = map.layout();
    let place = layout.shard_and_index(node);
    place.is_none_or(|(shard, index)| may_put(map, &machines_of(map, layout.replicas(shard)), index, machine))
}

fn place_blank(map: &mut Map, node: NodeId, machine: &str) -> Result<()> {
    let layout = map.layout();
    let peers = layout.shard_and_index(node).map_or(&[][..], |(shard, _)| layout.replicas(shard));
    // The new generation is above that of the node's own move, so this outranks any verdict that is still to be heard of.
    map.moves.retain(|open| open.node != node);
    map.moves.iter_mut().filter(|open| peers.contains(&open.node)).for_each(|open| open.is_unwanted = true);
    map.nodes[node as usize] = nodes::place_anew(map, &map.nodes[node as usize].clone(), machine)?;
    Ok(())
}

fn give_up(map: &mut Map, dead: &Machine) {
    map.recut = None;
    set_duty(map, &dead.name, Duty::Gone);
}

fn set_duty(map: &mut Map, machine: &str, duty: Duty) {
    map.members.iter_mut().filter(|member| member.machine.name == machine).for_each(|member| member.duty = duty);
}
