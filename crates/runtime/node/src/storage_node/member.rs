//! A replica's part in one of its shard's Raft groups, and its leader state while it leads that group.

use crate::caller::{Caller, Responder};
use crate::consensus::Group;
use crate::env::Env;
use crate::incarnation::Lifecycle;
use crate::leader::{Leader, NodeParts, Numbers};
use crate::storage::Disk;
use crate::wire::{GroupMessage, Message, PeerMessage};
use crate::{Incarnation, Program, Term, Time, contain};

pub struct Member {
    pub group: Group,
    pub leader: Option<Leader>,
    pub gate: Gate,
    /// The term whose leader state a recut has dropped. It must never have another, which would use the same numbers.
    closed_term: Option<crate::Term>,
}

/// What a recut lets a member do.
#[derive(Clone, Copy, PartialEq)]
pub enum Gate {
    Open,
    /// Raft runs, but nothing is proposed.
    Closed,
    Stopped,
}

impl Member {
    pub fn new(group: Group) -> Member {
        Member { group, leader: None, gate: Gate::Open, closed_term: None }
    }

    /// Whether Raft runs. If not, the member only keeps its log, from which the group may yet be founded.
    pub fn is_running(&self, lifecycle: &Lifecycle) -> bool {
        self.gate != Gate::Stopped
            && lifecycle.is_trusted()
            && lifecycle.least_log_end(self.group.id.index).is_some()
            && lifecycle.identity.delegated[usize::from(self.group.id.index)].is_none()
    }

    pub fn handle_message(
        &mut self,
        env: &mut Env,
        disk: &mut Disk,
        lifecycle: &Lifecycle,
        from: &Responder,
        message: GroupMessage,
    ) {
        let (group, sender) = (&mut self.group, from.header.incarnations[from.replica_index]);
        match message {
            GroupMessage::Raft(message) => group.handle_raft_message(env, lifecycle, sender, &message),
            GroupMessage::Probe => group.handle_probe(),
            // This says only that no vote has been cast in a later term, which no crash can make untrue.
            GroupMessage::Confirm { term, round } if term == group.term() => {
                let confirmed = PeerMessage::Group(group.id.index, GroupMessage::Confirmed { term, round });
                env.outbox.send(from.node, &Message::from(confirmed));
            }
            GroupMessage::Confirm { .. } | GroupMessage::Read { .. } | GroupMessage::JointRead { .. } => {}
            GroupMessage::Confirmed { term, round } => {
                if let Some(leader) = self.leader.as_mut().filter(|leader| leader.term == term) {
                    leader.handle_confirmed(lifecycle, group, sender, round, from.header.clock);
                }
            }
            GroupMessage::Fetch { request, copied, whole_below } => {
                group.handle_fetch(env, disk, (sender, from.node), request, copied, whole_below)
            }
            GroupMessage::Fetched { request, chunk } => {
                group.handle_chunk(env, disk, sender, request, chunk);
                // The last chunk must be installed before any entry is applied.
                group.pump(env, disk);
            }
        }
    }

    /// Whether this replica leads in `term`, and makes a majority of the group's voters with `follower`.
    pub fn is_confirmed_by(&self, lifecycle: &Lifecycle, follower: Incarnation, term: Term) -> bool {
        let agreeing = self.group.voters().filter(|&voter| voter == follower || voter == lifecycle.own()).count();
        self.leader.as_ref().is_some_and(|leader| leader.term == term) && agreeing > self.group.voters().len() / 2
    }

    /// Begins or drops the leader state, as Raft has decided.
    pub fn follow_leadership(&mut self, parts: NodeParts, lifecycle: &Lifecycle, program: &'static Program) {
        // A group that has just been founded has few voters, and must not acknowledge what is on a minority of the shard's
        // disks. A leader also needs a second clock to time its calls by.
        let quorum = self.group.voters().len() / 2 + 1;
        let may_lead = self.is_running(lifecycle) && lifecycle.is_majority(quorum) && parts.env.clocks.knows_a_peer();
        let is_open = self.gate == Gate::Open;
        if let Some(term) = self.closed_term.take_if(|_| is_open) {
            self.group.resign(term, may_lead);
        }
        let leading_term =
            |group: &Group| group.leading_term().filter(|&term| may_lead && is_open && Numbers::exist_for(term));
        let (term, index) = (leading_term(&self.group), self.group.id.index);
        if let Some(leader) = self.leader.take_if(|leader| Some(leader.term) != term || leader.must_resign()) {
            match is_open {
                true => self.group.resign(leader.term, may_lead),
                // Raft's leader stays, so that what has been proposed is committed.
                false => self.closed_term = Some(leader.term),
            }
            self.end_work_as_leader(parts.env, parts.caller);
        }
        let NodeParts { env, disk, caller } = parts;
        self.hand_over_if_due(NodeParts { env, disk, caller }, lifecycle);
        if let (None, Some(term)) = (&self.leader, leading_term(&self.group)) {
            env.notice(format!("leads group {index} in term {term}"));
            self.leader = contain(|| Leader::begin(NodeParts { env, disk, caller }, term, program, &self.group));
            if self.leader.is_none() {
                self.depose_after_panic(env, caller, term);
            }
        }
    }

    fn hand_over_if_due(&mut self, NodeParts { env, disk, caller }: NodeParts, lifecycle: &Lifecycle) {
        let due = self.group.take_due_handover(|| self.leader.as_ref()?.oldest_open_attempt(env));
        self.leader.iter_mut().for_each(|leader| leader.hold_back_calls(self.group.holds_back_calls()));
        let Some(due) = due else { return };
        if let Some(leader) = self.leader.take() {
            let term = leader.term;
            if contain(|| leader.end_term(NodeParts { env, disk, caller }, &mut self.group)).is_none() {
                return self.depose_after_panic(env, caller, term);
            }
            self.end_work_as_leader(env, caller);
        }
        self.group.hand_over(env, lifecycle, due);
    }

    /// Runs `act` on the leader state, if there is any. A panic deposes this leader.
    pub fn lead<T>(&mut self, parts: NodeParts, act: impl FnOnce(&mut Leader, NodeParts, &Group) -> T) -> Option<T> {
        let (NodeParts { env, disk, caller }, leader) = (parts, self.leader.as_mut()?);
        let (term, result) = (leader.term, contain(|| act(leader, NodeParts { env, disk, caller }, &self.group)));
        if result.is_none() {
            self.depose_after_panic(env, caller, term);
        }
        result
    }

    /// The group then waits out an election timeout, which paces a panic that every leader meets.
    fn depose_after_panic(&mut self, env: &mut Env, caller: &mut Caller, term: Term) {
        self.leader = None;
        env.counts.leader_panics += 1;
        env.notice(format!("the leader of group {} has panicked, and another is elected", self.group.id.index));
        self.group.resign(term, false);
        self.end_work_as_leader(env, caller);
    }

    fn end_work_as_leader(&self, env: &mut Env, caller: &mut Caller) {
        env.notice(format!("no longer leads group {}", self.group.id.index));
        caller.cancel_for_leader(env, &self.group.partitions);
        env.end_calls(&self.group.partitions);
        env.clocks.end_term(self.group.id.index);
    }

    /// Makes one Raft entry of all that has built up.
    pub fn end_batch(&mut self, env: &mut Env, disk: &mut Disk, lifecycle: &Lifecycle) {
        if let Some(leader) = &mut self.leader {
            leader.end_batch(env, lifecycle, &mut self.group);
        }
        self.group.pump(env, disk);
    }

    pub fn has_workflows(&self) -> bool {
        !self.group.resident.journals.is_empty() || self.group.resident.suspended > 0
    }

    pub fn next_timer(&self, env: &Env) -> Time {
        self.group.next_timer().min(self.leader.as_ref().map_or(Time::MAX, |leader| leader.next_timer(env)))
    }
}
