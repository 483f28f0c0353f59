//! A connection's limit on open streams, which follows what the server can answer in time. See `capacity`.
//!
//! A client hears of a lower limit only after a while, so a stream is refused only if it is beyond all that the client has
//! been told. The streams of one that takes no notice are served after others', and refused when they are late.

use becalm_node::{MILLISECOND, Micros, Time};

use super::table::Table;
use crate::http::capacity::Shortage;

/// The limit of a new connection, and the least while there is no shortage.
pub const USUAL_LIMIT: usize = 4096;
/// Each connection has this many beyond its share, so that one with few streams can gain more.
const SPARE: usize = 16;
const CHANGE_EVERY: Micros = 10 * MILLISECOND;

pub struct Limit {
    told: usize,
    told_at: Time,
    pub highest: usize,
}

impl Limit {
    pub fn new() -> Limit {
        Limit { told: USUAL_LIMIT, told_at: Time::MIN, highest: USUAL_LIMIT }
    }

    /// The limit that the client should now be told, if it is worth telling.
    pub fn due(&self, now: Time, table: &Table, shortage: Option<Shortage>) -> Option<usize> {
        let (wanted, may_fall) = match shortage {
            // Streams that wait for their client are its own affair, but must not keep it from sending.
            Some(shortage) => {
                let transferring = table.len() - table.handled() - table.queued();
                let limit = transferring + shortage.share(table.handled(), table.queued()) + SPARE;
                (limit.min(self.highest.max(2 * table.handled())), shortage.is_crowded())
            }
            None => ((2 * table.handled()).next_power_of_two().max(USUAL_LIMIT), false),
        };
        let is_worth_telling = wanted.abs_diff(self.told) > if shortage.is_some() { self.told / 32 } else { 0 };
        (is_worth_telling && (may_fall || wanted > self.told) && now >= self.told_at + CHANGE_EVERY).then_some(wanted)
    }

    pub fn note_told(&mut self, now: Time, limit: usize) {
        *self = Limit { told: limit, told_at: now, highest: self.highest.max(limit) };
    }
}
