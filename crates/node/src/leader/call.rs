//! A call to an outside service: sent again under one key, with one body, until a response settles it.

use sha2::{Digest, Sha256};

use crate::clocks::Moment;
use crate::env::Env;
use crate::probe::{Bug, mark, planted};
use crate::{Call, CallId, Effect, MILLISECOND, SECOND, StepId, StuckCall, Time};

const FIRST_BACKOFF: Time = 50 * MILLISECOND;
const STUCK_AFTER: Time = 60 * SECOND;

pub struct Calling {
    pub call: Call,
    pub key: String,
    pub settles: fn(u16, &[u8]) -> bool,
    pub since: Moment,
    /// An earlier leader may have noted that moment.
    pub inherited: bool,
    /// At this age the service may have forgotten the key, and a retry could take effect a second time.
    pub retry_for: Time,
    pub attempts: u32,
    /// It stays so, even if the clock that showed it too old goes out of reach.
    pub given_up: bool,
}

impl Calling {
    /// `None` if it is too late to try again.
    pub fn attempt(&mut self, env: &mut Env) -> Option<CallId> {
        self.attempts += 1;
        self.given_up = self.age(env, env.now) >= self.retry_for;
        if self.given_up {
            env.notice(format!(
                "the call with the key {} is past its retries, and an operator must settle it",
                self.key
            ));
            return None;
        }
        if self.attempts > 1 {
            mark("call retried");
        }
        env.counts.calls += 1;
        let id = env.random();
        let idempotency_key = if planted(Bug::NewKeyOnRetry) { id.to_string() } else { self.key.clone() };
        env.effects.push_back(Effect::Call { id, idempotency_key, call: self.call.clone() });
        Some(id)
    }

    /// Doubles up to 2 s, and later grows with the call's age, up to a minute.
    pub fn backoff(&self, env: &Env) -> Time {
        let longest = (self.age(env, env.now) / 30).clamp(2 * SECOND, 60 * SECOND);
        (FIRST_BACKOFF << self.attempts.saturating_sub(1).min(16)).min(longest)
    }

    pub fn stuck(&self, env: &Env, now: Time, workflow: u64) -> Option<StuckCall> {
        let age = self.age(env, now);
        let expired = self.given_up || age >= self.retry_for;
        let stuck = StuckCall { workflow, idempotency_key: self.key.clone(), seconds: age / SECOND, expired };
        (age > STUCK_AFTER || expired).then_some(stuck)
    }

    fn age(&self, env: &Env, now: Time) -> Time {
        if self.inherited { env.clocks.since(now, &self.since) } else { env.clocks.since_own(now, &self.since) }
    }
}

/// From the event's identity alone, so every leader derives the same one. Clients choose identities, so the hash must
/// be one that they cannot make collide.
pub fn idempotency_key(cluster: &str, name: &[u8], step: StepId) -> String {
    let hash =
        Sha256::new().chain_update(cluster).chain_update([0]).chain_update(step.to_le_bytes()).chain_update(name);
    hex(&hash.finalize()[..16])
}

pub fn hex(bytes: &[u8]) -> String {
    let digits = bytes.iter().flat_map(|byte| [byte >> 4, byte & 15]);
    digits.map(|digit| char::from(b"0123456789abcdef"[digit as usize])).collect()
}
