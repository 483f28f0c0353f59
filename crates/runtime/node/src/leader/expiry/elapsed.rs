//! A group's *elapsed time*, by which its answers and ordered values age and its waits end: the sum of what its leaders have surely counted.
//!
//! Each leader goes on from the last value in the log. Its count begins with its term, so no span is counted twice. What it has
//! not logged is lost, which only makes things younger. So this time shows that something is not early, and never that it is in time.

use xxhash_rust::xxh3::xxh3_64;

use crate::consensus::Group;
use crate::env::Env;
use crate::leader::proposer::Proposer;
use crate::stored::Change;
use crate::{Micros, SECOND};

/// The time is logged this many times in the shortest lifetime, but from once a second to once a minute.
const SAVES_PER_LIFETIME: u64 = 32;
/// A new leader logs the time after this long, and then whenever its term has doubled, so that a short term counts too.
const FIRST_SAVE_AFTER: Micros = SECOND / 4;

pub struct Elapsed {
    group: u8,
    /// The value that this leader began with.
    inherited: Micros,
    logged: Micros,
    /// The shortest lifetime in which the group has a part. Without one or a deadline, its time is not logged.
    pub shortest_lifetime: Option<Micros>,
    /// The last deadline that this leader knows some workflow to wait for.
    awaited: Micros,
}

impl Elapsed {
    pub fn resume(env: &mut Env, proposer: &mut Proposer, group: &Group) -> Elapsed {
        let (shard, logged) = (group.id.shard, group.resident.elapsed);
        let shortest_lifetime = env.lifetimes.shortest(|lifetime| env.config.layout.hosts(shard, lifetime.role));
        // The calendar logs the time only when a second begins.
        let awaited = if group.resident.deadlines.entries > 0 { logged + SECOND } else { 0 };
        let mut elapsed = Elapsed { group: group.id.index, inherited: logged, logged, shortest_lifetime, awaited };
        env.clocks.begin_term(env.now, elapsed.group);
        if shortest_lifetime.is_some() {
            elapsed.begin(proposer);
        }
        elapsed
    }

    /// Makes every later leader look for markers.
    pub fn begin(&mut self, proposer: &mut Proposer) {
        if self.logged == 0 {
            (self.inherited, self.logged) = (1, 1);
            proposer.change(&Change::Elapsed(self.logged));
        }
    }

    /// Whether the group has ever had a lifetime, and so may have markers.
    pub fn has_begun(&self) -> bool {
        self.logged > 0
    }

    pub fn now(&self, env: &Env) -> Micros {
        self.inherited + env.clocks.passed_in_term(self.group)
    }

    pub fn save(&mut self, env: &Env, proposer: &mut Proposer) {
        let interval = self.shortest_lifetime.map(|it| (it / SAVES_PER_LIFETIME).clamp(SECOND, 60 * SECOND));
        let interval = if self.logged < self.awaited { Some(SECOND) } else { interval };
        let interval = interval.map(|it| it.min(FIRST_SAVE_AFTER.max(self.logged - self.inherited)));
        // Intervals vary a little, so that these entries keep in step with nothing else, such as a poll for quiescence.
        let varied = |interval: Micros| interval / 4 * 3 + xxh3_64(&self.logged.to_le_bytes()) % (interval / 2);
        if interval.is_some_and(|interval| self.now(env) >= self.logged + varied(interval)) {
            self.log(env, proposer);
        }
    }

    /// Logs the present time, so that no later leader begins with less.
    pub fn log(&mut self, env: &Env, proposer: &mut Proposer) {
        self.begin(proposer);
        if self.now(env) > self.logged {
            self.logged = self.now(env);
            proposer.change(&Change::Elapsed(self.logged));
        }
    }

    /// What is left until a deadline. The time is logged once a second until then, so that a change of leader loses little.
    pub fn time_until(&mut self, env: &Env, deadline: Micros) -> Micros {
        self.awaited = self.awaited.max(deadline);
        deadline.saturating_sub(self.now(env))
    }
}
