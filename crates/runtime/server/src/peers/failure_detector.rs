//! Whether a way to another node works.
//!
//! Silence alone says nothing, as many packets need no answer. So a way that is being used and brings nothing back is
//! probed, and is lost when the probes go unanswered too. Only use moves this on: it has no timer, an idle cluster sends
//! no probes, and a node that was itself paused does not blame the others.

use becalm_node::{MILLISECOND, Micros, SECOND, Time};

/// The time between probes, for one link to or from a hub.
pub const LINK: Micros = 100 * MILLISECOND;
/// The same for the whole way through the hubs. It outlasts a change of hub, which would otherwise set off a dial for
/// each peer. But a direct fallback must be open before a gateway, after 900 ms, refuses a request for want of a
/// majority.
pub const PATH: Micros = 180 * MILLISECOND;
/// When this many have gone unanswered and another is due, the way is lost.
const PROBES: u8 = 2;
const STALE_AFTER: Micros = 2 * SECOND;

#[derive(Clone, Copy, Default)]
pub enum FailureDetector {
    #[default]
    Healthy,
    Waiting {
        probes: u8,
        next_probe: Time,
    },
    Lost {
        next_probe: Time,
    },
}

impl FailureDetector {
    /// Notes that there is something to send this way, and says whether a probe should go too.
    pub fn used(&mut self, now: Time, probe_interval: Micros) -> bool {
        let (next, probe) = match *self {
            FailureDetector::Healthy => {
                (FailureDetector::Waiting { probes: 0, next_probe: now + probe_interval }, false)
            }
            FailureDetector::Waiting { next_probe, .. } | FailureDetector::Lost { next_probe } if now < next_probe => {
                return false;
            }
            FailureDetector::Waiting { probes: probes @ ..PROBES, .. } => {
                (FailureDetector::Waiting { probes: probes + 1, next_probe: now + probe_interval }, true)
            }
            FailureDetector::Waiting { .. } | FailureDetector::Lost { .. } => {
                (FailureDetector::Lost { next_probe: now + probe_interval }, true)
            }
        };
        *self = next;
        probe
    }

    /// Gives one more probe to a way that has not been used since it was in trouble, as it has probably healed.
    pub fn reconsider(&mut self, now: Time) {
        if let FailureDetector::Waiting { probes: PROBES, next_probe } | FailureDetector::Lost { next_probe } = *self
            && now > next_probe + STALE_AFTER
        {
            *self = FailureDetector::Waiting { probes: PROBES - 1, next_probe: now };
        }
    }

    /// For when there is better evidence than silence.
    pub fn give_up(&mut self) {
        if !self.is_lost() {
            *self = FailureDetector::Lost { next_probe: Time::MIN };
        }
    }

    /// Whether a probe has gone unanswered.
    pub fn is_overdue(&self) -> bool {
        matches!(self, FailureDetector::Waiting { probes: PROBES, .. } | FailureDetector::Lost { .. })
    }

    pub fn is_lost(&self) -> bool {
        matches!(self, FailureDetector::Lost { .. })
    }
}
