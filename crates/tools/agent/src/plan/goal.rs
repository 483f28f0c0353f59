//! Turns what an operator asks for into a goal: how many shards each tier has, and which machines hold each.

use std::collections::BTreeSet;

use anyhow::{Result, bail, ensure};
use becalm_cluster::{Duty, GATEWAY, Goal, HUB, Machine, Map, Member, Node, Sizing};
use becalm_node::Shard;
use becalm_operate::place::{named_apart, parse_with_spares};

use super::nodes::living;
use super::targets::{MOST_PER_MACHINE, Targets};
use super::{Forecast, record_verdicts};

/// What `becalm scale` was given.
#[derive(Clone, Default, PartialEq)]
pub struct Wish {
    /// The machines that are to serve, and the spares. `None` keeps both as they are.
    pub machines: Option<Vec<(Machine, Duty)>>,
    /// The number of shards of a role; or with no role, of every other one.
    pub shards: Vec<(Option<String>, usize)>,
    pub gateways: Option<usize>,
    pub hubs: Option<usize>,
    pub replace_after: Option<u64>,
    pub copy_rate: Option<u64>,
}

/// One machine a line, as for `becalm cluster`. The line of a spare ends with the word `spare`.
pub fn parse_list(text: &str) -> Result<Vec<(Machine, Duty)>> {
    let duty = |(machine, is_spare)| (machine, if is_spare { Duty::Spare } else { Duty::Serving });
    let list = Vec::from_iter(parse_with_spares(text)?.into_iter().map(duty));
    if let Some((machine, _)) = list.iter().find(|(machine, _)| machine.cores.is_none()) {
        let are_all_so = list.iter().all(|(machine, _)| machine.cores.is_none());
        ensure!(are_all_so, "give `cores=N` for every machine or for none: {} has none", machine.address);
    }
    Ok(list)
}

/// Ends the change that is in progress. What has been done stays.
pub fn cancel(map: &mut Map) {
    record_verdicts(map);
    (map.goal, map.recut) = (None, None);
    map.moves.iter_mut().for_each(|open| open.is_unwanted = true);
    // A machine that was given nothing may be turned off, and so must have no vote.
    let is_idle = |member: &Member| super::nodes::load(map, &member.machine.name) == 0 && !map.is_on_one_host;
    let idle = Vec::from_iter(map.members.iter().map(|member| member.duty == Duty::Serving && is_idle(member)));
    map.members.iter_mut().zip(idle).filter(|(_, is_idle)| *is_idle).for_each(|(member, _)| member.duty = Duty::Gone);
}

/// Whether anything is in progress but moves that have been cancelled. Those wait for their sources, which may be dead, and so
/// must not keep an operator from removing them.
pub fn has_a_wanted_change(map: &Map) -> bool {
    map.goal.is_some() || map.recut.is_some() || map.moves.iter().any(|open| !open.is_unwanted)
}

impl Wish {
    /// The map with this wish as its goal. It has no goal if nothing would have to be done.
    pub fn apply(&self, map: &Map) -> Result<Map> {
        let mut next = Map { replace_after: self.replace_after.unwrap_or(map.replace_after), ..map.clone() };
        next.copy_rate = self.copy_rate.unwrap_or(map.copy_rate);
        record_verdicts(&mut next);
        let roles = Vec::from_iter(map.first.tiers.iter().map(|shards| &map.nodes[shards[0][0] as usize]));
        for role in self.shards.iter().filter_map(|(role, _)| role.as_ref()) {
            let known = Vec::from_iter(roles.iter().map(|node| node.role.to_lowercase())).join(", ");
            ensure!(roles.iter().any(|node| names(role, node)), "there is no role `{role}`; the roles are {known}");
        }
        let machines = self.enlist(&mut next)?;
        let asked = roles.iter().map(|node| self.shards_of(node)).collect::<Result<Vec<_>>>()?;
        if let Some(goal) = &map.goal
            && BTreeSet::from_iter(&goal.machines) == BTreeSet::from_iter(&machines)
            && goal.tiers.iter().zip(&asked).all(|(targets, asked)| asked.is_none_or(|count| count == targets.len()))
            && self.gateways.is_none_or(|count| count == goal.gateways)
            && self.hubs.is_none_or(|count| Some(count) == goal.hubs)
        {
            return Ok(next);
        }
        ensure!(!has_a_wanted_change(map), "another change is in progress: wait for it, or end it with --cancel");
        let in_use =
            BTreeSet::from_iter(map.nodes.iter().filter(|node| !node.is_retired).map(|node| &node.machine)).len();
        let before = if self.machines.is_some() { map.with_duty(Duty::Serving).count() } else { machines.len() };
        let listed = self.machines.iter().flatten().filter(|(_, duty)| *duty == Duty::Serving).map(|it| it.0.clone());
        let replicas = Vec::from_iter(map.first.tiers.iter().map(|shards| shards[0].len()));
        let sizing = Some(Vec::from_iter(listed)).filter(|it| !it.is_empty()).and_then(|it| Sizing::of(&replicas, &it));
        let gateways = self.gateways(&next, before, machines.len(), sizing.as_ref())?;
        let (hubs, layout) = (Some(self.hubs(&next, machines.len(), sizing.as_ref())?), next.layout());
        let mut targets = Targets::on(&next, &machines);
        let tiers = asked.iter().zip(0..).map(|(asked, tier)| {
            let now = layout.shards().filter(|shard| shard.tier == tier).count();
            let fitting = (machines.len() / layout.replicas(Shard { tier, index: 0 }).len()).max(1);
            let usual = match machines.len() {
                _ if self.machines.is_none() => now,
                after if after < in_use => now.min(fitting),
                after if after > before => now.max(fitting),
                _ => now,
            };
            let sized = sizing.as_ref().map(|sizing| sizing.shards[usize::from(tier)]);
            targets.of_tier(tier, asked.or(sized).unwrap_or(usual))
        });
        let goal = Goal { tiers: tiers.collect::<Result<_>>()?, machines: machines.clone(), gateways, hubs };
        let wished = Map { goal: Some(goal), ..next.clone() };
        let forecast = Forecast::of(&wished)?;
        // A move that is still open may have been decided, so it must stay in the map.
        Ok(if forecast.steps.is_empty() && wished.moves.is_empty() { forecast.end } else { wished })
    }

    /// Adds the machines that are new, and returns the names of those that are to serve.
    fn enlist(&self, map: &mut Map) -> Result<Vec<String>> {
        let Some(list) = &self.machines else {
            let serving = map.with_duty(Duty::Serving).map(|machine| machine.name.clone()).collect();
            return Ok(map.goal.as_ref().map_or(serving, |goal| goal.machines.clone()));
        };
        ensure!(!map.is_on_one_host, "a cluster of `becalm up` has one machine: give --shards");
        map.members.iter_mut().filter(|it| it.duty == Duty::Spare).for_each(|spare| spare.duty = Duty::Gone);
        let mut serving = Vec::new();
        for (machine, duty) in list {
            let at_address = |member: &&mut Member| member.machine.address == machine.address;
            if !map.members.iter_mut().any(|member| at_address(&member)) {
                let known = Vec::from_iter(map.members.iter().map(|member| member.machine.clone()));
                map.members.push(Member {
                    machine: named_apart(machine.clone(), &known),
                    duty: Duty::Gone,
                    ledger: None,
                });
            }
            let member =
                map.members.iter_mut().filter(at_address).min_by_key(|it| it.duty == Duty::Gone).expect("it is there");
            if member.duty == Duty::Serving {
                let (Machine { address, zone, .. }, has_no_zone) = (&member.machine, machine.zone == machine.address);
                ensure!(*duty == Duty::Serving, "{address} serves, so it cannot be a spare: remove it first");
                ensure!(
                    has_no_zone || machine.zone == *zone,
                    "{address} is in the zone `{zone}`, and cannot change zones"
                );
            } else {
                (member.duty, member.machine.zone) = (*duty, machine.zone.clone());
            }
            member.machine.cores = machine.cores.or(member.machine.cores);
            serving.extend((*duty == Duty::Serving).then(|| member.machine.name.clone()));
        }
        // Machines have shares by their cores only while those of all are known.
        if serving.iter().flat_map(|name| map.member(name)).any(|member| member.machine.cores.is_none()) {
            map.members.iter_mut().for_each(|member| member.machine.cores = None);
        }
        Ok(serving)
    }

    fn shards_of(&self, node: &Node) -> Result<Option<usize>> {
        let counts = |is_named: bool| {
            let given = self
                .shards
                .iter()
                .filter(|(role, _)| role.as_ref().map_or(!is_named, |role| is_named && names(role, node)));
            BTreeSet::from_iter(given.map(|&(_, count)| count))
        };
        let counts = Some(counts(true)).filter(|named| !named.is_empty()).unwrap_or(counts(false));
        ensure!(counts.len() <= 1, "`{}` is given two numbers of shards", node.role.to_lowercase());
        Ok(counts.first().copied())
    }

    fn hubs(&self, map: &Map, machines: usize, sizing: Option<&Sizing>) -> Result<usize> {
        let now = living(map, HUB).count();
        let count = self
            .hubs
            .or(sizing.map(|it| it.hubs).filter(|&hubs| hubs > 0))
            .unwrap_or(if self.machines.is_some() { now.min(machines) } else { now });
        ensure!(count == now || !map.is_on_one_host, "give `becalm up` the number of hubs, with --nodes");
        ensure!(count <= machines * MOST_PER_MACHINE || count == now, "{machines} machines cannot have {count} hubs");
        Ok(count)
    }

    /// Where cores are not known, gateways stay in proportion to machines.
    fn gateways(&self, map: &Map, before: usize, after: usize, sizing: Option<&Sizing>) -> Result<usize> {
        let now = living(map, GATEWAY).count();
        match self.gateways.or(sizing.filter(|_| now > 0).map(|it| it.gateways)) {
            None => Ok((now * after).div_ceil(before).max(now.min(2))),
            Some(count) if count == now => Ok(count),
            Some(_) if map.is_on_one_host => bail!("give `becalm up` the number of gateways, with --nodes"),
            Some(_) if now == 0 => bail!("this cluster has only fronts, and takes no gateways"),
            Some(count) if (1..=after * MOST_PER_MACHINE).contains(&count) => Ok(count),
            Some(count) => bail!("{after} machines cannot have {count} gateways"),
        }
    }
}

/// Whether `name` is that of a node's role or tier.
fn names(name: &str, node: &Node) -> bool {
    name.split('+').all(|role| node.has_role(role))
}
