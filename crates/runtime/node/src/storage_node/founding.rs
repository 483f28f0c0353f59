//! How a replica's Raft members begin a new incarnation: empty, or as the founders of their groups.
//!
//! The operator names one replica, but each group is founded from the log that is furthest on, so that nothing is lost
//! which any replica still has. The founder *delegates* a group to the peer that has that log. It keeps its own copy
//! until the peer's group speaks, in case the peer is lost first.

use super::{Member, StorageNode};
use crate::Term;
use crate::caller::Caller;
use crate::consensus::{Group, Saved};
use crate::crdt::CatchUp;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::{GroupRecord, Record};
use crate::wire::{LogEnd, PerGroup};

impl StorageNode {
    pub fn found(&mut self, env: &mut Env, caller: &mut Caller, after_term: Term) {
        let progress = self.group_progress();
        if !self.lifecycle.needs_founding(env.now, &progress) {
            return;
        }
        covered("shard founded");
        env.notice("founds its shard, from its own data alone");
        self.lifecycle.handle_term(&mut self.disk, after_term);
        self.lifecycle.found(env, &mut self.disk, &progress);
        self.catch_up = None;
        self.replica.frozen.mute_all();
        let delegated = self.lifecycle.identity.delegated;
        self.restart_members(env, |this, env, index, saved| match delegated[usize::from(index)] {
            Some(_) => Group::start(env, &this.lifecycle, index, saved),
            None => Group::found(env, &mut this.disk, &this.lifecycle, index, saved),
        });
        for group in 0..env.groups as u8 {
            caller.cancel_workflows(env, group);
            env.services.give_back_all(group);
        }
        self.follow_leadership(env, caller);
    }

    /// Begins the incarnation that this replica has offered, and founds the groups that are delegated to it.
    pub(super) fn begin_new_incarnation(&mut self, env: &mut Env, delegated: PerGroup<Option<LogEnd>>) {
        if delegated.iter().any(Option::is_some) {
            covered("group founded by a delegate");
        }
        self.lifecycle.begin(env, &mut self.disk);
        self.catch_up = Some(CatchUp::default());
        self.restart_members(env, |this, env, index, saved| match delegated[usize::from(index)] {
            Some(_) => Group::found(env, &mut this.disk, &this.lifecycle, index, saved),
            None => this.empty_member(env, index),
        });
    }

    /// Drops the copy that this founder kept of a group, now that its delegate has founded it.
    pub(super) fn join_delegated_group(&mut self, env: &Env, index: u8) {
        self.lifecycle.identity.delegated[usize::from(index)] = None;
        self.lifecycle.save(&mut self.disk);
        self.members[usize::from(index)] = Member::new(self.empty_member(env, index));
    }

    fn empty_member(&mut self, env: &Env, index: u8) -> Group {
        self.disk.log(&Record::Group(index, GroupRecord::Reset));
        Group::start(env, &self.lifecycle, index, Saved::default())
    }

    fn restart_members(&mut self, env: &mut Env, start: impl Fn(&mut StorageNode, &mut Env, u8, Saved) -> Group) {
        let mut old = std::mem::take(&mut self.members).into_iter().map(|member| member.group.into_saved());
        for index in 0..env.groups as u8 {
            let group = start(self, env, index, old.next().unwrap_or_default());
            self.members.push(Member::new(group));
        }
    }
}
