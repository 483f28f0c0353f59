//! The parcels that wait for one link, already packed into frames.

use std::collections::VecDeque;

use becalm_node::{MILLISECOND, Time};

use super::parcel::Parcel;

/// A frame is dropped when its first parcel has waited this long.
const LIFETIME: Time = 500 * MILLISECOND;
/// A frame takes no parcel that would make it longer than this, and none once it is this old.
const FULL: usize = 64 << 10;
const OPEN_FOR: Time = 50 * MILLISECOND;

#[derive(Default)]
pub struct Queue {
    frames: VecDeque<Frame>,
    bytes: usize,
}

pub struct Frame {
    began: Time,
    pub parcels: u64,
    pub bytes: Vec<u8>,
}

impl Queue {
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn is_empty(&self) -> bool {
        self.frames.is_empty()
    }

    pub fn push(&mut self, now: Time, parcel: &Parcel) {
        let has_room = |frame: &Frame| frame.bytes.len() + parcel.body.len() < FULL && now < frame.began + OPEN_FOR;
        if !self.frames.back().is_some_and(has_room) {
            self.frames.push_back(Frame { began: now, parcels: 0, bytes: Vec::with_capacity(2048) });
        }
        let frame = self.frames.back_mut().expect("there is one now");
        let before = frame.bytes.len();
        parcel.put(&mut frame.bytes);
        frame.parcels += 1;
        self.bytes += frame.bytes.len() - before;
    }

    pub fn pop(&mut self) -> Option<Frame> {
        self.frames.pop_front().inspect(|frame| self.bytes -= frame.bytes.len())
    }

    /// Drops what has waited too long, and returns how many parcels that was.
    pub fn expire(&mut self, now: Time) -> u64 {
        let mut dropped = 0;
        while self.frames.front().is_some_and(|frame| now > frame.began + LIFETIME) {
            dropped += self.pop().map_or(0, |frame| frame.parcels);
        }
        dropped
    }
}
