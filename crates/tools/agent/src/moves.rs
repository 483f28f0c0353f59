//! Moving a replica: its destination copies it while it runs, and then the tail of its log while it is stopped.
//!
//! The source's agent alone gives the verdict, once for each move. It says `Moved` only while it holds the lock of the
//! replica's folder, and only on the word that the destination has the log to its very end. So at most one of the two copies
//! ever runs again, and the other replicas see no more than a restart.

use std::fs::{self, File};
use std::io::{self, Write};
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use becalm_cluster::{Cluster, DRAIN_LIMIT, Generation, Handover, Machine, Map, Move, Order, Verdict};
use becalm_disk::image::{self, Image, ImageFile, Manifest, Receiver, SendError};
use becalm_node::{NodeId, Position};
use becalm_operate::admin::{Admin, TIMEOUT};

use crate::inspection::Remote;
use crate::messages::{Job, Offer, Request};
use crate::plan::{Fitness, Port};
use crate::throttle::Throttled;
use crate::{Agent, Failures, State, folders, heirs, plan};

/// The destination fetches tails until one takes no longer than this, or it has fetched this many.
const QUICK_TAIL: Duration = Duration::from_millis(300);
const MOST_TAILS: usize = 8;
/// A replica that has stopped is started again if its destination has been silent for this long.
const DESTINATION_TIMEOUT: Duration = Duration::from_secs(5);

/// What the source's agent knows of a move. It need not last: without it, the verdict is `CalledOff`.
pub struct Departure {
    pub node: NodeId,
    image: Image,
    /// Once the replica has been told to stop: when the move is called off.
    deadline: Option<Instant>,
    /// The lock of the replica's folder, once `image` is its last.
    lock: Option<File>,
}

impl Departure {
    pub fn has_stopped(&self) -> bool {
        self.deadline.is_some()
    }
}

impl State {
    /// Notes that a replica could not pin a new image, or that a file of its image is missing, unreadable or damaged. If that
    /// goes on, the planner gives the replica up. So nothing is noted here that its destination, the network or a peer can cause.
    fn note_image_failure(&mut self, of: Generation) {
        let now = Instant::now();
        self.image_failures.entry(of).or_insert(Failures { first: now, last: now }).last = now;
    }
}

impl Agent {
    pub(crate) fn tend_moves(self: &Arc<Self>, map: &Map) -> Result<()> {
        for open in map.moves.iter().filter(|it| it.verdict.is_none()) {
            let (from, generation) = (&map.nodes[open.node as usize], open.to.generation);
            let is_late = |it: &Departure| it.deadline.is_some_and(|deadline| deadline < Instant::now());
            let is_decided = open.is_unwanted || self.state().unsaved_verdicts.contains_key(&generation);
            if self.hosts(from) && (is_decided || self.state().departures.get(&generation).is_some_and(is_late)) {
                self.give_verdict(generation, None)?;
            } else if self.hosts(&open.to) && !open.is_unwanted {
                let source = map.member(&from.machine).expect("a node's machine is in the map").machine.clone();
                let open = open.clone();
                self.begin(Job::Arrival(generation), move |agent| {
                    agent.receive(&source, &open).with_context(|| format!("cannot receive `{}` yet", open.to.name))
                });
            }
        }
        let State { departures, image_failures, cluster, .. } = &mut *self.state();
        let is_open = |generation| {
            cluster.map.as_ref().and_then(|map| map.move_to(generation)).is_some_and(|it| it.verdict.is_none())
        };
        // The lock of a replica that has moved is kept until its anchor has gone.
        let is_exposed = |id| {
            Some(&cluster.nodes[id as usize]).is_some_and(|it| !self.hosts(it) && self.storage(it).anchor.exists())
        };
        departures.retain(|&generation, departure| is_open(generation) || is_exposed(departure.node));
        image_failures.retain(|&generation, _| is_open(generation));
        Ok(())
    }

    fn receive(&self, source: &Machine, Move { to, .. }: &Move) -> Result<()> {
        let (staged, of) = (folders::staged(&self.setup.dir, to), to.generation);
        // An earlier attempt may have said that it was ready, so what it staged must stay as it is until the verdict.
        let ready = if staged.anchor.try_exists()? {
            None
        } else {
            let own = self.storage(to);
            ensure!(!folders::has_any(&own), "{} still has what it left here earlier", own.data.display());
            let in_the_way = || format!("{} is in the way: unmount it, or move it elsewhere", own.data.display());
            folders::make_way(&own).with_context(in_the_way)?;
            self.map().iter().try_for_each(|map| self.agents.ask(source, &Request::Learn(Map::clone(map).into())))?;
            let mut receiver = Receiver::open(&staged.data)?;
            let mut fetch = |request: Request| {
                let offer: Offer = self.agents.ask(source, &request)?;
                let manifest = Manifest::decode(offer.manifest.as_bytes())?;
                ensure!(manifest.node() == to.name, "the source sent an image of `{}`", manifest.node());
                receiver.receive(&manifest, |&file| {
                    let fetched = self.agents.fetch(source, &Request::File { of, file }, file.bytes);
                    Ok(self.throttled(&file, fetched.map_err(|error| io::Error::other(format!("{error:#}")))?))
                })?;
                anyhow::Ok((manifest.position, offer))
            };
            if let Err(error) = fetch(Request::Image { of, extends_the_last: false }) {
                // What was copied before the source got a new disk is of no use, and the receiver takes no image beside it.
                if error.downcast_ref().is_some_and(|it: &io::Error| it.kind() == io::ErrorKind::AlreadyExists) {
                    folders::delete(&staged)?;
                }
                return Err(error);
            }
            let is_fit = self.check_arrival(of).inspect_err(|error| self.log(format_args!("{error:#}"))).is_ok();
            for _ in 0..MOST_TAILS {
                let began = Instant::now();
                fetch(Request::Image { of, extends_the_last: true })?;
                if began.elapsed() <= QUICK_TAIL {
                    break;
                }
            }
            // A port may have been taken during the copy, or an edit rolled out. The move is then called off, and planned again.
            if !is_fit || self.map().is_some_and(|map| !self.taken_among(Port::all_of(&map, to)).is_empty()) {
                None
            } else {
                let (position, Offer { incarnation, founding, .. }) = fetch(Request::LastImage { of })?;
                founding.into_iter().try_for_each(|founding| folders::note_history(&staged, founding))?;
                receiver.install_for_a_move(&staged.anchor, incarnation.context("the source gave no incarnation")?)?;
                Some(position)
            }
        };
        let map = self.agents.ask(source, &Request::Verdict { of, ready })?;
        self.learn(&mut self.state(), &map)
    }

    /// Fails unless this machine would still run the replica of a move as its peers run.
    fn check_arrival(&self, of: Generation) -> Result<()> {
        let cluster = &self.cluster();
        let (map, inspector) = (
            cluster.map.as_deref().expect("a move is in a map"),
            &Remote { agents: &self.agents, cluster, survey: None },
        );
        let mut without = map.clone();
        without.moves.retain(|open| open.to.generation != of);
        Fitness { inspector, memory: crate::memory_of(cluster) }.check_builds(&without, map)
    }

    /// Only tables are held back. The log must be fetched faster than it grows, and its end while the replica is stopped.
    pub(crate) fn throttled<R>(&self, file: &ImageFile, reader: R) -> Throttled<'_, R> {
        Throttled { reader, throttle: file.is_table().then_some(&*self.throttle) }
    }

    /// The replica of a move that is still to leave this machine, and has not been told to stop.
    fn leaver(&self, state: &State, of: Generation) -> Result<(Arc<Cluster>, NodeId)> {
        let open = state.cluster.map.as_ref().and_then(|map| map.move_to(of));
        let open =
            open.filter(|it| it.verdict.is_none() && !it.is_unwanted).context("its map has no such move open")?;
        ensure!(self.hosts(&state.cluster.nodes[open.node as usize]), "it does not have that replica");
        ensure!(!state.departures.get(&of).is_some_and(Departure::has_stopped), "the replica has stopped already");
        Ok((state.cluster.clone(), open.node))
    }

    pub(crate) fn offer_image(&self, of: Generation, extends_the_last: bool) -> Result<Offer> {
        let (cluster, node) = self.leaver(&self.state(), of)?;
        let (admin, replica) = (Admin::new(&cluster, TIMEOUT)?, &cluster.nodes[node as usize]);
        if extends_the_last {
            // The destination has received a whole image.
            self.state().image_failures.remove(&of);
        }
        // The destination replays all of the log since the checkpoint before it serves.
        let image = match extends_the_last {
            true => heirs::pin(&admin, replica, true, None)?,
            false => {
                heirs::pin_a_new_checkpoint(&admin, replica).inspect_err(|_| self.state().note_image_failure(of))?
            }
        };
        let (manifest, mut state) = (String::from_utf8(image.manifest().encode())?, self.state());
        self.leaver(&state, of)?;
        state.departures.insert(of, Departure { node, image, deadline: None, lock: None });
        Ok(Offer { manifest, incarnation: None, founding: None })
    }

    pub(crate) fn offer_last_image(&self, of: Generation) -> Result<Offer> {
        let (cluster, id) = self.leaver(&self.state(), of)?;
        let (admin, node) = (Admin::new(&cluster, TIMEOUT)?, &cluster.nodes[id as usize]);
        let standing = self.standing_of(&admin, node)?;
        ensure!(standing.is_ready && standing.lagging.is_empty(), "its shard cannot do without `{}` now", node.name);
        let (deadline, mut state) = (Instant::now() + DRAIN_LIMIT + DESTINATION_TIMEOUT, self.state());
        self.leaver(&state, of)?;
        state.departures.get_mut(&of).context("it has pinned no image")?.deadline = Some(deadline);
        drop(state);

        let stop = || {
            admin.order(node, &Order::HandOver)?;
            let storage = self.storage(node);
            let lock = loop {
                match folders::lock(&storage) {
                    Some(lock) => break lock,
                    None => ensure!(Instant::now() < deadline, "`{}` does not stop", node.name),
                }
                std::thread::sleep(Duration::from_millis(2));
            };
            let left = fs::read(Handover::path(&storage.data)).context("the replica stopped without its last image")?;
            let Handover { image, incarnation } = serde_json::from_slice(&left)?;
            let image = Image::open(&image)?;
            let manifest = String::from_utf8(image.manifest().encode())?;
            let stopped =
                Departure { node: id, image, deadline: Some(Instant::now() + DESTINATION_TIMEOUT), lock: Some(lock) };
            *self.state().departures.get_mut(&of).context("the move was called off")? = stopped;
            Ok(Offer { manifest, incarnation: Some(incarnation), founding: standing.founding })
        };
        self.log(format_args!("stops `{}` for its move", node.name));
        stop().inspect_err(|_| _ = self.give_verdict(of, None))
    }

    pub(crate) fn open_file(&self, of: Generation, file: &ImageFile) -> Result<File> {
        let mut state = self.state();
        let departure = state.departures.get_mut(&of).context("it has no image for that move")?;
        if departure.lock.is_some() {
            departure.deadline = Some(Instant::now() + DESTINATION_TIMEOUT);
        }
        Ok(departure.image.read(file).inspect_err(|_| state.note_image_failure(of))?)
    }

    pub(crate) fn send_file(&self, of: Generation, file: &ImageFile, reader: File, to: &mut impl Write) -> Result<()> {
        match image::send(file, self.throttled(file, reader), to) {
            Ok(()) => Ok(()),
            Err(SendError::Destination(error)) => Err(error.into()),
            Err(SendError::Source(error)) => {
                self.state().note_image_failure(of);
                Err(error.into())
            }
        }
    }

    /// Decides a move, unless that has been done. Returns a map that has the verdict, or no longer has the move.
    pub(crate) fn give_verdict(&self, of: Generation, ready: Option<Position>) -> Result<Map> {
        let mut state = self.state();
        let mut map = Map::clone(state.cluster.map.as_deref().context("it has no map")?);
        let Some(open) = map.moves.iter_mut().find(|it| it.to.generation == of && it.verdict.is_none()) else {
            return Ok(map);
        };
        ensure!(self.hosts(&state.cluster.nodes[open.node as usize]), "it does not have that replica");
        let has_all = |it: &Departure| it.lock.is_some() && ready == Some(it.image.manifest().position);
        let has_moved = state.departures.get(&of).is_some_and(has_all) && !open.is_unwanted;
        let verdict = if has_moved { Verdict::Moved } else { Verdict::CalledOff };
        open.verdict = Some(*state.unsaved_verdicts.entry(of).or_insert(verdict));
        let has_moved = open.verdict == Some(Verdict::Moved);
        let line = format!(
            "`{}` {} to `{}`",
            open.to.name,
            if has_moved { "has moved" } else { "does not move" },
            open.to.machine
        );
        if has_moved {
            folders::outdate(&self.storage(&state.cluster.nodes[open.node as usize]))?;
        } else {
            state.departures.remove(&of);
        }
        self.learn(&mut state, &map)?;
        state.unsaved_verdicts.remove(&of);
        self.log(line);
        drop(self.agents.ask_all::<()>(plan::hosts(&map), &Request::Learn(map.clone().into())));
        Ok(map)
    }
}
