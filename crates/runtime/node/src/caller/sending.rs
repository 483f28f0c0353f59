//! When each sub-request is sent, and sent again.
//!
//! A sub-request takes credits when it is sent. It gives them back when it is answered, is told to wait, or is due to be
//! resent. So credits are leases: nothing that is lost or ignored can keep them, and resends are bounded like all else.
//!
//! A repeat must also fit its window's budget, or else wait for most of a second. One that goes round a replica need not.

use super::debts::{EXPENSIVE, class_of};
use super::peers::Need;
use super::window::{URGENT, Window, is_same_window};
use super::work::{Exchange, SubRequest};
use super::{Caller, ENOUGH_TRIES, Owner, RESEND_DELAY, RpcId, WAIT_LEASE};
use crate::env::Env;
use crate::fatal::FatalOnPanic;
use crate::flow_control::LONGEST_WAIT;
use crate::sim_hooks::{Bug, covered, planted};
use crate::wire::{CorrelationId, FromReplica, Message};
use crate::{Credits, Micros, Outcome, Shard, Time};

/// Resends back off to this.
pub const LONGEST_BACKOFF: Micros = 4 * RESEND_DELAY;

/// Where a sub-request stands with its window and its timer.
#[derive(Clone, Copy)]
pub struct Sending {
    /// The credits that it holds. It has some exactly while it awaits an answer to a send.
    pub credits: Credits,
    /// When it was last sent, if it ever was.
    pub sent_at: Option<Time>,
    /// When it is next offered to its window, or `Time::MAX` while it is in the window's queue, or over.
    pub due: Time,
    pub is_queued: bool,
    pub backoff: Micros,
    /// How often it has been sent. Being told to wait counts as enough.
    pub tries: u8,
    /// How many of those sends have followed the last that is known to have been answered.
    pub vain_tries: u8,
    /// The replicas that have sent a receipt since then, as a mask of replica indexes.
    pub receipts: u8,
    /// Whether a send has timed out while its receiver answered nothing.
    pub has_met_silence: bool,
    /// The same for a send to a coordinator. That says nothing of how long the replicas take, and so counts only if the
    /// coordinator is still the first to answer.
    pub has_met_a_silent_coordinator: bool,
}

/// The `vain_tries` of a sub-request that has been told to wait.
const PARKED: u8 = u8::MAX;

impl Sending {
    pub const NEW: Sending = Sending {
        credits: 0,
        sent_at: None,
        due: Time::MAX,
        is_queued: false,
        backoff: RESEND_DELAY,
        tries: 0,
        vain_tries: 0,
        receipts: 0,
        has_met_silence: false,
        has_met_a_silent_coordinator: false,
    };

    /// That of a row which has just been sent for the first time.
    pub fn first(now: Time, credits: Credits) -> Sending {
        Sending { credits, sent_at: Some(now), tries: 1, vain_tries: 1, ..Sending::NEW }
    }

    /// Ends the wait for an answer, and gives the credits back to their window.
    #[inline]
    pub fn stop(&mut self, window: &mut Window, now: Time) {
        // One that has timed out, and waits for credits to be sent again, shows just as well that the receiver answers.
        let is_queued_again = self.is_queued && self.tries > 0 && self.vain_tries != PARKED;
        if let Some(sent_at) = self.sent_at.filter(|_| self.credits > 0 || is_queued_again) {
            window.give_back(self.credits);
            window.answered(sent_at, now);
            if self.tries == 1 {
                window.measured(now - sent_at, now);
            } else if self.has_met_silence {
                window.timeout.back_off(now);
            }
        }
        let is_late = self.tries > 1 || self.credits > 0 && self.sent_at.is_some_and(|at| now >= at + RESEND_DELAY);
        if is_late && self.vain_tries != PARKED {
            window.answered_late_at = Some(now);
        }
        *self = Sending { sent_at: self.sent_at, ..Sending::NEW };
    }
}

impl Caller {
    /// Sends a sub-request if its window has room, and otherwise queues it.
    pub(super) fn offer(&mut self, env: &mut Env, id: CorrelationId) {
        if !self.await_heir(env, id) {
            self.offer_as_of(env, id, env.now);
        }
    }

    /// The same, for a sub-request that takes its place in the queue as if it had come at `since`.
    pub(super) fn offer_as_of(&mut self, env: &mut Env, id: CorrelationId, since: Time) {
        let Some(rpc) = self.rpcs.get(id.rpc) else { return };
        let rank = if let Some(Owner::Request(request)) = rpc.owner { Some(rpc.work.rank_for(request)) } else { None };
        let sub_request = &mut rpc.work.sub_requests[id.sub_request as usize];
        let (debt, window) = (self.debts.of(sub_request.account), self.windows.of(sub_request.target));
        window.give_back(std::mem::take(&mut sub_request.sending.credits));
        window.end_rest_if_due(env.now);
        if let (Exchange::Joint(exchange), Some(_)) = (&sub_request.exchange, sub_request.sending.sent_at) {
            exchange.give_up(env, &mut self.peers);
            return self.end_early(env, id.rpc, Outcome::Unavailable);
        }
        let class = match rpc.owner {
            // Work for others never queues, since its owner would repeat it meanwhile.
            Some(Owner::Coordinator(..)) => return self.send(env, id),
            // These free what others hold, and must not wait behind the work that takes more.
            Some(Owner::Settlement { .. } | Owner::Thaw(..) | Owner::Watermark(..)) => URGENT,
            // Nobody waits for these, and there may be thousands at a shard that is down.
            Some(Owner::Watch(..)) => class_of(EXPENSIVE, 0),
            _ if let Some(rank) = rank => class_of(rpc.cost.max(debt.last_cost), debt.at_rank(rank)),
            // Work that has begun is not held to account for a key, since others made that key popular.
            _ => class_of(rpc.cost.max(debt.last_cost), 0),
        };
        if window.admits(class) {
            return self.send(env, id);
        }
        covered("queued for credits");
        env.counts.queued += 1;
        (sub_request.sending.is_queued, sub_request.sending.due) = (true, Time::MAX);
        if let Some(Owner::Request(_)) = rpc.owner {
            // All ordinary work counts alike here, or in a surge every workflow would fall behind every read.
            self.debts.charge(sub_request.account, if sub_request.cost < EXPENSIVE { 1 } else { sub_request.cost });
        }
        // What has been sent has been admitted here, so its rank has no say in its resends.
        let rank = rank.filter(|_| sub_request.sending.sent_at.is_none());
        self.windows.enqueue(since, sub_request.target, class, rank, id);
    }

    fn send(&mut self, env: &mut Env, id: CorrelationId) {
        let SubRequest { exchange, target, account, cost, sending } =
            self.rpcs.sub_request(id).expect("it is in flight");
        let last_sent_at = sending.sent_at.replace(env.now);
        let is_first = last_sent_at.is_none();
        // A check that turns to the other replicas has not timed out, and must not put off the merge's first resends.
        let is_hedge = last_sent_at.is_some_and(|at| env.now < at + RESEND_DELAY)
            && matches!(exchange, Exchange::Quorum(quorum) if quorum.is_checking());
        sending.tries = sending.tries.saturating_add(1);
        sending.vain_tries = sending.vain_tries.saturating_add(1);
        match exchange {
            Exchange::Quorum(quorum) if is_first => quorum.begin(env, &mut self.peers, id),
            Exchange::Quorum(quorum) => quorum.retry(env, &mut self.peers, id),
            Exchange::Leader(exchange) => exchange.send(env, &mut self.peers, id),
            Exchange::Joint(exchange) => exchange.send(env, id),
            Exchange::Watch(watch) => watch.send(env, id),
            Exchange::Done(_) => unreachable!("what is done is neither queued nor offered"),
        }
        env.counts.resends += u64::from(!is_first);
        sending.credits = self.windows.of(*target).take(self.debts.of(*account).last_cost.max(*cost));
        let due = env.now + exchange.stretched(sending.backoff);
        if !is_first && !is_hedge {
            sending.backoff = (2 * sending.backoff).min(LONGEST_BACKOFF);
        }
        self.rpcs.schedule(id, due);
    }

    /// Ends a sub-request's wait for an answer, and gives back its credits.
    pub(super) fn stop_sending(&mut self, now: Time, id: CorrelationId) {
        let SubRequest { target, sending, .. } = self.rpcs.sub_request(id).expect("it is in flight");
        sending.stop(self.windows.of(*target), now);
    }

    /// Sends the next stage of a sub-request as if it were new, but under the credits that the last one held.
    pub(super) fn advance(&mut self, env: &mut Env, id: CorrelationId) {
        let has_credits = self.rpcs.sub_request(id).is_some_and(|it| it.sending.credits > 0);
        self.stop_sending(env.now, id);
        self.rpcs.sub_request(id).expect("it is in flight").sending = Sending::NEW;
        if has_credits { self.send(env, id) } else { self.offer(env, id) }
    }

    /// Leaves a sub-request alone until it is woken, or its lease ends.
    pub(super) fn park(&mut self, now: Time, id: CorrelationId) {
        self.stop_sending(now, id);
        let sending = &mut self.rpcs.sub_request(id).expect("it is in flight").sending;
        (sending.tries, sending.vain_tries) = (ENOUGH_TRIES, PARKED);
        if !planted(Bug::WaitWithoutLease) {
            self.rpcs.schedule(id, now + if planted(Bug::WaitersPolled) { WAIT_LEASE / 30 } else { WAIT_LEASE });
        }
    }

    /// Gives back the credits of a sub-request that waits for its receivers' disks, so that it holds up no other. They may
    /// drop it, so it is still resent, and that still counts as a try.
    pub(super) fn await_disks(&mut self, env: &mut Env, id: CorrelationId) {
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        let SubRequest { target, sending, .. } = &mut rpc.work.sub_requests[id.sub_request as usize];
        let Some(sent_at) = sending.sent_at.filter(|_| sending.credits > 0) else { return };
        covered("credits given back for a cold key");
        self.windows.of(*target).give_back(std::mem::take(&mut sending.credits));
        self.windows.of(*target).answered(sent_at, env.now);
        if let Some(Owner::Coordinator(to, theirs)) = rpc.owner {
            env.outbox.send(to, &Message::FromReplica(theirs, FromReplica::Fetching));
        }
        self.rpcs.schedule(id, env.now + LONGEST_BACKOFF);
    }

    /// Whether some part of the RPC waits for word from its receiver, as a read does at a frozen key.
    pub fn is_parked(&mut self, rpc: super::RpcId) -> bool {
        self.rpcs.get(rpc).is_some_and(|rpc| rpc.work.sub_requests.iter().any(|it| it.sending.vain_tries == PARKED))
    }

    /// Resends at once what has been sent and is `affected` by some news. No row is, since it has neither a leader nor a coordinator.
    pub(super) fn resend(&mut self, env: &mut Env, affected: impl Fn(&SubRequest) -> bool) {
        for id in self.rpcs.select(|it| it.sending.sent_at.is_some() && affected(it) && !it.sending.is_queued) {
            self.offer(env, id);
        }
    }

    pub fn fire_timers(&mut self, env: &mut Env) {
        self.debts.forgive(env.now);
        self.follow_switches(env);
        while let Some(id) = self.rpcs.take_due(env.now) {
            if !self.postpone_row(env.now, id) {
                self.hand_over(env, id.rpc);
                self.handle_timer(env, id);
            }
        }
        for target in std::mem::take(&mut self.windows.backlogged) {
            self.windows.of(target).end_rest_if_due(env.now);
            while self.windows.of(target).may_dequeue()
                && let Some((_, id)) = self.windows.of(target).queue.pop(env.now)
            {
                if !self.send_queued_row(env, id) && self.dequeue(id) {
                    let is_own = self.rpcs.sub_request(id).is_some_and(|it| is_same_window(it.target, target));
                    if is_own { self.send(env, id) } else { self.offer(env, id) }
                }
            }
            if !self.windows.of(target).queue.is_empty() {
                self.windows.backlogged.push(target);
            }
            while let Some((_, id)) = self.windows.of(target).queue.pop_expired(env.now) {
                if let Some(owner) = self.drop_queued_row(env, id.rpc) {
                    self.done.push_back((id.rpc, owner, Outcome::Unavailable));
                } else if self.dequeue(id) {
                    self.handle_expiry(env, id);
                }
            }
        }
    }

    /// Takes a sub-request out of its queue. Returns false if its entry was stale.
    pub(super) fn dequeue(&mut self, id: CorrelationId) -> bool {
        self.rpcs.sub_request(id).is_some_and(|it| std::mem::take(&mut it.sending.is_queued))
    }

    /// Refuses a client's request that has waited too long with nothing sent. Anything else queues again.
    fn handle_expiry(&mut self, env: &mut Env, id: CorrelationId) {
        let owner = self.rpcs.get(id.rpc).and_then(|rpc| rpc.owner);
        match owner {
            Some(Owner::Request(_)) if !self.was_sent(id.rpc) => self.end_early(env, id.rpc, Outcome::Unavailable),
            _ => self.offer(env, id),
        }
    }

    fn handle_timer(&mut self, env: &mut Env, id: CorrelationId) {
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        let SubRequest { ref exchange, target, sending, .. } = rpc.work.sub_requests[id.sub_request as usize];
        if let (Some(_), Exchange::Done(_)) = (rpc.owner, exchange) {
            return self.end_gathering_after_a_lull(env, id);
        }
        let sent_at = sending.sent_at.filter(|_| sending.credits > 0);
        let resend_at = sent_at.filter(|_| matches!(exchange, Exchange::Quorum(_))).map(|at| at + RESEND_DELAY);
        let is_planted = matches!(exchange, Exchange::Leader(_))
            && sending.backoff < LONGEST_BACKOFF
            && planted(Bug::ForwarderResends);
        if matches!(rpc.owner, Some(Owner::Coordinator(..))) && resend_at.is_none_or(|at| env.now >= at) && !is_planted
        {
            return self.await_for_another(env, id);
        }
        let window = self.windows.of(target);
        let late_until = sent_at.map_or(Time::MIN, |sent_at| window.waits_until(sent_at, env.now));
        // A first repeat may be no copy, but the way round a replica that has died.
        let may_go_round = sending.tries == 1 && !matches!(exchange, Exchange::Leader(it) if !it.is_with_a_follower());
        let goes_round = may_go_round && self.peers.has_an_absent_replica(env, target.0)
            || matches!(exchange, Exchange::Leader(it) if it.has_a_new_relay(&self.peers));
        // A joint read is given up, and not repeated. Its follower then gets no more of them for a while.
        let has_budget = rpc.owner.is_some() && !goes_round && !matches!(exchange, Exchange::Joint(_));
        if let Some(sent_at) = sent_at.filter(|&sent_at| env.now >= late_until.max(sent_at + RESEND_DELAY)) {
            let sub_request = &mut rpc.work.sub_requests[id.sub_request as usize];
            let is_silent = !window.is_answering(env.now);
            match &sub_request.exchange {
                Exchange::Quorum(quorum) if quorum.coordinator().is_some() => {
                    sub_request.sending.has_met_a_silent_coordinator = is_silent
                }
                _ => sub_request.sending.has_met_silence |= is_silent,
            }
            // The window of a silent majority stays small, and so limits its copies. That of a leader is restored by each of
            // its packets, which go on while it is swamped or cannot commit.
            let is_free = is_silent && (may_go_round || !matches!(sub_request.exchange, Exchange::Leader(_)));
            if has_budget && !is_free && env.now < sent_at + LONGEST_WAIT && !window.may_repeat() {
                return self.hold_back(env, id, is_silent);
            }
            window.shrink_after_timeout(env);
        }
        match rpc.owner {
            _ if late_until > env.now => self.rpcs.schedule(id, late_until),
            _ if env.outbox.is_carrying(id) => {
                rpc.advanced_at = Some(env.now);
                self.rpcs.schedule(id, env.now + RESEND_DELAY)
            }
            None => self.end_cancelled(env, id),
            // A hedge that is over its budget waits to be a resend.
            Some(_)
                if let Some(resend_at) = resend_at.filter(|&at| env.now < at)
                    && has_budget
                    && !self.windows.of(target).may_repeat() =>
            {
                covered("hedge over its budget");
                self.rpcs.schedule(id, resend_at)
            }
            // A standing queue is served newest first. If a resend were the newest, it would take back the very credits
            // that it gives up, and those that are never answered would keep the window for ever.
            Some(_) if sending.backoff == LONGEST_BACKOFF => self.offer_as_of(env, id, sent_at.unwrap_or(env.now)),
            // One that was merely lost or late should not wait behind all that has come since.
            Some(_) => self.offer(env, id),
        }
    }

    /// Puts off a resend that is over its budget. It keeps its credits, and so holds back new work.
    ///
    /// A silent leader's shard is still sent one in each round, under those credits. That is enough to hear of an election, or
    /// to find a relay.
    fn hold_back(&mut self, env: &mut Env, id: CorrelationId, is_silent: bool) {
        covered("resend over its budget");
        let SubRequest { exchange, target, sending, .. } = self.rpcs.sub_request(id).expect("it is in flight");
        if let (true, Exchange::Leader(exchange)) = (is_silent, exchange) {
            let window = self.windows.of(*target);
            if window.begins_a_round(env.now) && !env.outbox.is_carrying(id) {
                window.shrink_after_timeout(env);
                window.give_back(std::mem::take(&mut sending.credits));
                return self.send(env, id);
            }
            exchange.skip_attempt();
        }
        self.rpcs.schedule(id, env.now + RESEND_DELAY)
    }

    /// Gives back the credits of a cancelled RPC's sub-request, which has been answered or never will be.
    pub(super) fn end_cancelled(&mut self, env: &mut Env, id: CorrelationId) {
        let Some(SubRequest { target, sending, .. }) = self.rpcs.sub_request(id).filter(|it| it.sending.credits > 0)
        else {
            return;
        };
        self.windows.of(*target).give_back(std::mem::replace(sending, Sending::NEW).credits);
        let rpc = self.rpcs.get(id.rpc).expect("it is in flight");
        rpc.unfinished -= 1;
        if rpc.unfinished == 0 {
            self.rpcs.remove(env, id.rpc);
        }
    }

    /// Whether some part of an RPC has been tried in vain, or waits for a receiver that has been. If not, only this node's
    /// own queue or slowness, or a want of room for answers, has kept the RPC from ending.
    ///
    /// Unanswered sends prove nothing of a receiver that has been answering others late in this `span` of time.
    pub fn has_tried_in_vain(&mut self, rpc: RpcId, span: Micros, now: Time) -> bool {
        let all = self.rpcs.get(rpc).into_iter().flat_map(|rpc| &rpc.work.sub_requests);
        let mut unfinished = all.filter(|it| !matches!(it.exchange, Exchange::Done(_)));
        unfinished.any(|it| {
            let (window, tries) = (self.windows.of(it.target), it.sending.vain_tries);
            let is_only_late = window.answered_late_at.max(window.answered_again_at).is_some_and(|at| now < at + span);
            tries == PARKED || window.is_silent() || tries >= ENOUGH_TRIES && !is_only_late
        })
    }

    /// Whether some part of an RPC waits for a receiver that has answered nobody in this span of time, up to `now`.
    ///
    /// One RPC for each such receiver is its *trial*, as in a half-open circuit breaker, and is told that it does not. An
    /// answer to a cancelled RPC counts for nothing, so a slow receiver would seem dead for as long as all gave up on it.
    pub fn awaits_a_receiver_failing_for(&mut self, rpc: RpcId, span: Micros, now: Time) -> bool {
        let is_unfinished = |it: &SubRequest| !matches!(it.exchange, Exchange::Done(_));
        let all = self.rpcs.get(rpc).into_iter().flat_map(|it| it.work.sub_requests.iter().zip(0..));
        let failing = all.filter(|(it, _)| is_unfinished(it) && self.windows.of(it.target).has_failed_for(span, now));
        let failing = Vec::from_iter(failing.map(|(it, index)| (it.target, CorrelationId::new(rpc, index))));
        for &(target, id) in &failing {
            let trial = self.windows.of(target).trial.and_then(|trial| self.rpcs.sub_request(trial));
            if !trial.is_some_and(|it| is_unfinished(it)) {
                self.windows.of(target).trial = Some(id);
                self.hurry(now, rpc);
            }
        }
        !failing.is_empty() && failing.iter().all(|&(target, id)| self.windows.of(target).trial != Some(id))
    }

    /// Moves an RPC's queued sub-requests ahead of all ordinary work. A standing queue may otherwise never come to them.
    pub fn hurry(&mut self, now: Time, rpc: RpcId) {
        let _fatal = FatalOnPanic;
        let all = self.rpcs.get(rpc).into_iter().flat_map(|it| it.work.sub_requests.iter().zip(0..));
        for (sub_request, index) in all.filter(|it| it.0.sending.is_queued) {
            self.windows.enqueue(now, sub_request.target, URGENT, None, CorrelationId::new(rpc, index));
        }
    }

    /// Whether a shard's replicas have been tried in vain since their last answer.
    pub fn is_silent(&mut self, shard: Shard) -> bool {
        self.windows.of((shard, Need::Majority)).is_silent()
    }

    /// Whether any sub-request for a shard's replicas is waiting for credits.
    pub fn has_queue_for(&mut self, shard: Shard) -> bool {
        !self.windows.of((shard, Need::Majority)).queue.is_empty()
    }

    /// Whether any part of an RPC may have left this node.
    pub fn was_sent(&mut self, rpc: RpcId) -> bool {
        let has_sent = |rpc: &mut super::Rpc| rpc.work.sub_requests.iter().any(|it| it.sending.sent_at.is_some());
        !self.rpcs.is_queued_row(rpc) && self.rpcs.get(rpc).is_none_or(has_sent)
    }

    pub fn next_timer(&self) -> Time {
        self.rpcs.next_timer().min(self.windows.next_timer()).min(self.switches.next_timer())
    }
}
