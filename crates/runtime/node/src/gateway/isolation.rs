//! Whether a node that takes requests is cut off from every replica, and so should not be sent any.
//!
//! Silence alone says nothing, since an idle gateway hears nothing. So only a request sets this off.

use super::Turns;
use crate::caller::Caller;
use crate::env::Env;
use crate::{Micros, SECOND, Time};

/// After a silence this long the node pings the shards, and after twice as long it is cut off.
const SILENCE: Micros = SECOND;

#[derive(Default)]
pub struct Isolation {
    /// When the first request came that no packet from a serving replica has followed.
    asked_at: Option<Time>,
    ping_at: Time,
    turns: Turns,
}

impl Isolation {
    /// Notes that a request has come. If the program has no roles, there is nobody to be cut off from.
    pub fn asked(&mut self, env: &Env) {
        if self.asked_at.is_none() && !env.config.layout.tiers.is_empty() {
            (self.asked_at, self.ping_at) = (Some(env.now), env.now + SILENCE);
        }
    }

    pub fn heard(&mut self) {
        self.asked_at = None;
    }

    pub fn fire_timers(&mut self, env: &mut Env, caller: &mut Caller) {
        if env.now >= self.next_timer() {
            self.ping_at = env.now + SILENCE / 4;
            let shards = Vec::from_iter(env.config.layout.shards());
            self.turns.ping(env, caller, &shards);
        }
    }

    pub fn next_timer(&self) -> Time {
        self.asked_at.map_or(Time::MAX, |_| self.ping_at)
    }

    pub fn is_cut_off(&self, now: Time) -> bool {
        self.asked_at.is_some_and(|at| now >= at + 2 * SILENCE)
    }
}
