//! Which of two values wins at one path of a lattice.
//!
//! Values sort as their bytes do, but for those that formats 20 and 21 stored with other tags. Only the program can read them, so it gives
//! the node a function from such a value to the bytes that it has today. Every comparison of stored or received values goes through that.

use crate::Fact;

/// Gives the present bytes of a fact's value, if they are not the ones that it has.
type PresentBytes = fn(Fact) -> Option<Vec<u8>>;

/// A total order of the values at each path of one state. Every version of a program has the same one.
#[derive(Clone, Copy, Debug, Default)]
pub struct ValueOrder {
    pub present_bytes: Option<PresentBytes>,
}

impl ValueOrder {
    /// The order of a state whose values have only ever had one encoding, and of values that have just been encoded.
    pub const OF_BYTES: ValueOrder = ValueOrder { present_bytes: None };

    /// Whether `value` takes the place of `other` at this path.
    #[inline]
    pub fn beats(self, path: &[u8], value: &[u8], other: &[u8]) -> bool {
        match self.present_bytes {
            Some(present_bytes) if value != other => {
                rank(present_bytes((path, value)), value) > rank(present_bytes((path, other)), other)
            }
            _ => value > other,
        }
    }
}

/// Of a value's two forms the earlier wins, so that a repeat of the merge that stored it changes nothing.
#[cold]
fn rank(present: Option<Vec<u8>>, stored: &[u8]) -> (Vec<u8>, Option<&[u8]>) {
    present.map_or_else(|| (stored.to_vec(), None), |present| (present, Some(stored)))
}
