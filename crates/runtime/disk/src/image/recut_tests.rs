//! Real nodes on real disks, whose shard is split and merged.

use std::collections::{BTreeMap, VecDeque};
use std::sync::{Arc, mpsc};
use std::time::Duration;

use becalm_node::*;
use tempfile::TempDir;

use super::super::Disk;
use super::super::tests::scratch;
use super::fixture::options_of;
use super::{HeirFolder, Heirs, Image, Pinned, Share};
use crate::mailbox::{Mailbox, Report};

static SCHEMA: Schema = Schema {
    name: "test",
    fingerprint: &[],
    edition: becalm_node::Edition::NONE,
    version: 1,
    settings: &[],
    services: &[],
    lifetimes: &[],
    roles: &[Role { name: "Sets", coordinated: true, replicas: 3 }],
    tables: &[
        Table {
            id: 0,
            name: "sets",
            role: 0,
            kind: TableKind::Lattice { limit: None },
            sealed_at: None,
            order: becalm_node::ValueOrder::OF_BYTES,
        },
        Table {
            id: 1,
            name: "units",
            role: 0,
            kind: TableKind::Bounded,
            sealed_at: None,
            order: becalm_node::ValueOrder::OF_BYTES,
        },
    ],
};
static PROGRAM: Program = Program {
    schema: &SCHEMA,
    part: Part::Role { role: 0, route, workflows: &[], folds: &[], rules: &[] },
    earlier: &[],
};

/// Adds the body, if there is one, to the target's set and to its counter. Answers with the size of each.
fn route(cx: Cx, request: &Request) -> Result<Routed, Reply> {
    let (key, item) = (Bytes::from(request.target.as_bytes()), request.body.map(Bytes::from));
    let flow = async move {
        if let Some(item) = item {
            cx.perform(0, Op::Merge { table: 0, writes: vec![(key.clone(), Facts::one(&item, b""))] }).await;
            let increments = vec![Increment { key: key.clone(), identity: item, amount: 1 }];
            cx.perform(1, Op::Increment { table: 1, increments }).await;
        }
        let set = cx.perform(2, Op::Read { table: 0, keys: vec![key.clone()], may_give_up: false }).await;
        let units = cx.perform(3, Op::LeaderRead { table: 1, keys: vec![key], may_give_up: false }).await;
        let (Outcome::Facts(set), Outcome::Units(units)) = (set, units) else { panic!("both can be read") };
        Ok(Reply { status: 200, body: vec![set[0].len() as u8, units[0] as u8].into() })
    };
    Ok(Routed { name: "", flow: Box::pin(flow), durable: false })
}

struct Replica {
    node: Node,
    disk: Disk,
    reports: mpsc::Receiver<Report>,
    appended: Position,
    synced: Position,
}

/// Its time stands still while any disk is at work, so nothing depends on the disks' speed.
struct Cluster {
    layout: Arc<Layout>,
    replicas: BTreeMap<NodeId, Replica>,
    roots: BTreeMap<NodeId, TempDir>,
    replies: BTreeMap<RequestId, Reply>,
    now: Time,
    /// How many items every key has been given.
    items: u8,
}

impl Cluster {
    fn founded() -> Cluster {
        let layout = Arc::new(Layout::new(1, 7, vec![vec![vec![0, 1, 2]]], 3, |_| 2));
        let (replicas, roots, replies) = Default::default();
        let mut cluster = Cluster { layout, replicas, roots, replies, now: Time(1 << 50), items: 0 };
        (0..3).for_each(|node| cluster.start(node));
        cluster.run_until(|it| it.replicas[&0].node.status(it.now).needs_founding);
        cluster.give(0, Input::Found { after_term: Term(0), kind: becalm_node::FoundingKind::New });
        cluster.settle();
        cluster
    }

    fn options(&mut self, node: NodeId) -> super::super::Options {
        let mut options = options_of(self.roots.entry(node).or_insert_with(scratch).path(), node);
        options.identity.cluster_identity.seed = becalm_cluster::Secrets::fingerprint_of(self.layout.seed);
        options
    }

    fn start(&mut self, node: NodeId) {
        let (shard, replica_index) = self.layout.shard_and_index(node).unwrap();
        let share = Share { partitions: self.layout.span(shard), replica_index };
        let options = super::super::Options { share, ..self.options(node) };
        options.storage.prepare().unwrap();
        let (mailbox, reports) = Mailbox::new(mio::Poll::new().unwrap().registry()).unwrap();
        let (disk, recovered) = Disk::start(&options, &mailbox).unwrap();
        let config = Config {
            node,
            layout: self.layout.clone(),
            near: Default::default(),
            non_witnesses: Vec::new(),
            cluster: String::new(),
            settings: vec![Vec::new()],
            bare_addresses: Default::default(),
            front: true,
            version: None,
            seed: node.into(),
            // The longer sets are stored in parts.
            tuning: Tuning { chunk_bytes: 500, ..Tuning::default() },
            trace: false,
        };
        let started = Node::start(self.now, &PROGRAM, config, Some(recovered));
        self.replicas
            .insert(node, Replica { node: started, disk, reports, appended: Position(0), synced: Position(0) });
    }

    fn give(&mut self, node: NodeId, input: Input) {
        self.replicas.get_mut(&node).into_iter().zip([input]).for_each(|(it, input)| it.node.handle(self.now, input));
    }

    fn give_all(&mut self, input: impl Fn() -> Input<'static>) {
        self.replicas.values_mut().for_each(|it| it.node.handle(self.now, input()));
    }

    fn run_until(&mut self, is_done: impl Fn(&Cluster) -> bool) {
        let limit = self.now + 60 * SECOND;
        while !is_done(self) {
            assert!(self.now < limit, "the cluster is stuck");
            let mut packets = VecDeque::new();
            for (&from, replica) in &mut self.replicas {
                replica.turn(self.now, &mut |to, packet| packets.push_back((from, to, packet)), &mut self.replies);
            }
            self.now += MILLISECOND;
            packets.into_iter().for_each(|(from, to, bytes)| self.give(to, Input::Packet { from, bytes: &bytes }));
        }
    }

    fn settle(&mut self) {
        self.run_until(|it| {
            it.replicas.values().map(|replica| replica.node.status(it.now)).all(|it| it.ready && it.quiescent)
        });
    }

    /// Gives every key a further item, and checks that it has all so far. Some keys are too long to be stored as they are.
    fn add_to_each(&mut self) {
        const KEYS: u64 = 200;
        self.items += 1;
        let front = *self.replicas.keys().next().unwrap();
        for id in 0..KEYS {
            let target = &format!("{id:0width$}", width = if id % 7 == 0 { 600 } else { 1 });
            let body = Some(&[self.items; 900][..if id % 3 == 0 { 900 } else { 1 }]);
            self.give(
                front,
                Input::Request {
                    id,
                    request: Request { method: "POST", target, authorization: None, body, ..Request::default() },
                    waited: 0,
                },
            );
        }
        self.run_until(|it| it.replies.len() as u64 == KEYS);
        std::mem::take(&mut self.replies).values().for_each(|reply| assert_eq!(reply.body[..], [self.items; 2]));
    }

    /// Each machine's images of its sources, after a checkpoint.
    fn pin(&mut self, recut: &Recut) -> [Vec<Pinned>; 3] {
        self.give_all(|| Input::Checkpoint);
        self.run_until(|it| it.replicas.values().all(|replica| !replica.node.is_checkpointing()));
        self.of_sources(recut, |it| it.disk.pin(it.appended).wait().unwrap())
    }

    fn of_sources<T>(&self, recut: &Recut, get: impl Fn(&Replica) -> T) -> [Vec<T>; 3] {
        [0, 1, 2].map(|index| {
            recut.sources.iter().map(|&it| get(&self.replicas[&self.layout.replicas(it)[index]])).collect()
        })
    }

    fn begin(&mut self, recut: &Recut, index: usize, pinned: &[Pinned]) -> Heirs {
        let folder = |heir: &Heir| {
            let options = self.options(heir.replicas[index]);
            HeirFolder { storage: options.storage, identity: options.identity }
        };
        let folders = recut.heirs.iter().map(folder).collect();
        Heirs::begin(&self.layout.after(recut).unwrap(), folders, 1 << 20, &images(pinned), None).unwrap()
    }

    fn decide(&mut self, recut: &mut Recut) {
        self.give_all(|| Input::Close { attempt: recut.attempt });
        self.run_until(|it| it.replicas.values().all(|replica| replica.node.recut_state() != RecutState::Closing));
        assert!(recut.decide(&self.layout, |node| match self.replicas[&node].node.recut_state() {
            RecutState::Prepared(vote) => Some(vote),
            other => panic!("node {node} is at {other:?}"),
        }));
    }

    /// With `has_late_checkpoint`, the sources make one after the heirs' last copy.
    fn recut(&mut self, heirs: usize, has_late_checkpoint: bool) {
        let mut recut =
            self.layout.plan_recut(self.layout.version, &Vec::from_iter(self.layout.shards()), heirs, 3).unwrap();
        self.add_to_each();
        let first = self.pin(&recut);
        self.add_to_each();
        let second = self.pin(&recut);
        let heirs = [0, 1, 2].map(|at| self.begin(&recut, at, &first[at]).advance(&images(&second[at]), None).unwrap());
        if has_late_checkpoint {
            self.add_to_each();
            self.pin(&recut);
        }
        self.add_to_each();
        self.settle();
        let digest = self.digest();
        self.decide(&mut recut);
        let layout = Arc::new(self.layout.after(&recut).unwrap());
        self.give_all(|| Input::Layout(layout.clone()));
        self.run_until(|it| it.replicas.values().all(|replica| replica.node.recut_state() != RecutState::Retiring));
        let last = self.of_sources(&recut, |it| it.disk.pin(it.appended).wait().unwrap());
        heirs.into_iter().zip(&last).for_each(|(heirs, last)| heirs.finish(&layout, &images(last)).unwrap());
        (self.layout, self.replicas) = (layout, BTreeMap::new());
        recut.heirs.iter().flat_map(|heir| &heir.replicas).for_each(|&node| self.start(node));
        assert!(self.replicas.values().all(|it| !it.node.status(self.now).data_missing));
        assert_eq!(self.digest(), digest);
        self.settle();
    }

    /// The sum of the digests of all replicas' lattices.
    fn digest(&self) -> u64 {
        self.replicas.values().fold(0, |sum, it| sum.wrapping_add(it.node.status(self.now).digest))
    }
}

impl Replica {
    fn turn(&mut self, now: Time, send: &mut dyn FnMut(NodeId, Vec<u8>), replies: &mut BTreeMap<RequestId, Reply>) {
        self.node.flush(now);
        let mut is_writing = false;
        loop {
            match self.node.poll_effect() {
                Some(Effect::Send { to, packet }) => send(to, packet),
                Some(Effect::Respond { id, reply }) => _ = replies.insert(id, reply),
                Some(Effect::Append { anchor, batch }) => {
                    self.appended = anchor.position;
                    self.disk.append(vec![(anchor, batch)]);
                }
                Some(Effect::Checkpoint(checkpoint)) => {
                    is_writing = true;
                    self.disk.checkpoint(checkpoint);
                }
                Some(Effect::Fetch(keys)) => {
                    keys.iter().for_each(|key| self.node.handle(now, Input::Fetched { key, value: None }))
                }
                Some(Effect::Warm { name, .. }) => self.node.handle(now, Input::Fetched { key: &name, value: None }),
                Some(_) => {}
                None if self.synced == self.appended && !is_writing => return,
                None => {
                    let Report::Disk(event) = self.reports.recv_timeout(Duration::from_secs(60)).unwrap() else {
                        continue;
                    };
                    let input = self.disk.handle_event(event);
                    is_writing &= !matches!(input, Input::Checkpointed);
                    self.synced = if let Input::Synced(position) = input { position } else { self.synced };
                    self.node.handle(now, input);
                }
            }
        }
    }
}

fn images(pinned: &[Pinned]) -> Vec<&Image> {
    pinned.iter().map(|it| &**it).collect()
}

#[test]
fn heirs_start_with_their_anchors_and_have_every_key_and_digest_of_their_sources() {
    let mut cluster = Cluster::founded();
    [(4, false), (3, true), (1, false)].into_iter().for_each(|(heirs, is_late)| cluster.recut(heirs, is_late));
    cluster.add_to_each();
}

#[test]
fn no_heir_is_finished_from_a_source_that_has_voted_and_not_retired() {
    let mut cluster = Cluster::founded();
    let mut recut = cluster.layout.plan_recut(1, &[Shard { tier: 0, index: 0 }], 1, 1).unwrap();
    cluster.decide(&mut recut);
    let [pinned, ..] = cluster.pin(&recut);
    let refusal = cluster.begin(&recut, 0, &pinned).finish(&cluster.layout.after(&recut).unwrap(), &images(&pinned));
    assert!(refusal.unwrap_err().to_string().contains("lacks its last checkpoint or its tail"));
    assert!(!cluster.options(recut.heirs[0].replicas[0]).storage.anchor.exists());
}

#[test]
#[should_panic = "they are not of the replicas that"]
fn no_heir_is_begun_from_the_replica_of_another_machine() {
    let mut cluster = Cluster::founded();
    let recut = cluster.layout.plan_recut(1, &[Shard { tier: 0, index: 0 }], 1, 1).unwrap();
    let [pinned, ..] = cluster.pin(&recut);
    cluster.begin(&recut, 1, &pinned);
}
