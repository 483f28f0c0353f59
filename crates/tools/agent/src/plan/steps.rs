//! The steps towards a map's goal, and how each changes the map.

use anyhow::{Result, anyhow, bail};
use becalm_cluster::{Duty, Generation, Goal, Map, Move, Node, OpenRecut, Target};
use becalm_node::{Heir, Layout, NodeId, PARTITIONS, Partition, Recut, Shard};

use super::{host_of, machines_of, may_put, nodes};
use crate::heirs::Estate;

/// A machine sends or receives at most this many replicas at once.
const MOVES_PER_MACHINE: usize = 2;

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    AddGateway {
        machine: String,
    },
    /// `firsts` has the first partition of each heir.
    Recut {
        sources: Vec<Shard>,
        firsts: Vec<Partition>,
    },
    /// A replica is copied there. A gateway or a hub is only started there.
    Move {
        node: NodeId,
        to: String,
    },
    RemoveGateway(NodeId),
    Finish,
}

/// The steps that can be taken next, side by side. It fails if the goal cannot be reached safely.
pub fn next_steps(map: &Map) -> Result<Vec<Step>> {
    let (goal, layout) = (map.goal.as_ref().expect("there is a goal"), map.layout());
    let gateways = || map.nodes.iter().filter(|node| node.is_gateway() && !node.is_retired);
    let emptiest = |role: &str| {
        let alike =
            |machine| map.nodes.iter().filter(|it| !it.is_retired && it.role == role && it.machine == machine).count();
        let machine = goal.machines.iter().min_by_key(|machine| (alike(machine.as_str()), nodes::load(map, machine)));
        machine.expect("a goal has machines").clone()
    };
    if let Some(gateway) = gateways().next().filter(|_| gateways().count() < goal.gateways) {
        return Ok(vec![Step::AddGateway { machine: emptiest(&gateway.role) }]);
    }
    if let Some(recut) = goal.tiers.iter().zip(0..).find_map(|(targets, tier)| next_recut(map, &layout, tier, targets))
    {
        return Ok(vec![recut]);
    }
    let moves = layout.shards().filter_map(|shard| next_move(map, &layout, goal, shard).transpose());
    let moves = moves.collect::<Result<Vec<_>>>()?;
    if !moves.is_empty() || !map.moves.is_empty() {
        return Ok(moves);
    }
    let straggler =
        map.nodes.iter().zip(0..).find(|(node, _)| !node.is_retired && !goal.machines.contains(&node.machine));
    Ok(vec![match straggler {
        Some((node, id)) if node.is_gateway() && gateways().count() > goal.gateways => Step::RemoveGateway(id),
        Some((node, id)) => Step::Move { node: id, to: emptiest(&node.role) },
        None if gateways().count() > goal.gateways => Step::RemoveGateway(
            map.nodes.iter().rposition(|it| it.is_gateway() && !it.is_retired).expect("there is one") as NodeId,
        ),
        None => Step::Finish,
    }])
}

fn next_recut(map: &Map, layout: &Layout, tier: u16, targets: &[Target]) -> Option<Step> {
    let shards = Vec::from_iter(layout.shards().filter(|shard| shard.tier == tier));
    let hosts =
        |shard| Vec::from_iter(machines_of(map, layout.replicas(shard)).iter().map(|it| &host_of(map, it).name));
    let recut = |sources: &[Shard]| {
        let (start, end) = (layout.span(sources[0]).start, layout.span(sources[sources.len() - 1]).end);
        let inner = targets.iter().map(|target| target.first).filter(|first| (start + 1..end).contains(first));
        let firsts = Vec::from_iter([start].into_iter().chain(inner));
        (sources.len() > 1 || firsts.len() > 1).then(|| Step::Recut { sources: sources.into(), firsts })
    };
    // Each run of shards begins and ends at a boundary of the goal.
    let mut runs = shards.chunk_by(|_, &next| targets.iter().all(|target| target.first != layout.span(next).start));
    runs.find_map(|run| match run.iter().all(|&shard| hosts(shard) == hosts(run[0])) {
        true => recut(run),
        false => run.chunks(1).find_map(recut),
    })
}

/// The shard lies within one of the goal's.
fn next_move(map: &Map, layout: &Layout, goal: &Goal, shard: Shard) -> Result<Option<Step>> {
    let (replicas, targets) = (layout.replicas(shard), &goal.tiers[usize::from(shard.tier)]);
    let target =
        targets.iter().rfind(|target| target.first <= layout.span(shard).start).expect("the first begins at 0");
    let (now, wanted) = (machines_of(map, replicas), &target.machines);
    let misplaced =
        Vec::from_iter((0..now.len()).filter(|&index| host_of(map, &now[index]) != host_of(map, &wanted[index])));
    if misplaced.is_empty() || map.moves.iter().any(|open| replicas.contains(&open.node)) {
        return Ok(None);
    }
    match misplaced.into_iter().find(|&index| may_put(map, &now, index, &wanted[index])) {
        Some(index) => Ok(Some(Step::Move { node: replicas[index], to: wanted[index].clone() })),
        None => bail!(
            "the shard of `{}` is on {}, and must be on {}, in that order, to be merged. On the way, two of its replicas \
             would share a machine or a zone. Keep its role's present number of shards",
            map.nodes[replicas[0] as usize].name,
            now.join(", "),
            wanted.join(", ")
        ),
    }
}

impl Step {
    /// Whether the changes that are open leave room for this one.
    pub fn has_room_in(&self, map: &Map) -> bool {
        let ends = |node: NodeId, to| [&map.nodes[node as usize].machine, to];
        let moves_at = |machine| map.moves.iter().filter(|it| ends(it.node, &it.to.machine).contains(&machine)).count();
        match self {
            Step::Move { node, to } => ends(*node, to).into_iter().all(|machine| moves_at(machine) < MOVES_PER_MACHINE),
            _ => map.moves.is_empty(),
        }
    }

    /// The replicas that must all be healthy for the step to begin.
    pub fn replicas(&self, layout: &Layout) -> Vec<NodeId> {
        let shards = match self {
            Step::Recut { sources, .. } => sources.clone(),
            Step::Move { node, .. } => Vec::from_iter(layout.shard_and_index(*node).map(|(shard, _)| shard)),
            Step::Finish => layout.shards().collect(),
            Step::AddGateway { .. } | Step::RemoveGateway(_) => Vec::new(),
        };
        shards.into_iter().flat_map(|shard| layout.replicas(shard)).copied().collect()
    }

    pub fn begin(&self, map: &mut Map) -> Result<()> {
        assert!(map.recut.is_none(), "an open recut has the next node ids");
        match self {
            Step::AddGateway { machine } => {
                let like =
                    map.nodes.iter().find(|node| node.is_gateway() && !node.is_retired).expect("there is one").clone();
                let name = nodes::new_name(map.nodes.iter(), &like.role);
                let gateway = nodes::place_anew(map, &Node { name, ..like }, machine)?;
                map.nodes.push(gateway);
            }
            Step::Recut { sources, firsts } => open_recut(map, sources, firsts)?,
            Step::Move { node, to } => match nodes::place_anew(map, &map.nodes[*node as usize].clone(), to)? {
                to if to.has_disk() => map.moves.push(Move { node: *node, to, is_unwanted: false, verdict: None }),
                to => map.nodes[*node as usize] = to,
            },
            Step::RemoveGateway(node) => map.nodes[*node as usize].is_retired = true,
            Step::Finish => {
                let Goal { machines, .. } = map.goal.take().expect("there is a goal");
                let serving = map.members.iter_mut().filter(|member| member.duty == Duty::Serving);
                serving
                    .filter(|member| !machines.contains(&member.machine.name))
                    .for_each(|member| member.duty = Duty::Gone);
            }
        }
        Ok(())
    }

    pub fn describe(&self, map: &Map) -> String {
        match self {
            Step::AddGateway { machine } => format!("start a gateway on {machine}"),
            Step::Recut { sources, firsts } => {
                let role = map.nodes[map.first.tiers[usize::from(sources[0].tier)][0][0] as usize].role.to_lowercase();
                match (sources.len(), firsts.len()) {
                    (1, heirs) => format!("split a shard of {role} into {heirs}"),
                    (sources, 1) => format!("merge {sources} shards of {role}"),
                    (sources, heirs) => format!("recut {sources} shards of {role} into {heirs}"),
                }
            }
            Step::Move { node, to } => {
                let Node { name, machine, .. } = &map.nodes[*node as usize];
                format!("move {name} from {machine} to {to}")
            }
            Step::RemoveGateway(node) => {
                let Node { name, machine, .. } = &map.nodes[*node as usize];
                format!("stop {name} on {machine}")
            }
            Step::Finish => "the change is complete".into(),
        }
    }
}

fn open_recut(map: &mut Map, sources: &[Shard], firsts: &[Partition]) -> Result<()> {
    let layout = map.layout();
    let (replicas, end) = (layout.replicas(sources[0]).len(), layout.span(sources[sources.len() - 1]).end);
    let heir = |(index, &first): (usize, &Partition)| Heir {
        first,
        replicas: ((map.nodes.len() + index * replicas) as NodeId..).take(replicas).collect(),
    };
    // A sliver that is on its way to a merge may have fewer partitions than a shard has groups.
    let shortest =
        firsts.iter().zip(firsts[1..].iter().chain([&end])).map(|(first, end)| usize::from(end - first)).min();
    let groups = map.first.groups(Shard { index: 0, ..sources[0] }).count().min(shortest.unwrap_or(PARTITIONS));
    let (since, heirs) = (map.version + 1, firsts.iter().enumerate().map(heir).collect());
    let recut = Recut { attempt: since, sources: sources.into(), heirs, groups, votes: Vec::new() };
    layout.after(&recut).map_err(|why| anyhow!(why))?;
    map.recut = Some(OpenRecut { since, recut, nodes: Vec::new(), rounds: 0, is_closing: false });
    for (heir, index) in (0..firsts.len()).flat_map(|heir| (0..replicas).map(move |index| (heir, index))) {
        let replica = |shard: &Shard| &map.nodes[layout.replicas(*shard)[index] as usize];
        let source = replica(&sources[0]);
        let node = nodes::with_free_ports(map, source, &source.machine)?;
        // Clients that know a front's port go on using it.
        let http = sources.get(heir).map_or(node.http, |shard| replica(shard).http);
        let name = nodes::new_name(nodes::all(map), &node.role);
        let node = Node { name, http, generation: Generation::OF_AN_HEIR, ..node };
        map.recut.as_mut().expect("it was just opened").nodes.push(node);
    }
    Ok(())
}

/// Commits the open recut, which is `decided` with its votes.
pub fn commit_recut(map: &mut Map, decided: Recut) {
    for id in Estate::all(map, &decided).into_iter().flat_map(|estate| estate.sources) {
        map.nodes[id as usize].is_retired = true;
    }
    map.nodes.extend(map.recut.take().expect("a recut is open").nodes);
    map.recuts.push(decided);
}

/// Ends the moves that have a verdict.
pub fn record_verdicts(map: &mut Map) {
    map.nodes = map.placed();
    map.moves.retain(|open| open.verdict.is_none());
}
