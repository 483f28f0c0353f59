//! What a value from outside must look like: its type, with the ranges and text rules that Rust's types leave out.

use std::fmt;

use crate::Value;
use crate::text::encode_text;

#[derive(Debug)]
#[expect(clippy::large_enum_variant, reason = "shapes are constants, and are never moved")]
pub enum Shape {
    Bool,
    Int { min: i64, max: i64 },
    Text { min: usize, max: usize, alphabet: Option<Alphabet> },
    Option(&'static Shape),
    List(&'static Shape),
    Set(&'static Shape),
    Map(&'static Shape, &'static Shape),
    Record(Fields),
    Enum(&'static [(&'static str, Option<Shape>)]),
}

pub(crate) type Fields = &'static [(&'static str, Shape)];

/// Whether each byte is allowed.
#[derive(Debug)]
pub struct Alphabet([bool; 256]);

impl Alphabet {
    fn allows(&self, byte: u8) -> bool {
        self.0[usize::from(byte)]
    }
}

impl Shape {
    pub const INT: Shape = Shape::int(i64::MIN, i64::MAX);
    pub const TEXT: Shape = Shape::text(0, usize::MAX);
    pub const SECRET: Shape = Shape::text(1, usize::MAX);

    pub const fn int(min: i64, max: i64) -> Shape {
        Shape::Int { min, max }
    }

    pub const fn text(min: usize, max: usize) -> Shape {
        Shape::Text { min, max, alphabet: None }
    }

    /// Text made only of bytes in these inclusive ranges.
    pub const fn text_of(min: usize, max: usize, mut ranges: &[(u8, u8)]) -> Shape {
        let mut allowed = [false; 256];
        while let [(first, last), rest @ ..] = ranges {
            let mut byte = *first as usize;
            while byte <= *last as usize {
                allowed[byte] = true;
                byte += 1;
            }
            ranges = rest;
        }
        Shape::Text { min, max, alphabet: Some(Alphabet(allowed)) }
    }

    /// Checks that the value of a setting has this shape.
    pub fn check_word(&self, word: &str) -> Result<(), String> {
        self.admit_word(word, &mut Vec::new()).ok_or_else(|| format!("must be {self}"))
    }

    /// Appends the encoding of the value that this word stands for, if it fits. A text has no quotes here.
    #[inline]
    pub(crate) fn admit_word(&self, word: &str, out: &mut Vec<u8>) -> Option<()> {
        match self {
            Shape::Int { .. } => word.parse().ok().and_then(|n| self.admit_int(n, out)),
            Shape::Bool => word.parse().ok().map(|value: bool| value.encode(out)),
            _ => self.admit_str(word, out),
        }
    }

    /// Appends the encoding of the value that this number stands for, if it fits.
    pub(crate) fn admit_int(&self, n: i64, out: &mut Vec<u8>) -> Option<()> {
        matches!(self, Shape::Int { min, max } if (min..=max).contains(&&n)).then(|| n.encode(out))
    }

    /// Likewise for a string, which may be a text or the name of a variant.
    pub(crate) fn admit_str(&self, text: &str, out: &mut Vec<u8>) -> Option<()> {
        match self {
            Shape::Text { min, max, alphabet } => {
                let spelled =
                    |alphabet: &Alphabet| text.bytes().fold(true, |so_far, byte| so_far & alphabet.allows(byte));
                let fits = (*min..=*max).contains(&text.len()) && alphabet.as_ref().is_none_or(spelled);
                fits.then(|| encode_text(text.as_bytes(), out))
            }
            Shape::Enum(variants) => {
                let index = variants.iter().position(|(name, payload)| *name == text && payload.is_none())?;
                (index as i64).encode(out);
                Some(())
            }
            _ => None,
        }
    }
}

/// Completes "… must be".
impl fmt::Display for Shape {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        match self {
            Shape::Bool => write!(f, "true or false"),
            Shape::Int { min: i64::MIN, max: i64::MAX } => write!(f, "a whole number that fits in 64 bits"),
            Shape::Int { min, max } => write!(f, "a whole number from {min} to {max}"),
            Shape::Text { min: 0, max: usize::MAX, alphabet: None } => write!(f, "a string"),
            Shape::Text { min: 1, max: usize::MAX, alphabet: None } => write!(f, "a string that is not empty"),
            Shape::Text { min, max, alphabet: None } => write!(f, "a string of {min} to {max} bytes"),
            Shape::Text { min, max, alphabet: Some(alphabet) } => {
                write!(f, "a string of {min} to {max} characters from {alphabet}")
            }
            Shape::Option(inner) => inner.fmt(f),
            Shape::List(_) | Shape::Set(_) => write!(f, "an array"),
            Shape::Map(Shape::Text { .. }, _) | Shape::Record(_) => write!(f, "an object"),
            Shape::Map(..) => write!(f, "an array of [key, value] pairs"),
            Shape::Enum(variants) => {
                let spelled = variants.iter().map(|(name, payload)| match payload {
                    Some(_) => format!("{{\"{name}\": ...}}"),
                    None => format!("\"{name}\""),
                });
                write!(f, "one of {}", spelled.collect::<Vec<_>>().join(", "))
            }
        }
    }
}

impl fmt::Display for Alphabet {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let allowed: Vec<u8> = (0..=u8::MAX).filter(|&byte| self.allows(byte)).collect();
        let runs = allowed.chunk_by(|a, b| a + 1 == *b).map(|run| match run {
            [first, .., last] => format!("{}-{}", first.escape_ascii(), last.escape_ascii()),
            _ => run.escape_ascii().to_string(),
        });
        write!(f, "[{}]", runs.collect::<Vec<_>>().join(" "))
    }
}
