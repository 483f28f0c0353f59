//! The `?` fields of a record. One that is `none` takes no bytes, so a record keeps its encoding when its type gains one.
//!
//! Each that is present follows the record's ordinary fields, as a *tag* and then its encoding, escaped and ended like a text.
//! Several records can end at one byte, each the last part of the next, so the tag says whose field it is:
//!
//! ```text
//! short:   FF   FF - height                      FF - index
//! long:    FF   FF - tallest   00   FF - depth   FF - index
//! high:    FF   FE   FF        FF   FF - depth   FF - index
//! ```
//!
//! The *index* counts the record's `?` fields. Of the records that end at that byte, the *depth* counts this one and all
//! that are in it, and the *height* counts the same but stops at the first enum. *Tallest* is the greatest height beyond
//! that enum. A record has the short tag unless one inside it has the same height.
//!
//! No value begins with `FF` and then a byte above `7F`, so a tag is told from whatever follows the record, and sorts after
//! it. Tags fall from the innermost record outwards, so the bytes sort as the values do.
//!
//! Formats 20 and 21 had only short tags, so an inner record took or skipped the outer one's field. `former_tags` says who sees a
//! skipped one now. A field that is not of the inner one's type is left to the outer record. An identity is never decoded, and a
//! repeat must have its bytes, so it keeps short tags.
//!
//! In a `Max`, a value must be able to beat an old one. So it has the high tag in place of the long one, which sorts
//! above all others, unless an inner record with a short tag has `?` fields. No edit can give it any there.
//!
//! A version that does not know a field skips it.

use crate::text::encode_text;
use crate::{Decoder, Value};

const TAG: u8 = 0xFF;
/// The third byte of a long tag. No short tag has it, since a record has fewer than 256 `?` fields.
const LONG: u8 = 0x00;

/// Which tags an encoding has.
#[derive(Clone, Copy, PartialEq)]
pub enum Tags {
    OfValue,
    OfMax,
    OfIdentity,
    /// `?` fields are left out, as if the version knew of none. Such bytes order pages, and are never stored.
    None,
}

/// The records that end where a value's ordinary fields do.
#[derive(Clone, Copy, Default)]
pub struct Nesting {
    depth: u8,
    height: u8,
    tallest: u8,
    /// Whether any of them has a short tag, and declares a `?` field.
    has_short_fields: bool,
}

impl Nesting {
    /// The nesting of a record whose last bytes are those of this value.
    pub fn in_record(self, has_optional_fields: bool) -> Nesting {
        let has_short_fields = self.has_short_fields || has_optional_fields && self.height >= self.tallest;
        Nesting { depth: self.depth + 1, height: self.height + 1, has_short_fields, ..self }
    }

    /// The nesting of a variant whose payload is this value.
    pub fn in_enum(self) -> Nesting {
        Nesting { height: 0, tallest: self.tallest.max(self.height), ..self }
    }

    fn short_tag(self) -> [u8; 2] {
        [TAG, !self.height]
    }

    fn long_tag(self) -> Option<[u8; 4]> {
        (self.height <= self.tallest).then_some([TAG, !self.tallest, LONG, !self.depth])
    }

    fn high_tag(self) -> [u8; 5] {
        [TAG, !1, !0, TAG, !self.depth]
    }

    /// Appends a field of this record, whose value has the `plain` encoding.
    pub fn put(self, index: u8, plain: &[u8], tags: Tags, out: &mut Vec<u8>) {
        match self.long_tag().filter(|_| tags != Tags::OfIdentity) {
            Some(_) if tags == Tags::OfMax && !self.has_short_fields => out.extend(self.high_tag()),
            Some(tag) => out.extend(tag),
            None => out.extend(self.short_tag()),
        }
        out.push(!index);
        encode_text(plain, out);
    }

    /// If `bytes` begin with a tag of this record, gives the field's index and the bytes after the tag.
    pub fn split_tag(self, bytes: &[u8]) -> Option<(u8, &[u8])> {
        let long = self.long_tag().and_then(|tag| bytes.strip_prefix(&tag).or(bytes.strip_prefix(&self.high_tag())));
        let (&index, rest) = long.or_else(|| bytes.strip_prefix(&self.short_tag()))?.split_first()?;
        (index != LONG && !is_tag(rest)).then_some((!index, rest))
    }
}

/// Whether a `?` field of some record begins here.
#[inline]
pub fn is_tag(bytes: &[u8]) -> bool {
    matches!(bytes, [TAG, 0x80..=0xFF, ..])
}

pub fn encode(field: &Option<impl Value>, record: &impl Value, index: u8, tags: Tags, out: &mut Vec<u8>) {
    let Some(value) = field.as_ref().filter(|_| tags != Tags::None) else { return };
    let mut plain = Vec::new();
    value.write(tags, &mut plain);
    record.nesting().put(index, &plain, tags, out);
}

impl Decoder<'_> {
    /// Decodes a variant's payload.
    #[inline]
    pub fn payload<T: Value>(&mut self) -> Option<T> {
        let outer = self.in_payload;
        self.in_payload = true;
        let payload = T::decode(self);
        self.in_payload = outer;
        payload
    }

    /// Decodes a record's `?` field with this index, which is `Some(None)` if it is absent.
    pub fn optional<T: Value>(&mut self, record: Nesting, index: u8) -> Option<Option<T>> {
        if self.is_from_json {
            return Value::decode(self);
        }
        let Some((_, escaped)) = record.split_tag(self.rest).filter(|tag| tag.0 == index) else { return Some(None) };
        let mut after = Decoder::new(escaped);
        let plain = after.unescaped()?;
        let is_in_doubt = self.in_payload || !self.skips_unknown;
        let mut inner = Decoder { rest: &plain, is_in_doubt, left_at_misfit: 0, ..*self };
        let Some(value) = T::decode(&mut inner).filter(|_| inner.rest.is_empty()) else {
            // In a payload, a field of another type is that of an outer record, with its short tag.
            self.left_at_misfit = self.rest.len();
            return is_in_doubt.then_some(None);
        };
        let has_old_tag = record.long_tag().is_some_and(|tag| !self.rest.starts_with(&tag));
        self.may_be_unsorted |= inner.may_be_unsorted || has_old_tag;
        self.rest = after.rest;
        Some(Some(value))
    }

    /// Passes the fields that a later version has given to this record.
    #[inline]
    pub fn skip_unknown(&mut self, record: &impl Value) -> Option<()> {
        if is_tag(self.rest) && self.skips_unknown { self.skip_fields(record.nesting()) } else { Some(()) }
    }

    #[cold]
    fn skip_fields(&mut self, record: Nesting) -> Option<()> {
        while self.rest.len() != self.left_at_misfit
            && let Some((_, escaped)) = record.split_tag(self.rest)
        {
            self.rest = escaped;
            self.unescaped()?;
            self.may_be_unsorted = true;
        }
        Some(())
    }
}
