//! Takes an operator's questions and decisions to the groups that this node leads.
//!
//! An operator gives only a number, which says nothing of the group that has its workflow now. So the leaders are asked.

use super::StorageNode;
use crate::caller::Caller;
use crate::env::Env;
use crate::leader::{Leader, NodeParts};
use crate::{Decision, MAX_GROUPS, ResolveRefusal, WorkflowPage};

impl StorageNode {
    /// Runs `act` on the leader that lists something under this number. Does nothing unless exactly one thing is so listed.
    pub fn lead_for<T>(
        &mut self,
        env: &mut Env,
        caller: &mut Caller,
        number: u64,
        act: impl FnOnce(&mut Leader, NodeParts) -> T,
    ) -> Option<T> {
        let mut groups = Vec::new();
        for group in 0..self.members.len() as u8 {
            let count = self.lead(env, caller, group, |leader, parts| leader.count_listed(parts, number));
            groups.extend(std::iter::repeat_n(group, count.unwrap_or(0)));
        }
        let [group] = groups[..] else { return None };
        self.lead(env, caller, group, act)
    }

    pub fn decide(&mut self, env: &mut Env, caller: &mut Caller, workflow: u64, decision: Decision) {
        let refusal = self.lead_for(env, caller, workflow, |leader, parts| leader.decide(parts, workflow, decision));
        self.refusal = refusal.flatten().map(|refusal| (workflow, refusal));
    }

    pub fn last_refusal(&self, workflow: u64) -> Option<ResolveRefusal> {
        self.refusal.filter(|(number, _)| *number == workflow).map(|(_, refusal)| refusal)
    }

    pub fn confirms(&self, workflow: u64, partition: Option<crate::Partition>, decision: &Decision) -> bool {
        self.members
            .iter()
            .flat_map(|member| &member.leader)
            .any(|leader| leader.confirms(&self.disk, workflow, partition, decision))
    }

    /// A page of the workflows of the groups that this node leads, one group after another. The position `from` has its
    /// group in the low bits.
    pub fn workflows(&mut self, env: &mut Env, caller: &mut Caller, from: u64, limit: usize) -> Option<WorkflowPage> {
        let first_led = |this: &Self, from: u8| (from..MAX_GROUPS as u8).find(|&group| this.leads(group));
        let asked = (from % MAX_GROUPS as u64) as u8;
        let group = first_led(self, asked)?;
        let from = if group == asked { from } else { group.into() };
        let page = self.lead(env, caller, group, |leader, parts| leader.list(parts, from, limit))?;
        Some(WorkflowPage { next: page.next.or(first_led(self, group + 1).map(u64::from)), ..page })
    }
}
