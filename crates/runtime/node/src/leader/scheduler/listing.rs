//! What an operator is shown of a group's workflows.

use std::collections::BTreeMap;

use super::Scheduler;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::suspended::MAX_REPORTED;
use crate::leader::workflow::NUMBER_STEP;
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
        status.awaiting_version.extend(waiting_for(WaitsFor::Program).chain(unreadable));
        status.errored.extend(waiting_for(WaitsFor::Operator));
        let lacked = self.lacked.filter(|&(_, asked_at)| now < asked_at + LACK_SHOWN_FOR).map(|it| it.0);
        status.lacks_version = status.lacks_version.or(lacked);
        status.stuck_calls.extend(troubled.into_values().filter_map(|it| it.stuck_call));
        status.full |= self.is_full(env, 100);
        status.awaiting_version.truncate(MAX_REPORTED);
        status.errored.truncate(MAX_REPORTED);
        status.stuck_calls.truncate(MAX_REPORTED);
    }

    /// Lists up to `limit` workflows. The position `from` is an index of the suspended set or, after those, the id of a
    /// workflow in memory, which is far greater. Both have the group's index in their low bits.
    pub fn list(&self, cx: &Context, from: u64, limit: usize) -> WorkflowPage {
        let (suspended, now) = (&self.shared.suspended, cx.env.now);
        let first = from / NUMBER_STEP;
        if first < suspended.size.indexes {
            let end = suspended.size.indexes.min(first + limit as u64);
            let summaries = (first..end).filter_map(|index| {
                let id = suspended.at_index(cx, index)?;
                Some(self.replay(cx, id, &suspended.journal(cx, id)?, true)?.summary(cx.env, now))
            });
            return WorkflowPage { workflows: summaries.collect(), next: Some(from + (end - first) * NUMBER_STEP) };
        }
        let mut rest: Vec<_> = self.running.values().filter(|it| it.id.0 >= from && !it.journal.suspended).collect();
        rest.sort_unstable_by_key(|workflow| workflow.id);
        let workflows = rest.iter().take(limit).map(|workflow| workflow.summary(cx.env, now)).collect();
        WorkflowPage { workflows, next: rest.get(limit).map(|workflow| workflow.id.0) }
    }
}
