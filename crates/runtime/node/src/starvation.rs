//! Whether a node's machine gives it the CPU that it asks for.
//!
//! The measure is the time for which the node was ready to run and had no core. The length of its iterations would not do:
//! a flood at one key makes those long wherever its leader is, and would chase the leader round the shard.

use crate::wire::Cpu;

/// A node that waits for a core for this percentage of each of so many seconds in a row is starved.
const STARVED_PERCENT: u8 = 45;
const STARVED_AFTER_SECONDS: u8 = 3;
/// It stays so until it has waited for less than this percentage of each of so many, since giving up the lead eases it.
const FED_PERCENT: u8 = 30;
const FED_AFTER_SECONDS: u8 = 30;
/// A node that waits for less than this can take on the groups of one that is starved.
const AMPLE_PERCENT: u8 = 40;

#[derive(Default)]
pub struct Starvation {
    pub cpu: Cpu,
    /// As of the last second.
    pub percent_waited: u8,
    /// The seconds in a row that have spoken for becoming starved, or for ceasing to be.
    seconds: u8,
}

impl Starvation {
    /// Whether the node is starved, and had too little in the last second too.
    pub fn is_acute(&self) -> bool {
        self.cpu == Cpu::Starved && self.seconds == 0
    }

    pub fn report_second(&mut self, percent_waited: u8) {
        self.percent_waited = percent_waited;
        let (is_starved, is_ample) = (self.cpu == Cpu::Starved, percent_waited < AMPLE_PERCENT);
        let (is_evidence, needed) = match is_starved {
            true => (percent_waited < FED_PERCENT, FED_AFTER_SECONDS),
            false => (percent_waited >= STARVED_PERCENT, STARVED_AFTER_SECONDS),
        };
        self.seconds = if is_evidence { (self.seconds + 1) % needed } else { 0 };
        let changes = is_evidence && self.seconds == 0;
        self.cpu = match () {
            () if is_starved != changes => Cpu::Starved,
            () if is_ample => Cpu::Ample,
            () => Cpu::Tight,
        };
    }
}
