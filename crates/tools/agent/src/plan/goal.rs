//! Turns what an operator asks for into a goal: how many shards each tier has, and which machines hold each.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, Result, bail, ensure};
use becalm_cluster::{Duty, Goal, Machine, Map, Member, Node, Target};
use becalm_node::{Layout, PARTITIONS, Partition, Shard, TierId};
use becalm_operate::place::parse_machines;

use super::{Forecast, machines_of, may_put, record_verdicts};

/// No machine is given more replicas of one tier than this. Each is a process, with threads and memory of its own.
const MOST_REPLICAS_PER_MACHINE: usize = 64;

/// What `becalm scale` was given.
#[derive(Clone, Default)]
pub struct Wish {
    /// The machines that are to serve, and the spares. `None` keeps both as they are.
    pub machines: Option<Vec<(Machine, Duty)>>,
    /// The number of shards of a role; or with no role, of every other one.
    pub shards: Vec<(Option<String>, usize)>,
    pub gateways: Option<usize>,
    pub replace_after: Option<u64>,
}

/// One machine a line, as for `becalm cluster`. The line of a spare ends with the word `spare`.
pub fn parse_list(text: &str) -> Result<Vec<(Machine, Duty)>> {
    let mut list: Vec<(Machine, Duty)> = Vec::new();
    for (line, number) in text.trim_start_matches('\u{feff}').lines().zip(1..) {
        let mut words = Vec::from_iter(line.split('#').next().unwrap_or_default().split_whitespace());
        let is_spare = words.len() > 1 && words.pop_if(|word| word.eq_ignore_ascii_case("spare")).is_some();
        let parsed = parse_machines(&words.join(" ")).ok();
        for machine in parsed.with_context(|| format!("line {number} is not like `ADDRESS [ZONE] [spare]`"))? {
            ensure!(list.iter().all(|(it, _)| it.name != machine.name), "line {number} names `{}` again", machine.name);
            list.push((machine, if is_spare { Duty::Spare } else { Duty::Serving }));
        }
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

impl Wish {
    /// The map with this wish as its goal. It has no goal if nothing would have to be done.
    pub fn apply(&self, map: &Map) -> Result<Map> {
        let mut next = Map { replace_after: self.replace_after.unwrap_or(map.replace_after), ..map.clone() };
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
        {
            return Ok(next);
        }
        ensure!(!map.is_changing(), "another change is in progress: wait for it, or end it with --cancel");
        let in_use =
            BTreeSet::from_iter(map.nodes.iter().filter(|node| !node.is_retired).map(|node| &node.machine)).len();
        let before = if self.machines.is_some() { map.with_duty(Duty::Serving).count() } else { machines.len() };
        let gateways = self.gateways(&next, before, machines.len())?;
        let layout = next.layout();
        let with_counts = |may_merge: bool| {
            let mut loads = BTreeMap::new();
            let tiers = asked.iter().zip(0..).map(|(asked, tier)| {
                let now = layout.shards().filter(|shard| shard.tier == tier).count();
                let fitting = (machines.len() / layout.replicas(Shard { tier, index: 0 }).len()).max(1);
                let usual = match machines.len() {
                    _ if self.machines.is_none() => now,
                    after if after < in_use && may_merge => now.min(fitting),
                    after if after > before => now.max(fitting),
                    _ => now,
                };
                targets(&next, &layout, tier, asked.unwrap_or(usual), &machines, &mut loads)
            });
            let goal = Goal { tiers: tiers.collect::<Result<_>>()?, machines: machines.clone(), gateways };
            let wished = Map { goal: Some(goal), ..next.clone() };
            let forecast = Forecast::of(&wished)?;
            Ok(if forecast.steps.is_empty() { forecast.end } else { wished })
        };
        // Shards that cannot be merged are kept, unless the operator has asked for fewer.
        with_counts(true).or_else(|_: anyhow::Error| with_counts(false))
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
                let clash = map.member(&machine.name).map(|member| &member.machine.address);
                clash.map_or(Ok(()), |other| {
                    Err(anyhow::anyhow!("{} would have the name of the machine at {other}", machine.address))
                })?;
                map.members.push(Member { machine: machine.clone(), duty: Duty::Gone, ledger: None });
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
            serving.extend((*duty == Duty::Serving).then(|| member.machine.name.clone()));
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

    /// By default, gateways stay in proportion to machines.
    fn gateways(&self, map: &Map, before: usize, after: usize) -> Result<usize> {
        let now = map.nodes.iter().filter(|node| node.is_gateway() && !node.is_retired).count();
        match self.gateways {
            None => Ok((now * after).div_ceil(before).max(now.min(2))),
            Some(count) if count == now => Ok(count),
            Some(_) if map.is_on_one_host => bail!("give `becalm up` the number of gateways, with --nodes"),
            Some(_) if now == 0 => bail!("this cluster has only fronts, and takes no gateways"),
            Some(count) if (1..=after * MOST_REPLICAS_PER_MACHINE).contains(&count) => Ok(count),
            Some(count) => bail!("{after} machines cannot have {count} gateways"),
        }
    }
}

/// Whether `name` is that of a node's role or tier.
fn names(name: &str, node: &Node) -> bool {
    name.split('+').all(|role| node.has_role(role))
}

/// Divides a tier evenly, and leaves each replica where it is unless its machine is leaving or has more than its share.
/// `loads` counts the replicas that each machine has been given, of all tiers.
fn targets(
    map: &Map,
    layout: &Layout,
    tier: TierId,
    count: usize,
    machines: &[String],
    loads: &mut BTreeMap<String, usize>,
) -> Result<Vec<Target>> {
    let first_shard = Shard { tier, index: 0 };
    let (replicas, groups) = (layout.replicas(first_shard).len(), map.first.groups(first_shard).count());
    let role = map.nodes[layout.replicas(first_shard)[0] as usize].role.to_lowercase();
    ensure!(machines.len() >= replicas, "`{role}` keeps {replicas} replicas of each key, so it needs as many machines");
    let cells = if map.is_on_one_host { 1 } else { machines.len() / replicas };
    let most = (PARTITIONS / groups).min(cells * MOST_REPLICAS_PER_MACHINE);
    ensure!((1..=most).contains(&count), "`{role}` can have 1 to {most} shards here, and not {count}");

    let (share, bound) =
        ((count * replicas).div_ceil(machines.len()), |at: usize| (at * PARTITIONS).div_ceil(count) as Partition);
    // The replica indexes that each machine has been given in this tier.
    let mut given: BTreeMap<&String, Vec<usize>> = machines.iter().map(|machine| (machine, Vec::new())).collect();
    let mut targets = Vec::new();
    for (first, end) in (0..count).map(|at| (bound(at), bound(at + 1))) {
        let overlaps =
            |shard: &Shard| shard.tier == tier && layout.span(*shard).start < end && first < layout.span(*shard).end;
        let pieces =
            Vec::from_iter(layout.shards().filter(overlaps).map(|shard| machines_of(map, layout.replicas(shard))));
        let leaving = |piece: &&Vec<String>| piece.iter().filter(|machine| !given.contains_key(machine)).count();
        let mut chosen = pieces.iter().min_by_key(leaving).expect("every partition has a shard").clone();
        for index in (0..replicas).filter(|_| !map.is_on_one_host) {
            // Shards can be merged only if their replicas are on the same machines in the same order.
            let cost = |machine: &&String| {
                let is_there = pieces.iter().any(|piece| piece[index] == **machine);
                let is_in_the_way = pieces.iter().any(|piece| piece.contains(machine) && piece[index] != **machine);
                let (indexes, load) = (&given[machine], loads.get(*machine).copied().unwrap_or(0));
                let has_another_index = indexes.iter().any(|&other| other != index);
                (is_in_the_way, indexes.len() >= share, !is_there, has_another_index, indexes.len(), load)
            };
            let best = machines.iter().filter(|machine| may_put(map, &chosen, index, machine)).min_by_key(cost);
            let best = best.with_context(|| {
                format!(
                    "no machine can take the replicas of `{role}` from {} without leaving their keys in fewer zones",
                    chosen[index]
                )
            })?;
            chosen[index] = best.clone();
            given.entry(best).or_default().push(index);
            *loads.entry(best.clone()).or_default() += 1;
        }
        targets.push(Target { first, machines: chosen });
    }
    Ok(targets)
}
