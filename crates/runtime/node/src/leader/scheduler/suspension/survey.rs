//! A new leader's one round of looks at the suspended workflows that it has inherited, by which it learns what to watch,
//! and what to report.
//!
//! It only brings looks forward. It has few turns while others are due, and makes way for clients.

use crate::caller::WAIT_LEASE;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::suspended::{StoredJournal, SuspendedSet};
use crate::sim_hooks::covered;
use crate::{Time, WorkflowId, metered};

/// How much of the directory is read at a time.
const PAGE_BYTES: usize = 4 << 10;

pub struct Survey {
    page: Vec<WorkflowId>,
    /// Where in the directory the next page begins.
    next_page: Option<u64>,
    paused_until: Option<Time>,
    /// How many recuts the layout had when the survey began.
    recuts: Option<usize>,
}

impl Survey {
    pub fn new(suspended: &SuspendedSet) -> Survey {
        Survey { page: Vec::new(), next_page: (!suspended.is_empty()).then_some(0), paused_until: None, recuts: None }
    }

    pub fn is_due(&self) -> bool {
        self.paused_until.is_none() && !self.is_over()
    }

    pub fn is_over(&self) -> bool {
        self.page.is_empty() && self.next_page.is_none()
    }

    /// Leaves the time that looks have to spare to a client that was turned away for lack of it, and will ask again.
    pub fn pause(&mut self, now: Time) {
        self.paused_until = Some(now + 2 * WAIT_LEASE);
    }

    /// A pause needs no timer, because a calendar ticks while any workflow is suspended.
    /// The survey begins again after a recut, since heirs have none of their sources' subscriptions.
    pub fn tick(&mut self, env: &Env, suspended: &SuspendedSet) {
        self.paused_until.take_if(|until| env.now >= *until);
        let recuts = env.config.layout.recuts.len();
        if self.recuts.replace(recuts).is_some_and(|before| before < recuts) {
            *self = Survey { recuts: self.recuts, ..Survey::new(suspended) };
        }
    }

    /// Takes one small step, which may give a workflow to look at.
    pub fn next(&mut self, cx: &mut Context, suspended: &SuspendedSet) -> Option<(WorkflowId, StoredJournal)> {
        let Some(id) = self.page.pop() else {
            let from = self.next_page?;
            let ((found, next_page), work) = metered(|| suspended.list(cx, from, PAGE_BYTES));
            (self.page, self.next_page) = (found.into_iter().map(|(_, id)| id).collect(), next_page);
            cx.run_queue.charge(cx.env, work.max(PAGE_BYTES));
            return None;
        };
        let journal = suspended.journal(cx, id)?;
        cx.run_queue.charge(cx.env, journal.bytes.len());
        covered("suspended workflow surveyed by a new leader");
        Some((id, journal))
    }
}
