//! The `?` fields of a record. One that is `none` takes no bytes, so a record keeps its encoding when its type gains one.
//!
//! Each that is present follows the record's ordinary fields:
//!
//! ```text
//! FF   FF - height   FF - index   the field's encoding, escaped and ended like a text
//! ```
//!
//! No value begins with `FF` and then a byte above `7F`, so this is told from whatever follows the record, and sorts after
//! it. The *index* counts the `?` fields. The *height* counts the records that end where this one's ordinary fields do, itself
//! included, so that an inner record does not take its parent's field.
//!
//! A version that does not know a field skips it.

use crate::{Decoder, Value};

const MARK: u8 = 0xFF;

pub fn encode(field: &Option<impl Value>, height: u8, index: u8, out: &mut Vec<u8>) {
    let Some(value) = field else { return };
    let mut plain = Vec::new();
    value.encode(&mut plain);
    put(plain, height, index, out);
}

/// Appends a field whose value has the `plain` encoding.
pub fn put(plain: Vec<u8>, height: u8, index: u8, out: &mut Vec<u8>) {
    out.extend([MARK, !height, !index]);
    for byte in plain {
        if byte < 2 { out.extend([1, byte + 1]) } else { out.push(byte) }
    }
    out.push(0);
}

impl<'a> Decoder<'a> {
    /// Whether a `?` field of some record is next.
    #[inline]
    pub fn is_at_optional(&self) -> bool {
        matches!(self.rest, [MARK, 0x80..=0xFF, ..])
    }

    pub fn optional<T: Value>(&mut self, height: u8, index: u8) -> Option<T> {
        if self.is_from_json {
            return self.take();
        } else if !self.rest.starts_with(&[MARK, !height, !index]) {
            return None;
        }
        let mut escaped = self.escaped_field().iter();
        let unescape = || {
            escaped.next().map(|&byte| if byte == 1 { escaped.next().expect("an escape is whole") - 1 } else { byte })
        };
        let plain = Vec::from_iter(std::iter::from_fn(unescape));
        let mut inner = Decoder::new(&plain);
        let value = inner.take();
        self.has_skipped |= inner.has_skipped;
        Some(value)
    }

    /// Passes the fields that a later version has given to the record of this height.
    #[cold]
    pub fn skip_unknown(&mut self, height: u8) {
        while height > 0 && self.rest.starts_with(&[MARK, !height]) {
            self.escaped_field();
            self.has_skipped = true;
        }
    }

    fn escaped_field(&mut self) -> &'a [u8] {
        self.bytes(3);
        let length = self.rest.iter().position(|&byte| byte == 0).expect("an encoded value is complete");
        &self.bytes(length + 1)[..length]
    }
}
