//! The envelopes that wait for one link, already packed into frames.

use std::collections::VecDeque;

use becalm_node::{MILLISECOND, Micros, Time};

use super::envelope::Envelope;

/// A frame is dropped when its first envelope has waited this long.
pub const LIFETIME: Micros = 500 * MILLISECOND;
/// A frame takes no envelope that would make it longer than this, and none once it is this old.
const FULL: usize = 64 << 10;
const OPEN_FOR: Micros = 50 * MILLISECOND;

#[derive(Default)]
pub struct Queue {
    frames: VecDeque<Frame>,
    bytes: usize,
}

pub struct Frame {
    began: Time,
    pub envelopes: u64,
    pub bytes: Vec<u8>,
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn push(&mut self, now: Time, envelope: &Envelope) {
        let has_capacity =
            |frame: &Frame| frame.bytes.len() + envelope.body.len() < FULL && now < frame.began + OPEN_FOR;
        if !self.frames.back().is_some_and(has_capacity) {
            self.frames.push_back(Frame { began: now, envelopes: 0, bytes: Vec::with_capacity(2048) });
        }
        let frame = self.frames.back_mut().expect("there is one now");
        let before = frame.bytes.len();
        envelope.put(&mut frame.bytes);
        frame.envelopes += 1;
        self.bytes += frame.bytes.len() - before;
    }

    pub fn pop(&mut self) -> Option<Frame> {
        self.frames.pop_front().inspect(|frame| self.bytes -= frame.bytes.len())
    }

    /// Drops what has waited too long, and returns how many envelopes that was.
    pub fn expire(&mut self, now: Time) -> u64 {
        let mut dropped = 0;
        while self.frames.front().is_some_and(|frame| now > frame.began + LIFETIME) {
            dropped += self.pop().map_or(0, |frame| frame.envelopes);
        }
        dropped
    }
}
