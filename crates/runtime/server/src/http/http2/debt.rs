//! What a connection costs beyond its requests.
//!
//! The limit on open streams does not bound a client's use of the server: it can reset each stream as soon as it has
//! opened it (rapid reset, CVE-2023-44487), or send pings and settings without end. Closing such a connection, as `h2`
//! does by default, would fail every client behind a balancer that is only passing on their hang-ups after a stall. So
//! the connection runs up a debt, and while that lasts it is served after everyone else.

use becalm_node::{Micros, SECOND, Time};

/// Each frame adds this much debt, and each second pays off a second.
const PER_FRAME: Micros = 500;
/// A request that is not cancelled pays for its head, its body and two window updates.
const FRAMES_PER_REQUEST: u64 = 4;
/// A connection may owe this much before it loses its place. It cannot owe more than twice as much, so that a balancer
/// is soon forgiven.
const GRACE: Micros = SECOND;
/// A SETTINGS frame can make `h2` visit every open stream, so it counts as this many frames.
const FRAMES_PER_SETTINGS: u64 = 256;

const PREFACE_LENGTH: usize = 24;
const HEADER_LENGTH: usize = 9;
const SETTINGS: u8 = 4;

pub struct Debt {
    paid_off_at: Time,
    /// The frames that have been counted since the last charge.
    frames: u64,
    /// The start of a frame's header, if the last read ended within one.
    header: Vec<u8>,
    /// The bytes that come before the next header.
    skip: usize,
}

impl Debt {
    pub fn new() -> Debt {
        Debt { paid_off_at: Time::MIN, frames: 0, header: Vec::with_capacity(HEADER_LENGTH), skip: PREFACE_LENGTH }
    }

    /// Counts the frames that begin in the next bytes from the client, which `h2` does not tell.
    pub fn count_frames(&mut self, mut bytes: &[u8]) {
        while let Some(rest) = bytes.get(self.skip..) {
            let Some((end, rest)) = rest.split_at_checked(HEADER_LENGTH - self.header.len()) else {
                self.header.extend_from_slice(rest);
                self.skip = 0;
                return;
            };
            self.header.extend_from_slice(end);
            self.skip = self.header[..3].iter().fold(0, |length, &byte| length << 8 | usize::from(byte));
            self.frames += if self.header[3] == SETTINGS { FRAMES_PER_SETTINGS } else { 1 };
            self.header.clear();
            bytes = rest;
        }
        self.skip -= bytes.len();
    }

    pub fn uncharged(&self) -> u64 {
        self.frames
    }

    /// Charges for the frames counted so far, which completed some `requests`, and `cancelled` some that were complete before.
    pub fn charge(&mut self, now: Time, requests: usize, cancelled: usize) {
        let frames = std::mem::take(&mut self.frames);
        let owed = self.paid_off_at.since(now) + (frames + FRAMES_PER_REQUEST * cancelled as u64) * PER_FRAME;
        self.paid_off_at = now + owed.saturating_sub(FRAMES_PER_REQUEST * requests as u64 * PER_FRAME).min(2 * GRACE);
    }

    pub fn is_overdrawn(&self, now: Time) -> bool {
        self.paid_off_at > now + GRACE
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn frames_are_counted_however_they_are_split() {
        let frame = |kind, length| [&[0, 0, length, kind, 0, 0, 0, 0, 0][..], &vec![SETTINGS; length.into()]].concat();
        let wire =
            [vec![SETTINGS; PREFACE_LENGTH], frame(SETTINGS, 0), frame(1, 20), frame(0, 0), frame(6, 8)].concat();
        for size in 1..=wire.len() {
            let mut debt = Debt::new();
            wire.chunks(size).for_each(|piece| debt.count_frames(piece));
            assert_eq!(debt.uncharged(), FRAMES_PER_SETTINGS + 3);
        }
    }

    #[test]
    fn only_what_no_request_pays_for_is_a_debt_and_it_is_soon_forgiven() {
        let (mut debt, now) = (Debt::new(), Time(SECOND));
        debt.frames = 400_000;
        debt.charge(now, 100_000, 0);
        assert!(!debt.is_overdrawn(now));
        debt.frames = 100_000;
        debt.charge(now, 0, 100_000);
        assert!(debt.is_overdrawn(now) && !debt.is_overdrawn(now + GRACE));
    }
}
