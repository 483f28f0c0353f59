//! Reads the values that an operator has listed in a CSV file, by the types that the program gives them.

use anyhow::{Context, Result, anyhow, bail, ensure};
use becalm_interpret::Value;
use becalm_ir::{Program, Type};
use std::path::Path;

pub struct Column {
    pub name: String,
    pub ty: Type,
}

pub struct Row {
    /// The line on which the row begins, from 1.
    pub line: usize,
    /// A value for each of the columns that were asked for.
    pub values: Vec<Value>,
    /// The same, as they were written.
    pub cells: Vec<String>,
}

pub fn read(program: &Program, path: &Path, columns: &[Column]) -> Result<Vec<Row>> {
    let text = becalm_cluster::read_text(path).with_context(|| format!("cannot read {}", path.display()))?;
    parse(program, &text, columns).with_context(|| format!("nothing was changed, because of {}", path.display()))
}

fn parse(program: &Program, text: &str, columns: &[Column]) -> Result<Vec<Row>> {
    // Spreadsheets use semicolons or tabs in many countries.
    let first_line = text.trim_start().lines().next().unwrap_or_default();
    let delimiter = first_line.bytes().find(|byte| b",;\t".contains(byte));
    let mut reader = csv::ReaderBuilder::new()
        .delimiter(delimiter.unwrap_or(b','))
        .has_headers(false)
        .flexible(true)
        .from_reader(text.as_bytes());
    let records = reader.records().collect::<Result<Vec<_>, _>>()?;
    let mut records = records.iter().filter(|record| record.iter().any(|cell| !cell.trim().is_empty()));
    let header = records.next().context("it is empty")?;
    let place = |Column { name, .. }: &Column| {
        let mut places = (0..header.len()).filter(|&at| header[at].trim().eq_ignore_ascii_case(name));
        match (places.next(), places.next()) {
            (Some(at), None) => Ok(at),
            (Some(_), Some(_)) => bail!("it has two columns named `{name}`"),
            (None, _) => bail!(
                "it has no column `{name}`. Its first line must name the columns, as in `{}`. \
                 That line is {:?}",
                Vec::from_iter(columns.iter().map(|it| &*it.name)).join(","),
                Vec::from_iter(header).join(",")
            ),
        }
    };
    let places = columns.iter().map(place).collect::<Result<Vec<_>>>()?;
    let row = |record: &csv::StringRecord| {
        // A record's position is that of the empty lines before it, if there are any.
        let position = record.position().expect("a record that was read has a position");
        let skipped = text.bytes().skip(position.byte() as usize).take_while(|&byte| byte == b'\n').count();
        let line = position.line() as usize + skipped;
        ensure!(
            record.iter().skip(header.len()).all(|cell| cell.trim().is_empty()),
            "line {line} has more cells than the first line names. Put quotes around a value that has a comma"
        );
        ensure!(record != header, "line {line} names the columns again. Delete it");
        let value = |(column, &at): (&Column, &usize)| {
            let cell = record.get(at).unwrap_or_default();
            value(program, &column.ty, cell).with_context(|| format!("line {line} has {cell:?} for `{}`", column.name))
        };
        let cells = places.iter().map(|&at| record.get(at).unwrap_or_default().into()).collect();
        Ok(Row { line, cells, values: columns.iter().zip(&places).map(value).collect::<Result<_>>()? })
    };
    let rows = records.map(row).collect::<Result<Vec<_>>>()?;
    ensure!(!rows.is_empty(), "it has no line but the one that names the columns");
    Ok(rows)
}

/// Reads a cell. A text is written as in a request's path, but with no escapes, or else as JSON. Other values are JSON.
fn value(program: &Program, ty: &Type, cell: &str) -> Result<Value> {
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
    Ok(Value::from_text(trimmed, ty, program)?)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn read(text: &str) -> Result<Vec<(usize, String, i64)>, String> {
        let columns = [("key", Type::Text(None)), ("unsold", Type::Int(Some((0, 1000))))];
        let columns = columns.map(|(name, ty)| Column { name: name.into(), ty });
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
    }

    #[test]
    fn a_file_that_could_be_misread_is_refused_with_its_cause() {
        let cases = [
            ("tea,3\n", "no column `key`"),
            ("key;unsold\ntea;1.000\n", "line 2 has \"1.000\""),
            ("key,unsold\n\n\ntea,1,000\n", "line 4 has more cells"),
            ("key,unsold\ntea,-1\n", "line 2 has \"-1\" for `unsold`"),
            ("key,unsold\ntea\n", "it is empty"),
            ("key,unsold\ntea ,1\n", "the spaces around it"),
            ("key,unsold\ntea,1\nkey,unsold\n", "line 3 names the columns again"),
            ("key,unsold\n", "no line but"),
        ];
        for (text, cause) in cases {
            assert!(read(text).as_ref().is_err_and(|error| error.contains(cause)), "{text:?}: {:?}", read(text));
        }
    }
}
