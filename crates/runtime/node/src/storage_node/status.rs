//! What a storage node says of itself: to other nodes in each packet's header, and to operators.

use super::{Member, StorageNode};
use crate::consensus::Group;
use crate::env::Env;
use crate::flow_control::Holder;
use crate::leader::Leader;
use crate::storage::Record;
use crate::stored::record::Rollback;
use crate::wire::{Admissions, Header, Troubles};
use crate::{FoundingKind, MILLISECOND, SECOND, Status, Time};

impl StorageNode {
    pub fn header(&self, env: &Env) -> Header {
        let absent = self.lifecycle.peers.iter().filter(|peer| !self.lifecycle.peer_is_serving(env.now, peer.0));
        let absent_peers = absent.fold(0, |mask, &(replica_index, _)| mask | 1 << replica_index);
        let mut header = Header {
            incarnations: self.lifecycle.identity.incarnations,
            era: self.lifecycle.era,
            serving: self.lifecycle.is_serving() && !self.recut.is_retired(),
            is_held: env.held.is_some(),
            absent_peers,
            troubles: Troubles {
                last_resort: self.lifecycle.is_draining
                    || !self.has_rejoined
                    || self.disk.is_slow()
                    || self.disk.is_low,
                lags: env.verdict.is_spared,
                disk_is_late: self.disk.is_late(),
            },
            credits: env.grant.credits,
            overloaded: self.disk.is_overloaded() || self.lifecycle.most_are_low_on_space(&self.disk),
            offer: self.lifecycle.offer(),
            progress: self.lifecycle.progress(&self.disk),
            clock: env.clocks.state(env.now),
            ..Header::default()
        };
        for (index, Member { group, leader, .. }) in self.members.iter().enumerate().filter(|_| !self.is_waiting()) {
            header.leaders[index] = group.leader();
            if let Some(limited) = leader.as_ref().map(|it| it.admissions(env)).filter(|&it| it != Admissions::ANY) {
                header.admissions.get_or_insert_default()[index] = limited;
            }
        }
        header
    }

    pub fn bytes_of_long_responses(&self) -> usize {
        self.members.iter().filter_map(|member| member.leader.as_ref()).map(|it| it.bytes_of_long_responses()).sum()
    }

    pub fn is_ready(&self) -> bool {
        self.has_rejoined && self.lifecycle.is_caught_up(&self.group_progress()) && !self.recut.is_retired()
    }

    /// The questions wait for a sync, since nothing else shows that an idle disk can still write.
    pub fn call_the_roll(&mut self, env: &Env) {
        if self.lifecycle.is_serving() {
            self.disk.log(&Record::Nothing);
        }
        self.lifecycle.test_the_links(env);
    }

    pub fn acknowledge_rollback(&mut self, env: &Env) -> bool {
        self.lifecycle.acknowledge_rollback(&mut self.disk)
            && self.lifecycle.acknowledge_old_recovery(env, &mut self.disk)
    }

    pub fn describe(&self, now: Time, env: &Env, status: &mut Status) {
        let (replica, progress) = (&self.replica, self.group_progress());
        let groups = || self.members.iter().map(|member| &member.group);
        let leaders = || self.members.iter().filter_map(|member| member.leader.as_ref());
        let total = |size: fn(&Group) -> usize| groups().map(size).sum::<usize>();
        let suspended = total(|group| group.resident.suspended as usize);
        let gauges = [
            ("cache_bytes", self.disk.cache.bytes()),
            ("unconfirmed_buckets", replica.repair.backlog()),
            ("rule_backlog", replica.evaluator.backlog()),
            ("workflows_in_flight", total(|group| group.resident.journals.len()) + suspended),
            ("dedup_records", total(|group| group.resident.dedup_records.count())),
            ("workflows_suspended", suspended),
            ("log_entries", total(Group::entries_in_memory)),
            ("index_bytes", self.disk.cache.store().index_bytes()),
            ("fetch_bytes", self.disk.cache.fetches.bytes()),
            ("calls_in_flight", env.services.in_flight()),
            ("workflow_bytes", env.memory.held(Holder::Workflows)),
            ("rule_bytes", replica.evaluator.bytes()),
            ("frozen_keys", self.replica.frozen.len()),
            ("frozen_keys_spilled", self.replica.frozen.spilled()),
        ];
        status.gauges.extend(gauges.map(|(name, size)| (name.to_string(), size as u64)));
        status.shard = env.replicas(self.lifecycle.shard).to_vec();
        status.carries = self.program.versions().map(|program| program.schema.version).collect();
        status.rules_stopped = replica.evaluator.is_stalled();
        status.disk_unreadable = self.disk.is_unreadable;
        status.disk_low = self.disk.is_low;
        status.disk_slow = self.disk.is_slow();
        status.disk_reads_hang = self.disk.reads_hang();
        status.refuses_writes = self.disk.is_low || self.disk.is_slow() && self.disk.is_overloaded();
        status.unheard = self.lifecycle.silent_witnesses().collect();
        status.snapshot_restarts = total(Group::snapshot_restarts) as u64;
        status.clock_is_slow = env.clocks.is_slow(now);
        status.groups = env.groups as u8;
        status.leads = self.members.iter().filter(|it| it.leader.is_some()).map(|it| it.group.id.index).collect();
        status.leader = !status.leads.is_empty();
        status.needs_founding = self.lifecycle.needs_founding(now, &progress);
        if status.needs_founding {
            status.overwritten_copies = self.lifecycle.overwritten_copies(env, &progress);
        }
        status.blank = self.lifecycle.is_blank();
        status.highest_term = self.lifecycle.identity.highest_term;
        status.log_ends = groups().map(Group::furthest_log_end).collect();
        status.log_ends.resize(env.groups, Default::default());
        status.data_missing = self.is_waiting();
        status.disk_unconfirmed = self.lifecycle.is_unconfirmed() && !self.recut.is_retired();
        status.another_history = self.lifecycle.has_another_history(now, &progress);
        status.gauges.push(("founded_at_seconds".into(), self.lifecycle.identity.founding.seconds));
        let founded_for = env.clocks.sure.since_founding(self.lifecycle.identity.founding.nonce);
        status.gauges.push(("founded_for_seconds".into(), founded_for / SECOND));
        status.gauges.push(("sure_time_milliseconds".into(), env.clocks.sure.passed() / MILLISECOND));
        status.founding = (!self.is_waiting()).then_some(self.lifecycle.identity.founding.nonce);
        status.is_founded_by_restore = self.lifecycle.identity.founding.kind == FoundingKind::Restore;
        status.held = env.held.filter(|_| !self.is_waiting());
        status.runs_workflows = env.runs_workflows;
        status.served_after_rollback = self.lifecycle.rollback == Rollback::Exposed;
        status.old_recovery = self.lifecycle.may_hide_a_recovery();
        status.unpromoted_reservations = replica.promotion_sweep.outstanding();
        replica.audit.describe(now, env, status);
        if self.lifecycle.is_serving() {
            replica.expiry.describe(now, env, &self.disk, self.lifecycle.identity.founding.seconds, status);
        }
        status.digest = replica.digest();
        status.recut = self.recut_state(env);
        status.quiescent &= self.is_ready()
            && self.disk.is_idle()
            && gauges[1..5].iter().all(|(_, size)| *size == 0)
            && groups().all(|group| group.is_quiescent(&self.lifecycle))
            && leaders().all(Leader::is_idle);
        let lagging = |replica_index| {
            self.lifecycle.is_silent(now, replica_index) || groups().any(|group| group.is_lagging(replica_index))
        };
        status.lagging = self.lifecycle.peers.iter().filter(|peer| lagging(peer.0)).map(|peer| peer.1).collect();
        leaders().for_each(|leader| leader.describe(now, env, status));
    }
}
