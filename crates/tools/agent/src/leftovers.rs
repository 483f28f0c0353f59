//! What becomes of a *leftover*: the data of a replica that has been retired, or placed on another machine, or its
//! copy for a move that was called off.
//!
//! It is deleted only on proof that others have it: every replica of each shard that now has any of its keys is sound,
//! under a founding that goes on with its history. Being sound is not enough, since a shard that was founded again may have
//! begun empty. Nor is a majority, in which one copy may have a block that nobody has yet failed to read. Data for which
//! no such proof can ever come is set aside. `journal/deleting-on-proof.md` has the reasons.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use anyhow::{Context, Result};
use becalm_cluster::{Cluster, Map, Node, Standing, Storage};
use becalm_node::{Layout, NodeId};
use becalm_operate::admin::Admin;

use crate::heirs::Estate;
use crate::messages::{Job, Report, Request, Stamp};
use crate::tending::{BUSY_PAUSE, IDLE_PAUSE};
use crate::{Agent, folders, plan};

pub type Standings = BTreeMap<NodeId, Standing>;

/// Shows that a leftover has nothing which its successors lack. Only [`fate`] makes one.
#[derive(Debug, PartialEq)]
pub struct Proof(());

#[derive(Debug, PartialEq)]
pub enum Fate {
    Superseded(Proof),
    /// Its successors serve its history, but some replica of theirs is not sound. That can last, so it holds up no change.
    Retained,
    /// Its successors have yet to say that they have it.
    Undecided,
    /// Its successors are of another history, or nothing shows which it is of.
    Forsaken,
}

/// What a leftover's folder shows of its history.
#[derive(Clone, Copy)]
pub enum History {
    Blank,
    /// The nonce of the last founding under which its replica was seen to run.
    Of(u64),
    Unknown,
}

/// Judges the leftover of a replica by how the living replicas stand.
pub fn fate(layout: &Layout, id: NodeId, history: History, standings: &Standings) -> Fate {
    let (shard, _) = layout.shard_and_index(id).expect("only a replica has data");
    let founding = match history {
        History::Of(founding) => Some(founding),
        History::Blank => layout.last_founding(shard),
        History::Unknown => None,
    };
    let unproven = if matches!(history, History::Blank) { Fate::Superseded(Proof(())) } else { Fate::Forsaken };
    let Some(descendants) = founding.and_then(|founding| layout.descendants(shard, founding)) else { return unproven };
    let most_are_ready = |shard, is_under: &dyn Fn(u64) -> bool| {
        most_of(layout.replicas(shard), standings, |it| it.is_ready && it.founding.is_some_and(is_under))
    };
    let all_are_sound = |(&shard, &founding)| {
        let is_sound = |it: &Standing| it.is_sound() && it.lagging.is_empty() && it.founding == Some(founding);
        layout.replicas(shard).iter().all(|id| standings.get(id).is_some_and(is_sound))
    };
    if descendants.iter().all(|(&shard, &founding)| most_are_ready(shard, &|it| it == founding)) {
        let is_needless = matches!(history, History::Blank) || descendants.iter().all(all_are_sound);
        if is_needless { Fate::Superseded(Proof(())) } else { Fate::Retained }
    } else if descendants.iter().any(|(&shard, &founding)| most_are_ready(shard, &|it| it != founding)) {
        unproven
    } else {
        Fate::Undecided
    }
}

/// Whether a majority of these replicas has answered, and passes the test.
pub fn most_of(replicas: &[NodeId], standings: &Standings, test: impl Fn(&Standing) -> bool) -> bool {
    2 * replicas.iter().filter(|id| standings.get(id).is_some_and(&test)).count() > replicas.len()
}

impl Agent {
    /// The replicas that have data here, although they are retired or elsewhere.
    pub(crate) fn leftovers(&self, cluster: &Cluster) -> Vec<NodeId> {
        let has_left = |node: &Node| node.is_retired || !self.hosts(node) && !node.generation.is_of_the_file();
        let is_leftover = |node: &Node| node.has_disk() && has_left(node) && folders::has_any(&self.storage(node));
        cluster.nodes.iter().zip(0..).filter(|(node, _)| is_leftover(node)).map(|(_, id)| id).collect()
    }

    /// The replicas that have been placed here again beside their retained data, and still have the anchor that went with that.
    fn returned(&self, cluster: &Cluster) -> Vec<NodeId> {
        let has_returned = |node: &Node| node.has_disk() && folders::has_earlier_anchor(&self.storage(node));
        self.living_here(cluster).into_iter().filter(|&id| has_returned(&cluster.nodes[id as usize])).collect()
    }

    /// Asks a node of this machine how it stands, and notes in its folder which history that is of.
    pub(crate) fn standing_of(&self, admin: &Admin, node: &Node) -> Result<Standing> {
        let standing = admin.standing(node)?;
        // Without a true note, as on a full disk, the data is only kept for longer. On one host no replica leaves but by a
        // recut, whose votes name its history.
        if let Some(founding) = standing.founding.filter(|_| !self.setup.hosts_all) {
            _ = folders::note_history(&self.storage(node), founding);
        }
        Ok(standing)
    }

    /// Asks the agents of these living nodes how they stand now, and returns as soon as the answers are enough.
    pub(crate) fn ask_about(&self, map: &Map, ids: &[NodeId], are_enough: impl Fn(&Standings) -> bool) -> Standings {
        let nodes = map.placed();
        let host = |id: NodeId| &plan::host_of(map, &nodes[id as usize].machine).name;
        let hosts = BTreeSet::from_iter(ids.iter().map(|&id| host(id)));
        let hosts = hosts.into_iter().map(|name| plan::host_of(map, name).clone()).collect();
        let mut standings = Standings::new();
        for (name, report) in self.agents.ask_all::<Report>(hosts, &Request::Report(Stamp::of(Some(map)))) {
            let reported = report.into_iter().flat_map(|report| report.nodes);
            standings.extend(reported.filter(|(id, _)| ids.contains(id) && *host(*id) == name));
            if are_enough(&standings) {
                break;
            }
        }
        standings
    }

    /// Begins to judge the leftovers that have stopped for good, once any heirs that they have on this machine are ready.
    /// `copies` were staged in vain, and are judged too.
    pub(crate) fn tend_leftovers(
        self: &Arc<Self>,
        cluster: &Cluster,
        map: &Map,
        here: &Standings,
        copies: Vec<(NodeId, Storage)>,
    ) {
        let is_awaited = |id: &NodeId| {
            let node = &cluster.nodes[*id as usize];
            self.hosts(node) && !node.is_retired && !here.get(id).is_some_and(|it| it.is_ready)
        };
        let mut due = self.leftovers(cluster);
        // A replica may have been placed here again, or an operator have deleted its folder.
        let left = due.iter().map(|&id| self.storage(&cluster.nodes[id as usize]).data);
        let left = left.chain(copies.iter().map(|(_, copy)| copy.data.clone()));
        let storage = |id: NodeId| self.storage(&cluster.nodes[id as usize]);
        let returned = self.returned(cluster);
        let left = BTreeSet::from_iter(left.chain(returned.iter().map(|&id| folders::withdrawn_anchor(&storage(id)))));
        self.state().retained.retain(|folder| left.contains(folder));
        due.retain(|&id| {
            let estate = map.recuts.iter().find_map(|recut| Estate::of_source(map, recut, id));
            !estate.is_some_and(|estate| estate.heirs.iter().any(is_awaited))
        });
        if !due.is_empty()
            || !returned.is_empty()
            || !copies.is_empty()
            || folders::half_deleted(&self.setup.dir).is_some()
        {
            self.begin(Job::Deletion, move |agent| {
                folders::finish_deleting(&agent.setup.dir).context("cannot delete old data")?;
                let mut outcomes = Vec::from_iter(due.into_iter().map(|id| agent.dispose_of(id)));
                agent.state().being_deleted = None;
                outcomes.extend(returned.into_iter().map(|id| agent.dispose_of_earlier_anchor(id)));
                outcomes.extend(copies.iter().map(|(id, copy)| {
                    let cluster = agent.cluster();
                    let fate = agent.judge(&cluster, *id, folders::history(copy)?);
                    agent.carry_out(fate, &cluster.nodes[*id as usize], copy)
                }));
                // The end of a job wakes the tending, which would begin this one again at once.
                if outcomes.iter().any(|outcome| matches!(outcome, Ok(false))) {
                    let can_last =
                        agent.map().is_some_and(|map| !map.is_changing()) && !agent.state().retained.is_empty();
                    std::thread::sleep(if can_last { IDLE_PAUSE } else { BUSY_PAUSE });
                }
                outcomes.into_iter().try_for_each(|outcome| outcome.map(drop))
            });
        }
    }

    /// Deletes a leftover or sets it aside, if its fate is known. Returns whether it has gone.
    fn dispose_of(&self, id: NodeId) -> Result<bool> {
        let cluster = self.cluster();
        let (map, node) = (cluster.map.as_deref().expect("a leftover is of a change"), &cluster.nodes[id as usize]);
        let (layout, storage) = (map.layout(), self.storage(node));
        let lock = folders::lock(&storage);
        if storage.anchor.exists() || lock.is_none() && storage.data.exists() {
            return Ok(false);
        }
        folders::outdate(&storage)?;
        let (shard, _) = layout.shard_and_index(id).expect("only a replica has data");
        let history = match (folders::history(&storage)?, layout.last_founding(shard)) {
            // On one host a replica has only ever had one folder, which is therefore the one that voted.
            (History::Unknown, Some(founding)) if self.setup.hosts_all => History::Of(founding),
            (history, _) => history,
        };
        let fate = self.judge(&cluster, id, history);
        // The replica may have been placed here again meanwhile. From now on that must wait.
        let mut state = self.state();
        if !self.leftovers(&state.cluster).contains(&id) {
            return Ok(true);
        }
        state.being_deleted = Some(id);
        drop(state);
        self.carry_out(fate, node, &storage)
    }

    /// Deletes the earlier anchor of a replica that has returned, or retains it. Returns whether it has gone.
    fn dispose_of_earlier_anchor(&self, id: NodeId) -> Result<bool> {
        let cluster = self.cluster();
        let storage = self.storage(&cluster.nodes[id as usize]);
        let anchor = folders::withdrawn_anchor(&storage);
        // No step or replacement may wait for this, since it may itself wait for one.
        self.state().retained.insert(anchor.clone());
        // A blank folder needs no proof, but the anchor beside it does.
        let history @ History::Of(_) = folders::history(&storage)? else { return Ok(false) };
        let Fate::Superseded(proof) = self.judge(&cluster, id, history) else { return Ok(false) };
        // The replica may have left again meanwhile. No anchor is withdrawn while the state is locked.
        let mut state = self.state();
        let is_unchanged = state.cluster.nodes[id as usize].generation == cluster.nodes[id as usize].generation;
        if !is_unchanged || !self.returned(&state.cluster).contains(&id) {
            return Ok(false);
        }
        let deleted = folders::delete_withdrawn_anchor(&storage, &proof);
        state.retained.remove(&anchor);
        deleted.with_context(|| format!("cannot delete {}", anchor.display())).map(|()| true)
    }

    /// Asks the successors of a replica what is to become of its data.
    fn judge(&self, cluster: &Cluster, id: NodeId, history: History) -> Fate {
        let map = cluster.map.as_deref().expect("a leftover is of a change");
        let layout = map.layout();
        let (shard, _) = layout.shard_and_index(id).expect("only a replica has data");
        let successors = BTreeSet::from_iter(layout.groups_over(shard.tier, layout.span(shard)).map(|it| it.shard));
        let successors = Vec::from_iter(successors.into_iter().flat_map(|shard| layout.replicas(shard)).copied());
        let judge = |standings: &Standings| fate(&layout, id, history, standings);
        judge(
            &self
                .ask_about(map, &successors, |standings| !matches!(judge(standings), Fate::Undecided | Fate::Retained)),
        )
    }

    /// Returns whether the data has gone.
    fn carry_out(&self, fate: Fate, node: &Node, storage: &Storage) -> Result<bool> {
        if !matches!(fate, Fate::Undecided | Fate::Retained) {
            self.state().retained.remove(&storage.data);
        }
        match fate {
            Fate::Undecided => return Ok(false),
            Fate::Retained => {
                self.state().retained.insert(storage.data.clone());
                return Ok(false);
            }
            Fate::Superseded(proof) => {
                let deleted = folders::withdraw_anchor(storage).and_then(|()| folders::delete_gently(storage, &proof));
                let kept = deleted.with_context(|| format!("cannot delete {}", storage.data.display()))?;
                self.log(format_args!("deleted the data that `{}` left here", node.name));
                if let Some(kept) = kept {
                    self.log(format_args!("keeps what `{}` had set aside as {}", node.name, kept.display()));
                }
            }
            Fate::Forsaken => {
                let kept = folders::set_aside(storage);
                let kept = kept.with_context(|| format!("cannot rename {}", storage.data.display()))?;
                self.log(format_args!(
                    "keeps the data that `{}` left here as {}, since nothing shows that any replica has it",
                    node.name,
                    kept.display()
                ));
            }
        }
        Ok(true)
    }
}

#[cfg(test)]
mod tests;
