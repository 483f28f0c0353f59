//! What an operator is shown of a group's workflows.

use std::collections::{BTreeMap, BTreeSet};

use crate::api::BITS_IN_PARTITION;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::numbers::NUMBER_STEP;
use crate::leader::scheduler::Scheduler;
use crate::leader::suspended::MAX_REPORTED;
use crate::{
    FencingToken, Micros, SECOND, Status, Time, WaitsFor, WorkflowId, WorkflowNumber, WorkflowPage, WorkflowSummary,
    metered,
};

/// How long the status shows a missing version. A caller that needs the version asks again far more often than this.
const LACK_SHOWN_FOR: Micros = 5 * SECOND;
/// About what a suspended workflow has in the group's first partition: its entry in the directory, and its reminder.
const BYTES_PER_LISTED: usize = 50;
/// A page ends once its workflows take so much when printed, since clients choose their keys.
const BYTES_PER_PAGE: usize = 512 << 10;

impl Scheduler {
    pub fn describe(&self, env: &Env, now: Time, status: &mut Status) {
        let in_memory = self.running.values().filter(|workflow| workflow.is_in_trouble(env, now)).take(MAX_REPORTED);
        let mut troubled: BTreeMap<_, _> = self.shared.suspended.troubled.clone();
        troubled.extend(
            in_memory.map(|workflow| (workflow.id, workflow.summary(env, &self.shared, now).without_what_is_sent())),
        );
        let waiting_for = |what| troubled.values().filter(move |it| it.waits_for == what).map(|it| it.workflow);
        let unreadable = self.unreadable.iter().map(|id| id.number.0);
        status.awaiting_version.extend(waiting_for(WaitsFor::Program).chain(unreadable));
        status.errored.extend(waiting_for(WaitsFor::Operator).chain(self.thaws.in_doubt.keys().map(|token| token.0)));
        status.forgotten_takes.extend(BTreeSet::from_iter(self.forgotten_takes.numbers()));
        status.workflows_unexamined |=
            self.unreplayed > 0 || !self.survey.is_over() || self.forgotten_takes.may_be_incomplete();
        let lacked = self.lacked.filter(|&(_, asked_at)| now < asked_at + LACK_SHOWN_FOR).map(|it| it.0);
        status.lacks_version = status.lacks_version.or(lacked);
        status.unpaired_secrets.extend(env.half_changed_secrets(&self.shared.pairings).into_iter().map(String::from));
        status.lacks_key |= self.lacked_key_at.is_some_and(|at| now < at + LACK_SHOWN_FOR);
        let stuck_calls =
            troubled.into_values().filter(|it| it.waits_for == WaitsFor::Call).filter_map(|it| it.stuck_call);
        status.stuck_calls.extend(stuck_calls);
        self.erased_copies.describe(status);
        status.full |= self.is_full(env);
        status.awaiting_version.truncate(MAX_REPORTED);
        status.errored.truncate(MAX_REPORTED);
        status.forgotten_takes.truncate(MAX_REPORTED);
        status.stuck_calls.truncate(MAX_REPORTED);
    }

    /// Lists about `limit` workflows. The position `from` is one in the suspended set or, after those, the number of a
    /// workflow in memory, which is far greater. Both have the group's index in place of their low bits.
    pub fn list(&self, cx: &Context, from: u64, limit: usize) -> WorkflowPage {
        let mut page = self.page_from(cx, from, limit);
        self.decisions.describe(&mut page.workflows);
        page
    }

    fn page_from(&self, cx: &Context, from: u64, limit: usize) -> WorkflowPage {
        let (suspended, now) = (&self.shared.suspended, cx.env.now);
        let (found, mut next) = suspended.list(cx, from / NUMBER_STEP, limit * BYTES_PER_LISTED);
        if !found.is_empty() || next.is_some() {
            let (mut workflows, mut work, mut bytes, mut last) = (Vec::new(), 0, 0, None);
            for (position, id) in found {
                // Each is replayed, so a page is cut short like any other work. It can end only between positions.
                let is_full = work > cx.env.config.tuning.work_per_iteration || bytes > BYTES_PER_PAGE;
                if is_full && last != Some(position) {
                    next = Some(position);
                    break;
                }
                let (replayed, cost) =
                    metered(|| suspended.journal(cx, id).and_then(|it| self.replay(cx, id, &it.bytes, Some(it.notes))));
                let summary = replayed.map(|replayed| replayed.summary(cx, &self.shared, now));
                bytes += summary.as_ref().map_or(0, printed_bytes);
                workflows.extend(summary);
                (work, last) = (work + cost, Some(position));
            }
            let next = next.unwrap_or(1 << BITS_IN_PARTITION);
            return WorkflowPage { workflows, next: Some(next * NUMBER_STEP + from % NUMBER_STEP) };
        }
        let (from, group) = (from - from % NUMBER_STEP, self.shared.group.index);
        let mut rest: Vec<_> =
            self.running.values().filter(|it| it.id.number.0 >= from && !it.journal.suspended).collect();
        rest.sort_unstable_by_key(|workflow| workflow.id);
        let in_memory = rest.iter().take(limit + 1).map(|workflow| workflow.summary(cx.env, &self.shared, now));
        let decided = self
            .decisions
            .uncommitted
            .range(WorkflowId { number: WorkflowNumber(from), partition: 0 }..)
            .take(limit + 1)
            .map(|it| it.1.clone());
        let in_doubt = self.thaws.summaries(cx.env, group, FencingToken(from)).take(limit + 1);
        let takes = self.forgotten_takes.summaries(cx.env, group, from, limit + 1);
        let mut workflows = Vec::from_iter(in_memory.chain(decided).chain(in_doubt).chain(takes));
        workflows.sort_unstable_by_key(WorkflowSummary::id);
        workflows.dedup_by_key(|summary| summary.id());
        let mut bytes = 0;
        let fills_the_page = |summary| {
            bytes += printed_bytes(summary);
            bytes > BYTES_PER_PAGE
        };
        let limit = workflows.iter().position(fills_the_page).map_or(limit, |last| limit.min(last + 1));
        // A position cannot fall between numbers that differ only in their low bits, or not at all, as they may after a merge.
        let is_position = |&at: &usize| {
            workflows.get(at).is_none_or(|it| it.workflow / NUMBER_STEP > workflows[at - 1].workflow / NUMBER_STEP)
        };
        let limit = (1..=limit).rev().chain(limit + 1..).find(is_position).expect("the list ends");
        let next = workflows.get(limit).map(|it| it.workflow - it.workflow % NUMBER_STEP + u64::from(group));
        workflows.truncate(limit);
        WorkflowPage { workflows, next }
    }
}

impl WorkflowSummary {
    pub(crate) fn without_what_is_sent(mut self) -> WorkflowSummary {
        self.stuck_call.iter_mut().for_each(|call| (call.head, call.body) = (None, None));
        self.increments = Vec::new();
        self
    }

    pub(crate) fn id(&self) -> WorkflowId {
        WorkflowId { number: WorkflowNumber(self.workflow), partition: self.partition }
    }
}

/// This counts every field, and is within a few times of the JSON.
fn printed_bytes(summary: &WorkflowSummary) -> usize {
    format!("{summary:?}").len()
}
