//! The windows that bound a node's calls to each external service.
//!
//! An attempt needs one of the node's *places*, each of which stands for a socket and its buffers, or several if its
//! body is large. A service may take more only while it has less than four times as many as are free, so those that hang
//! always leave some for the next (dynamic thresholds, Choudhury and Hahne 1998). Within a window, each [`Urgency`] leaves
//! some for those before it.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use foldhash::fast::FixedState;
use hashbrown::HashMap;

use super::congestion::Congestion;
use super::failures::Failures;
use super::quiet::QuietTimes;
use super::slow_start::{LEAST_PLACES, SlowStart};
use crate::flow_control::Queue;
use crate::sim_hooks::covered;
use crate::{
    Abridger, CallId, CallResponse, Config, Micros, Partition, Provisos, SECOND, StepId, Time, Unresolved, WorkflowId,
};

/// An attempt is *overdue* once it has taken this many times as long as its service's answers do, and over a second.
const OVERDUE: Micros = 4;
/// A host ends every attempt within 30 s, so one that was open for this long has met a pause of its machine.
const LONG_PAUSE: Micros = 600 * SECOND;
/// How much of a call's body, or of its response, one place stands for.
pub const BYTES_PER_PLACE: usize = 16 << 10;
/// A response of up to this size is not worth abridging.
const KEPT_WHOLE: usize = 4 << 10;

pub struct Services {
    places: usize,
    taken: usize,
    windows: BTreeMap<&'static str, Window>,
    /// The attempts that have places, whether or not they have been sent.
    attempts: HashMap<CallId, Place, FixedState>,
    pub failures: Failures,
    /// For each group, as of the last term in which this node led it.
    pub quiet_times: BTreeMap<u8, QuietTimes>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// A first attempt, which may have any place in its window.
    First,
    /// A retry that a client waits for, or a first attempt that none does. With all other retries, these may have half of a window.
    Awaited,
    /// Any other retry, of a call whose last attempt failed promptly. With those below, these may have an eighth of a window,
    /// so a service that is down is not flooded. While retries resolve their calls they may have three eighths, since each
    /// may be keeping holds.
    Background,
    /// The same, if this node does not know how the call's last attempt ended, or if its response took some seconds.
    Unproven,
    /// The same, if that attempt hung.
    Hung,
}

const URGENCIES: usize = Urgency::Hung as usize + 1;

/// One attempt at a call.
#[derive(Clone, Copy)]
pub struct Ticket {
    pub id: CallId,
    pub workflow: WorkflowId,
    pub step: StepId,
    pub service: &'static str,
    pub urgency: Urgency,
    /// Whether this is the first attempt of a workflow that has holds.
    pub is_holding_up: bool,
    pub resolves: fn(u16, &[u8]) -> bool,
    pub abridger: Option<Abridger>,
    pub provisos: &'static Provisos,
    /// Whether an earlier attempt may have been sent. That is known only when this one is, since a ticket may wait long.
    pub is_in_doubt: bool,
    /// How long the attempt was in flight, once it is over.
    pub took: Micros,
    /// From then on no response is dropped, since the call might not be retried in time.
    pub half_over_at: Time,
    pub body_bytes: usize,
}

impl Ticket {
    /// Takes what is to be kept of a response, or leaves it whole and says why it does not resolve the call.
    pub fn accept(&self, response: &mut CallResponse) -> Result<(u16, Vec<u8>), Unresolved> {
        let (status, headers, body) = (response.status, &response.headers, &mut response.body);
        if (self.provisos.is_excluded)((status, body)) {
            covered("response excluded");
            return Err(Unresolved::Excluded { status });
        }
        if self.is_in_doubt && (self.provisos.header_needed)((status, body)).is_some_and(|it| !headers.contains(&it)) {
            covered("response in doubt lacked its header");
            return Err(Unresolved::LacksHeader { status });
        }
        let abridger = self.abridger.filter(|_| body.len() > KEPT_WHOLE);
        match abridger.and_then(|abridge| abridge(status, body)) {
            Some(abridged) => Ok((status, abridged)),
            None if (self.resolves)(status, body) => Ok((status, std::mem::take(body))),
            // The abridger also translates a response that fits only an answer of a newer version.
            None => (self.abridger.and_then(|translate| Some((status, translate(status, body)?))))
                .ok_or(Unresolved::FitsNoAnswer { status }),
        }
    }

    /// A line for the log, if the attempt may have reached its service long after the clocks had allowed it. Nothing can
    /// prevent that, since a pause can fall between any check and the sending.
    pub fn warning_of_lateness(&self) -> Option<String> {
        let (service, seconds) = (self.service, self.took / SECOND);
        (self.took >= LONG_PAUSE).then(|| {
            format!(
                "had a call to `{service}` open for {seconds} s, so this machine was paused or its clock has leapt. The call may \
                 have arrived only now. If the service had forgotten its key by then, look in its records for a duplicate"
            )
        })
    }

    fn places(&self) -> usize {
        1 + self.body_bytes / BYTES_PER_PLACE
    }
}

struct Place {
    ticket: Ticket,
    sent_at: Option<Time>,
}

impl Place {
    fn new(ticket: Ticket) -> Place {
        Place { ticket, sent_at: None }
    }
}

#[derive(Default)]
struct Window {
    /// The places that are taken, by urgency.
    taken: [usize; URGENCIES],
    /// The first attempts that are in flight and have not been abandoned, oldest first.
    abandonable: BTreeSet<(Time, CallId)>,
    /// How many have been abandoned, and are about to give their places back.
    abandoned: usize,
    /// A moving average of the time that the service takes to answer.
    usual: Micros,
    /// Whether the last retry to end has resolved its call.
    resolves_retries: bool,
    /// The further limit on background retries, once a call to the service has followed an early answer.
    slow_start: Option<SlowStart>,
    queue: Queue<Ticket>,
    congestion: Congestion,
}

impl Services {
    pub fn new(config: &Config) -> Services {
        let attempts = HashMap::with_hasher(FixedState::with_seed(config.seed));
        Services {
            places: config.tuning.max_calls,
            taken: 0,
            windows: BTreeMap::new(),
            attempts,
            failures: Failures::default(),
            quiet_times: BTreeMap::new(),
        }
    }

    /// Gives an attempt a place if there is one, and otherwise queues it. Returns whether it has a place.
    pub fn request(&mut self, now: Time, mut ticket: Ticket) -> bool {
        let free = self.places.saturating_sub(self.taken);
        let window = self.windows.entry(ticket.service).or_default();
        // The retries that clients wait for may all hang, and then this is the only way to a place.
        let is_crowded_out = ticket.urgency == Urgency::Awaited && !window.admits(Urgency::Awaited as usize, free);
        if is_crowded_out && self.failures.is_known(ticket.id) {
            let urgency = self.failures.urgency_in_background(ticket.id);
            if urgency != Urgency::Hung && window.admits(urgency as usize, free) {
                ticket.urgency = urgency;
            }
        }
        let class = ticket.urgency as usize;
        window.congestion.end_promise(ticket.workflow);
        window.note_use(now);
        let is_next = ticket.is_holding_up || window.queue.first_class().is_none_or(|first| class < first);
        let is_granted = is_next && window.congestion.queued() == 0 && window.admits(class, free);
        if is_granted {
            window.taken[class] += ticket.places();
            self.taken += ticket.places();
            self.attempts.insert(ticket.id, Place::new(ticket));
        } else {
            covered("call waited for a place");
            match ticket.is_holding_up {
                true => window.congestion.push(now, ticket),
                false => window.queue.push(now, class, ticket),
            }
        }
        is_granted
    }

    /// Takes a queued attempt that has been given a place, or has waited too long for one, and says whether it has a
    /// place. If so, it must use it or give it back.
    pub fn poll(&mut self, now: Time) -> Option<(Ticket, bool)> {
        let free = self.places.saturating_sub(self.taken);
        for window in self.windows.values_mut() {
            while let Some(ticket) = window.pop(now, free) {
                // A workflow that was suspended while it queued may have queued again.
                if self.attempts.try_insert(ticket.id, Place::new(ticket)).is_ok() {
                    window.taken[ticket.urgency as usize] += ticket.places();
                    self.taken += ticket.places();
                    return Some((ticket, true));
                }
            }
            if let Some((_, ticket)) = window.queue.pop_expired(now) {
                return Some((ticket, false));
            }
        }
        None
    }

    /// Chooses an overdue attempt that must make way for a first attempt. Retries and the very oldest are never chosen, so a
    /// service that has become slow is given the time to answer some, and to show how long it takes now.
    pub fn poll_abandoned(&mut self, now: Time) -> Option<CallId> {
        let free = self.places.saturating_sub(self.taken);
        self.windows.values_mut().filter(|window| !window.congestion.is_backlogged(now)).find_map(|window| {
            let waiting = window.queue.len_of(Urgency::First as usize) + window.congestion.queued();
            let &(sent_at, id) =
                (waiting > window.abandoned).then(|| window.abandonable.iter().nth(window.spared(free)))??;
            let overdue_after = if window.congestion.is_pressing(now) { SECOND } else { window.overdue_after() };
            (now >= sent_at + overdue_after).then(|| {
                covered("overdue call abandoned");
                window.abandonable.remove(&(sent_at, id));
                window.abandoned += 1;
                id
            })
        })
    }

    pub fn is_congested(&self, now: Time, service: &str) -> bool {
        self.windows.get(service).is_some_and(|window| window.congestion.is_congested(now))
    }

    /// Whether a workflow that will call this service, with holds, may be admitted. Attempts that are overdue count as
    /// room, so calls that hang cannot close admission. But a backlogged service is left to catch up, until first attempts
    /// have only an eighth of its window.
    pub fn admits(&mut self, now: Time, service: &str) -> bool {
        let free = self.places.saturating_sub(self.taken);
        let Some(window) = self.windows.get_mut(service).filter(|it| it.congestion.is_congested(now)) else {
            return true;
        };
        let excess = window.taken[Urgency::First as usize].saturating_sub(window.spared(free));
        if window.congestion.must_catch_up(now, excess) {
            covered("held back for a backlogged service");
            return false;
        }
        let (room, overdue_after) = (window.room(free), window.overdue_after());
        let mut abandonable = window.abandonable.iter().skip(window.spared(free));
        let is_overdue = |&(sent_at, _): &(Time, CallId)| now >= sent_at + overdue_after;
        let has_room =
            |ahead: usize| ahead.checked_sub(room).is_none_or(|n| abandonable.nth(n).is_some_and(is_overdue));
        window.congestion.admits(now, has_room)
    }

    /// Keeps a place in mind for a workflow that has been admitted, if the service is congested.
    pub fn promise(&mut self, now: Time, service: &str, workflow: WorkflowId) {
        if let Some(window) = self.windows.get_mut(service).filter(|it| it.congestion.is_congested(now)) {
            window.congestion.promise(now, workflow);
        }
    }

    /// Forgets what was promised to a workflow that has answered, or has left memory.
    pub fn end_promises(&mut self, workflow: WorkflowId) {
        self.windows.values_mut().for_each(|window| window.congestion.end_promise(workflow));
    }

    /// Returns the headers to look for in the attempt's response.
    pub fn mark_sent(&mut self, now: Time, id: CallId, is_in_doubt: bool) -> &'static [&'static str] {
        let place = self.attempts.get_mut(&id).expect("only an attempt that has a place is sent");
        (place.sent_at, place.ticket.is_in_doubt) = (Some(now), is_in_doubt);
        if place.ticket.urgency == Urgency::First {
            self.windows.entry(place.ticket.service).or_default().abandonable.insert((now, id));
        }
        if is_in_doubt { place.ticket.provisos.headers } else { &[] }
    }

    pub fn workflow_of(&self, id: CallId) -> Option<WorkflowId> {
        self.attempts.get(&id).inspect(|place| crate::prefetch(*place)).map(|place| place.ticket.workflow)
    }

    /// Whether a call has had a few attempts, and none has left this node, as when they got no connection.
    pub fn has_never_sent(&self, id: CallId) -> bool {
        self.failures.is_unsent(id) && !self.is_in_flight(id)
    }

    pub fn is_in_flight(&self, id: CallId) -> bool {
        self.attempts.get(&id).is_some_and(|place| place.sent_at.is_some())
    }

    pub fn has_one_in_flight_for(&self, workflow: WorkflowId) -> bool {
        self.attempts.values().any(|place| place.ticket.workflow == workflow && place.sent_at.is_some())
    }

    /// When the oldest of a group's attempts in flight was sent, of those that follow no other which may have left.
    pub fn first_sent_in_no_doubt(&self, partitions: &Range<Partition>) -> Option<Time> {
        let is_wanted = |it: &&Place| !it.ticket.is_in_doubt && partitions.contains(&it.ticket.workflow.partition);
        self.attempts.values().filter(is_wanted).filter_map(|place| place.sent_at).min()
    }

    /// Takes back an attempt's place, unless the attempt is in flight.
    pub fn give_back(&mut self, id: CallId) {
        if !self.is_in_flight(id) {
            self.end(Time::MIN, id, false);
        }
    }

    /// Takes back the places that a group's workflows have not used, when this node stops leading it. Returns the attempts
    /// that are in flight, which must be abandoned: the next leader's quiet time begins once this node has heard of it.
    pub fn give_back_all(&mut self, partitions: &Range<Partition>) -> Vec<CallId> {
        let places = self.attempts.iter().filter(|(_, place)| partitions.contains(&place.ticket.workflow.partition));
        let mut ids: Vec<_> = places.map(|(&id, _)| id).collect();
        ids.iter().for_each(|&id| self.give_back(id));
        self.windows.values_mut().for_each(|window| window.congestion.forget_group(partitions));
        ids.retain(|&id| self.is_in_flight(id));
        ids
    }

    /// Frees the place of an attempt that is over.
    pub fn end(&mut self, now: Time, id: CallId, is_answered: bool) -> Option<Ticket> {
        let Place { mut ticket, sent_at, .. } = self.attempts.remove(&id)?;
        let window = self.windows.entry(ticket.service).or_default();
        window.note_use(now);
        window.taken[ticket.urgency as usize] -= ticket.places();
        self.taken -= ticket.places();
        if let Some(sent_at) = sent_at {
            if ticket.urgency == Urgency::First && !window.abandonable.remove(&(sent_at, id)) {
                window.abandoned -= 1;
            }
            ticket.took = now.since(sent_at);
            window.congestion.note_call(now, now.since(sent_at));
            if is_answered {
                window.usual = (15 * window.usual + now.since(sent_at)) / 16;
            }
        }
        Some(ticket)
    }

    pub fn note_outcome(&mut self, ticket: Ticket, is_resolved: bool) {
        if ticket.urgency != Urgency::First {
            let window = self.windows.entry(ticket.service).or_default();
            window.resolves_retries = is_resolved;
            if let Some(slow_start) = window.slow_start.as_mut().filter(|_| ticket.urgency >= Urgency::Background) {
                slow_start.note_retry(is_resolved);
            }
        }
    }

    /// Notes that a call to this service follows an early answer.
    pub fn start_slowly(&mut self, service: &'static str) {
        self.windows.entry(service).or_default().slow_start.get_or_insert_default();
    }

    pub fn note_unsent(&mut self, now: Time, ticket: Ticket) {
        self.windows.entry(ticket.service).or_default().congestion.note_unsent(now);
    }

    pub fn in_flight(&self) -> usize {
        self.attempts.len()
    }

    pub fn next_timer(&self) -> Time {
        self.windows.values().map(|window| window.queue.next_expiry()).fold(Time::MAX, Time::min)
    }
}

impl Window {
    /// Takes the next queued attempt, if there is a place for it. Retries go first while they have under their share of the
    /// window, or a steady flow of first attempts would keep them, and their holds, waiting for as long as it lasted.
    fn pop(&mut self, now: Time, free: usize) -> Option<Ticket> {
        if self.owes_retries(free)
            && let Some(retry) = self.pop_from(now, Urgency::Awaited, free)
        {
            return Some(retry);
        }
        if self.congestion.queued() > 0 {
            return self.admits(Urgency::First as usize, free).then(|| self.congestion.pop())?;
        }
        self.pop_from(now, Urgency::First, free)
    }

    /// Of the retries in the background, the kind that has the fewest places goes next, so that none starves another.
    fn pop_from(&mut self, now: Time, urgency: Urgency, free: usize) -> Option<Ticket> {
        let ready = (urgency as usize..URGENCIES).filter(|&it| self.queue.len_of(it) > 0 && self.admits(it, free));
        let class = ready.min_by_key(|&class| (class.min(Urgency::Background as usize), self.taken[class]))?;
        self.queue.pop_from(now, class).map(|(_, ticket)| ticket)
    }

    fn owes_retries(&self, free: usize) -> bool {
        8 * self.taken_from(Urgency::Awaited) < self.eighths_for_retries() * self.size(free)
            && self.admits(Urgency::Background as usize, free)
    }

    /// The places that are taken at this urgency and at all lesser ones.
    fn taken_from(&self, urgency: Urgency) -> usize {
        self.taken[urgency as usize..].iter().sum()
    }

    fn note_use(&mut self, now: Time) {
        let taken = self.taken_from(Urgency::Background);
        self.slow_start.iter_mut().for_each(|it| it.note_use(now, taken));
    }

    fn eighths_for_retries(&self) -> usize {
        if self.resolves_retries { 3 } else { 1 }
    }

    /// The size that the window would have if it were full.
    fn size(&self, free: usize) -> usize {
        4 * (self.taken.iter().sum::<usize>() + free) / 5
    }

    fn overdue_after(&self) -> Micros {
        (OVERDUE * self.usual).max(SECOND)
    }

    /// How many more places the window may take.
    fn room(&self, free: usize) -> usize {
        (4 * free).saturating_sub(self.taken.iter().sum()).div_ceil(5)
    }

    /// How many of the oldest first attempts are never abandoned. They are an eighth of the window.
    fn spared(&self, free: usize) -> usize {
        (self.taken.iter().sum::<usize>() + free) / 10
    }

    fn admits(&self, class: usize, free: usize) -> bool {
        let size = self.size(free);
        let in_background = (self.eighths_for_retries() * size).div_ceil(8);
        // A few places are enough for attempts that end promptly, and a backlog needs all the rest.
        let kept = (in_background / 8).min(LEAST_PLACES / 4);
        let in_background = in_background.min(self.slow_start.as_ref().map_or(usize::MAX, SlowStart::places));
        let beyond_half = if class == Urgency::Background as usize { kept } else { 0 };
        let fits = [
            self.taken_from(Urgency::First) < 4 * free,
            2 * self.taken_from(Urgency::Awaited) < size + 2 * beyond_half,
            self.taken_from(Urgency::Background) < in_background,
            self.taken_from(Urgency::Unproven) < in_background - kept,
            self.taken_from(Urgency::Hung) < in_background - 2 * kept,
        ];
        fits[..=class].iter().all(|&fits| fits)
    }
}
