//! The hold: after a forced recovery a shard authorises nothing irreversible, until an operator has reconciled it.
//!
//! Even an intact survivor can lack acknowledged writes, and nothing in the shard shows which. So every founding but a
//! shard's first begins held. The hold belongs to that founding, and every replica logs the two together, which also serves
//! a shard that has no Raft group. It only ever ends, so a replica takes the word of any peer of the same founding for that.
//!
//! Format 18 had no hold, so nothing shows that its recoveries were reconciled. Its data is held if its founding or a group's log
//! shows a recovery. A replica that has yet to fetch a log does not know, and gives its peers no word until it does.
//!
//! Where the data cannot show whether such a recovery was made or reconciled, the replica reports that until an operator acknowledges it.

use super::Lifecycle;
use crate::FoundingKind;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::{Disk, Record};
use crate::wire::{Founding, Heartbeat, HoldState};

const IF_NEVER_HELD: &str = "If 0.1.0 recovered it, it was never held, and what it forgot can be paid for or sold again: \
                             see `A recovery under 0.1.0` in docs/operations/recovery.md";

/// Why the founding with this nonce may be a recovery that was never held.
#[derive(Clone, Copy, PartialEq)]
pub enum OldRecovery {
    /// It is a recovery, of some release that recorded no kind. An acknowledgement records one.
    Shown(u64),
    /// The shard has no group, and format 18 has just written its data. Only an acknowledgement records that it is not held.
    Possible(u64),
}

fn is_of_an_earlier_release(founding: &Founding) -> bool {
    matches!(founding.kind, FoundingKind::Unrecorded | FoundingKind::ForcedBesideASurvivor)
}

/// Says whether the history that this replica is about to join is held. The founding must be logged in the same batch.
pub fn note_hold(env: &mut Env, disk: &mut Disk, founding: &Founding, is_held: bool) {
    (env.held, env.founding_kind) = (is_held.then_some(founding.nonce), founding.kind);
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
        env.founding_kind = founding.kind;
        self.is_hold_unknown = recorded.is_none() && !was_forced && env.groups > 0;
        if recorded == Some(false) && was_forced && is_of_an_earlier_release(founding) {
            self.old_recovery = Some(OldRecovery::Shown(founding.nonce));
            env.warn(format!("goes on from a forced recovery that an earlier release made. {IF_NEVER_HELD}"));
        } else if recorded.is_none() && !was_forced && env.groups == 0 && self.own() != crate::Incarnation::NONE {
            self.old_recovery = Some(OldRecovery::Possible(founding.nonce));
            env.warn(format!("cannot tell whether its shard was ever forced to recover. {IF_NEVER_HELD}"));
        }
    }

    /// Whether the present founding may be a recovery that was never held, and no operator has acknowledged that.
    pub fn may_hide_a_recovery(&self) -> bool {
        let nonce = self.identity.founding.nonce;
        matches!(self.old_recovery, Some(OldRecovery::Shown(it) | OldRecovery::Possible(it)) if it == nonce)
    }

    /// Returns whether there is nothing left to acknowledge. A replica that waits may write nothing, and so cannot.
    pub fn acknowledge_old_recovery(&mut self, env: &Env, disk: &mut Disk) -> bool {
        if self.may_hide_a_recovery() && !self.is_waiting() {
            match self.old_recovery.take() {
                Some(OldRecovery::Shown(_)) => self.note_that_recovery_is_reconciled(disk),
                _ => disk.log(&Record::Held(env.held.is_some())),
            }
        }
        !self.may_hide_a_recovery()
    }

    fn note_that_recovery_is_reconciled(&mut self, disk: &mut Disk) {
        if is_of_an_earlier_release(&self.identity.founding) {
            self.identity.founding.kind = FoundingKind::Forced;
            self.save(disk);
        }
    }

    /// What a checkpoint records of the hold.
    pub fn hold_to_record(&self, env: &Env) -> Option<bool> {
        let is_unacknowledged = self.old_recovery == Some(OldRecovery::Possible(self.identity.founding.nonce));
        self.known_hold(env).filter(|&is_held| is_held || !is_unacknowledged)
    }

    /// Whether the shard is held, if this replica knows.
    pub fn known_hold(&self, env: &Env) -> Option<bool> {
        (!self.is_hold_unknown).then_some(env.held.is_some())
    }

    pub fn hold_state(&self, env: &Env) -> Option<HoldState> {
        self.known_hold(env).map(|is_held| match (is_held, env.owes_seals) {
            (true, _) => HoldState::Held,
            (false, true) => HoldState::OwesSeals,
            (false, false) => HoldState::NotHeld,
        })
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
            self.note_that_recovery_is_reconciled(disk);
            self.heartbeat_at = env.now;
        }
    }

    pub fn resume_if_a_peer_has(&mut self, env: &mut Env, disk: &mut Disk, heartbeat: &Heartbeat) {
        if heartbeat.is_held() == Some(false) && heartbeat.founding.is(&self.identity.founding) {
            self.resume(env, disk, heartbeat.founding.nonce);
        }
    }
}
