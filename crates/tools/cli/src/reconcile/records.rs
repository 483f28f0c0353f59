//! Splits CSV into records, and refuses the quotes that RFC 4180 does not allow.
//!
//! The `csv` crate reports no error: it takes all that follows an open quote as one cell. So each cell that it gives is
//! compared with the text that it came from.

use anyhow::{Context, Result};

pub struct Record {
    /// The line on which the record begins, from 1.
    pub line: usize,
    pub cells: Vec<String>,
}

/// The records that are not blank, of a text whose lines end in line feeds. The first error ends what can be trusted.
pub fn split(text: &str, separator: char) -> impl Iterator<Item = Result<Record>> {
    let mut builder = csv::ReaderBuilder::new();
    let reader = builder.delimiter(separator as u8).has_headers(false).flexible(true).from_reader(text.as_bytes());
    // The crate skips a byte order mark.
    let (mut rest, mut line) = (text.strip_prefix('\u{feff}').unwrap_or(text), 1);
    let records = reader.into_records().map(move |cells| {
        let after_empty_lines = rest.trim_start_matches('\n');
        (line, rest) = (line + rest.len() - after_empty_lines.len(), after_empty_lines);
        let record = Record { line, cells: cells?.iter().map(String::from).collect() };
        for cell in &record.cells {
            let spelled = if rest.starts_with('"') { &format!("\"{}\"", cell.replace('"', "\"\"")) } else { cell };
            rest = rest.strip_prefix(spelled).with_context(|| {
                format!(
                    "line {line} has a quote that opens a cell, and is not closed at that cell's end. If it belongs to \
                     the value, write it twice, and put quotes around the whole cell"
                )
            })?;
            (line, rest) = (line + cell.matches('\n').count(), rest.strip_prefix(separator).unwrap_or(rest));
        }
        Ok(record)
    });
    records.filter(|record| !record.as_ref().is_ok_and(|it| it.cells.iter().all(|cell| cell.trim().is_empty())))
}

impl Record {
    /// The record that each of its lines would be, if the quotes around its line breaks were part of the values.
    pub fn line_by_line(&self, separator: char) -> Vec<Record> {
        let mut lines = vec![Vec::new()];
        for cell in &self.cells {
            let separators: &[char] = if cell.contains('\n') { &[separator] } else { &[] };
            let mut parts = cell.split('\n').map(|part| Vec::from_iter(part.split(separators).map(String::from)));
            lines.last_mut().expect("there is a first line").extend(parts.next().unwrap_or_default());
            lines.extend(parts);
        }
        (self.line..).zip(lines).map(|(line, cells)| Record { line, cells }).collect()
    }
}
