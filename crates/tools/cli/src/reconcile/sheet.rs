//! Reads the values that an operator has listed in a CSV file, by the types that the program gives them.
//!
//! A row that is skipped or misread lets a payment or a sale happen again. So a file that can be read in two ways is refused.

use super::records::{self, Record};
use crate::terminal::printable;
use anyhow::{Context, Result, anyhow, bail, ensure};
use becalm_interpret::Value;
use becalm_ir::{Program, Type};
use std::path::Path;

pub struct Column {
    pub name: String,
    pub ty: Type,
    /// Whether the program can compute such values. Ranges bind only what clients send, so these may lie outside theirs.
    pub is_computed: bool,
}

impl Column {
    pub fn new(name: &str, ty: Type) -> Column {
        Column { name: name.into(), ty, is_computed: false }
    }

    pub fn computed(name: &str, ty: &Type) -> Column {
        Column { is_computed: true, ..Column::new(name, ty.clone()) }
    }
}

pub struct Row {
    /// The line on which the row begins, from 1.
    pub line: usize,
    /// A value for each of the columns that were asked for.
    pub values: Vec<Value>,
    /// The same, as they were written.
    pub cells: Vec<String>,
    /// The first cell that is not empty, in any column.
    pub label: String,
    /// The index of each value that is outside its range, with the reason.
    pub out_of_range: Vec<(usize, String)>,
}

/// Spreadsheets use semicolons or tabs in many countries. A file of one column fits all three, and is read by the last.
const SEPARATORS: [char; 3] = ['\t', ';', ','];

/// Refuses a file with no rows, which is what an export of the wrong period or account gives.
pub fn read(program: &Program, path: &Path, columns: &[Column]) -> Result<Vec<Row>> {
    let rows = read_even_if_empty(program, path, columns)?;
    ensure!(
        !rows.is_empty(),
        "nothing was changed, because {} has no line but the one that names its columns. If there is truly nothing to \
         list, give `becalm resume` the `--waive` that `becalm reconcile list` names",
        path.display()
    );
    Ok(rows)
}

/// A file that only names its columns has no rows. One that does not even do that is refused.
pub fn read_even_if_empty(program: &Program, path: &Path, columns: &[Column]) -> Result<Vec<Row>> {
    let text = becalm_cluster::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse(program, &text, columns).with_context(|| format!("nothing was changed, because of {}", path.display()))
}

fn parse(program: &Program, text: &str, columns: &[Column]) -> Result<Vec<Row>> {
    // Exports for Excel may name their separator in a first line.
    let text = text
        .strip_prefix("sep=")
        .and_then(|it| it.strip_prefix(SEPARATORS))
        .filter(|it| it.starts_with('\n'))
        .unwrap_or(text);
    let fit = |&separator: &char| {
        let header = records::split(text, separator).next()?.ok()?;
        Some((columns.iter().filter(|it| places_of(&header, &it.name).next().is_some()).count(), header.cells.len()))
    };
    let separator = SEPARATORS.into_iter().max_by_key(fit).expect("there are separators");
    // A separator that the file does not use hides a stray quote, which is then the likelier cause.
    if fit(&separator).is_some_and(|it| it == (0, 1)) {
        SEPARATORS.into_iter().try_for_each(|it| records::split(text, it).next().transpose().map(drop))?;
    }
    let mut records = records::split(text, separator);
    let header = records.next().context("it is empty")??;
    let place = |Column { name, .. }: &Column| match Vec::from_iter(places_of(&header, name))[..] {
        [at] => Ok(at),
        [_, _, ..] => bail!("line {} has two columns named `{name}`", header.line),
        [] => bail!(
            "it has no column `{name}`. Line {} must name the columns, with commas, semicolons or tabs between them, as \
             in `{}`. That line is {:?}",
            header.line,
            Vec::from_iter(columns.iter().map(|it| &*it.name)).join(","),
            header.cells.join(&separator.to_string())
        ),
    };
    let places = columns.iter().map(place).collect::<Result<_>>()?;
    let records = records.collect::<Result<Vec<_>>>()?;
    let is_ragged = records.iter().any(|it| it.cells.len() != header.cells.len());
    let sheet = Sheet { program, columns, separator, header, places, is_ragged };
    sheet.refuse_hidden_rows(&sheet.header)?;
    let rows = records.iter().map(|it| sheet.refuse_hidden_rows(it).and_then(|()| sheet.row(it)));
    let rows = rows.collect::<Result<Vec<_>>>()?;
    sheet.refuse_split_numbers(&records)?;
    Ok(rows)
}

fn places_of(record: &Record, name: &str) -> impl Iterator<Item = usize> {
    // Files that are joined keep their byte order marks.
    let heading = |at: usize| record.cells[at].trim_start_matches('\u{feff}').trim();
    (0..record.cells.len()).filter(move |&at| heading(at).eq_ignore_ascii_case(name.trim()))
}

/// How the rows of one file are laid out.
struct Sheet<'a> {
    program: &'a Program,
    columns: &'a [Column],
    separator: char,
    header: Record,
    /// The index of each of the `columns` among the cells of a row.
    places: Vec<usize>,
    /// Whether some row has more or fewer cells than the header.
    is_ragged: bool,
}

impl Sheet<'_> {
    fn row(&self, record: &Record) -> Result<Row> {
        let line = record.line;
        ensure!(
            !self.is_a_header(record),
            "line {line} names the columns again. Give each list a file of its own. If these are values, write them as \
             JSON strings"
        );
        self.check_width(record)?;
        let cells = Vec::from_iter(self.places.iter().map(|&at| record.cells.get(at).cloned().unwrap_or_default()));
        let (mut values, mut out_of_range) = (Vec::new(), Vec::new());
        for (column, cell) in self.columns.iter().zip(&cells) {
            let read = value(self.program, &column.ty, cell).or_else(|error| {
                match column.is_computed.then(|| value(self.program, &column.ty.erased(), cell)) {
                    Some(Ok(value)) => {
                        out_of_range.push((values.len(), format!("{error:#}")));
                        Ok(value)
                    }
                    _ => Err(error),
                }
            });
            values.push(read.with_context(|| format!("line {line} has {cell:?} for `{}`", column.name))?);
        }
        let label = record.cells.iter().find(|cell| !cell.trim().is_empty()).cloned().unwrap_or_default();
        Ok(Row { line, values, cells, label, out_of_range })
    }

    /// Whether the record names the columns, in any order. One name alone may be a value, unless it is all that a header has.
    fn is_a_header(&self, record: &Record) -> bool {
        let has = |name: &str| places_of(record, name).next().is_some();
        let names = || self.header.cells.iter().filter(|name| !name.trim().is_empty());
        self.columns.iter().all(|it| has(&it.name)) && names().filter(|it| has(it)).count() >= names().count().min(2)
    }

    /// Refuses a row whose values may have moved to other columns, because one of them has a separator.
    fn check_width(&self, Record { line, cells }: &Record) -> Result<()> {
        let named = self.header.cells.len();
        // A shift would push a last column that is never empty into the further cells.
        let is_required = |(column, &at): (&Column, &usize)| at + 1 == named && !matches!(column.ty, Type::Option(_));
        let is_padded = self.columns.iter().zip(&self.places).any(is_required)
            && cells.iter().skip(named).all(|cell| cell.trim().is_empty());
        ensure!(
            cells.len() <= named || is_padded,
            "line {line} has more cells than the first line names: {}, and not {named}. Put quotes around a value that \
             has the separator {:?}, and write a count without one",
            cells.len(),
            self.separator
        );
        // If rows may leave out their last cells, one that has shifted looks whole.
        let are_first = self.places.iter().all(|&at| at < self.places.len());
        ensure!(
            cells.len() >= named || are_first,
            "line {line} has fewer cells than the first line names: {}, and not {named}. Give it one for each column, \
             even if that is empty, and look for a stray quote",
            cells.len()
        );
        Ok(())
    }

    /// Refuses a record of which several lines would pass for rows. A quote at the start of one value, and another at the
    /// end of a later one, make one well-formed cell of all that lies between.
    fn refuse_hidden_rows(&self, record: &Record) -> Result<()> {
        if !record.cells.iter().any(|cell| cell.contains('\n')) {
            return Ok(());
        }
        // An address or a note has a space after each of its commas.
        let is_spaced = |it: &Record| it.cells.iter().skip(1).all(|cell| cell.starts_with(' '));
        let passes_for_a_row = |it: &&Record| {
            (self.is_ragged || it.cells.len() == self.header.cells.len())
                && (!is_spaced(it) || is_spaced(&self.header))
                && (self.is_a_header(it) || self.row(it).is_ok_and(|row| row.out_of_range.is_empty()))
        };
        let lines = record.line_by_line(self.separator);
        ensure!(
            lines.iter().filter(passes_for_a_row).count() < 2,
            "lines {} to {} look like several rows, but a pair of quotes makes them one. If a quote belongs to a value, \
             write it twice, and put quotes around the whole cell. If they are one row, write it on one line",
            record.line,
            record.line + lines.len() - 1
        );
        Ok(())
    }

    /// Refuses a number whose last three digits may be in the next column, if that is one to ignore. They are taken to be a
    /// number of their own only if that column has a name and nothing but numbers, and the whole would exceed the row's others.
    fn refuse_split_numbers(&self, records: &[Record]) -> Result<()> {
        let numbers = self.columns.iter().zip(&self.places).filter(|it| matches!(it.0.ty, Type::Int(_)));
        let is_digits = |cell: &str| cell.bytes().all(|byte| byte.is_ascii_digit());
        let number_at = |record: &Record, at: usize| record.cells.get(at)?.trim().parse::<f64>().ok();
        for (column, &at) in numbers.clone().filter(|it| self.separator == ',' && !self.places.contains(&(it.1 + 1))) {
            let is_named = self.header.cells.get(at + 1).is_some_and(|name| !name.trim().is_empty());
            let has_only_numbers = is_named && records.iter().all(|it| number_at(it, at + 1).is_some());
            for record in records {
                let [start, end, ..] = &record.cells[at..] else { continue };
                let whole = format!("{}{end}", start.trim_start());
                let is_in_range = || numbers.clone().any(|it| number_at(record, *it.1) >= whole.parse().ok());
                ensure!(
                    !(end.len() == 3 && whole.len() <= 6 && is_digits(&whole)) || has_only_numbers && !is_in_range(),
                    "line {} has `{start},{end}` at `{name}`, which may be one number or two. Write it without the \
                     comma, or make `{name}` the last column",
                    record.line,
                    name = column.name
                );
            }
        }
        Ok(())
    }
}

/// Reads a cell. A text is written as in a request's path, but with no escapes, or else as JSON. Other values are JSON.
pub fn value(program: &Program, ty: &Type, cell: &str) -> Result<Value> {
    let trimmed = cell.trim();
    let is_json = match ty {
        Type::Option(_) if trimmed.is_empty() => return Ok(Value::NONE),
        Type::Option(inner) => return Ok(Value::option(Some(value(program, inner, cell)?))),
        _ if trimmed.is_empty() => bail!("it is empty"),
        Type::Text(_) => trimmed.len() > 1 && trimmed.starts_with('"') && trimmed.ends_with('"'),
        Type::Enum(_) => trimmed.starts_with(['{', '"']),
        Type::Int(_) | Type::Bool => false,
        _ => true,
    };
    if is_json {
        let json = becalm_interpret::JsonText::parse(trimmed.as_bytes())
            .map_err(|error| anyhow!("it is not JSON: {error}"))?;
        return Ok(Value::from_json(json, ty, program)?);
    }
    ensure!(
        trimmed == cell || !matches!(ty, Type::Text(_)) || Value::from_text(cell, ty, program).is_err(),
        "the spaces around it may or may not belong to it. Remove them, or write it as a JSON string"
    );
    ensure!(
        !is_rounded(trimmed),
        "it seems that a spreadsheet has rounded a long number. Import its column as text, or write it as a JSON string"
    );
    Ok(Value::from_text(trimmed, ty, program)?)
}

/// Whether the cell has the form `1.23457E+15`.
pub fn is_rounded(cell: &str) -> bool {
    let is_number = |part: &str| !part.is_empty() && part.bytes().all(|byte| b"0123456789.,".contains(&byte));
    let parts = cell.split_once("E+").or(cell.split_once("e+"));
    parts.is_some_and(|(digits, exponent)| is_number(digits) && is_number(exponent))
}

/// How to print a cell that a client chose: as its value's `json`, if a spreadsheet or a terminal would take it for a command.
pub fn inert(cell: &str, json: &str) -> String {
    if cell.starts_with(['=', '+', '-', '@']) || printable(cell) != cell { printable(json) } else { cell.into() }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Vec<(usize, String, i64)>, String> {
        let columns = [("key", Type::Text(None)), ("unsold", Type::Int(Some((0, 1000))))];
        let columns = columns.map(|(name, ty)| Column::new(name, ty));
        let file = tempfile::NamedTempFile::new().unwrap();
        std::fs::write(&file, text).unwrap();
        let rows = super::read(&Program::default(), file.path(), &columns).map_err(|error| format!("{error:#}"))?;
        Ok(rows.iter().map(|row| (row.line, row.values[0].text().into(), row.values[1].int())).collect())
    }

    #[test]
    fn a_file_as_spreadsheets_save_it_gives_the_same_rows_as_a_clean_one() {
        let clean = read("key,unsold\ntea,3\n\"a,b\",0\n").unwrap();
        assert_eq!(clean, [(2, "tea".into(), 3), (3, "a,b".into(), 0)]);
        let saved = [
            "\u{feff}key,unsold\r\ntea,3\r\n\"a,b\",0\r\n\r\n,\r\n",
            "key;unsold\ntea;3\na,b;0\n",
            "key\tunsold\ntea\t3\na,b\t0\n",
            "key,unsold\rtea,3\r\"a,b\",0",
            "Unsold ,note,KEY\n 3,,tea\n0,x,\"a,b\",\n",
        ];
        saved.into_iter().for_each(|text| assert_eq!(read(text).unwrap(), clean, "{text:?}"));
        assert_eq!(read("sep=;\r\nkey;unsold\r\ntea;3\r\n").unwrap(), [(3, "tea".into(), 3)]);
    }

    #[test]
    fn a_file_that_could_be_misread_is_refused_with_its_cause() {
        let cases = [
            ("tea,3\n", "no column `key`"),
            ("key,unsold\n", "no line but"),
            ("key;unsold\ntea;1.000\n", "line 2 has \"1.000\""),
            ("key,unsold\n\n\ntea,1,000\n", "line 4 has more cells"),
            ("key,unsold\ntea,-1\n", "line 2 has \"-1\" for `unsold`"),
            ("key,unsold\ntea\n", "it is empty"),
            ("key,unsold\ntea ,1\n", "the spaces around it"),
            ("key,unsold\ntea,1\nkey,unsold\n", "line 3 names the columns again"),
        ];
        for (text, cause) in cases {
            assert!(read(text).as_ref().is_err_and(|error| error.contains(cause)), "{text:?}: {:?}", read(text));
        }
    }

    #[test]
    fn a_key_that_is_printed_is_no_command_and_is_read_back_as_it_was() {
        for key in ["tea", "=1+1", "@a", "\u{9b}2J", "\u{1b}[2J"] {
            let cell = inert(key, &serde_json::json!(key).to_string());
            assert!(cell == "tea" || cell.starts_with('"') && !cell.contains(char::is_control), "{cell:?}");
            assert_eq!(value(&Program::default(), &Type::Text(None), &cell).unwrap().text(), key);
        }
    }

    fn assert_refused(cases: &[(&str, &str)]) {
        for (text, cause) in cases {
            assert!(read(text).as_ref().is_err_and(|error| error.contains(cause)), "{text:?}: {:?}", read(text));
        }
    }

    #[test]
    fn a_stray_quote_hides_no_row() {
        assert_refused(&[
            ("key\tunsold\twho\ntea\t1\tAda\njam\t2\t\"Big Al\noil\t3\tCy\n", "line 3 has a quote"),
            ("key,unsold,who\ntea,1,\"Big Al", "line 2 has a quote"),
            ("key,unsold,\"who\ntea,1,Ada\n", "line 1 has a quote"),
            ("key,unsold\n\"te\"a,1\n", "line 2 has a quote"),
            ("key,unsold,a,b\ntea,1,\"x\ny\",\"Al\njam,2,,\"Cy\"\n", "line 3 has a quote"),
            ("key,unsold,who\ntea,1,\"Big Al\njam,2,pipe 12\"\n", "lines 2 to 3"),
            ("key,unsold,who,item,note\ntea,1,\"Big Al\njam,2,Cy,pipe 12\"\n", "lines 2 to 3"),
            ("who;key;unsold\n\"Big Al;tea;1\nAda;oil;5\npipe 12\";jam;2\n", "lines 2 to 4"),
            ("who,unsold,key\n\"Big Al, 1,tea\npipe 12\", 2,jam\n", "lines 2 to 3"),
            ("key,unsold,who\ntea,1,\"\njam,2,\"\n", "lines 2 to 3"),
        ]);
    }

    #[test]
    fn a_separator_in_a_value_shifts_no_column() {
        assert_refused(&[
            ("amount,key,unsold,refunded\n1,250,7,3,\n", "line 2 has more cells"),
            ("key,unsold,note\ntea,1,000,\n", "line 2 has more cells"),
            ("key,unsold,,\ntea,1,000,\n", "line 2"),
            ("amount,key,unsold,refunded\n1,250,7,3\n999,8,3\n", "line 3 has fewer cells"),
            ("a,b,key,unsold,c\n\"Al,12\",7,3,4\n", "line 2 has fewer cells"),
            ("key,unsold,note\njam,5\ntea,1,000\n", "line 3 has `1,000`"),
            ("key,unsold,note\ntea,1,000\njam,5,dented\n", "line 2 has `1,000`"),
        ]);
    }

    #[test]
    fn a_file_that_was_joined_or_rounded_is_refused() {
        assert_refused(&[
            ("key,unsold\n7,1\n\u{feff}Unsold,key\n1,8\n", "line 3 names the columns again"),
            ("key,unsold\n1.23457E+15,1\n", "a spreadsheet has rounded"),
        ]);
    }

    #[test]
    fn other_columns_may_have_separators_quotes_and_line_breaks() {
        let saved = [
            "\"Amount, EUR\";\"key\";\"unsold\"\r\n12,50;\"tea\";3\r\n",
            "Amount, EUR;key;unsold\n12,50;tea;3\n",
            "a;b,c\tkey\tunsold\n\ttea\t3\n",
            "key,unsold,address\ntea,3,\"12 Main St\nSpringfield, 7, USA\"\n",
            "address,key,unsold\n\"12 Main St\nSpringfield\",tea,3\n",
            "key,unsold,who,size\ntea,3,\"\"\"Big\"\" Al\",12\"\n",
            "key,unsold,price\ntea,3,499\n",
            "key,unsold,note\ntea,3\n",
        ];
        saved.into_iter().for_each(|text| assert_eq!(read(text), Ok(vec![(2, "tea".into(), 3)]), "{text:?}"));
        assert_eq!(read(";;\n\"Amount,\nEUR\";key;unsold\n1;tea;3\n"), Ok(vec![(4, "tea".into(), 3)]));
    }
}
