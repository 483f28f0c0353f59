//! What became of the last attempt at each call that is not resolved: for operators, for the log, and for `Retry-After`.
//!
//! It is kept here and not in the workflow, which may be suspended meanwhile. It is lost with its leader.

use std::collections::BTreeMap;

use super::congestion::BRISK;
use super::services::{Ticket, Urgency};
use crate::{CallId, FailedAttempt, Micros, SECOND, Time, Unresolved};

/// So many calls are remembered. The one with the next id makes way for another, which is as good as random: ids are hashes.
const MOST_CALLS: usize = 1 << 14;
/// The log is told of each service's failures at most this often.
const TELL_EVERY: Micros = 5 * SECOND;
/// A call goes ahead of retries for this many attempts, if none of them is sent. After that its service is taken to be down.
const MOST_FIRST_ATTEMPTS: u8 = 4;
/// An attempt that takes this long has hung, even if it gets a response.
const HUNG_AFTER: Micros = 10 * SECOND;
const LONGEST_CAUSE: usize = 300;
const LONGEST_PAUSE: Micros = 3600 * SECOND;

/// How long a call waits after a `Retry-After` of so many seconds, which came when it had this much `left` of its time
/// for retries. A service can neither keep holds for over an hour with one response, nor use up the last retry.
pub fn pause_asked_for(seconds: u32, left: Micros) -> Micros {
    (Micros::from(seconds) * SECOND).min(LONGEST_PAUSE).min(left / 2)
}

impl FailedAttempt {
    /// The cause may quote the service, as with the names in its certificate, so it is escaped.
    pub fn without_response(cause: &str) -> FailedAttempt {
        let mut detail = String::new();
        for character in cause.chars().take(LONGEST_CAUSE) {
            match character {
                ' '..='~' => detail.push(character),
                _ => detail.extend(character.escape_default()),
            }
        }
        detail.truncate(LONGEST_CAUSE);
        FailedAttempt { reason: Unresolved::NoResponse, detail, retry_after: 0 }
    }
}

#[derive(Default)]
pub struct Failures {
    last: BTreeMap<CallId, LastFailure>,
    told_at: BTreeMap<(&'static str, bool), Time>,
}

struct LastFailure {
    at: Time,
    failure: FailedAttempt,
    /// The number of the call's attempts, if none of them has been sent, and otherwise 0.
    unsent_attempts: u8,
    urgency: Urgency,
}

impl Failures {
    /// Returns a line for the log, if one is due. Attempts with no response cannot crowd out those that had one.
    /// The call `is_unsent` if neither this attempt nor any earlier one has left a node.
    pub fn note(&mut self, now: Time, ticket: Ticket, failure: FailedAttempt, is_unsent: bool) -> Option<String> {
        let Ticket { id, service, took, .. } = ticket;
        // An attempt with no response may have been cut short, so its time does not show how long the next would take.
        let urgency = match () {
            () if took < BRISK || is_unsent => Urgency::Background,
            () if took < HUNG_AFTER && failure.reason != Unresolved::NoResponse => Urgency::Unproven,
            () => Urgency::Hung,
        };
        if self.last.len() == MOST_CALLS && !self.last.contains_key(&id) {
            let next = *self.last.range(id..).chain(&self.last).next().expect("the table is full").0;
            self.last.remove(&next);
        }
        let topic = (service, failure.reason == Unresolved::NoResponse);
        let line = self.told_at.get(&topic).is_none_or(|&at| now >= at + TELL_EVERY).then(|| {
            self.told_at.insert(topic, now);
            format!("has not resolved a call to `{service}`, which got {failure}")
        });
        let unsent_attempts = if is_unsent { self.last.get(&id).map_or(0, |it| it.unsent_attempts) + 1 } else { 0 };
        self.last.insert(id, LastFailure { at: now, failure, unsent_attempts, urgency });
        line
    }

    pub fn is_unsent(&self, id: CallId) -> bool {
        self.last.get(&id).is_some_and(|it| (1..MOST_FIRST_ATTEMPTS).contains(&it.unsent_attempts))
    }

    /// The urgency of a retry for which no client waits.
    pub fn urgency_in_background(&self, id: CallId) -> Urgency {
        self.last.get(&id).map_or(Urgency::Unproven, |it| it.urgency)
    }

    pub fn is_known(&self, id: CallId) -> bool {
        self.last.contains_key(&id)
    }

    pub fn forget(&mut self, id: CallId) {
        self.last.remove(&id);
    }

    pub fn last(&self, id: CallId) -> Option<FailedAttempt> {
        self.last.get(&id).map(|it| it.failure.clone())
    }

    /// When the pause ends that the service has asked of this call, if it has not yet. `left` is of its time for retries.
    pub fn paused_until(&self, now: Time, id: CallId, left: impl FnOnce() -> Micros) -> Option<Time> {
        let LastFailure { at, failure, .. } = self.last.get(&id).filter(|it| it.failure.retry_after > 0)?;
        Some(*at + pause_asked_for(failure.retry_after, left() + now.since(*at))).filter(|&until| until > now)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_cause_stays_one_short_printable_line() {
        assert_eq!(FailedAttempt::without_response("a\n\x1b[2J\u{202e}").detail, r"a\n\u{1b}[2J\u{202e}");
        assert_eq!(FailedAttempt::without_response(&"é".repeat(9000)).detail.len(), LONGEST_CAUSE);
    }
}
