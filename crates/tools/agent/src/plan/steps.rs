//! The steps towards a map's goal, and how each changes the map.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::iter::repeat;

use anyhow::{Result, anyhow, bail};
use becalm_cluster::{Duty, GATEWAY, Generation, Goal, HUB, Map, Move, Node, OpenRecut, Target};
use becalm_node::{Heir, Layout, NodeId, PARTITIONS, Partition, Recut, Shard};

use super::{host_of, machines_of, may_put, nodes, size_of_machine};
use crate::heirs::Estate;

/// A machine sends or receives at most this many replicas at once.
const MOVES_PER_MACHINE: usize = 2;

#[derive(Clone, Debug, PartialEq)]
pub enum Step {
    /// Adds a gateway or a hub. Those have no data, and so are never moved.
    Start {
        role: &'static str,
        machine: String,
    },
    /// `firsts` has the first partition of each heir.
    Recut {
        sources: Vec<Shard>,
        firsts: Vec<Partition>,
    },
    Move {
        node: NodeId,
        to: String,
    },
    Stop(NodeId),
    Finish,
}

/// The steps that can be taken next, side by side. It fails if the goal cannot be reached safely.
///
/// Merges come before moves, and a machine splits no shard while it has one to give away. So it never runs many more
/// replicas than it did, or will. No machine takes part in two recuts at once.
pub fn next_steps(map: &Map) -> Result<Vec<Step>> {
    let (goal, layout) = (map.goal.as_ref().expect("there is a goal"), map.layout());
    let hubs = goal.hubs.unwrap_or(nodes::living(map, HUB).count());
    // `becalm up` chooses its gateways and hubs when it starts.
    let dealt = |(role, wanted)| if map.is_on_one_host { (None, None) } else { deal(map, goal, role, wanted) };
    let [hubs, gateways] = [(HUB, hubs), (GATEWAY, goal.gateways)].map(dealt);
    if let Some(start) = hubs.0.or(gateways.0) {
        return Ok(vec![start]);
    }
    let moves = layout
        .shards()
        .filter(|&shard| !awaits_a_merge(&layout, goal, shard))
        .filter_map(|shard| next_move(map, &layout, goal, shard).transpose());
    let moves = moves.collect::<Result<Vec<_>>>()?;
    let leavers = moves.iter().map(|(node, _)| node).chain(map.moves.iter().map(|open| &open.node));
    let giving = machines_of(map, &Vec::from_iter(leavers.copied()));
    let recuts = goal.tiers.iter().zip(0..).flat_map(|(targets, tier)| possible_recuts(map, &layout, tier, targets));
    let is_due = |(sources, _): &(Vec<Shard>, _)| {
        sources.len() > 1 || machines_of(map, layout.replicas(sources[0])).iter().all(|it| !giving.contains(it))
    };
    let heirs_that_stay = |(sources, firsts): &(Vec<Shard>, Vec<Partition>)| {
        let (now, targets) = (machines_of(map, layout.replicas(sources[0])), &goal.tiers[usize::from(sources[0].tier)]);
        targets.iter().filter(|it| firsts.contains(&it.first) && it.machines.iter().any(|it| now.contains(it))).count()
    };
    let (mut due, mut busy) = (Vec::from_iter(recuts.filter(is_due)), BTreeSet::new());
    // A shard costs the more for the groups that it has, so their merge leaves the others' copies the most time.
    let groups_merged = |sources: &[Shard]| sources.get(1).map_or(0, |&shard| layout.groups(shard).count());
    due.sort_by_cached_key(|it| (it.0.len() == 1, heirs_that_stay(it), Reverse(groups_merged(&it.0))));
    due.retain(|(sources, _)| {
        let machines = machines_of(map, layout.replicas(sources[0]));
        let hosts = BTreeSet::from_iter(machines.iter().map(|machine| &host_of(map, machine).name));
        let is_free = busy.is_disjoint(&hosts);
        busy.extend(hosts.into_iter().filter(|_| is_free));
        is_free
    });
    if !due.is_empty() {
        return Ok(due.into_iter().map(|(sources, firsts)| Step::Recut { sources, firsts }).collect());
    } else if !giving.is_empty() {
        return Ok(moves.into_iter().map(|(node, to)| Step::Move { node, to }).collect());
    }
    Ok(vec![gateways.1.or(hubs.1).unwrap_or(Step::Finish)])
}

/// Deals so many gateways or hubs out to the machines that stay, by their sizes. Gives the step that starts the next one
/// which is lacking, and the step that stops the next one which is too many.
fn deal(map: &Map, goal: &Goal, role: &'static str, wanted: usize) -> (Option<Step>, Option<Step>) {
    let size = |machine: &String| if role == HUB { 1 } else { size_of_machine(map, machine) };
    let (whole, mut places) = (goal.machines.iter().map(size).sum::<usize>(), Vec::new());
    for machine in &goal.machines {
        let present = nodes::living(map, role).filter(|(node, _)| node.machine == *machine).map(|(_, id)| id);
        let (present, size, load) = (Vec::from_iter(present), size(machine), nodes::load(map, machine));
        // Unless its cores are known, a machine may have many because it is large, or has nothing else to do.
        let keeps_its_own = host_of(map, machine).cores.is_none();
        for nth in 0..(wanted * size).div_ceil(whole).max(present.len()) {
            let (node, crowding) = (present.get(nth).copied(), ((2 * nth + 1) << 16) / size);
            places.push(((node.is_none() || !keeps_its_own, crowding, node.is_none(), load), machine, node));
        }
    }
    places.sort_by_key(|&(rank, ..)| rank);
    places.truncate(wanted);
    let (empty, kept) =
        (places.iter().find(|it| it.2.is_none()), BTreeSet::from_iter(places.iter().flat_map(|it| it.2)));
    let surplus = nodes::living(map, role).find(|(_, id)| !kept.contains(id));
    (empty.map(|place| Step::Start { role, machine: place.1.clone() }), surplus.map(|(_, id)| Step::Stop(id)))
}

/// The sources and the heirs' first partitions of each recut that the goal needs, and whose sources are together.
fn possible_recuts(map: &Map, layout: &Layout, tier: u16, targets: &[Target]) -> Vec<(Vec<Shard>, Vec<Partition>)> {
    let shards = Vec::from_iter(layout.shards().filter(|shard| shard.tier == tier));
    let hosts =
        |shard| BTreeSet::from_iter(machines_of(map, layout.replicas(shard)).iter().map(|it| &host_of(map, it).name));
    let recut = |sources: &[Shard]| {
        let (start, end) = (layout.span(sources[0]).start, layout.span(sources[sources.len() - 1]).end);
        let inner = targets.iter().map(|target| target.first).filter(|first| (start + 1..end).contains(first));
        let firsts = Vec::from_iter([start].into_iter().chain(inner));
        (sources.len() > 1 || firsts.len() > 1).then(|| (sources.into(), firsts))
    };
    // Each run of shards begins and ends at a boundary of the goal.
    let runs = shards.chunk_by(|_, &next| targets.iter().all(|target| target.first != layout.span(next).start));
    let is_together = |run: &[Shard]| run.iter().all(|&shard| hosts(shard) == hosts(run[0]));
    runs.flat_map(|run| run.chunks(if is_together(run) { run.len() } else { 1 })).filter_map(recut).collect()
}

/// Whether a shard is to be merged on machines that have the pieces of another merge to gather first.
fn awaits_a_merge(layout: &Layout, goal: &Goal, shard: Shard) -> bool {
    let targets = &goal.tiers[usize::from(shard.tier)];
    let is_in_pieces = |at: usize| {
        let end = targets.get(at + 1).map_or(PARTITIONS as Partition, |next| next.first);
        layout.span(layout.group_at(shard.tier, targets[at].first).shard).end < end
    };
    let own = targets.partition_point(|target| target.first <= layout.span(shard).start) - 1;
    let is_beside = |at: &usize| targets[*at].machines.iter().all(|machine| targets[own].machines.contains(machine));
    is_in_pieces(own) && (0..own).filter(is_beside).any(is_in_pieces)
}

/// The replica that a shard moves next, and where to. Only a shard that lies within one of the goal's moves.
fn next_move(map: &Map, layout: &Layout, goal: &Goal, shard: Shard) -> Result<Option<(NodeId, String)>> {
    let (replicas, span) = (layout.replicas(shard), layout.span(shard));
    let target = goal.tiers[usize::from(shard.tier)].iter().rfind(|target| target.first < span.end);
    let (now, Target { first, machines: wanted }) =
        (machines_of(map, replicas), target.expect("the first begins at 0"));
    let is_moving = map.moves.iter().any(|open| replicas.contains(&open.node));
    if map.is_on_one_host || *first > span.start || is_moving || now.iter().all(|it| wanted.contains(it)) {
        return Ok(None);
    }
    // Shards begin with different replicas, so that all of their machines are sending.
    let indexes = (0..now.len()).map(|turn| (turn + usize::from(shard.index)) % now.len());
    let mut pairs = indexes.filter(|&index| !wanted.contains(&now[index])).flat_map(|at| repeat(at).zip(wanted));
    match pairs.find(|&(index, to)| may_put(map, &now, index, to)) {
        Some((index, to)) => Ok(Some((replicas[index], to.clone()))),
        None => bail!(
            "the shard of `{}` is on {}, and on {} its keys would be in fewer zones",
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
            Step::Start { .. } | Step::Stop(_) => Vec::new(),
        };
        shards.into_iter().flat_map(|shard| layout.replicas(shard)).copied().collect()
    }

    pub fn begin(&self, map: &mut Map) -> Result<()> {
        assert!(map.recut.is_none() || matches!(self, Step::Recut { .. }), "an open recut has the next node ids");
        match self {
            Step::Start { role, machine } => {
                let hubs = nodes::living(map, HUB).count();
                map.goal.iter_mut().for_each(|goal| _ = goal.hubs.get_or_insert(hubs));
                // One that replaces another is like it.
                let stays = |node: &Node| map.goal.as_ref().is_some_and(|goal| goal.machines.contains(&node.machine));
                let like = nodes::living(map, role).map(|(node, _)| node).min_by_key(|node| stays(node)).cloned();
                let like = like.unwrap_or(Node { role: role.to_string(), ..Node::default() });
                let node =
                    nodes::place_anew(map, &Node { name: nodes::new_name(map.nodes.iter(), role), ..like }, machine)?;
                map.nodes.push(node);
            }
            Step::Recut { sources, firsts } => open_recut(map, sources, firsts)?,
            Step::Move { node, to } => {
                let to = nodes::place_anew(map, &map.nodes[*node as usize].clone(), to)?;
                map.moves.push(Move { node: *node, to, is_unwanted: false, verdict: None });
            }
            Step::Stop(node) => map.nodes[*node as usize].is_retired = true,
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
            Step::Start { role, machine } => format!("start a {role} on {machine}"),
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
            Step::Stop(node) => {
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
    let first_id = map.nodes.len() + map.open_recuts().map(|open| open.nodes.len()).sum::<usize>();
    let heir = |(index, &first): (usize, &Partition)| Heir {
        first,
        replicas: ((first_id + index * replicas) as NodeId..).take(replicas).collect(),
    };
    // A sliver that is on its way to a merge may have fewer partitions than a shard has groups.
    let shortest =
        firsts.iter().zip(firsts[1..].iter().chain([&end])).map(|(first, end)| usize::from(end - first)).min();
    let groups = map.first.groups(Shard { index: 0, ..sources[0] }).count().min(shortest.unwrap_or(PARTITIONS));
    let (since, heirs) = (map.version + 1, firsts.iter().enumerate().map(heir).collect());
    let orders = orders_of(map, &layout, sources);
    let recut = Recut { attempt: since, sources: sources.into(), heirs, groups, votes: Vec::new(), orders };
    layout.after(&recut).map_err(|why| anyhow!(why))?;
    let open =
        OpenRecut { since, recut: recut.clone(), nodes: Vec::new(), rounds: 0, is_closing: false, queued: Vec::new() };
    match &mut map.recut {
        Some(first) => first.queued.push(open),
        None => map.recut = Some(open),
    }
    for (heir, index) in (0..firsts.len()).flat_map(|heir| (0..replicas).map(move |index| (heir, index))) {
        let replica = |shard: &Shard| &map.nodes[layout.replicas(*shard)[recut.index_in(*shard, index)] as usize];
        let source = replica(&sources[0]);
        let node = nodes::with_free_ports(map, source, &source.machine)?;
        // Clients that know a front's port go on using it.
        let http = sources.get(heir).map_or(node.http, |shard| replica(shard).http);
        let name = nodes::new_name(nodes::all(map), &node.role);
        let node = Node { name, http, generation: Generation::OF_AN_HEIR, ..node };
        let OpenRecut { nodes, queued, .. } = map.recut.as_mut().expect("it was just opened");
        queued.last_mut().map_or(nodes, |last| &mut last.nodes).push(node);
    }
    Ok(())
}

/// See [`Recut::orders`]. The heirs have their machines in the order of the first source.
fn orders_of(map: &Map, layout: &Layout, sources: &[Shard]) -> Vec<Vec<usize>> {
    let machines = Vec::from_iter(sources.iter().map(|&shard| machines_of(map, layout.replicas(shard))));
    if map.is_on_one_host || machines.iter().all(|it| *it == machines[0]) {
        return Vec::new();
    }
    let index_of = |own: &[String], machine| own.iter().position(|it| it == machine).expect("the sources are together");
    machines.iter().map(|own| machines[0].iter().map(|machine| index_of(own, machine)).collect()).collect()
}

/// Commits the first open recut, which is `decided` with its votes. The next takes its place.
pub fn commit_recut(map: &mut Map, decided: Recut) {
    for id in Estate::all(map, &decided).into_iter().flat_map(|estate| estate.sources) {
        map.nodes[id as usize].is_retired = true;
    }
    let OpenRecut { nodes, queued, .. } = map.recut.take().expect("a recut is open");
    let mut queued = queued.into_iter();
    map.recut = queued.next().map(|next| OpenRecut { queued: queued.collect(), ..next });
    map.nodes.extend(nodes);
    map.recuts.push(decided);
}

/// Ends the moves that have a verdict.
pub fn record_verdicts(map: &mut Map) {
    map.nodes = map.placed();
    map.moves.retain(|open| open.verdict.is_none());
}
