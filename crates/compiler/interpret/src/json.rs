//! Values as JSON. Ranges and text rules are checked here, on the way in, and nowhere else.
//!
//! What comes in is taken apart only as far as its type asks. So the rest need only follow JSON's grammar: it may be of
//! any depth, and may hold numbers and escapes that stand for no value.

use std::fmt;

use becalm_ir::{Program, TextRule, Type};
use serde::de::{Deserialize, IgnoredAny};
use serde_json::{Value as Json, json};

use crate::Value;

/// Why input was refused, in words that its sender can act on.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Invalid(pub String);

impl Invalid {
    fn expected(what: impl fmt::Display) -> Invalid {
        Invalid(format!("expected {what}"))
    }

    pub(crate) fn within(self, name: &str) -> Invalid {
        Invalid(format!("`{name}`: {}", self.0))
    }
}

impl fmt::Display for Invalid {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Invalid {}

/// One value that follows JSON's grammar, with no blanks around it. The library's `RawValue` would refuse some keys.
#[derive(Clone, Copy)]
pub struct JsonText<'j>(&'j str);

impl<'j> JsonText<'j> {
    pub(crate) const NULL: JsonText<'static> = JsonText("null");

    pub fn parse(bytes: &'j [u8]) -> Result<JsonText<'j>, Invalid> {
        let text = str::from_utf8(bytes).map_err(|_| Invalid::expected("UTF-8"))?;
        serde_json::from_str::<IgnoredAny>(text).map_err(|error| Invalid(error.to_string()))?;
        Ok(JsonText(text.trim_ascii()))
    }

    pub fn as_str(self) -> &'j str {
        self.0
    }

    /// The items of an array, or an object's names and values in turn, if this begins with that `bracket`.
    pub fn parts(self, bracket: char) -> Option<Vec<JsonText<'j>>> {
        let (mut rest, mut parts) = (self.0.strip_prefix(bracket)?.strip_suffix([']', '}'])?, Vec::new());
        loop {
            let mut values = serde_json::Deserializer::from_str(rest).into_iter::<IgnoredAny>();
            let Some(value) = values.next() else { return Some(parts) };
            value.expect("the whole follows the grammar");
            let (part, after) = rest.split_at(values.byte_offset());
            parts.push(JsonText(part.trim_ascii()));
            rest = after.trim_ascii_start().trim_start_matches([',', ':']);
        }
    }

    pub(crate) fn object(self) -> Result<Object<'j>, Invalid> {
        let parts = self.parts('{').ok_or_else(|| Invalid::expected("an object"))?;
        Ok(Object(parts.chunks(2).map(|member| (read(member[0]), member[1])).collect()))
    }
}

/// The members of an object, in their order and with any repeats. A name is `None` if its escapes stand for no text.
pub(crate) struct Object<'j>(Vec<(Option<String>, JsonText<'j>)>);

impl Object<'_> {
    /// A field that is missing counts as `null`.
    pub(crate) fn field(&self, name: &str, ty: &Type, program: &Program) -> Result<Value, Invalid> {
        let mut given = self.0.iter().filter(|(key, _)| key.as_deref() == Some(name)).map(|(_, json)| *json);
        match (given.next(), given.next()) {
            (json, None) => Value::from_json(json.unwrap_or(JsonText::NULL), ty, program),
            _ => Err(Invalid::expected("only one value")),
        }
    }
}

fn read<'j, T: Deserialize<'j>>(json: JsonText<'j>) -> Option<T> {
    serde_json::from_str(json.0).ok()
}

impl Value {
    pub fn from_json(json: JsonText, ty: &Type, program: &Program) -> Result<Value, Invalid> {
        let array = || json.parts('[').ok_or_else(|| Invalid::expected("an array"));
        let parse = |json: JsonText, ty: &Type| Value::from_json(json, ty, program);
        Ok(match ty {
            Type::Bool => Value::Bool(read(json).ok_or_else(|| Invalid::expected("true or false"))?),
            Type::Int(range) => int(whole(json.0), *range)?,
            Type::Text(rule) => text(read::<String>(json).as_deref(), rule.as_ref())?,
            Type::Secret => match read::<String>(json).as_deref() {
                Some("") => return Err(Invalid::expected("a secret that is not empty")),
                secret => text(secret, None)?,
            },
            Type::Option(_) if json.0 == "null" => Value::NONE,
            Type::Option(item) => Value::option(Some(parse(json, item)?)),
            Type::List(item) => {
                Value::List(array()?.into_iter().map(|json| parse(json, item)).collect::<Result<_, _>>()?)
            }
            Type::Set(item) => {
                Value::Set(array()?.into_iter().map(|json| parse(json, item)).collect::<Result<_, _>>()?)
            }
            Type::Map(key, value) if matches!(**key, Type::Text(_)) => {
                let entry = |(k, v): &(Option<String>, JsonText)| {
                    let k = k.as_ref().ok_or_else(|| Invalid::expected("a text"))?;
                    Ok((Value::from_text(k, key, program)?, parse(*v, value)?))
                };
                Value::Map(json.object()?.0.iter().map(entry).collect::<Result<_, _>>()?)
            }
            Type::Map(key, value) => {
                let entry = |pair: JsonText| match pair.parts('[').as_deref() {
                    Some(&[k, v]) => Ok((parse(k, key)?, parse(v, value)?)),
                    _ => Err(Invalid::expected("[key, value]")),
                };
                Value::Map(array()?.into_iter().map(entry).collect::<Result<_, _>>()?)
            }
            Type::Record(fields) => {
                let object = json.object()?;
                let field = |(name, ty): &(String, Type)| object.field(name, ty, program).map_err(|it| it.within(name));
                Value::Record(fields.iter().map(field).collect::<Result<_, _>>()?)
            }
            Type::Enum(id) => variant(json, program.variants_in_use(*id), program)?,
        })
    }

    /// A value from a path, a query string or a command line, where a text has no quotes.
    pub fn from_text(text: &str, ty: &Type, program: &Program) -> Result<Value, Invalid> {
        let json = match ty {
            Type::Option(item) => return Ok(Value::option(Some(Value::from_text(text, item, program)?))),
            Type::Int(_) => json!(text.parse::<i64>().ok()),
            Type::Bool => json!(text.parse::<bool>().ok()),
            _ => json!(text),
        };
        Value::from_json(JsonText(&json.to_string()), ty, program)
    }

    pub fn to_json(&self, ty: &Type, program: &Program) -> Json {
        match (self, ty) {
            (Value::Bool(bool), _) => json!(bool),
            (Value::Int(int), _) => json!(int),
            (Value::Text(text), _) => json!(text),
            (Value::Variant(_, payload), Type::Option(item)) => {
                payload.as_ref().map_or(Json::Null, |payload| payload.to_json(item, program))
            }
            (_, Type::List(item) | Type::Set(item)) => {
                self.elements().into_iter().map(|element| element.to_json(item, program)).collect()
            }
            (Value::Map(map), Type::Map(key, value)) if matches!(**key, Type::Text(_)) => {
                map.iter().map(|(k, v)| (k.text(), v.to_json(value, program))).collect()
            }
            (Value::Map(map), Type::Map(key, value)) => {
                map.iter().map(|(k, v)| json!([k.to_json(key, program), v.to_json(value, program)])).collect()
            }
            (Value::Record(values), Type::Record(fields)) => (values.iter().zip(fields))
                .filter(|(value, (_, ty))| !(matches!(ty, Type::Option(_)) && **value == Value::NONE))
                .map(|(value, (name, ty))| (name, value.to_json(ty, program)))
                .collect(),
            (Value::Variant(index, payload), Type::Enum(id)) => match (&program.enums[*id].variants[*index], payload) {
                ((name, Some(ty)), Some(payload)) => json!({ name: payload.to_json(ty, program) }),
                ((name, _), _) => json!(name),
            },
            _ => panic!("{self:?} is not of the type {ty:?}"),
        }
    }
}

/// `2.0` and `2e3` count, if they are exactly whole and have at most fifteen digits.
fn whole(json: &str) -> Option<i64> {
    if !json.contains(['.', 'e', 'E']) || !json.starts_with(|c: char| c == '-' || c.is_ascii_digit()) {
        return json.parse().ok();
    }
    let (mantissa, exponent) = json.split_once(['e', 'E']).unwrap_or((json, "0"));
    let (before, after) = mantissa.split_once('.').unwrap_or((mantissa, ""));
    let digits = format!("{before}{after}");
    if digits.trim_start_matches(['-', '0']).is_empty() {
        return Some(0);
    }
    let significant = digits.trim_end_matches('0');
    let power = exponent.parse::<i64>().ok()?.checked_add(before.len() as i64 - significant.len() as i64)?;
    let n = significant.parse::<i64>().ok()?.checked_mul(10i64.checked_pow(power.try_into().ok()?)?)?;
    (n.unsigned_abs() < 10u64.pow(15)).then_some(n)
}

fn int(given: Option<i64>, range: Option<(i64, i64)>) -> Result<Value, Invalid> {
    let (least, most) = range.unwrap_or((i64::MIN, i64::MAX));
    (given.filter(|int| (least..=most).contains(int)).map(Value::Int))
        .ok_or_else(|| Invalid::expected(format!("a whole number from {least} to {most}")))
}

fn text(given: Option<&str>, rule: Option<&TextRule>) -> Result<Value, Invalid> {
    let text = given.ok_or_else(|| Invalid::expected("a string"))?;
    let Some(TextRule { length: (least, most), alphabet }) = rule else { return Ok(text.into()) };
    if !(*least..=*most).contains(&text.len()) {
        return Err(Invalid::expected(format!("a string of {least} to {most} bytes")));
    }
    let Some(ranges) = alphabet else { return Ok(text.into()) };
    match text.chars().find(|&c| !ranges.iter().any(|&(from, to)| (char::from(from)..=char::from(to)).contains(&c))) {
        Some(stray) => Err(Invalid(format!("the character {stray:?} is not allowed"))),
        None => Ok(text.into()),
    }
}

fn variant(json: JsonText, variants: &[(String, Option<Type>)], program: &Program) -> Result<Value, Invalid> {
    let (word, members) = (read::<String>(json), json.object().map(|object| object.0).unwrap_or_default());
    for (index, (name, payload)) in variants.iter().enumerate() {
        match (payload, members.as_slice()) {
            (None, _) if word.as_ref() == Some(name) => return Ok(Value::Variant(index, None)),
            (Some(ty), [(Some(given), json)]) if given == name => {
                let payload = Value::from_json(*json, ty, program).map_err(|invalid| invalid.within(name))?;
                return Ok(Value::Variant(index, Some(Box::new(payload))));
            }
            _ => {}
        }
    }
    let spell = |(name, payload): &(String, Option<Type>)| match payload {
        Some(_) => format!("{{\"{name}\": …}}"),
        None => format!("\"{name}\""),
    };
    Err(Invalid::expected(variants.iter().map(spell).collect::<Vec<_>>().join(" or ")))
}
