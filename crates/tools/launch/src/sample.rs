//! A valid request, for a program that suggests none of its own.

use becalm_emit::parameters;
use becalm_ir::{Program, Segment, TextRule, Type, VarId};
use serde_json::{Value, json};

use crate::demo::Request;

/// The first that needs no token, if there is one.
pub fn request(program: &Program) -> Request {
    let unsigned = program.requests.iter().filter(|it| it.token.is_none() && it.signature.is_none());
    let Some(request) = unsigned.min_by_key(|it| it.bearer.is_some()) else {
        return Request::get("/healthz");
    };
    let word = |id: VarId| match value(program, &program.variables[id].ty) {
        Value::String(text) => text.bytes().map(percent_encoded).collect(),
        other => other.to_string(),
    };
    let segments = request.path.iter().map(|segment| match segment {
        Segment::Literal(literal) => literal.clone(),
        Segment::Param(id) => word(*id),
    });
    let mut target = format!("/{}", segments.collect::<Vec<_>>().join("/"));
    let (mut fields, mut body) = (parameters(request).1, None);
    fields.retain(|&id| !matches!(program.variables[id].ty, Type::Option(_)));
    if !request.method.has_body() {
        for (index, &id) in fields.iter().enumerate() {
            target += &format!("{}{}={}", if index == 0 { '?' } else { '&' }, program.variables[id].name, word(id));
        }
    } else {
        body = Some(
            fields.iter().map(|&id| &program.variables[id]).map(|it| (&it.name, value(program, &it.ty))).collect(),
        );
    }
    let bearer = request.bearer.map(|setting| program.settings[setting].name.clone());
    Request { request: format!("{} {target}", request.method.name()), bearer, body }
}

fn percent_encoded(byte: u8) -> String {
    if byte.is_ascii_alphanumeric() { char::from(byte).into() } else { format!("%{byte:02X}") }
}

fn value(program: &Program, ty: &Type) -> Value {
    match ty {
        Type::Bool => json!(true),
        Type::Int(range) => json!(range.map_or(1, |(min, max)| 1.clamp(min, max))),
        Type::Text(Some(TextRule { length: (min, max), alphabet })) => {
            let ranges = alphabet.as_deref().unwrap_or(&[(b'a', b'z')]);
            let (letter, _) = ranges.iter().max_by_key(|(first, _)| first.is_ascii_lowercase()).unwrap_or(&(b'a', 0));
            json!(char::from(*letter).to_string().repeat(1.clamp(*min, *max)))
        }
        Type::Text(None) | Type::Secret => json!("a"),
        Type::Option(_) => Value::Null,
        Type::List(item) | Type::Set(item) => json!([value(program, item)]),
        Type::Map(key, _) if matches!(**key, Type::Text(_)) => json!({}),
        Type::Map(..) => json!([]),
        Type::Record(fields) => fields.iter().map(|(name, ty)| (name, value(program, ty))).collect(),
        Type::Enum(id) => match &program.enums[*id].variants[0] {
            (name, Some(payload)) => json!({ name: value(program, payload) }),
            (name, None) => json!(name),
        },
    }
}
