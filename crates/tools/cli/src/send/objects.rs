//! Reads lines of JSON, and finds their fields.
//!
//! A line is kept as it was written, as a gateway keeps a body. So no number is rounded, a name that is given twice is
//! seen, and a field that no parameter comes from need only follow JSON's grammar.

use std::borrow::Cow;
use std::ops::Range;

use anyhow::{Context, Result, anyhow, ensure};
use becalm_interpret::JsonText;

use super::columns::EACH;
use super::lines::{Line, Lines};
use super::table::is_named;

/// The name of each member, that name as it is written, and its value.
pub struct Object<'j>(Vec<(Cow<'j, str>, &'j str, JsonText<'j>)>);

/// The objects of an input: one for each line, or with `--each` one for each element of a line's array.
pub struct Objects {
    pub lines: Lines,
    each: Option<Each>,
}

/// A row's line, its text, and what is wrong with it if that is already known.
type JsonRow = (u64, Vec<u8>, Result<()>);

struct Each {
    field: String,
    /// The fields that each row has a copy of.
    kept: Vec<String>,
    line: u64,
    /// Those fields of the present line, and the place in that text of its array, which is empty there.
    around: (String, usize),
    elements: std::vec::IntoIter<String>,
}

impl<'j> Object<'j> {
    pub fn parse(bytes: &'j [u8]) -> Result<Object<'j>> {
        let json = JsonText::parse(bytes).map_err(|error| {
            anyhow!("it is not a JSON object: {}", error.0.replace(" at line 1 column ", " at column "))
        })?;
        Object::of(json).context("it is not a JSON object")
    }

    fn of(json: JsonText<'j>) -> Option<Object<'j>> {
        let member = |pair: &[JsonText<'j>]| {
            let written = pair[0].as_str();
            let name = match written.contains('\\') {
                true => Cow::Owned(serde_json::from_str(written).unwrap_or_else(|_| written.into())),
                false => Cow::Borrowed(&written[1..written.len() - 1]),
            };
            (name, written, pair[1])
        };
        Some(Object(json.parts('{')?.chunks(2).map(member).collect()))
    }

    pub fn members(&self) -> impl Iterator<Item = (&str, &'j str, JsonText<'j>)> {
        self.0.iter().map(|(name, written, value)| (&**name, *written, *value))
    }

    pub fn has(&self, name: &str) -> bool {
        self.members().any(|it| it.0 == name)
    }

    /// The field with this name, or else for `a.b` the field `b` of the field `a`.
    pub fn field(&self, column: &str) -> Result<Option<JsonText<'j>>> {
        match (self.member(column)?, column.split_once('.')) {
            (None, Some((first, rest))) => self.member(first)?.map_or(Ok(None), |json| field_of(json, rest)),
            (found, _) => Ok(found),
        }
    }

    /// As [`Object::field`], for a row of `--each`, in which `each` is the one element of that array.
    pub fn column(&self, column: &str, each: Option<&str>) -> Result<Option<JsonText<'j>>> {
        let (first, rest) = column.split_once('.').unzip();
        let Some(array) = each.filter(|_| first.unwrap_or(column) == EACH) else { return self.field(column) };
        for element in self.field(array)?.and_then(|it| it.parts('[')).unwrap_or_default() {
            if let Some(found) = rest.map_or(Ok(Some(element)), |rest| field_of(element, rest))? {
                return Ok(Some(found));
            }
        }
        Ok(None)
    }

    fn member(&self, name: &str) -> Result<Option<JsonText<'j>>> {
        let mut found = self.members().filter(|it| it.0 == name).map(|it| it.2);
        let first = found.next();
        ensure!(found.next().is_none(), "it has the field `{name}` twice");
        if first.is_none()
            && let Some((other, ..)) = self.members().find(|it| !name.starts_with('_') && is_named(it.0, name))
        {
            anyhow::bail!("it has no field `{name}`, but has `{other}`. Rename that, or give --map");
        }
        Ok(first)
    }

    /// The text of an object with only these fields.
    fn keeping(&self, columns: &[&str]) -> String {
        let kept = self.members().filter_map(|(name, written, value)| {
            let inner = Vec::from_iter(columns.iter().filter_map(|it| it.strip_prefix(name)?.strip_prefix('.')));
            match columns.iter().any(|column| is_named(name, column)) {
                true => Some(format!("{written}:{}", value.as_str())),
                false if inner.is_empty() => None,
                false => Some(format!("{written}:{}", Object::of(value)?.keeping(&inner))),
            }
        });
        format!("{{{}}}", Vec::from_iter(kept).join(","))
    }
}

fn field_of<'j>(json: JsonText<'j>, column: &str) -> Result<Option<JsonText<'j>>> {
    Object::of(json).map_or(Ok(None), |object| object.field(column))
}

impl Objects {
    /// `columns` are the fields that the rows of `--each` need.
    pub fn new<'c>(lines: Lines, each: Option<&'c str>, columns: impl Iterator<Item = &'c str>) -> Objects {
        let each = each.map(|field| Each {
            field: field.into(),
            kept: columns.chain([field]).map(String::from).collect(),
            line: 0,
            around: Default::default(),
            elements: Vec::new().into_iter(),
        });
        Objects { lines, each }
    }

    pub fn next(&mut self) -> Result<Option<JsonRow>> {
        loop {
            if let Some(Each { line, around: (text, at), elements, .. }) = &mut self.each
                && let Some(element) = elements.next()
            {
                return Ok(Some((*line, [&text[..*at], &element, &text[*at..]].concat().into(), Ok(()))));
            }
            self.lines.skip_blanks(b"")?;
            let Some(Line { number, bytes, is_cut, .. }) = self.lines.take()? else { return Ok(None) };
            match &mut self.each {
                _ if is_cut => return Ok(Some((number, b"{}".into(), Err(anyhow!("it is over 32 MiB long"))))),
                None => return Ok(Some((number, bytes, Ok(())))),
                Some(each) => match each.begin(number, &bytes) {
                    Ok(()) => {}
                    error => return Ok(Some((number, bytes, error))),
                },
            }
        }
    }

    /// Whether some line has this field, among those in so many of the first bytes. It is true if none is an object.
    pub fn has_early(&mut self, column: &str, most_bytes: usize) -> Result<bool> {
        let (each, mut bytes, mut is_empty) = (self.each.as_ref().map(|it| &*it.field), 0, true);
        for index in 0.. {
            let Some(line) = self.lines.peek(index)?.filter(|_| bytes < most_bytes) else { break };
            bytes += size_of::<Line>() + line.bytes.len();
            let Ok(object) = Object::parse(&line.bytes) else { continue };
            if !matches!(object.column(column, each), Ok(None)) {
                return Ok(true);
            }
            // A null, or an array with no elements, does not show what fields it might have had.
            is_empty &= column.match_indices('.').any(|(end, _)| match object.column(&column[..end], each) {
                Ok(Some(outer)) => outer.as_str() == "null",
                _ => each.is_some() && &column[..end] == EACH,
            });
        }
        Ok(is_empty)
    }
}

impl Each {
    fn begin(&mut self, line: u64, bytes: &[u8]) -> Result<()> {
        let (array, elements) = self.array_in(bytes)?;
        let elements = Vec::from_iter(elements.iter().map(|it| it.as_str().to_owned()));
        let emptied = [&bytes[..array.start], b"[]", &bytes[array.end..]].concat();
        let kept = Object::parse(&emptied)?.keeping(&Vec::from_iter(self.kept.iter().map(String::as_str)));
        let at = self.array_in(kept.as_bytes())?.0.start + 1;
        (self.line, self.around, self.elements) = (line, (kept, at), elements.into_iter());
        Ok(())
    }

    /// Where the array is in the text of an object, and its elements.
    fn array_in<'j>(&self, bytes: &'j [u8]) -> Result<(Range<usize>, Vec<JsonText<'j>>)> {
        let array = Object::parse(bytes)?.field(&self.field)?.and_then(|it| Some((it.as_str(), it.parts('[')?)));
        let (text, elements) = array.with_context(|| format!("it has no array `{}`", self.field))?;
        let start = text.as_ptr().addr() - bytes.as_ptr().addr();
        Ok((start..start + text.len(), elements))
    }
}
