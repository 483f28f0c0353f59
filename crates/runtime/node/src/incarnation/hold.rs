//! The hold: after a forced recovery a shard authorises nothing irreversible, until an operator has reconciled it.
//!
//! Even an intact survivor can lack acknowledged writes, and nothing in the shard shows which. So every founding but a
//! shard's first begins held. The hold belongs to that founding, and every replica logs the two together, which also serves
//! a shard that has no Raft group. It only ever ends, so a replica takes the word of any peer of the same founding for that.
//!
//! Format 18 had no hold, so nothing shows that its recoveries were reconciled. Its data is held if its founding or a group's log
//! shows a recovery. A replica that has yet to fetch a log does not know, and gives its peers no word until it does.

use super::Lifecycle;
use crate::FoundingKind;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::{Disk, Record};
use crate::wire::{Founding, Heartbeat};

const IF_NEVER_HELD: &str = "If 0.1.0 recovered it, it was never held, and what it forgot can be paid for or sold again: \
                             see `A recovery under 0.1.0` in docs/operations/recovery.md";

/// Says whether the history that this replica is about to join is held. The founding must be logged in the same batch.
pub fn note_hold(env: &mut Env, disk: &mut Disk, founding: &Founding, is_held: bool) {
    env.held = is_held.then_some(founding.nonce);
    disk.log(&Record::Held(is_held));
}

/// Whether the record of this founding shows that the shard had had data before it.
fn shows_a_recovery(founding: &Founding) -> bool {
    let digests = || founding.present.iter().flatten();
    founding.kind == FoundingKind::ForcedBesideASurvivor || digests().min() != digests().max()
}

impl Lifecycle {
    /// Goes on from the hold that the data has `recorded`, if it has. Its groups' logs may show that they were forced.
    pub fn recover_hold(&mut self, env: &mut Env, recorded: Option<bool>, has_forced_log: bool) {
        let founding = &self.identity.founding;
        // A held shard is never recut.
        let recorded = recorded.or(env.config.layout.recut_that_made(self.shard).map(|_| false));
        let was_forced = has_forced_log || shows_a_recovery(founding);
        env.held = recorded.unwrap_or(was_forced).then_some(founding.nonce);
        self.is_hold_unknown = recorded.is_none() && !was_forced && env.groups > 0;
        let is_old = matches!(founding.kind, FoundingKind::Unrecorded | FoundingKind::ForcedBesideASurvivor);
        if recorded == Some(false) && was_forced && is_old {
            env.notice(format!("goes on from a forced recovery that an earlier release made. {IF_NEVER_HELD}"));
        } else if recorded.is_none() && !was_forced && env.groups == 0 && self.own() != crate::Incarnation::NONE {
            env.notice(format!("cannot tell whether its shard was ever forced to recover. {IF_NEVER_HELD}"));
        }
    }

    /// Whether the shard is held, if this replica knows.
    pub fn known_hold(&self, env: &Env) -> Option<bool> {
        (!self.is_hold_unknown).then_some(env.held.is_some())
    }

    /// Records the hold of a replica that did not know it, now that it has a group that `was_forced` to recover, or not.
    pub fn learn_hold(&mut self, env: &mut Env, disk: &mut Disk, was_forced: bool) {
        self.is_hold_unknown = false;
        note_hold(env, disk, &self.identity.founding, was_forced);
    }

    /// Ends the hold, if it is that of the founding with this nonce. A replica that waits writes nothing, and learns of
    /// the hold afresh when it is admitted.
    pub fn resume(&mut self, env: &mut Env, disk: &mut Disk, founding: u64) {
        if env.held == Some(founding) && !self.is_waiting() {
            covered("held shard resumed");
            env.notice("is no longer held, since an operator has resumed its shard");
            note_hold(env, disk, &self.identity.founding, false);
            self.heartbeat_at = env.now;
        }
    }

    pub fn resume_if_a_peer_has(&mut self, env: &mut Env, disk: &mut Disk, heartbeat: &Heartbeat) {
        if heartbeat.is_held == Some(false) && heartbeat.founding.is(&self.identity.founding) {
            self.resume(env, disk, heartbeat.founding.nonce);
        }
    }
}
