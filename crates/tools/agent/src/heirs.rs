//! A machine's part in a recut: it writes its heirs while their sources serve, and finishes them once those have retired.
//!
//! The heirs catch up once for each version of the map, so the planner can have all machines do so together, just before the vote.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, anyhow, ensure};
use becalm_cluster::{Cluster, Generation, Map, Node, Order, Standing, nonce};
use becalm_disk::image::{HeirFolder, Heirs, Image, Pace};
use becalm_node::{Layout, NodeId, Position, Recut, RecutState, Shard};
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::leftovers::{Standings, most_of};
use crate::messages::Job;
use crate::{Agent, folders, with_each};

/// How long a node may take over a checkpoint or an image.
const NODE_PATIENCE: Duration = Duration::from_secs(50);

/// A copy that waits is made afresh only after this many times as long as it took.
const IDLE_PER_COPY: u128 = 6;

/// A round that catches up runs at full speed for this long, and then gives way to requests.
const HEAD_START: Duration = Duration::from_millis(200);

/// The heirs of a recut that waits for its turn make only the long rounds, since each adds to what their stores must compact.
const ROUNDS_IN_THE_QUEUE: usize = 2;

/// The nodes of a recut that are on one machine.
#[derive(Clone, PartialEq)]
pub struct Estate {
    pub sources: Vec<NodeId>,
    pub heirs: Vec<NodeId>,
}

impl Estate {
    pub fn all(map: &Map, recut: &Recut) -> Vec<Estate> {
        let replicas = |&Shard { tier, index }: &Shard| {
            let of_tier = map.recuts.iter().filter(move |recut| recut.sources[0].tier == tier);
            let heirs = of_tier.flat_map(|recut| &recut.heirs).map(|heir| &heir.replicas);
            map.first.tiers[usize::from(tier)].iter().chain(heirs).nth(index.into()).expect("the map has the source")
        };
        let estate = |index: usize| Estate {
            sources: recut.sources.iter().map(|shard| replicas(shard)[recut.index_in(*shard, index)]).collect(),
            heirs: recut.heirs.iter().map(|heir| heir.replicas[index]).collect(),
        };
        (0..recut.heirs[0].replicas.len()).map(estate).collect()
    }

    pub fn of_source(map: &Map, recut: &Recut, node: NodeId) -> Option<Estate> {
        Estate::all(map, recut).into_iter().find(|estate| estate.sources.contains(&node))
    }

    /// That of the committed recut which made a node, if one did.
    pub fn of_heir(map: &Map, node: NodeId) -> Option<Estate> {
        let recut = map.recuts.iter().find(|recut| recut.heirs.iter().any(|heir| heir.replicas.contains(&node)))?;
        Estate::all(map, recut).into_iter().find(|estate| estate.heirs.contains(&node))
    }

    pub fn job(&self) -> Job {
        Job::Heirs(self.heirs[0])
    }
}

/// One attempt at writing an estate's heirs. Whatever goes wrong, the next begins from nothing.
struct Writer<'a> {
    agent: &'a Agent,
    admin: Admin<'a>,
    cluster: &'a Cluster,
    estate: &'a Estate,
    recut: &'a Recut,
    nodes: Vec<Node>,
    /// The seed that places keys, which no map has.
    seed: u64,
}

enum Stage {
    /// Another recut is to be decided first.
    Queued,
    Copying,
    Closing,
    Committed(Box<Layout>),
    Dropped,
}

impl Agent {
    /// Begins to write the heirs of the open recuts, and of any committed one that this machine has yet to finish.
    pub(crate) fn tend_heirs(self: &Arc<Self>, cluster: &Cluster, map: &Map) {
        let open = map.open_recuts().map(|open| (&open.recut, true));
        for (recut, is_open) in map.recuts.iter().map(|recut| (recut, false)).chain(open) {
            for estate in Estate::all(map, recut) {
                if self.hosts(&cluster.nodes[estate.sources[0] as usize])
                    && (is_open || self.can_inherit(cluster, &estate))
                {
                    let (cluster, recut) = (cluster.clone(), recut.clone());
                    self.begin(estate.job(), move |agent| {
                        let source = &cluster.nodes[estate.sources[0] as usize].name;
                        let written = Writer::new(agent, &cluster, &estate, &recut)?.write();
                        written.with_context(|| format!("cannot write the heirs of `{source}` yet"))
                    });
                }
            }
        }
    }

    /// Whether the heirs of a committed recut have never run here, and all of their sources can.
    pub(crate) fn can_inherit(&self, cluster: &Cluster, estate: &Estate) -> bool {
        let node = |id: &NodeId| &cluster.nodes[*id as usize];
        let has_run = |heir| self.storage(heir).anchor.metadata().is_ok_and(|anchor| anchor.len() > 0);
        estate
            .heirs
            .iter()
            .map(node)
            .all(|it| !it.is_retired && it.generation == Generation::OF_AN_HEIR && !has_run(it))
            && estate.sources.iter().map(node).all(|source| self.storage(source).check().is_ok())
    }
}

impl<'a> Writer<'a> {
    fn new(agent: &'a Agent, cluster: &'a Cluster, estate: &'a Estate, recut: &'a Recut) -> Result<Writer<'a>> {
        let planned = cluster.map.iter().flat_map(|map| map.open_recuts()).flat_map(|open| &open.nodes);
        let all = Vec::from_iter(cluster.nodes.iter().chain(planned));
        let nodes = estate.heirs.iter().map(|&id| all[id as usize].clone()).collect();
        let seed = cluster.load_secrets()?.hash_seed;
        Ok(Writer { agent, admin: Admin::new(cluster, TIMEOUT)?, cluster, estate, recut, nodes, seed })
    }

    fn write(&self) -> Result<()> {
        if self.agent.state().ledger.has_furnished(self.estate.heirs[0], &self.nodes[0]) {
            return Ok(());
        }
        // Every request to this agent begins a thread, and some are made while clients wait. Nodes choose for themselves.
        becalm_net::os::use_huge_pages(false);
        let (mut draft, mut seen, mut copied_at, mut began) = (None, 0, 0, Instant::now());
        // How many milliseconds each round has taken.
        let mut rounds = Vec::new();
        loop {
            // The tending closes the sources only while this says that they are copied, so no long round delays a switch.
            let is_stale = draft.is_some() && self.has_waited_too_long(began, &rounds);
            let mut state = self.agent.state();
            let map = state.cluster.map.clone().expect("a recut is in a map");
            let stage = self.stage(&map);
            let is_due = match stage {
                Stage::Queued => rounds.len() < ROUNDS_IN_THE_QUEUE,
                Stage::Copying => copied_at < map.version,
                _ => false,
            };
            let is_stale = is_stale && matches!(stage, Stage::Queued | Stage::Copying) && !is_due;
            let must_copy = is_stale || draft.is_none() || is_due;
            let progress = state.jobs.entry(self.estate.job()).or_default();
            (progress.copied_at, progress.began) = ((!must_copy).then_some(copied_at), Some(began));
            drop(state);
            match stage {
                Stage::Dropped => return Ok(()),
                Stage::Committed(layout) => return self.finish(&layout, draft, &rounds),
                _ if is_stale => {
                    (draft, rounds) = (None, Vec::new());
                    self.with_sources(|node| self.admin.order(node, &Order::Release))?;
                }
                _ if must_copy => {
                    (copied_at, began) = (map.version, Instant::now());
                    draft = Some(self.copy(&map, draft, head_start(&rounds))?);
                    rounds.push(began.elapsed().as_millis());
                }
                _ => self.agent.await_change(&mut seen, Duration::from_millis(100)),
            }
        }
    }

    /// Whether the copy should be made afresh, because it keeps bytes that may have been erased since. It is idle for most
    /// of the time all the same, so that every machine is soon ready at once.
    fn has_waited_too_long(&self, last_round_began: Instant, rounds: &[u128]) -> bool {
        let is_stale =
            |&id: &NodeId| self.admin.standing(&self.cluster.nodes[id as usize]).is_ok_and(|it| it.image_is_stale);
        last_round_began.elapsed().as_millis() > IDLE_PER_COPY * rounds.iter().sum::<u128>()
            && self.estate.sources.iter().any(is_stale)
    }

    fn layout_of(&self, map: &Map) -> Layout {
        Layout { seed: self.seed, ..map.layout() }
    }

    /// The layout as it will be once this open recut has been committed, after any that are ahead of it.
    fn planned_layout(&self, map: &Map) -> Result<Layout> {
        let ahead = map.open_recuts().map(|open| &open.recut).take_while(|it| !self.is_ours(it));
        let layout = ahead.chain([self.recut]).try_fold(self.layout_of(map), |layout, recut| layout.after(recut));
        layout.map_err(|why| anyhow!(why))
    }

    fn is_ours(&self, other: &Recut) -> bool {
        (&other.sources, &other.heirs, other.groups) == (&self.recut.sources, &self.recut.heirs, self.recut.groups)
    }

    fn stage(&self, map: &Map) -> Stage {
        let is_ours = |it: &Recut| self.is_ours(it);
        // A recut that has been dropped and opened again behind another may have the same ids under other names.
        let all = Vec::from_iter(map.nodes.iter().chain(map.open_recuts().flat_map(|open| &open.nodes)));
        let is_renamed = |(&id, node): (&NodeId, &Node)| all.get(id as usize).is_some_and(|it| it.name != node.name);
        match &map.recut {
            _ if self.estate.heirs.iter().zip(&self.nodes).any(is_renamed) => Stage::Dropped,
            _ if map.recuts.iter().any(is_ours) => Stage::Committed(self.layout_of(map).into()),
            Some(open) if is_ours(&open.recut) && open.is_closing => Stage::Closing,
            Some(open) if is_ours(&open.recut) => Stage::Copying,
            Some(open) if open.queued.iter().any(|it| is_ours(&it.recut)) => Stage::Queued,
            _ => Stage::Dropped,
        }
    }

    fn copy(&self, map: &Map, draft: Option<(Heirs, Vec<Image>)>, head_start: Duration) -> Result<(Heirs, Vec<Image>)> {
        let images = self.with_sources(|node| pin_a_new_checkpoint(&self.admin, node))?;
        let throttle = self.agent.throttle.clone();
        let pace =
            Some(Pace { yields_at: Instant::now() + head_start, wait: Arc::new(move |bytes| throttle.spend(bytes)) });
        let heirs = match draft {
            Some((heirs, _)) => heirs.advance(&Vec::from_iter(&images), pace)?,
            None => self.begin(&self.planned_layout(map)?, &images, pace)?,
        };
        Ok((heirs, images))
    }

    fn begin(&self, layout: &Layout, images: &[Image], pace: Option<Pace>) -> Result<Heirs> {
        let mut folders = Vec::new();
        for (node, &id) in self.nodes.iter().zip(&self.estate.heirs) {
            let storage = folders::staged(&self.agent.setup.dir, node);
            folders::delete(&storage)?;
            folders.push(HeirFolder { storage, identity: images[0].manifest().identity_of_heir(&node.name, id) });
        }
        let memory = crate::memory_of(self.cluster) as usize;
        Ok(Heirs::begin(layout, folders, memory, &Vec::from_iter(images), pace)?)
    }

    fn finish(&self, layout: &Layout, draft: Option<(Heirs, Vec<Image>)>, rounds: &[u128]) -> Result<()> {
        let (began, (heirs, bases)) = (Instant::now(), draft.unzip());
        let images = self.with_sources(|node| {
            // The tending would do this too, but may be busy, and requests are waiting.
            self.admin.order(node, &Order::Follow(self.agent.setup.map_file.clone()))?;
            let end = await_standing(&self.admin, node, |standing| match standing.recut {
                RecutState::Retired { checkpoint, position } => Some(Some((checkpoint, position))),
                RecutState::Unfit => Some(None),
                _ => None,
            })?;
            let base = bases.iter().flatten().map(Image::manifest).find(|base| base.node() == node.name);
            let last = |(checkpoint, position)| {
                pin(&self.admin, node, base.is_some_and(|base| base.checkpoint == checkpoint), Some(position))
            };
            end.map(last).transpose()
        })?;
        let names = Vec::from_iter(self.nodes.iter().map(|node| node.name.as_str())).join(", ");
        let Some(images) = images.into_iter().collect::<Option<Vec<_>>>() else {
            return self.start_blank(layout, &names);
        };
        let retired_in = began.elapsed().as_millis();
        heirs.map_or_else(|| self.begin(layout, &images, None), Ok)?.finish(layout, &Vec::from_iter(&images))?;
        let finished = self.estate.heirs.iter().map(|&id| (id, Generation::OF_AN_HEIR));
        self.agent.state().ledger.record(|entries| entries.furnished.extend(finished))?;
        let cluster = self.agent.cluster();
        // The tending does this again, and reports any failure.
        _ = self.agent.furnish(&cluster, cluster.map.as_deref().expect("a recut is in a map"));
        let took = began.elapsed().as_millis();
        self.agent.log(format_args!(
            "finished {names} in {took} ms, of which their sources took {retired_in}, after copies of {rounds:?} ms"
        ));
        Ok(())
    }

    /// Gives up sources of which one is not as it voted. That may only lack `becalm prepare --moved`, and so may those of the
    /// other machines. So this waits until the heirs can catch up from their peers, or an operator has prepared them.
    fn start_blank(&self, layout: &Layout, names: &str) -> Result<()> {
        let shards = self.estate.heirs.iter().filter_map(|&heir| layout.shard_and_index(heir));
        let shards = Vec::from_iter(shards.map(|(shard, _)| layout.replicas(shard)));
        let have_inherited =
            |standings: &Standings| shards.iter().all(|shard| most_of(shard, standings, |it| it.founding.is_some()));
        let map = self.agent.map().expect("a recut is in a map");
        ensure!(
            self.nodes.iter().all(|heir| self.agent.storage(heir).check().is_ok())
                || have_inherited(&self.agent.ask_about(&map, &shards.concat(), have_inherited)),
            "a source's data or anchor is blank, old or a copy, so {names} wait for their peers to inherit. If the folders \
             were moved, run `becalm prepare --moved` and then `becalm stop`. Only if most machines have lost that data, \
             run `becalm prepare --node` for each"
        );
        self.agent.log(format_args!("{names} start blank, because a source here has lost data since it voted"));
        self.nodes.iter().try_for_each(|heir| folders::prepare(&self.agent.storage(heir)))?;
        // The tending gives up on the sources once it finds that one has no anchor.
        Ok(folders::withdraw_anchor(&self.agent.storage(&self.cluster.nodes[self.estate.sources[0] as usize]))?)
    }

    fn with_sources<T: Send>(&self, work: impl Fn(&Node) -> Result<T> + Sync) -> Result<Vec<T>> {
        with_each(&self.estate.sources, |id| work(&self.cluster.nodes[id as usize])).into_iter().collect()
    }
}

/// The head start of the round that follows these, which are in milliseconds. It grows fourfold whenever a long round has not been
/// much shorter than the one before, so the heirs catch up even on a full machine, or at a rate below their sources' writes.
fn head_start(rounds: &[u128]) -> Duration {
    let is_stuck = |pair: &&[u128]| pair[1] > 2 * HEAD_START.as_millis() && 4 * pair[1] >= 3 * pair[0];
    match rounds {
        [] => Duration::ZERO,
        _ => HEAD_START * 4u32.pow(rounds.windows(2).filter(is_stuck).count().min(8) as u32),
    }
}

pub fn pin_a_new_checkpoint(admin: &Admin, node: &Node) -> Result<Image> {
    admin.order(node, &Order::Checkpoint)?;
    await_standing(admin, node, |standing| (!standing.is_checkpointing).then_some(()))?;
    pin(admin, node, false, None)
}

/// Has a node of this machine pin an image.
pub fn pin(admin: &Admin, node: &Node, extends_the_last: bool, position: Option<Position>) -> Result<Image> {
    let id = nonce();
    admin.order(node, &Order::Pin { id: id.clone(), extends_the_last, position })?;
    let folder = await_standing(admin, node, |standing| standing.image.filter(|it| it.0 == id).map(|it| it.1))?;
    Ok(Image::open(&folder.map_err(|why| anyhow!(why))?)?)
}

fn await_standing<T>(admin: &Admin, node: &Node, look: impl Fn(Standing) -> Option<T>) -> Result<T> {
    let began = Instant::now();
    loop {
        if let Some(found) = look(admin.standing(node).with_context(|| format!("`{}` does not answer", node.name))?) {
            return Ok(found);
        }
        ensure!(began.elapsed() < NODE_PATIENCE, "`{}` takes too long", node.name);
        std::thread::sleep((began.elapsed() / 8).clamp(Duration::from_millis(1), Duration::from_millis(100)));
    }
}

#[test]
fn only_rounds_that_fail_to_shorten_earn_a_longer_head_start() {
    let after = |rounds: &[u128]| head_start(rounds).as_millis();
    assert_eq!([after(&[]), after(&[30_000, 8000, 3000, 900, 300, 300, 300])], [0, 200]);
    assert_eq!([after(&[30_000, 29_000]), after(&[30_000, 29_000, 9000, 20_000])], [800, 3200]);
}
