//! Joint reads: a read of a lattice and the leader's read that follows it, as one message by way of a follower.
//!
//! The program makes the second read only once the first is over. So there must be a moment at which a majority has the facts
//! that are shown, and the leader's answer must be no older than that. The moment is that of the follower's [`Testimony`]:
//!
//! - The follower had those facts then, and passes the read on once they are durable.
//! - The leader has the same facts, and has logged no change to them since a position of which the follower had heard. So it had
//!   them then too, and of three replicas the two are a majority.
//! - The follower was still in the leader's term, so no later leader had told anybody anything.
//!
//! If the leader's facts are the same but newer, the moment is that of its own look, and the second read waits for a ReadIndex
//! round. In any other case the read is *declined* with `NotLeader`, since an outcome would tell its caller that the shard has a
//! majority. `journal/joint-reads.md` has the argument.

use super::StorageNode;
use crate::caller::Caller;
use crate::env::Env;
use crate::last_seen::RollbackDetector;
use crate::sim_hooks::{Bug, covered, planted};
use crate::storage::key::Key;
use crate::wire::{CorrelationId, GroupMessage, JointRead, Message, Nomination, PeerMessage, Testimony};
use crate::{FactsRef, Incarnation, NodeId, TableKind, Trace};

impl StorageNode {
    /// Passes a joint read to the leader that this replica follows, or declines it.
    pub fn pass_joint_read_on(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        observed: &RollbackDetector,
        (reader, correlation_id): (NodeId, CorrelationId),
        read: JointRead,
    ) {
        if self.recut.is_retired() || !self.lifecycle.is_trusted() {
            return;
        }
        let member = self.members.get(usize::from(read.group)).filter(|member| member.is_running(&self.lifecycle));
        let leader = member.and_then(|member| member.group.leader()).filter(|_| self.follows(read.group));
        let key = self.disk.keys.lattice(read.lattice, read.key);
        self.prepare_to_serve(env, caller);
        let digest = self.shown(env, &read, &key).map(|facts| digest_of(env, facts));
        let Some(((term, replica_index), digest)) = leader.zip(digest) else {
            return env.outbox.send(reader, &Message::NotLeader(correlation_id));
        };
        let leader = env.replicas(self.lifecycle.shard)[usize::from(replica_index)];
        env.counts.reads += 1;
        let [era] = env.eras.of(&[leader]);
        let testimony = Testimony { term, digest, era, heard: observed.last_seen(leader) };
        env.trace(|| Trace::Testified { rpc: correlation_id.rpc });
        let passed = GroupMessage::JointRead { caller: reader, correlation_id, read, testimony };
        let passed = Message::from(PeerMessage::Group(read.group, passed));
        match self.disk.is_durable(env.now, &key) || planted(Bug::JointReadShowsUnsynced) {
            true => env.outbox.send(leader, &passed),
            false => env.outbox.send_durably(leader, &passed),
        }
    }

    /// Answers a joint read that a follower has passed on, or declines it.
    pub(super) fn handle_joint_read(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        (follower, testimony): (Incarnation, Testimony),
        (reader, correlation_id): (NodeId, CorrelationId),
        read: JointRead,
    ) {
        // The follower may have a later layout.
        if reader as usize >= env.config.layout.nodes {
            return;
        }
        let key = self.disk.keys.lattice(read.lattice, read.key);
        let is_believed = self.leads(read.group)
            && testimony.era == self.lifecycle.era
            && testimony.heard.incarnation == self.lifecycle.own();
        self.prepare_to_serve(env, caller);
        let is_same =
            |facts: &FactsRef| digest_of(env, *facts) == testimony.digest || planted(Bug::JointReadOfOneReplica);
        let Some(facts) = self.shown(env, &read, &key).filter(|facts| is_believed && is_same(facts)) else {
            return env.outbox.send(reader, &Message::NotLeader(correlation_id));
        };
        let facts = facts.to_facts();
        env.counts.reads += 1;
        let had_them = testimony.heard.boot_id == self.lifecycle.progress(&self.disk).boot_id
            && self.disk.changed_at(&key) <= testimony.heard.position
            || planted(Bug::JointReadTrustsNewFacts);
        let is_confirmed = had_them
            && self.members[usize::from(read.group)].is_confirmed_by(&self.lifecycle, follower, testimony.term);
        if !is_confirmed {
            covered("joint read waited for a round");
        }
        env.trace(|| Trace::Looked { rpc: correlation_id.rpc, needs_round: !is_confirmed });
        self.lead(env, caller, read.group, |leader, parts| {
            leader.handle_joint_read(parts, (reader, correlation_id), read, facts, is_confirmed)
        });
    }

    /// The facts of the lattice's key, if this replica would answer an ordinary read with them, and they can only grow.
    fn shown(&mut self, env: &Env, read: &JointRead, key: &Key) -> Option<FactsRef<'_>> {
        let serves = self.lifecycle.is_serving() && self.catch_up.is_none() && !self.lifecycle.identity.is_unvetted;
        let is_own_lattice = matches!(env.table(read.lattice)?.kind, TableKind::Lattice { .. })
            && env.shard_of(read.lattice, read.key) == self.lifecycle.shard;
        let is_plain = env.held.is_none() && env.lifespans.of(read.lattice).is_none();
        (serves && is_own_lattice && is_plain && env.replicas(self.lifecycle.shard).len() == 3).then_some(())?;
        self.replica.open_facts(&mut self.disk, key)
    }
}

fn digest_of(env: &Env, facts: FactsRef) -> [u8; 16] {
    Nomination::digest(env.config.layout.seed, facts).to_le_bytes()
}
