//! The clients of an overload scenario. They come when they are due, however many before them are still waiting.

use std::collections::BTreeMap;

use becalm_node::{MILLISECOND, Micros, NodeId, Reply, RequestId};

use super::machine::Local;
use super::{Event, Purpose, World};
use crate::history::{Entry, Visit, is_definite};
use crate::scenario::Client;

/// An impatient client makes up to this many attempts, and pauses after one that is refused.
const ATTEMPTS: usize = 4;
const PAUSE: Micros = 100 * MILLISECOND;
/// In a test of ends, every client waits for its reply, and pauses twice as long after each refusal.
const ATTEMPTS_WITH_BACKOFF: usize = 6;

#[derive(Default)]
pub struct Crowd<'s> {
    pub visits: Vec<Visit<'s>>,
    /// The attempts that a client is waiting for.
    open: BTreeMap<RequestId, Attempt>,
    /// When the last client that is backing off tries again.
    pub backs_off_until: Micros,
}

struct Attempt {
    visit: usize,
    gateway: NodeId,
    sent: Micros,
    /// Whether it has left the gateway's queue for the node.
    is_admitted: bool,
}

/// Something that a client does.
pub enum Move {
    /// The client of the visit with this index sends its request, or sends it again.
    Send(usize),
    LosePatience(RequestId),
}

impl Crowd<'_> {
    /// The attempts that clients are waiting for, of those that were sent at this time or later.
    pub fn open_since(&self, time: Micros) -> impl Iterator<Item = RequestId> {
        self.open.iter().rev().take_while(move |(_, attempt)| attempt.sent >= time).map(|(&id, _)| id)
    }
}

impl<'s> World<'s> {
    pub(super) fn schedule_visit(&mut self, client: &'s Client, at: Micros) {
        self.schedule(at, Event::Crowd(Move::Send(self.crowd.visits.len())));
        self.crowd.visits.push(Visit::new(client, &self.scenario.variant.program, at));
    }

    pub(super) fn handle_move(&mut self, action: Move) {
        match action {
            Move::Send(visit) => self.send_attempt(visit),
            Move::LosePatience(attempt) => {
                let Some(Attempt { visit, gateway, is_admitted, .. }) = self.crowd.open.remove(&attempt) else {
                    return;
                };
                if is_admitted {
                    self.later(gateway, self.now, Local::HangUp(attempt));
                }
                self.try_again(visit, 0);
            }
        }
    }

    fn send_attempt(&mut self, visit: usize) {
        self.clients.attempts += 1;
        let attempt = self.clients.attempts;
        let gateway = self.random(Purpose::Client, attempt).pick(&self.scenario.http_nodes);
        self.crowd.open.insert(attempt, Attempt { visit, gateway, sent: self.now, is_admitted: false });
        self.later(gateway, self.now, Local::Request(attempt));
        let visit = &mut self.crowd.visits[visit];
        visit.attempts.push(attempt);
        if let Some(patience) = visit.client.request.persistent.then_some(visit.patience()) {
            self.schedule(self.now + patience, Event::Crowd(Move::LosePatience(attempt)));
        }
    }

    fn try_again(&mut self, index: usize, after: Micros) {
        let visit = &self.crowd.visits[index];
        if visit.client.request.persistent && visit.attempts.len() < ATTEMPTS {
            self.schedule(self.now + after, Event::Crowd(Move::Send(index)));
        } else if visit.client.backs_off && visit.attempts.len() < ATTEMPTS_WITH_BACKOFF {
            let pause = PAUSE << (visit.attempts.len() - 1);
            let pause = self.random(Purpose::Client, index as u64).between(pause, 2 * pause);
            self.crowd.backs_off_until = self.crowd.backs_off_until.max(self.now + pause);
            self.schedule(self.now + pause, Event::Crowd(Move::Send(index)));
        }
    }

    /// Hands the node an attempt that has left the queue, unless its client has gone. Returns whether it did.
    pub(super) fn admit(&mut self, gateway: NodeId, id: RequestId, waited: Micros) -> bool {
        let Some(attempt) = self.crowd.open.get_mut(&id) else { return false };
        attempt.is_admitted = true;
        let client = self.crowd.visits[attempt.visit].client;
        self.hand_over(gateway, id, &client.request, waited);
        true
    }

    /// Refuses an attempt that the node has not seen.
    pub(super) fn turn_away(&mut self, attempt: RequestId) {
        self.counts.add("overload: refused at the edge", 1);
        self.hear(attempt, false);
    }

    pub(super) fn reply_to_crowd(&mut self, attempt: RequestId, reply: Reply) {
        self.hear(attempt, is_definite(&reply));
        self.record(Entry::Replied { attempt, reply });
    }

    fn hear(&mut self, id: RequestId, is_answer: bool) {
        let Some(attempt) = self.crowd.open.remove(&id) else { return };
        let visit = &mut self.crowd.visits[attempt.visit];
        visit.longest_wait = visit.longest_wait.max(self.now - attempt.sent);
        match is_answer {
            true => visit.answered = Some(self.now),
            false => self.try_again(attempt.visit, PAUSE),
        }
    }
}
