//! Text that is cheap to make and to clone.

use std::cmp::Ordering;
use std::fmt;
use std::rc::Rc;

use crate::json::{is_plain, write_string};
use crate::optional::{Nesting, Tags};
use crate::scan::{below, find};
use crate::{Decoder, Fault, Value, budget};

/// Room for a UUID with a prefix, in 48 bytes all told.
const INLINE: usize = 46;

/// UTF-8, checked where it comes in from outside and handled as bytes from then on.
#[derive(Clone)]
pub struct Text(Storage);

#[derive(Clone)]
enum Storage {
    /// Padded with zeros.
    Inline {
        length: u8,
        bytes: [u8; INLINE],
    },
    Shared(Rc<[u8]>),
}

impl Text {
    #[inline]
    fn of(utf8: &[u8]) -> Text {
        if utf8.len() > INLINE {
            return Text(Storage::Shared(utf8.into()));
        }
        let mut bytes = [0; INLINE];
        bytes[..utf8.len()].copy_from_slice(utf8);
        Text(Storage::Inline { length: utf8.len() as u8, bytes })
    }

    /// `"{a}/{b}"`.
    pub fn join(parts: &[&dyn Show]) -> Result<Text, Fault> {
        budget::spend(parts.iter().map(|part| budget::UNIT + part.text_length()).sum())?;
        let mut out = Vec::with_capacity(128);
        parts.iter().for_each(|part| part.show(&mut out));
        Ok(Text::of(&out))
    }

    #[inline]
    pub fn as_bytes(&self) -> &[u8] {
        match &self.0 {
            Storage::Inline { length, bytes } => &bytes[..usize::from(*length)],
            Storage::Shared(bytes) => bytes,
        }
    }

    pub fn count(&self) -> i64 {
        self.as_bytes().len() as i64
    }

    /// The first eight bytes, which decide most comparisons.
    #[inline]
    fn head(&self) -> Option<u64> {
        let padded: &[u8] = match &self.0 {
            Storage::Inline { bytes, .. } => bytes,
            Storage::Shared(bytes) => bytes,
        };
        padded.first_chunk().map(|head| u64::from_be_bytes(*head))
    }
}

impl Decoder<'_> {
    /// Takes bytes that are escaped and ended like a text.
    pub(crate) fn unescaped(&mut self) -> Option<Vec<u8>> {
        let mut plain = Vec::new();
        loop {
            match self.byte()? {
                END => return Some(plain),
                ESCAPE => plain.push(self.byte()?.checked_sub(1).filter(|&byte| byte <= ESCAPE)?),
                byte => plain.push(byte),
            }
        }
    }
}

const END: u8 = 0;
const ESCAPE: u8 = 1;

#[inline]
fn first_special(bytes: &[u8]) -> Option<usize> {
    find(bytes, |word| below(word, ESCAPE + 1))
}

/// The length of the text that these bytes begin with, unless its encoding has an escape.
#[inline]
pub(crate) fn plain_length(encoded: &[u8]) -> Option<usize> {
    first_special(encoded).filter(|&length| encoded[length] == END)
}

#[inline]
pub(crate) fn encode_text(utf8: &[u8], out: &mut Vec<u8>) {
    if first_special(utf8).is_none() {
        out.extend_from_slice(utf8);
    } else {
        for &byte in utf8 {
            if byte > ESCAPE { out.push(byte) } else { out.extend([ESCAPE, byte + 1]) }
        }
    }
    out.push(END);
}

impl Value for Text {
    const IS_TEXT: bool = true;

    fn nesting(&self) -> Nesting {
        Nesting::default()
    }

    #[inline]
    fn size(&self) -> usize {
        budget::UNIT + self.as_bytes().len()
    }

    #[inline]
    fn write(&self, _: Tags, out: &mut Vec<u8>) {
        encode_text(self.as_bytes(), out);
    }

    #[inline]
    fn decode(input: &mut Decoder) -> Option<Text> {
        let text = match plain_length(input.rest) {
            Some(length) => Text::of(&input.bytes(length + 1)?[..length]),
            None => Text::of(&input.unescaped()?),
        };
        (!input.is_in_doubt || str::from_utf8(text.as_bytes()).is_ok()).then_some(text)
    }

    #[inline]
    fn write_json(&self, out: &mut Vec<u8>) {
        match &self.0 {
            Storage::Inline { length, bytes } if is_plain(self.as_bytes()) => {
                // A copy of a fixed size is a few instructions, and one of any other is a call.
                let end = out.len() + 1 + usize::from(*length);
                out.push(b'"');
                out.extend_from_slice(bytes);
                out.truncate(end);
                out.push(b'"');
            }
            _ => write_string(self.as_bytes(), out),
        }
    }
}

impl From<&str> for Text {
    #[inline]
    fn from(text: &str) -> Text {
        Text::of(text.as_bytes())
    }
}

impl PartialEq for Text {
    #[inline]
    fn eq(&self, other: &Text) -> bool {
        self.as_bytes() == other.as_bytes()
    }
}

impl Eq for Text {}

impl PartialOrd for Text {
    #[inline]
    fn partial_cmp(&self, other: &Text) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl Ord for Text {
    #[inline]
    fn cmp(&self, other: &Text) -> Ordering {
        self.head().cmp(&other.head()).then_with(|| self.as_bytes().cmp(other.as_bytes()))
    }
}

impl fmt::Display for Text {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&String::from_utf8_lossy(self.as_bytes()))
    }
}

impl fmt::Debug for Text {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{:?}", String::from_utf8_lossy(self.as_bytes()))
    }
}

/// What can be put into a text or a form.
pub trait Show {
    /// Appends UTF-8.
    fn show(&self, out: &mut Vec<u8>);

    /// The value's length in bytes, if it is a text.
    fn text_length(&self) -> usize {
        0
    }
}

impl Show for Text {
    fn text_length(&self) -> usize {
        self.as_bytes().len()
    }

    fn show(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.as_bytes());
    }
}

impl Show for &str {
    fn text_length(&self) -> usize {
        self.len()
    }

    fn show(&self, out: &mut Vec<u8>) {
        out.extend_from_slice(self.as_bytes());
    }
}

impl Show for i64 {
    fn show(&self, out: &mut Vec<u8>) {
        self.write_json(out);
    }
}

impl Show for bool {
    fn show(&self, out: &mut Vec<u8>) {
        self.write_json(out);
    }
}
