//! Has one replica open a cut, and finds the replicas whose images of it count.

use std::collections::{BTreeMap, BTreeSet};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, bail, ensure};
use becalm_cluster::{Cluster, Deployed, Map, Node};
use becalm_node::{ClosedCut, NodeId, Version};
use becalm_operate::admin::{Admin, Answer};
use becalm_server::backup::Standing;
use chrono::{DateTime, Utc};

use crate::Program;

const BETWEEN_LOOKS: Duration = Duration::from_millis(20);
/// An opener may first have to dial thousands of nodes.
const OPENING_LIMIT: Duration = Duration::from_secs(60);

pub struct Cut {
    pub number: u64,
    pub began: DateTime<Utc>,
    pub map: Map,
    pub program: Program,
    pub chosen: BTreeSet<NodeId>,
}

/// Asks a replica how its image stands, and has it keep that if it is of the cut with this `number`.
pub fn standing(admin: &Admin, node: &Node, number: u64) -> Result<Standing> {
    Ok(serde_json::from_slice(&admin.send(node, "GET", &format!("/backup?keep={number}"), b"")?)?)
}

/// A replica that misses this deletes its image a little later.
pub fn release(admin: &Admin, node: &Node, number: u64) {
    _ = admin.send(node, "POST", &format!("/backup/release?cut={number}"), b"");
}

/// Does something for each of some nodes, all at once, and gives what succeeded.
pub fn for_each<T: Send>(
    (admin, cluster): (&Admin, &Cluster),
    ids: &BTreeSet<NodeId>,
    ask: impl Fn(&Node) -> Option<T> + Sync,
) -> BTreeMap<NodeId, T> {
    let names = BTreeSet::from_iter(ids.iter().map(|&id| &cluster.nodes[id as usize].name));
    let answers = admin.with_each(|node| names.contains(&node.name).then(|| ask(node)).flatten());
    (0..).zip(answers).filter_map(|(id, answer)| Some((id, answer?))).collect()
}

/// Each `attempt` asks another replica to open the cut. `own` has the numbers of this command's cuts, whose images a replica
/// that was away may still have. An error is an obstacle that may pass.
pub fn take(admin: &Admin, cluster: &Cluster, attempt: usize, own: &mut BTreeSet<u64>) -> Result<Cut> {
    let answers = admin.ask_all();
    let ready = ready_replicas(cluster, &answers)?;
    let opener = &cluster.nodes[*ready.iter().cycle().nth(attempt).expect("some replica is ready") as usize];
    let (map, program) = (map_of(admin, cluster, opener)?, program_of(admin)?);
    let points = || for_each((admin, cluster), &ready, |node| standing(admin, node, 0).ok()?.point);
    ensure!(
        points().values().all(|it| own.contains(&it.number)),
        "another backup of this cluster is being taken, or was until under 20 s ago"
    );

    let (began, closed) = (Utc::now(), open(admin, opener).context("the cut has failed"));
    let (layout, points) = (map.layout(), points());
    own.extend(points.values().map(|it| it.number));
    let cut = closed.and_then(|closed| {
        let chosen = closed.choose(&layout, &points).map_err(|shard| {
            anyhow!("no majority of {} took part in the cut", names(cluster, layout.replicas(shard)))
        })?;
        Ok(Cut { number: closed.number, began, map, program, chosen })
    });
    let is_unwanted = |id: &NodeId| !cut.as_ref().is_ok_and(|cut| cut.chosen.contains(id));
    for_each((admin, cluster), &points.keys().copied().filter(is_unwanted).collect(), |node| {
        cluster.node_id(&node.name).ok().map(|id| release(admin, node, points[&id].number))
    });
    // A node that has begun to serve another version since the last look may have written in it before the cut.
    cut.and_then(|cut| (program_of(admin)? == cut.program).then_some(cut).context("an edit has just been rolled out"))
}

fn open(admin: &Admin, opener: &Node) -> Result<ClosedCut> {
    admin.send(opener, "POST", "/backup/open", b"")?;
    let deadline = Instant::now() + OPENING_LIMIT;
    while Instant::now() < deadline {
        std::thread::sleep(BETWEEN_LOOKS);
        if let Some(outcome) = standing(admin, opener, 0)?.outcome {
            return outcome.map_err(anyhow::Error::msg);
        }
    }
    bail!("`{}` has not ended it", opener.name)
}

/// Fails unless they are a majority of every shard, and none is held.
fn ready_replicas(cluster: &Cluster, answers: &[Answer]) -> Result<BTreeSet<NodeId>> {
    let replicas = || (0..).zip(cluster.nodes.iter().zip(answers)).filter(|(_, (node, _))| node.keeps_data());
    let is_ready = |id: &NodeId| answers.get(*id as usize).is_some_and(|it| it.as_ref().is_ok_and(|it| it.ready));
    for (id, (node, answer)) in replicas() {
        let shard = answers.iter().flatten().map(|it| &it.shard[..]).find(|it| it.contains(&id)).unwrap_or_default();
        ensure!(
            is_ready(&id) || 2 * shard.iter().filter(|id| is_ready(id)).count() > shard.len(),
            "no majority of the shard of `{}` is ready{}",
            node.name,
            answer.as_ref().err().map(|why| format!(" ({why})")).unwrap_or_default()
        );
        ensure!(
            !answer.as_ref().is_ok_and(|it| it.held.is_some()),
            "the shard of `{}` is held, until it has been reconciled and resumed",
            node.name
        );
    }
    Some(BTreeSet::from_iter(replicas().map(|(id, _)| id).filter(is_ready)))
        .filter(|ready| !ready.is_empty())
        .context("the cluster has no node that keeps data")
}

fn map_of(admin: &Admin, cluster: &Cluster, node: &Node) -> Result<Map> {
    let layout = admin.layout(node)?;
    let is_known = cluster.map.as_ref().map_or(layout.version == cluster.version, |map| map.recuts == layout.recuts);
    ensure!(is_known, "the nodes have another map than this command: `becalm scale CLUSTER` fetches theirs");
    Ok(cluster.map.as_deref().cloned().unwrap_or_else(|| Map::of_the_file(cluster, layout)))
}

fn program_of(admin: &Admin) -> Result<Program> {
    let all = Vec::from_iter(admin.deployed().into_iter().filter_map(|(node, deployed)| Some((node, deployed?))));
    let versions = Vec::from_iter(all.iter().map(|(node, it)| (*node, &it.carries[..], it.serves)));
    let (node, first) = &all[representative(&versions)?];
    if node.http.is_none() {
        check_without_gateways(first, admin.cluster.serve.as_deref())?;
    }
    let texts = |all: &[Version]| all.iter().map(|&it| Ok((it, admin.source(node, it)?))).collect::<Result<_>>();
    let (versions, history) = (texts(&first.carries)?, texts(&first.history)?);
    Ok(Program { name: first.name.clone(), serves: first.serves, versions, history })
}

/// Given what each node carries and serves, finds the index of one whose program is the cluster's. All must carry the same
/// versions. Only gateways and fronts need be restarted to serve another, so where any answers, only they must agree on that.
fn representative(all: &[(&Node, &[Version], Version)]) -> Result<usize> {
    let index = (0..all.len()).min_by_key(|&index| all[index].0.http.is_none()).context("no node answers")?;
    let (node, carries, serves) = all[index];
    let is_alike = |other: &Node| other.http.is_some() == node.http.is_some();
    if let Some((other, ..)) = all.iter().find(|it| it.1 != carries || it.2 != serves && is_alike(it.0)) {
        bail!("an edit is being rolled out: `{}` and `{}` differ in their program", node.name, other.name);
    }
    Ok(index)
}

/// An edit may have gone out, or been rolled back, at the gateways alone. So a `replica` speaks for them only if neither the
/// guards nor the cluster file's `serve` name another version.
fn check_without_gateways(replica: &Deployed, serve: Option<&str>) -> Result<()> {
    ensure!(
        replica.guards.served_after(replica.serves).is_empty()
            && serve.is_none_or(|it| Version::from_str_radix(it, 16) == Ok(replica.serves)),
        "no gateway says which version is served, and it may not be that of the replicas: start one"
    );
    Ok(())
}

fn names(cluster: &Cluster, ids: &[NodeId]) -> String {
    Vec::from_iter(ids.iter().map(|&id| &*cluster.nodes[id as usize].name)).join(", ")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_edit_is_out_once_every_node_carries_it_and_every_gateway_serves_it() {
        let (replica, both) = (&Node::default(), &[2, 1][..]);
        let gateway = &Node { http: "127.0.0.1:80".parse().ok(), ..Node::default() };
        assert_eq!(representative(&[(replica, both, 1), (gateway, both, 2), (replica, both, 2)]).unwrap(), 1);
        representative(&[(replica, both, 2), (gateway, both, 2), (gateway, both, 1)]).unwrap_err();
        representative(&[(replica, &[1], 1), (gateway, both, 1)]).unwrap_err();
    }
}
