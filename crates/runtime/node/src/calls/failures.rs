//! What became of the last attempt at each call that is not resolved: for operators, for the log, and for `Retry-After`.
//!
//! It is kept here and not in the workflow, which may be suspended meanwhile. It is lost with its leader.

use std::collections::BTreeMap;

use crate::{CallId, FailedAttempt, Micros, SECOND, Time, Unresolved};

/// So many calls are remembered. Ids are hashes, so the one that makes way for another is as good as random.
const MOST_CALLS: usize = 1 << 14;
/// The log is told of each service's failures at most this often.
const TELL_EVERY: Micros = 5 * SECOND;
/// A call goes ahead of retries for this many attempts, if none of them is sent. After that its service is taken to be down.
const MOST_FIRST_ATTEMPTS: u8 = 4;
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
    /// Each has the number of its call's attempts, if none of them has been sent, and otherwise 0.
    last: BTreeMap<CallId, (Time, FailedAttempt, u8)>,
    told_at: BTreeMap<(&'static str, bool), Time>,
}

impl Failures {
    /// Returns a line for the log, if one is due. Attempts with no response cannot crowd out those that had one.
    /// The call `is_unsent` if neither this attempt nor any earlier one has left a node.
    pub fn note(
        &mut self,
        now: Time,
        id: CallId,
        service: &'static str,
        failure: FailedAttempt,
        is_unsent: bool,
    ) -> Option<String> {
        if self.last.len() == MOST_CALLS && !self.last.contains_key(&id) {
            self.last.pop_first();
        }
        let topic = (service, failure.reason == Unresolved::NoResponse);
        let line = self.told_at.get(&topic).is_none_or(|&at| now >= at + TELL_EVERY).then(|| {
            self.told_at.insert(topic, now);
            format!("has not resolved a call to `{service}`, which got {failure}")
        });
        let unsent_attempts = if is_unsent { self.last.get(&id).map_or(0, |it| it.2) + 1 } else { 0 };
        self.last.insert(id, (now, failure, unsent_attempts));
        line
    }

    pub fn is_unsent(&self, id: CallId) -> bool {
        self.last.get(&id).is_some_and(|it| (1..MOST_FIRST_ATTEMPTS).contains(&it.2))
    }

    pub fn forget(&mut self, id: CallId) {
        self.last.remove(&id);
    }

    pub fn last(&self, id: CallId) -> Option<FailedAttempt> {
        self.last.get(&id).map(|(_, failure, _)| failure.clone())
    }

    /// When the pause ends that the service has asked of this call, if it has not yet. `left` is of its time for retries.
    pub fn paused_until(&self, now: Time, id: CallId, left: impl FnOnce() -> Micros) -> Option<Time> {
        let (at, failure, _) = self.last.get(&id).filter(|(_, failure, _)| failure.retry_after > 0)?;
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
