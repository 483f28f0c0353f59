//! What an operator is shown of a shard's workflows.

use std::collections::BTreeMap;

use super::Workflows;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::shelf::MAX_REPORTED;
use crate::{SECOND, Status, Time, WaitsFor, WorkflowPage};

/// A caller whose version is missing asks again far more often than this.
const LACK_SHOWN_FOR: Time = 5 * SECOND;

impl Workflows {
    pub fn describe(&self, env: &Env, now: Time, status: &mut Status) {
        let in_memory = self.running.values().filter(|workflow| workflow.is_in_trouble(env, now)).take(MAX_REPORTED);
        let mut troubled: BTreeMap<_, _> = self.shared.shelf.troubled.clone();
        troubled.extend(in_memory.map(|workflow| (workflow.id, workflow.summary(env, now))));
        let waiting_for = |what| troubled.values().filter(move |it| it.waits_for == what).map(|it| it.workflow);
        let unreadable = self.unreadable.iter().map(|id| id.0);
        status.parked = waiting_for(WaitsFor::Program).chain(unreadable).take(MAX_REPORTED).collect();
        status.faulted = waiting_for(WaitsFor::Operator).take(MAX_REPORTED).collect();
        status.lacks_version = self.lacked.filter(|&(_, asked_at)| now < asked_at + LACK_SHOWN_FOR).map(|it| it.0);
        status.stuck_calls = troubled.into_values().filter_map(|it| it.stuck_call).take(MAX_REPORTED).collect();
        status.full = self.is_full(env, 100);
    }

    /// A place in the list is a slot of the shelf, or after those the id of another workflow, which is far greater.
    pub fn list(&self, cx: &Context, from: u64, limit: usize) -> WorkflowPage {
        let (shelf, now) = (&self.shared.shelf, cx.env.now);
        if from < shelf.size.slots {
            let end = shelf.size.slots.min(from + limit as u64);
            let shelved = (from..end).filter_map(|slot| {
                let id = shelf.slot(cx, slot)?;
                Some(self.recall(cx, id, &shelf.journal(cx, id)?, true)?.summary(cx.env, &self.shared, now))
            });
            return WorkflowPage { workflows: shelved.collect(), next: Some(end) };
        }
        let mut rest: Vec<_> = self.running.values().filter(|it| it.id.0 >= from && !it.journal.shelved).collect();
        rest.sort_unstable_by_key(|workflow| workflow.id);
        let workflows = rest.iter().take(limit).map(|workflow| workflow.summary(cx.env, now)).collect();
        WorkflowPage { workflows, next: rest.get(limit).map(|workflow| workflow.id.0) }
    }
}
