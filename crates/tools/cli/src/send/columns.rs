//! Says where in a row each of a request's parameters is, and reads it by its type.

use anyhow::{Context, Result, anyhow, bail, ensure};
use becalm_interpret::{JsonText, Value};
use becalm_ir::{Program, Request, Type, VarId};

use super::table::Cell;
use crate::reconcile::sheet;

/// The field in which a row of JSON has its element of the array that `--each` names.
pub const EACH: &str = "each";

#[derive(clap::Args, Default)]
#[group(skip)]
pub struct Args {
    /// Take a parameter from the column with another name. In JSON, `a.b` is the field `b` of the field `a`
    #[arg(long, value_name = "PARAMETER=COLUMN", value_parser = pair)]
    pub map: Vec<(String, String)>,
    /// Give a parameter the same value in every row
    #[arg(long, value_name = "PARAMETER=VALUE", value_parser = pair)]
    pub value: Vec<(String, String)>,
    /// Make a request of each element of this array in a line of JSON. Parameters are its fields, and `each` is all of it
    #[arg(long, value_name = "FIELD")]
    pub each: Option<String>,
}

pub struct Parameter<'p> {
    pub id: VarId,
    pub name: &'p str,
    pub ty: &'p Type,
    pub source: Source,
    /// Whether an input may lack its column.
    pub is_optional: bool,
}

pub enum Source {
    Column(String),
    Constant(Value),
}

impl Args {
    /// The parameters that a client sends. `usual` gives the column for a name that no option mentions.
    pub fn parameters<'p>(
        &self,
        program: &'p Program,
        request: &Request,
        usual: impl Fn(&str) -> String,
    ) -> Result<Vec<Parameter<'p>>> {
        let sent = || request.params.iter().filter(|&&id| request.claim_of(id).is_none());
        let names = Vec::from_iter(sent().map(|&id| program.variables[id].name.as_str()));
        let given = Vec::from_iter(self.map.iter().chain(&self.value).map(|it| it.0.as_str()));
        for (index, name) in given.iter().enumerate() {
            ensure!(names.contains(name), "`{}` has no parameter `{name}`. It has: {}", request.name, names.join(", "));
            ensure!(!given[..index].contains(name), "`{name}` is given twice");
        }
        let parameter = |(&id, name): (&VarId, &'p str)| {
            let (ty, find) =
                (&program.variables[id].ty, |all: &[(String, String)]| all.iter().find(|it| it.0 == name).cloned());
            let source = match (find(&self.value), find(&self.map)) {
                (Some((_, text)), _) => {
                    let value = of_cell(program, ty, &Cell { bytes: text.into(), is_quoted: true });
                    Source::Constant(value.with_context(|| format!("the --value of `{name}` does not fit"))?)
                }
                (_, column) => Source::Column(column.map_or_else(|| usual(name), |it| it.1)),
            };
            Ok(Parameter { id, name, ty, source, is_optional: matches!(ty, Type::Option(_)) && !given.contains(&name) })
        };
        sent().zip(names.iter().copied()).map(parameter).collect()
    }
}

impl Parameter<'_> {
    pub fn column(&self) -> Option<&str> {
        if let Source::Column(column) = &self.source { Some(column) } else { None }
    }
}

fn pair(text: &str) -> Result<(String, String)> {
    text.split_once('=').map(|(name, value)| (name.into(), value.into())).context("there is no `=`")
}

/// A text stands for itself, and so do a number, a truth value and a plain variant. Other values are written as JSON.
pub fn of_cell(program: &Program, ty: &Type, cell: &Cell) -> Result<Value> {
    let text = str::from_utf8(&cell.bytes)
        .map_err(|_| anyhow!("it is not UTF-8. Save the file as that, or give --encoding, such as windows-1252"))?;
    let trimmed = text.trim();
    match ty {
        _ if !cell.is_quoted
            && (matches!(trimmed, "NULL" | r"\N") || text == "null" && matches!(ty, Type::Text(_))) =>
        {
            bail!(
                "it may be a database's mark for no value. For none, leave the cell empty (in JSON, write null). For that \
                 text, put quotes around it"
            )
        }
        Type::Option(_) if trimmed.is_empty() => Ok(Value::NONE),
        Type::Option(inner) => Ok(Value::option(Some(of_cell(program, inner, cell)?))),
        Type::Text(_) if !cell.is_quoted && sheet::is_rounded(trimmed) => {
            bail!(
                "a spreadsheet seems to have rounded a long number. Import its column as text, or put quotes around it"
            )
        }
        Type::Text(None) if cell.is_quoted || trimmed == text => Ok(text.into()),
        Type::Text(_) => match Value::from_text(text, ty, program) {
            Ok(value) if cell.is_quoted || trimmed == text => Ok(value),
            Ok(_) => bail!("the spaces around it may or may not belong to it. Remove them, or put quotes around it"),
            Err(_) => Ok(Value::from_text(trimmed, ty, program)?),
        },
        Type::Bool => sheet::value(program, ty, &text.to_ascii_lowercase()),
        // Three zeros may be thousands.
        Type::Int(_) if let Some((whole, "0" | "00")) = trimmed.split_once(['.', ',']) => {
            sheet::value(program, ty, whole)
        }
        _ => sheet::value(program, ty, text),
    }
}

/// A string may also spell a value as a cell would, so that the rejects of a CSV file can be sent as they are.
pub fn of_json(program: &Program, ty: &Type, json: JsonText) -> Result<Value> {
    of_exact_json(program, ty, json).or_else(|error| match serde_json::from_str::<String>(json.as_str()) {
        Ok(text) => of_cell(program, ty, &Cell { bytes: text.into(), is_quoted: true }),
        Err(_) => Err(error),
    })
}

/// An export has what is stored, so a text that is spelt otherwise is another one.
pub fn of_exact_json(program: &Program, ty: &Type, json: JsonText) -> Result<Value> {
    Ok(Value::from_json(json, ty, program)?)
}
