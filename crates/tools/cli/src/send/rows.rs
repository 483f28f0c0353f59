//! Turns each record of CSV, or each line of JSON, into a request or into the reason why it cannot be one.

use std::hash::{DefaultHasher, Hash, Hasher};

use anyhow::{Context, Result, anyhow, ensure};
use becalm_interpret::{MAX_BODY_BYTES, Value};
use becalm_ir::{Program, Request, Segment, Type, VarId};
use hyper::body::Bytes;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, utf8_percent_encode};
use serde_json::{Map, Value as Json};

use super::backfill::{self, Backfill};
use super::columns::{self, EACH, Parameter, Source};
use super::dependence::Dependence;
use super::lines::{Line, Lines};
use super::repeats::Repeats;
use super::table::{Cell, Record, Table, is_named};

const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_');
const LONGEST_TARGET: usize = 16 << 10;

pub struct Row {
    pub line: u64,
    /// The row as it was given, as a JSON object, for the file of rejects.
    pub fields: Vec<u8>,
    /// Its request, or why it has none.
    pub call: Result<Call, String>,
    pub warning: Option<String>,
}

pub struct Call {
    pub target: String,
    pub body: Bytes,
    /// A digest of the key of the request's `once`, if it has one. The rows of one key are sent in their order.
    pub turn: Option<u64>,
}

pub struct Rows<'p> {
    program: &'p Program,
    request: &'p Request,
    parameters: Vec<Parameter<'p>>,
    input: Input,
    backfill: Option<Backfill>,
    repeats: Repeats,
    /// The parameters on which the key of the request's `once` depends.
    once_key: Option<Vec<VarId>>,
    pub from_line: u64,
}

enum Input {
    /// It comes with the index of each parameter's cell.
    Csv(Table, Vec<Option<usize>>),
    Json(Lines, Option<Each>),
}

/// The line whose array `--each` is going through.
struct Each {
    field: String,
    line: u64,
    /// The fields that parameters come from. Each row has a copy of these, and of nothing else.
    columns: Vec<String>,
    /// Those fields of the line's object.
    object: Json,
    elements: std::vec::IntoIter<Json>,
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
            !first.is_some_and(|line| line == b"{" || line == b"[" || line.starts_with(b"[{")),
            "JSON must have one whole object on each line. `jq -c '.[]'` makes that of an array"
        );
        ensure!(is_json || source.is_none() && options.each.is_none(), "--export-of and --each need lines of JSON");
        backfill.check_shape(first.and_then(|line| serde_json::from_slice(line).ok()))?;
        let parameters = options.parameters(program, request, usual)?;
        let backfill = backfill.judge(program, request, &parameters, options.each.as_deref())?;
        let input = match is_json {
            true => Input::Json(lines, options.each.clone().map(|field| Each::new(field, &parameters))),
            false => open_table(lines, &parameters)?,
        };
        let dependence = Dependence::of(request);
        let (repeats, once_key) = (Repeats::new(program, request, &dependence), dependence.of_once_keys(request));
        Ok(Rows { program, request, parameters, input, backfill, repeats, once_key, from_line: 1 })
    }

    fn read(&mut self) -> Result<Option<Row>> {
        let (line, fields, values) = match &mut self.input {
            Input::Csv(table, places) => {
                let Some(record) = table.next()? else { return Ok(None) };
                let fields = fields_of(&record, &table.names, &self.parameters, places);
                (record.line, fields, of_record(self.program, &self.parameters, &record, places))
            }
            Input::Json(lines, each) => {
                let Some((line, fields, object)) = next_object(lines, each)? else { return Ok(None) };
                let values = object.and_then(|object| {
                    check_correction(&object)?;
                    self.backfill.iter().try_for_each(|backfill| backfill.check(&object))?;
                    let read = if self.backfill.is_some() { columns::of_exact_json } else { columns::of_json };
                    self.parameters
                        .iter()
                        .map(|it| of_object(it, &object, |json| read(self.program, it.ty, json)))
                        .collect()
                });
                (line, fields, values)
            }
        };
        let call = values.and_then(|values| Ok((self.call(&values)?, values)));
        let warning = call
            .as_ref()
            .ok()
            .and_then(|(_, values)| self.repeats.note(line, |wanted| digest(&self.parameters, values, wanted)));
        Ok(Some(Row { line, fields, call: call.map(|it| it.0).map_err(|error| format!("{error:#}")), warning }))
    }

    fn call(&self, values: &[Value]) -> Result<Call> {
        let json = self.parameters.iter().zip(values).map(|(it, value)| (it, value.to_json(it.ty, self.program)));
        let (mut rest, mut target) = (Vec::from_iter(json.filter(|it| !it.1.is_null())), String::new());
        let escaped = |json: &Json| match json {
            Json::String(text) => utf8_percent_encode(text, ESCAPED).to_string(),
            other => utf8_percent_encode(&other.to_string(), ESCAPED).to_string(),
        };
        for segment in &self.request.path {
            target.push('/');
            match segment {
                Segment::Literal(text) => target.extend(utf8_percent_encode(text, ESCAPED)),
                Segment::Param(id) => target.extend(rest.extract_if(.., |it| it.0.id == *id).map(|it| escaped(&it.1))),
            }
        }
        target.extend(target.is_empty().then_some('/'));
        let mut body = Vec::new();
        if self.request.method.has_body() {
            serde_json::to_writer(
                &mut body,
                &Map::from_iter(rest.into_iter().map(|(it, json)| (it.name.into(), json))),
            )?;
        } else {
            for (index, (parameter, json)) in rest.iter().enumerate() {
                target += &format!("{}{}={}", if index == 0 { '?' } else { '&' }, parameter.name, escaped(json));
            }
        }
        ensure!(target.len() <= LONGEST_TARGET, "its URL would be over 16 KiB");
        ensure!(body.len() <= MAX_BODY_BYTES, "its body would be over 64 KiB. --each sends an array's elements singly");
        let turn = self.once_key.as_ref().map(|key| digest(&self.parameters, values, key));
        Ok(Call { target, body: body.into(), turn })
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

fn digest(parameters: &[Parameter], values: &[Value], wanted: &[VarId]) -> u64 {
    let mut hasher = DefaultHasher::new();
    parameters.iter().zip(values).filter(|it| wanted.contains(&it.0.id)).for_each(|it| it.1.hash(&mut hasher));
    hasher.finish()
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

fn of_record(
    program: &Program,
    parameters: &[Parameter],
    record: &Record,
    places: &[Option<usize>],
) -> Result<Vec<Value>> {
    record.problem.iter().try_for_each(|problem| Err(anyhow!("{problem}")))?;
    let value = |(parameter, place): (&Parameter, &Option<usize>)| match (&parameter.source, place) {
        (Source::Constant(value), _) => Ok(value.clone()),
        (_, None) => Ok(Value::NONE),
        (Source::Column(column), Some(at)) => columns::of_cell(program, parameter.ty, &record.cells[*at])
            .with_context(|| format!("`{column}` is {:?}", abridged(record.cells[*at].text()))),
    };
    parameters.iter().zip(places).map(value).collect()
}

/// A record as a JSON object from which the same options would make the same request.
fn fields_of(record: &Record, names: &[String], parameters: &[Parameter], places: &[Option<usize>]) -> Vec<u8> {
    let mut out = vec![b'{'];
    for (at, Cell { bytes, .. }) in record.cells.iter().enumerate() {
        let parameter = places.iter().position(|&place| place == Some(at)).map(|index| &parameters[index]);
        if bytes.trim_ascii().is_empty() && parameter.is_none_or(|it| matches!(it.ty, Type::Option(_))) {
            continue;
        }
        let name =
            parameter.and_then(Parameter::column).or(names.get(at).map(|it| it.trim()).filter(|it| !it.is_empty()));
        out.extend((out.len() > 1).then_some(b','));
        match name {
            Some(name) => serde_json::to_writer(&mut out, name),
            None => serde_json::to_writer(&mut out, &format!("column {}", at + 1)),
        }
        .expect("a text is JSON");
        out.push(b':');
        serde_json::to_writer(&mut out, &String::from_utf8_lossy(bytes)).expect("a text is JSON");
    }
    out.push(b'}');
    out
}

fn field_of<'j>(object: &'j Json, column: &str) -> Option<&'j Json> {
    object.get(column).or_else(|| column.split('.').try_fold(object, |json, name| json.get(name)))
}

/// A reject has lost what made it doubtful, such as a cell too many. Sent as it is, it could go in with a wrong value.
fn check_correction(object: &Json) -> Result<()> {
    const ADVICE: &str = "delete `_error` once you have corrected this: ";
    let error = object.get("_error").and_then(Json::as_str);
    error.map_or(Ok(()), |error| Err(anyhow!("{ADVICE}{}", error.trim_start_matches(ADVICE))))
}

fn of_object(parameter: &Parameter, object: &Json, read: impl Fn(&Json) -> Result<Value>) -> Result<Value> {
    let column = match &parameter.source {
        Source::Constant(value) => return Ok(value.clone()),
        Source::Column(column) => column,
    };
    match field_of(object, column) {
        None if matches!(parameter.ty, Type::Option(_)) => Ok(Value::NONE),
        None => Err(anyhow!("it has no field `{column}`")),
        Some(json) => read(json).with_context(|| format!("`{column}` is {}", abridged(json.to_string()))),
    }
}

/// A row's line, its fields for the file of rejects, and its object or what is wrong with that.
type JsonRow = (u64, Vec<u8>, Result<Json>);

fn next_object(lines: &mut Lines, each: &mut Option<Each>) -> Result<Option<JsonRow>> {
    loop {
        if let Some(row) = each.as_mut().and_then(Each::next_row) {
            return Ok(Some(row));
        }
        lines.skip_blanks(b"")?;
        let Some(Line { number, bytes, is_cut }) = lines.take()? else { return Ok(None) };
        let object = match serde_json::from_slice::<Map<_, _>>(&bytes) {
            _ if is_cut => return Ok(Some((number, b"{}".into(), Err(anyhow!("it is over 32 MiB long"))))),
            Ok(object) => Json::Object(object),
            Err(error) => {
                let fields = serde_json::json!({ "_text": String::from_utf8_lossy(&bytes) }).to_string();
                let cause = error.to_string().replace(" at line 1 column ", " at column ");
                return Ok(Some((number, fields.into(), Err(anyhow!("it is not a JSON object: {cause}")))));
            }
        };
        let Some(each) = each else { return Ok(Some((number, bytes, Ok(object)))) };
        if let Err(error) = each.begin(number, object) {
            return Ok(Some((number, bytes, Err(error))));
        }
    }
}

impl Each {
    fn new(field: String, parameters: &[Parameter]) -> Each {
        let columns = parameters
            .iter()
            .filter_map(Parameter::column)
            .chain(["key", "_error", &field])
            .map(String::from)
            .collect();
        Each { field, columns, line: 0, object: Json::Null, elements: Vec::new().into_iter() }
    }

    fn array(&mut self) -> Option<&mut Vec<Json>> {
        self.field.split('.').try_fold(&mut self.object, |json, name| json.get_mut(name))?.as_array_mut()
    }

    fn begin(&mut self, line: u64, object: Json) -> Result<()> {
        (self.line, self.object) = (line, object);
        let elements = self.array().map(std::mem::take);
        self.elements = elements.with_context(|| format!("it has no array `{}`", self.field))?.into_iter();
        let marks = ["sealed", crate::export::UNSETTLED].into_iter().filter(|mark| self.object.get(mark).is_some());
        let mut kept = Json::Object(marks.map(|mark| (mark.into(), true.into())).collect());
        for column in &self.columns {
            if let Some(value) = self.object.get(column) {
                kept[column] = value.clone();
            } else if let Some(value) = field_of(&self.object, column) {
                let place = column.split('.').fold(&mut kept, |json, name| {
                    *json = if json.is_object() { json.take() } else { Json::Null };
                    &mut json[name]
                });
                *place = value.clone();
            }
        }
        self.object = kept;
        Ok(())
    }

    /// Its fields are those of a line whose array has this one element.
    fn next_row(&mut self) -> Option<JsonRow> {
        let element = self.elements.next()?;
        *self.array()? = vec![element.clone()];
        let (fields, mut object) = (self.object.to_string(), self.object.clone());
        object[EACH] = element;
        Some((self.line, fields.into(), Ok(object)))
    }
}

fn abridged(mut text: String) -> String {
    if text.len() > 80 {
        text.truncate(text.floor_char_boundary(80));
        text.push('…');
    }
    text
}
