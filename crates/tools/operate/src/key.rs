//! Turns a key's bytes back into a value, to show. The encoding is that of `becalm-data`.

use becalm_ir::{Program, Type};
use serde_json::{Value, json};

/// Whose key it is, by name.
pub enum Of<'a> {
    State(&'a str),
    Role(&'a str),
}

/// The value, if the program is at hand and these bytes are such a key of it. Otherwise the bytes.
pub fn show(program: Option<&Program>, of: Of, hex: &str) -> Value {
    program.and_then(|program| decode(program, of, hex)).unwrap_or(format!("0x{hex}").into())
}

fn decode(program: &Program, of: Of, hex: &str) -> Option<Value> {
    let role = match of {
        Of::State(name) => program.states.iter().find(|state| state.name == name)?.role,
        Of::Role(name) => program.roles.iter().position(|role| role.name.eq_ignore_ascii_case(name))?,
    };
    let bytes = (0..hex.len()).step_by(2).map(|at| u8::from_str_radix(hex.get(at..at + 2)?, 16).ok());
    let mut input = bytes.collect::<Option<Vec<_>>>()?.into_iter();
    value(program, &program.roles[role].key, &mut input).filter(|_| input.next().is_none())
}

type Input = std::vec::IntoIter<u8>;

fn value(program: &Program, ty: &Type, input: &mut Input) -> Option<Value> {
    Some(match ty {
        Type::Bool => json!(input.next()? == 1),
        Type::Int(_) => json!(int(input)?),
        Type::Text(_) => json!(text(input)?),
        Type::Secret => return None,
        Type::Option(inner) => match input.next()? {
            0 => Value::Null,
            _ => value(program, inner, input)?,
        },
        Type::List(item) | Type::Set(item) => list(input, |input| value(program, item, input))?,
        Type::Map(key, item) => {
            list(input, |input| Some(json!([value(program, key, input)?, value(program, item, input)?])))?
        }
        Type::Record(fields) => {
            fields.iter().map(|(name, ty)| Some((name, value(program, ty, input)?))).collect::<Option<_>>()?
        }
        Type::Enum(id) => match program.enums[*id].variants.get(usize::try_from(int(input)?).ok()?)? {
            (name, Some(payload)) => json!({ name: value(program, payload, input)? }),
            (name, None) => json!(name),
        },
    })
}

fn int(input: &mut Input) -> Option<i64> {
    let (sign, length) = match input.next()? {
        first @ ..0x08 => (-1, 0x08 - first),
        first @ 0xF8.. => (0, first - 0xF7),
        small => return Some(i64::from(small - 0x08)),
    };
    (0..length).try_fold(sign, |int: i64, _| Some(int << 8 | i64::from(input.next()?)))
}

fn text(input: &mut Input) -> Option<String> {
    let mut bytes = Vec::new();
    loop {
        match input.next()? {
            0 => return String::from_utf8(bytes).ok(),
            1 => bytes.push(input.next()?.checked_sub(1)?),
            byte => bytes.push(byte),
        }
    }
}

fn list(input: &mut Input, item: impl Fn(&mut Input) -> Option<Value>) -> Option<Value> {
    let mut items = Vec::new();
    while input.next()? == 1 {
        items.push(item(input)?);
    }
    Some(items.into())
}

#[cfg(test)]
mod tests {
    use becalm_data::{Text, Value};

    use super::*;

    #[test]
    fn it_reads_what_programs_write() {
        for number in [i64::MIN, -257, -1, 0, 239, 240, 300, i64::MAX] {
            assert_eq!(int(&mut number.to_bytes().to_vec().into_iter()), Some(number));
        }
        let awkward = "a\0\u{1}é";
        assert_eq!(text(&mut Text::from(awkward).to_bytes().to_vec().into_iter()).unwrap(), awkward);
    }
}
