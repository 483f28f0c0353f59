//! What an operator is shown of a shard's workflows.

use std::collections::BTreeMap;

use super::Scheduler;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::suspended::MAX_REPORTED;
use crate::{Micros, SECOND, Status, Time, WaitsFor, WorkflowPage};

/// How long the status shows a missing version. A caller that needs the version asks again far more often than this.
const LACK_SHOWN_FOR: Micros = 5 * SECOND;

impl Scheduler {
    pub fn describe(&self, env: &Env, now: Time, status: &mut Status) {
        let in_memory = self.running.values().filter(|workflow| workflow.is_in_trouble(env, now)).take(MAX_REPORTED);
        let mut troubled: BTreeMap<_, _> = self.shared.suspended.troubled.clone();
        troubled.extend(in_memory.map(|workflow| (workflow.id, workflow.summary(env, now))));
        let waiting_for = |what| troubled.values().filter(move |it| it.waits_for == what).map(|it| it.workflow);
        let unreadable = self.unreadable.iter().map(|id| id.0);
        status.awaiting_version = waiting_for(WaitsFor::Program).chain(unreadable).take(MAX_REPORTED).collect();
        status.errored = waiting_for(WaitsFor::Operator).take(MAX_REPORTED).collect();
        status.lacks_version = self.lacked.filter(|&(_, asked_at)| now < asked_at + LACK_SHOWN_FOR).map(|it| it.0);
        status.stuck_calls = troubled.into_values().filter_map(|it| it.stuck_call).take(MAX_REPORTED).collect();
        status.full = self.is_full(env, 100);
    }

    /// Lists up to `limit` workflows. The position `from` is an index of the suspended set or, after those, the id of a
    /// workflow in memory, which is far greater.
    pub fn list(&self, cx: &Context, from: u64, limit: usize) -> WorkflowPage {
        let (suspended, now) = (&self.shared.suspended, cx.env.now);
        if from < suspended.size.indexes {
            let end = suspended.size.indexes.min(from + limit as u64);
            let summaries = (from..end).filter_map(|index| {
                let id = suspended.at_index(cx, index)?;
                Some(self.replay(cx, id, &suspended.journal(cx, id)?, true)?.summary(cx.env, &self.shared, now))
            });
            return WorkflowPage { workflows: summaries.collect(), next: Some(end) };
        }
        let mut rest: Vec<_> = self.running.values().filter(|it| it.id.0 >= from && !it.journal.suspended).collect();
        rest.sort_unstable_by_key(|workflow| workflow.id);
        let workflows = rest.iter().take(limit).map(|workflow| workflow.summary(cx.env, now)).collect();
        WorkflowPage { workflows, next: rest.get(limit).map(|workflow| workflow.id.0) }
    }
}
