//! The agent's port.

use std::collections::VecDeque;
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::{Arc, Weak};
use std::time::Duration;

use anyhow::{Result, ensure};
use becalm_cluster::Map;
use becalm_node::NodeId;
use serde::Serialize;

use crate::agreement::{Motion, Vote};
use crate::channel::{Channel, Door};
use crate::heirs::Estate;
use crate::messages::{Job, Progress, Report, Request, Stamp};
use crate::{Agent, folders, with_each};

/// Each caller that has yet to prove who it is has a thread. The oldest makes way for one more than this.
const MOST_STRANGERS: usize = 128;

impl Agent {
    pub(crate) fn listen(self: &Arc<Self>, listener: &TcpListener, door: &Arc<Door>) {
        let mut strangers = VecDeque::<Weak<TcpStream>>::new();
        loop {
            let Ok((socket, handle)) =
                listener.accept().and_then(|(socket, _)| Ok((socket.try_clone()?, Arc::new(socket))))
            else {
                std::thread::sleep(Duration::from_millis(50));
                continue;
            };
            strangers.retain(|stranger| stranger.strong_count() > 0);
            if strangers.len() >= MOST_STRANGERS {
                strangers.pop_front().and_then(|oldest| oldest.upgrade()?.shutdown(Shutdown::Both).ok());
            }
            strangers.push_back(Arc::downgrade(&handle));
            let door = door.clone();
            self.spawn("agent-request", move |agent| {
                let admitted = door.admit(socket);
                drop(handle);
                // The caller sees any failure for itself.
                _ = admitted.and_then(|mut channel| agent.answer(&mut channel));
            });
        }
    }

    fn answer(&self, channel: &mut Channel) -> Result<()> {
        match serde_json::from_slice(&channel.receive()?)? {
            Request::Map(known) => reply(channel, Ok((Stamp::of(self.map().as_deref()), self.map_beyond(&known)))),
            Request::Learn(map) => {
                let learnt = self.learn(&mut self.state(), &map);
                reply(channel, learnt)
            }
            Request::Vote(motion) => reply(channel, self.vote(&motion)),
            Request::Report(known) => reply(channel, self.report(&known)),
            Request::Taken(ports) => reply(channel, Ok(self.taken_among(ports))),
            Request::Check(map, node) => reply(channel, self.check(&map, node)),
            Request::Moved(machine) => {
                self.state().new_addresses.insert(machine.name.clone(), machine);
                let all = Vec::from_iter(self.state().new_addresses.values().cloned());
                reply(channel, Ok(all))
            }
            Request::Space => reply(channel, self.space()),
            Request::Image { of, extends_the_last } => reply(channel, self.offer_image(of, extends_the_last)),
            Request::LastImage { of } => reply(channel, self.offer_last_image(of)),
            Request::Verdict { of, ready } => reply(channel, self.give_verdict(of, ready)),
            Request::File { of, file } => match self.open_file(of, &file) {
                Ok(reader) => {
                    reply(channel, Ok(()))?;
                    self.send_file(of, &file, reader, &mut channel.stream)
                }
                Err(error) => reply::<()>(channel, Err(error)),
            },
        }
    }

    fn map_beyond(&self, known: &Stamp) -> Option<Map> {
        self.map().filter(|map| known.may_lack(map)).map(Arc::unwrap_or_clone)
    }

    fn vote(&self, motion: &Motion) -> Result<Vote> {
        let (mut state, base) = (self.state(), &motion.base);
        ensure!(base.cluster == self.setup.cluster.name, "it belongs to another cluster");
        if base.version > base.first.version {
            self.learn(&mut state, base)?;
        }
        // A cluster file whose `version` was raised must not found a second map.
        let is_past = |map: &&Map| map.version > base.version || map.first != base.first;
        if let Some(later) = state.cluster.map.as_deref().filter(is_past) {
            return Ok(Vote::Decided(later.clone()));
        }
        state.ledger.record(|entries| entries.acceptor = entries.acceptor.after(motion))?;
        if base.version == base.first.version && !state.ledger.has_every_first_vote() {
            return Ok(Vote::Doubtful(state.ledger.acceptor.clone()));
        }
        Ok(Vote::Cast(state.ledger.id.clone(), state.ledger.acceptor.clone()))
    }

    fn report(&self, known: &Stamp) -> Result<Report> {
        let cluster = self.cluster();
        let (admin, mut ids) = (self.admin(&cluster)?, self.living_here(&cluster));
        let replicas = ids.iter().filter(|&&id| cluster.nodes[id as usize].has_disk()).count();
        // Workflows wait while votes are counted, so no other node may delay that.
        if let Some(map) = &cluster.map
            && let Some(open) = map.recut.as_ref().filter(|open| open.is_closing)
        {
            ids.retain(|&id| Estate::of_source(map, &open.recut, id).is_some());
        }
        let standings = with_each(&ids, |id| Some((id, admin.standing(&cluster.nodes[id as usize]).ok()?)));
        let (leftovers, is_tidy) = (self.leftovers(&cluster), folders::half_deleted(&self.setup.dir).is_none());
        let (map, kept) = (self.map_beyond(known), folders::kept(&self.setup.dir));
        let (state, stamp) = (self.state(), Stamp::of(cluster.map.as_deref()));
        let mut retired = cluster.nodes.iter().zip(0..).filter(|(node, _)| node.is_retired && self.hosts(node));
        let is_retained = |id: NodeId| state.retained.contains(&self.storage(&cluster.nodes[id as usize]).data);
        // What is retained is judged again and again.
        let is_deleting = state.jobs.contains_key(&Job::Deletion) && state.retained.is_empty();
        let is_tidy = is_tidy
            && !is_deleting
            && leftovers.into_iter().all(is_retained)
            && retired.all(|(_, id)| state.stopped.contains(&id) || is_retained(id));
        let acceptor = &state.ledger.acceptor;
        let with_age = |it: &Progress| Progress { age: it.began.map_or(it.age, |at| at.elapsed()), ..it.clone() };
        Ok(Report {
            is_in_doubt: acceptor.accepted.is_some() && acceptor.version > stamp.version,
            has_never_voted: cluster.map.is_none() && acceptor.version == 0,
            stamp,
            map,
            ledger: state.ledger.id.clone(),
            hosts_all: self.setup.hosts_all,
            is_tidy,
            retained: state.retained.iter().cloned().collect(),
            replicas,
            kept,
            failure: state.failure.clone(),
            unsaved: state.unsaved.clone(),
            hindrance: state.hindrance.clone(),
            nodes: standings.into_iter().flatten().collect(),
            jobs: state.jobs.iter().map(|(&job, progress)| (job, with_age(progress))).collect(),
            failing: state
                .image_failures
                .iter()
                .filter(|(_, it)| it.persist())
                .map(|(&of, _)| Job::Arrival(of))
                .collect(),
        })
    }
}

fn reply<T: Serialize>(channel: &mut Channel, answer: Result<T>) -> Result<()> {
    Ok(channel.send(&serde_json::to_vec(&answer.map_err(|error| format!("{error:#}")))?)?)
}
