//! Live requests: each is made again whenever its reply may differ, and the replies that do are sent as events.
//!
//! Every run is a whole new request, with its token and a read of a majority. So an erasure, a token's end and an edit need no rule
//! here: the next run fails, and that ends the stream. Only 503 and 504 are first tried again. A run begins only when the last one's event has left. A read shows all
//! that an earlier one did, so a stream never goes back. See `journal/live-reads.md`.

use std::collections::{BTreeSet, HashMap};

use becalm_net::http::events::{EventStreams, Feed, Told, problem_event};
use becalm_net::http::{Caller, Response, Server};
use becalm_net::token_bucket::TokenBucket;
use becalm_node::{MILLISECOND, Micros, Node, Reply, Request, RequestId, SECOND, Time};

/// The time to the next run, if the node watches all that the last one read, and if it does not.
const WATCHED_REST: Micros = 5 * SECOND;
const UNWATCHED_REST: Micros = SECOND;
/// A request rests for at least this many times as long as its last run took. So a large key or a busy cluster slows it down.
const REST_PER_RUN: Micros = 4;
/// A run for a change goes before the runs on a timer that have waited for less than this. Streams that began together come due together.
const HEAD_START: Micros = SECOND;
const WAIT_FOR_CLIENT: Micros = 20 * MILLISECOND;
/// All live requests together make at most 10,000 runs a second, so that a key with many watchers holds up no other request.
const GAP: Micros = 100;
const BURST: u64 = 100;
/// Their runs on a timer then leave most of that for changes.
const MOST_PLACES: usize = 16_384;
/// A request takes another place for each so many bytes of its target and its token.
const BYTES_PER_PLACE: usize = 4 << 10;

pub struct LiveRequests {
    all: HashMap<RequestId, Live>,
    streams: EventStreams,
    /// The requests that rest, by the time of their next run.
    resting: BTreeSet<(Time, RequestId)>,
    /// The requests that have had an answer or have ended, of which the node has yet to hear.
    answered: Vec<RequestId>,
    pace: TokenBucket,
    free_places: usize,
}

struct Live {
    target: Box<str>,
    authorization: Option<Box<[u8]>>,
    feed: Feed,
    began: Time,
    /// No change brings its next run further forward than this.
    rested_at: Time,
    /// Its time in `resting`, while it is there.
    due: Option<Time>,
}

impl Live {
    fn places(&self) -> usize {
        1 + (self.target.len() + self.authorization.as_ref().map_or(0, |it| it.len())) / BYTES_PER_PLACE
    }

    fn run(&mut self, now: Time, node: &mut Node, id: RequestId, waited: Micros) {
        self.began = now;
        let (target, authorization) = (&*self.target, self.authorization.as_deref());
        let request = Request { method: "GET", target, authorization, body: Some(&[]), ..Request::default() };
        node.read_live(now, id, request, waited);
    }
}

fn no_room() -> Response<'static> {
    Response::problem(503, "refused", "This node has no room for another live request.")
}

impl LiveRequests {
    /// No new client can displace a live request, so those take at most half of the server's connections.
    pub fn new(connections: usize) -> LiveRequests {
        LiveRequests {
            all: HashMap::new(),
            streams: EventStreams::default(),
            resting: BTreeSet::new(),
            answered: Vec::new(),
            pace: TokenBucket::new(GAP, BURST),
            free_places: MOST_PLACES.min(connections / 2),
        }
    }

    pub fn count(&self) -> usize {
        self.all.len()
    }

    pub fn unsent_bytes(&self) -> usize {
        self.streams.unsent_bytes
    }

    /// Makes a request's first run, or refuses it.
    pub fn begin(&mut self, now: Time, node: &mut Node, caller: Caller, request: Request) -> Option<Response<'static>> {
        let (target, authorization) = (request.target.into(), request.authorization.map(Into::into));
        let mut live = Live { target, authorization, feed: Feed::default(), began: now, rested_at: now, due: None };
        let Some(left) = self.free_places.checked_sub(live.places()) else {
            return Some(no_room());
        };
        self.free_places = left;
        live.run(now, node, caller.id, caller.waited);
        self.all.insert(caller.id, live);
        None
    }

    #[inline]
    pub fn has(&self, id: RequestId) -> bool {
        !self.all.is_empty() && self.all.contains_key(&id)
    }

    /// Takes the answer of a live request's run.
    pub fn respond(&mut self, now: Time, server: &mut Server, id: RequestId, reply: &Reply) {
        let live = self.all.get_mut(&id).expect("the request is live");
        live.rested_at = now + REST_PER_RUN * now.since(live.began);
        let told = live.feed.tell(now, reply.status, &reply.body);
        self.pass_on(now, server, id, told);
    }

    fn pass_on(&mut self, now: Time, server: &mut Server, id: RequestId, told: Told) {
        self.answered.push(id);
        match told {
            Told::Nothing => return,
            Told::Event(_) if !self.streams.has_room_for(server, id) => server.respond(now, id, no_room()),
            Told::Event(event) => return self.streams.send(now, server, id, event, false),
            Told::LastEvent(event) if self.streams.is_open(id) => self.streams.send(now, server, id, event, true),
            Told::LastEvent(event) => server.respond(now, id, Response::only_event(event)),
            Told::Error(status, problem) => server.respond(now, id, Response::json(status, problem)),
        }
        self.remove(id);
    }

    /// Forgets a request, live or not, whose client has gone.
    pub fn hang_up(&mut self, server: &mut Server, id: RequestId) {
        if self.has(id) || self.streams.is_open(id) {
            self.streams.forget(server, id);
        }
        if self.has(id) {
            self.remove(id);
            self.answered.push(id);
        }
    }

    fn remove(&mut self, id: RequestId) {
        let live = self.all.remove(&id).expect("the request is live");
        self.free_places += live.places();
        live.due.into_iter().for_each(|due| _ = self.resting.remove(&(due, id)));
    }

    fn rest_until(&mut self, id: RequestId, due: Time) {
        let live = self.all.get_mut(&id).expect("the request is live");
        live.due.replace(due).into_iter().for_each(|earlier| _ = self.resting.remove(&(earlier, id)));
        self.resting.insert((due, id));
    }

    /// Begins the runs that are due. While the server drains, it ends the streams instead.
    pub fn advance(&mut self, now: Time, server: &mut Server, node: &mut Node) {
        self.streams.advance(now, server);
        for id in std::mem::take(&mut self.answered) {
            let Some((rested_at, has_failed)) = self.all.get(&id).map(|it| (it.rested_at, it.feed.is_failing())) else {
                node.end_live(id);
                continue;
            };
            let rest = if node.watch_live(now, id) && !has_failed { WATCHED_REST } else { UNWATCHED_REST };
            self.rest_until(id, rested_at.clamp(now + rest, now + WATCHED_REST));
        }
        for id in std::mem::take(node.woken_live()) {
            if let Some(&Live { due: Some(due), rested_at, .. }) = self.all.get(&id) {
                let earliest = if rested_at <= now { Time(now.0.saturating_sub(HEAD_START)) } else { rested_at };
                self.rest_until(id, due.min(earliest));
            }
        }
        if server.is_draining() {
            let ready = self.resting.iter().map(|&(_, id)| id).filter(|&id| !self.streams.is_behind(id));
            let farewell = Reply::refused("This node is about to stop. Connect again.");
            for id in Vec::from_iter(ready) {
                self.pass_on(now, server, id, Told::LastEvent(problem_event(&farewell.body)));
            }
        }
        while let Some(&(due, id)) = self.resting.first()
            && due <= now
            && self.pace.available(now) > 0
        {
            if self.streams.is_behind(id) {
                self.rest_until(id, now + WAIT_FOR_CLIENT);
                continue;
            }
            self.pace.take(now);
            self.resting.pop_first();
            let live = self.all.get_mut(&id).expect("the request is live");
            live.due = None;
            live.run(now, node, id, 0);
        }
    }

    /// When [`LiveRequests::advance`] is next due. It is never `Time::MIN`, which would have the node's loop skip its pause.
    pub fn next_iteration(&self, node: &mut Node) -> Time {
        let has_news = !self.answered.is_empty() || !node.woken_live().is_empty();
        let next_run = self.resting.first().map_or(Time::MAX, |&(due, _)| due.max(self.pace.next()));
        if has_news { Time(1) } else { next_run.min(self.streams.next_iteration()).max(Time(1)) }
    }
}
