//! A caller's windows: one for each shard's replicas, another for what rules write there, and two for each group's leader,
//! of which one is for new events.
//!
//! Every send takes credits from its window, and a sub-request that finds too few waits in that window's queue. Windows
//! are independent, so a slow shard holds up only what is meant for it.
//!
//! A receiver that is short of time is divided equally between its callers. All the replicas of a shard run the same rules
//! and write the same facts, so they then count as one caller, and each uses only its share of the rules' window.

use super::debts::{class_of, is_cheap, steps_back};
use super::peers::Need;
use super::sending::LONGEST_BACKOFF;
use super::shedding::Demands;
use super::timeout::Timeout;
use super::work::WORKFLOW_COST;
use super::{ENOUGH_TRIES, RESEND_DELAY, Target, WAIT_LEASE};
use crate::env::Env;
use crate::flow_control::{LONGEST_WAIT, Queue, STANDING};
use crate::sim_hooks::{Bug, planted};
use crate::wire::{Admissions, CorrelationId};
use crate::{Credits, GroupId, MAX_GROUPS, Micros, SECOND, Shard, Time};

/// The class of settlements and overdue steps. They come before all other work, which may be waiting for what they hold.
pub const URGENT: usize = 0;

/// Hedges and resends are *repeats*, and share a budget. Each takes so many answers to earn, and so many may be saved up.
const ANSWERS_FOR_A_REPEAT: u32 = 10;
const SAVED_REPEATS: u32 = 256;

/// How many windows a node has at each shard for its own work.
const OWN: usize = 2 + 2 * MAX_GROUPS;

pub struct Windows {
    /// The windows of each shard, by role and shard: that of its replicas, that for rules, and those of its groups' leaders.
    all: Vec<Vec<[Window; OWN]>>,
    /// Those for what a replica asks of its own shard on other nodes' behalf. Nothing waits in their queues.
    for_others: [Window; 1 + MAX_GROUPS],
    demands: Vec<Vec<Demands>>,
    /// The windows whose queues may have entries.
    pub backlogged: Vec<Target>,
}

#[derive(Default)]
pub struct Window {
    /// The credits that the receiver has granted, and those that are in use.
    pub size: Credits,
    used: Credits,
    /// The most that a receiver grants.
    greatest: Credits,
    /// Whether these are events whose leader limits its workflows. Their queue then says nothing of that shard's time.
    is_at_a_limit: bool,
    /// How many other nodes send the same work.
    twins: usize,
    /// Until when nothing is sent, if this node's share is less than one credit.
    rest_until: Option<Time>,
    pub queue: Queue<CorrelationId>,
    pub answers: crate::flow_control::Throughput,
    /// When the newest of the answered sub-requests was sent, and when it was answered.
    newest: (Time, Time),
    pub timeout: Timeout,
    /// The shortest round trip so far, which is what the network takes.
    quickest: Option<Micros>,
    /// The answers that it will take to earn the repeats that have been sent.
    repeat_debt: u32,
    /// The longest of the recent round trips, and until when it counts as recent.
    slowest: (Micros, Time),
    /// How many credits ordinary work has lately had to queue for, and when that number is next halved.
    lacked: (Credits, Time),
    /// How many rounds of timeouts there have been since the last answer, and when the last began.
    timeouts: (u8, Time),
    /// Since when those rounds have followed each other without a break.
    failing_since: Time,
    /// The last sub-request that was left to wait for a receiver which had failed for long, to find out if it is back.
    pub trial: Option<CorrelationId>,
    /// When receipts last showed that a sub-request which had been sent again was being answered.
    pub answered_again_at: Option<Time>,
    /// When such a sub-request, or one that had waited as long, was last answered, unless it had been told to wait.
    pub answered_late_at: Option<Time>,
}

impl Windows {
    pub fn new(env: &Env) -> Windows {
        let greatest = *env.config.tuning.credits.end();
        let for_others = std::array::from_fn(|_| Window { size: greatest, greatest, ..Window::default() });
        let mut windows = Windows { all: Vec::new(), for_others, demands: Vec::new(), backlogged: Vec::new() };
        windows.follow_layout(env);
        windows
    }

    /// Adds the windows of the layout's new shards.
    pub fn follow_layout(&mut self, env: &Env) {
        let greatest = *env.config.tuning.credits.end();
        let peers = env.shard_and_index(env.config.node).map_or(0, |(shard, _)| env.replicas(shard).len() - 1);
        let window = |at| {
            let twins = if at == index(Need::Rules) { peers } else { 0 };
            Window { size: greatest, greatest, twins, ..Window::default() }
        };
        self.all.resize_with(env.config.layout.tiers.len(), Vec::new);
        for (windows, shards) in self.all.iter_mut().zip(&env.config.layout.tiers) {
            windows.resize_with(shards.len(), || std::array::from_fn(window));
        }
        self.demands.resize_with(self.all.len(), Vec::new);
        for ((demands, windows), tier) in self.demands.iter_mut().zip(&self.all).zip(0..) {
            let is_coordinated = |role| env.schema.roles.get(usize::from(role)).is_some_and(|it| it.coordinated);
            let are_all_coordinated = env.config.layout.roles_in(tier).all(is_coordinated);
            demands.resize_with(windows.len(), || Demands::new(are_all_coordinated));
        }
    }

    pub fn demands(&mut self, shard: Shard) -> &mut Demands {
        &mut self.demands[shard.tier as usize][shard.index as usize]
    }

    pub fn of(&mut self, (shard, need): Target) -> &mut Window {
        match index(need) {
            at @ OWN.. => &mut self.for_others[at - OWN],
            at => &mut self.all[shard.tier as usize][shard.index as usize][at],
        }
    }

    /// Sizes both windows at a group's leader.
    pub fn grant_at_leader(&mut self, GroupId { shard, index }: GroupId, credits: Credits, admissions: Admissions) {
        let for_events = match admissions {
            Admissions::ANY => credits,
            // Nothing takes more than a quarter of a window, so in the smallest an event takes one credit.
            Admissions(events @ ..4) => events.into(),
            Admissions(events) => Credits::from(events) * WORKFLOW_COST,
        };
        self.of((shard, Need::Leader(index))).size = credits.max(1);
        let of_events = self.of((shard, Need::NewWorkflow(index)));
        (of_events.size, of_events.is_at_a_limit) = (credits.min(for_events).max(1), admissions != Admissions::ANY);
    }

    pub fn is_window_of(&self, window: &Window, (shard, need): Target) -> bool {
        self.all[shard.tier as usize][shard.index as usize].get(index(need)).is_some_and(|it| std::ptr::eq(it, window))
    }

    pub fn iter(&self) -> impl Iterator<Item = &Window> {
        self.all.iter().flatten().flatten()
    }

    /// The window of this kind at each shard of a tier.
    pub fn across(&self, tier: usize, need: Need) -> impl Iterator<Item = &Window> + Clone {
        self.all[tier].iter().map(move |windows| &windows[index(need)])
    }

    pub fn enqueue(&mut self, now: Time, target: Target, class: usize, rank: Option<usize>, id: CorrelationId) {
        if self.of(target).queue.is_empty() && !self.backlogged.iter().any(|&other| is_same_window(other, target)) {
            self.backlogged.push(target);
        }
        let window = self.of(target);
        window.queue.push_ranked(now, class, rank, id);
        // A smaller grant holds debtors back by itself.
        if steps_back(class) == 0 && window.size == window.greatest {
            window.lacked.0 = window.greatest.min(window.lacked.0 + 1);
        }
    }

    /// When some queue next has an entry to send or to expire.
    pub fn next_timer(&self) -> Time {
        let windows = self
            .backlogged
            .iter()
            .map(|(shard, need)| &self.all[shard.tier as usize][shard.index as usize][index(*need)]);
        windows.map(Window::next_timer).fold(Time::MAX, Time::min)
    }
}

pub fn is_same_window(one: Target, other: Target) -> bool {
    one.0 == other.0 && index(one.1) == index(other.1)
}

fn index(need: Need) -> usize {
    match need {
        Need::Majority => 0,
        Need::Rules => 1,
        Need::Leader(group) => 2 + 2 * usize::from(group),
        Need::NewWorkflow(group) => 3 + 2 * usize::from(group),
        Need::ForOthers(group) => OWN + group.map_or(0, |group| 1 + usize::from(group)),
    }
}

impl Window {
    /// Whether work of this class may be sent now, ahead of all that is queued.
    pub fn admits(&self, class: usize) -> bool {
        self.has_room(class) && self.queue.first_class().is_none_or(|first| first > class)
    }

    /// Whether the receiver has shrunk its grant, and ordinary work has a standing queue.
    pub fn is_overloaded(&self, now: Time) -> bool {
        self.size < self.greatest
            && !self.is_at_a_limit
            && self.queue.oldest_of(class_of(1, 0)).is_some_and(|since| now >= since + STANDING)
    }

    pub fn may_dequeue(&self) -> bool {
        self.queue.first_class().is_some_and(|class| self.has_room(class))
    }

    fn next_timer(&self) -> Time {
        if self.may_dequeue() { Time::MIN } else { self.queue.next_expiry().min(self.rest_until.unwrap_or(Time::MAX)) }
    }

    pub fn end_rest_if_due(&mut self, now: Time) {
        self.rest_until.take_if(|until| *until <= now);
    }

    /// Expensive work may only begin in the first half of the window. With [`Window::take`], that leaves ordinary work
    /// a quarter of it. The dearest may begin only in the first eighth: the grant shrinks until the receiver keeps up with
    /// such work, and must then still be enough for a leader's requests, which take several round trips.
    ///
    /// The cheap work of keys in debt is held back like that only as far as the receiver is short, or ordinary work has
    /// lacked credits. A busy key would otherwise queue because of its debt, and so stay in debt. It always leaves a
    /// sixteenth for others to begin in.
    fn has_room(&self, class: usize) -> bool {
        let (steps, size) = (steps_back(class).min(3), f64::from(self.size));
        let mut room = size / f64::from(1 << steps);
        if steps > 0 && is_cheap(class) {
            let eased = size * std::iter::repeat_n(self.ease(), steps).product::<f64>();
            room = room.max(eased.min(size - size / 16.0 - f64::from(self.lacked.0)));
        }
        f64::from(self.used) < room * self.share() && self.rest_until.is_none() || planted(Bug::NoCredits)
    }

    /// The part of the window that this node may use. It falls with the grant, until the node and its twins together
    /// have what one caller has.
    fn share(&self) -> f64 {
        match self.twins {
            0 => 1.0,
            twins => (f64::from(self.size) / f64::from(self.greatest)).max(1.0 / (1 + twins) as f64),
        }
    }

    /// This is 1 while the receiver grants all that it can and answers promptly, and falls to 0 as it does not. A
    /// receiver that waits for its disk, or leaves some sub-requests unanswered, has no reason to shrink its grant.
    fn ease(&self) -> f64 {
        let prompt = self.quickest.unwrap_or(0) + RESEND_DELAY;
        let promptness = prompt as f64 / self.slowest.0.max(prompt) as f64;
        (f64::from(self.size) / f64::from(self.greatest)).min(promptness)
    }

    /// Takes credits for work of this cost, and returns how many.
    pub fn take(&mut self, cost: Credits) -> Credits {
        let credits = cost.min(self.size.div_ceil(4)).max(1);
        self.used += credits;
        credits
    }

    pub fn used(&self) -> Credits {
        self.used
    }

    pub fn give_back(&mut self, credits: Credits) {
        self.used -= credits;
    }

    /// Takes a repeat out of the budget, if that has one left.
    pub fn may_repeat(&mut self) -> bool {
        let has_one = self.repeat_debt + ANSWERS_FOR_A_REPEAT <= SAVED_REPEATS * ANSWERS_FOR_A_REPEAT;
        self.repeat_debt += if has_one { ANSWERS_FOR_A_REPEAT } else { 0 };
        has_one
    }

    pub fn answered(&mut self, sent_at: Time, now: Time) {
        self.newest = self.newest.max((sent_at, now));
        self.repeat_debt = self.repeat_debt.saturating_sub(1);
        self.end_timeouts();
        self.answers.count(now);
        // To have half a credit is to have one for half of the time.
        let credits = f64::from(self.size) * self.share();
        if self.twins > 0 && credits < 1.0 {
            let rest = now.since(sent_at) as f64 * (1.0 / credits - 1.0);
            self.rest_until = Some(now + (rest as Micros).min(RESEND_DELAY));
        }
        if now >= self.lacked.1 {
            self.lacked = (self.lacked.0 / 2, now + SECOND);
        }
    }

    /// Notes that the receiver has made an answer, whether or not that arrives.
    pub fn end_timeouts(&mut self) {
        self.timeouts.0 = 0;
    }

    /// Notes the round trip of a sub-request that was sent only once. Any other's answer may be to an earlier copy.
    pub fn measured(&mut self, round_trip: Micros, now: Time) {
        self.timeout.measured(round_trip, now);
        self.quickest = Some(round_trip.min(self.quickest.unwrap_or(round_trip)));
        if round_trip >= self.slowest.0 || now >= self.slowest.1 {
            self.slowest = (round_trip, now + 2 * round_trip);
        }
    }

    /// A receiver that is silent cannot shrink its grant, and would come back to a full window for each timeout. So it is
    /// sent the least, until it says otherwise.
    pub fn shrink_after_timeout(&mut self, env: &Env) {
        self.timed_out(env.now);
        self.size = self.size.min(self.most_in_silence(*env.config.tuning.credits.start()));
    }

    /// Timeouts that come together count once, since one pause of this node's own can cause any number.
    fn timed_out(&mut self, now: Time) {
        if !self.is_failing(now) {
            self.failing_since = now;
        }
        self.slowest = (LONGEST_WAIT, now + LONGEST_WAIT);
        if self.begins_a_round(now) {
            self.timeouts = (self.timeouts.0.saturating_add(1), now);
        }
    }

    /// Whether a timeout at this moment would be the first of a new round.
    pub fn begins_a_round(&self, now: Time) -> bool {
        now >= self.timeouts.1 + RESEND_DELAY
    }

    /// Whether the receiver has been tried throughout this span of time, up to `now`, and has answered nothing.
    pub fn has_failed_for(&self, span: Micros, now: Time) -> bool {
        self.is_failing(now) && now >= self.failing_since + span
    }

    /// A receiver that nobody has tried lately may be back.
    fn is_failing(&self, now: Time) -> bool {
        self.timeouts.0 > 0 && now < self.timeouts.1 + WAIT_LEASE
    }

    /// The most credits that a receiver may be sent whose sends keep timing out. That halves with each round, down to an eighth
    /// of the `least` grant: the copies from hundreds of callers would otherwise keep a slow node from ever catching up.
    pub fn most_in_silence(&self, least: Credits) -> Credits {
        (least >> self.timeouts.0.saturating_sub(1).min(3)).max(1)
    }

    pub fn has_timed_out_twice(&self, now: Time) -> bool {
        self.timeouts.0 >= 2 && self.is_failing(now)
    }

    pub fn is_silent(&self) -> bool {
        self.timeouts.0 >= ENOUGH_TRIES
    }

    /// Until when an unanswered send is neither hedged nor taken to be lost. One that no later send has overtaken is given a
    /// whole timeout after each answer, since it is behind that in a queue.
    pub fn waits_until(&self, sent_at: Time, now: Time) -> Time {
        if now < sent_at + RESEND_DELAY {
            return self.is_merely_late_until(sent_at);
        }
        let (newest_sent_at, answered_at) = self.newest;
        let since = if newest_sent_at > sent_at { sent_at } else { sent_at.max(answered_at) };
        let timeout =
            self.timeout.at(now).max(if self.is_silent() && self.is_failing(now) { LONGEST_BACKOFF } else { 0 });
        (since + timeout).min(sent_at + LONGEST_WAIT)
    }

    /// Whether the receiver has answered anything within a timeout.
    pub fn is_answering(&self, now: Time) -> bool {
        now < self.newest.1 + self.timeout.at(now)
    }

    /// Until when a sub-request is only as late as the others, and so is not hedged. While answers go on coming,
    /// each is given twice as long as the newest of those took. A receiver that has stopped gets no extra time.
    fn is_merely_late_until(&self, sent_at: Time) -> Time {
        let (newest_sent_at, answered_at) = self.newest;
        (sent_at + (2 * (answered_at - newest_sent_at)).min(LONGEST_WAIT)).min(answered_at + RESEND_DELAY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MILLISECOND;

    const ORDINARY: usize = 1;

    /// In milliseconds: sub-requests that began and finished at these times, and when one begun at 1000 may be resent.
    fn resend_not_before(finished: &[(Micros, Micros)]) -> Micros {
        let mut window = Window::default();
        finished
            .iter()
            .for_each(|(began, finished)| window.answered(Time(began * MILLISECOND), Time(finished * MILLISECOND)));
        window.is_merely_late_until(Time(1000 * MILLISECOND)).0 / MILLISECOND
    }

    #[test]
    fn a_sub_request_in_a_moving_queue_is_waited_for() {
        assert_eq!(resend_not_before(&[(800, 1100), (950, 1250)]), 1350);
    }

    #[test]
    fn a_sub_request_that_was_overtaken_is_not() {
        assert_eq!(resend_not_before(&[(1080, 1090), (200, 1095)]), 1020);
    }

    #[test]
    fn nor_is_one_whose_shard_has_stopped() {
        assert_eq!(resend_not_before(&[(600, 900)]), 1000);
    }

    /// The credits that work of this class can take, one at a time.
    fn room(mut window: Window, class: usize) -> Credits {
        while window.admits(class) {
            window.take(1);
        }
        window.used
    }

    /// A window that has been granted `size` of 64 credits, and whose last answer took so many milliseconds longer than its first.
    fn granted(size: Credits, round_trip: Micros) -> Window {
        let mut window = Window { size, greatest: 64, ..Window::default() };
        window.measured(0, Time(0));
        window.measured(round_trip * MILLISECOND, Time(round_trip * MILLISECOND));
        window
    }

    #[test]
    fn a_key_in_debt_is_held_back_only_as_far_as_its_receiver_is_short() {
        let in_debt = class_of(1, 1000);
        assert_eq!([64, 48, 32, 16].map(|size| room(granted(size, 1), in_debt)), [60, 21, 4, 2]);
        assert_eq!([100, 150, 200, 500].map(|round_trip| room(granted(64, round_trip), in_debt)), [60, 19, 8, 8]);
        let mut after_a_timeout = granted(64, 1);
        after_a_timeout.timed_out(Time(500 * MILLISECOND));
        assert_eq!(room(after_a_timeout, in_debt), 8);
    }

    #[test]
    fn a_slow_answer_counts_for_twice_as_long_as_it_took_whatever_is_answered_meanwhile() {
        let after_a_quick_answer = |at: Micros| {
            let mut window = granted(64, 200);
            window.measured(0, Time(at * MILLISECOND));
            room(window, class_of(1, 1000))
        };
        assert_eq!([599, 600].map(after_a_quick_answer), [8, 60]);
    }

    #[test]
    fn a_receiver_is_not_slow_for_being_far_away() {
        let mut window = Window { size: 64, greatest: 64, ..Window::default() };
        [200, 290].into_iter().for_each(|round_trip| window.measured(round_trip * MILLISECOND, Time(0)));
        assert_eq!(room(window, class_of(1, 1000)), 60);
    }

    #[test]
    fn a_send_is_lost_a_timeout_after_the_last_answer_unless_it_was_overtaken() {
        let lost_at = |answered_send: Micros| {
            let mut window = Window::default();
            window.answered(Time(answered_send * MILLISECOND), Time(1250 * MILLISECOND));
            window.measured(150 * MILLISECOND, Time(1250 * MILLISECOND));
            window.waits_until(Time(1000 * MILLISECOND), Time(1260 * MILLISECOND)).0 / MILLISECOND
        };
        assert_eq!([990, 1100].map(lost_at), [1550, 1300]);
    }

    #[test]
    fn hedges_beyond_a_burst_are_a_tenth_of_what_is_answered() {
        let mut window = Window::default();
        assert_eq!((0..1000).filter(|_| window.may_repeat()).count(), 256);
        let mut send_and_hedge = || {
            window.answered(Time(0), Time(0));
            window.may_repeat()
        };
        assert_eq!((0..1000).filter(|_| send_and_hedge()).count(), 100);
    }

    #[test]
    fn expensive_work_is_held_back_even_if_its_receiver_is_not_short() {
        assert_eq!([32, 64, 1000].map(|cost| room(granted(64, 1), class_of(cost, 0))), [32, 16, 8]);
    }

    #[test]
    fn the_rules_of_three_replicas_count_as_one_caller_only_as_far_as_their_receiver_is_short() {
        let rules = |size| Window { twins: 2, ..granted(size, 1) };
        assert_eq!([64, 32, 18, 2].map(|size| room(rules(size), ORDINARY)), [64, 16, 6, 1]);
    }

    #[test]
    fn half_a_credit_is_used_for_half_of_the_time() {
        let mut window = Window { twins: 3, ..granted(2, 1) };
        window.answered(Time(0), Time(10 * MILLISECOND));
        window.queue.push(Time(10 * MILLISECOND), ORDINARY, CorrelationId::new(0, 0));
        assert_eq!((window.may_dequeue(), window.next_timer()), (false, Time(20 * MILLISECOND)));
        window.end_rest_if_due(Time(20 * MILLISECOND));
        assert!(window.may_dequeue());
    }

    #[test]
    fn expensive_work_leaves_room_for_ordinary_work() {
        let mut window = Window { size: 64, ..Window::default() };
        window.take(15);
        while window.admits(ORDINARY + 1) {
            window.take(1000);
        }
        assert!(window.used <= 48 && window.admits(ORDINARY));
    }
}
