//! Whether a way to another node works.
//!
//! Silence alone says nothing, as many packets need no answer. So a way that is being used and brings nothing back is
//! probed, and is lost when the probes go unanswered too. Only use moves this on: it has no timer, an idle cluster sends
//! no probes, and a node that was itself paused does not blame the others.

use becalm_node::{MILLISECOND, SECOND, Time};

/// The time between probes, for one link to or from a hub.
pub const LINK: Time = 100 * MILLISECOND;
/// The same for the whole way through the hubs. It outlasts a change of hub, which would otherwise set off a dial for
/// each peer. But a detour must be open before a gateway, after 900 ms, refuses a request for want of a majority.
pub const PATH: Time = 180 * MILLISECOND;
/// When this many have gone unanswered and another is due, the way is lost.
const PROBES: u8 = 2;
const OLD_NEWS: Time = 2 * SECOND;

#[derive(Clone, Copy, Default)]
pub enum Watch {
    #[default]
    Sound,
    Waiting {
        probes: u8,
        next_probe: Time,
    },
    Lost {
        next_probe: Time,
    },
}

impl Watch {
    /// Notes that there is something to send this way, and says whether a probe should go too.
    pub fn used(&mut self, now: Time, patience: Time) -> bool {
        let (next, probe) = match *self {
            Watch::Sound => (Watch::Waiting { probes: 0, next_probe: now + patience }, false),
            Watch::Waiting { next_probe, .. } | Watch::Lost { next_probe } if now < next_probe => return false,
            Watch::Waiting { probes: probes @ ..PROBES, .. } => {
                (Watch::Waiting { probes: probes + 1, next_probe: now + patience }, true)
            }
            Watch::Waiting { .. } | Watch::Lost { .. } => (Watch::Lost { next_probe: now + patience }, true),
        };
        *self = next;
        probe
    }

    /// Gives one more probe to a way that has not been used since it was in trouble, as it has probably healed.
    pub fn reconsider(&mut self, now: Time) {
        if let Watch::Waiting { probes: PROBES, next_probe } | Watch::Lost { next_probe } = *self
            && now > next_probe + OLD_NEWS
        {
            *self = Watch::Waiting { probes: PROBES - 1, next_probe: now };
        }
    }

    /// For when there is better evidence than silence.
    pub fn give_up(&mut self) {
        if !self.is_lost() {
            *self = Watch::Lost { next_probe: 0 };
        }
    }

    pub fn is_lost(&self) -> bool {
        matches!(self, Watch::Lost { .. })
    }
}
