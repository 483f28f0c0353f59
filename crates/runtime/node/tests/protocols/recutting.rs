//! The steps of a recut, as a host takes them.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;

use becalm_node::*;

use crate::cluster::{Cluster, Data};

struct Map(BTreeMap<Vec<u8>, Vec<u8>>);

impl Store for Map {
    fn get(&self, key: &[u8]) -> Option<Vec<u8>> {
        touch(1);
        self.0.get(key).cloned()
    }

    fn scan(&self, from: &[u8], to: &[u8], visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) {
        self.0.range(from.to_vec()..to.to_vec()).inspect(|_| touch(1)).all(|(key, value)| visit(key, value));
    }
}

impl HeirStore for Map {
    fn put(&mut self, entries: &[(Bytes, Bytes)]) {
        assert!(entries.is_sorted_by(|a, b| a.0 < b.0), "a table's keys must ascend");
        touch(entries.len());
        self.0.extend(entries.iter().map(|(key, value)| (key.to_vec(), value.to_vec())));
        self.0.retain(|_, value| !value.is_empty());
    }
}

impl Cluster {
    /// Replaces all of a tier's shards with so many heirs.
    pub fn recut_into(&mut self, tier: TierId, heirs: usize, groups: usize) {
        let recut = self.prepare(tier, heirs, groups);
        self.carry_out(&recut);
    }

    pub fn carry_out(&mut self, recut: &Recut) {
        let tier = recut.sources[0].tier;
        self.commit(recut);
        (0..3).for_each(|machine| self.switch(recut, machine));
        self.run_until(|cluster| cluster.nodes_of(tier).into_iter().all(|node| cluster.status(node).ready));
    }

    pub fn close(&mut self, tier: TierId, heirs: usize, groups: usize) -> Recut {
        self.wait(MILLISECOND);
        let recut = self.layout().plan_recut(self.now, &self.shards_of(tier), heirs, groups).unwrap();
        self.nodes_of(tier).into_iter().for_each(|node| self.input(node, Input::Close { attempt: recut.attempt }));
        recut
    }

    pub fn prepare(&mut self, tier: TierId, heirs: usize, groups: usize) -> Recut {
        let mut recut = self.close(tier, heirs, groups);
        self.run_until(|cluster| {
            cluster.nodes_of(tier).into_iter().all(|it| cluster.status(it).recut != RecutState::Closing)
        });
        let vote_of = |node| match self.status(node).recut {
            RecutState::Prepared(vote) => Some(vote),
            other => panic!("node {node} is at {other:?}"),
        };
        assert!(recut.decide(&self.layout(), vote_of));
        recut
    }

    /// Tells only the nodes that start from now on.
    pub fn commit_quietly(&mut self, recut: &Recut) {
        self.recut = Some(self.layout().after(recut).unwrap());
    }

    pub fn commit(&mut self, recut: &Recut) {
        self.commit_quietly(recut);
        (0..self.layout().nodes as NodeId).for_each(|node| self.tell_layout(node));
    }

    pub fn tell_layout(&mut self, node: NodeId) {
        self.input(node, Input::Layout(Arc::new(self.layout())));
    }

    /// Builds the heirs that have this replica index, erases their sources, and starts them.
    pub fn switch(&mut self, recut: &Recut, machine: usize) {
        let sources = recut.sources_at(&self.layout(), machine);
        self.run_until(|cluster| sources.iter().all(|&node| cluster.status(node).recut != RecutState::Retiring));
        let is_fit = sources.iter().all(|&node| self.status(node).recut != RecutState::Unfit);
        let data = Vec::from_iter(sources.iter().map(|&node| self.data(node)));
        sources.iter().for_each(|&node| self.kill(node));
        for node in recut.heirs.iter().map(|heir| heir.replicas[machine]) {
            // Nothing is left of an heir that was built before.
            self.start(node);
            self.anchors.remove(&node);
            self.restart_with(node, Data::default());
            if is_fit {
                let (heir, incarnation) = build(&self.layout(), node, &data);
                self.anchors.insert(node, Anchor { incarnation, position: heir.checkpoint });
                self.restart_with(node, heir);
            }
        }
    }
}

fn build(layout: &Layout, node: NodeId, sources: &[Data]) -> (Data, Incarnation) {
    let span = layout.span(layout.shard_and_index(node).unwrap().0);
    let is_own = |(key, _): &(Vec<u8>, _)| key[0] > 0 && span.contains(&(u16::from_be_bytes([key[1], key[2]]) >> 2));
    let mut builder = HeirBuilder::new(layout, node, &Tuning { bucket_bits: 4, ..Tuning::default() }).unwrap();
    let all = || sources.iter().flat_map(|data| data.store.clone());
    let copy = |(key, value): (Vec<u8>, Vec<u8>)| builder.copy_of(&key, &value).map(|it| (key, it.into_owned()));
    let mut store = Map(all().filter(is_own).filter_map(copy).collect());
    builder.follow_homes(&mut store, all().filter(|(key, _)| key[0] > 0));
    builder.count_all(&store);
    let sources = Vec::from_iter(sources.iter().map(|data| {
        let mut tail = Tail::default();
        data.log.values().for_each(|batch| tail.read(batch));
        (Map(data.store.clone()), tail)
    }));
    let sources = Vec::from_iter(sources.iter().map(|(store, tail)| HeirSource { store, tail }));
    TOUCHED.set(0);
    let incarnation = builder.finish(layout, &mut store, &sources).unwrap();
    ENTRIES_TO_FINISH.set(ENTRIES_TO_FINISH.get() + TOUCHED.get());
    // A later build has a later position, as one would that had copied more checkpoints.
    let checkpoint = Position(1000 * (1 + BUILT.replace(BUILT.get() + 1)));
    (Data { store: store.0, checkpoint, ..Data::default() }, incarnation)
}

fn touch(entries: usize) {
    TOUCHED.set(TOUCHED.get() + entries);
}

thread_local! {
    static TOUCHED: Cell<usize> = const { Cell::new(0) };
    /// How many entries have been read or written to finish heirs, which is while requests wait.
    pub static ENTRIES_TO_FINISH: Cell<usize> = const { Cell::new(0) };
    static BUILT: Cell<u64> = const { Cell::new(0) };
}
