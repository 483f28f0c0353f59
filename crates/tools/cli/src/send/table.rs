//! Reads CSV as spreadsheets save it, one record at a time.
//!
//! The `csv` crate takes all that follows a stray quote as one cell, and cannot go back. Here that quote costs only its
//! own line, and the memory for a record is bounded.

use std::io;

use anyhow::{Result, bail};

use super::lines::Lines;
use crate::reconcile::damage::is_a_total;

/// A file of one column fits all of these, and is read by the last.
const SEPARATORS: [u8; 4] = *b"|\t;,";
/// A title and notes may come before the names of the columns.
const MOST_LINES_OF_TITLE: usize = 20;
/// A quote that is open for longer than this, or than a request's body may be, is stray.
const MOST_LINES_OF_A_RECORD: usize = 2000;
const MOST_BYTES_OF_A_RECORD: usize = 1 << 20;

#[derive(Default)]
pub struct Cell {
    pub bytes: Vec<u8>,
    pub is_quoted: bool,
}

pub struct Record {
    pub line: u64,
    pub cells: Vec<Cell>,
    /// Why its cells cannot be trusted.
    pub problem: Option<String>,
    /// Whether that may have moved values to other columns, or hidden some.
    pub is_shifted: bool,
}

pub struct Table {
    lines: Lines,
    separator: u8,
    pub names: Vec<String>,
    /// Whether a row that is called "Total", or the like, may be one of sums.
    pub has_numbers: bool,
    /// Whether the last named column is never empty, so that a shift would show beyond it.
    pub ends_with_a_value: bool,
}

/// Whether a heading is a column's name, whatever its capitals, and with spaces or hyphens for underscores.
pub fn is_named(heading: &str, name: &str) -> bool {
    fn letters(text: &str) -> impl Iterator<Item = char> {
        text.trim().chars().flat_map(char::to_lowercase).map(|it| if matches!(it, ' ' | '-') { '_' } else { it })
    }
    letters(heading).eq(letters(name))
}

impl Table {
    /// Finds the first record that names every `required` column, and at least one of `all`.
    pub fn open(mut lines: Lines, required: &[&str], all: &[&str]) -> Result<Table> {
        let count = |names: &[String], wanted: &[&str]| {
            wanted.iter().filter(|wanted| names.iter().any(|name| is_named(name, wanted))).count()
        };
        let mut nearest = None::<(usize, u64, Vec<String>)>;
        for _ in 0..MOST_LINES_OF_TITLE {
            let Some(line) = lines.skip_blanks(b"")?.map(|it| it.number) else { break };
            let mut readings = Vec::new();
            for separator in SEPARATORS {
                let (cells, length) = split(&mut lines, separator)?.unwrap_or_default();
                readings.push((Vec::from_iter(cells.iter().map(Cell::text)), length, separator));
            }
            let best = readings.into_iter().max_by_key(|(names, ..)| (count(names, all), names.len()));
            let (names, length, separator) = best.expect("there are separators");
            let found = count(&names, all);
            if found > 0 && count(&names, required) == required.len() {
                (0..length).try_for_each(|_| lines.take().map(drop))?;
                if let Some((_, first, _)) = nearest {
                    eprintln!(
                        "note: line {line} names the columns, so the lines from {first} up to it are passed over"
                    );
                }
                return Ok(Table { lines, separator, names, has_numbers: false, ends_with_a_value: false });
            }
            if nearest.as_ref().is_none_or(|it| found > it.0) {
                nearest = Some((found, line, names));
            }
            lines.take()?;
        }
        let Some((_, line, mut names)) = nearest else { bail!("the input is empty") };
        if names.iter().any(|name| name.contains(['\0', char::REPLACEMENT_CHARACTER])) {
            bail!("line {line} is not UTF-8 text: save the file as CSV in UTF-8, or give --encoding");
        }
        let lacking = required.iter().chain(all).find(|wanted| count(&names, &[wanted]) == 0).unwrap_or(&"");
        names.truncate(50);
        bail!(
            "there is no column `{lacking}`. The first line must name the columns, and line {line} has {names:?}. \
             Give --map PARAMETER=COLUMN, or --value PARAMETER=VALUE for all rows"
        )
    }

    pub fn next(&mut self) -> io::Result<Option<Record>> {
        let fillers = [self.separator, b'"'];
        let Some(first) = self.lines.skip_blanks(&fillers)? else { return Ok(None) };
        let (line, is_cut) = (first.number, first.is_cut);
        let Some((mut cells, length)) = split(&mut self.lines, self.separator)?.filter(|_| !is_cut) else {
            let bytes = self.lines.take()?.expect("it was seen").bytes;
            let cell = |bytes: &[u8]| Cell { bytes: bytes.into(), is_quoted: false };
            let problem = match is_cut {
                true => "it is over 32 MiB long",
                false => "a quote opens a cell, and is not closed at its end. Write a quote twice, within quotes",
            };
            let cells = bytes.split(|&it| it == self.separator).take(self.names.len()).map(cell).collect();
            return Ok(Some(Record { line, cells, problem: Some(problem.into()), is_shifted: true }));
        };
        if self.is_spaced() {
            let spaced = cells.iter_mut().skip(1).filter(|cell| !cell.is_quoted);
            spaced.for_each(|cell| cell.bytes = cell.bytes.trim_ascii_start().into());
        }
        let mut like_rows = 0;
        for _ in 0..length {
            let bytes = self.lines.take()?.expect("it was seen").bytes;
            like_rows += usize::from(length > 1 && self.looks_like_a_row(&bytes));
        }
        let label = cells.iter().map(|it| it.bytes.trim_ascii()).find(|it| !it.is_empty()).unwrap_or_default();
        let misfit = self.misfit(&cells);
        let is_shifted = like_rows > 1 || misfit.is_some();
        let problem = if like_rows > 1 {
            Some(format!("a pair of quotes makes it one row with all up to line {}", line + length as u64 - 1))
        } else if self.has_numbers && is_a_total(&String::from_utf8_lossy(label)) {
            Some("it seems to be a row of totals".into())
        } else if self.is_a_header(&cells) {
            Some("it names the columns again".into())
        } else {
            misfit
        };
        Ok(Some(Record { line, cells, problem, is_shifted }))
    }

    /// The number of columns, less any at the end that have no name.
    pub fn width(&self) -> usize {
        self.names.iter().rposition(|name| !name.trim().is_empty()).map_or(0, |last| last + 1)
    }

    /// If the names have a space after each separator, so may the values.
    fn is_spaced(&self) -> bool {
        self.names.len() > 1 && self.names[1..].iter().all(|name| name.starts_with(' '))
    }

    /// Whether a line would be a row if some of its quotes, or all, belonged to its values.
    fn looks_like_a_row(&self, line: &[u8]) -> bool {
        let pieces = Vec::from_iter(line.split(|&it| it == self.separator));
        [without_rests_of_quoted_cells(&pieces), pieces].iter().any(|cells| {
            // An address or a note has a space after each of its commas.
            let is_prose = !self.is_spaced() && cells.len() > 1 && cells[1..].iter().all(|it| it.starts_with(b" "));
            let padding = cells.get(self.width()..);
            let is_padded = padding.is_some_and(|rest| rest.iter().all(|it| it.trim_ascii().is_empty()));
            !is_prose && (is_padded || cells.len() == self.names.len())
        })
    }

    fn is_a_header(&self, cells: &[Cell]) -> bool {
        let has =
            |name: &String| cells.iter().any(|it| it.bytes.trim_ascii().eq_ignore_ascii_case(name.trim().as_bytes()));
        self.names[..self.width()].iter().all(has)
    }

    /// Says why a row's values may have moved to other columns.
    fn misfit(&self, cells: &[Cell]) -> Option<String> {
        let width = self.width();
        let is_padded = cells.get(width..).is_some_and(|rest| rest.iter().all(|it| it.bytes.trim_ascii().is_empty()));
        let fits = is_padded && (cells.len() <= self.names.len() || self.ends_with_a_value);
        (!fits).then(|| {
            let advice = format!("Put quotes around a value that has {:?} in it", char::from(self.separator));
            format!("it has {} cells, and not {width}. {advice}, and leave out no cell", cells.len())
        })
    }
}

impl Cell {
    pub fn text(&self) -> String {
        String::from_utf8_lossy(&self.bytes).into()
    }
}

/// Of the pieces between a line's separators, leaves out those that continue a cell such as `"Li, Jo"`.
fn without_rests_of_quoted_cells<'a>(pieces: &[&'a [u8]]) -> Vec<&'a [u8]> {
    let (mut kept, mut opened_at) = (Vec::new(), None);
    for &piece in pieces {
        kept.push(piece);
        match piece.trim_ascii() {
            [b'"', .., b'"'] => opened_at = None,
            [b'"', ..] => opened_at = Some(kept.len()),
            [.., b'"'] => kept.truncate(opened_at.take().unwrap_or(kept.len())),
            _ => {}
        }
    }
    kept
}

/// The cells of the next record and the number of its lines, none of which is taken. `None` if it has a stray quote.
fn split(lines: &mut Lines, separator: u8) -> io::Result<Option<(Vec<Cell>, usize)>> {
    let (mut cells, mut cell, mut is_open, mut size) = (Vec::new(), Cell::default(), false, 0);
    for index in 0..MOST_LINES_OF_A_RECORD {
        let Some(line) = lines.peek(index)?.filter(|_| size < MOST_BYTES_OF_A_RECORD) else { break };
        size += line.bytes.len();
        if is_open {
            cell.bytes.extend(line.before.concat());
        }
        let mut bytes = line.bytes.iter().copied().peekable();
        while let Some(byte) = bytes.next() {
            match byte {
                b'"' if is_open && bytes.next_if_eq(&b'"').is_none() => is_open = false,
                _ if is_open => cell.bytes.push(byte),
                _ if byte == separator && cells.len() < MOST_BYTES_OF_A_RECORD / 16 => {
                    cells.push(std::mem::take(&mut cell))
                }
                b' ' if cell.is_quoted => {}
                _ if cell.is_quoted => return Ok(None),
                b'"' if cell.bytes.iter().all(|&it| it == b' ') => {
                    (cell, is_open) = (Cell { bytes: Vec::new(), is_quoted: true }, true);
                }
                _ => cell.bytes.push(byte),
            }
        }
        if !is_open {
            cells.push(cell);
            return Ok(Some((cells, index + 1)));
        }
    }
    Ok(None)
}
