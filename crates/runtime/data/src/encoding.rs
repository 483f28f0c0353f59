//! The one binary form of a value.
//!
//! Among values of one type, equal values have equal bytes, no encoding is a prefix of another but for `?` fields, and the order of the
//! bytes is the order of the values. So the runtime can compare, sort and take maxima without knowing any type. The
//! bytes do not say their type: a reader must know it.
//!
//! | Type | Bytes |
//! | --- | --- |
//! | `Bool` | `00` or `01` |
//! | `Int` from 0 to 239 | the one byte `08 + n` |
//! | a greater `Int` | `F7 + k`, then `n` in `k` bytes, big-endian; `k` is the least that holds `n` |
//! | a negative `Int` | `08 - k`, then the low `k` bytes of its two's complement, big-endian; `k` is the least, from 1, that holds `-1 - n` |
//! | `Text` | its UTF-8, with `00` written as `01 01` and `01` as `01 02`; then `00` |
//! | `Option` | `00`, or `01` and the value |
//! | `List`, `Set` | `01` and the element, for each in order; then `00` |
//! | `Map` | `01`, the key and the value, for each in order; then `00` |
//! | record | its fields in order, with nothing between; then its [`?` fields](crate::optional) |
//! | enum | the variant's index as an `Int`, then its payload if it has one |
//!
//! A key is the encoding of its value. The identity of a `once`, and an event, are several values one after another.
//!
//! ```
//! # use becalm_data::{List, Text, Value};
//! assert_eq!(*300.to_bytes(), [0xF9, 0x01, 0x2C]);
//! assert_eq!(*(-1).to_bytes(), [0x07, 0xFF]);
//! assert_eq!(*List::from([Text::from("a")]).to_bytes(), [0x01, b'a', 0x00, 0x00]);
//! ```

use becalm_node::{Bytes, Cx};

use crate::budget::UNIT;
use crate::optional::{Nesting, Tags, is_tag};

/// A value of a Becalm program. Cloning one never copies a collection.
pub trait Value: Clone + Ord {
    /// Whether a map with such keys is a JSON object.
    const IS_TEXT: bool = false;

    /// Whether its one value takes no bytes.
    const IS_EMPTY: bool = false;

    /// The records that end where this value's ordinary fields do. See [`crate::optional`].
    fn nesting(&self) -> Nesting;

    fn write(&self, tags: Tags, out: &mut Vec<u8>);

    /// Gives `None` if the bytes are not of this type.
    fn decode(input: &mut Decoder) -> Option<Self>;

    fn write_json(&self, out: &mut Vec<u8>);

    /// What it counts for in the [budget](crate::budget). A collection remembers its size, so this is quick.
    fn size(&self) -> usize;

    /// Whether a record leaves this out of its JSON.
    fn is_absent(&self) -> bool {
        false
    }

    #[inline]
    fn encode(&self, out: &mut Vec<u8>) {
        self.write(Tags::OfValue, out);
    }

    fn to_bytes(&self) -> Bytes {
        Encoder::default().put(self).finish()
    }

    fn from_bytes(bytes: &[u8]) -> Self {
        Decoder::new(bytes).take()
    }
}

/// Writes values one after another.
pub struct Encoder {
    bytes: Vec<u8>,
    tags: Tags,
}

impl Default for Encoder {
    fn default() -> Encoder {
        Encoder { bytes: Vec::with_capacity(64), tags: Tags::OfValue }
    }
}

impl Encoder {
    pub fn of_identity() -> Encoder {
        Encoder { tags: Tags::OfIdentity, ..Encoder::default() }
    }

    pub fn put(mut self, value: &impl Value) -> Encoder {
        value.write(self.tags, &mut self.bytes);
        self
    }

    pub fn finish(self) -> Bytes {
        Bytes(self.bytes)
    }
}

/// Reads values one after another.
///
/// It is only given bytes that some version of this program wrote. Anything else is a broken invariant, and panics.
pub struct Decoder<'a> {
    pub(crate) rest: &'a [u8],
    /// Whether the bytes were transcoded from JSON, which spells a `?` field as any other `Option`.
    pub(crate) is_from_json: bool,
    /// Whether a field has been skipped, or had an old tag. Bytes that are sorted and distinct may then give values that are not.
    pub(crate) may_be_unsorted: bool,
    /// Whether this is inside an enum's payload.
    pub(crate) in_payload: bool,
    /// Whether the bytes may be of another type, so that a text must be checked.
    pub(crate) is_in_doubt: bool,
    /// How many bytes were left at the last field that had its record's tag, but another type. That field is never skipped.
    pub(crate) left_at_misfit: usize,
    /// Whether a record passes the fields that it does not declare. Otherwise it leaves them to the records around it.
    pub(crate) skips_unknown: bool,
}

impl<'a> Decoder<'a> {
    pub fn new(bytes: &'a [u8]) -> Decoder<'a> {
        Decoder {
            rest: bytes,
            is_from_json: false,
            may_be_unsorted: false,
            in_payload: false,
            is_in_doubt: false,
            left_at_misfit: 0,
            skips_unknown: true,
        }
    }

    pub(crate) fn of_transcoded(bytes: &'a [u8]) -> Decoder<'a> {
        Decoder { is_from_json: true, ..Decoder::new(bytes) }
    }

    #[inline]
    pub fn take<T: Value>(&mut self) -> T {
        T::decode(self).expect("an encoded value is whole, and of its type")
    }

    /// Decodes a value that a flow starts with. A few bytes can stand for a large value, so the runtime is told its
    /// size.
    #[inline]
    pub fn given<T: Value>(&mut self, cx: &Cx) -> T {
        let value: T = self.take();
        cx.starts_with(value.size());
        value
    }

    /// Like [`Decoder::given`], for the value that a workflow's gateway had for the setting at `index`.
    pub fn given_setting<T: Value>(&mut self, cx: &Cx, index: usize, is_same: fn(&T, &str) -> bool) -> T {
        let value = self.given(cx);
        if !is_same(&value, &cx.settings()[index]) {
            cx.began_with_other_settings();
        }
        value
    }

    #[inline]
    pub(crate) fn bytes(&mut self, count: usize) -> Option<&'a [u8]> {
        self.rest.split_off(..count)
    }

    #[inline]
    pub(crate) fn byte(&mut self) -> Option<u8> {
        self.rest.split_off_first().copied()
    }
}

impl Value for bool {
    fn nesting(&self) -> Nesting {
        Nesting::default()
    }

    #[inline]
    fn size(&self) -> usize {
        UNIT
    }

    #[inline]
    fn write(&self, _: Tags, out: &mut Vec<u8>) {
        out.push(u8::from(*self));
    }

    #[inline]
    fn decode(input: &mut Decoder) -> Option<bool> {
        input.byte().filter(|&byte| byte <= 1).map(|byte| byte == 1)
    }

    #[inline]
    fn write_json(&self, out: &mut Vec<u8>) {
        if *self { out.extend_from_slice(b"true") } else { out.extend_from_slice(b"false") }
    }
}

/// The first and last bytes that are a whole `Int`.
pub(crate) const ZERO: u8 = 0x08;
const LAST_SMALL: u8 = 0xF7;

impl Value for i64 {
    fn nesting(&self) -> Nesting {
        Nesting::default()
    }

    #[inline]
    fn size(&self) -> usize {
        UNIT
    }

    #[inline]
    fn write(&self, _: Tags, out: &mut Vec<u8>) {
        let n = *self;
        if (0..=i64::from(LAST_SMALL - ZERO)).contains(&n) {
            return out.push(ZERO + n as u8);
        }
        let magnitude = if n < 0 { !n } else { n };
        let width = (8 - magnitude.leading_zeros() as u8 / 8).max(1);
        out.push(if n < 0 { ZERO - width } else { LAST_SMALL + width });
        out.extend_from_slice(&n.to_be_bytes()[8 - usize::from(width)..]);
    }

    #[inline]
    fn decode(input: &mut Decoder) -> Option<i64> {
        let start = input.rest;
        let (sign, width) = match input.byte()? {
            first @ ZERO..=LAST_SMALL => return Some(i64::from(first - ZERO)),
            first @ ..ZERO => (-1, ZERO - first),
            _ if is_tag(start) => return None,
            first => (0, first - LAST_SMALL),
        };
        Some(input.bytes(width.into())?.iter().fold(sign, |n, &byte| n << 8 | i64::from(byte)))
    }

    #[inline]
    fn write_json(&self, out: &mut Vec<u8>) {
        match u8::try_from(*self) {
            Ok(digit @ 0..=9) => out.push(b'0' + digit),
            _ => out.extend_from_slice(itoa::Buffer::new().format(*self).as_bytes()),
        }
    }
}

impl<T: Value> Value for Option<T> {
    fn nesting(&self) -> Nesting {
        self.as_ref().map(T::nesting).unwrap_or_default()
    }

    fn size(&self) -> usize {
        UNIT + self.as_ref().map_or(0, T::size)
    }

    fn write(&self, tags: Tags, out: &mut Vec<u8>) {
        self.is_some().encode(out);
        if let Some(value) = self {
            value.write(tags, out);
        }
    }

    fn decode(input: &mut Decoder) -> Option<Option<T>> {
        if bool::decode(input)? { T::decode(input).map(Some) } else { Some(None) }
    }

    fn write_json(&self, out: &mut Vec<u8>) {
        match self {
            Some(value) => value.write_json(out),
            None => out.extend_from_slice(b"null"),
        }
    }

    fn is_absent(&self) -> bool {
        self.is_none()
    }
}

/// How emitted code holds a wide record.
impl<T: Value> Value for Box<T> {
    const IS_EMPTY: bool = T::IS_EMPTY;

    fn nesting(&self) -> Nesting {
        T::nesting(self)
    }

    fn size(&self) -> usize {
        T::size(self)
    }

    fn write(&self, tags: Tags, out: &mut Vec<u8>) {
        T::write(self, tags, out);
    }

    fn decode(input: &mut Decoder) -> Option<Box<T>> {
        T::decode(input).map(Box::new)
    }

    fn write_json(&self, out: &mut Vec<u8>) {
        T::write_json(self, out);
    }
}

/// An entry of a map.
impl<K: Value, V: Value> Value for (K, V) {
    fn nesting(&self) -> Nesting {
        Nesting::default()
    }

    fn size(&self) -> usize {
        self.0.size() + self.1.size()
    }

    fn write(&self, tags: Tags, out: &mut Vec<u8>) {
        self.0.write(tags, out);
        self.1.write(tags, out);
    }

    fn decode(input: &mut Decoder) -> Option<(K, V)> {
        Some((K::decode(input)?, V::decode(input)?))
    }

    fn write_json(&self, out: &mut Vec<u8>) {
        out.push(b'[');
        self.0.write_json(out);
        out.push(b',');
        self.1.write_json(out);
        out.push(b']');
    }
}
