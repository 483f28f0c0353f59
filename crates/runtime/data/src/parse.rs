//! JSON on its way in, checked against a [`Shape`] and written straight to the binary encoding.
//!
//! No tree is built, and none of this is generic: emitted code only decodes the result. Since the encoding keeps
//! order, a set is made canonical by sorting bytes. Recursion follows the shape, so its depth is the program's and not
//! the sender's; `serde_json` skips unknown fields without recursing.

use std::cmp::Reverse;
use std::fmt;
use std::ops::Range;

use serde::de::{self, Deserialize, DeserializeSeed, Deserializer, IgnoredAny, MapAccess, SeqAccess, Visitor};
use serde_json::value::RawValue;
use smallvec::{SmallVec, smallvec};

use crate::budget::UNIT;
use crate::shape::Fields;
use crate::{Shape, Value};

/// The value that `json` stands for, if it has this shape, which must be the shape of `T`.
pub fn parse_json<T: Value>(shape: &Shape, json: &[u8]) -> Option<T> {
    let mut out = Vec::with_capacity(json.len().min(1024));
    transcode(shape, json, &mut out).ok()?;
    Some(crate::Decoder::of_transcoded(&out).take())
}

/// Appends the encoding, or says in a sentence what is wrong.
pub(crate) fn transcode(shape: &Shape, json: &[u8], out: &mut Vec<u8>) -> Result<(), String> {
    let json = str::from_utf8(json).map_err(|_| "The body is not UTF-8.")?;
    let mut parser = serde_json::Deserializer::from_str(json);
    let mut state = State { out, problem: None, path: String::new(), has_escapes: json.contains('\\') };
    Expect { shape, state: &mut state }.deserialize(&mut parser).and_then(|()| parser.end()).map_err(
        |error| match state.problem {
            Some(problem) if error.is_data() && state.path.is_empty() => format!("The body {problem}."),
            Some(problem) if error.is_data() => format!("`{}` {problem}.", state.path.trim_start_matches('.')),
            _ => format!("The body is not JSON: {error}."),
        },
    )
}

struct State<'a> {
    out: &'a mut Vec<u8>,
    /// Set by the innermost value that failed, to whose path the outer ones add as the error passes them.
    problem: Option<String>,
    path: String,
    has_escapes: bool,
}

impl State<'_> {
    fn fail<E: de::Error>(&mut self, part: &str, problem: &str) -> E {
        self.problem = Some(problem.to_owned());
        self.within(format_args!(".{part}"), misfit())
    }

    #[cold]
    fn within<E>(&mut self, part: fmt::Arguments, error: E) -> E {
        self.path.insert_str(0, &part.to_string());
        error
    }

    /// Replaces everything from `start` on with these pieces of it.
    fn rearrange(&mut self, start: usize, pieces: impl IntoIterator<Item = Range<usize>>) {
        let end = self.out.len();
        pieces.into_iter().for_each(|piece| self.out.extend_from_within(piece));
        self.out.drain(start..end);
    }

    /// Sorts the elements of a set or the entries of a map. Of those with one key, the last is kept.
    fn sort(&mut self, start: usize, mut entries: Vec<Entry>) {
        let key = |entry: &Entry| &self.out[entry.start..entry.key_end];
        entries.sort_unstable_by_key(|entry| Reverse((key(entry), entry.start)));
        entries.dedup_by_key(|entry| key(entry));
        self.rearrange(start, entries.iter().rev().map(|entry| entry.start..entry.end));
    }
}

/// Where an element or an entry is in the output.
struct Entry {
    start: usize,
    key_end: usize,
    end: usize,
}

/// The words are in [`State::problem`].
fn misfit<E: de::Error>() -> E {
    E::custom("")
}

/// The whole number that this JSON stands for. To JSON Schema `2.0` is one, and here it may have up to fifteen digits.
fn whole(json: &str) -> Option<i64> {
    json.parse().ok().or_else(|| {
        let (sign, json) = json.strip_prefix('-').map_or((1, json), |rest| (-1, rest));
        let (mantissa, exponent) = json.split_once(['e', 'E']).unwrap_or((json, "0"));
        let point = mantissa.find('.').unwrap_or(mantissa.len()) as i64;
        let mut digits = mantissa.chars().filter(|&it| it != '.').zip(1..).filter(|it| it.0 != '0');
        let add = |sum: i64, (digit, place): (char, i64)| {
            let power = exponent.parse::<i64>().ok()?.checked_add(point - place).filter(|it| (0..15).contains(it))?;
            Some(sum + sign * i64::from(digit.to_digit(10)?) * 10i64.pow(power as u32))
        };
        digits.try_fold(0, add)
    })
}

struct Expect<'s, 'a> {
    shape: &'s Shape,
    state: &'s mut State<'a>,
}

impl<'de> DeserializeSeed<'de> for Expect<'_, '_> {
    type Value = ();

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        let Expect { shape, state } = self;
        let result = match shape {
            Shape::Option(_) => parser.deserialize_option(Expect { shape, state }),
            Shape::Int { .. } => <&RawValue>::deserialize(parser)
                .and_then(|json| whole(json.get()).and_then(|n| shape.admit_int(n, state.out)).ok_or_else(misfit)),
            _ => parser.deserialize_any(Expect { shape, state }),
        };
        if result.is_err() {
            state.problem.get_or_insert_with(|| format!("must be {shape}"));
        }
        result
    }
}

impl<'de> Visitor<'de> for Expect<'_, '_> {
    type Value = ();

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}", self.shape)
    }

    fn visit_bool<E: de::Error>(self, value: bool) -> Result<(), E> {
        matches!(self.shape, Shape::Bool).then(|| value.encode(self.state.out)).ok_or_else(misfit)
    }

    fn visit_str<E: de::Error>(self, text: &str) -> Result<(), E> {
        self.shape.admit_str(text, self.state.out).ok_or_else(misfit)
    }

    fn visit_none<E: de::Error>(self) -> Result<(), E> {
        false.encode(self.state.out);
        Ok(())
    }

    fn visit_some<D: Deserializer<'de>>(self, parser: D) -> Result<(), D::Error> {
        let Shape::Option(shape) = self.shape else { return Err(misfit()) };
        true.encode(self.state.out);
        Expect { shape, state: self.state }.deserialize(parser)
    }

    fn visit_seq<A: SeqAccess<'de>>(self, array: A) -> Result<(), A::Error> {
        match self.shape {
            Shape::Map(Shape::Text { .. }, _) => Err(misfit()),
            Shape::List(_) | Shape::Set(_) | Shape::Map(..) => collection(self.shape, self.state, array),
            _ => Err(misfit()),
        }
    }

    fn visit_map<A: MapAccess<'de>>(self, object: A) -> Result<(), A::Error> {
        match self.shape {
            Shape::Record(fields) => record(fields, self.state, object),
            Shape::Map(key @ Shape::Text { .. }, value) => text_map(key, value, self.state, object),
            Shape::Enum(variants) => variant(variants, self.state, object),
            _ => Err(misfit()),
        }
    }
}

fn record<'de, A: MapAccess<'de>>(fields: Fields, state: &mut State, mut object: A) -> Result<(), A::Error> {
    let start = state.out.len();
    let mut found: SmallVec<[Option<Range<usize>>; 8]> = smallvec![None; fields.len()];
    while let Some(index) = object.next_key_seed(Name { names: fields, has_escapes: state.has_escapes })? {
        let Some(index) = index else {
            object.next_value::<IgnoredAny>()?;
            continue;
        };
        let ((name, shape), from) = (&fields[index], state.out.len());
        if found[index].is_some() {
            return Err(state.fail(name, "is given twice"));
        }
        object
            .next_value_seed(Expect { shape, state })
            .map_err(|error| state.within(format_args!(".{name}"), error))?;
        found[index] = Some(from..state.out.len());
    }
    for ((name, shape), found) in fields.iter().zip(&mut found).filter(|(_, found)| found.is_none()) {
        if !matches!(shape, Shape::Option(_)) {
            return Err(state.fail(name, &format!("is missing; it must be {shape}")));
        }
        *found = Some(state.out.len()..state.out.len() + 1);
        false.encode(state.out);
        // A field that is left out costs its sender no bytes, so the node would not otherwise know of this work.
        becalm_node::count_work(UNIT);
    }
    if !found.iter().flatten().is_sorted_by_key(|range| range.start) {
        state.rearrange(start, found.into_iter().flatten());
    }
    Ok(())
}

fn variant<'de, A: MapAccess<'de>>(
    variants: &'static [(&'static str, Option<Shape>)],
    state: &mut State,
    mut object: A,
) -> Result<(), A::Error> {
    let index =
        object.next_key_seed(Name { names: variants, has_escapes: state.has_escapes })?.flatten().ok_or_else(misfit)?;
    let (name, Some(shape)) = &variants[index] else { return Err(misfit()) };
    (index as i64).encode(state.out);
    object.next_value_seed(Expect { shape, state }).map_err(|error| state.within(format_args!(".{name}"), error))?;
    object.next_key::<IgnoredAny>()?.map_or(Ok(()), |_| Err(misfit()))
}

fn collection<'de, A: SeqAccess<'de>>(shape: &Shape, state: &mut State, mut array: A) -> Result<(), A::Error> {
    let (first, mut entries) = (state.out.len(), Vec::new());
    loop {
        let start = state.out.len();
        true.encode(state.out);
        let key_end = match shape {
            Shape::Map(key, value) => array.next_element_seed(Pair { key, value, state }),
            Shape::List(shape) | Shape::Set(shape) => {
                array.next_element_seed(Expect { shape, state }).map(|item| item.map(|()| state.out.len()))
            }
            _ => unreachable!("{shape} is no collection"),
        };
        match key_end.map_err(|error| state.within(format_args!("[{}]", entries.len()), error))? {
            Some(key_end) => entries.push(Entry { start, key_end, end: state.out.len() }),
            None => break state.out.truncate(start),
        }
    }
    if !matches!(shape, Shape::List(_)) {
        state.sort(first, entries);
    }
    false.encode(state.out);
    Ok(())
}

fn text_map<'de, A: MapAccess<'de>>(
    key: &Shape,
    value: &Shape,
    state: &mut State,
    mut object: A,
) -> Result<(), A::Error> {
    let (first, mut entries) = (state.out.len(), Vec::new());
    while let Some(name) = object.next_key::<String>()? {
        let start = state.out.len();
        true.encode(state.out);
        key.admit_str(&name, state.out).ok_or_else(|| state.fail(&name, &format!("must be named by {key}")))?;
        let key_end = state.out.len();
        let parsed = object.next_value_seed(Expect { shape: value, state });
        parsed.map_err(|error| state.within(format_args!(".{name}"), error))?;
        entries.push(Entry { start, key_end, end: state.out.len() });
    }
    state.sort(first, entries);
    false.encode(state.out);
    Ok(())
}

/// Finds a key of an object among these names.
struct Name<T: 'static> {
    names: &'static [(&'static str, T)],
    /// Whether the JSON has an escape anywhere.
    has_escapes: bool,
}

impl<'de, T> DeserializeSeed<'de> for Name<T> {
    type Value = Option<usize>;

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<Option<usize>, D::Error> {
        let position = |key: &str| self.names.iter().position(|(name, _)| *name == key);
        if !self.has_escapes {
            return <&str>::deserialize(parser).map(position);
        }
        // A key need only follow JSON's grammar. One with half of a surrogate pair is no text, and so is none of the names.
        let quoted = <&RawValue>::deserialize(parser)?.get();
        Ok(match quoted.contains('\\') {
            true => serde_json::from_str::<String>(quoted).ok().and_then(|key| position(&key)),
            false => position(&quoted[1..quoted.len() - 1]),
        })
    }
}

/// `[key, value]`. Gives the end of the key in the output.
struct Pair<'s, 'a> {
    key: &'s Shape,
    value: &'s Shape,
    state: &'s mut State<'a>,
}

impl<'de> DeserializeSeed<'de> for Pair<'_, '_> {
    type Value = usize;

    fn deserialize<D: Deserializer<'de>>(self, parser: D) -> Result<usize, D::Error> {
        let Pair { key, value, state } = self;
        let result = parser.deserialize_seq(Pair { key, value, state });
        if result.is_err() {
            state.problem.get_or_insert_with(|| "must be a [key, value] pair".to_owned());
        }
        result
    }
}

impl<'de> Visitor<'de> for Pair<'_, '_> {
    type Value = usize;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a pair")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut array: A) -> Result<usize, A::Error> {
        array.next_element_seed(Expect { shape: self.key, state: self.state })?.ok_or_else(misfit)?;
        let key_end = self.state.out.len();
        array.next_element_seed(Expect { shape: self.value, state: self.state })?.ok_or_else(misfit)?;
        array.next_element::<IgnoredAny>()?.map_or(Ok(key_end), |_| Err(misfit()))
    }
}
