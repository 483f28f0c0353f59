//! Values as JSON. Ranges and text rules are checked here, on the way in, and nowhere else.
//!
//! What comes in is taken apart only as far as its type asks. So the rest need only follow JSON's grammar: it may be of
//! any depth, and may hold numbers and escapes that stand for no value.

use std::fmt;

use becalm_ir::{Program, TextRule, Type};
use serde::de::{Deserialize, Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;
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

/// The members of an object, in their order and with any repeats. A name is `None` if its escapes stand for no text.
pub(crate) struct Object<'j>(Vec<(Option<String>, &'j RawValue)>);

impl<'j> Deserialize<'j> for Object<'j> {
    fn deserialize<D: Deserializer<'j>>(parser: D) -> Result<Object<'j>, D::Error> {
        parser.deserialize_map(Object(Vec::new()))
    }
}

impl<'j> Visitor<'j> for Object<'j> {
    type Value = Object<'j>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'j>>(mut self, mut members: A) -> Result<Object<'j>, A::Error> {
        while let Some((name, json)) = members.next_entry()? {
            self.0.push((read(name), json));
        }
        Ok(self)
    }
}

impl Object<'_> {
    /// A field that is missing counts as `null`.
    pub(crate) fn field(&self, name: &str, ty: &Type, program: &Program) -> Result<Value, Invalid> {
        let mut given = self.0.iter().filter(|(key, _)| key.as_deref() == Some(name)).map(|(_, json)| *json);
        match (given.next(), given.next()) {
            (json, None) => Value::from_json(json.unwrap_or(RawValue::NULL), ty, program),
            _ => Err(Invalid::expected("only one value")),
        }
    }
}

fn read<'j, T: Deserialize<'j>>(json: &'j RawValue) -> Option<T> {
    serde_json::from_str(json.get()).ok()
}

impl Value {
    pub fn from_json(json: &RawValue, ty: &Type, program: &Program) -> Result<Value, Invalid> {
        let array = || read::<Vec<&RawValue>>(json).ok_or_else(|| Invalid::expected("an array"));
        let object = || read::<Object>(json).ok_or_else(|| Invalid::expected("an object"));
        let parse = |json: &RawValue, ty: &Type| Value::from_json(json, ty, program);
        Ok(match ty {
            Type::Bool => Value::Bool(read(json).ok_or_else(|| Invalid::expected("true or false"))?),
            Type::Int(range) => int(whole(json.get()), *range)?,
            Type::Text(rule) => text(read::<String>(json).as_deref(), rule.as_ref())?,
            Type::Secret => match read::<String>(json).as_deref() {
                Some("") => return Err(Invalid::expected("a secret that is not empty")),
                secret => text(secret, None)?,
            },
            Type::Option(_) if json.get() == "null" => Value::NONE,
            Type::Option(item) => Value::option(Some(parse(json, item)?)),
            Type::List(item) => Value::List(array()?.iter().map(|json| parse(json, item)).collect::<Result<_, _>>()?),
            Type::Set(item) => Value::Set(array()?.iter().map(|json| parse(json, item)).collect::<Result<_, _>>()?),
            Type::Map(key, value) if matches!(**key, Type::Text(_)) => {
                let entry = |(k, v): &(Option<String>, &RawValue)| {
                    let k = k.as_ref().ok_or_else(|| Invalid::expected("a text"))?;
                    Ok((Value::from_text(k, key, program)?, parse(v, value)?))
                };
                Value::Map(object()?.0.iter().map(entry).collect::<Result<_, _>>()?)
            }
            Type::Map(key, value) => {
                let entry = |pair| match read::<[&RawValue; 2]>(pair) {
                    Some([k, v]) => Ok((parse(k, key)?, parse(v, value)?)),
                    None => Err(Invalid::expected("[key, value]")),
                };
                Value::Map(array()?.into_iter().map(entry).collect::<Result<_, _>>()?)
            }
            Type::Record(fields) => {
                let object = object()?;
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
        Value::from_json(&serde_json::value::to_raw_value(&json).expect("it is JSON"), ty, program)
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

fn variant(json: &RawValue, variants: &[(String, Option<Type>)], program: &Program) -> Result<Value, Invalid> {
    let (word, members) = (read::<String>(json), read::<Object>(json).map(|object| object.0).unwrap_or_default());
    for (index, (name, payload)) in variants.iter().enumerate() {
        match (payload, members.as_slice()) {
            (None, _) if word.as_ref() == Some(name) => return Ok(Value::Variant(index, None)),
            (Some(ty), [(Some(given), json)]) if given == name => {
                let payload = Value::from_json(json, ty, program).map_err(|invalid| invalid.within(name))?;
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
