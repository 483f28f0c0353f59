//! An encoded value.

use std::any::type_name;
use std::fmt;
use std::ops::{Deref, DerefMut};

use serde::{Deserialize, Serialize};

use crate::fatal::FatalOnPanic;

/// A value of the program, which the runtime moves and compares but never looks into.
#[derive(Clone, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Bytes(#[serde(with = "serde_bytes")] pub Vec<u8>);

impl Deref for Bytes {
    type Target = Vec<u8>;

    fn deref(&self) -> &Vec<u8> {
        &self.0
    }
}

impl DerefMut for Bytes {
    fn deref_mut(&mut self) -> &mut Vec<u8> {
        &mut self.0
    }
}

impl From<Vec<u8>> for Bytes {
    fn from(bytes: Vec<u8>) -> Bytes {
        Bytes(bytes)
    }
}

impl From<&[u8]> for Bytes {
    fn from(bytes: &[u8]) -> Bytes {
        Bytes(bytes.to_vec())
    }
}

impl fmt::Debug for Bytes {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "\"{}\"", self.0.escape_ascii())
    }
}

pub(crate) fn put_varint(out: &mut Vec<u8>, mut n: u64) {
    while n >= 0x80 {
        out.push(n as u8 | 0x80);
        n >>= 7;
    }
    out.push(n as u8);
}

#[inline]
pub(crate) fn take_varint(input: &mut &[u8]) -> Option<u64> {
    let mut n = 0;
    for shift in (0..64).step_by(7) {
        let (&byte, rest) = input.split_first()?;
        *input = rest;
        n |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Some(n);
        }
    }
    None
}

/// Appends the encoding of `value`.
pub(crate) fn put(out: &mut Vec<u8>, value: &impl Serialize) {
    postcard::serialize_with_flavor(value, Appender(out)).expect("writing to memory cannot fail");
}

/// A buffer that grows for a long value gets this much more. A Raft entry is followed by a hard state in the log, and by a
/// header in a packet, and would otherwise be copied again to make room for those.
const ROOM_AFTER: usize = 512;

struct Appender<'a>(&'a mut Vec<u8>);

impl postcard::ser_flavors::Flavor for Appender<'_> {
    type Output = ();

    #[inline]
    fn try_push(&mut self, byte: u8) -> postcard::Result<()> {
        self.0.push(byte);
        Ok(())
    }

    #[inline]
    fn try_extend(&mut self, bytes: &[u8]) -> postcard::Result<()> {
        // Most of these are numbers of one byte, for which a call to `memcpy` would be most of the cost.
        match *bytes {
            [byte] => self.0.push(byte),
            _ => {
                if self.0.capacity() - self.0.len() < bytes.len() {
                    self.0.reserve(bytes.len() + ROOM_AFTER.min(bytes.len()));
                }
                self.0.extend_from_slice(bytes)
            }
        }
        Ok(())
    }

    fn finalize(self) -> postcard::Result<()> {
        Ok(())
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Vec<u8> {
    let mut out = Vec::with_capacity(128);
    put(&mut out, value);
    out
}

/// Decodes bytes that may be anything, such as a peer's. They must be one value, with nothing after it.
pub(crate) fn try_decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    postcard::take_from_bytes(bytes).ok().and_then(|(value, rest)| rest.is_empty().then_some(value))
}

/// Decodes what this cluster itself stored, under a checksum.
#[track_caller]
pub(crate) fn decode<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> T {
    let Some(value) = try_decode(bytes) else { undecodable(type_name::<T>()) };
    value
}

/// Decodes what the store has under a key. No bytes stand for no value.
#[track_caller]
pub(crate) fn decode_if_any<'a, T: Deserialize<'a>>(bytes: &'a [u8]) -> Option<T> {
    if bytes.is_empty() { None } else { Some(decode(bytes)) }
}

/// The values that this cluster itself stored one after another. To stop at one that is malformed would lose the rest.
pub(crate) fn decode_all<'a, T: Deserialize<'a>>(mut bytes: &'a [u8]) -> impl Iterator<Item = T> {
    std::iter::from_fn(move || {
        let taken = (!bytes.is_empty()).then(|| postcard::take_from_bytes(bytes))?;
        let (value, rest) = taken.unwrap_or_else(|_| undecodable(type_name::<T>()));
        bytes = rest;
        Some(value)
    })
}

/// Stops the node, because bytes that passed their checksum make no sense to it.
///
/// To skip them could lose a lock or an answer, and charge twice. Nor is this damage, for which a node sets its data aside
/// and copies a peer's: the fault is in some release, so every replica would do the same, and nothing would be left.
#[cold]
#[track_caller]
pub(crate) fn undecodable(what: &str) -> ! {
    let _fatal = FatalOnPanic;
    panic!(
        "stored data does not decode as {what}, although its checksum is right. Keep the data folder as it is, \
         and see `Data that does not decode` in the manual's page on upgrades"
    )
}
