//! What a stamp says of whether its data may go.

use super::MOST_OVERCOUNTED;
use crate::sim_hooks::{Bug, planted};
use crate::stored::Stamp;
use crate::{Micros, SECOND};

/// A new stamp is ahead of its count by less than this.
const MOST_AHEAD: Micros = 5 * SECOND;

#[derive(Clone, Copy, PartialEq)]
pub enum Ageing {
    Young,
    Due,
    /// The data is from before its program gave it a lifetime, or its count has been set back, as a merge of shards may do.
    /// It needs a new stamp, and ages from that.
    Unknown,
}

impl Ageing {
    pub fn of(stamp: Option<Stamp>, lifetime: Micros, now: Micros) -> Ageing {
        let wait = if planted(Bug::ExpiresAtOnce) { 0 } else { lifetime.saturating_add(MOST_OVERCOUNTED) };
        match stamp.filter(|&stamp| stamp <= Stamp::at(now + MOST_AHEAD)) {
            None => Ageing::Unknown,
            Some(stamp) if stamp.age(now) >= wait => Ageing::Due,
            Some(_) => Ageing::Young,
        }
    }
}
