//! What became of the last attempt at each call that is not resolved, for operators and for the log.

use std::collections::BTreeMap;

use crate::{CallId, FailedAttempt, Micros, SECOND, Time};

/// So many calls are remembered. Ids are hashes, so the one that makes way for another is as good as random.
const MOST_CALLS: usize = 1 << 14;
/// The log is told of each service's responses at most this often.
const TELL_EVERY: Micros = 5 * SECOND;

#[derive(Default)]
pub struct Failures {
    last: BTreeMap<CallId, FailedAttempt>,
    told_at: BTreeMap<&'static str, Time>,
}

impl Failures {
    /// Returns a line for the log, if one is due. An attempt with no response is logged by the host, which knows why.
    pub fn note(&mut self, now: Time, id: CallId, service: &'static str, failure: FailedAttempt) -> Option<String> {
        if self.last.len() == MOST_CALLS && !self.last.contains_key(&id) {
            self.last.pop_first();
        }
        self.last.insert(id, failure);
        let is_due = self.told_at.get(service).is_none_or(|&at| now >= at + TELL_EVERY);
        (is_due && failure != FailedAttempt::NoResponse).then(|| {
            self.told_at.insert(service, now);
            format!("has not resolved a call to `{service}`, which got {failure}")
        })
    }

    pub fn forget(&mut self, id: CallId) {
        self.last.remove(&id);
    }

    pub fn last(&self, id: CallId) -> Option<FailedAttempt> {
        self.last.get(&id).copied()
    }
}
