//! Finds the workflows whose journals have erased bytes, so that `status` can name them.
//!
//! A journal has its request, and all that it has read. It cannot be replayed without those, so they stay until the workflow
//! ends. The leader goes round its lasting workflows, and asks the deciding groups whether any key that one has seen is erased.
//!
//! An erasure has its time, so every leader names the same workflows. Each begins at once, where the last one had got to, or
//! at a workflow which that one had named.

use std::collections::{BTreeMap, BTreeSet};

use crate::bytes::decode_all;
use crate::caller::{Owner, Work};
use crate::consensus::journal::JournalEntry;
use crate::consensus::{Change, Resident};
use crate::env::Env;
use crate::leader::Context;
use crate::leader::scheduler::{Scheduler, name_of};
use crate::leader::suspended::MAX_REPORTED;
use crate::leader::workflow::Body;
use crate::wire::LeaderRequest;
use crate::{MILLISECOND, Micros, Outcome, SECOND, Status, Time, WorkflowId, metered};

const ROUNDS_IN_THE_TIME: u64 = 16;
const BETWEEN_STEPS: Micros = 2 * MILLISECOND;
/// How much of the directory of suspended workflows is read at a time.
const PAGE_BYTES: usize = 4 << 10;
const SAVE_EVERY: Micros = SECOND / 2;

pub struct ErasedCopies {
    /// The next step of the round. That is never while a question is in flight, or if nothing can be erased.
    step_at: Time,
    is_in_a_round: bool,
    unexamined: Vec<WorkflowId>,
    /// The position of the page that those are from, and that of the next. Between rounds, `page` is where the next begins.
    page: u64,
    next_page: Option<u64>,
    /// The position that the next leader would begin at, and when another may be logged.
    saved_page: u64,
    save_at: Time,
    /// The workflows that were in memory when this leader's last round began. Nearly all end before the next.
    in_memory: Option<BTreeSet<WorkflowId>>,
    /// The workflows whose erased bytes are overdue, each with the page at which it was found.
    found: BTreeMap<WorkflowId, u64>,
    /// When those that have ended are next taken out of `found`.
    prune_at: Time,
}

fn within(env: &Env) -> Option<Micros> {
    env.lifetimes.erasures().map(|(_, within)| within).min()
}

fn next_round(env: &Env) -> Time {
    within(env).map_or(Time::MAX, |within| env.now + (within / ROUNDS_IN_THE_TIME).max(SECOND))
}

impl ErasedCopies {
    pub fn new(env: &Env, resident: &Resident) -> ErasedCopies {
        ErasedCopies {
            step_at: within(env).map_or(Time::MAX, |_| env.now),
            is_in_a_round: false,
            unexamined: Vec::new(),
            page: resident.journal_search,
            next_page: None,
            saved_page: resident.journal_search,
            save_at: env.now,
            in_memory: None,
            found: BTreeMap::new(),
            prune_at: Time::MAX,
        }
    }

    pub fn next_timer(&self) -> Time {
        self.step_at.min(self.prune_at)
    }

    pub fn describe(&self, status: &mut Status) {
        status.overdue_copies.extend(self.found.keys().map(|id| format!("the journal of workflow {}", id.number.0)));
    }

    /// Handles the groups' answers about the keys that a workflow has seen.
    pub fn answered(&mut self, now: Time, id: WorkflowId, outcome: Outcome) {
        self.step_at = now + BETWEEN_STEPS;
        if outcome == Outcome::Expired && (self.found.len() < MAX_REPORTED || self.found.contains_key(&id)) {
            self.found.insert(id, self.page);
            self.prune_at = self.prune_at.min(now + SECOND);
        }
    }

    /// Goes on to this page, and logs that unless the next leader should begin at a workflow that has been named.
    fn turn_to(&mut self, cx: &mut Context, page: u64) {
        self.page = page;
        let page = self.found.values().copied().min().unwrap_or(page);
        if page != self.saved_page && (cx.env.now >= self.save_at || !self.is_in_a_round || !self.found.is_empty()) {
            (self.saved_page, self.save_at) = (page, cx.env.now + SAVE_EVERY);
            cx.proposer.change(&Change::JournalSearch(page));
        }
    }
}

impl Scheduler {
    /// Takes one small step of the round, if that is due.
    pub fn look_for_erased_copies(&mut self, cx: &mut Context, resident: &Resident) {
        let (copies, suspended, now) = (&mut self.erased_copies, &self.shared.suspended, cx.env.now);
        if now >= copies.prune_at {
            copies.found.retain(|&id, _| self.running.contains_key(&id) || suspended.journal(cx, id).is_some());
            copies.prune_at = if copies.found.is_empty() { Time::MAX } else { now + SECOND };
        }
        if now < copies.step_at {
            return;
        }
        copies.step_at = now + BETWEEN_STEPS;
        if !std::mem::replace(&mut copies.is_in_a_round, true) {
            let in_memory = BTreeSet::from_iter(self.running.keys().copied());
            copies.unexamined =
                copies.in_memory.as_ref().unwrap_or(&in_memory).intersection(&in_memory).copied().collect();
            (copies.in_memory, copies.next_page) = (Some(in_memory), Some(copies.page));
        } else if let Some(id) = copies.unexamined.pop() {
            let (_, work) = metered(|| self.search_journal(cx, id, resident));
            cx.run_queue.charge(cx.env, work);
        } else if let Some(from) = copies.next_page {
            let (page, next_page) = suspended.list(cx, from, PAGE_BYTES);
            (copies.unexamined, copies.next_page) = (page.into_iter().map(|(_, id)| id).collect(), next_page);
            copies.turn_to(cx, from);
        } else {
            (copies.is_in_a_round, copies.step_at) = (false, next_round(cx.env));
            copies.turn_to(cx, 0);
        }
    }

    /// Returns `None` if the workflow has ended, or its journal cannot be read.
    fn search_journal(&mut self, cx: &mut Context, id: WorkflowId, resident: &Resident) -> Option<()> {
        let stored = self.shared.suspended.journal(cx, id);
        let journal: &[u8] = match &stored {
            Some(stored) => &stored.bytes,
            None => &resident.journals.get(&id)?,
        };
        let mut entries = decode_all(journal);
        let JournalEntry::Admitted(admission) = entries.next()? else { return None };
        // A workflow is named while a purge can still follow its end in time.
        let (name, span) = (name_of(cx, &admission), within(cx.env)? / 2);
        let role = cx.env.lifetimes.role_of_once(admission.step);
        if cx.is_erased(&name) && role.is_some_and(|role| cx.may_be_erased_for(role, &admission.key, span)) {
            self.erased_copies.answered(cx.env.now, id, Outcome::Expired);
            return Some(());
        }
        let body = self.body(cx, &admission).unwrap_or(Body::Missing);
        let question = |(table, key): (_, crate::Bytes)| {
            let group = cx.env.config.layout.group_of(cx.env.eraser_of(table)?, &key);
            Some((group, LeaderRequest::AuditErasure { table, key, span }))
        };
        let questions =
            Vec::from_iter(body.replay(cx.env, id, entries)?.erasable_keys.into_iter().filter_map(question));
        if !questions.is_empty() {
            self.erased_copies.step_at = Time::MAX;
            cx.caller.begin(cx.env, Owner::ErasedCopy(id), Work::for_leaders(cx.env, questions));
        }
        Some(())
    }
}
