//! A model of the nodes. A write is at a majority, and a blank replica needs every peer to catch up.

use becalm_cluster::{Node, Standing};

use super::*;

impl World {
    pub fn node(&self, id: NodeId) -> &Node {
        let has_moved = |open: &&becalm_cluster::Move| open.verdict == Some(becalm_cluster::Verdict::Moved);
        let moved = self.latest.moves.iter().filter(has_moved).find(|open| open.node == id);
        moved.map_or(&self.latest.nodes[id as usize], |open| &open.to)
    }

    /// A process of an earlier generation has been sent away by its peers.
    pub fn runs(&self, id: NodeId) -> bool {
        let node = self.node(id);
        !node.is_retired && self.hosts[&node.machine].running.contains(&(id, node.generation))
    }

    fn folder(&self, id: NodeId) -> Option<&Folder> {
        self.hosts[&self.node(id).machine].folders.get(&id).filter(|_| self.runs(id))
    }

    fn writable_folder(&mut self, id: NodeId) -> Option<&mut Folder> {
        let machine = self.runs(id).then(|| self.node(id).machine.clone())?;
        self.hosts.get_mut(&machine).filter(|host| !host.is_full)?.folders.get_mut(&id)
    }

    pub fn standing(&self, id: NodeId) -> Option<Standing> {
        let Some((shard, _)) = self.layout.shard_and_index(id) else {
            return self.runs(id).then(|| Standing { is_ready: true, ..Standing::default() });
        };
        let (founding, replicas) = (self.folder(id)?.founding, self.layout.replicas(shard));
        let lags = |&peer: &NodeId| peer != id && self.folder(peer).is_none_or(|it| it.founding != founding);
        let lagging = Vec::from_iter(replicas.iter().copied().filter(lags));
        let is_ready = founding.is_some() && 2 * lagging.len() < replicas.len();
        Some(Standing { is_ready, founding, lagging, ..Standing::default() })
    }

    pub fn is_well(&self, id: NodeId) -> bool {
        self.standing(id).is_some_and(|it| it.is_ready && it.lagging.is_empty())
    }

    pub fn is_healthy(&self) -> bool {
        self.latest.nodes.iter().zip(0..).all(|(node, id)| node.is_retired || self.is_well(id))
    }

    pub fn is_served(&self, key @ &(tier, partition, _): &Key) -> bool {
        let replicas = self.layout.replicas(self.layout.group_at(tier, partition).shard);
        replicas.iter().any(|&id| self.folder(id).is_some_and(|folder| folder.keys.contains(key)))
    }

    pub fn write_a_key(&mut self) {
        let (tier, partition) = (self.rng.u16(..2), self.rng.usize(..becalm_node::PARTITIONS) as Partition);
        let mut quorum = self.layout.replicas(self.layout.group_at(tier, partition).shard).to_vec();
        let (key, majority) = ((tier, partition, self.rng.usize(..)), quorum.len() / 2 + 1);
        quorum.retain(|&id| self.standing(id).is_some_and(|it| it.is_ready) && self.writable_folder(id).is_some());
        self.rng.shuffle(&mut quorum);
        for &id in quorum.get(..majority).unwrap_or_default() {
            self.writable_folder(id).unwrap().keys.insert(key);
            self.acknowledged.insert(key);
        }
    }

    /// The replicas of each shard all of which run, and the folders of those that have data.
    fn whole_shards(&self) -> Vec<(Vec<NodeId>, Vec<Folder>)> {
        let with_data = |replicas: &[NodeId]| {
            let folders = replicas.iter().map(|&id| self.folder(id)).collect::<Option<Vec<_>>>()?;
            Some((replicas.to_vec(), folders.into_iter().filter(|it| it.founding.is_some()).cloned().collect()))
        };
        self.layout.shards().filter_map(|shard| with_data(self.layout.replicas(shard))).collect()
    }

    /// Only blank replicas catch up, so that every key has as few copies as it can.
    pub fn replicate(&mut self) {
        for (replicas, sound) in self.whole_shards().into_iter().filter(|(all, sound)| 2 * sound.len() > all.len()) {
            for id in replicas {
                if let Some(blank) = self.writable_folder(id).filter(|folder| folder.founding.is_none()) {
                    (blank.founding, blank.keys) =
                        (sound[0].founding, sound.iter().flat_map(|it| it.keys.clone()).collect());
                }
            }
        }
    }

    /// Founds each shard again of which most replicas are blank, with all that the others have.
    pub fn force_recoveries(&mut self) {
        for (replicas, sound) in self.whole_shards().into_iter().filter(|(all, sound)| 2 * sound.len() < all.len()) {
            if replicas.iter().all(|&id| self.writable_folder(id).is_some()) {
                let (shard, _) = self.layout.shard_and_index(replicas[0]).unwrap();
                let (founding, keys) =
                    (self.rng.u64(..), BTreeSet::from_iter(sound.into_iter().flat_map(|it| it.keys)));
                let is_of_it = |key: &&Key| key.0 == shard.tier && self.layout.span(shard).contains(&key.1);
                self.given_up.extend(self.acknowledged.difference(&keys).filter(is_of_it));
                println!("forced recovery of {replicas:?}");
                for id in replicas {
                    let folder = self.writable_folder(id).unwrap();
                    (folder.founding, folder.keys) = (Some(founding), keys.clone());
                }
            }
        }
    }
}
