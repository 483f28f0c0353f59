//! Turns each record of CSV, or each line of JSON, into a request or into the reason why it cannot be one.

use std::collections::BTreeSet;

use anyhow::{Context, Result, anyhow, ensure};
use becalm_interpret::{MAX_BODY_BYTES, Value};
use becalm_ir::{Program, Request, Segment, Type};
use hyper::body::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::Value as Json;

use super::backfill::{self, Backfill};
use super::columns::{self, EACH, Parameter, Source};
use super::forecast::Forecaster;
use super::lines::Lines;
use super::objects::{Object, Objects};
use super::order::Order;
use super::repeats::Repeats;
use super::table::{Cell, Record, Table, is_named};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
const NO_KEY: &str = " (later rows of its key may go in before it, since that key is not known)";
const LONGEST_TARGET: usize = 16 << 10;
/// Lines of JSON have no heading, so this much of them is searched for an optional field that `--map` names.
const SEARCHED_FOR_A_MAPPED_FIELD: usize = 32 << 20;
/// The lack of any other gets only a note, which is not worth a long wait for the input.
const SEARCHED_FOR_ANOTHER_FIELD: usize = 32 << 10;

pub struct Row {
    pub line: u64,
    /// The row as it was given, for the file of rejects. It is a JSON object, unless it is a line that should have been one.
    pub fields: Vec<u8>,
    /// Its request, or why it has none.
    pub call: Result<Call, String>,
    pub warning: Option<String>,
}

pub struct Call {
    pub target: String,
    pub body: Bytes,
    /// A digest of each key whose rows are sent in their order.
    pub turns: Vec<u64>,
}

pub struct Rows<'p> {
    program: &'p Program,
    request: &'p Request,
    parameters: Vec<Parameter<'p>>,
    /// Their indexes in the order of their names, which is that of a body's fields.
    by_name: Vec<usize>,
    input: Input,
    backfill: Option<Backfill>,
    each: Option<String>,
    /// Whether U+FFFD may stand for bytes of this input that could not be decoded.
    is_decoded: bool,
    forecaster: Forecaster<'p>,
    order: Order,
    repeats: Repeats,
    pub from_line: u64,
    /// The lines that an earlier run has left in the file of rejects.
    pub rejected_lines: BTreeSet<u64>,
}

enum Input {
    /// It comes with the index of each parameter's cell.
    Csv(Table, Vec<Option<usize>>),
    Json(Objects),
}

/// What a row has for each parameter, and all that is wrong with it. A reject that named only one flaw would hide the others.
#[derive(Default)]
struct Reading {
    /// It is empty if the row is no object.
    values: Vec<Option<Value>>,
    flaws: Vec<String>,
    /// Whether its values may come from the wrong cells.
    is_shifted: bool,
}

impl Row {
    pub fn turns(&self) -> &[u64] {
        self.call.as_ref().map_or(&[], |call| &call.turns)
    }

    /// About how much memory it takes.
    pub fn size(&self) -> usize {
        2 * size_of::<Row>() + self.fields.len() + self.call.as_ref().map_or(0, |it| it.target.len() + it.body.len())
    }
}

impl Reading {
    fn note<T>(&mut self, result: Result<T>) -> Option<T> {
        result.map_err(|error| self.flaws.push(format!("{error:#}"))).ok()
    }

    fn push(&mut self, value: Result<Value>) {
        let value = self.note(value);
        self.values.push(value);
    }
}

impl<'p> Rows<'p> {
    pub fn new(
        program: &'p Program,
        request: &'p Request,
        mut lines: Lines,
        options: &columns::Args,
        backfill: &backfill::Args,
    ) -> Result<Rows<'p>> {
        let source = backfill.state(program)?;
        let usual = |name: &str| match source {
            Some(state) if name == "key" || name == program.roles[state.role].key_name => "key".into(),
            _ if options.each.is_some() => format!("{EACH}.{name}"),
            Some(_) if !["value", "sealed"].contains(&name) => format!("value.{name}"),
            _ => name.into(),
        };
        let first = lines.skip_blanks(b"")?.map(|line| line.bytes.trim_ascii());
        // An export of a state with no keys has no line.
        let is_json = first.map_or(source.is_some(), |line| line.starts_with(b"{"));
        ensure!(
            !first.is_some_and(|line| line == b"{" || is_an_array(line)),
            "JSON must have one whole object on each line. `jq -c '.[]'` makes that of an array"
        );
        ensure!(is_json || source.is_none() && options.each.is_none(), "--export-of and --each need lines of JSON");
        backfill.check_shape(first.and_then(|line| serde_json::from_slice(line).ok()))?;
        let parameters = options.parameters(program, request, usual)?;
        let backfill = backfill.judge(program, request, &parameters, options.each.as_deref())?;
        let (each, is_decoded) = (options.each.clone(), lines.is_decoded);
        let input = match is_json {
            true => open_objects(lines, each.as_deref(), &parameters)?,
            false => open_table(lines, &parameters)?,
        };
        let (forecaster, order, repeats) =
            (Forecaster::new(program, request), Order::default(), Repeats::new(program, request));
        if forecaster.has_an_unknown_key {
            eprintln!("note: a key of `{}` cannot be computed from a row, so the rows go one at a time", request.name);
        }
        if forecaster.has_an_unknown_late_key {
            eprintln!(
                "warning: `{}` folds at such a key after its early answer, so a row may overtake an earlier one there. To \
                 prevent that, move `early` after the fold",
                request.name
            );
        }
        let mut by_name = Vec::from_iter(0..parameters.len());
        by_name.sort_by_key(|&index| parameters[index].name);
        Ok(Rows {
            by_name,
            program,
            request,
            parameters,
            input,
            backfill,
            each,
            is_decoded,
            forecaster,
            order,
            repeats,
            from_line: 1,
            rejected_lines: BTreeSet::new(),
        })
    }

    fn read(&mut self) -> Result<Option<Row>> {
        let mut reading = Reading::default();
        let (line, fields) = match &mut self.input {
            Input::Csv(table, places) => {
                let Some(record) = table.next()? else { return Ok(None) };
                reading.flaws.extend(record.problem.clone());
                reading.is_shifted = record.is_shifted;
                for (parameter, place) in self.parameters.iter().zip(&*places) {
                    match place.map(|at| record.cells.get(at)) {
                        // The record's own problem says that it lacks a cell.
                        Some(None) => reading.values.push(None),
                        cell => reading.push(of_cell(self.program, parameter, cell.flatten(), self.is_decoded)),
                    }
                }
                (record.line, fields_of(&record, &table.names, &self.parameters, places))
            }
            Input::Json(objects) => {
                let Some((line, fields, outcome)) = objects.next()? else { return Ok(None) };
                if let Some(object) = reading.note(outcome.and_then(|()| Object::parse(&fields))) {
                    self.read_object(&object, &mut reading);
                }
                (line, fields)
            }
        };
        Ok(Some(self.row(line, fields, reading)))
    }

    fn read_object(&self, object: &Object, reading: &mut Reading) {
        let is_corrected = reading.note(check_correction(object)).is_some();
        self.backfill.iter().for_each(|backfill| _ = reading.note(backfill.check(object)));
        let read = if self.backfill.is_some() { columns::of_exact_json } else { columns::of_json };
        // A reject has U+FFFD for the bytes that were not UTF-8.
        let is_lossy = self.is_decoded || self.backfill.is_none() && object.has("_line");
        for parameter in &self.parameters {
            reading.push(match &parameter.source {
                Source::Constant(value) => Ok(value.clone()),
                Source::Column(column) => object.column(column, self.each.as_deref()).and_then(|json| match json {
                    None if matches!(parameter.ty, Type::Option(_)) => Ok(Value::NONE),
                    None => Err(anyhow!("it has no field `{column}`")),
                    Some(json) => read(self.program, parameter.ty, json)
                        .and_then(|value| check_decoding(self.program, parameter, value, is_lossy))
                        .with_context(|| format!("`{column}` is {}", abridged(json.as_str().into()))),
                }),
            });
        }
        // Its `_error` names the others.
        reading.flaws.truncate(if is_corrected { usize::MAX } else { 1 });
    }

    fn row(&mut self, line: u64, fields: Vec<u8>, Reading { values, flaws, is_shifted }: Reading) -> Row {
        let call = match flaws.is_empty() {
            true => self.call(&values).map_err(|error| format!("{error:#}")),
            false => Err(flaws.join("; and ")),
        };
        let known = self.parameters.iter().zip(values).filter_map(|(it, value)| Some((it.id, value?)));
        let forecast = self.forecaster.forecast(known);
        let (overtaken, obstacle) = if line < self.from_line && !self.rejected_lines.contains(&line) {
            self.order.pass_over(line, &forecast, call.is_ok());
            (None, None)
        } else {
            (self.order.warning(&forecast), self.order.check(line, &forecast, call.is_ok()))
        };
        let lacks_a_key =
            self.forecaster.has_a_fold && (is_shifted || forecast.lacks_a_key || forecast.folds.is_empty());
        let call = match (call, obstacle) {
            (Ok(call), None) => Ok(Call { turns: forecast.turns, ..call }),
            (Ok(_), Some(problem)) => Err(problem),
            (Err(problem), _) if lacks_a_key && !problem.contains(NO_KEY) => Err(format!("{problem}{NO_KEY}")),
            (Err(problem), _) => Err(problem),
        };
        let repeat = forecast.identity.filter(|_| call.is_ok()).and_then(|it| self.repeats.note(line, &it));
        let warning =
            overtaken.filter(|_| call.is_ok()).into_iter().chain(repeat).reduce(|a, b| format!("{a}; and {b}"));
        Row { line, fields, call, warning }
    }

    /// `values` has one for each parameter.
    fn call(&self, values: &[Option<Value>]) -> Result<Call> {
        let (mut target, mut body) = (String::with_capacity(64), Vec::new());
        let given = |index: usize| {
            let (parameter, value) = (&self.parameters[index], values[index].as_ref()?);
            (!matches!(parameter.ty, Type::Option(_)) || *value != Value::NONE).then_some((parameter, value))
        };
        let all = || (0..values.len()).filter_map(given);
        let is_in_path = |it: &Parameter| self.request.path.contains(&Segment::Param(it.id));
        let push = |target: &mut String, (parameter, value): (&Parameter, &Value)| match value {
            Value::Text(text) => target.extend(utf8_percent_encode(text, ESCAPED)),
            _ => match value.to_json(parameter.ty, self.program) {
                Json::String(text) => target.extend(utf8_percent_encode(&text, ESCAPED)),
                other => target.extend(utf8_percent_encode(&other.to_string(), ESCAPED)),
            },
        };
        for segment in &self.request.path {
            target.push('/');
            match segment {
                Segment::Literal(text) => target.extend(utf8_percent_encode(text, ESCAPED)),
                Segment::Param(id) => all().filter(|it| it.0.id == *id).for_each(|it| push(&mut target, it)),
            }
        }
        target.extend(target.is_empty().then_some('/'));
        if self.request.method.has_body() {
            body.reserve(64);
            body.push(b'{');
            for (parameter, value) in self.by_name.iter().copied().filter_map(given).filter(|it| !is_in_path(it.0)) {
                body.extend((body.len() > 1).then_some(b','));
                serde_json::to_writer(&mut body, parameter.name)?;
                body.push(b':');
                match value {
                    Value::Text(text) => serde_json::to_writer(&mut body, text)?,
                    _ => serde_json::to_writer(&mut body, &value.to_json(parameter.ty, self.program))?,
                }
            }
            body.push(b'}');
        } else {
            for (index, given) in all().filter(|it| !is_in_path(it.0)).enumerate() {
                target.extend([if index == 0 { "?" } else { "&" }, given.0.name, "="]);
                push(&mut target, given);
            }
        }
        ensure!(target.len() <= LONGEST_TARGET, "its URL would be over 16 KiB");
        ensure!(body.len() <= MAX_BODY_BYTES, "its body would be over 64 KiB. --each sends an array's elements singly");
        Ok(Call { target, body: body.into(), turns: Vec::new() })
    }
}

impl Iterator for Rows<'_> {
    type Item = Result<Row>;

    fn next(&mut self) -> Option<Result<Row>> {
        loop {
            match self.read().context("cannot read the input") {
                Ok(Some(row)) if row.line < self.from_line => {}
                other => return other.transpose(),
            }
        }
    }
}

fn is_an_array(line: &[u8]) -> bool {
    line.strip_prefix(b"[").is_some_and(|rest| matches!(rest.trim_ascii_start(), [] | [b'{', ..]))
}

fn open_objects(lines: Lines, each: Option<&str>, parameters: &[Parameter]) -> Result<Input> {
    let marks = ["key", "sealed", crate::export::UNSETTLED, "_line", "_error"];
    let mut objects = Objects::new(lines, each, parameters.iter().filter_map(Parameter::column).chain(marks));
    // The few rows that were rejected may well lack a field that others had.
    let are_rejects = objects.lines.are_rejects;
    for parameter in parameters.iter().filter(|it| matches!(it.ty, Type::Option(_)) && !are_rejects) {
        let (Some(column), name) = (parameter.column(), parameter.name) else { continue };
        if !parameter.is_optional {
            ensure!(
                objects.has_early(column, SEARCHED_FOR_A_MAPPED_FIELD)?,
                "none of the first lines has a field `{column}`. Correct --map, or give the first line that field, as null. \
                 `--value {name}=` leaves it out of every request"
            );
        } else if !objects.has_early(column, SEARCHED_FOR_ANOTHER_FIELD)? {
            eprintln!("note: none of the first lines has a field `{column}`, so it is left out of their requests");
        }
    }
    Ok(Input::Json(objects))
}

fn open_table(lines: Lines, parameters: &[Parameter]) -> Result<Input> {
    let required = Vec::from_iter(parameters.iter().filter(|it| !it.is_optional).filter_map(Parameter::column));
    let mut table = Table::open(lines, &required, &Vec::from_iter(parameters.iter().filter_map(Parameter::column)))?;
    let mut places = Vec::new();
    for parameter in parameters {
        let is_its = |at: &usize| parameter.column().is_some_and(|column| is_named(&table.names[*at], column));
        let mut found = (0..table.names.len()).filter(is_its);
        let place = found.next();
        ensure!(found.next().is_none(), "there are two columns for `{}`", parameter.name);
        if place.is_none() && parameter.column().is_some() {
            eprintln!("note: there is no column `{}`, so it is left out of every request", parameter.name);
        }
        table.has_numbers |= place.is_some() && matches!(parameter.ty, Type::Int(_));
        table.ends_with_a_value |=
            place == Some(table.width() - 1) && matches!(parameter.ty, Type::Int(_) | Type::Bool);
        places.push(place);
    }
    Ok(Input::Csv(table, places))
}

/// `cell` is `None` if the file has no column for the parameter.
fn of_cell(program: &Program, parameter: &Parameter, cell: Option<&Cell>, is_decoded: bool) -> Result<Value> {
    match (&parameter.source, cell) {
        (Source::Constant(value), _) => Ok(value.clone()),
        (_, None) => Ok(Value::NONE),
        (Source::Column(column), Some(cell)) => columns::of_cell(program, parameter.ty, cell)
            .and_then(|value| check_decoding(program, parameter, value, is_decoded))
            .with_context(|| format!("`{column}` is {:?}", abridged(cell.text()))),
    }
}

fn check_decoding(program: &Program, parameter: &Parameter, value: Value, is_lossy: bool) -> Result<Value> {
    let is_damaged = || match &value {
        Value::Bool(_) | Value::Int(_) => false,
        Value::Text(text) => text.contains(char::REPLACEMENT_CHARACTER),
        _ => value.to_json(parameter.ty, program).to_string().contains(char::REPLACEMENT_CHARACTER),
    };
    ensure!(
        !is_lossy || !is_damaged(),
        "U+FFFD stands for bytes that could not be decoded. Write the right character, or check --encoding. If U+FFFD is \
         meant, send it in a file of UTF-8 that has no `_line`"
    );
    Ok(value)
}

/// A record as a JSON object from which the same options would make the same request.
fn fields_of(record: &Record, names: &[String], parameters: &[Parameter], places: &[Option<usize>]) -> Vec<u8> {
    let mut out = Vec::with_capacity(record.cells.iter().map(|it| it.bytes.len() + 16).sum());
    out.push(b'{');
    let mut write = |name: &str, text: Option<&str>| {
        out.extend((out.len() > 1).then_some(b','));
        serde_json::to_writer(&mut out, name).expect("a text is JSON");
        out.push(b':');
        serde_json::to_writer(&mut out, &text).expect("a text is JSON");
    };
    for (at, Cell { bytes, .. }) in record.cells.iter().enumerate() {
        let text = String::from_utf8_lossy(bytes);
        let readers = || parameters.iter().zip(places).filter(|it| *it.1 == Some(at)).map(|it| it.0);
        // Two options may spell one column differently.
        for (index, column) in readers().filter_map(Parameter::column).enumerate() {
            let is_none = text.trim().is_empty() && readers().all(|it| matches!(it.ty, Type::Option(_)));
            if readers().take(index).all(|it| it.column() != Some(column)) {
                write(column, (!is_none).then_some(&*text));
            }
        }
        if readers().next().is_none() && !text.trim().is_empty() {
            match names.get(at).map(|it| it.trim()).filter(|it| !it.is_empty()) {
                Some(name) => write(name, Some(&text)),
                None => write(&format!("column {}", at + 1), Some(&text)),
            }
        }
    }
    out.push(b'}');
    out
}

/// A reject has lost what made it doubtful, such as a cell too many. Sent as it is, it could go in with a wrong value.
fn check_correction(object: &Object) -> Result<()> {
    const ADVICE: &str = "delete `_error` once you have corrected this: ";
    let error = object.field("_error")?.and_then(|it| serde_json::from_str::<String>(it.as_str()).ok());
    error.map_or(Ok(()), |error| Err(anyhow!("{ADVICE}{}", error.trim_start_matches(ADVICE))))
}

fn abridged(mut text: String) -> String {
    if text.len() > 80 {
        text.truncate(text.floor_char_boundary(80));
        text.push('…');
    }
    text
}
