//! Keeps what is meant for the heirs of a recut until they serve, and then feeds it to them in order.
//!
//! Heirs start a little after their sources have stopped. What was sent to them meanwhile would time out, shrink its window
//! and back off, and so wait far longer than the switch takes. Instead it waits here unsent, while the heirs are pinged.
//! They answer the moment that they serve. If all of it were then sent at once, the oldest would end no sooner than the
//! newest. And a window's own queue would serve the newest first, and refuse the rest, although the heirs have time for all.
//! `journal/short-switches.md` and `journal/unnoticed-splits.md` have the measurements.

use std::collections::VecDeque;

use super::debts::class_of;
use super::peers::Need;
use super::{Caller, RESEND_DELAY, Target};
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::wire::CorrelationId;
use crate::{Credits, MILLISECOND, Micros, SECOND, Shard, Time};

/// An heir is treated like any other shard once it has been known for this long and has no line, or is still awaited,
/// or a sub-request has been in line for it for as long.
const SWITCH_LIMIT: Micros = 1500 * MILLISECOND;
/// In any case it is so this long after the node has heard of it.
const SETTLING_LIMIT: Micros = 15 * SECOND;
/// Within the first of these limits, a node has about this many credits in flight at all heirs' replicas. They work those off
/// within a resend's delay.
const CREDITS_AT_HEIRS: Credits = 2048;
const LEAST_CREDITS_AT_AN_HEIR: Credits = 256;

pub struct Switches {
    /// How many of the layout's recuts have been seen.
    recuts: usize,
    /// The heirs that are not yet like other shards, each with the time at which this node heard of it.
    heirs: Vec<(Shard, Time)>,
    lines: Vec<Line>,
    ping_at: Time,
}

/// The sub-requests that wait for an heir's replicas, or for the leader of one of its groups.
struct Line {
    target: Target,
    /// Those that came before the heir was heard from, and since. They take turns, because the first of the second kind are
    /// as old: a gateway begins a write only once it has heard from the shard.
    waiting: [VecDeque<(Time, CorrelationId)>; 2],
}

impl Line {
    fn oldest(&self) -> Option<Time> {
        self.waiting.iter().filter_map(|it| Some(it.front()?.0)).min()
    }
}

impl Switches {
    pub fn new(env: &Env) -> Switches {
        Switches { recuts: env.config.layout.recuts.len(), heirs: Vec::new(), lines: Vec::new(), ping_at: Time::MAX }
    }

    pub fn follow_layout(&mut self, env: &Env) {
        let layout = &env.config.layout;
        let known = Some(std::mem::replace(&mut self.recuts, layout.recuts.len()));
        let is_new = |shard: &Shard| layout.cuts[usize::from(shard.tier)][usize::from(shard.index)].made_by >= known;
        self.heirs.retain(|&(shard, _)| !layout.is_retired(shard));
        self.heirs.extend(layout.shards().filter(is_new).map(|shard| (shard, env.now)));
    }

    pub fn next_timer(&self) -> Time {
        self.ping_at
    }

    #[inline]
    fn heard_of(&self, shard: Shard) -> Option<Time> {
        self.heirs.iter().find(|&&(heir, _)| heir == shard).map(|&(_, since)| since)
    }

    /// The end of an heir's [`SWITCH_LIMIT`], if that is yet to come.
    fn end_of(&self, shard: Shard, now: Time) -> Option<Time> {
        self.heard_of(shard).map(|since| since + SWITCH_LIMIT).filter(|&until| now < until)
    }

    /// The target and the length of each line that has outlasted its heir's [`SWITCH_LIMIT`], and so is a backlog.
    pub fn lasting_lines(&self, now: Time) -> impl Iterator<Item = (Target, usize)> {
        let lasting = self.lines.iter().filter(move |line| self.end_of(line.target.0, now).is_none());
        lasting.map(|line| (line.target, line.waiting.iter().map(VecDeque::len).sum()))
    }

    fn line_for(&mut self, (shard, need): Target) -> Option<&mut Line> {
        self.lines.iter_mut().find(|line| line.target.0 == shard && group_of(line.target.1) == group_of(need))
    }
}

fn group_of(need: Need) -> Option<u8> {
    match need {
        Need::Majority | Need::Rules => None,
        Need::Leader(group) | Need::NewWorkflow(group) => Some(group),
        Need::ForOthers(group) => group,
    }
}

impl Caller {
    /// Until when a target is awaited, if it is part of a new heir and has yet to be heard from.
    pub fn awaited_until(&self, env: &Env, (shard, need): Target) -> Option<Time> {
        self.switches.end_of(shard, env.now).filter(|_| !self.peers.has_met(env, shard, group_of(need)))
    }

    /// Whether a target is part of a new heir, and can be sent nothing more for now.
    fn is_busy_heir(&mut self, env: &Env, target @ (shard, need): Target) -> bool {
        let is_new = |&(_, since): &(Shard, Time)| env.now < since + SWITCH_LIMIT;
        let share = match self.switches.end_of(shard, env.now).filter(|_| group_of(need).is_none()) {
            Some(_) => CREDITS_AT_HEIRS / self.switches.heirs.iter().copied().filter(is_new).count() as Credits,
            None => Credits::MAX,
        };
        let own = group_of(need).map_or(Need::Majority, Need::Leader);
        let window = self.windows.of((shard, if let Need::NewWorkflow(_) = need { need } else { own }));
        let is_full = window.used() >= share.max(LEAST_CREDITS_AT_AN_HEIR) || !window.admits(class_of(1, 0));
        is_full && self.switches.heard_of(shard).is_some() || self.awaited_until(env, target).is_some()
    }

    /// Whether new work for a target must wait in line.
    #[inline]
    pub(super) fn must_await_heir(&mut self, env: &Env, target: Target) -> bool {
        self.switches.heard_of(target.0).is_some()
            && (self.switches.line_for(target).is_some() || self.is_busy_heir(env, target))
    }

    /// Puts a sub-request that has not been tried in line, if it must wait for an heir. Returns whether it did.
    #[inline]
    pub(super) fn await_heir(&mut self, env: &Env, id: CorrelationId) -> bool {
        if self.switches.heirs.is_empty() {
            return false;
        }
        let target = self.rpcs.sub_request(id).filter(|it| it.sending.tries == 0).map(|it| it.target);
        let Some(target) = target.filter(|&target| self.must_await_heir(env, target)) else { return false };
        covered("request kept for an heir");
        let sending = &mut self.rpcs.sub_request(id).expect("it has a target").sending;
        (sending.is_queued, sending.due) = (true, Time::MAX);
        if self.switches.line_for(target).is_none() {
            self.switches.lines.push(Line { target, waiting: Default::default() });
            self.switches.ping_at = env.now;
        }
        let is_heard = self.awaited_until(env, target).is_none();
        self.switches.line_for(target).expect("it is there").waiting[usize::from(is_heard)].push_back((env.now, id));
        true
    }

    /// Pings the heirs that are awaited, and sends the others as much of what has waited as they have room for.
    pub(super) fn follow_switches(&mut self, env: &mut Env) {
        let (Switches { heirs, lines, .. }, peers) = (&mut self.switches, &self.peers);
        heirs.retain(|&(shard, since)| {
            let oldest = lines.iter().filter(|line| line.target.0 == shard).filter_map(Line::oldest).min();
            let waits_since = if peers.ever_reached(env, shard) { oldest.unwrap_or(since) } else { since };
            env.now < (waits_since + SWITCH_LIMIT).min(since + SETTLING_LIMIT)
        });
        for mut line in std::mem::take(&mut self.switches.lines) {
            match self.awaited_until(env, line.target) {
                Some(_) => self.peers.ping(env, line.target.0),
                None => self.peers.suspect_the_unmet(env, line.target.0),
            }
            let has_any = |line: &Line| line.oldest().is_some();
            while has_any(&line) && !self.is_busy_heir(env, line.target) {
                for (_, id) in line.waiting.iter_mut().filter_map(VecDeque::pop_front) {
                    if self.dequeue(id) {
                        self.offer_as_of(env, id, env.now);
                    }
                }
            }
            self.switches.lines.extend(Some(line).filter(has_any));
        }
        self.switches.ping_at = if self.switches.lines.is_empty() { Time::MAX } else { env.now + RESEND_DELAY / 2 };
    }
}
