//! How a replica's Raft members begin a new incarnation: empty, or as the founders of their groups.
//!
//! The operator names one replica, but each group is founded from the log that is furthest on, so that nothing is lost
//! which any replica still has. The founder *delegates* a group to the peer that has that log. Every replica keeps its
//! former log of a group until it has the new group's snapshot, in case those that were to give it are lost first.

use super::member::Gate;
use super::{Member, StorageNode};
use crate::caller::Caller;
use crate::consensus::{Group, Saved};
use crate::crdt::CatchUp;
use crate::env::Env;
use crate::incarnation::{GroupProgress, note_hold};
use crate::sim_hooks::covered;
use crate::storage::{GroupRecord, Record};
use crate::wire::{Founding, Header, Heartbeat, HoldState, LogEnd, PerGroup};
use crate::{FoundingKind, Term};

impl StorageNode {
    /// Handles the operator's command. The shard is founded once every peer has stopped.
    pub fn intend_to_found(&mut self, env: &mut Env, after_term: Term, kind: FoundingKind) {
        if self.lifecycle.needs_founding(env.now, &self.group_progress()) {
            self.lifecycle.handle_term(&mut self.disk, after_term);
            self.lifecycle.intend_to_found(env, kind);
        }
    }

    pub fn resume(&mut self, env: &mut Env, founding: u64) {
        self.lifecycle.resume(env, &mut self.disk, founding);
    }

    /// A member has applied the entry that adds it, and so any record of a forced recovery before that.
    pub(super) fn learn_hold(&mut self, env: &mut Env) {
        if self.lifecycle.known_hold(env).is_none()
            && let Some(member) = self.members.iter().find(|it| it.is_running(&self.lifecycle) && it.group.is_member())
        {
            self.lifecycle.learn_hold(env, &mut self.disk, member.group.resident.forced_in > Term::default());
        }
    }

    pub fn trust_disk(&mut self, env: &mut Env) {
        self.lifecycle.trust_disk(env, &mut self.disk);
    }

    pub(super) fn handle_heartbeat(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        peer: usize,
        header: &Header,
        heartbeat: &Heartbeat,
    ) {
        if !self.lifecycle.handle_heartbeat(env, &mut self.disk, peer, header, *heartbeat) {
            return;
        }
        for word in self.lifecycle.words() {
            let members = self.members.iter_mut().zip(word.terms).filter(|it| it.0.gate != Gate::Stopped);
            members.for_each(|(member, term)| member.group.forgo_votes_up_to(term));
        }
        self.lifecycle.resume_if_a_peer_has(env, &mut self.disk, heartbeat);
        if heartbeat.hold == Some(HoldState::OwesSeals) && !self.lifecycle.is_serving() {
            self.replica.audit.join_peers(heartbeat.founding.nonce);
        }
        let progress = self.group_progress();
        self.lifecycle.note_committed(&progress);
        self.lifecycle.review_intent(env.now, || progress);
        if self.lifecycle.stop_if_asked(env, &mut self.disk, peer, &progress) {
            covered("stopped for a founding");
            env.notice("stops, because an operator has told a peer to found the shard");
            self.fall_silent(env, caller);
        } else if self.lifecycle.stop_if_histories_differ(env, &mut self.disk, peer) {
            env.notice("stops, because a peer has the data of another founding of the shard");
            self.fall_silent(env, caller);
        } else if self.lifecycle.may_found() {
            self.found(env, caller, &progress);
        } else if let Some(delegated) = self.lifecycle.admission(env.now, peer, header, &progress) {
            self.lifecycle.note_predecessor(env.now, peer, header);
            note_hold(env, &mut self.disk, &heartbeat.founding, heartbeat.is_held() != Some(false));
            self.begin_new_incarnation(env, heartbeat.founding, delegated);
            self.replica.reservations.cancel_promotions(env, caller);
            if self.lifecycle.identity.is_unvetted {
                self.replica.evaluator.abandon_jobs(env, caller);
            }
        }
    }

    fn found(&mut self, env: &mut Env, caller: &mut Caller, progress: &GroupProgress) {
        covered("shard founded");
        env.notice("founds its shard, from its own data alone");
        self.lifecycle.found(env, &mut self.disk, progress);
        self.catch_up = None;
        self.replica.frozen.mute_all();
        self.replica.reservations.cancel_promotions(env, caller);
        let (delegated, committed) = (self.lifecycle.identity.delegated, self.lifecycle.take_committed());
        self.restart_members(env, |this, env, index, saved| match delegated[usize::from(index)] {
            Some(_) => Group::start(env, &this.lifecycle, index, saved),
            None => Group::found(env, &mut this.disk, &this.lifecycle, index, saved, committed[usize::from(index)]),
        });
        for member in &self.members {
            caller.cancel_for_leader(env, &member.group.partitions);
            env.end_calls(&member.group.partitions);
        }
        self.follow_leadership(env, caller);
    }

    /// Begins the incarnation that this replica has offered, and founds the groups that are delegated to it.
    fn begin_new_incarnation(&mut self, env: &mut Env, founding: Founding, delegated: PerGroup<Option<LogEnd>>) {
        if delegated.iter().any(Option::is_some) {
            covered("group founded by a delegate");
        }
        self.lifecycle.begin(env, &mut self.disk, founding);
        self.catch_up = Some(CatchUp::default());
        let committed = self.lifecycle.take_committed();
        self.restart_members(env, |this, env, index, saved| match delegated[usize::from(index)] {
            Some(_) => Group::found(env, &mut this.disk, &this.lifecycle, index, saved, committed[usize::from(index)]),
            None => this.empty_member(env, index, saved),
        });
    }

    /// Makes this founder a new member of a group, now that its delegate has founded it.
    pub(super) fn join_delegated_group(&mut self, env: &Env, index: u8) {
        self.lifecycle.identity.delegated[usize::from(index)] = None;
        self.lifecycle.save(&mut self.disk);
        let saved = self.members.remove(index.into()).group.into_saved();
        let member = Member::new(self.empty_member(env, index, saved));
        self.members.insert(index.into(), member);
    }

    fn empty_member(&mut self, env: &Env, index: u8, mut saved: Saved) -> Group {
        self.disk.log(&Record::Group(index, GroupRecord::Reset));
        saved.replay(&mut self.disk, GroupRecord::Reset);
        Group::start(env, &self.lifecycle, index, saved)
    }

    fn restart_members(&mut self, env: &mut Env, start: impl Fn(&mut StorageNode, &mut Env, u8, Saved) -> Group) {
        let mut old = std::mem::take(&mut self.members).into_iter().map(|member| member.group.into_saved());
        for index in 0..env.groups as u8 {
            let group = start(self, env, index, old.next().unwrap_or_default());
            self.members.push(Member::new(group));
        }
    }
}
