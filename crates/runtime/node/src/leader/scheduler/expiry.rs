//! When the scheduler lets [expiry](crate::leader::expiry) go on.

use super::Scheduler;
use crate::env::Env;
use crate::leader::Context;
use crate::leader::counters::Counters;
use crate::leader::expiry::GroupSweep;
use crate::wire::Nomination;

impl Scheduler {
    /// A workflow whose journal cannot be read may hold any key, and a shard that is held may have forgotten one that did.
    pub fn nominate(&mut self, env: &Env, keys: Vec<Nomination>) {
        if self.unreadable.is_empty() && env.held.is_none() {
            keys.into_iter().for_each(|key| self.shared.idle_keys.nominate(key));
        }
    }

    pub fn expire(&mut self, cx: &mut Context, sweep: &mut GroupSweep, counters: &mut Counters) {
        self.shared.give_up_fences(cx);
        self.shared.expire_sealed_keys(cx);
        self.shared.expire_idle_keys(cx);
        sweep.fire_timers(cx, counters, |name| self.by_name.contains_key(name));
    }

    pub fn expiry_committed(&mut self, cx: &mut Context, attempt: u64) {
        self.shared.expiry_committed(cx, attempt);
    }
}
