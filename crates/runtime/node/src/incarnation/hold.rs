//! The hold: after a forced recovery a shard authorises nothing irreversible, until an operator has reconciled it.
//!
//! Even an intact survivor can lack acknowledged writes, and nothing in the shard shows which. So every founding but a
//! shard's first begins held. The hold belongs to that founding, and every replica logs the two together, which also serves
//! a shard that has no Raft group. It only ever ends, so a replica takes the word of any peer of the same founding for that.

use super::Lifecycle;
use crate::env::Env;
use crate::sim_hooks::covered;
use crate::storage::{Disk, Record};
use crate::wire::{Founding, Heartbeat};

/// Says whether the history that this replica is about to join is held. The founding must be logged in the same batch.
pub fn note_hold(env: &mut Env, disk: &mut Disk, founding: &Founding, is_held: bool) {
    env.held = is_held.then_some(founding.nonce);
    disk.log(&Record::Held(is_held));
}

impl Lifecycle {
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
        if !heartbeat.is_held && heartbeat.founding.is(&self.identity.founding) {
            self.resume(env, disk, heartbeat.founding.nonce);
        }
    }
}
